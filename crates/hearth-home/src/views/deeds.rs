//! Entries in words.

use std::time::Duration;

use hearth_client::View;
use hearth_core::page::SealStep;
use hearth_core::{
    ChannelNo, Did, Effect, Entry, MemberNo, Note, PageKey, Permission, PostAt, Profile, RoleNo,
    RoleSpec, Standing,
};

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
    if let Some(Note::Reason { did, .. }) = entry.note() {
        return Some(*did);
    }
    let number = subject_number(entry)?;
    Some(view.page(PageKey::member(number)).ok()?.member(number)?.did)
}

/// What an entry sets as a whole, though its author may have changed only a part.
#[derive(PartialEq)]
pub(super) enum Whole {
    Profile,
    Door,
    Channel(ChannelNo),
    Limits(ChannelNo),
    Role(RoleNo),
}

impl Whole {
    pub(super) fn of(effect: &Effect) -> Option<Self> {
        Some(match *effect {
            Effect::Found { .. } | Effect::Profile { .. } => Self::Profile,
            Effect::Door { .. } => Self::Door,
            Effect::Channel { channel, .. } => Self::Channel(channel),
            Effect::LimitChannel { channel, .. } => Self::Limits(channel),
            Effect::Role { role, .. } => Self::Role(role),
            _ => return None,
        })
    }

    /// What it is until an entry sets it, if it has such a state.
    pub(super) fn unset(&self) -> Option<Effect> {
        match *self {
            Self::Door => Some(Effect::Door {
                approval: false,
                joins_per_minute: 0,
            }),
            Self::Limits(channel) => Some(Effect::LimitChannel {
                channel,
                read_only: false,
                slow: 0,
            }),
            _ => None,
        }
    }
}

/// Those of some phrases that are there, as one.
pub(super) fn list(phrases: impl IntoIterator<Item = Option<String>>) -> String {
    Vec::from_iter(phrases.into_iter().flatten()).join(", ")
}

/// A profile's two switches. Whether a stranger can join also depends on the door.
pub(super) fn access(profile: &Profile) -> &'static str {
    match (profile.public, profile.open) {
        (true, true) => "public and open",
        (true, false) => "public, by invite",
        (false, true) => "private but open",
        (false, false) => "private",
    }
}

fn profile_change(before: Option<&Effect>, new: &Profile) -> String {
    let Some(Effect::Found { profile: old, .. } | Effect::Profile { profile: old }) = before else {
        return format!("changed the profile of {} ({})", new.name, access(new));
    };
    let switch = |old, new, on: &str, off: &str| {
        (old != new).then(|| String::from(if new { on } else { off }))
    };
    let changes = list([
        (old.name != new.name).then(|| format!("renamed it to {}", new.name)),
        (old.about != new.about).then(|| "rewrote About".into()),
        switch(
            old.public,
            new.public,
            "made it public, so anyone can read it",
            "made it private",
        ),
        switch(old.open, new.open, "turned Open on", "turned Open off"),
    ]);
    match changes.is_empty() {
        true => format!("saved the profile of {} as it was", old.name),
        false => format!("changed the profile of {}: {changes}", old.name),
    }
}

fn role_change(before: Option<&Effect>, new: &RoleSpec) -> String {
    let beyond = |spec: &RoleSpec, other: &[Permission], verb: &str| {
        let more = spec.permissions.iter().filter(|it| !other.contains(it));
        let more = list(more.map(|it| Some(format!("{it:?}"))));
        (!more.is_empty()).then(|| format!("{verb} {more}"))
    };
    let Some(Effect::Role { spec: old, .. }) = before else {
        let whole = list([Some(format!("rank {}", new.rank)), beyond(new, &[], "with")]);
        return format!("set the role {} ({whole})", new.name);
    };
    let changes = list([
        (old.name != new.name).then(|| format!("renamed it to {}", new.name)),
        (old.rank != new.rank).then(|| format!("moved it from rank {} to {}", old.rank, new.rank)),
        beyond(new, &old.permissions, "added"),
        beyond(old, &new.permissions, "took away"),
    ]);
    match changes.is_empty() {
        true => format!("saved the role {} as it was", old.name),
        false => format!("changed the role {}: {changes}", old.name),
    }
}

/// What an entry's author did. `before` is what last set the same [`Whole`]; without it, all of that
/// is told. Channels and roles go by their present names.
pub(crate) fn deed(view: &View, entry: &Entry, before: Option<&Effect>) -> String {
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
        Effect::Profile { profile } => profile_change(before, profile),
        Effect::Owner { .. } => format!("handed the group over to {whom}"),
        &Effect::Door {
            approval,
            joins_per_minute: most,
        } => {
            let old = match before {
                Some(&Effect::Door {
                    approval,
                    joins_per_minute,
                }) => (Some(approval), Some(joins_per_minute)),
                _ => (None, None),
            };
            let needs = if approval {
                "need approval"
            } else {
                "need no approval"
            };
            let limit = match most {
                0 => "have no limit".into(),
                _ => format!("allow up to {most} a minute"),
            };
            let changes = [
                (old.0 != Some(approval)).then(|| needs.into()),
                (old.1 != Some(most)).then_some(limit),
            ];
            format!("set joining to {}", list(changes))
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
        Effect::Channel {
            name,
            role: Some(_),
            ..
        } => format!("opened a private channel {name}"),
        Effect::Channel { name, .. } => match before {
            Some(Effect::Channel { name: old, .. }) => format!("renamed {old} to {name}"),
            _ => format!("named a channel {name}"),
        },
        &Effect::CloseChannel { channel: number } => format!("closed {}", channel(number)),
        &Effect::LimitChannel {
            channel: number,
            read_only,
            slow,
        } => {
            let old = match before {
                Some(&Effect::LimitChannel {
                    read_only, slow, ..
                }) => (Some(read_only), Some(slow)),
                _ => (None, None),
            };
            let state = if read_only {
                "read-only"
            } else {
                "open to posts"
            };
            let pace = match slow {
                0 => "no slow mode".into(),
                _ => format!("{slow} s between a member's posts"),
            };
            let changes = [
                (old.0 != Some(read_only)).then(|| state.into()),
                (old.1 != Some(slow)).then_some(pace),
            ];
            format!(
                "changed the limits of {}: {}",
                channel(number),
                list(changes)
            )
        }
        Effect::Role { spec, .. } => role_change(before, spec),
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
        Effect::Abandon {
            seal: Some(step), ..
        } => match **step {
            SealStep::Waits { .. } => "sealed the group, since its host lost data",
            SealStep::Reported { .. } => "reported that their lost edits are back",
            SealStep::Vouched { .. } => "vouched for their devices",
            SealStep::Claimed { .. } => "said that a lost edit of theirs is not back",
            SealStep::Met { .. } => "found that something which the seal waited for is back",
            SealStep::Ended { .. } => "ended the seal",
        }
        .into(),
        Effect::Abandon { note, .. } => match note.as_deref() {
            Some(Note::Reason { of, text, .. }) => {
                format!("told {whom} the reason for #{of}: {text}")
            }
            Some(Note::Reports {}) => "began to keep reports for the moderators".into(),
            None => "abandoned an edit".into(),
        },
        Effect::RevokeKey { .. } => "revoked a device".into(),
    }
}
