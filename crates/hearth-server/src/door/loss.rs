//! Whom a loss keeps from reading a private group. Any ban or revocation may be among the lost entries.
//!
//! - Until its seal has ended, the group is read only by those whom that no longer
//!   [doubts](hearth_core::page::Seal::doubt_of). Before it has begun, that leaves the owner's root key.
//! - Then and afterwards, it is read only by a root key, or a device that is [trusted](TrustedOf) since the loss.

use std::sync::Arc;

use hearth_core::page::{Core, Member};
use hearth_core::rules::seal::vouching::{self, AllTrusted, TrustedOf};
use hearth_core::rules::seal::{Lineage, LineageOf};
use hearth_core::wire::Problem;
use hearth_core::{Did, Page, PageKey, PublicKey, Seq, Standing};
use hearth_replica::machine::GroupReader;

use super::access::unreadable;
use super::rule::awaits_losses;

/// A group's core, and what its shard's last loss leaves in doubt.
pub(super) struct Loss<'a> {
    group: &'a GroupReader,
    /// The epoch since whose start the shard has lost nothing.
    epoch: u32,
    lineage: Lineage,
    core: Arc<Page>,
    /// Whether devices need vouching.
    is_wary: bool,
}

impl<'a> Loss<'a> {
    /// Reads nothing but the core, unless the shard has lost entries.
    pub(super) fn of(group: &'a GroupReader, epoch: u32) -> Result<Self, Problem> {
        let (mut lineage, mut is_wary) = (Lineage::default(), false);
        // In this order, or a seal that began in between would pass for one that is over.
        if epoch > 1 {
            lineage = (group.memo(&LineageOf).map_err(unreadable)?).unwrap_or_default();
            let trusted = group.memo(&AllTrusted).map_err(unreadable)?;
            is_wary = vouching::is_wary(trusted, &lineage, epoch);
        }
        let (_, mut pages) = group.pages(&[PageKey::Core]).map_err(unreadable)?;
        let core = pages.remove(0);
        // Devices are vouched for in a private channel's group, and not in its log.
        is_wary &= core.core().is_none_or(|it| it.within.is_none());
        Ok(Self {
            group,
            epoch,
            lineage,
            core,
            is_wary,
        })
    }

    /// The group of the private channel whose log this is, and the epoch to judge that by.
    pub(super) fn enclosing(&self) -> Result<Option<(GroupReader, u32)>, Problem> {
        let within = self.core().and_then(|it| it.within);
        let group = within.map(|it| self.group.sibling(it.group)).transpose();
        Ok(group.map_err(unreadable)?.map(|it| (it, self.epoch)))
    }

    /// Whether this is a group's log of reports.
    pub(super) fn is_of_reports(&self) -> bool {
        (self.core().and_then(|it| it.within)).is_some_and(|it| it.is_reports())
    }

    pub(super) fn core(&self) -> Option<&Core> {
        self.core.core()
    }

    /// Whether no seal has seen the loss through yet.
    pub(super) fn is_sealed(&self) -> bool {
        let seal = self.core().and_then(|it| it.seal.as_deref());
        awaits_losses(&self.lineage, seal, self.epoch)
    }

    /// Whether a member's devices need vouching. If they have gone since the loss, that may have been a thief's doing.
    pub(super) fn hears_vouch_of(&self, row: &Member) -> bool {
        row.standing == Standing::Active || self.lineage.epoch_at(row.since) >= self.epoch
    }

    /// The epoch as of which devices need vouching, if they do.
    pub(super) fn wary_since(&self) -> Option<u32> {
        self.is_wary.then_some(self.epoch)
    }

    /// Whether someone who could have shut out this device or its member is still to report.
    pub(super) fn doubts(&self, did: Did, key: PublicKey) -> Result<bool, Problem> {
        let has_begun = self.lineage.epoch_at(Seq::MAX) >= self.epoch;
        match self.core().and_then(|it| it.seal.as_deref()) {
            _ if !self.is_sealed() => Ok(false),
            Some(seal) if has_begun => {
                Ok(seal.doubt_of(did, key, |it| self.rank_of(it))?.is_some())
            }
            _ => Ok(Did::of(&key) != did || self.rank_of(&did)? != Some(u32::MAX)),
        }
    }

    /// A member's devices that are vouched for, if the others may not read.
    pub(super) fn vouched(&self, did: Did) -> Result<Option<Vec<PublicKey>>, Problem> {
        if !self.is_wary {
            return Ok(None);
        }
        let trusted = self.group.memo(&TrustedOf(did)).map_err(unreadable)?;
        Ok(trusted.unwrap_or_default().only(self.epoch))
    }

    /// The rank of the owner, or of someone who has a role.
    pub(super) fn rank_of(&self, did: &Did) -> Result<Option<u32>, Problem> {
        let Some(number) = self.group.member(did).map_err(unreadable)? else {
            return Ok(None);
        };
        let (_, pages) = (self.group.pages(&[PageKey::member(number)])).map_err(unreadable)?;
        let both = (pages.first().and_then(|it| it.member(number))).zip(self.core());
        let rank = both.map(|(row, core)| core.rank(number, &row.roles));
        Ok(rank.filter(|it| *it > 0))
    }
}
