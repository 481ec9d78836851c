//! Which groups this server needs in full, and what it does with the summaries of the others.
//!
//! A read, a write or an open page [attends](hearth_client::Client::attend) to a group for a while. What
//! needs every entry with nobody looking is listed here, and reviewed before each poll.

use hearth_client::Hints;
use hearth_core::GroupId;

use crate::link::News;
use crate::link::{Link, Note};

impl Link {
    pub(crate) fn review_attention(&mut self) {
        for group in self.group_ids() {
            // While nobody knows who owns it, a group stays as it is.
            let is_owned = self.is_home_of_owner(group);
            let is_unsure =
                || self.member_in(group).is_some() && !self.connection.peek().is_aside(group);
            let is_required = is_owned.unwrap_or_else(is_unsure) || self.requires(group);
            self.client().require(group, is_required);
        }
    }

    /// Peers are judged by the view, and given its news. An owner witnesses every retraction.
    #[expect(clippy::indexing_slicing, reason = "the group was just listed")]
    fn requires(&self, group: GroupId) -> bool {
        let followed = &self.groups[&group];
        self.has_peers
            || followed.has_published_peers
            || followed.unindexed.is_some()
            || followed.audience.is_some()
            || self.cargo.has_any_of(group)
            || self.returns.has_any_of(group)
    }

    /// The view has given up its posts, and they must leave the disk too.
    pub(crate) fn set_aside(&mut self, group: GroupId) -> Option<()> {
        self.files.forget(group);
        let seq = self.client().view(group)?.seq();
        self.followed(group)?.reset(seq);
        Some(())
    }

    pub(crate) fn take_hints(&mut self, group: GroupId, hints: Hints) {
        self.take_to_witness(group, hints.witness);
        if let Some(seq) = hints.closing {
            self.note_closing(group, Some(seq));
        }
        let reshown = hints.reshown.into_iter();
        (self.notes).extend(reshown.map(|post| Note::Reshown(group, post)));
        if let Some(followed) = self.followed(group) {
            followed.problem = None;
            if hints.is_signed {
                followed.upkeep.change();
            }
            followed.tell(News::Changed);
        }
    }
}
