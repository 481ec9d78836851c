//! Texts that were written behind a ban, a removal, a change to private or a shutting of the door that then failed.
//!
//! Their author meant them for fewer readers. So the sender names those edits as the texts'
//! [guards](crate::Conditions::guards), and a text is rejected if such a reader is in when its turn comes.
//!
//! The host goes by its own memo of the author's failures. Like a [note](super::turns), it can only count against an edit.
//!
//! A private log's texts are guarded by edits in its group's log, since only those can put its readers out.

use serde::{Deserialize, Serialize};

use super::decide::{Case, Halt, Ruling};
use super::returning::twins;
use super::{Decided, Ledger, Memo, private};
use crate::page::Readership;
use crate::{Action, Did, EditId, Permission, Reason, Rejection, Standing, Within};

/// Whom an edit is meant to keep from reading what its author writes next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exclusion {
    /// Strangers, by a profile that is not public.
    Strangers,
    /// Someone who is to be banned.
    Banned(Did),
    /// A member who is to be removed.
    Removed(Did),
    /// Strangers and those who would join unasked, by a profile that is neither public nor open.
    Uninvited,
    /// Those who would join unasked, by a door that needs approval.
    Unapproved,
    /// A member who is to lose this role. Only private logs keep them out.
    Dismissed(Did, EditId),
    /// The holders of a role that is not to hide posts. Only the log of reports keeps them out.
    Demoted(EditId),
}

/// The first version of the rules in which the door guards texts.
const DOOR_SINCE_RULES: u16 = 6;

impl Exclusion {
    /// Whom this action shuts out, if anyone.
    pub fn of(action: &Action) -> Option<Self> {
        match *action {
            Action::SetProfile { ref profile, .. } if !profile.public => match profile.open {
                true => Some(Self::Strangers),
                false => Some(Self::Uninvited),
            },
            Action::SetDoor {
                approval: Some(true),
                ..
            } => Some(Self::Unapproved),
            Action::Ban { member, on: true } | Action::BanAndHide { member } => {
                Some(Self::Banned(member))
            }
            Action::Remove { member } => Some(Self::Removed(member)),
            Action::Found { .. }
            | Action::SetProfile { .. }
            | Action::HandOver { .. }
            | Action::Join { .. }
            | Action::RequestJoin { .. }
            | Action::Approve { .. }
            | Action::SetDoor { .. }
            | Action::Leave { .. }
            | Action::SetName { .. }
            | Action::GiveReason { .. }
            | Action::CreateInvite { .. }
            | Action::RevokeInvite { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::RenameChannel { .. }
            | Action::CloseChannel { .. }
            | Action::LimitChannel { .. }
            | Action::CreateRole { .. }
            | Action::ChangeRole { .. }
            | Action::AssignRole { .. }
            | Action::Pin { .. }
            | Action::MovePin { .. }
            | Action::Unpin { .. }
            | Action::Hide { .. }
            | Action::Ban { .. }
            | Action::Timeout { .. }
            | Action::Post { .. }
            | Action::Revise { .. }
            | Action::React { .. }
            | Action::ClearReaction { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::EndSeal { .. }
            | Action::Prove { .. } => None,
        }
    }

    /// Whom this action shuts out of a group's private logs, if anyone.
    pub fn of_private_logs(action: &Action) -> Option<Self> {
        if let Action::AssignRole { role, member, on } = *action {
            return (!on).then_some(Self::Dismissed(member, role));
        }
        if let Action::ChangeRole { role, spec, .. } = action {
            return (!spec.permissions.contains(&Permission::Hide)).then_some(Self::Demoted(*role));
        }
        Self::of(action).filter(|it| matches!(it, Self::Banned(_) | Self::Removed(_)))
    }

    /// Whether its edit makes the group private, or keeps it so.
    pub fn is_private(self) -> bool {
        matches!(self, Self::Strangers | Self::Uninvited)
    }

    /// Whether this rejection may leave a reader in against the author's will. Someone who is banned
    /// already, or is no member to remove, is out anyway. But a [resend](crate::Edit::first_sending)
    /// changes nothing even if its earlier copy has been undone since.
    pub fn fails_by(why: Rejection, is_resend: bool) -> bool {
        match why.reason {
            Reason::Abandoned | Reason::NoSuchMember => false,
            Reason::NoChange => is_resend,
            _ => true,
        }
    }
}

/// Names whom an author's edit has failed to shut out.
#[derive(Serialize)]
struct Failed(Did, EditId);

impl Memo for Failed {
    const KIND: &str = "failed exclusion";
    type Value = Exclusion;
}

/// Takes note of a rejection.
pub(super) fn note(
    ledger: &mut impl Ledger,
    (author, id): (Did, EditId),
    action: &Action,
    why: Rejection,
    is_resend: bool,
    rules: u16,
) {
    let whom = match Exclusion::of(action) {
        Some(Exclusion::Uninvited) if rules < DOOR_SINCE_RULES => Some(Exclusion::Strangers),
        Some(Exclusion::Unapproved) if rules < DOOR_SINCE_RULES => None,
        None if rules >= private::JOINED_SINCE_RULES => Exclusion::of_private_logs(action),
        whom => whom,
    };
    if let Some(whom) = whom.filter(|_| Exclusion::fails_by(why, is_resend)) {
        Failed(author, id).put(ledger, &whom);
    }
}

/// Whether an author's edit in a `group` has failed to shut out someone who reads the private log `within` it, if that
/// can be told.
pub(super) fn has_failed_for<L: Ledger>(
    group: &mut L,
    within: Within,
    (author, guard): (Did, EditId),
) -> Result<Option<bool>, L::Error> {
    let why = match group.decided(&guard)? {
        Some(Decided::Rejected(why)) => why,
        other => return Ok(other.map(|_| false)),
    };
    let opens =
        |group: &mut L, role| {
            let role = twins::resolve(group, role)?;
            let core = private::core(group)?;
            let readers = core.readership(within);
            let both = core.role(&role).zip(readers);
            Ok(both.and_then(|((role, _), it)| {
                core.roles_of(it).contains(&role).then_some((role, it))
            }))
        };
    Ok(Some(match Failed(author, guard).get(group)? {
        Some(Exclusion::Banned(did) | Exclusion::Removed(did)) => {
            private::reader(group, within, &did)?.is_some()
        }
        Some(Exclusion::Dismissed(did, role)) => {
            let both = opens(group, role)?.zip(private::reader(group, within, &did)?);
            both.is_some_and(|((role, _), row)| row.roles.contains(&role))
        }
        Some(Exclusion::Demoted(role)) => {
            matches!(opens(group, role)?, Some((_, Readership::Moderators)))
        }
        Some(Exclusion::Strangers | Exclusion::Uninvited | Exclusion::Unapproved) => false,
        None if Exclusion::fails_by(why, false) => return Ok(None),
        None => false,
    }))
}

impl<L: Ledger> Case<'_, L> {
    /// Whether a text would gain a reader by the failure of this guard. It waits for as long as that
    /// cannot be told, which is for good if earlier rules rejected the guard.
    pub(super) fn has_failed(&mut self, guard: EditId) -> Ruling<bool, L> {
        let mut judged = self.signer.around.group.iter().flat_map(|it| &it.guards);
        if let Some(&(_, has_failed)) = judged.find(|it| it.0 == guard) {
            return Ok(has_failed);
        }
        let why = match self.decided(&guard)? {
            Some(Decided::Rejected(why)) => why,
            Some(Decided::Saved { .. }) => return Ok(false),
            None => return Err(Halt::Waiting(Some(guard))),
        };
        let failed = Failed(self.signer.did, guard).get(self.ledger);
        let core = self.core()?;
        let (is_public, is_ajar) = (
            core.profile.public,
            core.profile.open && !core.door.approval,
        );
        match failed.map_err(Halt::Storage)? {
            Some(Exclusion::Strangers) => Ok(is_public),
            Some(Exclusion::Uninvited) => Ok(is_public || is_ajar),
            // Nobody is kept from reading a public group.
            Some(_) if is_public => Ok(false),
            Some(Exclusion::Unapproved) => Ok(is_ajar),
            // Someone who is neither in nor banned could still join.
            Some(Exclusion::Banned(did)) => Ok(!self.stands_as(&did, Standing::Banned)?),
            Some(Exclusion::Removed(did)) => self.stands_as(&did, Standing::Active),
            None if Exclusion::fails_by(why, false) => Err(Halt::Waiting(Some(guard))),
            Some(Exclusion::Dismissed(..) | Exclusion::Demoted(_)) | None => Ok(false),
        }
    }

    fn stands_as(&mut self, did: &Did, standing: Standing) -> Ruling<bool, L> {
        match self.number_of(did)? {
            Some(number) => Ok(self.member(number)?.standing == standing),
            None => Ok(false),
        }
    }
}
