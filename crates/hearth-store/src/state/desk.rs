//! The [`Ledger`] that the rules see a group through. It reads memory, or else the newest flush,
//! and writes only to memory.

use std::sync::Arc;

use foldhash::HashMap;
use hearth_core::page::{Mark, Member, Reactor, SealStep, Wrapper};
use hearth_core::rules::{
    Author, Barred, Decided, Ledger, MemoKey, Tombstone, reset, seal, sequel,
};
use hearth_core::{
    Blob, Did, EditId, Effect, Entry, OpenRun, Page, PageKey, PublicKey, Seq, Signature,
};

use super::cache::Cache;
use super::group::{Group, Held, Slot};
use super::rows::AuthorRow;
use super::shard::Admission;
use super::space::Space;
use super::veil::Before;
use crate::Error;
use crate::log::Entries;
use crate::log::block::{Device, DeviceNo};

/// How many of an author's devices keep their numbers.
const DEVICES: usize = 4;
/// About how much one entry adds to a page that is no timeline and no count.
const CHANGE_BYTES: usize = 100;
/// About how much a mark holds behind pointers. Counting would cost a cache miss for each.
const MARK_HEAP_BYTES: usize = 48;
/// How much a memo's encoding takes.
const MEMO_HEAP_BYTES: usize = 256;

/// A group while one run is admitted.
pub(super) struct Desk<'a> {
    pub(super) group: &'a mut Group,
    pub(super) space: &'a Space,
    pub(super) admission: &'a mut Admission,
    /// Takes the new entries.
    pub(super) entries: &'a mut Entries,
}

impl Desk<'_> {
    /// Keeps `run` as the evidence for the entries from place `first` on.
    pub(super) fn keep_evidence(
        &mut self,
        run: &OpenRun,
        first: usize,
        rules: u16,
    ) -> Result<(), Error> {
        let device = self.device(run.run.author, run.run.key, run.run.grant)?;
        let group = &mut *self.group;

        group
            .open
            .push(device, run, &self.entries.entries()[first..], rules);

        if group.open.is_full() {
            group.close_block();
        }
        Ok(())
    }

    /// Takes the group back to `now_ms`, if that is before its last entry.
    #[inline]
    pub(super) fn keep_time(&mut self, now_ms: u64) -> Result<(), Error> {
        if now_ms >= self.group.time_ms {
            return Ok(());
        }
        let entries = reset::plan(self, self.group.time_ms, now_ms)?;
        self.enter_as_host(entries)
    }

    /// Takes the step, if there is one, that the host's part in a seal calls for.
    pub(super) fn take_step(&mut self, step: Option<SealStep>, now_ms: u64) -> Result<(), Error> {
        let Some(step) = step else { return Ok(()) };
        let entry = seal::entry_for(self, step, now_ms)?;
        self.enter_as_host(vec![entry])
    }

    /// Makes the sequels that are due. There are none before a loss.
    pub(super) fn take_sequels(&mut self, rules: u16, now_ms: u64) -> Result<(), Error> {
        while self.admission.epoch > 1
            && let Some(entry) = sequel::next(self, rules, now_ms)?
        {
            self.enter_as_host(vec![entry])?;
        }
        Ok(())
    }

    /// Adds an entry by which a private channel follows its group. There may be thousands in a row.
    pub(super) fn enter_for_group(&mut self, entry: Entry) -> Result<(), Error> {
        self.enter_as_host(vec![entry])?;
        if self.group.open.is_full() {
            self.group.close_block();
        }
        Ok(())
    }

    fn enter_as_host(&mut self, entries: Vec<Entry>) -> Result<(), Error> {
        let host = match entries[0].effect {
            Effect::Found { host, .. } => Some(host),
            _ => self.page(PageKey::Core)?.core().and_then(|core| core.host),
        };
        let host = host.expect("a group with an entry has a host");
        // A sequel in a member's name must not give them a device that a seal would wait for.
        let author = entries[0].author;
        let device = match self.author_slot(author)?.row.devices.last() {
            Some(&(_, number)) if author != Did::of(&host) => number,
            _ => self.device(author, host, None)?,
        };
        self.group.open.push_hosts(device, &entries);
        (entries.into_iter()).try_for_each(|entry| reset::enter(self, entry))
    }

    /// A device's number. One valid grant of a key is as good as another.
    fn device(
        &mut self,
        author: Did,
        key: PublicKey,
        grant: Option<Signature>,
    ) -> Result<DeviceNo, Error> {
        let known = &self.author_slot(author)?.row.devices;
        if let Some(&(_, number)) = known.iter().find(|device| device.0 == key) {
            return Ok(number);
        }
        let number = self.group.devices;
        self.group.devices += 1;
        let known = &mut self.author_mut(author).devices;
        if known.len() == DEVICES {
            known.remove(0);
        }
        known.reserve_exact(1);
        known.push((key, number));
        let device = Arc::new(Device { author, key, grant });
        let name = (self.space.keys(self.group.number), number);
        self.space
            .unflushed_devices
            .lock()
            .insert(name, device.clone());
        self.group.changes.devices.push((number, device));
        Ok(number)
    }

    fn author_slot(&mut self, did: Did) -> Result<&mut Slot<Box<AuthorRow>>, Error> {
        let Group {
            authors,
            young_bytes,
            number,
            ..
        } = &mut *self.group;
        authors.get_or(did, |old| {
            *young_bytes += Cache::<Did, Slot<Box<AuthorRow>>>::ROW_BYTES + size_of::<AuthorRow>();
            let load = || {
                self.space
                    .stored(*number)
                    .author(&did)
                    .map(Box::new)
                    .map(clean)
            };
            old.map_or_else(load, Ok)
        })
    }

    fn author_mut(&mut self, did: Did) -> &mut AuthorRow {
        let slot = self.group.authors.peek_mut(&did);
        let slot = slot.expect("the rules read an author before they write one");
        if !std::mem::replace(&mut slot.dirty, true) {
            self.group.dirty_authors.push(did);
        }
        &mut slot.row
    }

    /// Keeps what readers saw under `key`, if this is a hidden command's first write to it.
    fn keep<K: std::hash::Hash + Eq, V>(
        &mut self,
        rows: fn(&mut Before) -> &mut HashMap<K, V>,
        key: K,
        seen: V,
    ) {
        if let Some(before) = self.group.hidden.back_mut() {
            rows(before).entry(key).or_insert(seen);
        }
    }

    /// The same for what `entry` is about to change of a page.
    #[inline]
    fn keep_page(&mut self, key: PageKey, entry: &Entry) -> Result<(), Error> {
        let Some(before) = self.group.hidden.back_mut() else {
            return Ok(());
        };
        match (key, entry.marked()) {
            (PageKey::Timeline(..), _) if before.timelines.contains(&key) => {}
            (PageKey::Timeline(..), _) => before.timelines.push(key),
            (PageKey::Marks(..), Some(at)) if before.marks.contains_key(&at) => {}
            (PageKey::Marks(..), Some(at)) => {
                let mark = self.held(key)?.0.page().mark(at).cloned();
                self.keep(|it| &mut it.marks, at, mark.map(Box::new));
            }
            _ if before.pages.contains_key(&key) => {}
            _ => {
                let page = self.held(key)?.0.share();
                self.keep(|it| &mut it.pages, key, page);
            }
        }
        Ok(())
    }

    /// Adds the verdict that was last put into the open sheaf, if any was, to the hidden command's.
    fn hide_verdict(&mut self) {
        if let Some(before) = self.group.hidden.back_mut() {
            before.verdicts.end = self.group.verdicts.open().len();
        }
    }

    /// A page, and the list of those that have changed.
    #[inline]
    fn held(&mut self, key: PageKey) -> Result<(&mut Held, &mut Vec<PageKey>), Error> {
        let Group {
            pages,
            dirty_pages,
            young_bytes,
            number,
            ..
        } = &mut *self.group;
        let held = pages.get_or(key, |old| {
            let load = || self.space.page_to_change(*number, key).map(Held::Shared);
            let held = old.map_or_else(load, Ok)?;
            *young_bytes += size_bytes(held.page());
            Ok::<_, Error>(held)
        })?;
        Ok((held, dirty_pages))
    }
}

impl Ledger for Desk<'_> {
    type Error = Error;

    fn head(&self) -> Seq {
        self.group.log.seq()
    }

    #[inline]
    fn page(&mut self, key: PageKey) -> Result<&Page, Error> {
        Ok(self.held(key)?.0.page())
    }

    fn decided(&mut self, id: &EditId) -> Result<Option<Decided>, Error> {
        if let Some(decided) = self.group.verdicts.get(id) {
            return Ok(Some(decided));
        }
        let Group {
            recalled,
            young_bytes,
            number,
            ..
        } = &mut *self.group;
        // An error of `None` says that there is no verdict, which is not worth remembering.
        let found = recalled.get_or(*id, |old| {
            let load = || {
                self.space
                    .stored(*number)
                    .decided(id)
                    .map_err(Some)?
                    .ok_or(None)
            };
            let decided = old.map_or_else(load, Ok)?;
            *young_bytes += Cache::<EditId, Decided>::ROW_BYTES;
            Ok(decided)
        });
        match found {
            Ok(decided) => Ok(Some(*decided)),
            Err(error) => Option::map_or(error, Ok(None), Err),
        }
    }

    fn author(&mut self, did: &Did) -> Result<Author, Error> {
        Ok(self.author_slot(*did)?.row.author.clone())
    }

    fn tombstone(&mut self, did: &Did, barred: &Barred) -> Result<Option<Tombstone>, Error> {
        match self.group.tombstones.peek(&(*did, *barred)) {
            Some(tombstone) => Ok(Some(*tombstone)),
            None => self.space.stored(self.group.number).tombstone(did, barred),
        }
    }

    fn memo(&mut self, key: MemoKey) -> Result<Option<Blob>, Error> {
        let Group {
            memos,
            young_bytes,
            number,
            ..
        } = &mut *self.group;
        let row = memos.get_or(key, |old| {
            let row = old.map_or_else(|| self.space.stored(*number).memo(key), Ok)?;
            // It must not keep the block that it was read from in memory.
            let row = row.map(|it| Blob::from(it.to_vec()));
            *young_bytes += memo_bytes(&row);
            Ok::<_, Error>(row)
        });
        row.cloned()
    }

    fn devices(&mut self, did: &Did) -> Result<Vec<PublicKey>, Error> {
        let known = &self.author_slot(*did)?.row.devices;
        Ok(known.iter().map(|(key, _)| *key).collect())
    }

    fn has_room_for_stranger(&mut self) -> bool {
        let room = self.admission.strangers > 0;
        self.admission.strangers -= u16::from(room);
        room
    }

    #[inline]
    fn apply(&mut self, key: PageKey, entry: &Entry) -> Result<(), Error> {
        self.group.young_bytes += match key {
            PageKey::Count(_) => 0,
            PageKey::Timeline(..) => size_of::<Wrapper>(),
            _ => CHANGE_BYTES,
        };
        self.keep_page(key, entry)?;
        let (held, dirty_pages) = self.held(key)?;
        if !matches!(held, Held::Changed(_)) {
            dirty_pages.extend(matches!(held, Held::Shared(_)).then_some(key));
            *held = Held::Changed(held.take());
        }
        let Held::Changed(page) = held else {
            unreachable!("it was just made so")
        };
        page.apply(key, entry);
        Ok(())
    }

    fn append(&mut self, entry: Entry) {
        self.group.time_ms = entry.time_ms;
        self.group.log.push(self.entries.push(entry));
    }

    fn put_decided(&mut self, id: EditId, decided: Decided) {
        self.group.verdicts.push(id, decided);
        self.hide_verdict();
    }

    fn overrule(&mut self, id: EditId, decided: Decided) {
        let place = self.group.verdicts.place_of(&id);
        let is_own = (self.group.hidden.back()).is_some_and(|it| it.has_added(place));
        let seen = self.group.decided(&id).filter(|_| !is_own);
        self.keep(|it| &mut it.overruled, id, seen);
        self.group.recalled.remove(&id);
        self.group.verdicts.overrule(id, decided);
        self.hide_verdict();
    }

    fn put_memo(&mut self, key: MemoKey, row: Blob) {
        let seen = self.group.memos.peek(&key).cloned();
        self.keep(|it| &mut it.memos, key, seen);
        let held = Some(row.clone());
        self.group.young_bytes += memo_bytes(&held);
        self.group.memos.insert(key, held);
        self.group.changes.memos.push((key, row));
    }

    fn put_author(&mut self, did: Did, author: Author) {
        let member = author.member;
        let seen = std::mem::replace(&mut self.author_mut(did).author, author).member;
        if seen != member {
            self.keep(|it| &mut it.members, did, seen);
        }
    }

    fn put_tombstone(&mut self, did: Did, barred: Barred, tombstone: Tombstone) {
        let seen = self.group.tombstones.peek(&(did, barred)).is_some();
        self.keep(|it| &mut it.tombstones, (did, barred), seen);
        self.group.young_bytes += Cache::<(Did, Barred), Tombstone>::ROW_BYTES;
        self.group.tombstones.insert((did, barred), tombstone);
        self.group.changes.tombstones.push((did, barred, tombstone));
    }
}

pub(super) fn memo_bytes(row: &Option<Blob>) -> usize {
    Cache::<MemoKey, Option<Blob>>::ROW_BYTES + row.as_ref().map_or(0, |_| MEMO_HEAP_BYTES)
}

fn clean<T>(row: T) -> Slot<T> {
    Slot { row, dirty: false }
}

/// About how much memory a page takes.
pub(super) fn size_bytes(page: &Page) -> usize {
    128 + match page {
        Page::Core(core) => {
            let pins: usize = core.lists.iter().map(|list| list.places.len()).sum();
            let rows = core.channels.len() + core.roles.len() + core.invites.len();
            let people = core.hidden.len() + core.door.requests.len();
            512 + 160 * rows + 64 * pins + 72 * people + 8 * core.door.recent.len()
        }
        Page::Members(rows) => rows.capacity() * size_of::<Member>(),
        Page::Count(_) => 0,
        Page::Timeline(rows) => rows.capacity() * size_of::<Wrapper>(),
        Page::Marks(rows) => rows.capacity() * size_of::<Mark>() + rows.len() * MARK_HEAP_BYTES,
        Page::Reactors(rows) => rows.capacity() * (size_of::<Reactor>() + 8),
        Page::Names(rows) => rows.capacity() * 128,
        Page::Audit(rows) => rows.capacity() * (size_of::<Entry>() + 64),
        Page::AuditIndex(rows) => rows.capacity() * size_of::<u32>(),
    }
}
