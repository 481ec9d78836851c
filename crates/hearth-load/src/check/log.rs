//! A group's final log, read from all nodes at once and compared entry by entry.

use std::sync::mpsc;
use std::thread::Scope;

use anyhow::Context;
use hearth_core::{Entry, GroupId, Seq};

use super::Logs;
use super::report::{Findings, Property};

/// How many replies are read ahead from each node.
const READ_AHEAD: usize = 2;

pub(super) struct Log {
    head: Seq,
    /// Whether the log may have grown between two nodes' answers.
    may_grow: bool,
    /// The nodes that have agreed with the first so far.
    nodes: Vec<Node>,
}

struct Node {
    number: usize,
    replies: mpsc::Receiver<anyhow::Result<Vec<Entry>>>,
    reply: std::vec::IntoIter<Entry>,
}

impl Log {
    pub(super) fn new<'a>(
        scope: &'a Scope<'a, '_>,
        logs: &'a dyn Logs,
        group: GroupId,
        may_grow: bool,
    ) -> anyhow::Result<Self> {
        let start = |number| {
            let (sender, replies) = mpsc::sync_channel(READ_AHEAD);
            scope.spawn(move || {
                let mut after = 0;
                loop {
                    let reply = logs.read(number, group, after);
                    let count = reply.as_ref().map_or(0, Vec::len);
                    after += count as Seq;
                    let reply =
                        reply.with_context(|| format!("cannot read {group} from node {number}"));
                    if sender.send(reply).is_err() || count == 0 {
                        break;
                    }
                }
            });
            Node {
                number,
                replies,
                reply: Vec::new().into_iter(),
            }
        };
        Ok(Self {
            head: 0,
            may_grow,
            nodes: logs.nodes(group)?.into_iter().map(start).collect(),
        })
    }

    /// The first node's next entry. A node that differs from it is reported once, and a gap ends
    /// the log.
    pub(super) fn next(&mut self, findings: &mut Findings) -> anyhow::Result<Option<Entry>> {
        let seq = self.head + 1;
        let entry = self
            .nodes
            .first_mut()
            .context("no node to read from")?
            .next()?;
        for row in (1..self.nodes.len()).rev() {
            let other = self.nodes[row].next()?;
            if self.may_grow && other.is_some() != entry.is_some() {
                self.nodes.remove(row);
            } else if other != entry {
                let node = self.nodes.remove(row).number;
                let first = self.nodes[0].number;
                findings.add(
                    Property::OneLog,
                    format_args!(
                        "at {seq}, node {first} has {entry:?} and node {node} has {other:?}"
                    ),
                );
            }
        }
        if let Some(entry) = entry.as_ref().filter(|entry| entry.seq != seq) {
            findings.add(
                Property::OneLog,
                format_args!("entry {} follows entry {}", entry.seq, self.head),
            );
            return Ok(None);
        }
        self.head = seq;
        Ok(entry)
    }
}

impl Node {
    fn next(&mut self) -> anyhow::Result<Option<Entry>> {
        if self.reply.len() == 0 {
            self.reply = self.replies.recv()??.into_iter();
        }
        Ok(self.reply.next())
    }
}
