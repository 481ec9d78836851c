//! Bodies on their way from the node that took an edit to the replicas that will apply it.
//!
//! A body takes one hop and its entry at least two. Short bodies share the link that carries Raft,
//! so they cost no send of their own and cannot fall behind it. What the entry does not take is
//! looked at once more and dropped within seconds: a body that came late, a duplicate's, a rejected
//! edit's, or one that its owner forbids to cache.

use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use hearth_core::rules::Decided;
use hearth_core::wire::AttachedBody;
use hearth_core::{Action, Blob, EditId, GroupId, OpenRun, Record};
use hearth_replica::{NodeId, ShardId};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use super::Bodies;
use crate::node::{Lane, Message};

/// Past this much memory, bodies that arrive are dropped.
const TRANSIT_BYTES: usize = 128 << 20;
/// What a body that waits takes beside its bytes.
const HELD_BYTES: usize = 2 * size_of::<(EditId, Held)>() + size_of::<Parcel>();
/// A load is light if it is within this size, and this much more for each body.
const LIGHT_BYTES: (usize, usize) = (8 << 10, 1 << 10);
/// How often the bodies that are still here are checked against their edits' verdicts.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// A body that no entry has taken after this long may have come behind its entry.
const LATE: Duration = Duration::from_millis(500);
/// How long a body waits for a verdict, and how long an uncached one is there for live readers.
const STAY: Duration = Duration::from_secs(6);

/// One edit's body, already checked against that edit.
#[derive(Serialize, Deserialize)]
struct Parcel<'a> {
    edit: EditId,
    label: Label,
    #[serde(with = "serde_bytes")]
    body: &'a [u8],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Label {
    shard: ShardId,
    group: GroupId,
    post: EditId,
    uncached: bool,
}

/// Encoded parcels, back to back. A light load goes with Raft, which a heavy one would hold up.
#[derive(Serialize, Deserialize)]
pub(super) struct Parcels<const LIGHT: bool>(pub(super) Blob);

impl<const LIGHT: bool> Message for Parcels<LIGHT> {
    const NAME: &'static str = if LIGHT { "bodies" } else { "long bodies" };
    const LANE: Lane = if LIGHT { Lane::Quick } else { Lane::Bulk };
}

/// The bodies of one round of admission.
#[derive(Clone, Default)]
pub(crate) struct Shipment(HashMap<ShardId, Load>);

#[derive(Clone, Default)]
struct Load {
    parcels: Vec<u8>,
    count: usize,
}

/// Edits whose bodies wait, each with its post, by group.
type Due = HashMap<(ShardId, GroupId), Vec<(EditId, EditId)>>;

#[derive(Default)]
pub(super) struct Transit(Mutex<Waiting>);

#[derive(Default)]
pub(super) struct Waiting {
    by_edit: HashMap<EditId, Held>,
    size_bytes: usize,
    reviewed: Option<Instant>,
}

struct Held {
    /// Until it is late, a slice of the message that brought it.
    body: Bytes,
    label: Label,
    came: Instant,
}

impl Shipment {
    /// An entry that is decided within this time finds its body at each replica that keeps up.
    pub(crate) const KEPT: Duration = STAY.saturating_sub(REVIEW_PERIOD);

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the bodies that came with a genuine run. One that its edit does not pin is ignored, so a
    /// carrier's damage costs the edit nothing.
    pub(crate) fn add(&mut self, shard: ShardId, run: &OpenRun, bodies: &[AttachedBody]) {
        for attached in bodies {
            let Some((id, edit)) = run.edits.get(usize::from(attached.edit)) else {
                continue;
            };
            let body = &attached.bytes[..];
            if !edit.action.content().is_some_and(|it| it.matches(body)) {
                continue;
            }
            let label = Label {
                shard,
                group: run.group,
                post: match edit.action {
                    Action::Revise { post, .. } => post,
                    _ => *id,
                },
                uncached: attached.uncached || Record::forbids_caching(body),
            };
            let (edit, load) = (*id, self.0.entry(shard).or_default());
            postcard::to_io(&Parcel { edit, label, body }, &mut load.parcels)
                .expect("memory takes every byte");
            load.count += 1;
        }
    }
}

impl Transit {
    pub(super) fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.0.lock()
    }

    pub(super) fn receive(&self, Blob(parcels): Blob) {
        let (mut waiting, came, mut rest) = (self.lock(), Instant::now(), &parcels[..]);
        while waiting.size_bytes < TRANSIT_BYTES
            && let Ok((Parcel { edit, label, body }, after)) = postcard::take_from_bytes(rest)
        {
            rest = after;
            let body = parcels.slice_ref(body);
            waiting.size_bytes += HELD_BYTES + body.len();
            if let Some(old) = waiting.by_edit.insert(edit, Held { body, label, came }) {
                waiting.size_bytes -= HELD_BYTES + old.body.len();
            }
        }
    }

    /// Each edit's body and whether it is uncached. The caller checks the post's state.
    pub(super) fn peek<'a>(
        &self,
        edits: impl Iterator<Item = &'a EditId>,
    ) -> Vec<Option<(Blob, bool)>> {
        let waiting = self.lock();
        let body = |edit| {
            let held = waiting.by_edit.get(edit)?;
            Some((Blob(held.body.clone()), held.label.uncached))
        };
        edits.map(body).collect()
    }
}

impl Waiting {
    /// Takes an edit's body, unless it is uncached.
    pub(super) fn take_cacheable(&mut self, edit: &EditId) -> Option<Blob> {
        match self.by_edit.entry(*edit) {
            Entry::Occupied(held) if !held.get().label.uncached => {
                let Held { body, .. } = held.remove();
                self.size_bytes -= HELD_BYTES + body.len();
                Some(Blob(body))
            }
            _ => None,
        }
    }

    /// If a review is due, drops what has stayed too long and gives the edits to look at. One look
    /// at each is enough: if it has no verdict yet, its entry will find its body here.
    fn review(&mut self) -> Due {
        let (now, mut due) = (Instant::now(), Due::default());
        let before = self.reviewed;
        if before.is_some_and(|at| now - at < REVIEW_PERIOD) {
            return due;
        }
        self.reviewed = Some(now);
        self.by_edit.retain(|edit, Held { body, label, came }| {
            let late_at = *came + LATE;
            let is_due = late_at <= now && before.is_none_or(|at| at < late_at);
            // Even after a pause of the node, one that may be cached has its look first.
            if now - *came > STAY && (label.uncached || !is_due) {
                self.size_bytes -= HELD_BYTES + body.len();
                return false;
            }
            if is_due {
                // It must not keep the bodies that came with it in memory.
                *body = Bytes::copy_from_slice(body);
                label.list(*edit, &mut due);
            }
            true
        });
        due
    }
}

impl Label {
    /// Adds its edit to `due`, unless the body is uncached.
    fn list(&self, edit: EditId, due: &mut Due) {
        if !self.uncached {
            let edits = due.entry((self.shard, self.group)).or_default();
            edits.push((edit, self.post));
        }
    }
}

impl Bodies {
    /// Sends bodies to their shards' replicas. Call it before forwarding their runs.
    pub(crate) fn ship(&self, shipment: Shipment) {
        // Shards with the same replicas share one message.
        let mut loads = HashMap::<Vec<NodeId>, Load>::default();
        let (now, catalog) = (Instant::now(), self.node.catalog());
        for (shard, load) in shipment.0 {
            let replicas = (self.recipients.lock()).of(shard, &catalog.holders(shard), now);
            match loads.entry(replicas) {
                Entry::Vacant(room) => drop(room.insert(load)),
                Entry::Occupied(mut all) => {
                    all.get_mut().parcels.extend(load.parcels);
                    all.get_mut().count += load.count;
                }
            }
        }
        let (me, peers) = (self.node.id(), self.node.peers());
        for (replicas, Load { parcels, count }) in loads {
            let others = replicas.iter().copied().filter(|node| *node != me);
            let parcels = Blob::from(parcels);
            match parcels.len() <= LIGHT_BYTES.0 + count * LIGHT_BYTES.1 {
                true => peers.send_to_all(others, &Parcels::<true>(parcels.clone())),
                false => {
                    (self.repeats.lock()).note(others.clone().collect(), parcels.clone(), now);
                    peers.send_to_all(others, &Parcels::<false>(parcels.clone()));
                }
            }
            if replicas.contains(&me) {
                self.transit.receive(parcels);
            }
        }
    }

    /// Sends again what a bulk link may have [lost](super::repeats).
    pub(super) fn repeat_long_bodies(&self) {
        let peers = self.node.peers();
        let due = (self.repeats.lock()).take_due(|node| peers.bulk_opened(node), Instant::now());
        for (nodes, parcels) in due {
            peers.send_to_all(nodes, &Parcels::<false>(parcels));
        }
    }

    /// Lets go of the bodies whose edits have verdicts, caching those that are current.
    pub(super) fn cache_latecomers(&self) {
        let due = self.transit.lock().review();
        self.cache_decided(due);
    }

    /// The same for a node that is stopping, and so cannot wait for them to be late.
    pub(crate) fn cache_waiting(&self) {
        let mut due = Due::default();
        for (edit, held) in &self.transit.lock().by_edit {
            held.label.list(*edit, &mut due);
        }
        self.cache_decided(due);
    }

    /// A body leaves only once it is on the shelf, so that a lender always finds it in one of the two.
    fn cache_decided(&self, due: Due) {
        for ((shard, group), parcels) in due {
            let origin = self.origin(shard, group);
            let edits: Vec<_> = parcels.iter().map(|(edit, _)| *edit).collect();
            let reader = self.node.machine().group(shard, group);
            let Ok((_, verdicts)) = reader.and_then(|reader| reader.decided(&edits)) else {
                continue;
            };
            let (mut saved, bodies) = (Vec::new(), self.transit.peek(edits.iter()));
            for (((_, post), verdict), body) in parcels.into_iter().zip(&verdicts).zip(bodies) {
                if let (Some(Decided::Saved { .. }), Some((body, false))) = (verdict, body) {
                    saved.push((post, body));
                }
            }
            self.refill(origin, &saved);
            let mut waiting = self.transit.lock();
            for (edit, _) in edits.iter().zip(verdicts).filter(|it| it.1.is_some()) {
                waiting.take_cacheable(edit);
            }
        }
    }
}
