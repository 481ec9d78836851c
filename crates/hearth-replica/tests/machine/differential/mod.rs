//! A group's state depends on the log alone: not on when a copy was stored, nor on the release that applies it.
//!
//! `SEEDS` sets how many histories of each kind are tried.

mod admit;
mod fingerprint;
mod hiding;
mod history;
mod writers;

use std::path::Path;
use std::slice::from_ref;

use bytes::Bytes;
use hearth_core::rules::{MemoryLedger, RULES_VERSION};
use hearth_core::{Answer, cbor};
use hearth_replica::machine::{Budget, Command, Digest};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::admit::admit;
use self::fingerprint::{Step, fingerprint};
use self::history::history;
use self::writers::Writers;
use crate::node::{Node, SHARD, TIGHT};
use crate::snapshots::copy;

const RELEASED_RULES: [u16; 6] = [1, 2, 4, 5, 6, 7];

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(usual, |it| it.parse().unwrap())
}

/// Histories under one version of the rules, each with its name. Version 1 took nothing back.
fn histories(rules: u16) -> impl Iterator<Item = (String, Vec<Step>)> {
    let losses = if rules == 1 { 0 } else { 2 };
    seeds(50).map(move |seed| {
        (
            format!("rules {rules}, seed {seed}"),
            history(seed, rules, losses),
        )
    })
}

/// One command of some steps, on the last one's terms. Versions 3 to 6 have one layout, with no `whole_since`.
fn command(steps: &[Step]) -> Bytes {
    let (rules, epoch, now_ms) = steps.last().unwrap().1;
    let runs = steps.iter().map(|it| &it.0[..]);
    let command = Command::encode_in((epoch, 1), now_ms, u16::MAX, true, runs);
    let terms = &command[2..if rules < 7 { 25 } else { 29 }];
    Bytes::from([&rules.to_le_bytes(), terms, &command[29..]].concat())
}

impl Node {
    /// Applies a step as the next command.
    fn take(&mut self, step: &Step) -> Vec<Answer> {
        self.applied += 1;
        let mut applied = self.apply(2 * self.applied as u64 - 1, command(from_ref(step)));
        applied.answers.remove(0)
    }

    fn checkpoint(&self) -> Digest {
        self.flush().unwrap();
        *self.machine.digests()[&SHARD].last().unwrap()
    }
}

#[test]
fn each_released_version_of_the_rules_decides_and_stores_what_its_release_did() {
    let mut different = Vec::new();
    for (name, history) in RELEASED_RULES.into_iter().flat_map(histories) {
        let line = format!("{name}: {}", fingerprint(&history));
        if !include_str!("released.txt").contains(&line) {
            different.push(name);
        }
    }
    assert!(different.is_empty(), "{different:?}");
}

#[test]
#[ignore = "released.sh runs it"]
fn write_the_histories() {
    let folder = std::env::var("HISTORIES").unwrap();
    for rules in RELEASED_RULES {
        let path = Path::new(&folder).join(format!("{rules}.cbor"));
        std::fs::write(path, cbor::encode(&Vec::from_iter(histories(rules)))).unwrap();
    }
}

#[test]
fn checkpoints_evictions_restarts_and_snapshots_change_no_answer_and_no_digest() {
    for seed in seeds(12) {
        let (mut rng, mut unstored) = (SmallRng::seed_from_u64(seed), Node::new(Budget::default()));
        let (mut steady, mut restless) = (Node::new(Budget::default()), Node::new(TIGHT));
        // Its checkpoints are elsewhere, so only its answers can be compared.
        let mut apart = Node::new(TIGHT);
        let rules = RULES_VERSION - u16::from(seed % 4 == 3);
        for step in history(seed, rules, 2) {
            let answers = unstored.take(&step);
            for node in [&mut steady, &mut restless, &mut apart] {
                assert_eq!(node.take(&step), answers, "seed {seed}");
                if rng.random_ratio(1, 2) {
                    node.machine.upkeep().unwrap();
                }
            }
            match rng.random_range(0..4) {
                0 => apart.freeze(),
                1 => apart.work().unwrap(),
                _ => {}
            }
            if rng.random_ratio(2, 3) {
                assert_eq!(steady.checkpoint(), restless.checkpoint(), "seed {seed}");
                if rng.random_ratio(1, 20) {
                    restless = Node::new(TIGHT);
                    copy(&steady, &restless, usize::MAX).unwrap();
                    restless.applied = steady.applied;
                } else if rng.random() {
                    restless = restless.crash(seed);
                }
            }
        }
    }
}

#[test]
fn a_memo_that_comes_with_no_verdict_is_under_the_digest_from_version_6() {
    for rules in [5, 6] {
        let (mut writers, founding) = Writers::new(1, rules);
        let (mut node, chain) = (Node::new(TIGHT), writers.abandoned_chain());
        let (mut ledger, mut seen) = (MemoryLedger::default(), Vec::new());
        for run in [founding].into_iter().chain(chain).take(4) {
            admit(&mut ledger, &run, (rules, 1, 1000));
            node.take(&(run, (rules, 1, 1000)));
            seen.push((
                ledger.verdicts.len(),
                ledger.memos.clone(),
                node.checkpoint().hash,
            ));
        }
        let (before, after) = (&seen[2], &seen[3]);
        assert!(before.0 == after.0 && before.1 != after.1);
        assert_eq!(before.2 != after.2, rules == 6);
    }
}
