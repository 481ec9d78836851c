//! Attesting verdicts, and telling an author who can read what they saved.

use std::collections::HashMap;

use hearth_core::Standing;
use hearth_core::format::admitted;
use hearth_core::rules::ReasonFor;
use hearth_core::rules::seal::{LineageOf, Reported};
use hearth_core::rules::{ClosingAt, Needless};
use hearth_core::wire::call::{
    Attestations, EditPrecedent, EditVerdict, GetAttestations, OwnDevices, Readers,
};
use hearth_core::wire::{Pass, Problem};
use hearth_core::{
    Attested, Blob, Did, Entry, FORMAT_VERSION, Invalid, Origin, PageKey, Place, PublicKey,
    Receipt, Run, Seq, Signed, Verdict, limits,
};
use hearth_store::Error;

use super::access;
use super::access::unreadable;
use super::answer::Answerer;
use crate::node::attest::{Chain, base, closings, named, origin, readers, sign, vouch};
use crate::pass::Asker;

/// The most closings in one reply.
const CLOSINGS: usize = 256;

/// Unwraps the runs of the edits that were taken back, and returns their precedents.
#[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
pub(super) fn take_precedents(evidence: &mut [Blob]) -> Result<Vec<EditPrecedent>, Invalid> {
    let mut precedents = Vec::new();
    for bytes in evidence {
        if let Some((run, precedent, picked)) = admitted::unwrap(bytes)? {
            let edits = Run::open(&run)?.edits;
            for &place in picked.as_deref().unwrap_or(&[0]) {
                let id = edits[usize::from(place)].0;
                precedents.extend(
                    precedent
                        .clone()
                        .map(|precedent| EditPrecedent { id, precedent }),
                );
            }
            *bytes = run;
        }
    }
    Ok(precedents)
}

impl Answerer<'_> {
    /// An edit's id is known only to those who have seen the edit, so its verdict needs no right to
    /// read. Someone who names none, and was never a member, is told that there is no such group.
    pub(super) fn attestations(&self, get: &GetAttestations) -> Result<Attestations, Problem> {
        let Asker::Member(pass) = self.asker else {
            return Err(access::unknown_group(self.stale));
        };
        let (_, verdicts) = self.verdicts_on(&get.ids)?;
        let report = self.wants_report(pass).map_err(unreadable)?;
        let readers = match access::check_author(self.group, self.asker, self.stale) {
            Ok((_, end)) => self.readers_until(end, get.closings_after)?,
            Err(problem) if verdicts.is_empty() && !report => return Err(problem),
            Err(_) => None,
        };
        let vouched = |readers| {
            let named = named(self.group, &readers).map_err(unreadable)?;
            Ok::<_, Problem>(vouch(readers, &named, (self.id, self.epoch), self.prover))
        };
        let readers = readers.map(vouched).transpose()?;

        let attested = self.attested(&verdicts, |it| it.author == pass.author)?;
        let trusted = access::vouched(self.group, self.whole_since, pass)?;
        let devices = trusted.clone().map(|(it, _)| self.own_devices(pass, it));
        Ok(Attestations {
            stale: self.stale,
            epoch: self.epoch,
            verdicts,
            attestations: sign(self.id, self.footing()?, &attested, self.prover),
            report: Some(report),
            vouched: trusted.and_then(|(keys, matters)| matters.then_some(keys)),
            devices: devices.transpose().map_err(unreadable)?,
            readers,
            reason: self.reason_for(pass)?,
        })
    }

    fn own_devices(&self, pass: &Pass, trusted: Vec<PublicKey>) -> Result<OwnDevices, Error> {
        let (did, mut used) = (&pass.author, Vec::new());
        let named = self.group.devices(did)?.into_iter().rev();
        for key in named.take(limits::REPORTED_DEVICES) {
            let is_settled = Did::of(&key) == *did
                || trusted.contains(&key)
                || (self.is_revoked)(did, key)
                || self.group.is_revoked(did, key)?;
            used.extend((!is_settled).then_some(key));
        }
        Ok(OwnDevices { trusted, used })
    }

    /// Why the asker was put out, or else last timed out.
    fn reason_for(&self, pass: &Pass) -> Result<Option<String>, Problem> {
        let act = access::own_row(self.group, pass)?.and_then(|(_, row)| match row.standing {
            Standing::Banned | Standing::Removed => Some(row.since),
            _ => row.timeout.map(|it| it.seq),
        });
        let reason = act
            .filter(|_| !self.stale)
            .map(|it| self.group.memo(&ReasonFor(it)));
        Ok(reason.transpose().map_err(unreadable)?.flatten())
    }

    /// Whether the seal waits for this device or its root key, or would once a member's run had made it.
    #[expect(
        clippy::indexing_slicing,
        reason = "a read gives one result for each key"
    )]
    fn wants_report(&self, pass: &Pass) -> Result<bool, Error> {
        if self.epoch <= 1 {
            return Ok(false);
        }
        let lineage = self.group.memo(&LineageOf)?.unwrap_or_default();
        let number = self.group.member(&pass.author)?;
        if lineage.is_due(self.epoch) {
            return Ok(number.is_some());
        }
        let keys = [PageKey::Core, PageKey::member(number.unwrap_or(0))];
        let (_, pages) = self.group.pages(&keys)?;
        let standing = number.and_then(|it| Some(pages[1].member(it)?.standing));
        let seal = pages[0].core().and_then(|core| core.seal.as_ref());
        if seal.is_some_and(|it| it.awaits_root_of(&pass.author)) {
            return Ok(true);
        }
        let reported = Reported(self.epoch, pass.author, Some(pass.key));
        Ok(
            seal.is_some_and(|it| it.wants_report(&pass.author, standing))
                && self.group.memo(&reported)?.is_none(),
        )
    }

    pub(super) fn footing(&self) -> Result<(u32, Option<Place>), Problem> {
        Ok((
            self.epoch,
            base(self.group, self.epoch).map_err(unreadable)?,
        ))
    }

    /// Signs each verdict on its own.
    pub(super) fn receipts(
        &self,
        verdicts: &[EditVerdict],
    ) -> Result<Vec<Signed<Receipt>>, Problem> {
        let attested = self.attested(verdicts, |_| true)?.into_iter();
        let attested: HashMap<_, _> = attested.map(|it| (it.0.id, [it])).collect();
        let footing = self.footing()?;
        let receipt = |&EditVerdict { id, verdict }: &EditVerdict| Receipt {
            v: FORMAT_VERSION,
            group: self.id,
            epoch: self.epoch,
            id,
            verdict,
            kept: self.kept.contains(&id),
            attestation: (attested.get(&id))
                .and_then(|it| sign(self.id, footing, it, self.prover).pop()),
        };
        Ok(verdicts
            .iter()
            .map(|it| Signed::new(&receipt(it), self.host))
            .collect())
    }

    /// What can be attested of some verdicts: of the saved ones only those that are wanted, and
    /// those that witnesses bring back.
    pub(super) fn attested(
        &self,
        verdicts: &[EditVerdict],
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<(Attested, Option<Origin>)>, Problem> {
        let (mut seqs, mut attested) = (Vec::new(), Vec::new());
        for &EditVerdict { id, verdict } in verdicts {
            match verdict {
                Verdict::Saved(seq) => seqs.push(seq),
                Verdict::Rejected(_) => attested.push((
                    Attested {
                        id,
                        verdict,
                        time_ms: 0,
                    },
                    None,
                )),
            }
        }
        seqs.sort_unstable();
        seqs.dedup();
        let entries = self.group.entries(&seqs).map_err(unreadable)?.into_iter();
        for entry in entries.filter(|it| is_wanted(it) || it.effect.is_witnessed()) {
            let origin = origin(self.group, &entry).map_err(unreadable)?;
            // The number of an edit that returned void says nothing of where it belongs among the others.
            if origin.is_some()
                || !entry.is_void()
                || self
                    .group
                    .memo(&Needless(entry.id))
                    .map_err(unreadable)?
                    .is_some()
            {
                let row = Attested {
                    id: entry.id,
                    verdict: Verdict::Saved(entry.seq),
                    time_ms: entry.time_ms,
                };
                attested.push((row, origin));
            }
        }
        Ok(attested)
    }

    /// Someone who has gone from a private group learns nothing past `end`, the entry that closed it
    /// to them.
    fn readers_until(&self, end: Seq, after: Seq) -> Result<Option<Readers>, Problem> {
        let now = readers(self.group, after, CLOSINGS).map_err(unreadable)?;
        match access::check(self.group, self.whole_since, self.asker, self.stale) {
            Ok(()) => return Ok(Some(now)),
            // Their access may have ended anywhere in what was lost.
            Err(refusal) if refusal.asker.is_none() => return Ok(None),
            Err(_) => {}
        }
        // After an unban, say, no chain begins there, and an empty list would pass for a whole one.
        if self
            .group
            .memo(&ClosingAt(end))
            .map_err(unreadable)?
            .is_none()
        {
            return Ok(None);
        }
        let (closings, before) =
            closings(&Chain::Own(self.group), Some(end), after, CLOSINGS).map_err(unreadable)?;
        Ok(Some(Readers {
            seq: end,
            public: false,
            closings,
            before,
            words: Vec::new(),
        }))
    }
}
