//! Getting into a group: joining, asking to, and being approved.

use super::Ledger;
use super::decide::{Case, Halt, Names, Ruling, ensure};
use crate::page::Door;
use crate::{Did, Effect, Invitation, MemberNo, Permission, Reason, Standing, Wait, limits};

/// How long a request is told to stay away while the list of requests is full.
const FULL_DELAY_MS: u64 = 60_000;

impl<L: Ledger> Case<'_, L> {
    pub(super) fn join(
        &mut self,
        invitation: Option<&Invitation>,
        names: Result<Names, Reason>,
    ) -> Ruling<Effect, L> {
        self.may_become(Standing::Active)?;
        names?;
        let core = self.core()?;
        let mut invite = None;
        if core.door.approval || !core.profile.open {
            let given = invitation.ok_or(match core.door.approval {
                true => Reason::ApprovalRequired.into(),
                false => Reason::InviteRequired.into(),
            });
            invite = match given.and_then(|it| self.honour(it).map(|()| it.invite)) {
                Err(Halt::Rejected(_)) if self.is_welcome(self.id)? => None,
                other => Some(other?),
            };
        }
        self.wait_until(Door::opens_ms)?;
        let did = self.signer.did;
        self.stand(&did, Standing::Active, invite)
    }

    pub(super) fn request_join(&mut self) -> Ruling<Effect, L> {
        self.may_become(Standing::Requested)?;
        let now_ms = self.now_ms;
        ensure(self.core()?.door.approval, Reason::NotPermitted)?;
        self.wait_until(|door| match door.requests.len() < limits::REQUESTS {
            true => door.opens_ms(),
            false => now_ms + FULL_DELAY_MS,
        })?;
        let did = self.signer.did;
        self.stand(&did, Standing::Requested, None)
    }

    pub(super) fn approve(&mut self, actor: MemberNo, did: &Did, on: bool) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Invite)?;
        self.standing_as(did, Standing::Requested)?;
        self.stand(
            did,
            if on {
                Standing::Active
            } else {
                Standing::Removed
            },
            None,
        )
    }

    pub(super) fn set_door(
        &mut self,
        actor: MemberNo,
        approval: Option<bool>,
        joins_per_minute: Option<u16>,
    ) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Profile)?;
        let old = &self.core()?.door;
        let approval = approval.unwrap_or(old.approval);
        let joins_per_minute = joins_per_minute.unwrap_or(old.joins_per_minute);
        let changes = (approval, joins_per_minute) != (old.approval, old.joins_per_minute);
        ensure(changes, Reason::NoChange)?;
        Ok(Effect::Door {
            approval,
            joins_per_minute,
        })
    }

    /// Rejects an author who is banned, is in already, or stands as `to` already.
    fn may_become(&mut self, to: Standing) -> Ruling<(), L> {
        let Some(number) = self.signer.known.member else {
            return Ok(());
        };
        let member = self.member(number)?;
        match member.standing {
            Standing::Banned => Err(Reason::Banned.by(member.since).into()),
            now if now == to || now == Standing::Active => {
                Err(Reason::NoChange.by(member.since).into())
            }
            _ => Ok(()),
        }
    }

    /// Puts the edit off until the time that `opens_ms` gives. Waiting stores nothing, so a raid
    /// cannot fill the table of verdicts. Each edit is told up to a second more, by its id, so that a
    /// crowd does not return at once.
    fn wait_until(&mut self, opens_ms: impl FnOnce(&Door) -> u64) -> Ruling<(), L> {
        let spread_ms = u64::from(self.id.0[27]) * 4;
        match opens_ms(&self.core()?.door).saturating_sub(self.now_ms) {
            0 => Ok(()),
            early_ms => Err(Halt::Early(Wait::JoinLimit, early_ms + spread_ms)),
        }
    }
}
