//! Commands with their expected answers, and a check of everything that a machine can be asked.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use hearth_core::proof::state::Leaf;
use hearth_core::proof::{LogTree, check_pages, state_root};
use hearth_core::rules::{self, Ledger, MemoryLedger};
use hearth_core::wire::call::{GetPages, Pages};
use hearth_core::{
    Action, Answer, Blob, Content, EditId, Effect, GroupId, Page, PageKey, Run, SecretKey, Signed,
    cbor,
};
use hearth_replica::machine::{Command, GroupReader, Machine};
use rand::Rng;

use crate::node::SHARD;
use crate::traffic::Traffic;

/// A shard's history.
pub(crate) struct Model {
    pub(crate) traffic: Traffic,
    pub(crate) groups: BTreeMap<GroupId, MemoryLedger>,
    /// Each command with its answers.
    pub(crate) commands: Vec<(Bytes, Vec<Vec<Answer>>)>,
    runs: Vec<Blob>,
    now_ms: u64,
}

impl Model {
    /// Three groups, founded and joined by one command.
    pub(crate) fn new(seed: u64) -> Self {
        Self::of_size(seed, 3, 80)
    }

    pub(crate) fn of_size(seed: u64, groups: usize, largest: usize) -> Self {
        let (traffic, runs) = Traffic::new(seed, groups, largest);
        let mut model = Self {
            traffic,
            groups: BTreeMap::new(),
            commands: Vec::new(),
            runs: Vec::new(),
            now_ms: 0,
        };
        model.command(runs.into_iter().map(|run| run.1).collect());
        model
    }

    /// Adds a command of these runs, from a leader whose clock may be behind.
    pub(crate) fn command(&mut self, runs: Vec<Blob>) {
        let time_ms = self.now_ms.max(50) - 50 + self.traffic.rng.random_range(0..100);
        self.now_ms = self.now_ms.max(time_ms);
        let admit = |run: &Blob| {
            let run = Run::open(run).unwrap();
            let ledger = self.groups.entry(run.group).or_default();
            rules::admit(ledger, &run, rules::Terms::at(self.now_ms)).unwrap()
        };
        let answers = runs.iter().map(admit).collect();
        let command = Command::encode(time_ms, u16::MAX, true, runs.iter().map(|run| &run[..]));
        self.commands.push((command, answers));
        self.runs.extend(runs);
    }

    /// Adds commands of live edits and backlogs, with some runs repeated, late or reordered.
    pub(crate) fn grow(&mut self, commands: usize) {
        for _ in 0..commands {
            let mut runs = Vec::new();
            for _ in 0..12 {
                let edits = [1, 1, 3, 30][self.traffic.rng.random_range(0..4)];
                let age_us = [0, 0, 50_000, 2_000_000][self.traffic.rng.random_range(0..4)];
                self.traffic.now_us -= age_us;
                runs.push(self.traffic.run(edits).1);
                self.traffic.now_us += age_us;
            }
            runs.extend(self.oddities());
            runs.push(self.runs[self.traffic.rng.random_range(0..self.runs.len())].clone());
            let early = runs[self.traffic.rng.random_range(0..runs.len())].clone();
            runs.insert(0, early);
            self.command(runs);
        }
    }

    /// A reply, and a post that its retraction overtakes.
    fn oddities(&mut self) -> Vec<Blob> {
        let group = Run::open(&self.runs[0]).unwrap().group;
        let core = self.groups[&group].pages[&PageKey::Core].core().unwrap();
        let (channel, content) = (core.channels[0].id, Content::of(b"text"));
        let in_first_channel = |entry: &&hearth_core::Entry| matches!(entry.effect, Effect::Post(post) if post.at.channel == 0);
        let parent = self.groups[&group]
            .entries
            .iter()
            .rfind(in_first_channel)
            .map(|entry| entry.id);
        let mut post = |parent| {
            self.traffic.single(
                0,
                1,
                Action::Post {
                    channel,
                    content,
                    parent,
                },
            )
        };
        let ((_, reply), (post, late)) = (post(parent), post(None));
        let (_, retraction) = self.traffic.single(0, 1, Action::Retract { post });
        vec![reply, retraction, late]
    }

    /// Checks each group's pages, verdicts, members, log and evidence.
    pub(crate) fn check(&mut self, machine: &Machine) {
        let sent: HashSet<_> = self.runs.iter().map(|run| &run[..]).collect();
        let runs: Vec<_> = self
            .runs
            .iter()
            .map(|run| Run::open(run).unwrap())
            .collect();
        for (&id, ledger) in &mut self.groups {
            let reader = machine.group(SHARD, id).unwrap();
            assert_eq!(reader.head().unwrap(), ledger.head());
            let keys: Vec<_> = ledger.pages.keys().copied().collect();
            for (key, page) in keys.iter().zip(reader.pages(&keys).unwrap().1) {
                assert_eq!(*page, ledger.pages[key]);
            }
            for run in runs.iter().filter(|run| run.group == id) {
                let ids: Vec<_> = run.edits.iter().map(|edit| edit.0).collect();
                let decided = ids.iter().map(|id| ledger.decided(id).unwrap()).collect();
                assert_eq!(reader.decided(&ids).unwrap(), (ledger.head(), decided));
                let (did, key) = (&run.run.author, run.run.key);
                assert_eq!(reader.decided(&[EditId([0xff; 28])]).unwrap().1, [None]);
                let is_member = rules::is_member(ledger, did, key).unwrap();
                assert_eq!(reader.is_member(did, key).unwrap().1, is_member);
            }
            check_log(&reader, ledger, &sent);
        }
    }

    /// Checks each group's newest checkpoint, which must cover every entry, and its proofs.
    pub(crate) fn check_checkpoints(&self, machine: &Machine) {
        let host = SecretKey::from_seed(&[7; 32]);
        for (&group, ledger) in self.groups.iter().filter(|group| group.1.head() > 0) {
            let keys = ledger
                .pages
                .keys()
                .copied()
                .chain([PageKey::Marks(3, 999)])
                .collect();
            let call = GetPages {
                group,
                keys,
                newest: vec![0],
            };
            let found = machine
                .group(SHARD, group)
                .unwrap()
                .proven(&call, 1)
                .unwrap();
            let checkpoint = found.checkpoint.unwrap();
            let mut log = LogTree::default();
            ledger
                .entries
                .iter()
                .for_each(|entry| log.push(&cbor::encode(entry)));
            let leaves = ledger
                .pages
                .iter()
                .map(|(key, page)| Leaf::new(*key, &page.encode()));
            assert_eq!(checkpoint.log_root, log.root());
            assert_eq!(checkpoint.state_root, state_root(leaves));
            let reply = Pages {
                seq: checkpoint.seq,
                stale: false,
                checkpoint: Some(Signed::new(&checkpoint, &host)),
                peaks: found.peaks,
                pages: found.pages,
                proof: found.proof,
                blanks: Vec::new(),
            };
            let proven = check_pages(&reply, group, host.public()).unwrap();
            assert!(proven.pages.len() > ledger.pages.len());
            for (key, page) in proven.pages {
                assert_eq!(&page, ledger.pages.get(&key).unwrap_or(&Page::empty(key)));
            }
        }
    }
}

fn check_log(reader: &GroupReader, ledger: &MemoryLedger, sent: &HashSet<&[u8]>) {
    let mut after = 0;
    for expected in ledger.entries.chunks(97) {
        let (_, found) = reader.log(after, 97).unwrap();
        assert_eq!(found.entries(), expected);
        assert!(
            found
                .iter()
                .all(|(entry, bytes)| cbor::encode(entry) == bytes)
        );
        let last = after + expected.len() as u64;
        let evidence = reader.evidence(after, last).unwrap();
        assert!(evidence.iter().all(|run| sent.contains(&run[..])));
        let edits = evidence
            .iter()
            .flat_map(|run| Run::open(run).unwrap().edits);
        let signed: HashSet<EditId> = edits.map(|edit| edit.0).collect();
        assert!(expected.iter().all(|entry| signed.contains(&entry.id)));
        let ids: Vec<_> = expected.iter().map(|entry| entry.id).collect();
        for (entry, post) in expected.iter().zip(reader.posts(&ids).unwrap().1) {
            let is_post = matches!(entry.effect, Effect::Post(_));
            assert_eq!(
                post.map(|post| post.wrapper.seq),
                is_post.then_some(entry.seq)
            );
        }
        after = last;
    }
    assert!(reader.log(after, 97).unwrap().1.is_empty());
    assert!(reader.log(u64::MAX, usize::MAX).unwrap().1.is_empty());
}
