//! The client as its caller sees it. `io` has the side that faces the sockets.

mod barring;
mod io;
mod owing;
mod peer;
mod polling;
mod seeking;
mod showing;

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::format::signed::Signable;
use hearth_core::log::compact::tag_of;
use hearth_core::page::Core;
use hearth_core::wire::call::Body;
use hearth_core::wire::{Call, ClientMessage, Hold, Submission};
use hearth_core::{
    Blob, ChannelNo, Device, Did, Edit, EditId, GroupId, Invalid, Nonce, PageKey, PostUri,
    PublicKey, Signature, Signed, Verdict,
};
use rand::Rng;

use crate::follow::Follower;
use crate::link::Owed;
use crate::outbox::{AWAITED_MS, Origin};
use crate::session::Session;
use crate::{Changes, Config, Event, Following, PagePool, Queued, Status, View, Window, Writing};

/// One connection's worth of client: an outbox, followers and calls. It has no socket and no clock.
/// Everything works offline, and catches up when there is a connection.
pub struct Client {
    session: Session,
    followers: BTreeMap<GroupId, Box<Follower>>,
    /// The bars of the groups that are not followed. The others' are in their views.
    barred: BTreeMap<GroupId, crate::view::Barred>,
    directives: std::sync::Arc<crate::Directives>,
    /// When followers next have something to do.
    due: BTreeSet<(u64, GroupId)>,
    /// How many followers wait for something that a working server gives at once.
    expectant: usize,
    /// How many are overdue, though nobody waits for them.
    overdue: usize,
    /// How many have been so for too long to go on trusting the server.
    doubting: usize,
    /// Until when someone is looking at any of them.
    watched_until_ms: u64,
    /// Whether any follower has been light, so that frames are worth skimming.
    skims: bool,
    /// Whether some of the bodies on offer are in no cache.
    watches: bool,
    /// Whether the server in use has yet to be offered the members' bodies.
    owes_offers: bool,
    debts: owing::Debts,
    /// Until when the caller counts as waiting for a connection.
    awaited_until_ms: u64,
    /// Until when a write counts as waiting for a group that is stale.
    preparing_until_ms: u64,
    /// What the server in use has said of the others, until the driver takes it.
    directions: Option<Box<hearth_core::wire::Servers>>,
}

/// What is known of a group's channels.
fn core_of(followers: &BTreeMap<GroupId, Box<Follower>>, group: Option<GroupId>) -> Option<&Core> {
    followers.get(&group?)?.view.core()
}

impl Client {
    /// An offline client of a host that has this many servers.
    pub fn new(servers: usize, config: Config) -> Self {
        Self {
            session: Session::new(servers, &config),
            followers: BTreeMap::new(),
            barred: BTreeMap::new(),
            directives: Default::default(),
            due: BTreeSet::new(),
            expectant: 0,
            overdue: 0,
            doubting: 0,
            watched_until_ms: 0,
            skims: false,
            owes_offers: false,
            debts: owing::Debts::default(),
            watches: false,
            awaited_until_ms: 0,
            preparing_until_ms: 0,
            directions: None,
        }
    }

    /// Connects, and from now on stays connected.
    pub fn connect(&mut self) {
        if self.pending() == 0 {
            self.note_waiting();
        }
        self.session.link.start();
        self.session.outbox.dialling(self.session.now_ms, false);
    }

    /// Cuts short the pause before the next attempt to connect, because someone is waiting.
    pub fn hurry(&mut self) {
        self.note_waiting();
        self.session.link.hurry();
    }

    fn note_waiting(&mut self) {
        self.awaited_until_ms = self.session.now_ms + AWAITED_MS;
    }

    /// Drops the connection until [`Client::connect`]. Nothing else is forgotten.
    pub fn disconnect(&mut self) {
        self.session.link.stop(self.session.now_ms);
        self.switch(None);
    }

    /// Whether a server has said hello, and is in use.
    pub fn is_connected(&self) -> bool {
        self.session.hello.is_some()
    }

    /// The host's key, which a founding edit must name.
    pub fn host(&self) -> Option<PublicKey> {
        self.session.host
    }

    /// The serial of the host's newest signing key so far. Keep it for [`Config::serial`].
    pub fn serial(&self) -> u32 {
        self.session.signers.newest
    }

    /// For how long servers may use the keys before that one. Keep it for [`Config::grace`].
    pub fn grace(&self) -> crate::Grace {
        self.session.signers.grace
    }

    /// Opens what a server has sent as the host's word, unless its key has been replaced.
    pub fn believe<T: Signable>(&mut self, signed: &Signed<T>) -> Result<T, Invalid> {
        let host = self.host().ok_or(Invalid::Shape("no server has greeted"))?;
        let said = signed.verify(host)?;
        self.session.signed_by(host, signed.serial())?;
        Ok(said)
    }

    /// The host's epoch, if the server in use has stated it.
    pub fn epoch(&self) -> Option<u32> {
        self.session.hello.as_ref()?.epoch
    }

    /// Makes an edit for `group`, which is `None` only for a founding edit, without queueing it.
    /// Store it, then [`push`](Client::push) it. It is chained to what has been pushed so far.
    pub fn draft(
        &mut self,
        device: &Device,
        group: Option<GroupId>,
        writing: Writing,
    ) -> Result<Queued, Invalid> {
        let nonce = self.nonce(&writing);
        let Session { now_ms, outbox, .. } = &mut self.session;
        let core = core_of(&self.followers, group);
        Ok(outbox
            .draft(*now_ms, device, group, writing, nonce, core)?
            .0)
    }

    /// Queues an edit that `device` drafted, until it has a verdict. After a restart, push the stored
    /// ones again in their order, as backlog.
    pub fn push(&mut self, device: &Device, queued: Queued) -> Result<(), Invalid> {
        let core = core_of(&self.followers, Some(queued.group));
        (self.session.outbox).push(self.session.now_ms, device, (queued, false), core)
    }

    /// The same for an edit whose body stays with the caller, who is asked to [lend](Client::lend) it each time that it is sent.
    pub fn push_unread(&mut self, device: &Device, queued: Queued) -> Result<(), Invalid> {
        let core = core_of(&self.followers, Some(queued.group));
        (self.session.outbox).push(self.session.now_ms, device, (queued, true), core)
    }

    /// Answers a [`Borrow`](crate::Event::Borrow). An edit with `None` is sent without its body, and one that is
    /// left out is asked for again.
    pub fn lend(&mut self, token: u64, bodies: impl IntoIterator<Item = (EditId, Option<Body>)>) {
        (self.session.outbox).lend(token, bodies.into_iter().collect());
    }

    /// Gives an edit that `device` has drafted its place in its member's order, so that later drafts can follow
    /// it while it is being stored. It must then be pushed before those are, or be [settled](Client::settle).
    pub fn reserve(
        &mut self,
        device: &Device,
        group: GroupId,
        (id, edit): (EditId, &Edit),
        backlog: bool,
    ) {
        let (pair, signer) = (
            (group, device.author),
            (device.key.public(), Origin::here(backlog)),
        );
        let core = core_of(&self.followers, Some(group));
        self.session.outbox.expect(pair, (id, edit), signer, core);
    }

    /// Says that a member has a pending edit which is yet to be pushed or carried here, such as one
    /// that another of their devices signed with `key`. It takes its place in the order of their
    /// edits now, and keeps it until this client hears its verdict or is told to
    /// [`settle`](Client::settle) it.
    pub fn expect(&mut self, group: GroupId, author: Did, key: PublicKey, id: EditId, edit: &Edit) {
        let core = core_of(&self.followers, Some(group));
        (self.session.outbox).expect((group, author), (id, edit), (key, Origin::Other), core);
    }

    /// Lets this client free an [expected](Client::expect) edit from its `after`, as it does its own,
    /// with the [signature](hearth_core::Grounds::unchaining) that the edit's device has made for that.
    pub fn permit(&mut self, group: GroupId, author: Did, id: EditId, unchaining: Signature) {
        self.session.outbox.permit((group, author), id, unchaining);
    }

    /// Says that an edit holds up no later one: it has this verdict, or is no longer pending.
    pub fn settle(&mut self, group: GroupId, author: Did, id: EditId, verdict: Option<Verdict>) {
        self.session.outbox.settle((group, author), id, verdict);
    }

    /// Like [`Client::expect`], for an edit from before a loss that is being carried back. It
    /// follows those of a lower `turn` that set the same thing, and comes before every new edit that does.
    pub fn expect_again(
        &mut self,
        (group, author): (GroupId, Did),
        key: PublicKey,
        edit: (EditId, &Edit),
        turn: u64,
    ) {
        (self.session.outbox).expect_again((group, author), edit, key, turn);
    }

    /// Says that an edit needs one which the host does not have, so that others may pass it.
    pub fn lacks(&mut self, group: GroupId, author: Did, id: EditId) {
        self.session.outbox.lacks((group, author), id);
    }

    /// Takes a pending edit out of its turn, as when it has waited too long for one that is lost. It holds up
    /// no other any more, unless it is a change to private: that holds back posts and revisions until it is settled.
    pub fn strand(&mut self, group: GroupId, author: Did, id: EditId) {
        self.session.outbox.strand((group, author), id);
    }

    /// Says that the author of a pending join is in the group already. If its invite is missing, it
    /// then holds up none of their later edits.
    pub fn waive(&mut self, group: GroupId, author: Did, join: EditId) {
        self.session.outbox.waive((group, author), join);
    }

    /// An earlier edit whose verdict this one waits for, here or at the host, though it does not name it.
    pub fn held_for(&mut self, group: GroupId, author: Did, id: EditId) -> Option<EditId> {
        self.session.outbox.hold_on((group, author), &id)
    }

    /// That, or else a pending edit which it follows or names.
    pub fn ahead_of(&mut self, group: GroupId, author: Did, id: EditId) -> Option<EditId> {
        self.session.outbox.ahead_of((group, author), &id)
    }

    /// The posts and revisions that are [held for](Client::held_for) an edit.
    pub fn texts_behind(&mut self, group: GroupId, author: Did, id: EditId) -> Vec<EditId> {
        self.session.outbox.texts_behind((group, author), id)
    }

    /// Whether an edit, other than a withdrawal, is pending here and would keep its order in a
    /// carrier's hands.
    pub fn may_entrust(&mut self, group: GroupId, author: Did, id: EditId) -> bool {
        self.session.outbox.may_entrust((group, author), &id)
    }

    /// Whether two of an author's edits are both pending here, and were written in this order.
    pub fn comes_before(
        &mut self,
        group: GroupId,
        author: Did,
        earlier: EditId,
        later: EditId,
    ) -> bool {
        (self.session.outbox).comes_before((group, author), &earlier, &later)
    }

    /// Says that a pending text was written behind these edits, which have
    /// [failed](hearth_core::rules::Exclusion::fails_by) to shut someone out. The host then rejects the
    /// text if such a reader is still in. The client does this by itself for the failures that it hears
    /// of, so call it after pushing a text whose guards failed before a restart, or on another device.
    pub fn guard(&mut self, group: GroupId, author: Did, text: EditId, failed: &[EditId]) {
        self.session.outbox.guard((group, author), text, failed);
    }

    /// A member's pending edits that name this one, directly or through each other. Withdrawals are
    /// left out, and so are edits from before a loss.
    pub fn built_on(&mut self, group: GroupId, author: Did, id: EditId) -> Vec<EditId> {
        self.session.outbox.built_on((group, author), id)
    }

    /// Drafts and pushes, for a caller that stores nothing.
    pub fn write(
        &mut self,
        device: &Device,
        group: Option<GroupId>,
        writing: Writing,
    ) -> Result<EditId, Invalid> {
        let nonce = self.nonce(&writing);
        let Session { now_ms, outbox, .. } = &mut self.session;
        let core = core_of(&self.followers, group);
        let (queued, edit) = outbox.draft(*now_ms, device, group, writing, nonce, core)?;
        let id = queued.draft.id;
        outbox.enqueue(*now_ms, device, (queued, false), &edit, core)?;
        Ok(id)
    }

    /// Queues a run that someone else sealed, to be sent unchanged. Returns its edits.
    pub fn carry(&mut self, submission: Submission) -> Result<Vec<EditId>, Invalid> {
        self.session.outbox.carry(self.session.now_ms, submission)
    }

    /// Stops sending an edit, and says no more of it. Returns whether it was queued. If it was sent
    /// it may still be saved, and if not, an edit chained to it may wait for good; to settle an edit,
    /// write an [`Abandon`](hearth_core::Action::Abandon) instead.
    pub fn cancel(&mut self, group: GroupId, author: &Did, id: EditId) -> bool {
        self.cancel_each(group, author, &[id].into())
    }

    /// The same for many edits, in one pass over their author's.
    pub fn cancel_each(&mut self, group: GroupId, author: &Did, ids: &BTreeSet<EditId>) -> bool {
        for &id in ids {
            self.settle(group, *author, id, None);
            self.session.outbox.unguard(&id);
        }
        self.set_aside(group, author, ids)
    }

    /// Stops sending edits that are still pending, and so keep their places in their author's order.
    pub fn set_aside(&mut self, group: GroupId, author: &Did, ids: &BTreeSet<EditId>) -> bool {
        self.session.outbox.set_aside(group, *author, ids)
    }

    /// Drops a post's bodies from the outbox and the view, and returns whether the view held one. A
    /// retraction that is seen in a frame does this by itself, and one that is pushed does it for the
    /// outbox.
    pub fn erase(&mut self, group: GroupId, post: PostUri) -> bool {
        self.session.outbox.erase(group, post);
        let follower = self.followers.get_mut(&group);
        follower.is_some_and(|it| it.view.drop_body(post))
    }

    /// Sends only withdrawals and moderation while `on`, so that the caller can catch up with the verdicts.
    pub fn pause(&mut self, on: bool) {
        self.session.outbox.is_paused = on;
    }

    /// Stops sending all edits, carried ones too.
    pub fn cancel_all(&mut self) {
        self.session.outbox.clear();
    }

    /// Says which epoch the caller has dealt with. From now on each verdict comes with its
    /// [proof](crate::Event::Attested), and in a later epoch nothing is decided until this is called
    /// again, so no lost edit is judged as new before the caller has sent it with that proof.
    pub fn set_epoch(&mut self, epoch: Option<u32>) {
        self.session.outbox.epoch = epoch;
    }

    /// How many edits have no verdict yet.
    pub fn pending(&self) -> usize {
        self.session.outbox.pending()
    }

    /// How many edits have been sent, repeats included.
    pub fn sent(&self) -> u64 {
        self.session.outbox.sent()
    }

    /// Follows a group, in place of any earlier following of it.
    pub fn follow(&mut self, group: GroupId, mut following: Following) {
        self.unfollow(group);
        following.compact &= self.compact_group(tag_of(&group)).is_none();
        self.skims |= following.light;
        let now_ms = self.session.now_ms;
        let mut follower = Box::new(Follower::new(group, following, now_ms));
        follower.renew_patience(&mut self.session);
        if follower.attention.is_rationed() && self.session.poll_ms.is_none() {
            self.session.poll_soon();
        }
        (follower.view).set_barred(self.barred.remove(&group).unwrap_or_default());
        follower.view.obey(&self.directives);
        self.followers.insert(group, follower);
        self.with_follower(group, |_, _| {});
    }

    /// Stops following a group, and gives back its view.
    pub fn unfollow(&mut self, group: GroupId) -> Option<View> {
        let mut follower = self.followers.remove(&group)?;
        follower.unsubscribe(&mut self.session);
        self.session.outbox.review(group, None, false);
        self.note(group, follower.noted, (None, Owed::Nothing));
        if !follower.view.barred.is_empty() {
            (self.barred).insert(group, std::mem::take(&mut follower.view.barred));
        }
        Some(follower.view)
    }

    /// Makes a follower [light](Following::light) from now on. The server sends it the same.
    pub fn lighten(&mut self, group: GroupId) {
        self.skims = true;
        self.with_follower(group, |follower, _| follower.lighten());
    }

    /// Changes which channels are followed. The pages of the others are dropped.
    pub fn set_channels(&mut self, group: GroupId, channels: Option<Vec<ChannelNo>>) {
        self.with_follower(group, |follower, _| follower.set_channels(channels));
    }

    /// Changes who is reading a group.
    pub fn set_member(&mut self, group: GroupId, member: Option<Device>) {
        self.with_follower(group, |follower, _| follower.set_member(member));
    }

    /// How far a followed group is, and whether it is fresh.
    pub fn status(&self, group: GroupId) -> Option<Status> {
        Some(self.followers.get(&group)?.status(self.session.now_ms))
    }

    /// Until when a followed group stays fresh if it hears no more, unless it is stale already.
    pub fn fresh_until_ms(&self, group: GroupId) -> Option<u64> {
        let until_ms = self.followers.get(&group)?.fresh_until_ms();
        (self.session.now_ms < until_ms).then_some(until_ms)
    }

    /// How many entries of its channels a followed group has brought in frames.
    pub fn entries_taken(&self, group: GroupId) -> u64 {
        self.followers.get(&group).map_or(0, |it| it.entries_taken)
    }

    /// The view of a followed group, unless the follower is light.
    pub fn view(&self, group: GroupId) -> Option<&View> {
        let follower = self.followers.get(&group)?;
        (!follower.is_light()).then_some(&follower.view)
    }

    /// What has changed in a group's view since this was last asked, or since it was read
    /// [from its parts](View::from_parts). The caller must store all of it, in order.
    pub fn take_changes(&mut self, group: GroupId) -> Option<Changes> {
        Some(self.view_mut(group)?.take_changes())
    }

    /// The same, but as little of it as takes off the disk the bodies that the view has
    /// [dropped](View::has_stored_what_it_dropped).
    pub fn take_erasures(&mut self, group: GroupId) -> Option<Changes> {
        Some(self.view_mut(group)?.take_erasures())
    }

    /// Says that a group's stored view is gone, so that the next changes are whole.
    pub fn forget_stored(&mut self, group: GroupId) {
        if let Some(view) = self.view_mut(group) {
            view.stored = None;
        }
    }

    /// Has a group's view let go of its oldest pages, bodies and frames, until it takes about
    /// `max_bytes`. It may grow again, and fetches again what is asked for.
    pub fn shrink(&mut self, group: GroupId, max_bytes: usize) {
        if let Some(view) = self.view_mut(group) {
            view.shrink(max_bytes);
        }
    }

    /// For a thread that runs many clients: has a group's view let go of its bodies, and share the pages that
    /// others have too.
    pub fn economise(&mut self, group: GroupId, pool: &mut PagePool) {
        if let Some(view) = self.view_mut(group) {
            view.bodies.shrink(0);
            pool.share(view);
        }
    }

    fn view_mut(&mut self, group: GroupId) -> Option<&mut View> {
        let follower = self.followers.get_mut(&group)?;
        (!follower.is_light()).then_some(&mut follower.view)
    }

    /// The newest `limit` posts of a channel (1,000 at most), or the newest below the index
    /// `before`. What is missing is asked for: `None` means pages, so try again after
    /// [`Loaded`](crate::Event::Loaded) or [`Reset`](crate::Event::Reset). Bodies come with
    /// [`Bodies`](crate::Event::Bodies), and unavailable ones are asked for during ten minutes.
    pub fn posts(
        &mut self,
        group: GroupId,
        channel: ChannelNo,
        before: Option<u32>,
        limit: u32,
    ) -> Option<Window> {
        self.with_follower(group, |follower, session| {
            follower.posts(session, channel, before, limit)
        })?
    }

    /// Whether the view holds all these pages. If not, they are asked for, as by [`Client::posts`].
    pub fn load(&mut self, group: GroupId, keys: &[PageKey]) -> bool {
        self.with_follower(group, |it, session| it.load(session.now_ms, keys)) == Some(true)
    }

    /// Gives a view a body that [`Client::posts`] found missing. Returns whether it was taken.
    pub fn offer_body(&mut self, group: GroupId, uri: PostUri, bytes: Blob) -> bool {
        let body = Body {
            uri,
            bytes,
            uncached: false,
        };
        let is_taken = self.with_follower(group, |it, _| it.offer(&body)) == Some(true);
        if is_taken {
            let bodies = vec![body];
            (self.session.events).push_back(Event::Bodies { group, bodies });
        }
        is_taken
    }

    /// Asks to be told, by [`Current`](crate::Event::Current), when a followed group's view has all
    /// that has been saved by now. Returns the ticket.
    pub fn sync(&mut self, group: GroupId) -> u64 {
        let ticket = self.session.token();
        self.with_follower(group, |it, session| it.sync(session.now_ms, ticket));
        ticket
    }

    /// The same without asking the host anything, so a group that nobody is looking at waits for its next poll.
    pub fn sync_unhurried(&mut self, group: GroupId) {
        let ticket = self.session.token();
        self.with_follower(group, |it, _| it.expect_head(ticket));
    }

    /// Whether a followed group's view is fresh, and has all that was saved before [`Client::sync`] gave
    /// this ticket. The group need not have been followed then.
    pub fn is_fresh_since(&self, group: GroupId, ticket: u64) -> bool {
        let follower = self.followers.get(&group);
        follower.is_some_and(|it| it.is_fresh_since(ticket, self.session.now_ms))
    }

    /// Makes a call, as `member` if the group is private. It is repeated on a new connection, and
    /// always gets one [`Reply`](crate::Event::Reply), under the token that this returns.
    pub fn call(&mut self, call: Call, member: Option<&Device>) -> u64 {
        self.note_waiting();
        self.session.call(call, member.cloned())
    }

    /// Offers a member's bodies to the server, which asks for them with [`Want`](crate::Event::Want).
    /// This device also signs the conditions of the member's runs that are [carried](Client::carry) here.
    pub fn hold(&mut self, member: Device) {
        if let Some(pass) = self.session.pass(&member) {
            let passes = vec![pass];
            (self.session).send(ClientMessage::Hold(Hold {
                passes,
                ..Hold::default()
            }));
        }
        if self
            .session
            .outbox
            .held
            .insert(member.author, member)
            .is_none()
        {
            self.renew_terms();
        }
    }

    /// Says that some of the bodies on offer may not be cached. Even an idle client then leaves a
    /// frozen or cut-off server within about two seconds, since readers can get them nowhere else.
    pub fn hold_uncached(&mut self) {
        self.watches = true;
    }

    /// Ends the offer of a member's bodies.
    pub fn release(&mut self, member: Did) {
        if self.session.outbox.held.remove(&member).is_some() {
            let dropped = vec![member];
            (self.session).send(ClientMessage::Hold(Hold {
                dropped,
                ..Hold::default()
            }));
        }
    }

    /// Answers a [`Want`](crate::Event::Want), with as many of the bodies as fit in a message.
    pub fn supply(&mut self, token: u64, bodies: Vec<Body>) {
        if self.is_connected() {
            self.session.outbox.supply(token, bodies);
        }
    }

    fn nonce(&mut self, writing: &Writing) -> Nonce {
        (writing.nonce).unwrap_or_else(|| Nonce(self.session.rng.random()))
    }

    /// The one group with this tag for which compact frames are asked.
    #[expect(clippy::indexing_slicing, reason = "a tag is shorter than an id")]
    fn compact_group(&self, tag: [u8; 4]) -> Option<GroupId> {
        let mut least = GroupId([0; 20]);
        least.0[..tag.len()].copy_from_slice(&tag);
        let from = self.followers.range(least..);
        let mut tagged = from.take_while(|(group, _)| tag_of(group) == tag);
        tagged
            .find(|(_, it)| it.is_compact())
            .map(|(group, _)| *group)
    }

    /// Gives a follower an input, then lets it act.
    fn with_follower<T>(
        &mut self,
        group: GroupId,
        input: impl FnOnce(&mut Follower, &mut Session) -> T,
    ) -> Option<T> {
        let follower = self.followers.get_mut(&group)?;
        let result = input(follower, &mut self.session);
        follower.drive(&mut self.session);
        let is_stale = !(follower.is_light() || follower.status(self.session.now_ms).fresh);
        (self.session.outbox).review(group, follower.view.core(), is_stale);
        self.watched_until_ms = (self.watched_until_ms).max(follower.attention.awaited_until_ms());
        let new = (
            follower.deadline_ms(&self.session),
            follower.owed(&self.session),
        );
        let old = std::mem::replace(&mut follower.noted, new);
        self.note(group, old, new);
        Some(result)
    }

    fn note(&mut self, group: GroupId, old: (Option<u64>, Owed), new: (Option<u64>, Owed)) {
        if old.0 != new.0 {
            old.0.map(|due_ms| self.due.remove(&(due_ms, group)));
            self.due.extend(new.0.map(|due_ms| (due_ms, group)));
        }
        for (count, owed) in [
            (&mut self.expectant, Owed::Progress),
            (&mut self.overdue, Owed::Backlog),
            (&mut self.doubting, Owed::Confirmation),
        ] {
            *count = *count + usize::from(new.1 == owed) - usize::from(old.1 == owed);
        }
    }
}
