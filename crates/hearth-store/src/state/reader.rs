//! Reading a group from any thread.
//!
//! A read takes the shard's lock just long enough to copy what memory has, and the stack of
//! layers. What memory lacks at that moment is current in those, so the disk is read with
//! no lock held, and the whole answer is still as of one number. It sees no command that is still
//! [hidden](super::veil).

#![cfg_attr(
    not(test),
    deny(
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::string_slice,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

use std::ops::RangeInclusive;
use std::sync::Arc;

use hearth_core::proof::LogTree;
use hearth_core::rules::{Barred, Decided, Memo};
use hearth_core::{
    Blob, ChannelNo, Did, EditId, Entry, GroupId, MemberNo, Page, PageKey, PublicKey, Seq,
    Standing, Within,
};

use super::proven::asked_for;
use super::rows::GroupRow;
use super::shard::Shard;
use super::stored::Stored;
use super::veil::Seen;
use crate::Error;
use crate::log::Entries;
use crate::log::block::Block;

/// One read of the log ends with the block that takes it past this size.
const READ_BYTES: usize = 2 << 20;

/// Reads one group. One that was never founded has head 0 and empty pages.
#[derive(Clone)]
pub struct GroupReader {
    pub(super) shard: Arc<Shard>,
    pub(super) id: GroupId,
    sees_hidden: bool,
}

/// Pages as of the end of a log.
#[derive(Clone, Debug, Default)]
pub struct HeadPages {
    /// The log's tree.
    pub log: LogTree,
    /// The pages.
    pub pages: Vec<(PageKey, Arc<Page>)>,
}

impl Shard {
    /// A reader of one of this shard's groups.
    pub fn group(self: &Arc<Self>, id: GroupId) -> Result<GroupReader, Error> {
        let reader = GroupReader {
            sees_hidden: false,
            ..self.unagreed_group(id)?
        };
        reader.check_agreed().map(|()| reader)
    }

    /// The same, but it sees the hidden commands that are committed. Nothing that it reads may be told to a client.
    pub fn unagreed_group(self: &Arc<Self>, id: GroupId) -> Result<GroupReader, Error> {
        self.space.check()?;
        if self.space.stops.has(&id) {
            return Err(Error::Damaged("the group needs rows that no node has"));
        }
        let shard = self.clone();
        Ok(GroupReader {
            shard,
            id,
            sees_hidden: true,
        })
    }
}

impl GroupReader {
    /// A reader of another group of the same shard, which sees as much as this one.
    pub fn sibling(&self, id: GroupId) -> Result<Self, Error> {
        match self.sees_hidden {
            true => self.shard.unagreed_group(id),
            false => self.shard.group(id),
        }
    }

    /// Fails unless all that is stored is agreed. Call it after taking the rows that will be read.
    /// Which private log this is, and a reader of its group, if it is one.
    pub fn enclosing(&self) -> Result<Option<(Within, Self)>, Error> {
        if !self.id.is_channel() {
            return Ok(None);
        }
        let (_, pages) = self.pages(&[PageKey::Core])?;
        let within = pages.first().and_then(|it| it.core()?.within);
        (within.map(|it| Ok((it, self.sibling(it.group)?)))).transpose()
    }

    pub(super) fn check_agreed(&self) -> Result<(), Error> {
        match self.sees_hidden || self.shard.is_readable() {
            true => Ok(()),
            false => Err(Error::Damaged("no majority has confirmed this copy yet")),
        }
    }

    /// The number of the last entry.
    pub fn head(&self) -> Result<Seq, Error> {
        Ok(self.read(|_| (), |_, _, _| Ok(()))?.0)
    }

    /// Pages as they are now, and the number that they are as of.
    pub fn pages(&self, keys: &[PageKey]) -> Result<(Seq, Vec<Arc<Page>>), Error> {
        let (seq, mut pages) = self.rows(keys, |group, key| group.page(key), load_page)?;
        (keys.iter().zip(&mut pages)).try_for_each(|(key, page)| self.fill_in(*key, page))?;
        Ok((seq, pages))
    }

    /// The log's tree and these pages, with the newest of some channels, each once
    /// and all as of the head. A page that a channel opens during the call is left out.
    pub fn view(&self, keys: &[PageKey], newest: &[ChannelNo]) -> Result<HeadPages, Error> {
        let counts: Vec<_> = newest.iter().map(|&it| PageKey::Count(it)).collect();
        let counts = self.pages(&counts)?.1;
        let counts = counts.iter().map(|page| page.count().unwrap_or(0));
        let keys = asked_for(keys, newest.iter().copied().zip(counts));
        let held = |group: Seen| {
            let pages = keys.iter().map(|key| group.page(key));
            (group.log().clone(), pages.collect::<Vec<_>>())
        };
        let (_, found) = self.read(held, |stored, _, held| {
            let (log, held) = match held {
                Ok(held) => held,
                Err(row) => (row.log, vec![None; keys.len()]),
            };
            let page = |(held, key): (Option<_>, &PageKey)| {
                Ok((*key, held.map_or_else(|| load_page(Some(stored), key), Ok)?))
            };
            let pages = held.into_iter().zip(&keys).map(page);
            let pages = pages.collect::<Result<_, Error>>()?;
            Ok(HeadPages { log, pages })
        })?;
        let mut found = found.unwrap_or_default();
        (found.pages.iter_mut()).try_for_each(|(key, page)| self.fill_in(*key, page))?;
        Ok(found)
    }

    /// The verdicts on edits, and the number that they are as of.
    pub fn decided(&self, ids: &[EditId]) -> Result<(Seq, Vec<Option<Decided>>), Error> {
        let held = |group: Seen, id: &_| group.decided(id).map(Some);
        self.rows(ids, held, |stored, id| {
            stored.map_or(Ok(None), |stored| stored.decided(id))
        })
    }

    /// Someone's number, if they ever joined or were banned.
    pub fn member(&self, did: &Did) -> Result<Option<MemberNo>, Error> {
        Ok(self.member_as_of(did)?.1)
    }

    /// Whether `did`, speaking through `key`, is a current member, and the number that this is as of.
    pub fn is_member(&self, did: &Did, key: PublicKey) -> Result<(Seq, bool), Error> {
        let (seq, number) = self.member_as_of(did)?;
        let Some(number) = number else {
            return Ok((seq, false));
        };
        let (page, barred) = (PageKey::member(number), Barred::Key(key));
        let held = |group: Seen| (group.page(&page), group.has_tombstone(&(*did, barred)));
        let (seq, is_member) = self.read(held, |stored, _, held| {
            let (cached, revoked) = held.unwrap_or_default();
            let page = cached.map_or_else(|| stored.page(page), Ok)?;
            let active = page
                .member(number)
                .is_some_and(|member| member.standing == Standing::Active);
            Ok(active && !revoked && stored.tombstone(did, &barred)?.is_none())
        })?;
        Ok((seq, is_member == Some(true)))
    }

    /// Whether `did` has revoked `key` in this group.
    pub fn is_revoked(&self, did: &Did, key: PublicKey) -> Result<bool, Error> {
        self.is_barred(did, Barred::Key(key))
    }

    /// Whether each of these may have revoked some key in this group, be that by an edit that was rejected.
    pub fn have_revoked(&self, dids: &[Did]) -> Result<Vec<bool>, Error> {
        let held = |group: Seen, did: &_| group.has_revoked(did);
        let load = |stored: Option<&Stored>, did: &_| {
            stored.map_or(Ok(false), |it| Ok(it.author(did)?.author.has_revoked))
        };
        Ok(self.rows(dids, held, load)?.1)
    }

    /// The keys that have signed someone's entries.
    pub fn devices(&self, did: &Did) -> Result<Vec<PublicKey>, Error> {
        let held = |group: Seen, did: &_| group.devices(did);
        let load = |stored: Option<&Stored>, did: &_| {
            let row = stored.map(|it| it.author(did)).transpose()?;
            Ok(Vec::from_iter(
                row.iter().flat_map(|it| &it.devices).map(|it| it.0),
            ))
        };
        Ok(self.rows(&[*did], held, load)?.1.concat())
    }

    /// Whether `did` has set this bar in this group.
    pub fn is_barred(&self, did: &Did, barred: Barred) -> Result<bool, Error> {
        let held = |group: Seen| group.has_tombstone(&(*did, barred));
        let (_, revoked) = self.read(held, |stored, _, held| {
            Ok(held.unwrap_or(false) || stored.tombstone(did, &barred)?.is_some())
        })?;
        Ok(revoked == Some(true))
    }

    /// The entries with these numbers, which are sorted. Each block is read once.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub fn entries(&self, mut seqs: &[Seq]) -> Result<Vec<Entry>, Error> {
        let mut entries = Vec::with_capacity(seqs.len());
        while let Some(&first) = seqs.first() {
            let mut reached = first;
            self.blocks(&(first..=first), |stored, blocks, head| {
                for block in blocks {
                    let wanted = |seq| seq <= head && seqs.binary_search(&seq).is_ok();
                    block.entries(stored, wanted, |entry| entries.push(entry))?;
                    reached = block.last;
                }
                Ok(())
            })?;
            seqs = &seqs[seqs.partition_point(|&seq| seq <= reached)..];
        }
        Ok(entries)
    }

    /// Whether anyone may read the group, and the number that this is as of. No page is copied.
    pub fn is_public(&self) -> Result<(Seq, bool), Error> {
        let of = |page: &Page| page.core().is_some_and(|core| core.profile.public);
        let held = |group: Seen| group.core().map(of);
        let (seq, public) = self.read(held, |stored, _, held| {
            let load = || Ok(of(&*stored.page(PageKey::Core)?));
            held.ok().flatten().map_or_else(load, Ok)
        })?;
        Ok((seq, public == Some(true)))
    }

    /// What the rules remember under a name.
    #[expect(
        clippy::indexing_slicing,
        reason = "a read gives one result for each key"
    )]
    pub fn memo<M: Memo>(&self, name: &M) -> Result<Option<M::Value>, Error> {
        let held = |group: Seen, key: &_| group.memo(key);
        let flushes = self.shard.live.lock().flushes;
        let load = |stored: Option<&Stored>, key: &_| {
            let row = stored.map_or(Ok(None), |it| it.memo(*key))?;
            // Most do not exist, and some of those are asked for with every command.
            if stored.is_some() && row.is_none() {
                self.shard.note_no_memo((self.id, *key), flushes);
            }
            Ok(row)
        };
        let (_, rows) = self.rows(&[name.key()], held, load)?;
        Ok(rows[0].as_ref().map(|row| M::decode(row)))
    }

    /// The head, and up to `limit` entries after `after`: fewer if they pass a few megabytes.
    pub fn log(&self, after: Seq, limit: usize) -> Result<(Seq, Entries), Error> {
        let range = after.saturating_add(1)..=after.saturating_add(limit as Seq);
        let mut entries = Entries::default();
        let head = self.blocks(&range, |stored, blocks, head| {
            let last = blocks.last().map_or(after, |block| block.last);
            entries.reserve(limit.min((last - after) as usize));
            for block in blocks {
                let take = |entry| _ = entries.push(entry);
                block.entries(stored, |seq| seq <= head && range.contains(&seq), take)?;
            }
            Ok(())
        })?;
        Ok((head, entries))
    }

    /// Encoded runs that hold the edits of the entries after `after` up to `last`, which
    /// [`GroupReader::log`] gave in one call. They are as [admitted](hearth_core::Run::open_admitted).
    pub fn evidence(&self, after: Seq, last: Seq) -> Result<Vec<Blob>, Error> {
        let (mut covered, mut runs) = (after, Vec::new());
        while covered < last {
            let range = covered + 1..=last;
            covered = last;
            self.blocks(&range, |stored, blocks, head| {
                let range = *range.start()..=last.min(head);
                for block in blocks {
                    block.evidence(self.id, stored, &range, &mut runs)?;
                    covered = block.last;
                }
                Ok(())
            })?;
        }
        Ok(runs)
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "a read gives one result for each key"
    )]
    fn member_as_of(&self, did: &Did) -> Result<(Seq, Option<MemberNo>), Error> {
        let held = |group: Seen, did: &_| group.member(did);
        let load = |stored: Option<&Stored>, did: &_| {
            stored.map_or(Ok(None), |stored| Ok(stored.author(did)?.author.member))
        };
        let (seq, members) = self.rows(&[*did], held, load)?;
        Ok((seq, members[0]))
    }

    /// Gives `take` consecutive blocks from the one that holds the start of `range`, and returns
    /// the head. It is given that too, since the last block may go on with hidden entries.
    fn blocks(
        &self,
        range: &RangeInclusive<Seq>,
        take: impl FnOnce(&Stored, &[Block], Seq) -> Result<(), Error>,
    ) -> Result<Seq, Error> {
        let (first, last) = (*range.start(), *range.end());
        let held = |seen: Seen| {
            let (group, last) = (seen.group, last.min(seen.log().seq()));
            let mut blocks = Vec::new();
            if first <= last && last > group.flushed_seq {
                let start = group.unflushed.partition_point(|block| block.last < first);
                let closed = group.unflushed.range(start..).cloned();
                let open = std::iter::once_with(|| group.open.copy()).flatten();
                let mut size_bytes = 0;
                for block in closed.chain(open) {
                    size_bytes += block.bytes.len();
                    let enough = block.last >= last || size_bytes >= READ_BYTES;
                    blocks.push(block);
                    if enough {
                        break;
                    }
                }
            }
            (group.flushed_seq, blocks)
        };
        let (head, _) = self.read(held, |stored, head, held| {
            let (flushed, unflushed) = held.unwrap_or((head, Vec::new()));
            if first > head.min(last) {
                return Ok(());
            }
            let mut blocks = Vec::new();
            if first <= flushed {
                blocks = stored.blocks(first..last.min(flushed) + 1, READ_BYTES)?;
            }
            if blocks.last().is_none_or(|block| block.last == flushed) {
                blocks.extend(unflushed);
            }
            take(stored, &blocks, head)
        })?;
        Ok(head)
    }

    /// The row at each key: what memory holds, or else what is loaded.
    fn rows<K, V>(
        &self,
        keys: &[K],
        held: impl Fn(Seen, &K) -> Option<V>,
        load: impl Fn(Option<&Stored>, &K) -> Result<V, Error>,
    ) -> Result<(Seq, Vec<V>), Error> {
        let fill = |stored: Option<&Stored>, held: Option<Vec<Option<V>>>| {
            let mut held = held.into_iter().flatten();
            let row = |key| held.next().flatten().map_or_else(|| load(stored, key), Ok);
            keys.iter().map(row).collect::<Result<Vec<_>, _>>()
        };
        let held = |group: Seen| keys.iter().map(|key| held(group, key)).collect();
        let (seq, rows) = self.read(held, |stored, _, held| fill(Some(stored), held.ok()))?;
        Ok((seq, rows.map_or_else(|| fill(None, None), Ok)?))
    }

    /// Calls `copy` under the lock if the group is in memory, and then `finish` if the group
    /// exists: with the head, and the copy or else the stored row.
    pub(super) fn read<H, T>(
        &self,
        copy: impl FnOnce(Seen) -> H,
        finish: impl FnOnce(&Stored, Seq, Result<H, GroupRow>) -> Result<T, Error>,
    ) -> Result<(Seq, Option<T>), Error> {
        let space = &self.shard.space;
        let found = space.read(|| {
            let live = self.shard.live.lock();
            space.check()?;
            let group = live.groups.get(&self.id);
            let sees_up_to = if self.sees_hidden {
                live.veil.committed
            } else {
                0
            };
            let seen = group.map(|group| Seen { group, sees_up_to });
            let held = seen.map(|it| (it.group.number, it.log().seq(), Ok(copy(it))));
            let rows = space.rows();
            drop(live);
            let (number, seq, held) = match held {
                Some((_, 0, _)) => return Ok((0, None)),
                Some(held) => held,
                None => match space.group(&rows, &self.id)? {
                    Some(row) => (row.number, row.log.seq(), Err(row)),
                    None => return Ok((0, None)),
                },
            };
            Ok((
                seq,
                Some(finish(&Stored::new(space, rows, number), seq, held)?),
            ))
        })?;
        self.check_agreed().map(|()| found)
    }
}

fn load_page(stored: Option<&Stored>, &key: &PageKey) -> Result<Arc<Page>, Error> {
    match stored {
        Some(stored) if key.is_possible() => stored.page(key),
        _ => Ok(Arc::new(Page::empty(key))),
    }
}
