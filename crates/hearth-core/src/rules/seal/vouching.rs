//! Which devices are trusted after a loss.
//!
//! Any device may be a stolen one whose revocation was lost, and its member may stay away for long after the
//! seal has gone. So a device is trusted only as of the epoch for which its root key, which cannot be revoked, has
//! vouched for it. All of a member's devices are trusted if the group first hears of that member by a new edit of
//! theirs, or once the operator waives them.
//!
//! Nodes judge a private group's readers by this record. The rules hold back what an [unvouched](is_unvouched) device
//! writes where it may not read, and its use of any power. That only makes edits wait, so an audit need not know of it.

use serde::{Deserialize, Serialize};

use super::passing::DELAY_MS;
use super::{Lineage, lineage};
use crate::page::SealStep;
use crate::rules::decide::{Case, Halt, Ruling, ensure};
use crate::rules::{Ledger, Memo};
use crate::{Action, Class, Did, Effect, Entry, PublicKey, Reason, Seq, Wait, limits};

/// The first version of the rules in which devices need vouching.
pub const SINCE_RULES: u16 = 7;
/// The first in which that holds for a device's word on a void proof, and for the rest of a profile that it closes.
pub(in crate::rules) const VOUCHERS_SINCE_RULES: u16 = 8;

/// How an edit waits for its device to be vouched for.
pub(in crate::rules) fn unvouched<E>() -> Halt<E> {
    Halt::Early(Wait::Unvouched, DELAY_MS.into())
}

/// Names the epoch as of which every device in the group is trusted. Without it, that is the group's [newest](Lineage::epoch_at),
/// so a loss that earlier rules saw through shuts nobody out.
#[derive(Serialize)]
pub struct AllTrusted;

impl Memo for AllTrusted {
    const KIND: &str = "all trusted";
    type Value = u32;
}

/// Names a member's [`Trusted`] devices.
#[derive(Serialize)]
pub struct TrustedOf(pub Did);

impl Memo for TrustedOf {
    const KIND: &str = "trusted";
    type Value = Trusted;
}

/// The epochs as of which a member's devices are trusted.
#[derive(Default, Serialize, Deserialize)]
pub struct Trusted {
    /// That of them all.
    all: u32,
    /// That of each one that was vouched for, oldest first.
    devices: Vec<(PublicKey, u32)>,
}

impl Trusted {
    /// The devices that are trusted after a loss that began `epoch`, unless all are.
    pub fn only(&self, epoch: u32) -> Option<Vec<PublicKey>> {
        let vouched = self.devices.iter().filter(|it| it.1 >= epoch);
        (self.all < epoch).then(|| vouched.map(|it| it.0).collect())
    }
}

/// Trusts some more of a member's devices as of `epoch`.
fn trust<L: Ledger>(
    ledger: &mut L,
    did: Did,
    devices: &[PublicKey],
    epoch: u32,
) -> Result<(), L::Error> {
    let mut trusted = TrustedOf(did).get(ledger)?.unwrap_or_default();
    let known = trusted.only(epoch).unwrap_or_default();
    for key in devices.iter().filter(|it| !known.contains(it)) {
        trusted.devices.retain(|it| it.0 != *key);
        trusted.devices.push((*key, epoch));
    }
    let excess = (trusted.devices.len()).saturating_sub(2 * limits::REPORTED_DEVICES);
    trusted.devices.drain(..excess);
    TrustedOf(did).put(ledger, &trusted);
    Ok(())
}

/// Whether devices need vouching in a group with this [`AllTrusted`], whose shard has lost nothing since the start of
/// the epoch `whole_since`.
pub fn is_wary(all_trusted: Option<u32>, lineage: &Lineage, whole_since: u32) -> bool {
    all_trusted.unwrap_or(lineage.epoch_at(Seq::MAX)) < whole_since
}

/// Whether such a group may have lost the revocation of a device. Ask a private channel's group, and not its log.
pub fn is_unvouched<L: Ledger>(
    ledger: &mut L,
    (did, key): (Did, PublicKey),
    whole_since: u32,
) -> Result<bool, L::Error> {
    if whole_since <= 1
        || Did::of(&key) == did
        || !is_wary(AllTrusted.get(ledger)?, &lineage(ledger)?, whole_since)
        || ledger.author(&did)?.member.is_none()
    {
        return Ok(false);
    }
    let trusted = TrustedOf(did).get(ledger)?.unwrap_or_default();
    Ok((trusted.only(whole_since)).is_some_and(|it| !it.contains(&key)))
}

/// A seal is about to begin, so trust stays with the epoch that the group had reached.
pub(super) fn begin<L: Ledger>(
    ledger: &mut L,
    lineage: &Lineage,
    epoch: u32,
    rules: u16,
) -> Result<(), L::Error> {
    if rules >= SINCE_RULES && AllTrusted.get(ledger)?.is_none() {
        // A group that seemed to be founded in this epoch has proved to be older.
        let reached = Some(lineage.epoch_at(Seq::MAX)).filter(|it| *it < epoch);
        AllTrusted.put(ledger, &reached.unwrap_or(1));
    }
    Ok(())
}

/// Remembers whom an entry trusts. `is_new` says that its edit was not taken back after a loss.
pub(in crate::rules) fn note<L: Ledger>(
    ledger: &mut L,
    entry: &Entry,
    is_new: bool,
    rules: u16,
) -> Result<(), L::Error> {
    let members = match (&entry.effect, entry.seal_step()) {
        _ if rules < SINCE_RULES => return Ok(()),
        (_, Some(&SealStep::Vouched { epoch, ref devices })) => {
            return trust(ledger, entry.author, devices, epoch);
        }
        (_, Some(SealStep::Ended { waive })) => match &waive.devices {
            Some(members) => members,
            None => return Ok(()),
        },
        // A later join would not do, since a stolen device could leave first.
        (
            Effect::Standing {
                did, from: None, ..
            },
            _,
        ) if is_new && *did == entry.author => std::slice::from_ref(did),
        _ => return Ok(()),
    };
    let Some(since) = lineage(ledger)?.latest() else {
        return Ok(());
    };
    if members.is_empty() {
        AllTrusted.put(ledger, &since.epoch);
    }
    for &did in members {
        let (all, devices) = (since.epoch, Vec::new());
        TrustedOf(did).put(ledger, &Trusted { all, devices });
    }
    Ok(())
}

impl<L: Ledger> Case<'_, L> {
    /// Holds back a new edit that would be saved, if its device may be a stolen one.
    ///
    /// What only takes away must pass, or a text or a reader would stay. So must a join, since only a member can vouch.
    pub(in crate::rules) fn await_vouching(&mut self, action: &Action) -> Ruling<(), L> {
        if !self.signer.around.is_unvouched {
            return Ok(());
        }
        let (id, rules, core) = (self.id, self.rules, self.core()?);
        let old = &core.profile;
        let rewrites = rules >= VOUCHERS_SINCE_RULES
            && (action.profile_after(old))
                .is_some_and(|new| (&new.name, &new.about) != (&old.name, &old.about));
        let is_missing = (core.seal.iter().flat_map(|it| &it.missing)).any(|it| it.id == id);
        let needs_no_power = matches!(
            action,
            Action::Post { .. }
                | Action::Revise { .. }
                | Action::React { .. }
                | Action::SetName { .. }
        );
        let passes = is_missing
            || needs_no_power && core.is_public()
            || action.class() == Class::Withdrawal
            || matches!(action, Action::Join { .. } | Action::RequestJoin {})
            || self.is_report(action)?
            || !rewrites && self.tightens(action)?;
        match passes {
            true => Ok(()),
            false => Err(unvouched()),
        }
    }

    /// The run has been checked to hold the root key's signature, so any device may bring it.
    ///
    /// A word that is no news is the root key's report, if a device that it names brings it. So a member who has that key
    /// only while they type their phrase need not have it when the seal comes to want it.
    pub(in crate::rules) fn vouch(&mut self, epoch: u32, keys: &[PublicKey]) -> Ruling<Effect, L> {
        ensure(self.rules >= SINCE_RULES, Reason::NotPermitted)?;
        let (did, key, is_active) = (self.signer.did, self.signer.key, self.is_active()?);
        let since = lineage(self.ledger).map_err(Halt::Storage)?.latest();
        let trusted = TrustedOf(did).get(self.ledger).map_err(Halt::Storage)?;
        let known = trusted.unwrap_or_default().only(epoch);
        // Someone who is out needs a trusted device for their own texts. They can name only that, and only so many.
        let has_room = known
            .as_ref()
            .is_some_and(|it| it.len() < limits::REPORTED_DEVICES);
        let is_heard =
            self.rules >= VOUCHERS_SINCE_RULES && self.signer.known.member.is_some() && has_room;
        let mut devices = keys.to_vec();
        devices.retain(|it| is_active || is_heard && *it == key);
        if since.is_some_and(|it| (2..=it.epoch).contains(&epoch))
            && known.is_some_and(|known| devices.iter().any(|it| !known.contains(it)))
        {
            return Ok(SealStep::Vouched { epoch, devices }.into_effect(self.id));
        }
        let may_report = self.rules >= VOUCHERS_SINCE_RULES && keys.contains(&key);
        let is_awaited = (self.core()?.seal.as_ref()).is_some_and(|it| it.awaits_root_of(&did));
        match did.root_key() {
            Ok(root) if may_report && is_awaited => self.report(root, epoch, &[key]),
            _ if is_active => Err(Reason::NoChange.into()),
            _ => Err(Reason::NotMember.into()),
        }
    }
}
