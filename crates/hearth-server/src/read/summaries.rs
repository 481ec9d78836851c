//! Summaries of any part of a log, for the host to sign.

use hearth_core::wire::call::GetSummary;
use hearth_core::wire::{GroupHead, Problem, Summary};
use hearth_core::{Entry, Seq};
use hearth_replica::machine::GroupReader;

use super::access::unreadable;
use super::digest::{Digest, Interest};
use super::limits::SEARCHED_ENTRIES;
use super::stretches::{Notes, Stretches};

/// Stretches that one summary covers, if they need not be read.
const COVERED: usize = 64;

pub(super) type Summaries = Stretches<Digest>;

impl Notes for Digest {
    /// They are of about 50 bytes each, with their indexes. That is 50 minutes of the hottest group.
    const KEPT_ITEMS: usize = 1 << 20;

    fn after(seq: Seq) -> Self {
        Self::new(seq)
    }

    fn head(&self) -> Seq {
        self.head()
    }

    fn note(&mut self, entry: &Entry) -> bool {
        self.note(entry)
    }

    fn items(&self) -> usize {
        self.items()
    }
}

impl Summaries {
    /// The summary of as much after `get.after` as one call may cost.
    pub(super) fn of(
        &self,
        group: &GroupReader,
        epoch: u32,
        get: &GetSummary,
    ) -> Result<Summary, Problem> {
        let head = GroupHead {
            group: get.group,
            epoch,
            seq: group.head().map_err(unreadable)?,
        };
        let interest = Interest::new(&get.members, get.share, get.lot);
        let (mut summary, mut read) = (Summary::empty(head, get.after), 0);
        for _ in 0..COVERED {
            if summary.last >= head.seq || summary.is_full() || read >= SEARCHED_ENTRIES {
                break;
            }
            let rest = (summary.last, head.seq);
            read += self.look(group, (get.group, epoch), rest, |digest, end| {
                digest.extend(&mut summary, &interest, end);
            })?;
        }
        Ok(summary)
    }
}
