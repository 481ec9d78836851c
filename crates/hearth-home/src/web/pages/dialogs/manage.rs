//! The dialogs that make or change a channel, a role or an invite.

use hearth_core::page::Channel;
use hearth_core::{Action, Permission, RoleSpec, limits};
use maud::{Markup, html};

use super::{Content, submit};
use crate::Error;
use crate::api::Change;
use crate::store::sign_ups;
use crate::web::gather::Group;
use crate::web::html::{Call, check, choice, field};

const DAY_MS: u64 = 86_400_000;
const INVITES_MS: [(u64, &str); 4] = [
    (DAY_MS / 24, "1 hour"),
    (DAY_MS, "1 day"),
    (7 * DAY_MS, "1 week"),
    (30 * DAY_MS, "30 days"),
];
const SLOW_SECONDS: [(u64, &str); 6] = [
    (0, "Off"),
    (5, "5 seconds"),
    (30, "30 seconds"),
    (60, "1 minute"),
    (600, "10 minutes"),
    (3600, "1 hour"),
];

/// A permission's name, and what it allows.
pub(in crate::web::pages) fn permission(permission: Permission) -> (&'static str, &'static str) {
    match permission {
        Permission::Profile => ("Profile", "Change the profile, and who may join."),
        Permission::Channels => ("Channels", "Open, rename, limit and close channels."),
        Permission::Roles => (
            "Roles",
            "Define and give lower roles, with no permission that one lacks.",
        ),
        Permission::Invite => ("Invite", "Make invites, and answer requests to join."),
        Permission::Pin => ("Pin", "Change pinned lists."),
        Permission::Hide => (
            "Hide",
            "Hide anyone's posts, whatever their rank, show them again, and clear reactions.",
        ),
        Permission::Remove => ("Remove", "Remove members, and time them out."),
        Permission::Ban => ("Ban", "Ban, and lift bans."),
        Permission::Announce => (
            "Announce",
            "Notify @everyone or a role, and post in read-only channels and without slow mode.",
        ),
    }
}

/// A channel's name is shown after a `#`, so one that is typed there is dropped.
fn name_field(path: &str, name: &str) -> Markup {
    field(
        "Name",
        html! { input name=(path) data-drop=[path.contains("_channel/").then_some("^#+ *")] required maxlength=(limits::NAME_BYTES) value=(name); },
    )
}

pub(super) fn channel(group: &Group) -> Content {
    if let Some((_, channel)) = group
        .look
        .place
        .object
        .and_then(|id| group.core.channel(&id))
    {
        return (format!("#{}", channel.name), change_channel(group, channel));
    }
    let fields = html! {
        (name_field("change/create_channel/name", ""))
        (field("Who can read it", html! {
            select name="change/create_channel/role" {
                option value="" selected { "Everyone who can read the group" }
                @for role in &group.core.roles { option value=(role.id) { "Private: the holders of " (role.spec.name) } }
            }
        }))
        small {
            "A private channel is for the owner and the holders of one role"
            @if group.core.roles.is_empty() { ", so make a role first" }
            ". Others can learn its name. This choice cannot be changed."
        }
        (submit("Open the channel"))
    };
    let change = Change::CreateChannel {
        name: String::new(),
        role: Some(String::new()),
    };
    (
        "New channel".into(),
        Call::write(group.id, change).form("stack", fields),
    )
}

fn change_channel(group: &Group, it: &Channel) -> Markup {
    let (channel, call) = (|| it.id.to_string(), |change| Call::write(group.id, change));
    let rename =
        html! { (name_field("change/rename_channel/name", &it.name)) button.button { "Rename" } };
    let limits = html! {
        (check("change/limit_channel/read_only", it.read_only.is_some(), "Read-only", "Only those who may announce can post. Everyone can still read."))
        div.row.fields {
            (field("Slow mode", choice("change/limit_channel/slow_seconds", &SLOW_SECONDS, it.slow.into())))
            button.button { "Set limits" }
        }
    };
    html! {
        (call(Change::RenameChannel { channel: channel(), name: String::new(), replaces: Some(it.version.id) }).changes("The name").form("row fields", rename))
        (call(Change::LimitChannel { channel: channel(), read_only: None, slow_seconds: Some(0) }).changes("The limits").form("stack", limits))
        div.row {
            (call(Change::CloseChannel { channel: channel() })
                .confirm_as(group, &Action::CloseChannel { channel: it.id })
                .button("button danger", "Close the channel"))
        }
    }
}

pub(super) fn role(group: &Group) -> Content {
    let old = group
        .look
        .place
        .object
        .and_then(|id| Some(group.core.role(&id)?.1));
    let blank = RoleSpec {
        name: String::new(),
        rank: 1,
        permissions: Vec::new(),
    };
    let spec = old.map_or(&blank, |old| &old.spec);
    let (title, path, change) = match old {
        None => (
            "New role",
            "change/create_role/spec",
            Change::CreateRole {
                spec: blank.clone(),
            },
        ),
        Some(old) => {
            let change = Change::ChangeRole {
                role: old.id.to_string(),
                name: Some(String::new()),
                rank: Some(0),
                permissions: Some(Vec::new()),
                replaces: Some(old.version.id),
            };
            ("Change the role", "change/change_role", change)
        }
    };
    let below = group
        .rank()
        .and_then(|own| own.saturating_sub(1).try_into().ok());
    let fields = html! {
        div.row.fields {
            (name_field(&format!("{path}/name"), &spec.name))
            (field("Rank", html! { input type="number" name={ (path) "/rank" } min="1" max=(below.unwrap_or(u16::MAX)) required value=(spec.rank); }))
        }
        small { "A member can remove, time out and ban only those of a lower rank. Someone with no role has rank 0." }
        @for it in Permission::ALL {
            @let (value, (name, about)) = (serde_json::json!(it), permission(it));
            label.check {
                input type="checkbox" name={ (path) "/permissions" } value=[value.as_str()] checked[spec.permissions.contains(&it)]
                    disabled[!group.may(it) && !spec.permissions.contains(&it)];
                span { b { (name) } " " span.muted { (about) } }
            }
        }
        (submit("Save the role"))
    };
    let call = Call::write(group.id, change);
    let call = if old.is_some() {
        call.changes("The role")
    } else {
        call
    };
    (title.into(), call.form("stack", fields))
}

pub(super) async fn invite(group: &Group<'_>) -> Result<Content, Error> {
    let id = group.id;
    let terms = group.look.app.db.read(move |db| sign_ups::terms(db, id));
    let how = match terms.await?.is_some_and(|it| it.people > 0) {
        true => "Whoever opens this link in a browser can join. It is shown only once.",
        false => {
            "Whoever has a personal server can join with this link, by pasting it under “Add a group”. It is shown only once."
        }
    };
    let fields = html! {
        div.row.fields {
            (field("For how many people", html! { input type="number" name="change/create_invite/uses" min="1" max=(u32::MAX) required value="1"; }))
            (field("Good for", choice("change/create_invite/lasts_ms", &INVITES_MS, 7 * DAY_MS)))
        }
        (submit("Make the link"))
    };
    let call = Call::write(
        group.id,
        Change::CreateInvite {
            uses: 0,
            lasts_ms: 0,
        },
    );
    Ok((
        "Invite people".into(),
        call.reveal(how).form("stack", fields),
    ))
}
