//! Bodies on their way from the node that took an edit to the replicas that will apply it.
//!
//! A body takes one hop and its entry at least two, so it is nearly always there first. What the
//! entry does not take is looked at once more and dropped within seconds: a body that came late, a
//! duplicate's, a rejected edit's, or one that its owner forbids to cache.

use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_core::wire::AttachedBody;
use hearth_core::{Action, Blob, EditId, GroupId, OpenRun};
use hearth_replica::{NodeId, ShardId};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::Bodies;
use crate::node::Message;

/// Past this much memory, bodies that arrive are dropped.
const TRANSIT_BYTES: usize = 128 << 20;
/// How often the bodies that are still here are checked against their edits' verdicts.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// A body that no entry has taken after this long may have come behind its entry.
const LATE: Duration = Duration::from_millis(500);
/// How long a body waits for a verdict, and how long an uncached one is there for live readers.
const STAY: Duration = Duration::from_secs(6);

/// One edit's body, already checked against that edit.
#[derive(Clone, Serialize_tuple, Deserialize_tuple)]
pub(super) struct Parcel {
    shard: ShardId,
    group: GroupId,
    post: EditId,
    edit: EditId,
    body: Blob,
    uncached: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Parcels(pub(super) Vec<Parcel>);

impl Message for Parcels {
    const NAME: &'static str = "bodies";
}

/// The bodies of one round of admission.
#[derive(Default)]
pub(crate) struct Shipment(HashMap<ShardId, Vec<Parcel>>);

#[derive(Default)]
pub(super) struct Transit(Mutex<Waiting>);

#[derive(Default)]
pub(super) struct Waiting {
    /// By edit, each with the time that it came.
    parcels: HashMap<EditId, (Parcel, Instant)>,
    size_bytes: usize,
    reviewed: Option<Instant>,
}

impl Parcel {
    fn size_bytes(&self) -> usize {
        2 * size_of::<Self>() + self.body.len()
    }
}

impl Shipment {
    /// Adds the bodies that came with a genuine run. One that its edit does not pin is ignored, so a
    /// carrier's damage costs the edit nothing.
    pub(crate) fn add(&mut self, shard: ShardId, run: &OpenRun, bodies: Vec<AttachedBody>) {
        let parcel = |AttachedBody {
                          edit,
                          bytes,
                          uncached,
                      }| {
            let (id, edit) = run.edits.get(usize::from(edit))?;
            let post = match edit.action {
                Action::Revise { post, .. } => post,
                _ => *id,
            };
            let pinned = edit.action.content()?.matches(&bytes);
            pinned.then_some(Parcel {
                shard,
                group: run.group,
                post,
                edit: *id,
                body: bytes,
                uncached,
            })
        };
        self.0
            .entry(shard)
            .or_default()
            .extend(bodies.into_iter().filter_map(parcel));
    }
}

impl Transit {
    pub(super) fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.0.lock()
    }

    pub(super) fn receive(&self, parcels: Vec<Parcel>) {
        let (mut waiting, now) = (self.lock(), Instant::now());
        for parcel in parcels {
            if waiting.size_bytes < TRANSIT_BYTES {
                waiting.size_bytes += parcel.size_bytes();
                if let Some((old, _)) = waiting.parcels.insert(parcel.edit, (parcel, now)) {
                    waiting.size_bytes -= old.size_bytes();
                }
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
            waiting
                .parcels
                .get(edit)
                .map(|(parcel, _)| (parcel.body.clone(), parcel.uncached))
        };
        edits.map(body).collect()
    }
}

impl Waiting {
    /// Takes an edit's body, unless it is uncached.
    pub(super) fn take_cacheable(&mut self, edit: &EditId) -> Option<Blob> {
        match self.parcels.entry(*edit) {
            Entry::Occupied(held) if !held.get().0.uncached => {
                let (parcel, _) = held.remove();
                self.size_bytes -= parcel.size_bytes();
                Some(parcel.body)
            }
            _ => None,
        }
    }

    /// If a review is due, drops what has stayed too long and gives the edits to look at. One look
    /// at each is enough: if it has no verdict yet, its entry will find its body here.
    fn review(&mut self) -> HashMap<(ShardId, GroupId), Vec<(EditId, EditId)>> {
        let (now, mut due) = (Instant::now(), HashMap::<_, Vec<_>>::default());
        let before = self.reviewed;
        if before.is_some_and(|at| now - at < REVIEW_PERIOD) {
            return due;
        }
        self.reviewed = Some(now);
        self.parcels.retain(|_, (parcel, came)| {
            if now - *came > STAY {
                self.size_bytes -= parcel.size_bytes();
                return false;
            }
            let late_at = *came + LATE;
            if late_at <= now && before.is_none_or(|at| at < late_at) && !parcel.uncached {
                let edits = due.entry((parcel.shard, parcel.group)).or_default();
                edits.push((parcel.edit, parcel.post));
            }
            true
        });
        due
    }
}

impl Bodies {
    /// Sends bodies to their shards' replicas. Call it before forwarding their runs.
    pub(crate) fn ship(&self, shipment: Shipment) {
        // Shards with the same replicas share one message, encoded once.
        let mut loads = HashMap::<Vec<NodeId>, Vec<Parcel>>::default();
        for (shard, parcels) in shipment
            .0
            .into_iter()
            .filter(|(_, parcels)| !parcels.is_empty())
        {
            let mut replicas = self.node.replicas(shard);
            replicas.sort_unstable();
            loads.entry(replicas).or_default().extend(parcels);
        }
        for (replicas, parcels) in loads {
            let (me, parcels) = (self.node.id(), Parcels(parcels));
            self.node.peers().send_to_all(
                replicas.iter().copied().filter(|node| *node != me),
                &parcels,
            );
            if replicas.contains(&me) {
                self.transit.receive(parcels.0);
            }
        }
    }

    /// Lets go of the bodies whose edits have verdicts, caching those that are current.
    pub(super) fn cache_latecomers(&self) {
        let due = self.transit.lock().review();
        for ((shard, group), parcels) in due {
            let edits: Vec<_> = parcels.iter().map(|(edit, _)| *edit).collect();
            let reader = self.node.machine().group(shard, group);
            let Ok((_, verdicts)) = reader.and_then(|reader| reader.decided(&edits)) else {
                continue;
            };
            let decided = parcels
                .into_iter()
                .zip(verdicts)
                .filter(|(_, verdict)| verdict.is_some());
            let take = |((edit, post), _)| Some((post, self.transit.lock().take_cacheable(&edit)?));
            self.refill(shard, group, &decided.filter_map(take).collect::<Vec<_>>());
        }
    }
}
