//! What members and the operator ask of a seal. None of it waits for another edit.

use super::passing::sealed;
use super::{Reported, Waived, is_unlisted, lineage};
use crate::page::{Awaited, Seal, SealStep, Waivers};
use crate::rules::decide::{Case, Halt, Ruling, ensure};
use crate::rules::{Ledger, Memo, returning};
use crate::{Closes, Closings, Effect, PublicKey, Reason, Signed, Warrant, limits};

impl<L: Ledger> Case<'_, L> {
    /// Has the seal wait for those of the closings that are missing. The node that took the edit has
    /// checked the host's signature on them, so it does not matter who its author is.
    pub(in crate::rules) fn recall(&mut self, word: &Signed<Closings>) -> Ruling<Effect, L> {
        let lineage = lineage(self.ledger).map_err(Halt::Storage)?;
        let since = lineage.latest().ok_or(Reason::NoChange)?;
        let seal = self.core()?.seal.as_deref();
        let (known, more) = seal.map_or((Vec::new(), false), |it| (it.missing.clone(), it.more));
        let mut missing = Vec::new();
        for closing in word.unverified().map_or(Vec::new(), |it| it.closings) {
            let is_met = returning::is_met(self.ledger, &closing, since.seq);
            let waiver = Waived::Closing(closing.id).get(self.ledger);
            let is_settled =
                is_met.map_err(Halt::Storage)? || waiver.map_err(Halt::Storage)?.is_some();
            missing.extend((!is_settled && !known.contains(&closing)).then_some(closing));
        }
        ensure(!missing.is_empty(), Reason::NoChange)?;
        if known.len() + missing.len() > limits::MISSING {
            return Err(sealed());
        }
        let step = SealStep::Waits {
            epoch: since.epoch,
            after: since.seq,
            awaited: Vec::new(),
            more,
            missing,
        };
        Ok(step.into_effect(self.id))
    }

    /// Only a report that [matters](Seal::wants_report) is saved, and only an awaited member's can
    /// name other devices.
    pub(in crate::rules) fn report(
        &mut self,
        epoch: u32,
        devices: &[PublicKey],
    ) -> Ruling<Effect, L> {
        let (did, key) = (self.signer.did, self.signer.key);
        let number = self.signer.known.member;
        let standing = number
            .map(|it| self.member(it).map(|row| row.standing))
            .transpose()?;
        let seal = self.seal_of(epoch)?;
        ensure(seal.wants_report(&did, standing), Reason::NoChange)?;
        let devices = if seal.awaits(&did) { devices } else { &[] };
        let earlier = Reported(epoch, did, Some(key)).get(self.ledger);
        ensure(earlier.map_err(Halt::Storage)?.is_none(), Reason::NoChange)?;
        let mut others = Vec::new();
        for &other in devices.iter().filter(|it| **it != key) {
            let device = Awaited {
                did,
                key: Some(other),
            };
            let is_new = is_unlisted(self.ledger, epoch, device).map_err(Halt::Storage)?;
            others.extend((is_new && !others.contains(&other)).then_some(other));
        }
        // A member who keeps naming new devices cannot grow the core without end.
        let listed = self.seal_of(epoch)?.awaited.len();
        if !others.is_empty() && listed + others.len() > 2 * limits::AWAITED {
            return Err(sealed());
        }
        Ok(SealStep::Reported { key, others }.into_effect(self.id))
    }

    /// Only the owner may, or a key that the host has warranted.
    pub(in crate::rules) fn end_seal(
        &mut self,
        epoch: u32,
        waive: &Waivers,
        by: Option<&Warrant>,
    ) -> Ruling<Effect, L> {
        let (did, key, number) = (self.signer.did, self.signer.key, self.signer.known.member);
        let core = self.core()?;
        let is_operator = by
            .zip(core.host)
            .is_some_and(|(warrant, host)| warrant.key == key && warrant.verify(host).is_ok());
        ensure(
            is_operator || number == Some(core.owner),
            Reason::NotPermitted,
        )?;
        let seal = self.seal_of(epoch)?;
        let missing = |id| seal.missing.iter().find(|it| it.id == id);
        let waived = Vec::from_iter(waive.closings.iter().filter_map(|&id| missing(id)));
        // The hand-over that came before an owner's ban may be lost too.
        let is_own = |closes| match closes {
            Closes::Standing { did: of, .. } => of == did,
            _ => closes == Closes::Key { did, key },
        };
        ensure(
            !waived.iter().any(|it| is_own(it.closes)),
            Reason::NotPermitted,
        )?;
        let waive = Waivers {
            members: Vec::from_iter(waive.members.iter().copied().filter(|it| seal.awaits(it))),
            closings: Vec::from_iter(waived.iter().map(|it| it.id)),
        };
        ensure(
            seal.ended.is_none() || waive != Waivers::default(),
            Reason::NoChange,
        )?;
        Ok(SealStep::Ended { waive }.into_effect(self.id))
    }

    fn seal_of(&mut self, epoch: u32) -> Ruling<&Seal, L> {
        let seal = self.core()?.seal.as_deref();
        Ok(seal
            .filter(|it| it.epoch == epoch)
            .ok_or(Reason::NoChange)?)
    }
}
