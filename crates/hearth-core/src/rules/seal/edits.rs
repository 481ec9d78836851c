//! What members and the operator ask of a seal. None of it waits for another edit.

use super::passing::sealed;
use super::{Reported, Waived, doubt, is_unlisted, lineage, state, vouching};
use crate::page::{Awaited, Seal, SealStep, Waiver, Waivers};
use crate::rules::decide::{Case, Halt, Ruling, ensure};
use crate::rules::{Decided, Ledger, Memo, returning};
use crate::{
    Closes, Closings, EditId, Effect, NamedClosing, Place, PublicKey, Reason, Signed, Warrant,
    limits,
};

/// The closings in the host's `word` that are neither saved, waived nor listed: those that are missing, and those that
/// have been met `since` the loss.
pub(super) fn sort_recalled<L: Ledger>(
    ledger: &mut L,
    word: &Signed<Closings>,
    since: Place,
) -> Result<(Vec<NamedClosing>, Vec<NamedClosing>), L::Error> {
    let (mut missing, mut outdone) = (Vec::new(), Vec::new());
    for closing in word.unverified().map_or(Vec::new(), |it| it.closings) {
        if Waived::Closing(closing.id).get(ledger)?.is_some()
            || state(ledger)?.is_some_and(|it| it.missing.contains(&closing))
            || matches!(ledger.decided(&closing.id)?, Some(Decided::Saved { .. }))
        {
            continue;
        }
        match returning::is_met(ledger, &closing, since.seq)? {
            true => outdone.push(closing),
            false => missing.push(closing),
        }
    }
    Ok((missing, outdone))
}

/// The step that has the seal wait for the `missing` closings too, if it has room for them.
pub(super) fn waits_for<L: Ledger>(
    ledger: &mut L,
    since: Place,
    missing: Vec<NamedClosing>,
) -> Result<Option<SealStep>, L::Error> {
    let (listed, more) = state(ledger)?.map_or((0, false), |it| (it.missing.len(), it.more));
    let has_room = listed + missing.len() <= limits::MISSING;
    Ok(has_room.then_some(SealStep::Waits {
        epoch: since.epoch,
        after: since.seq,
        awaited: Vec::new(),
        more,
        missing,
    }))
}

impl<L: Ledger> Case<'_, L> {
    /// Has the seal wait for those of the closings that are missing. The node that took the edit has
    /// checked the host's signature on them, so it does not matter who its author is.
    pub(in crate::rules) fn recall(&mut self, word: &Signed<Closings>) -> Ruling<Effect, L> {
        let lineage = lineage(self.ledger).map_err(Halt::Storage)?;
        let since = lineage.latest().ok_or(Reason::NoChange)?;
        let sorted = sort_recalled(self.ledger, word, since);
        let (mut missing, outdone) = sorted.map_err(Halt::Storage)?;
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
        let step = waits_for(self.ledger, since, missing).map_err(Halt::Storage)?;
        Ok(step.ok_or_else(sealed)?.into_effect(self.id))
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
    /// awaited member can name other devices than `key`, whose report this is.
    pub(in crate::rules) fn report(
        &mut self,
        key: PublicKey,
        epoch: u32,
        devices: &[PublicKey],
    ) -> Ruling<Effect, L> {
        let did = self.signer.did;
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
