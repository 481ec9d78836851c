//! The values that edits give to things, and which of two is stricter.

use serde::{Deserialize, Serialize};

use crate::rules::returning::trail::Subject;
use crate::rules::{Decided, Ledger, Made};
use crate::{Action, Closes, Did, EditId, PageKey, Profile, RoleSpec, Standing, text};

/// What an edit sets a [`Subject`] to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::rules::returning) enum Value {
    /// With whether their posts are hidden.
    Standing(Standing, bool),
    /// Whether a post is hidden, a door needs approval, a channel is read-only or a role is withheld.
    Forbids(bool),
    /// The seconds of a slow mode.
    Slow(u16),
    /// The end of a timeout.
    Until(u64),
    Joins(u16),
    Name(String),
    Owner(Did),
    Profile(Profile),
    /// That the profile is private, and whether it may be open. A closing tells no more, and an edit that only
    /// shuts sets no more. It narrows the other values, and replaces none.
    Private(bool),
    Role(RoleSpec),
    /// In the list with this spelling, below this post.
    Pinned(String, Option<EditId>),
    Unpinned(String),
}

/// How far a standing keeps someone out against their will.
pub(in crate::rules::returning) fn severity(standing: Option<Standing>, hides: bool) -> u8 {
    match standing {
        Some(Standing::Banned) => 2 + u8::from(hides),
        Some(Standing::Removed) => 1,
        _ => 0,
    }
}

impl Value {
    /// What an action gives to each of [`Subject::all_of`]. `end` says when a timeout ends.
    pub(super) fn all_of(
        action: &Action,
        end: impl FnOnce(u64, Option<u64>) -> u64,
    ) -> [Option<Self>; 2] {
        let stands = |to| Self::Standing(to, false);
        let only = match *action {
            Action::SetDoor {
                approval,
                joins_per_minute,
                ..
            } => {
                return [
                    approval.map(Self::Forbids),
                    joins_per_minute.map(Self::Joins),
                ];
            }
            Action::LimitChannel {
                read_only, slow, ..
            } => return [read_only.map(Self::Forbids), slow.map(Self::Slow)],
            Action::SetProfile {
                ref profile,
                shuts: true,
                ..
            } => Self::Private(profile.open),
            Action::SetProfile { ref profile, .. } => Self::Profile(profile.clone()),
            Action::HandOver { member } => Self::Owner(member),
            Action::Join { .. } | Action::Approve { on: true, .. } => stands(Standing::Active),
            Action::RequestJoin {} => stands(Standing::Requested),
            Action::Leave {} | Action::Ban { on: false, .. } => stands(Standing::Left),
            Action::Approve { .. } | Action::Remove { .. } => stands(Standing::Removed),
            Action::Ban { .. } => stands(Standing::Banned),
            Action::BanAndHide { .. } => Self::Standing(Standing::Banned, true),
            Action::Timeout { until, lasts, .. } => Self::Until(end(until, lasts)),
            Action::SetName { ref name } | Action::RenameChannel { ref name, .. } => {
                Self::Name(name.clone())
            }
            Action::AssignRole { on, .. } => Self::Forbids(!on),
            Action::ChangeRole { ref spec, .. } => Self::Role(spec.clone()),
            Action::Hide { on, .. } => Self::Forbids(on),
            Action::Pin {
                ref list, below, ..
            }
            | Action::MovePin {
                ref list, below, ..
            } => Self::Pinned(list.clone(), below),
            Action::Unpin { ref list, .. } => Self::Unpinned(list.clone()),
            Action::Found { .. }
            | Action::CreateInvite { .. }
            | Action::RevokeInvite { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::CloseChannel { .. }
            | Action::CreateRole { .. }
            | Action::GiveReason { .. }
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
            | Action::Prove { .. } => return [None, None],
        };
        [Some(only), None]
    }

    /// What a closing sets, if that can be set back.
    pub(in crate::rules::returning) fn of_closing(closes: Closes) -> Option<(Subject, Self)> {
        match closes {
            Closes::Standing { did, to } => {
                Some((Subject::Standing(did), Self::Standing(to, false)))
            }
            Closes::Profile { open } => Some((Subject::Profile, Self::Private(open))),
            Closes::Door {} => Some((Subject::Approval, Self::Forbids(true))),
            Closes::Holding { did, role } => {
                Some((Subject::Holding(role, did), Self::Forbids(true)))
            }
            Closes::Invite { .. } | Closes::Key { .. } | Closes::Hiding { .. } => None,
        }
    }

    /// The value that the pages show, if the thing is there.
    #[expect(clippy::expect_used, reason = "the core's key holds the core")]
    pub(in crate::rules::returning) fn present<L: Ledger>(
        ledger: &mut L,
        subject: &Subject,
    ) -> Result<Option<Self>, L::Error> {
        let (mut member, mut is_hidden) = (None, None);
        match *subject {
            Subject::Standing(did) | Subject::Timeout(did) | Subject::Holding(_, did) => {
                if let Some(number) = ledger.author(&did)?.member {
                    member = ledger
                        .page(PageKey::member(number))?
                        .member(number)
                        .cloned();
                }
            }
            Subject::Owner => {
                let owner = ledger.page(PageKey::Core)?.core().map_or(0, |it| it.owner);
                member = ledger.page(PageKey::member(owner))?.member(owner).cloned();
            }
            Subject::Name(did) => {
                let name = ledger.page(PageKey::names(&did))?.name(&did);
                return Ok(Some(Self::Name(name.unwrap_or_default().into())));
            }
            Subject::Hiding(post) => {
                if let Some(Decided::Saved {
                    made: Made::Post(at, _),
                    ..
                }) = ledger.decided(&post)?
                {
                    let mark = ledger.page(PageKey::marks(at))?.mark(at);
                    is_hidden = Some(mark.is_some_and(|it| it.hidden.is_some()));
                }
            }
            _ => {}
        }
        let core = ledger.page(PageKey::Core)?.core();
        let core = core.expect("the core's key holds the core");
        let channel = |id| core.channel(id).map(|(_, it)| it);
        Ok(match subject {
            Subject::Profile => Some(Self::Profile(core.profile.clone())),
            Subject::Owner => member.map(|it| Self::Owner(it.did)),
            Subject::Approval => Some(Self::Forbids(core.door.approval)),
            Subject::JoinLimit => Some(Self::Joins(core.door.joins_per_minute)),
            Subject::Standing(did) => {
                member.map(|it| Self::Standing(it.standing, core.hides(did).is_some()))
            }
            Subject::Timeout(_) => {
                member.map(|it| Self::Until(it.timeout.map_or(0, |it| it.until_ms)))
            }
            Subject::Holding(id, _) => (member.zip(core.role(id)))
                .map(|(member, (role, _))| Self::Forbids(!member.roles.contains(&role))),
            Subject::Version(id) => (channel(id).map(|it| Self::Name(it.name.clone())))
                .or_else(|| core.role(id).map(|(_, it)| Self::Role(it.spec.clone()))),
            Subject::ReadOnly(id) => channel(id).map(|it| Self::Forbids(it.read_only.is_some())),
            Subject::Slow(id) => channel(id).map(|it| Self::Slow(it.slow)),
            Subject::Hiding(_) => is_hidden.map(Self::Forbids),
            Subject::Pin(list, post) => core.list_like(list, text::same).map(|list| {
                match list.pinned().any(|it| it.post == *post) {
                    true => Self::Pinned(list.name.clone(), None),
                    false => Self::Unpinned(list.name.clone()),
                }
            }),
            Subject::Name(_) | Subject::Reaction(..) | Subject::Clearing(..) => None,
        })
    }

    /// Whether a profile is public, and whether it is open.
    pub(in crate::rules::returning) fn openness(&self) -> Option<(bool, bool)> {
        match *self {
            Self::Profile(ref it) => Some((it.public, it.open)),
            Self::Private(open) => Some((false, open)),
            _ => None,
        }
    }

    /// Whether it forbids all that `other` does, and more.
    pub(in crate::rules::returning) fn is_stricter(&self, other: &Self) -> bool {
        match (self, other) {
            (&Self::Standing(ours, hides), &Self::Standing(theirs, hid)) => {
                severity(Some(ours), hides) > severity(Some(theirs), hid)
            }
            (Self::Forbids(ours), Self::Forbids(theirs)) => ours > theirs,
            (Self::Slow(ours), Self::Slow(theirs)) => ours > theirs,
            (Self::Until(ours), Self::Until(theirs)) => ours > theirs,
            (&Self::Joins(ours), &Self::Joins(theirs)) => {
                ours > 0 && (theirs == 0 || ours < theirs)
            }
            (Self::Role(ours), Self::Role(theirs)) => {
                let is_within = |a: &RoleSpec, b: &RoleSpec| {
                    a.permissions.iter().all(|it| b.permissions.contains(it))
                };
                is_within(ours, theirs) && !is_within(theirs, ours)
            }
            _ => (self.openness().zip(other.openness())).is_some_and(|(ours, theirs)| {
                ours != theirs && ours.0 <= theirs.0 && ours.1 <= theirs.1
            }),
        }
    }
}
