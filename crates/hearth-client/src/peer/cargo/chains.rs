//! Keeping a chain of parcels in order when a link in it is abandoned.
//!
//! The host keeps an edit behind its `after`, but rejects an abandoned edit at once. What follows that
//! link could then pass all that came before it. So a parcel is not sent while an earlier one in its
//! chain, other than its `after`, is open. Only light edits go together, since they may pass each other.

use foldhash::HashMap;
use hearth_core::{Action, Class, EditId, Verdict};

use super::Hold;
use crate::peer::Genuine;

/// A parcel's place in its chain.
#[derive(Clone, Copy)]
pub(super) struct Link {
    after: Option<EditId>,
    /// Whether it is a post, revision, reaction or name.
    is_light: bool,
}

impl Link {
    pub(super) fn of(Genuine { action, after, .. }: &Genuine) -> Self {
        Self {
            after: after.filter(|_| action.class() != Class::Withdrawal),
            is_light: action.content().is_some()
                || matches!(action, Action::React { .. } | Action::SetName { .. }),
        }
    }
}

/// What [`Hold::awaited_by`] has found from each link on, for a light edit and for another.
pub(super) type Walks = HashMap<(EditId, bool), Option<EditId>>;

impl Hold {
    /// The open parcel that must have its verdict before this one is sent.
    pub(super) fn awaited_by(&self, link: Link, walks: &mut Walks) -> Option<EditId> {
        // Whatever a saved edit had to follow has its verdict.
        let unsaved = |id: EditId| {
            let held = self.parcels.get(&id)?;
            (!matches!(held.parcel.verdict, Some(Verdict::Saved(_)))).then_some((id, held))
        };
        let (mut next, mut passed) = (unsaved(link.after?)?.1.link.after, Vec::new());
        let awaited = loop {
            let Some((id, held)) = next.and_then(unsaved) else {
                break None;
            };
            if let Some(&known) = walks.get(&(id, link.is_light)) {
                break known;
            }
            if held.is_open() && !(link.is_light && held.link.is_light) {
                break Some(id);
            }
            passed.push((id, link.is_light));
            next = held.link.after;
        };
        walks.extend(passed.into_iter().map(|it| (it, awaited)));
        awaited
    }
}
