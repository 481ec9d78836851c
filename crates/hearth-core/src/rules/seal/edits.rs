//! What members and the operator ask of a seal. None of it waits for another edit.

use super::passing::sealed;
use super::{Reported, Waived, doubt, is_unlisted, lineage, vouching};
use crate::page::{Awaited, Seal, SealStep, Waiver, Waivers};
use crate::rules::decide::{Case, Halt, Ruling, ensure};
use crate::rules::{Decided, Ledger, Memo, returning};
use crate::{
    Closes, Closings, EditId, Effect, NamedClosing, PublicKey, Reason, Signed, Warrant, limits,
};

impl<L: Ledger> Case<'_, L> {
    /// Has the seal wait for those of the closings that are missing. The node that took the edit has
    /// checked the host's signature on them, so it does not matter who its author is.
    pub(in crate::rules) fn recall(&mut self, word: &Signed<Closings>) -> Ruling<Effect, L> {
        let lineage = lineage(self.ledger).map_err(Halt::Storage)?;
        let since = lineage.latest().ok_or(Reason::NoChange)?;
        let seal = self.core()?.seal.as_deref();
        let (known, more) = seal.map_or((Vec::new(), false), |it| (it.missing.clone(), it.more));
        let (mut missing, mut outdone) = (Vec::new(), Vec::new());
        for closing in word.unverified().map_or(Vec::new(), |it| it.closings) {
            let waiver = Waived::Closing(closing.id).get(self.ledger);
            if waiver.map_err(Halt::Storage)?.is_some()
                || known.contains(&closing)
                || matches!(self.decided(&closing.id)?, Some(Decided::Saved { .. }))
            {
                continue;
            }
            match returning::is_met(self.ledger, &closing, since.seq).map_err(Halt::Storage)? {
                true => outdone.push(closing),
                false => missing.push(closing),
            }
        }
        if missing.is_empty() {
            ensure(!outdone.is_empty(), Reason::NoChange)?;
            for closing in &outdone {
                returning::stand_in(self.ledger, closing, since.seq).map_err(Halt::Storage)?;
            }
            let closings = outdone.iter().map(|it| it.id).collect();
            let devices = Vec::new();
            return Ok(SealStep::Met { closings, devices }.into_effect(self.id));
        }
        // An entry takes one step, so the host's next one notes these as met.
        missing.extend(outdone);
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

    /// An awaited member could hold the seal by not reporting, so their word is enough to hold it.
    pub(in crate::rules) fn claim(
        &mut self,
        epoch: u32,
        id: EditId,
        closes: Closes,
    ) -> Ruling<Effect, L> {
        let (did, closing) = (self.signer.did, NamedClosing { id, closes });
        let seal = self.seal_of(epoch)?;
        let is_new = seal.claimed.iter().all(|it| it.closing != closing);
        ensure(seal.awaits(&did) && is_new, Reason::NoChange)?;
        if seal.claimed.len() >= limits::MISSING {
            return Err(sealed());
        }
        Ok(SealStep::Claimed { closing }.into_effect(self.id))
    }

    /// Someone who is not awaited may report ahead, as one who cannot watch the seal must. Only an
    /// awaited member can name other devices.
    pub(in crate::rules) fn report(
        &mut self,
        epoch: u32,
        devices: &[PublicKey],
    ) -> Ruling<Effect, L> {
        let (did, key) = (self.signer.did, self.signer.key);
        let is_known = self.signer.known.member.is_some();
        let seal = self.seal_of(epoch)?;
        let may_matter = is_known && !seal.awaited.is_empty();
        ensure(seal.awaits(&did) || may_matter, Reason::NoChange)?;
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

    /// Only a key that the host has warranted may, since the owner may have handed the group over. Earlier
    /// rules also let the owner, by a device that the seal did not [doubt](Seal::doubts).
    pub(in crate::rules) fn end_seal(
        &mut self,
        epoch: u32,
        waive: &Waivers,
        by: Option<&Warrant>,
    ) -> Ruling<Effect, L> {
        let (did, key, number) = (self.signer.did, self.signer.key, self.signer.known.member);
        let heeds_owner = self.rules < doubt::SINCE_RULES;
        let core = self.core()?;
        let is_operator = by
            .zip(core.host)
            .is_some_and(|(warrant, host)| warrant.key == key && warrant.verify(host).is_ok());
        ensure(
            is_operator || heeds_owner && number == Some(core.owner),
            Reason::NotPermitted,
        )?;
        // Devices need vouching for long after the seal has gone.
        let since = lineage(self.ledger).map_err(Halt::Storage)?.latest();
        let frees =
            self.rules >= vouching::SINCE_RULES && since.is_some_and(|it| it.epoch == epoch);
        let seal = self.core()?.seal.clone().filter(|it| it.epoch == epoch);
        let is_doubted = seal.as_ref().is_some_and(|it| it.doubts(did, key));
        ensure(is_operator || !is_doubted, Reason::NotPermitted)?;
        let is_listed = |name| seal.as_ref().is_some_and(|it| it.waits_for(&name));
        let (members, closings) = (
            waive.members.iter().copied(),
            waive.closings.iter().copied(),
        );
        let waive = Waivers {
            members: Vec::from_iter(members.filter(|it| is_listed(Waiver::Member(*it)))),
            closings: Vec::from_iter(closings.filter(|it| is_listed(Waiver::Closing(*it)))),
            devices: waive.devices.clone().filter(|_| frees),
        };
        ensure(
            seal.is_some_and(|it| it.ended.is_none()) || waive != Waivers::default(),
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
