//! Entries in words.

use std::time::Duration;

use hearth_client::View;
use hearth_core::{ChannelNo, Did, Effect, Entry, MemberNo, PageKey, PostAt, Standing};

/// The number of the member that an entry is about, if it does not give their DID.
pub(super) fn subject_number(entry: &Entry) -> Option<MemberNo> {
    match entry.effect {
        Effect::Owner { member, .. }
        | Effect::AssignRole { member, .. }
        | Effect::Timeout { member, .. } => Some(member),
        _ => None,
    }
}

/// The member that an entry is about, if the view can tell.
pub(crate) fn subject(view: &View, entry: &Entry) -> Option<Did> {
    if let Effect::Standing { did, .. } = entry.effect {
        return Some(did);
    }
    let number = subject_number(entry)?;
    Some(view.page(PageKey::member(number))?.member(number)?.did)
}

/// What an entry's author did. Channels and roles go by their present names.
pub(crate) fn deed(view: &View, entry: &Entry) -> String {
    let core = view.core();
    let channel = |number: ChannelNo| {
        let found = core.and_then(|core| core.channels.get(usize::from(number)));
        found.map_or("a channel", |channel| &channel.name)
    };
    let post = |at: PostAt| format!("[{}] in {}", at.index, channel(at.channel));
    let whom = subject(view, entry).map_or("a member".into(), |did| did.to_string());
    match &entry.effect {
        Effect::Door { .. } if entry.is_reset() => {
            "set back the group's time, which a wrong clock had taken ahead".into()
        }
        Effect::CreateInvite { .. } if entry.is_reset() => "set back the end of an invite".into(),
        Effect::Timeout { .. } if entry.is_reset() => {
            format!("set back the end of the timeout of {whom}")
        }
        Effect::Found { profile, .. } => format!("founded {}", profile.name),
        Effect::Profile { profile } => format!(
            "changed the profile of {}, which is now {}",
            profile.name,
            match (profile.public, profile.open) {
                (true, true) => "public: anyone can read it, and join",
                (true, false) => "public: anyone can read it",
                (false, true) => "private, but open: joining takes no invite",
                (false, false) => "private",
            }
        ),
        Effect::Owner { .. } => format!("handed the group over to {whom}"),
        &Effect::Door {
            approval,
            joins_per_minute,
        } => {
            let approval = if approval { "approval" } else { "no approval" };
            match joins_per_minute {
                0 => format!("set joining to need {approval}, with no limit"),
                most => format!("set joining to need {approval}, for up to {most} a minute"),
            }
        }
        &Effect::Standing {
            did,
            from,
            to,
            hides,
            ..
        } => match (from, to) {
            (_, Standing::Active) if did == entry.author => "joined".into(),
            (_, Standing::Active) => format!("let in {whom}"),
            (_, Standing::Requested) => "asked to join".into(),
            (_, Standing::Banned) if hides => format!("banned {whom} and hid all their posts"),
            (_, Standing::Banned) => format!("banned {whom}"),
            (Some(Standing::Banned), _) => format!("lifted the ban on {whom}"),
            (_, Standing::Left) => "left".into(),
            (Some(Standing::Requested), Standing::Removed) => format!("turned away {whom}"),
            (_, Standing::Removed) => format!("removed {whom}"),
        },
        Effect::Name { name } if name.is_empty() => "cleared their name".into(),
        Effect::Name { name } => format!("took the name {name}"),
        Effect::CreateInvite { uses, .. } => format!("made an invite for {uses}"),
        Effect::RevokeInvite { .. } => "revoked an invite".into(),
        Effect::Channel { name, .. } => format!("named a channel {name}"),
        &Effect::CloseChannel { channel: number } => format!("closed {}", channel(number)),
        &Effect::LimitChannel {
            channel: number,
            read_only,
            slow,
        } => {
            let (name, state) = (
                channel(number),
                if read_only {
                    "read-only"
                } else {
                    "open to posts"
                },
            );
            match slow {
                0 => format!("made {name} {state}"),
                _ => format!("made {name} {state}, with {slow} s between a member's posts"),
            }
        }
        Effect::Role { spec, .. } => format!("set the role {}", spec.name),
        &Effect::AssignRole { role, on, .. } => {
            let role = core.and_then(|core| core.roles.get(usize::from(role)));
            let role = role.map_or("", |role| &role.spec.name);
            match on {
                true => format!("gave the role {role} to {whom}"),
                false => format!("took the role {role} from {whom}"),
            }
        }
        &Effect::Timeout { until, .. } => {
            match until.saturating_sub(entry.time_ms).div_ceil(1000) {
                0 => format!("lifted the timeout of {whom}"),
                seconds => format!(
                    "timed out {whom} for {}",
                    humantime::format_duration(Duration::from_secs(seconds))
                ),
            }
        }
        Effect::Pin { list, at, .. } => format!("pinned {} to {list}", post(*at)),
        Effect::Unpin { list, .. } => format!("unpinned a post from {list}"),
        Effect::Hide {
            at,
            clears: Some(cleared),
            ..
        } => {
            let emoji = cleared.emojis.first().map_or("", String::as_str);
            format!("cleared the reaction {emoji} from {}", post(*at))
        }
        Effect::Hide { at, on: true, .. } => format!("hid {}", post(*at)),
        Effect::Hide { at, .. } => format!("unhid {}", post(*at)),
        Effect::Post(posted) => format!("posted {}", post(posted.at)),
        Effect::Revise(revised) => format!("revised {}", post(revised.at)),
        Effect::React(it) if it.on => format!("put {} on {}", it.emoji, post(it.at)),
        Effect::React(it) => format!("took back {} on {}", it.emoji, post(it.at)),
        Effect::Retract { .. } => "retracted a post".into(),
        Effect::Abandon { .. } => "abandoned an edit".into(),
        Effect::RevokeKey { .. } => "revoked a device".into(),
    }
}
