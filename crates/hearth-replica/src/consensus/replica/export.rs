//! Serving a snapshot of the machine's flushed state, a chunk for each request.

use bytes::Bytes;

use super::{Lineage, Replica};
use crate::NodeId;
use crate::consensus::host::Host;
use crate::consensus::log::Position;
use crate::consensus::packet::{Ailment, Body, Chunk};
use crate::consensus::{Mark, Task};

/// A snapshot that nobody asks after is dropped after this long.
const IDLE_MS: u64 = 30_000;
/// One whose last chunk was sent is kept this long, in case that is lost.
const LINGER_MS: u64 = 3_000;

pub(super) struct Export {
    /// The fetcher's name for it.
    transfer: u64,
    /// The machine's name for it.
    export: u64,
    /// The number of the chunk last asked for.
    number: u64,
    /// The newest chunk that the machine gave.
    chunk: Option<Chunk>,
    asked_ms: u64,
}

impl Export {
    pub(super) fn is_abandoned(&self, (peer, host): (NodeId, &Host)) -> bool {
        let is_sent = self.chunk.as_ref().is_some_and(|chunk| chunk.last);
        let limit_ms = if is_sent { LINGER_MS } else { IDLE_MS };
        host.now_ms - self.asked_ms >= limit_ms || !host.is_present(peer)
    }
}

impl Replica {
    pub(super) fn on_fetch(
        &mut self,
        host: &mut Host,
        from: NodeId,
        (transfer, number): (u64, u64),
        vote: Option<Mark>,
    ) {
        let Some(export) = self
            .exports
            .get_mut(&from)
            .filter(|e| e.transfer == transfer)
        else {
            return match number {
                0 => self.start_export(host, from, transfer, vote),
                _ => host.send(from, self.shard, Body::NoChunk(transfer)),
            };
        };
        export.asked_ms = host.now_ms;
        let Some(chunk) = export.chunk.as_ref().filter(|c| c.number == export.number) else {
            return;
        };
        if number == chunk.number {
            host.send(from, self.shard, Body::Chunk(Box::new(chunk.clone())));
        } else if number > chunk.number && !chunk.last {
            export.number = number;
            let task = Task::Export {
                export: export.export,
                number,
            };
            host.output.tasks.push((self.shard, task));
        }
    }

    fn start_export(&mut self, host: &mut Host, to: NodeId, transfer: u64, vote: Option<Mark>) {
        self.end_exports(host, |_, (peer, _)| peer == to);
        // A snapshot with bad blocks must not take the place of a copy that has them whole.
        let is_harmless = |it| it == Ailment::Flawed && self.lacking.contains(&to);
        if !self.ailment().is_none_or(is_harmless) || !self.may_export(host, to, vote) {
            return host.send(to, self.shard, Body::NoChunk(transfer));
        }
        if self.log().base().task_index == 0 && self.feed.flushed_index == 0 {
            // No command was compacted, so the base's position says it all.
            let chunk = Chunk {
                transfer,
                number: 0,
                position: self.log().base().clone(),
                lineage: self.lineage_to(host, self.log().base().index),
                bytes: Bytes::new(),
                last: true,
            };
            return host.send(to, self.shard, Body::Chunk(Box::new(chunk)));
        }
        let export = host.serial();
        let state = Export {
            transfer,
            export,
            number: 0,
            chunk: None,
            asked_ms: host.now_ms,
        };
        self.exports.insert(to, state);
        host.output
            .tasks
            .push((self.shard, Task::Export { export, number: 0 }));
    }

    pub(super) fn on_exported(
        &mut self,
        host: &mut Host,
        export: u64,
        index: u64,
        bytes: Bytes,
        last: bool,
    ) {
        let Some((&to, state)) = self.exports.iter().find(|(_, e)| e.export == export) else {
            return;
        };
        let (transfer, number) = (state.transfer, state.number);
        let known = state.chunk.as_ref().map(|chunk| chunk.position.clone());
        let Some(position) = known.or_else(|| self.position_of_flush(index)) else {
            self.end_exports(host, |_, (peer, _)| peer == to);
            return host.send(to, self.shard, Body::NoChunk(transfer));
        };
        let chunk = Chunk {
            transfer,
            number,
            lineage: match last {
                true => self.lineage_to(host, position.index),
                false => Lineage::default(),
            },
            position,
            bytes,
            last,
        };
        host.send(to, self.shard, Body::Chunk(Box::new(chunk.clone())));
        self.exports
            .entry(to)
            .and_modify(|state| state.chunk = Some(chunk));
    }

    /// Where the log goes on after the state that was flushed at `index`.
    fn position_of_flush(&self, index: u64) -> Option<Position> {
        let position = self.log().position(index.max(self.log().base().index));
        position.filter(|position| position.task_index == index)
    }

    /// Tells those who are fetching a snapshot that it cannot be finished.
    pub(super) fn fail_exports(&mut self, host: &mut Host) {
        for (peer, export) in &self.exports {
            host.send(*peer, self.shard, Body::NoChunk(export.transfer));
        }
        self.end_exports(host, |_, _| true);
    }

    pub(super) fn end_exports(
        &mut self,
        host: &mut Host,
        ends: impl Fn(&Export, (NodeId, &Host)) -> bool,
    ) {
        self.exports.retain(|peer, state| {
            let ends = ends(state, (*peer, host));
            if ends {
                let task = Task::EndExport {
                    export: state.export,
                };
                host.output.tasks.push((self.shard, task));
            }
            !ends
        });
    }
}
