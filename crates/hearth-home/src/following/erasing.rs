//! Erasing a member's retracted posts, however this server learns of them.
//!
//! On disk that is `records::retract`, and in memory [`Link::erase`]. A view tells of each retraction
//! that it applies. It cannot tell of those before it began, in a jump, or while the member could not
//! read the group. Records that may have such a retraction wait here for a *sweep*, which asks the
//! host.

use hearth_client::View;
use hearth_core::{Did, GroupId, PostUri, Seq};

use crate::link::News;
use crate::link::{Link, Note};
use crate::store::retractions::Known;
use crate::store::sweeps::Swept;

impl Link {
    /// Drops a post's bodies from the view and from all that waits to be sent, and keeps them out.
    pub(crate) fn erase(&mut self, group: GroupId, uri: PostUri) {
        self.cargo.erase(group, uri);
        let was_held = self.client().bar(group, uri);
        let view = self.client().view(group);
        let seq = view.map_or(0, View::seq);
        // The body may have left memory before now, with no event to say so.
        let may_be_stored = seq > 0 && view.is_some_and(View::has_stored_what_it_dropped);
        if let Some(followed) = self.followed(group) {
            if was_held || may_be_stored {
                followed.upkeep.change();
            }
            followed.tell(News::Erased(uri, seq));
        }
    }

    /// The same for anyone's retraction, which is then kept on disk.
    pub(crate) fn heed(&mut self, known: Known) {
        let (group, uri) = known.post;
        self.erase(group, uri);
        self.sweeps.heard.push(known);
    }

    /// Whether any retraction of a member's posts from the entry `oldest` on is sure to be known.
    pub(crate) fn is_swept(&mut self, group: GroupId, member: &Did, oldest: Seq) -> bool {
        let seat = self.seat(group, member).copied().unwrap_or_default();
        seat.is_swept(self.client().view(group), oldest)
    }

    /// Asks for a sweep, unless that is so.
    pub(crate) fn doubt_records(&mut self, group: GroupId, member: Did, oldest: Seq) {
        if !self.is_swept(group, &member, oldest) {
            self.sweeps.due.insert((group, member));
        }
    }

    /// The group's view may have skipped entries, or is gone.
    pub(crate) fn doubt_all_records(&mut self, group: GroupId) {
        for member in self.seated(group) {
            self.doubt_records(group, member, Seq::MAX);
        }
    }

    /// A sweep has ended, and its erasures are noted.
    pub(crate) fn note_sweep(&mut self, group: GroupId, member: Did, swept: Swept) {
        self.restore_sweep(group, &member, swept);
        self.notes.push(Note::Swept(group, member, swept));
    }

    /// Takes up a sweep from the disk.
    pub(crate) fn restore_sweep(&mut self, group: GroupId, member: &Did, swept: Swept) {
        if let Some(seat) = self.seat(group, member) {
            seat.swept = Some(swept);
        }
    }
}

#[cfg(test)]
mod tests {
    use hearth_client::{Following, Start};
    use hearth_core::{Device, EditId, SecretKey};

    use super::*;
    use crate::link::Wanted;
    use crate::store::settings::Host;

    #[tokio::test]
    async fn a_retraction_reaches_the_disk_though_the_view_has_been_emptied_since_it_was_written() {
        let (host, group) = (Host::default(), GroupId([1; 20]));
        let mut link = Link::new(host.clone(), host.network().unwrap(), Default::default());
        let owner = Device::root(SecretKey::from_seed(&[1; 32])).author;
        link.keep_seat(group, owner);
        // This view has a number and nothing else, as when a new epoch has emptied one.
        let following = Following {
            start: Start::After(5),
            ..Following::default()
        };
        link.client().follow(group, following);
        let post = EditId([2; 28]);
        link.erase(group, PostUri { owner, post });
        let views = link.take_views(&Wanted::Due);
        assert!(views.iter().any(|it| it.0 == group && it.1.erases));
    }
}
