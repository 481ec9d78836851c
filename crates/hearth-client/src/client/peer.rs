//! What peer sync needs of a client.

use hearth_core::wire::{ClientMessage, Hold, call};
use hearth_core::{Device, Frame, GroupId, Hash, Invalid, PublicKey, limits};

use super::Client;

impl Client {
    /// Gives a view a frame that came from a peer. It is checked as one from a server is, and never
    /// makes the view fresh. One that does not go on from the view's number is passed over.
    pub fn offer_frame(&mut self, group: GroupId, frame: Frame) -> Result<(), Invalid> {
        let taken = self.with_follower(group, |it, session| it.offered_frame(session, frame));
        taken.unwrap_or(Ok(()))
    }

    /// The same for pages that the host signed. A view takes those that it lacks, and jumps to them
    /// only if it is far behind.
    pub fn offer_view(&mut self, group: GroupId, view: &call::View) -> Result<(), Invalid> {
        let taken = self.with_follower(group, |it, session| it.offered_view(session, view));
        taken.unwrap_or(Ok(()))
    }

    /// Begins a view anew from pages of a later epoch, if the group has no seal and is public or `even_private`.
    pub(crate) fn offer_epoch(
        &mut self,
        group: GroupId,
        view: &call::View,
        even_private: bool,
    ) -> Result<(), Invalid> {
        let taken = self.with_follower(group, |it, session| {
            it.offered_epoch(session, view, even_private)
        });
        taken.unwrap_or(Ok(()))
    }

    /// Tells the server in use that the bodies with these digests can be had here. The offer ends
    /// with the connection.
    pub fn keep(&mut self, digests: &[Hash]) {
        for kept in digests.chunks(limits::CALL_ITEMS) {
            let kept = kept.to_vec();
            (self.session).send(ClientMessage::Hold(Hold {
                kept,
                ..Hold::default()
            }));
        }
    }

    /// Connects to a host that another server has told of.
    pub(crate) fn introduce(&mut self, servers: usize, host: Option<PublicKey>) {
        let session = &mut self.session;
        session.host = host;
        session.link.relist(servers, 0, &mut session.rng);
        self.connect();
    }

    /// The epoch that was last [set](Client::set_epoch).
    pub(crate) fn known_epoch(&self) -> Option<u32> {
        self.session.outbox.epoch
    }

    /// Whose pass a group is followed with.
    pub fn reader(&self, group: GroupId) -> Option<&Device> {
        self.followers.get(&group)?.member()
    }

    /// The clock of the server in use when it said hello, in milliseconds since 1970.
    pub fn greeted_at_ms(&self) -> Option<u64> {
        self.session.hello.as_ref()?.time_ms()
    }

    /// The serial of the signing key that the server in use greeted with, if the host warrants it.
    pub fn greeted_serial(&self) -> Option<u32> {
        let hello = self.session.hello.as_ref()?;
        let warrant = hello.warrant.filter(|it| it.verify(hello.host).is_ok())?;
        Some(warrant.serial)
    }

    /// The time that was last [set](Client::set_time).
    pub fn now_ms(&self) -> u64 {
        self.session.now_ms
    }
}
