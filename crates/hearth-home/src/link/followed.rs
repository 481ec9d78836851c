//! One group that members here have to do with.

use std::ops::{Deref, DerefMut};

use hearth_client::home::{Room, Subscription};
use hearth_core::{Did, MemberNo, Place, Seq};
use tokio::sync::broadcast;

use super::news::{Audience, News};
use super::unindexed::Unindexed;
use super::upkeep::Upkeep;
use crate::api::Withdrawals;

/// Bytes of bodies that a view holds.
pub(crate) const VIEW_BODY_BYTES: usize = Room::HOME.body_bytes;

/// An owner's number, in the epoch that gave it.
pub(crate) type OwnerNo = (Option<u32>, MemberNo);

/// A group that members here have to do with.
#[derive(Default)]
pub(crate) struct Followed {
    pub(crate) subscription: Subscription,
    /// The highest ticket that the view is known to be current for.
    pub(crate) current: u64,
    /// Whether a post has waited in vain for the view since it was fresh, or the host was reached.
    pub(crate) was_awaited: bool,
    pub(crate) upkeep: Upkeep,
    /// Whether members have published addresses in it, or it has a channel for that.
    pub(crate) has_published_peers: bool,
    /// Who owned the group when that was last known.
    pub(crate) owner: Option<(OwnerNo, Did)>,
    pub(crate) audience: Option<Audience>,
    /// It is there while the group has a search index.
    pub(crate) unindexed: Option<Unindexed>,
}

impl Deref for Followed {
    type Target = Subscription;

    fn deref(&self) -> &Subscription {
        &self.subscription
    }
}

impl DerefMut for Followed {
    fn deref_mut(&mut self) -> &mut Subscription {
        &mut self.subscription
    }
}

impl Followed {
    /// Starts listening, with the view at `seq`.
    pub(crate) fn listen(&mut self, seq: Seq) -> broadcast::Receiver<News> {
        self.audience
            .get_or_insert_with(|| Audience::new(seq))
            .listen()
    }

    /// What has been withdrawn after an entry of the view's epoch, as far as listeners need to know.
    pub(crate) fn withdrawn_after(&self, place: Place) -> Option<Withdrawals> {
        Some(self.audience.as_ref()?.withdrawn_after(place))
    }

    pub(crate) fn tell(&mut self, news: News) {
        self.unindexed.iter_mut().for_each(|it| it.hear(&news));
        self.audience.take_if(|audience| !audience.tell(news));
    }

    /// The view began anew at the entry `seq`.
    pub(crate) fn reset(&mut self, seq: Seq) {
        self.audience.iter_mut().for_each(|it| it.jumped(seq));
        self.upkeep.reshape();
        self.began_anew();
        self.tell(News::Changed);
    }
}
