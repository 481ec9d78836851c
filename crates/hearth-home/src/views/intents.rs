//! A member's own edits in words, for when they have no entry to show what they ask.

use hearth_core::page::Core;
use hearth_core::{Action, Did, EditId};

use super::deeds::{access, list};

/// What an action asks for, with its objects named as far as `core` has them. Posts and revisions
/// have none, as their records say that.
pub(crate) fn intent(
    action: &Action,
    core: Option<&Core>,
    name: impl Fn(&Did) -> String,
) -> Option<String> {
    let channel = |id: &EditId| {
        let found = core.and_then(|core| core.channel(id));
        found.map_or("a channel".into(), |(_, it)| format!("#{}", it.name))
    };
    let role = |id: &EditId| {
        let found = core.and_then(|core| core.role(id));
        found.map_or("a role".into(), |(_, it)| {
            format!("the role {}", it.spec.name)
        })
    };
    let either = |on: bool, yes: &str, no: &str| String::from(if on { yes } else { no });
    Some(match action {
        Action::Found { profile, .. } => format!("Found {}, {}", profile.name, access(profile)),
        Action::SetProfile { profile, saw, .. } => {
            let words = match saw
                .is_some_and(|it| (it.public, it.open) != (profile.public, profile.open))
            {
                true => format!("Make the group {}", access(profile)),
                false => "Change the profile".into(),
            };
            match core.is_some_and(|it| it.profile.name == profile.name) {
                true => words,
                false => format!("{words}, with the name {}", profile.name),
            }
        }
        Action::HandOver { member } => format!("Hand the group over to {}", name(member)),
        Action::Approve { member, on } => {
            format!("{} {}", either(*on, "Let in", "Turn away"), name(member))
        }
        Action::SetDoor {
            approval,
            joins_per_minute,
            ..
        } => {
            let approval = approval.map(|on| either(on, "need approval", "need no approval"));
            let limit = joins_per_minute.map(|most| match most {
                0 => "have no limit".into(),
                _ => format!("allow {most} a minute"),
            });
            format!("Set joining to {}", list([approval, limit]))
        }
        Action::SetName { name } if name.is_empty() => "Clear your name".into(),
        Action::SetName { name } => format!("Take the name {name}"),
        Action::GiveReason { reason, .. } => format!("Give the reason “{reason}”"),
        Action::CreateChannel { name } => format!("Open #{name}"),
        Action::CreatePrivateChannel { name, role: id } => {
            format!("Open #{name}, for the holders of {}", role(id))
        }
        Action::RenameChannel {
            channel: id, name, ..
        } => {
            format!("Rename {} to #{name}", channel(id))
        }
        Action::CloseChannel { channel: id } => format!("Close {}", channel(id)),
        Action::LimitChannel {
            channel: id,
            read_only,
            slow,
            ..
        } => {
            let state = read_only.map(|on| either(on, "read-only", "open to posts"));
            let slow = slow.map(|seconds| format!("{seconds} s between a member's posts"));
            format!("Limit {}: {}", channel(id), list([state, slow]))
        }
        Action::CreateRole { spec } => format!("Make the role {}", spec.name),
        Action::ChangeRole { role: id, spec, .. } => {
            let permissions = list(spec.permissions.iter().map(|it| Some(format!("{it:?}"))));
            format!(
                "Change {}: {}, rank {} ({permissions})",
                role(id),
                spec.name,
                spec.rank
            )
        }
        Action::AssignRole {
            role: id,
            member,
            on,
        } => {
            let (verb, to) = if *on {
                ("Give", "to")
            } else {
                ("Take", "from")
            };
            format!("{verb} {} {to} {}", role(id), name(member))
        }
        Action::Pin { list, .. } => format!("Pin a post to {list}"),
        Action::MovePin { list, .. } => format!("Move a post within {list}"),
        Action::Unpin { list, .. } => format!("Unpin a post from {list}"),
        Action::Hide { on, .. } => either(*on, "Hide a post", "Show a post again"),
        Action::Remove { member } => format!("Remove {}", name(member)),
        Action::Ban { member, on } => {
            format!("{} {}", either(*on, "Ban", "Lift the ban on"), name(member))
        }
        Action::BanAndHide { member } => format!("Ban {} and hide all their posts", name(member)),
        Action::Timeout {
            member,
            until,
            lasts,
            ..
        } => {
            let verb = either(
                *until > 0 || lasts.is_some(),
                "Time out",
                "Lift the timeout of",
            );
            format!("{verb} {}", name(member))
        }
        Action::React { emoji, on, .. } => {
            format!("{} {emoji}", either(*on, "Reaction", "Take back"))
        }
        Action::ClearReaction { emoji, .. } => format!("Clear the reaction {emoji}"),
        Action::Join { .. }
        | Action::RequestJoin {}
        | Action::Leave {}
        | Action::CreateInvite { .. }
        | Action::RevokeInvite { .. }
        | Action::Post { .. }
        | Action::Revise { .. }
        | Action::Retract { .. }
        | Action::Abandon { .. }
        | Action::RevokeKey { .. }
        | Action::Recall { .. }
        | Action::Report { .. }
        | Action::Vouch { .. }
        | Action::Claim { .. }
        | Action::Prove { .. }
        | Action::EndSeal { .. } => return None,
    })
}

/// The About that an action sets, unless that is empty.
pub(crate) fn about(action: &Action) -> Option<&str> {
    let (Action::Found { profile, .. } | Action::SetProfile { profile, .. }) = action else {
        return None;
    };
    Some(&*profile.about).filter(|about| !about.is_empty())
}
