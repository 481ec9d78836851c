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
/// One whose last chunk was sent is kept at least this long, in case that is lost.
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
    /// When the fetcher last asked, or gained.
    asked_ms: u64,
    /// The commit index as of when the fetcher was first seen to have the snapshot.
    goal: Option<u64>,
    /// How far the fetcher had the log at the last heartbeat.
    matched: Option<u64>,
}

impl Replica {
    /// Ends the exports that nobody needs. The log is not compacted while there is one, so a leader keeps each until
    /// its follower has had the items that came meanwhile. A slow follower would otherwise need another snapshot.
    pub(super) fn beat_exports(&mut self, host: &mut Host) {
        let mut ended = Vec::new();
        for peer in Vec::from_iter(self.exports.keys().copied()) {
            let (matched, committed) = (self.matched_on(peer), self.raft.raft_log.committed);
            let Some(export) = self.exports.get_mut(&peer) else {
                continue;
            };
            let sent = export.chunk.as_ref().filter(|chunk| chunk.last);
            if sent.is_some_and(|it| matched >= Some(it.position.index)) {
                export.goal.get_or_insert(committed);
            }
            let is_level = matched.is_none_or(|it| export.goal.is_some_and(|goal| it >= goal));
            if std::mem::replace(&mut export.matched, matched) < matched && !is_level {
                export.asked_ms = host.now_ms;
            }
            let limit_ms = match sent.is_some() && is_level {
                true => LINGER_MS,
                false => IDLE_MS + host.exchange_ms(peer).unwrap_or(0),
            };
            if host.now_ms - export.asked_ms >= limit_ms || !host.is_present(peer) {
                ended.push(peer);
            }
        }
        self.end_exports(host, |peer| ended.contains(&peer));
    }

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
        self.end_exports(host, |peer| peer == to);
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
            goal: None,
            matched: None,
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
            self.end_exports(host, |peer| peer == to);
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
        self.end_exports(host, |_| true);
    }

    pub(super) fn end_exports(&mut self, host: &mut Host, ends: impl Fn(NodeId) -> bool) {
        self.exports.retain(|peer, state| {
            let ends = ends(*peer);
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
