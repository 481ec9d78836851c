//! The texts that a replica has been sent, from before their edits' verdicts until its cache has synced them.
//!
//! | A text is | Until |
//! |---|---|
//! | Waiting | Its entry or a [late look](super::latecomers) moves it to its shelf, or it is found [needless](super::needless). |
//! | [Shelved](super::shelved) | The shelf has synced it, or has erased it. If the shelf may have lost it, it waits again. |
//!
//! Safety: each text that may be cached has a copy in the [`journal`](super::journal) for all that time and
//! no longer. No clock ends its wait, and none is pushed out for room. Texts that do not fit are refused.
//! So are those of a replica that is not applying, since it would not see their retractions.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use hearth_client::count;
use hearth_core::{Blob, Content, EditId, GroupId, Record, Seq};
use hearth_replica::ShardId;
use hearth_replica::consensus::Route;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use super::Bodies;
use super::ahead::KEPT_FOR;
use super::journal::Journal;
use super::parcels::{Address, Kind, Parcel, unpack};
use super::retracted::{OwnedPost, Retracted};
use super::shelved::{Shelved, Unsynced};

/// Past this much memory, texts that arrive are refused.
const TRANSIT_BYTES: usize = 128 << 20;
/// The second half of that is only for groups that have less than this here.
const LITTLE_BYTES: usize = 1 << 20;
/// The most that is taken for shards with no leader, whose texts may have to wait for hours.
const LEADERLESS_BYTES: usize = 16 << 20;
/// A replica that waits for room on its disk takes no texts while this many wait. They would use up the
/// disk's reserve, since their entries cannot come. Each may take a page, so they are counted and not weighed.
const STALLED_TEXTS: usize = 64;
/// What a text takes beside its bytes.
pub(super) const HELD_BYTES: usize = 2 * size_of::<(EditId, Held)>();
/// A text that no entry has taken after this long may have come behind its entry.
const LATE: Duration = Duration::from_millis(400);
/// How long an uncached text is there for live readers, once its entry has been applied.
const STAY: Duration = Duration::from_secs(6);

pub(super) struct Transit {
    pub(super) waiting: Mutex<Waiting>,
    /// The shelved texts that have been looked at. Where both are held, it is taken before `waiting`.
    pub(super) unsynced: Mutex<Unsynced>,
    pub(super) arrivals: Notify,
}

pub(super) struct Waiting {
    pub(super) by_edit: HashMap<EditId, Held>,
    pub(super) shelved: Vec<Shelved>,
    pub(super) retracted: Retracted,
    room: Room,
    journal: Arc<Journal>,
}

/// The memory that is in use.
#[derive(Default)]
struct Room {
    size_bytes: usize,
    leaderless_bytes: usize,
    group_bytes: HashMap<GroupId, usize>,
}

/// What is left to do for texts that have been dropped. It is summed up first, since applying waits for the lock.
#[derive(Default)]
pub(super) struct Gone {
    room: Room,
    copies: Vec<u64>,
}

pub(super) struct Held {
    /// Until it is late, a slice of the message that brought it.
    pub(super) body: Bytes,
    pub(super) address: Address,
    pub(super) post: EditId,
    pub(super) kind: Kind,
    /// The number of its copy in the journal, if it may be cached.
    copy: Option<u64>,
    /// When it was last sent, or found at a start.
    pub(super) came: Instant,
    /// When its entry was applied, if it may not be cached.
    applied: Option<Instant>,
    /// When its edit's verdict is next looked for here, and when other replicas were last asked for that.
    pub(super) look_at: Instant,
    pub(super) asked: Instant,
    pub(super) is_late: bool,
    /// Whether its shelf has lost it.
    pub(super) was_lost: bool,
    /// Whether another replica has told of a change to its post, since they were last asked.
    pub(super) is_doubted: bool,
    came_leaderless: bool,
}

impl Held {
    fn new(parcel: &Parcel, within: &Bytes, came: Instant) -> Self {
        Self {
            body: within.slice_ref(parcel.body),
            address: parcel.address,
            post: parcel.revises.unwrap_or(parcel.edit),
            kind: parcel.kind,
            copy: None,
            came,
            applied: None,
            look_at: came + LATE,
            asked: came,
            is_late: false,
            was_lost: false,
            is_doubted: false,
            came_leaderless: false,
        }
    }

    pub(super) fn owned_post(&self) -> OwnedPost {
        (self.address.group, self.address.owner, self.post)
    }

    /// Whether it may not be cached, and has had its time. It waits for a late entry, or all readers would have to ask
    /// its owner. But it is gone in time for a retraction that this replica does not come to.
    pub(super) fn has_passed(&self, now: Instant) -> bool {
        let has_stayed = self.applied.is_some_and(|at| now - at > STAY);
        !self.kind.is_cached() && (has_stayed || now - self.came > KEPT_FOR)
    }

    fn size_bytes(&self) -> usize {
        HELD_BYTES + self.body.len()
    }
}

impl Room {
    fn fits(&self, held: &Held) -> bool {
        let own = || self.group_bytes.get(&held.address.group).copied();
        (!held.came_leaderless || self.leaderless_bytes < LEADERLESS_BYTES)
            && (self.size_bytes < TRANSIT_BYTES / 2
                || self.size_bytes < TRANSIT_BYTES && own().unwrap_or(0) < LITTLE_BYTES)
    }

    fn take(&mut self, held: &Held) {
        self.size_bytes += held.size_bytes();
        self.leaderless_bytes += usize::from(held.came_leaderless) * held.size_bytes();
        *self.group_bytes.entry(held.address.group).or_default() += held.size_bytes();
    }

    fn free(&mut self, part: Self) {
        self.size_bytes -= part.size_bytes;
        self.leaderless_bytes -= part.leaderless_bytes;
        for (group, size_bytes) in part.group_bytes {
            if let Entry::Occupied(mut own) = self.group_bytes.entry(group) {
                *own.get_mut() -= size_bytes;
                if *own.get() == 0 {
                    own.remove();
                }
            }
        }
    }
}

impl Extend<Held> for Gone {
    fn extend<I: IntoIterator<Item = Held>>(&mut self, texts: I) {
        for held in texts {
            self.room.take(&held);
            self.copies.extend(held.copy);
        }
    }
}

impl FromIterator<Held> for Gone {
    fn from_iter<I: IntoIterator<Item = Held>>(texts: I) -> Self {
        let mut gone = Self::default();
        gone.extend(texts);
        gone
    }
}

impl Transit {
    /// It begins with the `parcels` that were found in the journal.
    pub(super) fn new(journal: Arc<Journal>, parcels: &[Bytes]) -> Self {
        let mut waiting = Waiting {
            by_edit: HashMap::default(),
            shelved: Vec::new(),
            retracted: Retracted::default(),
            room: Room::default(),
            journal,
        };
        for (copy, bytes) in (0..).zip(parcels) {
            match unpack(bytes).next() {
                Some((parcel, _)) if !waiting.by_edit.contains_key(&parcel.edit) => {
                    let mut held = Held::new(&parcel, bytes, Instant::now());
                    held.copy = Some(copy);
                    waiting.room.take(&held);
                    waiting.by_edit.insert(parcel.edit, held);
                }
                _ => waiting.journal.erase([copy]),
            }
        }
        Self {
            waiting: Mutex::new(waiting),
            unsynced: Mutex::default(),
            arrivals: Notify::new(),
        }
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock()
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

    /// Lets go of some texts wherever they are. This may wait for the disk of texts.
    pub(super) fn erase(&self, goes: impl Fn(&Held) -> bool) {
        let (mut unsynced, mut waiting) = (self.unsynced.lock(), self.lock());
        unsynced.gather(&mut waiting);
        waiting.release(unsynced.take(&goes).collect());
        waiting.forget_all(|_, held| goes(held));
    }
}

impl Waiting {
    /// Takes in the parcels that are `wanted`, and names the shards that a cacheable one did not fit for.
    fn receive(
        &mut self,
        parcels: &Bytes,
        leaderless: &[ShardId],
        is_wanted: impl Fn(&Held) -> bool,
    ) -> Vec<ShardId> {
        let (came, mut refused, mut replaced) = (Instant::now(), Vec::new(), Vec::new());
        let mut queue = self.journal.queue();
        for (parcel, encoded) in unpack(parcels) {
            let (mut held, shard) = (Held::new(&parcel, parcels, came), parcel.address.shard);
            let is_cached = held.kind.is_cached();
            held.came_leaderless = leaderless.contains(&shard);
            if let Some(old) = self.by_edit.get_mut(&parcel.edit)
                && (!is_cached || old.kind.is_cached() && old.address == held.address)
            {
                // The bytes are the same.
                old.came = came;
            } else if !is_wanted(&held) || self.retracted.has(&held.owned_post()) {
                continue;
            } else if self.room.fits(&held) && !(is_cached && queue.is_full()) {
                held.copy = is_cached.then(|| queue.add(parcels.slice_ref(encoded)));
                self.room.take(&held);
                replaced.extend(self.by_edit.insert(parcel.edit, held));
            } else {
                count!("texts_left_out.room_full");
                refused.extend((is_cached && !refused.contains(&shard)).then_some(shard));
            }
        }
        drop(queue);
        if !replaced.is_empty() {
            self.release(replaced.into_iter().collect());
        }
        refused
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

    /// The parts that may stay cached for an edit, if its text is here and will not be cached itself.
    pub(super) fn uncached_pins(&self, edit: &EditId, content: Content) -> Option<Vec<Content>> {
        let held = self.by_edit.get(edit).filter(|it| !it.kind.is_cached())?;
        content.matches(&held.body).then(|| match held.kind {
            Kind::Uncacheable => Vec::new(),
            _ => Record::parts_of(&held.body),
        })
    }

    /// Has `cache` put the text of entry `seq` on its shelf, whose count of `losses` was read before, if it
    /// may be cached. Gives its kind, unless it is not here or `cache` has refused it.
    pub(super) fn shelve(
        &mut self,
        (edit, seq): (EditId, Seq),
        losses: u64,
        cache: impl FnOnce(&[u8]) -> bool,
    ) -> Option<Kind> {
        let Entry::Occupied(mut held) = self.by_edit.entry(edit) else {
            return None;
        };
        let kind = held.get().kind;
        if kind.is_cached() {
            let held = cache(&held.get().body).then(|| held.remove())?;
            self.shelved.push(Shelved::new((edit, seq), held, losses));
        } else {
            let (held, now) = (held.get_mut(), Instant::now());
            count!(
                "uncached_texts_with_late_entries",
                (now - held.came > STAY).into()
            );
            held.applied = Some(now);
        }
        Some(kind)
    }

    /// Lets go of an edit's text, if it waits and `goes`.
    pub(super) fn forget(&mut self, edit: EditId, goes: impl FnOnce(&Held) -> bool) {
        if let Entry::Occupied(held) = self.by_edit.entry(edit)
            && goes(held.get())
        {
            let held = held.remove();
            self.release([held].into_iter().collect());
        }
    }

    /// The same for every text that waits.
    pub(super) fn forget_all(&mut self, mut goes: impl FnMut(&EditId, &mut Held) -> bool) {
        let gone = self.by_edit.extract_if(|edit, held| goes(edit, held));
        let gone = gone.map(|it| it.1).collect();
        self.release(gone);
    }

    /// Lets go of the texts of the posts that have been found retracted since the last call.
    pub(super) fn forget_retracted(&mut self) {
        if self.retracted.take_news() {
            let goes = |_: &_, held: &mut Held| self.retracted.has(&held.owned_post());
            let gone = self.by_edit.extract_if(goes).map(|it| it.1).collect();
            self.release(gone);
        }
    }

    pub(super) fn release(&mut self, Gone { room, copies }: Gone) {
        self.room.free(room);
        self.journal.erase(copies);
    }
}

impl Bodies {
    /// Tells of each load of texts that arrives.
    pub(crate) fn arrivals(&self) -> &Notify {
        &self.transit.arrivals
    }

    /// Takes in a load of these `shards` from `epoch`, and names those whose texts it will not all keep.
    pub(super) fn receive(&self, parcels: &Bytes, shards: &[ShardId], epoch: u32) -> Vec<ShardId> {
        let routes = Vec::from_iter(shards.iter().map(|it| (*it, self.node.route(*it))));
        let shards_where = |holds: &dyn Fn(ShardId, Route) -> bool| {
            Vec::from_iter(routes.iter().filter(|it| holds(it.0, it.1)).map(|it| it.0))
        };
        let leaderless = shards_where(&|_, route| route.leader.is_none());
        let mut waiting = self.transit.lock();
        // A purge, an epoch or an order to leave that comes after these looks finds the texts.
        let (catalog, may_cache) = (self.node.catalog(), self.is_in(epoch) && !self.has_left());
        let has_few = waiting.by_edit.len() < STALLED_TEXTS;
        let kept = shards_where(&|shard, route| {
            let keeps_up = match route.waits_for_room {
                true => has_few,
                false => !route.lags || self.is_caught_up(shard),
            };
            may_cache && keeps_up && self.takes_shares(shard)
        });
        // A lender promises nothing, but may be sent the only copy.
        let lends =
            |shard| may_cache && has_few && catalog.lenders(shard).contains(&self.node.id());
        let is_wanted = |it: &Held| {
            (kept.contains(&it.address.shard) || lends(it.address.shard))
                && !catalog.orders().purged.contains_key(&it.post)
        };
        let mut refused = waiting.receive(parcels, &leaderless, is_wanted);
        drop(waiting);
        refused.extend(shards.iter().filter(|it| !kept.contains(it)));
        self.transit.arrivals.notify_waiters();
        refused
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{Did, PublicKey};
    use hearth_store::disk::{Disk, MemoryDisk};

    use super::super::parcels::Load;
    use super::*;

    fn transit() -> Transit {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
        Transit::new(Journal::open(&disk).unwrap().0, &[])
    }

    /// Has a text of a group arrive, and gives its edit if there was room.
    fn receive(transit: &Transit, group: u8, has_leader: bool, body: &[u8]) -> Option<EditId> {
        receive_as(Kind::Plain, transit, (group, has_leader), body)
    }

    fn receive_as(
        kind: Kind,
        transit: &Transit,
        (group, has_leader): (u8, bool),
        body: &[u8],
    ) -> Option<EditId> {
        let (shard, edit, mut load) = (ShardId(0), EditId(rand::random()), Load::default());
        load.add(&Parcel {
            address: Address {
                shard,
                group: GroupId([group; _]),
                owner: Did::of(&PublicKey([0; _])),
            },
            edit,
            revises: None,
            kind,
            body,
        });
        let leaderless = Vec::from_iter((!has_leader).then_some(shard));
        let refused = (transit.lock()).receive(&load.parcels.into(), &leaderless, |_| true);
        // This empties the journal's queue.
        transit.lock().journal.settle();
        refused.is_empty().then_some(edit)
    }

    #[test]
    fn an_uncached_text_waits_for_a_late_entry_but_never_until_a_retraction_is_due() {
        let transit = transit();
        let edit = receive_as(Kind::Uncached, &transit, (1, true), b"text").unwrap();
        let has_passed = |since: Instant| {
            let held = &transit.lock().by_edit[&edit];
            [1, 7, 21].map(|it| held.has_passed(since + Duration::from_secs(it)))
        };
        let came = transit.lock().by_edit[&edit].came;
        assert_eq!(has_passed(came), [false, false, true]);
        transit.lock().shelve((edit, 1), 0, |_| unreachable!());
        let applied = transit.lock().by_edit[&edit].applied.unwrap();
        assert_eq!(has_passed(applied), [false, true, true]);
    }

    #[test]
    fn a_flood_of_undecided_texts_pushes_none_out_and_leaves_other_groups_room() {
        let transit = transit();
        let first = (receive(&transit, 1, true, b"first").unwrap(), 1);
        while receive(&transit, 1, true, &[0; 60_000]).is_some() {}
        assert!(receive(&transit, 2, true, b"another group's").is_some());
        assert_eq!(transit.lock().shelve(first, 0, |_| false), None);
        assert_eq!(transit.lock().shelve(first, 0, |_| true), Some(Kind::Plain));
    }

    #[test]
    fn the_groups_of_shards_with_no_leader_leave_room_for_a_busy_group() {
        let transit = transit();
        for group in 0..200 {
            while receive(&transit, group, false, &[0; 60_000]).is_some() {}
        }
        assert!((0..500).all(|_| receive(&transit, 200, true, &[0; 60_000]).is_some()));
        transit.erase(|_| true);
        let room = &transit.lock().room;
        assert!(room.size_bytes + room.leaderless_bytes == 0 && room.group_bytes.is_empty());
    }
}
