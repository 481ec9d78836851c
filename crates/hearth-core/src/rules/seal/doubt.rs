//! Whose power a seal doubts. A moderator may have been dismissed, and a device revoked, by an edit that is lost.
//!
//! So moderation waits for those who could have done that: its author's root key, and whoever outranks its
//! author. Nobody waits for an equal or a junior, so these waits form no circle, and a device can keep
//! back its own report until its moderation is decided. Nodes hold the readers of a private group to the same test.

use super::passing::sealed;
use crate::page::{Seal, SealStep};
use crate::rules::Ledger;
use crate::rules::decide::{Case, Halt, Ruling};
use crate::{Did, Effect, Entry, PublicKey};

/// The first version of the rules in which a seal waits for root keys, doubts moderators, and takes no owner's word to end.
pub(super) const SINCE_RULES: u16 = 6;

/// Why a seal doubts a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// It awaits the member's root key, or someone who outranks them.
    Awaited,
    /// It awaits more than it lists, and any of those may outrank them.
    Unlisted,
}

impl Seal {
    /// Whether anyone is awaited who could have taken the power of `did`, or of their device `key`. `rank_of` gives
    /// the rank of the owner, or of someone who has a role.
    pub fn doubt_of<E>(
        &self,
        did: Did,
        key: PublicKey,
        mut rank_of: impl FnMut(&Did) -> Result<Option<u32>, E>,
    ) -> Result<Option<Doubt>, E> {
        if self.awaits_root_of(&did) && Did::of(&key) != did {
            return Ok(Some(Doubt::Awaited));
        }
        let own = rank_of(&did)?.unwrap_or(0);
        for other in self.awaited.iter().filter(|it| it.did != did) {
            // Whoever is awaited with no role has had one, and may have outranked all but the owner.
            if rank_of(&other.did)?.unwrap_or(u32::MAX - 1) > own {
                return Ok(Some(Doubt::Awaited));
            }
        }
        Ok((self.more && own < u32::MAX).then_some(Doubt::Unlisted))
    }
}

impl Entry {
    /// Whether a seal may doubt someone after this entry whom it did not before.
    pub fn may_raise_doubt(&self) -> bool {
        matches!(self.seal_step(), Some(SealStep::Waits { .. }))
            || matches!(
                self.effect,
                Effect::Owner { .. } | Effect::AssignRole { .. } | Effect::Role { .. }
            )
    }
}

impl<L: Ledger> Case<'_, L> {
    /// Waits while anyone is awaited who could have taken the signer's power.
    pub(super) fn await_superiors(&mut self) -> Ruling<(), L> {
        let (did, key) = (self.signer.did, self.signer.key);
        let Some(seal) = self.core()?.seal.clone() else {
            return Ok(());
        };
        match seal.doubt_of(did, key, |it| self.rank_of(it))? {
            Some(Doubt::Awaited) => Err(Halt::Doubted),
            // The rest are listed only after this member's report.
            Some(Doubt::Unlisted) => Err(sealed()),
            None => Ok(()),
        }
    }

    /// The rank of the owner, or of someone who has a role.
    fn rank_of(&mut self, did: &Did) -> Ruling<Option<u32>, L> {
        let Some(number) = self.number_of(did)? else {
            return Ok(None);
        };
        let roles = self.member(number)?.roles.clone();
        let rank = self.core()?.rank(number, &roles);
        Ok((rank > 0).then_some(rank))
    }
}
