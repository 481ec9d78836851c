//! Private channels: each has a log of its own, whose members the host copies from its group.
//!
//! The group's log has the channel, with its name, limits and role, and none of its posts. The channel's log is
//! like a private group's, but members can only write and moderate posts there. Everything else in it is an entry
//! of the host's. After each run in the group, the host makes a [`Survey`] of what that run has changed, and has
//! each channel [follow](Survey::bring_level) it in the same command.
//!
//! Safety: both logs are on one shard, so a command is saved in both or in neither. A member who loses access is
//! therefore out of the channel's log before any later post is in it, and every check of access to a private group
//! holds for the channel as it stands. The channel's entries are worked out by comparing, so it does not matter
//! whether an edit, a returning edit or a sequel made the change.
//!
//! What an edit does to all the holders of a role would have no bound, so that is left as [`arrears`].

pub mod arrears;
pub mod dismissals;
mod following;
pub mod reports;
mod survey;

pub(super) use self::survey::core;
pub use self::survey::{Subject, Survey};
use super::Ledger;
use super::decide::{Case, Halt, Ruling, ensure};
use crate::page::{Awaited, Member};
use crate::{Action, Did, Effect, Entry, PageKey, PublicKey, Reason, Wait, Within, limits};

/// The first version of the rules that has private channels.
pub const SINCE_RULES: u16 = 7;
/// The first in which their logs go by their group's guards, closings and timeouts, and may be in arrears.
pub const JOINED_SINCE_RULES: u16 = 8;

/// How long a text is told to stay away while its log owes removals.
const DELAY_MS: u64 = 200;

/// Someone's row in a `group`, if they read the private log `within` it.
pub(super) fn reader<L: Ledger>(
    group: &mut L,
    within: Within,
    did: &Did,
) -> Result<Option<Member>, L::Error> {
    let Some(number) = group.author(did)?.member else {
        return Ok(None);
    };
    let (row, core) = (survey::row(group, number)?, core(group)?);
    Ok(row.filter(|it| core.lets_read(within, number, it)))
}

/// What a channel's seal waits for: the host's word that its group's seal has gone.
pub(super) fn group_seal(host: PublicKey) -> Awaited {
    let (did, key) = (Did::of(&host), Some(host));
    Awaited { did, key }
}

/// Whether the host may make this entry in a private channel's log, which it founds if it is the first. In a group's
/// log it may only note that there are reports.
///
/// An audit of one log cannot tell whether the group's called for it. So this checks only that it fits the state.
pub fn may_enter<L: Ledger>(ledger: &mut L, entry: &Entry) -> Result<bool, L::Error> {
    if ledger.head() == 0 {
        let is_channels = matches!(
            entry.effect,
            Effect::Found {
                within: Some(_),
                ..
            }
        );
        return Ok(is_channels && entry.is_hosts());
    }
    if entry.note().is_some() {
        return Ok(reports::entry_for(ledger, entry.time_ms)?.as_ref() == Some(entry));
    }
    let core = ledger.page(PageKey::Core)?.core();
    let Some(core) = core.filter(|it| it.within.is_some() && entry.is_hosts()) else {
        return Ok(false);
    };
    let (known, roles) = (core.known, core.roles.len());
    Ok(match entry.effect {
        Effect::Standing {
            member, did, from, ..
        } => match ledger.author(&did)?.member {
            Some(number) => {
                let row = ledger.page(PageKey::member(number))?.member(number);
                number == member && row.map(|it| it.standing) == from
            }
            None => member == known && from.is_none(),
        },
        Effect::AssignRole { member, role, .. } => member < known && usize::from(role) < roles,
        Effect::Timeout { member, .. } | Effect::Owner { member, .. } => member < known,
        Effect::Role { role, .. } => usize::from(role) <= roles.min(limits::ROLES),
        Effect::Channel { channel, .. }
        | Effect::CloseChannel { channel }
        | Effect::LimitChannel { channel, .. } => channel == 0,
        Effect::Name { .. } => true,
        _ => false,
    })
}

impl Action {
    /// Whether it can be saved in a private channel's log. The others are for the channel's group.
    pub fn fits_a_channel(&self) -> bool {
        match self {
            Self::Post { .. }
            | Self::Revise { .. }
            | Self::React { .. }
            | Self::ClearReaction { .. }
            | Self::Hide { .. }
            | Self::Pin { .. }
            | Self::MovePin { .. }
            | Self::Unpin { .. }
            | Self::Retract { .. }
            | Self::Abandon { .. }
            | Self::RevokeKey { .. }
            | Self::Report { .. }
            | Self::Prove { .. } => true,
            Self::Found { .. }
            | Self::SetProfile { .. }
            | Self::HandOver { .. }
            | Self::Join { .. }
            | Self::RequestJoin { .. }
            | Self::Approve { .. }
            | Self::SetDoor { .. }
            | Self::Leave { .. }
            | Self::SetName { .. }
            | Self::CreateInvite { .. }
            | Self::RevokeInvite { .. }
            | Self::CreateChannel { .. }
            | Self::CreatePrivateChannel { .. }
            | Self::RenameChannel { .. }
            | Self::CloseChannel { .. }
            | Self::LimitChannel { .. }
            | Self::CreateRole { .. }
            | Self::ChangeRole { .. }
            | Self::AssignRole { .. }
            | Self::Remove { .. }
            | Self::Ban { .. }
            | Self::BanAndHide { .. }
            | Self::Timeout { .. }
            | Self::GiveReason { .. }
            | Self::Recall { .. }
            | Self::Vouch { .. }
            | Self::Claim { .. }
            | Self::EndSeal { .. } => false,
        }
    }
}

impl<L: Ledger> Case<'_, L> {
    /// Rejects what only a group takes, in a private channel's log, and holds back a text that a former reader could be
    /// given. No proof gets it past this.
    pub(super) fn check_place(&mut self, action: &Action) -> Ruling<(), L> {
        let group = self.signer.around.group.as_ref();
        if group.is_some_and(|it| it.owes_removals) && action.content().is_some() {
            return Err(Halt::Early(Wait::Busy, DELAY_MS));
        }
        if action.fits_a_channel() || self.core()?.within.is_none() {
            return Ok(());
        }
        let is_for_seal = matches!(
            action,
            Action::Recall { .. } | Action::Claim { .. } | Action::Vouch { .. }
        );
        ensure(!is_for_seal, Reason::NoChange)?;
        Err(Reason::NotPermitted.into())
    }
}
