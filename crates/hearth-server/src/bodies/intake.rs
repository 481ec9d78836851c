//! The two ways into the cache: with an entry, and after it.
//!
//! Applying an entry does at once what a [sweep](super::sweep) would do later, and moves the mark
//! past it. So a replica that keeps up never reads its log again for its bodies' sake.

use hearth_core::{Blob, EditId, Effect, Entry, GroupId, Record, Seq};
use hearth_replica::machine::Applied;
use hearth_store::bodies::{Label, ShelfMemory};
use parking_lot::MutexGuard;

use super::hooks::Follower;
use super::marks::{GroupMark, Seqs};
use super::parcels::Kind;
use super::pins::Pins;
use super::transit::Waiting;
use super::{Bodies, Origin, Shown, parts};

/// The consensus thread takes texts in, so it must not wait for the whole of a long command.
const ENTRIES_PER_TURN: usize = 32;

impl Follower<'_> {
    /// Brings the cache in line with the entries of a command.
    pub(super) fn follow(&self, applied: &Applied) {
        let marks = &mut *self.marks.lock();
        let mut transit = self.waiting.lock();
        // A purge or an order to leave that comes after this look waits for the lock, and then finds the texts.
        let look = || (self.node.catalog(), self.departure.has_left(self.node));
        let ((mut catalog, mut has_left), mut count) = (look(), 0_usize);
        let losses = self.records.losses();
        for (group, entries) in &applied.groups {
            let mark = marks.groups.entry(*group).or_default();
            for entry in entries.entries() {
                // The cache has followed it before a restart, or it has just been listed as unswept.
                if entry.seq <= mark.seq {
                    continue;
                }
                count += 1;
                if count.is_multiple_of(ENTRIES_PER_TURN) {
                    MutexGuard::bump(&mut transit);
                    (catalog, has_left) = look();
                }
                mark.advance(entry.seq, entry.id);
                // The sweeper may find the state level just before its last command is followed.
                let is_level = marks.is_level && !is_cached_revision(self, entry);
                note_pins(self, &mut marks.pins, entry, &transit);
                erase_outdated(self, mark, entry, is_level, &transit);
                if let Effect::Retract { post, .. } = entry.effect {
                    transit.retracted.add((*group, entry.author, post));
                }
                let Some((post, _)) = entry.content() else {
                    continue;
                };
                if !has_left && !catalog.orders().purged.contains_key(&post) {
                    match !is_level && may_hold_later(self.records, &post, entry.seq) {
                        true => mark.add_hole(entry.seq),
                        false => self.shelve(losses, (*group, mark), (entry, post), &mut transit),
                    }
                }
                if entry.seq <= mark.asked_to {
                    marks.gains.add(*group, entry.seq);
                }
            }
        }
    }

    /// Moves an entry's text from transit to the shelf, or notes a hole. It waits on if that is full.
    fn shelve(
        &self,
        losses: u64,
        (group, mark): (GroupId, &mut GroupMark),
        (entry, post): (&Entry, EditId),
        transit: &mut Waiting,
    ) {
        let label = Label::new(&group, &entry.author, entry.seq);
        let taken = transit.shelve((entry.id, entry.seq), losses, |body| {
            self.unwritten.note(body);
            match post == entry.id {
                true => self.records.store_first(label, &post, body),
                false => self.records.store(label, &post, body),
            }
        });
        if !matches!(taken, Some(Kind::Plain | Kind::Uncacheable)) {
            mark.add_hole(entry.seq);
        }
    }
}

impl Bodies {
    /// Caches records and parts that did not come with their entries, if each is of its post's current
    /// version. Says whether none of those was left out.
    pub(super) fn refill(&self, origin: Origin, bodies: &[(Shown, Blob)]) -> bool {
        self.fill_holes(origin, bodies).is_some()
    }

    /// The same. Unless any was left out, it gives the entries that are known to call for nothing more.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn fill_holes(&self, origin: Origin, bodies: &[(Shown, Blob)]) -> Option<Seqs> {
        let (ward, group) = (self.ward(origin.shard), origin.group);
        let tickets = ward.shelves().map(|shelf| shelf.ticket());
        let (marked, is_level) = {
            let mut marks = ward.marks.lock();
            (marks.of(group).seq, marks.is_level)
        };
        let posts = Vec::from_iter(bodies.iter().map(|(it, _)| it.reference.uri.post));
        let (head, posts) = self.standing(origin.shard, group, &posts)?;
        // A lender may not answer, but may be sent the only copy.
        let is_sound = is_level || self.node.route(origin.shard).answers;
        (is_sound && head >= marked && self.is_in(origin.epoch) && !self.has_left())
            .then_some(())?;
        let (mut is_whole, mut filled) = (true, Seqs::new());
        for ((shown, body), now) in bodies.iter().zip(posts) {
            let is_current = |(_, it): &(_, Shown)| it.version == shown.version;
            let Some((seq, _)) = now.and_then(|it| it.kept).filter(is_current) else {
                continue;
            };
            let (uri, id) = (shown.reference.uri, parts::cached_as(shown));
            let number = usize::from(shown.part.is_some());
            let (shelf, label) = (ward.shelves()[number], Label::new(&group, &uri.owner, seq));
            let Ok(held) = shelf.get_soon(&id) else {
                is_whole = false;
                continue;
            };
            if held.is_some_and(|held| held == body.0) || !shown.matches(body) {
                continue;
            }
            let mut marks = ward.marks.lock();
            if !is_level && may_hold_later(shelf, &id, seq)
                || !shelf.restock(tickets[number], label, &uri.post, &id, body)
            {
                is_whole = false;
                continue;
            }
            self.unwritten.note(body);
            let (mark, is_record) = (marks.of(group), shown.part.is_none());
            if is_record && parts::may_have(&ward.parts, &uri.post) {
                mark.unswept.insert(seq);
                ward.to_sweep.notify_one();
            }
            if is_record && Record::parts_of(body).is_empty() {
                mark.holes.remove(seq);
                filled.insert(seq);
            }
            mark.ask_again(seq);
            marks.gains.add(group, seq);
        }
        is_whole.then_some(filled)
    }
}

/// Whether a body that entry `seq` made could take the place of a later one. A state that is not level
/// cannot tell that from its own entries.
fn may_hold_later(shelf: &ShelfMemory, id: &EditId, seq: Seq) -> bool {
    let is_later = |(_, made): (_, Option<Seq>)| made.is_none_or(|it| it > seq);
    !shelf.is_indexed() || shelf.holding_of(id).is_some_and(is_later)
}

/// Whether `entry` is a revision whose text is here already, or a later one's.
fn is_cached_revision(cache: &Follower, entry: &Entry) -> bool {
    let Effect::Revise(revised) = &entry.effect else {
        return false;
    };
    cache.records.holding_of(&revised.post).and_then(|it| it.1) >= Some(entry.seq)
}

/// Keeps the list of an uncached revision's files, until the post is revised again or retracted.
fn note_pins(cache: &Follower, pins: &mut Pins, entry: &Entry, transit: &Waiting) {
    if let Effect::Retract { post, at: Some(_) } = &entry.effect {
        pins.outdate(post, None);
    } else if let Some((post, content)) = entry.content().filter(|it| it.0 != entry.id) {
        match transit.uncached_pins(&entry.id, content) {
            Some(pinned) => {
                pins.add(post, (entry.seq, entry.id), pinned);
                // A replica that is away may need it, and a crash must not leave nobody to ask.
                if parts::may_have(cache.parts, &post) {
                    cache.to_store.notify_one();
                }
            }
            None => pins.outdate(&post, Some(entry.seq)),
        }
    }
}

/// Erases what `entry` has outdated for certain, and leaves the rest to a sweep. Unless the state
/// `is_level`, the cache may hold a later version.
fn erase_outdated(
    cache: &Follower,
    mark: &mut GroupMark,
    entry: &Entry,
    is_level: bool,
    transit: &Waiting,
) {
    let (post, erases_text, erases_parts) = match &entry.effect {
        Effect::Retract { post, at: Some(_) } => (*post, true, true),
        Effect::Hide { on: true, .. } => {
            mark.hidden_to = entry.seq;
            return;
        }
        // Earlier releases erased a hidden post, so a sweep must look for its hole.
        Effect::Hide { post, .. } => (*post, false, false),
        Effect::Revise(revised) => {
            // Only the new text says whether it pins the same files.
            let keeps_parts =
                parts::may_have(cache.parts, &revised.post) && transit.may_pin_parts(&entry.id);
            (revised.post, is_level, is_level && !keeps_parts)
        }
        _ => return,
    };
    if erases_parts && !mark.holes.is_empty() && !cache.records.has(&post) {
        // The post's hole is closed when this entry is looked at.
        mark.unasked.insert(entry.seq);
    }
    // Either way, no body that was checked against an earlier state gets in.
    (cache.records).erase_as(&post, erases_text.then_some(post));
    (cache.parts).erase_as(&post, parts::ids(&post).take_while(|_| erases_parts));
    if !erases_parts {
        mark.unswept.insert(entry.seq);
        cache.to_sweep.notify_one();
    }
}
