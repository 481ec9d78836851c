//! A seeded history of one group, in which runs are held up and repeated, and the host loses the end of its log.

use hearth_core::format::admitted;
use hearth_core::rules::{Memo, MemoryLedger, PastOf, seal};
use hearth_core::{Answer, Blob, Entry, NamedClosing, Precedent, Run, Verdict};
use rand::Rng;

use super::admit::admit;
use super::fingerprint::Step;
use super::writers::Writers;

struct History {
    writers: Writers,
    steps: Vec<Step>,
    /// What the steps have come to.
    ledger: MemoryLedger,
    /// The runs that are still to be sent, in any order.
    unsent: Vec<Blob>,
}

/// After each of the `losses`, what was saved returns in any order, mostly with its proof.
pub(super) fn history(seed: u64, rules: u16, losses: u32) -> Vec<Step> {
    let (writers, founding) = Writers::new(seed, rules);
    let mut history = History {
        writers,
        steps: Vec::new(),
        ledger: MemoryLedger::default(),
        unsent: Vec::new(),
    };
    history.send(founding);
    history.go_on();
    for _ in 0..losses {
        history.lose_the_end();
        history.go_on();
    }
    history.steps
}

impl History {
    fn chance(&mut self, times: u32, of: u32) -> bool {
        self.writers.rng.random_ratio(times, of)
    }

    fn go_on(&mut self) {
        for _ in 0..self.writers.rng.random_range(100..300) {
            if self.chance(1, 150) {
                for run in self.writers.abandoned_chain() {
                    self.send(run);
                }
            }
            let run = if !self.unsent.is_empty() && self.chance(2, 3) {
                let place = self.writers.rng.random_range(0..self.unsent.len());
                self.unsent.swap_remove(place)
            } else if self.writers.rules >= 4 && self.chance(1, 60) {
                admitted::mark_revoked(&self.writers.run())
            } else {
                self.writers.run()
            };
            match self.chance(1, 12) {
                true => self.unsent.push(run),
                false => self.send(run),
            }
        }
    }

    fn send(&mut self, run: Blob) {
        // A node would refuse it.
        let Ok(open) = Run::open_admitted(&run) else {
            return;
        };
        let writers = &mut self.writers;
        writers.now_us += 1000;
        let epoch = match writers.rules >= seal::SINCE_RULES {
            true => writers.epoch,
            false => 1,
        };
        let terms = (writers.rules, epoch, writers.now_us / 1000);
        let answer = admit(&mut self.ledger, &run, terms)[0];
        self.steps.push((run.clone(), terms));
        if self.chance(if answer.verdict().is_none() { 7 } else { 1 }, 10) {
            self.unsent.push(run);
        }
        if matches!(answer, Answer::Rejected(_)) && self.chance(19, 20) {
            self.writers.forget(open.edits[0].0);
        }
    }

    fn lose_the_end(&mut self) {
        let kept = match self.chance(1, 20) {
            true => 0,
            false => self
                .steps
                .len()
                .saturating_sub(self.writers.rng.random_range(1..90)),
        };
        let lost = self.steps.split_off(kept);
        self.ledger = MemoryLedger::default();
        for (run, terms) in &self.steps {
            admit(&mut self.ledger, run, *terms);
        }
        let mut ledger = self.ledger.clone();
        for (run, terms) in lost {
            let head = ledger.entries.len();
            admit(&mut ledger, &run, terms);
            let saved = ledger.entries[head..].iter().find(|it| !it.is_hosts());
            if let Some(entry) = saved.cloned() {
                let run = Run::open_admitted(&run).unwrap().run;
                self.bring_back(&run, &entry, &mut ledger);
            }
        }
        self.writers.epoch += 1;
    }

    /// Has a run sent again, which made `entry` in the log that is lost.
    fn bring_back(&mut self, run: &Run, entry: &Entry, lost: &mut MemoryLedger) {
        let (plain, id, closes) = (Blob::of(run), entry.id, entry.closes());
        let Writers { rules, epoch, .. } = self.writers;
        (self.writers.lost).extend(closes.map(|closes| NamedClosing { id, closes }));
        if run.edits.len() > 1 {
            return self.unsent.push(plain);
        }
        let (Ok(lineage), Ok(past)) = (seal::LineageOf.get(lost), PastOf(id).get(lost));
        let lineage = lineage.unwrap_or_default();
        let base = lineage
            .base(epoch, lost.entries.len() as u64)
            .filter(|_| rules >= seal::SINCE_RULES);
        let precedent = Some(Precedent {
            epoch,
            verdict: Verdict::Saved(entry.seq),
            time: entry.time_ms,
            base,
            first_epoch: epoch,
            first_seq: entry.seq,
            first_time: entry.time_ms,
            first_base: base,
            origin: past.map(|it| it.origin(&lineage)),
            voucher: (rules >= 5 && self.chance(1, 8)).then_some(run.key),
            is_barred: false,
        });
        if rules >= 5 && self.chance(1, 5) {
            let proof = admitted::wrap(&self.writers.prove(entry), precedent.clone());
            self.unsent.push(proof);
        }
        if closes.is_none() || self.chance(1, 2) {
            self.unsent.push(admitted::wrap(&plain, precedent));
        }
        if self.chance(1, 6) {
            self.unsent.push(plain);
        }
    }
}
