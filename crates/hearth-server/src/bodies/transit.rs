//! Texts on their way from the node that took an edit to the replicas that will apply it.
//!
//! A text takes one hop and its entry at least two. Short texts share the link that carries Raft, so
//! they cost no send of their own and cannot fall behind it. This is only the quick way: a text is
//! left out if its link or the room here is full, and is [handed over](super::handover) once it is saved.
//!
//! Nothing that has been let in is pushed out. What no entry takes is looked at again, and cached if
//! it was saved. The rest is dropped within seconds, but those count only while the replica is in step.
//! A revision's text is the exception: [staging](super::staging) gives it room, and says when it may go.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use hearth_client::count;
use hearth_core::rules::Decided;
use hearth_core::wire::AttachedBody;
use hearth_core::{Action, Blob, Content, Did, EditId, GroupId, OpenRun, PostUri, Record};
use hearth_replica::{NodeId, ShardId};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::{Bodies, Shown};
use crate::node::{Lane, Message};

/// Past this much memory, texts that arrive are left out.
const TRANSIT_BYTES: usize = 128 << 20;
/// The second half of that is only for groups that have less than this waiting.
const LITTLE_BYTES: usize = 1 << 20;
/// What a text that waits takes beside its bytes.
const HELD_BYTES: usize = 2 * size_of::<(EditId, Held)>() + size_of::<(Address, Text)>();
/// No undecided text is sent on a link that has this much queued.
pub(super) const QUEUED_BYTES: usize = 4 << 20;
/// A load is light if it is within this size, and this much more for each text.
const LIGHT_BYTES: (usize, usize) = (8 << 10, 1 << 10);
/// How often the texts that are still here are reviewed.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// A text that no entry has taken after this long may have come behind its entry.
const LATE: Duration = Duration::from_millis(500);
/// How long an uncached text is there for live readers.
const STAY: Duration = Duration::from_secs(6);
/// For how many reviews a text waits for a verdict.
const REVIEWS: u8 = 6;
/// How long it waits in all, for a replica that has no leader or takes nothing.
const LONGEST_STAY: Duration = Duration::from_secs(3600);

/// One run's texts, already checked against their edits.
#[derive(Serialize, Deserialize)]
struct Parcel<'a> {
    address: Address,
    #[serde(borrow)]
    texts: Vec<Text<'a>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Address {
    shard: ShardId,
    group: GroupId,
    owner: Did,
}

#[derive(Serialize, Deserialize)]
struct Text<'a> {
    edit: EditId,
    /// The post that it revises, unless it is a first version.
    revises: Option<Box<EditId>>,
    kind: Kind,
    #[serde(with = "serde_bytes")]
    body: &'a [u8],
}

/// What a replica is to do with a text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    Plain,
    /// It pins files, which come by themselves.
    WithParts,
    /// Its sender asks that it not be cached. Its owner may yet offer it.
    Uncached,
    /// It forbids that itself, for good.
    Uncacheable,
}

/// Encoded parcels, back to back. A light load goes with Raft, which a heavy one would hold up.
#[derive(Serialize, Deserialize)]
pub(super) struct Parcels<const LIGHT: bool>(pub(super) Blob);

impl<const LIGHT: bool> Message for Parcels<LIGHT> {
    const NAME: &'static str = if LIGHT { "bodies" } else { "long bodies" };
    const LANE: Lane = if LIGHT { Lane::Quick } else { Lane::Bulk };
}

/// A text that the replicas are to keep, with its edit's place in the run.
pub(crate) type Cacheable = (u8, Shown, Blob);

/// The texts of one round of admission.
#[derive(Default)]
pub(crate) struct Shipment {
    loads: HashMap<ShardId, Load>,
    /// Those that are to be [staged](super::staging) instead, each in a parcel of its own.
    pub(crate) revisions: HashMap<ShardId, Load>,
}

/// Encoded parcels, back to back.
#[derive(Default)]
pub(crate) struct Load {
    parcels: Vec<u8>,
    count: usize,
}

/// A parcel with the text of one revision.
pub(super) struct Revision<'a> {
    pub(super) shard: ShardId,
    pub(super) group: GroupId,
    pub(super) edit: EditId,
    pub(super) post: EditId,
    pub(super) parcel: &'a [u8],
}

/// Takes apart a load of [`Shipment::revisions`].
pub(super) fn revisions(mut parcels: &[u8]) -> impl Iterator<Item = Revision<'_>> {
    std::iter::from_fn(move || {
        let (Parcel { address, texts }, rest) = postcard::take_from_bytes(parcels).ok()?;
        let text = texts.first()?;
        Some(Revision {
            shard: address.shard,
            group: address.group,
            edit: text.edit,
            post: **text.revises.as_ref()?,
            parcel: parcels.split_off(..parcels.len() - rest.len())?,
        })
    })
}

impl Load {
    #[expect(clippy::expect_used, reason = "plain data always encodes")]
    fn add(&mut self, address: Address, texts: Vec<Text>) {
        self.count += texts.len();
        postcard::to_io(&Parcel { address, texts }, &mut self.parcels)
            .expect("memory takes every byte");
    }

    pub(super) fn is_light(&self) -> bool {
        self.parcels.len() <= LIGHT_BYTES.0 + self.count * LIGHT_BYTES.1
    }
}

impl From<Load> for Blob {
    fn from(load: Load) -> Self {
        load.parcels.into()
    }
}

/// Edits whose texts wait, by group, each with whether this is its last look.
type Due = HashMap<(ShardId, GroupId), Vec<(EditId, bool)>>;

#[derive(Default)]
pub(super) struct Transit(Mutex<Waiting>, Notify);

#[derive(Default)]
pub(super) struct Waiting {
    by_edit: HashMap<EditId, Held>,
    room: Room,
    reviewed: Option<Instant>,
}

/// The memory that is in use, in all and by each group.
#[derive(Default)]
struct Room(usize, HashMap<GroupId, usize>);

struct Held {
    /// Until it is late, a slice of the message that brought it.
    body: Bytes,
    address: Arc<Address>,
    revises: Option<Box<EditId>>,
    kind: Kind,
    came: Instant,
    /// How many reviews have counted against it.
    reviews: u8,
}

impl Kind {
    fn of(attached: &AttachedBody) -> Self {
        if Record::forbids_caching(&attached.bytes) {
            Self::Uncacheable
        } else if attached.uncached {
            Self::Uncached
        } else if Record::parts_of(&attached.bytes).is_empty() {
            Self::Plain
        } else {
            Self::WithParts
        }
    }

    fn is_cached(self) -> bool {
        matches!(self, Self::Plain | Self::WithParts)
    }
}

/// What names a text that came with a genuine run. One that its edit does not pin is ignored, so a
/// carrier's damage costs the edit nothing.
fn pinned(run: &OpenRun, attached: &AttachedBody) -> Option<Shown> {
    let (id, edit) = run.edits.get(usize::from(attached.edit))?;
    let content = edit
        .action
        .content()
        .filter(|it| it.matches(&attached.bytes))?;
    let post = match edit.action {
        Action::Revise { post, .. } => post,
        _ => *id,
    };
    let owner = run.run.author;
    Some(Shown::record(PostUri { owner, post }, *id, *content))
}

impl Shipment {
    /// Adds the texts that came with a genuine run, and gives those that the replicas are to keep.
    pub(crate) fn add(
        &mut self,
        shard: ShardId,
        run: &OpenRun,
        bodies: &[AttachedBody],
    ) -> Vec<Cacheable> {
        let mut cacheable = Vec::with_capacity(bodies.len());
        let mut texts = Vec::with_capacity(bodies.len());
        let (group, owner) = (run.group, run.run.author);
        let address = Address {
            shard,
            group,
            owner,
        };
        for attached in bodies {
            let Some(shown) = pinned(run, attached) else {
                continue;
            };
            let (edit, post, kind) = (shown.version, shown.reference.uri.post, Kind::of(attached));
            let text = Text {
                edit,
                revises: (post != edit).then(|| Box::new(post)),
                kind,
                body: &attached.bytes,
            };
            match post != edit && kind.is_cached() {
                true => self
                    .revisions
                    .entry(shard)
                    .or_default()
                    .add(address, vec![text]),
                false => texts.push(text),
            }
            let text = || (attached.edit, shown, attached.bytes.clone());
            cacheable.extend(kind.is_cached().then(text));
        }
        if !texts.is_empty() {
            self.loads.entry(shard).or_default().add(address, texts);
        }
        cacheable
    }
}

impl Room {
    fn take(&mut self, held: &Held) -> bool {
        let own = self.1.get(&held.address.group).copied().unwrap_or(0);
        let fits =
            held.is_staged() || self.0 < TRANSIT_BYTES / if own < LITTLE_BYTES { 1 } else { 2 };
        if fits {
            self.0 += held.size_bytes();
            self.1.insert(held.address.group, own + held.size_bytes());
        }
        fits
    }

    fn free(&mut self, held: &Held) {
        self.0 -= held.size_bytes();
        if let Entry::Occupied(mut own) = self.1.entry(held.address.group) {
            *own.get_mut() -= held.size_bytes();
            if *own.get() == 0 {
                own.remove();
            }
        }
    }
}

impl Held {
    fn is_staged(&self) -> bool {
        self.revises.is_some() && self.kind.is_cached()
    }

    fn size_bytes(&self) -> usize {
        HELD_BYTES + self.body.len()
    }
}

impl Transit {
    pub(super) fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.0.lock()
    }

    pub(super) fn receive(&self, Blob(parcels): Blob) {
        let (mut waiting, came, mut rest) = (self.lock(), Instant::now(), &parcels[..]);
        let Waiting { by_edit, room, .. } = &mut *waiting;
        while let Ok((Parcel { address, texts }, after)) = postcard::take_from_bytes(rest) {
            rest = after;
            let address = Arc::new(address);
            for text in texts {
                let held = Held {
                    body: parcels.slice_ref(text.body),
                    address: address.clone(),
                    revises: text.revises,
                    kind: text.kind,
                    came,
                    reviews: 0,
                };
                match by_edit.entry(text.edit) {
                    // The bytes are the same. A copy that may be cached may have been counted on.
                    Entry::Occupied(mut old) => {
                        let old = old.get_mut();
                        (old.came, old.reviews) = (came, 0);
                        if held.kind.is_cached() {
                            (old.address, old.kind) = (held.address, held.kind);
                        }
                    }
                    Entry::Vacant(place) if room.take(&held) => _ = place.insert(held),
                    Entry::Vacant(_) => count!("texts_left_out.room_full"),
                }
            }
        }
        drop(waiting);
        self.1.notify_waiters();
    }

    /// Each edit's text and whether it is uncached. The caller checks the post's state.
    pub(super) fn peek<'a>(
        &self,
        edits: impl Iterator<Item = &'a EditId>,
    ) -> Vec<Option<(Blob, bool)>> {
        let waiting = self.lock();
        let body = |edit| {
            let held = waiting.by_edit.get(edit)?;
            Some((Blob(held.body.clone()), !held.kind.is_cached()))
        };
        edits.map(body).collect()
    }

    /// Lets go of those of these edits' texts that may be cached.
    pub(super) fn forget(&self, edits: Vec<EditId>) {
        let mut waiting = self.lock();
        for edit in edits {
            waiting.take_if(&edit, |_| true);
        }
    }

    /// An edit's text, with what names it.
    fn text(&self, edit: EditId) -> Option<(Shown, Blob)> {
        let copy = |it: &Held| {
            (
                it.address.owner,
                it.revises.as_deref().copied(),
                it.body.clone(),
            )
        };
        let (owner, revises, body) = self.lock().by_edit.get(&edit).map(copy)?;
        let post = revises.unwrap_or(edit);
        let shown = Shown::record(PostUri { owner, post }, edit, Content::of(&body));
        Some((shown, Blob(body)))
    }
}

impl Waiting {
    pub(super) fn kind_of(&self, edit: &EditId) -> Option<Kind> {
        Some(self.by_edit.get(edit)?.kind)
    }

    /// Whether an edit's text pins files that may be cached, or is not here to say.
    pub(super) fn may_pin_parts(&self, edit: &EditId) -> bool {
        self.by_edit.get(edit).is_none_or(|held| match held.kind {
            Kind::Plain | Kind::Uncacheable => false,
            Kind::WithParts => true,
            // A carrier can set that flag.
            Kind::Uncached => !Record::parts_of(&held.body).is_empty(),
        })
    }

    /// Lets go of an edit's text if it may be cached, and `cache` does that. Gives its kind, unless it
    /// is not here or `cache` has refused it.
    pub(super) fn take_if(
        &mut self,
        edit: &EditId,
        cache: impl FnOnce(&[u8]) -> bool,
    ) -> Option<Kind> {
        let Entry::Occupied(held) = self.by_edit.entry(*edit) else {
            return None;
        };
        let kind = held.get().kind;
        if kind.is_cached() {
            cache(&held.get().body).then(|| self.room.free(&held.remove()))?;
        }
        Some(kind)
    }

    /// If a review is due, drops what has stayed too long and gives the edits to look at. Each has a
    /// look when it is late, and a last one. In between, its entry would find its text here.
    fn review(&mut self, now: Instant, is_in_step: impl Fn(ShardId) -> bool) -> Due {
        let mut due = Due::default();
        if self.reviewed.is_some_and(|at| now - at < REVIEW_PERIOD) {
            return due;
        }
        self.reviewed = Some(now);
        self.by_edit.retain(|edit, held| {
            let Address { shard, group, .. } = *held.address;
            let (kind, age) = (held.kind, now - held.came);
            if !held.is_staged() && age > if kind.is_cached() { LONGEST_STAY } else { STAY } {
                self.room.free(held);
                return false;
            }
            if age < LATE || held.reviews > 0 && !is_in_step(shard) {
                held.reviews = held.reviews.min(1);
                return true;
            }
            held.reviews = held.reviews.saturating_add(1);
            if held.reviews == 1 {
                // It must not keep the texts that came with it in memory.
                held.body = Bytes::copy_from_slice(&held.body);
            }
            let is_last = held.reviews >= REVIEWS;
            if kind.is_cached() && (held.reviews == 1 || is_last) {
                due.entry((shard, group))
                    .or_default()
                    .push((*edit, is_last && !held.is_staged()));
            }
            true
        });
        due
    }
}

impl Bodies {
    /// Tells of each load of texts that arrives.
    pub(crate) fn arrivals(&self) -> &Notify {
        &self.transit.1
    }

    /// Sends texts to their shards' replicas. Call it before forwarding their runs.
    pub(crate) fn ship(&self, shipment: Shipment) {
        // Shards with the same replicas share one message.
        let mut loads = HashMap::<Vec<NodeId>, Load>::default();
        let catalog = self.node.catalog();
        for (shard, load) in shipment.loads {
            let mut replicas = catalog.holders(shard);
            replicas.sort_unstable();
            match loads.entry(replicas) {
                Entry::Vacant(room) => drop(room.insert(load)),
                Entry::Occupied(all) => {
                    let all = all.into_mut();
                    all.parcels.extend(load.parcels);
                    all.count += load.count;
                }
            }
        }
        for (replicas, load) in loads {
            match load.is_light() {
                true => self.send(replicas, Parcels::<true>(load.into())),
                false => self.send(replicas, Parcels::<false>(load.into())),
            }
        }
    }

    /// Sends parcels to those of `nodes` whose links have room.
    fn send<const LIGHT: bool>(&self, mut nodes: Vec<NodeId>, parcels: Parcels<LIGHT>) {
        let (me, peers, lane) = (self.node.id(), self.node.peers(), Parcels::<LIGHT>::LANE);
        nodes.retain(|node| {
            peers
                .queued_bytes(*node, lane)
                .is_some_and(|it| it < QUEUED_BYTES)
        });
        peers.send_to_all(nodes.iter().copied().filter(|node| *node != me), &parcels);
        if nodes.contains(&me) {
            self.transit.receive(parcels.0);
        }
    }

    /// Lets go of the texts whose edits have verdicts, caching those that are current.
    pub(super) fn cache_latecomers(&self) {
        let is_in_step = |shard| self.node.route(shard).is_in_step();
        let due = self.transit.lock().review(Instant::now(), is_in_step);
        self.cache_decided(due);
    }

    /// The same for a node that is stopping, and so cannot wait for them to be late.
    pub(super) fn cache_waiting(&self) -> bool {
        let mut due = Due::default();
        for (edit, Held { address, kind, .. }) in &self.transit.lock().by_edit {
            let edits = due.entry((address.shard, address.group)).or_default();
            edits.extend(kind.is_cached().then_some((*edit, false)));
        }
        self.cache_decided(due)
    }

    /// A saved text leaves only once it is on the shelf, so that it is always found in one of the two.
    /// Says whether all the saved ones have.
    fn cache_decided(&self, due: Due) -> bool {
        let mut is_whole = true;
        for ((shard, group), mut due) in due {
            // A copy of a saved post brings its text again. A later version is as good as that.
            let shelf = self.wards.read().get(&shard).map(|it| it.records.clone());
            let is_here =
                |it: &mut (EditId, _)| shelf.as_ref().is_some_and(|shelf| shelf.has(&it.0));
            self.transit
                .forget(Vec::from_iter(due.extract_if(.., is_here).map(|it| it.0)));
            if due.is_empty() {
                continue;
            }
            let (origin, edits) = (
                self.origin(shard, group),
                Vec::from_iter(due.iter().map(|it| it.0)),
            );
            let reader = self.node.machine().group(shard, group);
            let verdicts = reader.and_then(|reader| reader.decided(&edits));
            let verdicts = verdicts.map_or_else(|_| vec![None; edits.len()], |it| it.1);
            let (mut saved, mut over) = (Vec::new(), Vec::new());
            for ((edit, is_last), verdict) in due.into_iter().zip(verdicts) {
                match verdict {
                    Some(Decided::Saved { .. }) => saved.extend(self.transit.text(edit)),
                    verdict => over.extend((verdict.is_some() || is_last).then_some(edit)),
                }
            }
            let is_cached = saved.is_empty() || self.refill(origin, &saved);
            is_whole &= is_cached;
            if is_cached {
                over.extend(saved.iter().map(|(shown, _)| shown.version));
            }
            self.transit.forget(over);
        }
        is_whole
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::PublicKey;

    use super::*;

    /// Has a text of a group arrive, and gives its edit if there was room.
    fn receive(transit: &Transit, group: u8, body: &[u8]) -> Option<EditId> {
        let address = Address {
            shard: ShardId(0),
            group: GroupId([group; _]),
            owner: Did::of(&PublicKey([0; _])),
        };
        let edit = EditId(rand::random());
        let texts = vec![Text {
            edit,
            revises: None,
            kind: Kind::Plain,
            body,
        }];
        let parcel = postcard::to_stdvec(&Parcel { address, texts });
        transit.receive(parcel.unwrap().into());
        transit.lock().kind_of(&edit).map(|_| edit)
    }

    #[test]
    fn a_flood_of_undecided_texts_pushes_none_out_and_leaves_other_groups_room() {
        let transit = Transit::default();
        let first = receive(&transit, 1, b"first").unwrap();
        while receive(&transit, 1, &[0; 60_000]).is_some() {}
        assert!(receive(&transit, 2, b"another group's").is_some());
        assert_eq!(transit.lock().take_if(&first, |_| false), None);
        assert_eq!(transit.lock().take_if(&first, |_| true), Some(Kind::Plain));
    }

    #[test]
    fn a_text_has_its_last_look_only_once_its_replica_has_been_in_step_for_a_while() {
        let transit = Transit::default();
        receive(&transit, 1, b"text");
        let mut now = Instant::now();
        let mut is_last = |is_in_step| {
            now += REVIEW_PERIOD;
            let due = transit.lock().review(now, |_| is_in_step);
            due.values().flatten().any(|(_, is_last)| *is_last)
        };
        assert!((0..100).all(|_| !is_last(false)));
        assert!((2..REVIEWS).all(|_| !is_last(true)) && is_last(true));
    }
}
