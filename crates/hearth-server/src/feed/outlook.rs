//! A feed at one moment, as one follower or a whole party of them finds it.
//!
//! Walkers on several cores would otherwise take the same few locks for every reader.

use std::sync::Arc;

use hearth_core::Seq;
use hearth_core::log::compact::Told;
use hearth_core::wire::Problem;
use parking_lot::RwLockReadGuard;

use super::shared::{Encoded, Filter, Piece, SharedFrame};
use super::{Feed, State};
use crate::door::Admitted;

/// Readers who keep up want only a few frames, with only a few filters.
const KEPT_FORMS: usize = 16;

/// Nothing enters the feed, and no body leaves it, while there is one. So it must not be held across a write.
pub(super) struct Outlook<'a> {
    pub(super) state: RwLockReadGuard<'a, State>,
    /// Whether the feed has lately reached a confirmed head, and so may send bodies.
    pub(super) is_confirmed: bool,
    pub(super) forms: Forms,
}

impl<'a> Outlook<'a> {
    pub(super) fn of(feed: &'a Feed) -> Self {
        Self {
            state: feed.state.read(),
            is_confirmed: feed.vouch.holds(),
            forms: Forms::default(),
        }
    }
}

/// The encodings that have lately been asked for, each by its frame's last entry and its filter.
#[derive(Default)]
pub(super) struct Forms(Vec<(Seq, Filter, Arc<Encoded>)>);

impl Forms {
    /// The same as [`SharedFrame::message`].
    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    pub(super) fn message(
        &mut self,
        frame: &SharedFrame,
        filter: &Filter,
        reader: Admitted,
        told: &mut Told,
    ) -> Result<Piece<'_>, Problem> {
        reader.check(frame.last)?;
        let found = (self.0.iter()).position(|it| it.0 == frame.last && it.1 == *filter);
        let place = found.unwrap_or_else(|| {
            self.0.truncate(KEPT_FORMS - 1);
            self.0
                .push((frame.last, filter.clone(), frame.form(filter)));
            self.0.len() - 1
        });
        Ok(self.0[place].2.piece(told))
    }
}
