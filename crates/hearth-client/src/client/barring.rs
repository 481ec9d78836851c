//! The posts that the caller knows to be retracted, though a view may not show that.
//!
//! The retraction may have yet to reach the host, or the host may have lost it. A view takes no body
//! of such a post, from a frame, a reply or a peer, and asks for none. The post shows as unavailable.
//! So does one that the operator's directives withhold.

use std::sync::Arc;

use hearth_core::{GroupId, PostUri};

use super::Client;
use crate::view::{Barred, Directives};

impl Client {
    /// [Erases](Client::erase) a post's bodies, and keeps them out of the group's views from now on.
    pub fn bar(&mut self, group: GroupId, post: PostUri) -> bool {
        self.barred_in(group).retracted.insert(post);
        self.erase(group, post)
    }

    /// Lets them be fetched again, since the retraction does not count.
    pub fn unbar(&mut self, group: GroupId, post: &PostUri) {
        self.barred_in(group).retracted.remove(post);
    }

    /// Keeps what these directives withhold out of all views, in place of any earlier ones. The outbox stays as it is.
    pub fn obey(&mut self, directives: Arc<Directives>) {
        (self.followers.values_mut()).for_each(|it| it.view.obey(&directives));
        self.directives = directives;
    }

    /// Those that it [obeys](Client::obey).
    pub fn directives(&self) -> &Arc<Directives> {
        &self.directives
    }

    /// Whether a post is [barred](Client::bar), or a directive withholds it.
    pub fn is_barred(&self, group: GroupId, post: &PostUri) -> bool {
        let followed = self.followers.get(&group).map(|it| &it.view.barred);
        (followed.or(self.barred.get(&group))).is_some_and(|it| it.retracted.contains(post))
            || self.directives.withhold(group, &post.post)
    }

    fn barred_in(&mut self, group: GroupId) -> &mut Barred {
        match self.followers.get_mut(&group) {
            Some(follower) => &mut follower.view.barred,
            None => self.barred.entry(group).or_default(),
        }
    }
}
