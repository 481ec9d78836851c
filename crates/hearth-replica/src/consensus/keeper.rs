//! The catalog's machine. It is small, so it runs right here, and flushes into the write-ahead log.

use std::sync::Arc;

use bytes::Bytes;
use hearth_store::wal;

use super::host::Host;
use super::writer::{decode, encode, key};
use super::{Event, Report, Task};
use crate::catalog::{Catalog, Change};

/// It is asked for again this often.
const ASK_AGAIN_MS: u64 = 300;
/// The most changes that wait on one node.
const MAX_WISHES: usize = 1 << 14;

#[derive(Default)]
pub(super) struct Keeper {
    /// The flushed index and catalog, encoded.
    flushed: Bytes,
    flushed_index: u64,
    /// The unsent rest of each snapshot, with its name and index.
    exports: Vec<(u64, u64, Bytes)>,
    /// The chunks of a snapshot so far.
    import: Vec<u8>,
    /// Whether the catalog differs from the one last announced.
    changed: bool,
    wishes: Vec<Wish>,
}

/// A change that this node wants.
struct Wish {
    change: Change,
    until_ms: u64,
    next_ask_ms: u64,
}

impl super::Consensus {
    /// The index of the catalog's last checkpoint, and bytes that are the same on every sound copy.
    pub fn flushed_catalog(&self) -> (u64, Bytes) {
        // Older formats lack only fields that are zeros in this one.
        let flushed = &self.keeper.flushed;
        let end = flushed.iter().rposition(|byte| *byte != 0);
        (
            self.keeper.flushed_index,
            flushed.slice(..end.map_or(0, |at| at + 1)),
        )
    }
}

impl Keeper {
    /// Takes the catalog from an encoded flush, and gives that flush's index.
    pub(super) fn restore(&mut self, host: &mut Host, flushed: Bytes) -> Option<u64> {
        // A catalog of an older format lacks the last fields, and takes these zeros for empty ones.
        let (index, catalog): (u64, Catalog) = decode(&[&flushed[..], &[0; 16]].concat())?;
        host.catalog = Arc::new(catalog);
        (self.flushed, self.flushed_index, self.changed) = (flushed, index, true);
        Some(index)
    }

    /// Does a task. A flush counts at once: whatever relies on it is written after it.
    pub(super) fn run(&mut self, host: &mut Host, task: Task) -> Option<Report> {
        match task {
            Task::Apply { index, command, .. } => {
                for change in decode::<Vec<Change>>(&command).unwrap_or_default() {
                    if host.catalog.lacks(&change) {
                        Arc::make_mut(&mut host.catalog).apply(change);
                        self.changed = true;
                    }
                }
                Some(Report::Applied(index))
            }
            Task::Checkpoint { index, .. } => {
                (self.flushed, self.flushed_index) = (encode(&(index, &host.catalog)), index);
                self.write(host);
                Some(Report::Flushed(index))
            }
            Task::Read(token) => {
                self.announce(host);
                host.output.events.push(Event::CatalogRead(token));
                None
            }
            Task::Export { export, .. } => Some(self.export(export, host.config.batch_bytes)),
            Task::EndExport { export } => {
                self.exports.retain(|(name, ..)| *name != export);
                None
            }
            Task::Import {
                chunk,
                number,
                last,
                ..
            } => {
                if number == 0 {
                    self.import.clear();
                }
                self.import.extend_from_slice(&chunk);
                let mut accepted = true;
                if last {
                    let flushed = std::mem::take(&mut self.import).into();
                    accepted = self.restore(host, flushed).is_some();
                    self.write(host);
                }
                let next = accepted.then_some(number + 1);
                Some(Report::Imported { next })
            }
            Task::Show { .. } | Task::Sum { .. } => None,
            Task::Weigh => Some(Report::Weighed(0)),
            Task::ApplyEarly { .. } | Task::Commit { .. } | Task::Rewind | Task::Reopen => {
                Some(Report::Reopened(None))
            }
            Task::Discard | Task::MakeRoom | Task::SetAside { .. } => {
                self.restore(host, encode(&(0_u64, Catalog::default())));
                self.write(host);
                Some(Report::Discarded)
            }
        }
    }

    pub(super) fn flushed_bytes(&self) -> usize {
        self.flushed.len()
    }

    fn write(&self, host: &mut Host) {
        host.writer
            .push(wal::Change::Put(key::CATALOG, self.flushed.clone()));
    }

    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    fn export(&mut self, export: u64, chunk_bytes: usize) -> Report {
        let known = self.exports.iter().position(|(name, ..)| *name == export);
        let at = known.unwrap_or_else(|| {
            self.exports
                .push((export, self.flushed_index, self.flushed.clone()));
            self.exports.len() - 1
        });
        let (_, index, rest) = &mut self.exports[at];
        Report::Exported {
            export,
            index: *index,
            chunk: rest.split_to(rest.len().min(chunk_bytes)),
            last: rest.is_empty(),
        }
    }

    /// Tells the rest of the node if the catalog has changed.
    pub(super) fn announce(&mut self, host: &mut Host) {
        if std::mem::take(&mut self.changed) {
            host.output
                .events
                .push(Event::Catalog(host.catalog.clone()));
        }
    }

    pub(super) fn wish(&mut self, change: Change, until_ms: u64) {
        if self.wishes.len() < MAX_WISHES {
            self.wishes.push(Wish {
                change,
                until_ms,
                next_ask_ms: 0,
            });
        }
    }

    pub(super) fn wishes_for(&self, change: &Change) -> bool {
        self.wishes.iter().any(|wish| wish.change == *change)
    }

    /// The changes to ask the leader for now.
    pub(super) fn due_wishes(&mut self, host: &Host) -> Vec<Change> {
        let mut due = Vec::new();
        self.wishes.retain_mut(|wish| {
            if wish.next_ask_ms > host.now_ms {
                return true;
            }
            // A copy that is not founded yet cannot tell what is lacking.
            let is_lacking = !host.catalog.is_founded() || host.catalog.lacks(&wish.change);
            let is_wanted = is_lacking && host.now_ms < wish.until_ms;
            if is_wanted {
                wish.next_ask_ms = host.now_ms + ASK_AGAIN_MS;
                due.push(wish.change.clone());
            }
            is_wanted
        });
        due
    }
}
