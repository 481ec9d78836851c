//! Finding one author's posts in a log.
//!
//! Every writer of a group asks for theirs. If each call searched the log itself, those that had to wait would
//! have more to search, and in a busy group the work would grow faster than it was done.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use hearth_core::wire::Problem;
use hearth_core::{Did, EditId, Effect, Entry, GroupId, PostAt, Seq, limits};
use hearth_replica::machine::GroupReader;

use super::access::unreadable;
use super::stretches::{Notes, Stretches};

pub(super) type Authors = Stretches<Bylines>;

/// A post's entry, id and place.
type Found = (Seq, EditId, PostAt);

/// For each entry of a stretch, a short hash of its author if it is a post, and else 0.
pub(super) struct Bylines {
    after: Seq,
    hashes: Vec<u32>,
    hasher: RandomState,
}

impl Bylines {
    fn hash_of(&self, author: &Did) -> u32 {
        self.hasher.hash_one(author) as u32 | 1
    }

    /// The numbers of the author's posts, and now and then of someone else's.
    fn like(&self, author: &Did) -> impl Iterator<Item = Seq> {
        let (own, all) = (self.hash_of(author), (self.after + 1..).zip(&self.hashes));
        all.filter_map(move |(seq, hash)| (*hash == own).then_some(seq))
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
        let hash = match entry.effect {
            Effect::Post(_) => self.hash_of(&entry.author),
            _ => 0,
        };
        self.hashes.extend(is_next.then_some(hash));
        is_next
    }

    fn items(&self) -> usize {
        self.hashes.len()
    }
}

impl Authors {
    /// The posts of `author` after one entry and up to another, and where the search ended. That is sooner
    /// if they are too many for one reply.
    pub(super) fn posts_by(
        &self,
        group: &GroupReader,
        log: (GroupId, u32),
        author: &Did,
        (mut reached, last): (Seq, Seq),
    ) -> Result<(Seq, Vec<Found>), Problem> {
        let mut seqs = Vec::new();
        while reached < last && seqs.len() <= limits::CALL_ITEMS {
            self.look(group, log, (reached, last), |bylines, end| {
                let searched = std::mem::replace(&mut reached, end) + 1..=end;
                seqs.extend(bylines.like(author).filter(|seq| searched.contains(seq)));
            })?;
        }
        if seqs.len() > limits::CALL_ITEMS {
            seqs.truncate(limits::CALL_ITEMS);
            reached = seqs.last().copied().unwrap_or(reached);
        }
        let own = |entry: Entry| match entry.effect {
            Effect::Post(post) if entry.author == *author => Some((entry.seq, entry.id, post.at)),
            _ => None,
        };
        let entries = group.entries(&seqs).map_err(unreadable)?;
        Ok((reached, entries.into_iter().filter_map(own).collect()))
    }
}
