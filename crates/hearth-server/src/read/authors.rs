//! Finding one author's posts in a log, or all their entries.
//!
//! Every writer of a group asks for theirs. If each call searched the log itself, those that had to wait would
//! have more to search, and in a busy group the work would grow faster than it was done.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use hearth_core::wire::Problem;
use hearth_core::{Did, Effect, Entry, GroupId, Seq, limits};
use hearth_replica::machine::GroupReader;

use super::access::unreadable;
use super::stretches::{Notes, Stretches};

pub(super) type Authors = Stretches<Bylines>;

/// For each entry of a stretch, a short hash of its author, which is odd if it is a post.
pub(super) struct Bylines {
    after: Seq,
    hashes: Vec<u32>,
    hasher: RandomState,
}

impl Bylines {
    fn hash_of(&self, author: &Did) -> u32 {
        self.hasher.hash_one(author) as u32 | 1
    }

    /// The numbers of the author's posts, or of `all` their entries, and now and then of someone else's.
    fn like(&self, author: &Did, all: bool) -> impl Iterator<Item = Seq> {
        let (own, each) = (self.hash_of(author), (self.after + 1..).zip(&self.hashes));
        each.filter_map(move |(seq, hash)| (*hash | u32::from(all) == own).then_some(seq))
    }
}

impl Notes for Bylines {
    /// That is 32 MiB, and half an hour of the hottest group.
    const KEPT_ITEMS: usize = 8 << 20;

    fn after(after: Seq) -> Self {
        Self {
            after,
            hashes: Vec::new(),
            hasher: RandomState::default(),
        }
    }

    fn head(&self) -> Seq {
        self.after + self.hashes.len() as Seq
    }

    fn note(&mut self, entry: &Entry) -> bool {
        let is_next = entry.seq == self.head() + 1;
        let is_post = matches!(entry.effect, Effect::Post(_));
        let hash = self.hash_of(&entry.author) - u32::from(!is_post);
        self.hashes.extend(is_next.then_some(hash));
        is_next
    }

    fn items(&self) -> usize {
        self.hashes.len()
    }
}

impl Authors {
    /// The posts of `author`, or `all` their entries, after one entry and up to another, and where the search ended. That is sooner
    /// if they are too many for one reply.
    pub(super) fn entries_by(
        &self,
        group: &GroupReader,
        log: (GroupId, u32),
        (author, all): (&Did, bool),
        (mut reached, last): (Seq, Seq),
    ) -> Result<(Seq, Vec<Entry>), Problem> {
        let mut seqs = Vec::new();
        while reached < last && seqs.len() <= limits::CALL_ITEMS {
            self.look(group, log, (reached, last), |bylines, end| {
                let searched = std::mem::replace(&mut reached, end) + 1..=end;
                seqs.extend(
                    bylines
                        .like(author, all)
                        .filter(|seq| searched.contains(seq)),
                );
            })?;
        }
        if seqs.len() > limits::CALL_ITEMS {
            seqs.truncate(limits::CALL_ITEMS);
            reached = seqs.last().copied().unwrap_or(reached);
        }
        let mut entries = group.entries(&seqs).map_err(unreadable)?;
        entries.retain(|it| it.author == *author);
        Ok((reached, entries))
    }
}
