//! The posts that may come to match while a search is under way.
//!
//! An answer has the number of the look in which its posts are taken from the view, which is later than the look in
//! the index. So the entries in between are heard, and the posts that they give a text are taken in that look too.

use std::collections::BTreeMap;

use hearth_client::Applied;
use hearth_core::{Effect, PostAt, Seq, Standing};
use tokio::sync::broadcast::Receiver;

use super::{Folding, Words};
use crate::Error;
use crate::link::{Link, News};
use crate::store::index::Filter;
use crate::views::Visit;

pub(super) struct Meanwhile {
    news: Option<Receiver<News>>,
    /// No entry up to this one has made any other post match.
    known: Seq,
    /// Those that may match, each by the entry that says so.
    places: BTreeMap<Seq, PostAt>,
}

impl Meanwhile {
    pub(super) fn begin(link: &mut Link, visit: Visit) -> Result<Self, Error> {
        let known = visit.view(link)?.0.seq();
        Ok(Self {
            news: link.followed(visit.group).map(|it| it.listen(known)),
            known,
            places: BTreeMap::new(),
        })
    }

    /// The places so far, newest first, and the entry up to which they are all.
    pub(super) fn places(&mut self, filter: &Filter, words: &Words) -> (Vec<PostAt>, Seq) {
        let mut folding = Folding::default();
        while let Some(Ok(news)) = self.news.as_mut().map(Receiver::try_recv) {
            let News::Entries(entries, ..) = news else {
                continue;
            };
            for Applied { entry, body } in entries.iter() {
                let at = match entry.effect {
                    Effect::Post(it) if filter.before.is_none_or(|it| entry.seq < it) => {
                        Some(it.at)
                    }
                    Effect::Revise(it) => Some(it.at),
                    Effect::Hide { at, on: false, .. } => Some(at),
                    // The end of a ban may show any of its member's posts.
                    Effect::Standing {
                        did,
                        from: Some(Standing::Banned),
                        ..
                    } if filter.hidden.contains(&did) => continue,
                    _ => None,
                };
                let may_match = |at: &PostAt| {
                    (filter.channels.as_ref()).is_none_or(|it| it.contains(&at.channel))
                        && (body.as_ref()).is_none_or(|it| words.are_in(&folding.of_body(it)))
                };
                (self.places).extend(at.filter(may_match).map(|at| (entry.seq, at)));
                self.known += Seq::from(entry.seq == self.known + 1);
            }
        }
        (self.places.values().rev().copied().collect(), self.known)
    }
}
