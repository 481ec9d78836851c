//! A group whose host keeps losing the end of its log, and members who keep their attestations.

use std::ops::{Deref, DerefMut};

use hearth_core::format::admitted::wrap;
use hearth_core::format::trust::{Spared, SparedKey, Trust};
use hearth_core::page::{Member, SealStep, Waiver};
use hearth_core::rules::seal::{self, LineageOf};
use hearth_core::rules::{
    Around, Ledger, Memo, MemoryLedger, PastOf, RULES_VERSION, Terms, admit, admit_from, reset,
    sequel,
};
use hearth_core::*;

use crate::stage::{Stage, Written, device, did, key};

/// An edit with the attestations that its author has.
#[derive(Clone)]
pub(crate) struct Kept {
    pub(crate) written: Written,
    pub(crate) attestations: Vec<Signed<Attestation>>,
}

pub(crate) struct Host {
    stage: Stage,
    epoch: u32,
    backup: MemoryLedger,
    /// The run behind each entry since the backup, as it was admitted, with the version of its rules.
    evidence: Vec<(Blob, u16)>,
    /// The serial of the signing key, which has replaced all earlier ones.
    serial: u32,
    spared: Spared,
    /// Whether seals are waived as soon as they begin, for the tests of what returns past them.
    waives: bool,
    /// Version 4 could note one field of an edit and then reject it for the other, which fails an audit.
    pub(crate) is_unaudited: bool,
    /// Whether the edits of unvouched devices wait, as at a node. Otherwise every device is trusted.
    pub(crate) holds_unvouched: bool,
}

impl Deref for Host {
    type Target = Stage;

    fn deref(&self) -> &Stage {
        &self.stage
    }
}

impl DerefMut for Host {
    fn deref_mut(&mut self) -> &mut Stage {
        &mut self.stage
    }
}

impl Host {
    /// The usual stage, backed up.
    pub(crate) fn new() -> Self {
        Self::under(RULES_VERSION)
    }

    pub(crate) fn under(rules: u16) -> Self {
        let stage = Stage::under(rules);
        Self {
            backup: stage.ledger.clone(),
            stage,
            epoch: 1,
            serial: 0,
            spared: Spared::default(),
            evidence: Vec::new(),
            waives: true,
            is_unaudited: false,
            holds_unvouched: false,
        }
    }

    pub(crate) fn back_up(&mut self) {
        self.backup = self.ledger.clone();
        self.evidence.clear();
    }

    pub(crate) fn restore_sealed(&mut self) {
        self.restore();
        self.waives = false;
    }

    pub(crate) fn restore_sealed_from(&mut self, backup: MemoryLedger) {
        self.audit();
        self.backup = backup;
        self.restore_sealed();
    }

    /// Has the owner report, and waives the rest from then on.
    pub(crate) fn unseal(&mut self) {
        self.report("owner");
        self.waives = true;
    }

    /// A host that goes on from here by itself.
    pub(crate) fn fork(&self) -> Self {
        Self {
            stage: self.stage.clone(),
            backup: self.ledger.clone(),
            evidence: Vec::new(),
            spared: self.spared.clone(),
            ..*self
        }
    }

    pub(crate) fn restore(&mut self) {
        self.stage.ledger = self.backup.clone();
        self.evidence.clear();
        self.epoch += 1;
        self.now_ms += 1000;
    }

    pub(crate) fn replace_key(&mut self) {
        self.serial += 1;
    }

    /// The same, where no thief has the key that signed the proofs.
    pub(crate) fn replace_key_and_spare_proofs(&mut self) {
        self.spared.keys.push(SparedKey {
            serial: self.serial,
            key: key("node").public(),
            disks: vec![1, 2],
        });
        self.replace_key();
        self.spared.as_of = self.serial;
    }

    pub(crate) fn trust(&self) -> Trust {
        Trust {
            host: key("host").public(),
            epoch: self.epoch,
            least_serial: self.serial,
            spared: self.spared.clone().into(),
            needed: std::iter::once(0..self.serial).collect(),
        }
    }

    /// Writes an edit by a right clock, and does not send it.
    pub(crate) fn draft(&mut self, name: &str, action: Action) -> Kept {
        self.now_ms += 10;
        let created_us = self.now_ms * 1000;
        Kept {
            written: self.write_at(name, created_us, None, action),
            attestations: Vec::new(),
        }
    }

    /// Writes an edit and sends it; it must be saved.
    #[track_caller]
    pub(crate) fn keep(&mut self, name: &str, action: Action) -> Kept {
        let mut kept = self.draft(name, action);
        self.take_back(&mut kept);
        kept
    }

    /// Writes an edit and sends it, whatever comes of that.
    pub(crate) fn attempt(&mut self, name: &str, action: Action) -> Answer {
        let mut kept = self.draft(name, action);
        self.submit(&mut kept)
    }

    /// Sends an edit as anyone could who has its run.
    pub(crate) fn replay(&mut self, kept: &Kept) -> Answer {
        self.check_and_deliver(&kept.written)
    }

    /// Sends an edit with its attestations, and keeps that of the new verdict.
    pub(crate) fn submit(&mut self, kept: &mut Kept) -> Answer {
        self.submit_on(Grounds::Attested(kept.attestations.clone()), kept)
    }

    /// The same, on the word of the device `name`.
    pub(crate) fn vouch(&mut self, name: &str, kept: &mut Kept) -> Answer {
        let (id, proofs) = (kept.written.id, kept.attestations.clone());
        self.submit_on(Grounds::vouched(&device(name), id, proofs), kept)
    }

    /// Has `name` show an edit's attestations without the edit.
    pub(crate) fn prove(&mut self, name: &str, kept: &Kept) -> Answer {
        let edit = kept.written.id;
        let mut prove = self.draft(name, Action::Prove { edit });
        prove.attestations = kept.attestations.clone();
        self.vouch(name, &mut prove)
    }

    fn submit_on(&mut self, grounds: Grounds, kept: &mut Kept) -> Answer {
        let Written { id, run } = &kept.written;
        let run = grounds.apply(run, &Run::open(run).unwrap(), self.trust());
        let (id, run) = (*id, run.unwrap().unwrap());
        let answer = self.check_and_deliver(&Written { id, run });
        if let Some(said) = self.attest(id, answer) {
            kept.attestations.truncate(1);
            kept.attestations.push(match self.serial {
                0 => Signed::new(&said, &key("host")),
                serial => Signed::new(&said, &SigningKey::issue(&key("host"), serial, key("node"))),
            });
        }
        answer
    }

    /// What a node attests of an answer, if anything.
    pub(crate) fn attest(&mut self, id: EditId, answer: Answer) -> Option<Attestation> {
        let (group, epoch, ledger) = (self.group.unwrap(), self.epoch, &mut self.stage.ledger);
        let (Ok(lineage), Ok(past)) = (LineageOf.get(ledger), PastOf(id).get(ledger));
        let (lineage, verdict) = (lineage.unwrap_or_default(), answer.verdict()?);
        let (mut origin, mut time_ms) = (None, 0);
        if let Verdict::Saved(seq) = verdict {
            let Ok(is_needless) = rules::Needless(id).get(ledger);
            let entry = &ledger.entries[seq as usize - 1];
            let past = past.filter(|it| it.is_attestable());
            (origin, time_ms) = (past.map(|it| it.origin(&lineage)), entry.time_ms);
            if entry.is_void() && origin.is_none() && is_needless.is_none() {
                return None;
            }
        }
        let (row, base) = (
            Attested {
                id,
                verdict,
                time_ms,
            },
            lineage.base(epoch, ledger.head()),
        );
        Attestation::all_of(group, (epoch, base), &[(row, origin)]).pop()
    }

    /// Whether a proof that the log holds has named an edit.
    pub(crate) fn has_heard_of(&mut self, id: EditId) -> bool {
        matches!(PastOf(id).get(&mut self.stage.ledger), Ok(Some(_)))
    }

    /// Sends an edit whose attestations a node has checked, and found to come to this.
    pub(crate) fn admit_with(&mut self, written: &Written, precedent: Option<Precedent>) -> Answer {
        let run = precedent.map_or_else(|| written.run.clone(), |it| wrap(&written.run, Some(it)));
        self.deliver(&Written { run, ..*written })
    }

    /// Submits an edit, which must be saved. Returns whether it had an effect.
    #[track_caller]
    pub(crate) fn take_back(&mut self, kept: &mut Kept) -> bool {
        match self.submit(kept) {
            Answer::Saved(seq) => !self.entry(seq).is_void(),
            other => panic!("not saved: {other:?}"),
        }
    }

    fn check_and_deliver(&mut self, written: &Written) -> Answer {
        Run::open_admitted(&written.run).unwrap().verify().unwrap();
        self.deliver(written)
    }

    fn deliver(&mut self, written: &Written) -> Answer {
        self.now_ms += 10;
        let run = Run::open_admitted(&written.run).unwrap();
        let rules = self.rules;
        let Ok(step) = seal::before_run(&mut self.stage.ledger, &run, self.epoch, rules);
        self.take_step(step);
        self.take_sequels();
        if let Some(seal) = self.core().seal.as_ref().filter(|_| self.waives) {
            let members = seal.awaited.iter().map(|it| Waiver::Member(it.did));
            let waive = members.collect();
            self.take_step(Some(SealStep::Ended { waive }));
        }
        let (head, now_ms) = (self.head(), self.now_ms);
        let ledger = &mut self.stage.ledger;
        let whole_since = if self.holds_unvouched { self.epoch } else { 1 };
        let Ok(around) = Around::of(ledger, (&run, None), whole_since, rules);
        let Ok(answers) = admit_from(ledger, &run, Terms { rules, now_ms }, around);
        let is_new = self.head() > head;
        self.evidence
            .extend(is_new.then(|| (written.run.clone(), rules)));
        self.take_sequels();
        let Ok(step) = seal::after_run(&mut self.stage.ledger, &run, self.epoch, rules, false);
        self.take_step(step);
        answers[0]
    }

    fn take_step(&mut self, step: Option<SealStep>) {
        let Stage { ledger, now_ms, .. } = &mut self.stage;
        if let Some(step) = step {
            let Ok(entry) = seal::entry_for(ledger, step, *now_ms);
            let Ok(()) = reset::enter(ledger, entry);
        }
    }

    fn take_sequels(&mut self) {
        let (rules, now_ms) = (self.rules, self.now_ms);
        while let Ok(Some(entry)) = sequel::next(&mut self.stage.ledger, rules, now_ms) {
            let Ok(()) = reset::enter(&mut self.stage.ledger, entry);
        }
    }

    pub(crate) fn entry(&self, seq: Seq) -> &Entry {
        &self.ledger.entries[seq as usize - 1]
    }

    pub(crate) fn member(&mut self, name: &str) -> Option<Member> {
        let Ok(author) = self.ledger.author(&did(name));
        let number = author.member?;
        let Ok(page) = self.ledger.page(PageKey::member(number));
        page.member(number).cloned()
    }

    pub(crate) fn standing(&mut self, name: &str) -> Option<Standing> {
        self.member(name).map(|member| member.standing)
    }

    /// An audit sees only the saved edits, and must come to the same entries.
    pub(crate) fn audit(&self) {
        if self.is_unaudited {
            return;
        }
        let mut ledger = self.backup.clone();
        ledger.lacks_rejections = true;
        let take_hosts = |ledger: &mut MemoryLedger| {
            let rest = self.ledger.entries[ledger.entries.len()..].iter();
            for entry in rest.take_while(|it| it.is_hosts()) {
                if entry.seal_step().is_none() && !entry.is_reset() {
                    let Ok(due) = sequel::audited(ledger, RULES_VERSION, entry);
                    assert_eq!(due.as_ref(), Some(entry));
                }
                let Ok(()) = reset::enter(ledger, entry.clone());
            }
        };
        for &(ref run, rules) in &self.evidence {
            take_hosts(&mut ledger);
            let now_ms = self.entry(ledger.head() + 1).time_ms;
            let terms = Terms { rules, now_ms };
            let mut run = Run::open_admitted(run).unwrap();
            run.unchained_from = run.edits[0].1.after.take().or(run.unchained_from);
            let is_void = self.entry(ledger.head() + 1).is_void();
            run.precedent
                .iter_mut()
                .for_each(|it| it.is_barred = is_void);
            let Ok(answers) = admit(&mut ledger, &run, terms);
            assert_eq!(answers, [Answer::Saved(ledger.head())]);
        }
        take_hosts(&mut ledger);
        assert_eq!(ledger.entries, self.ledger.entries);
    }
}

/// A host that is dropped has been audited.
impl Drop for Host {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.audit();
        }
    }
}
