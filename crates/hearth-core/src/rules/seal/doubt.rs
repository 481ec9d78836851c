//! Whose power a seal doubts. A moderator may have been dismissed, and a device revoked, by an edit that is lost.
//!
//! So moderation waits for those who could have done that: its author's root key, and whoever outranks its
//! author. Nobody waits for an equal or a junior, so these waits form no circle, and a device can keep
//! back its own report until its moderation is decided.

use super::passing::sealed;
use crate::Did;
use crate::rules::Ledger;
use crate::rules::decide::{Case, Halt, Ruling};

/// The first version of the rules in which a seal waits for root keys, doubts moderators, and takes no owner's word to end.
pub(super) const SINCE_RULES: u16 = 6;

impl<L: Ledger> Case<'_, L> {
    /// Waits while anyone is awaited who could have taken the signer's power.
    pub(super) fn await_superiors(&mut self) -> Ruling<(), L> {
        let (did, key) = (self.signer.did, self.signer.key);
        let Some(seal) = self.core()?.seal.as_deref() else {
            return Ok(());
        };
        if seal.awaits_root_of(&did) && Did::of(&key) != did {
            return Err(Halt::Doubted);
        }
        let others = seal.awaited.iter().map(|it| it.did).filter(|it| *it != did);
        let (others, more) = (Vec::from_iter(others), seal.more);
        let own = self.rank_of(&did)?.unwrap_or(0);
        for other in others {
            // Whoever is awaited with no role has had one, and may have outranked all but the owner.
            if self.rank_of(&other)?.unwrap_or(u32::MAX - 1) > own {
                return Err(Halt::Doubted);
            }
        }
        // The rest are listed only after this member's report.
        match more && own < u32::MAX {
            true => Err(sealed()),
            false => Ok(()),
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
