//! Making nodes show all that they hold, and the check that ends every story.

use std::collections::HashSet;

use hearth_client::Start;
use hearth_core::limits::CALL_ITEMS;
use hearth_core::log::frame::Incoming;
use hearth_core::wire::call::{GetLog, GetPages, GetPosts, GetVerdicts, Posts};
use hearth_core::{PageKey, Run, Seq};
use hearth_load::check::{Conditions, Record, ShownPost, Trail, View, check};

use super::{Group, Line, Scene, wait_for, wait_until};

impl Scene {
    /// Asks a node for a page of posts, and records what it shows.
    pub(crate) fn read(&self, node: usize, group: Group, before: Option<u32>) -> Posts {
        let at_us = self.book.now_us();
        let call = GetPosts {
            group: group.id,
            channel: 0,
            before,
            limit: Some(200),
        };
        let reply = self.logs.call(node, call).unwrap();
        self.saw(group, &reply, at_us);
        reply
    }

    /// The same for the newest page, from a node that may no longer take the group for public.
    pub(crate) fn read_as_operator(&self, node: usize, group: Group) -> Posts {
        let at_us = self.book.now_us();
        let query = format!("getPosts?group={}&channel=0&limit=200", group.id);
        let reply = wait_for("the node to answer", || self.query(node, &query));
        self.saw(group, &reply, at_us);
        reply
    }

    /// Records a reply that was asked for after `at_us`.
    pub(crate) fn saw(&self, group: Group, reply: &Posts, at_us: i64) {
        let posts = reply.posts.iter().map(ShownPost::from).collect();
        let view = View {
            at_us,
            seq: reply.seq,
            stale: reply.stale,
            posts,
            ..View::default()
        };
        self.book.add(Record::viewed(group.id, view));
    }

    /// Has a node show every entry, post and verdict that it holds, and records them all. Damage
    /// that a node has overlooked cannot then hide behind a later repair.
    pub(crate) fn inspect(&self, node: usize) {
        let decided: Vec<_> = self
            .writers
            .iter()
            .flat_map(|writer| writer.decided())
            .collect();
        let mut found = 0;
        for &group in &self.groups {
            let head = self
                .logs
                .current(node, group.id, self.saved(group))
                .unwrap();
            self.inspect_log(node, group, head);
            let mut before = None;
            while before != Some(0) {
                before = Some(self.read(node, group, before).posts[0].index);
            }
            let (keys, newest) = (vec![PageKey::Core, PageKey::Timeline(0, 0)], vec![0]);
            let pages = GetPages {
                group: group.id,
                keys,
                newest,
            };
            let pages = self.logs.call(node, pages).unwrap();
            hearth_core::proof::check_pages(&pages, group.id, self.host()).unwrap();
            for ids in decided.chunks(CALL_ITEMS) {
                let call = GetVerdicts {
                    group: group.id,
                    ids: ids.to_vec(),
                    runs: Vec::new(),
                    signed: false,
                };
                for stored in self.logs.call(node, call).unwrap().verdicts {
                    let now_us = self.book.now_us();
                    self.book.add(Record::answered(
                        group.id,
                        stored.id,
                        stored.verdict,
                        now_us,
                    ));
                    found += 1;
                }
            }
        }
        assert_eq!(found, decided.len(), "node {node} has lost verdicts");
    }

    fn inspect_log(&self, node: usize, group: Group, head: Seq) {
        let mut trail = Trail::new(group.id, self.book.new_reader());
        let (mut after, host) = (0, self.host());
        while after < head {
            let evidence = GetLog {
                group: group.id,
                after,
                limit: None,
                evidence: true,
            };
            let reply = self.logs.call(node, evidence).unwrap();
            let mut signed = HashSet::new();
            for run in &reply.evidence {
                let run = Run::open(run).expect("evidence is well formed");
                run.verify().expect("evidence is genuine");
                signed.extend(run.edits.iter().map(|(id, _)| *id));
            }
            let frame = reply.frame.expect("the log reaches its head");
            let header = frame.header.verify(host).unwrap();
            for Incoming { entry, .. } in frame.entries(&header, None).unwrap() {
                assert!(signed.contains(&entry.id), "no evidence for {entry:?}");
                trail.entry(&entry);
                after = entry.seq;
            }
        }
        self.book.add(trail.take());
    }

    /// Lets everything settle, and holds the whole history against every node. No fault may still
    /// be in force.
    pub(crate) fn finish(mut self) {
        self.recover();
        self.traffic.stop();
        wait_until("every edit to have its verdict", || {
            self.writers.iter().all(|writer| writer.pending() == 0)
        });
        for node in self.nodes() {
            self.inspect(node);
            let group = self.groups[node % self.groups.len()];
            self.reader(&Line::default(), node, group, Start::Head);
        }
        for reader in &self.readers {
            let head = self.logs.current(0, reader.group(), 0).unwrap();
            wait_until("a reader to catch up", || {
                let status = reader.status();
                status.fresh && status.seq >= head
            });
            reader.finish();
        }

        let conditions = Conditions {
            unsettled: false,
            stopped: false,
            clock_error_us: 0,
            outages: self.outages.clone(),
        };
        let report = check(&mut self.book.close(), &self.logs, &conditions).unwrap();
        assert!(report.holds(), "{report}");
        assert_eq!(self.cluster.deaths(), [""; 0]);
        println!("{report}");
    }
}
