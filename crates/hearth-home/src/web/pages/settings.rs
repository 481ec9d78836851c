//! A group's profile, its door, invites and roles, as far as the member may change them.

use hearth_core::{Action, GroupId, Permission, Profile, limits};
use maud::{Markup, html};

use super::Pane;
use super::dialogs::permission;
use crate::Error;
use crate::api::{Change, Status};
use crate::web::gather::{Group, Subject};
use crate::web::html::{Call, card, check, counted, field, person, time, unsent};

pub(super) async fn pane(group: &Group<'_>) -> Result<Pane, Error> {
    let mut rejected = group.look.unsaved(Some(group.id)).await?;
    rejected.retain(|edit| edit.state.status == Status::Rejected && is_made_here(&edit.action));
    let content = html! {
        (card("Profile", profile(group)))
        @if !rejected.is_empty() {
            div #rejected { (card("Your changes that were rejected", html! { div { @for edit in &rejected { (unsent::line(edit, "")) } } })) }
        }
        @if group.may(Permission::Profile) { (card("Joining", door(group))) }
        @if group.may(Permission::Invite) { (card("Invites", invites(group))) }
        (card("Roles", roles(group)))
        (card("Your membership", membership(group)))
    };
    Ok(Pane::sheet("settings", "Settings", content))
}

fn is_made_here(action: &Action) -> bool {
    use Action::{ChangeRole, CreateRole, SetDoor, SetProfile};
    matches!(
        action,
        SetProfile { .. } | SetDoor { .. } | CreateRole { .. } | ChangeRole { .. }
    )
}

/// The fields of a group's profile or a new one's, which is at `path` in a request.
pub(super) fn profile_fields(path: &str, group: Option<GroupId>, profile: &Profile) -> Markup {
    let key = group.map(|it| it.to_string()).unwrap_or_default();
    let whose = group.map_or("a new group", |_| &profile.name);
    html! {
        (field("Name", html! {
            input name={ (path) "/name" } required maxlength=(limits::NAME_BYTES) value=(profile.name)
                data-keep={ "name" (key) } data-about={ "A name for " (whose) };
        }))
        (field("About", html! {
            // A parser drops a line break that follows the tag.
            textarea name={ (path) "/about" } maxlength=(limits::ABOUT_BYTES)
                data-keep={ "about" (key) } data-about={ "An About for " (whose) } { "\n" (profile.about) }
        }))
        (check(&format!("{path}/public"), profile.public, "Public", "Anyone can find it and read it."))
        (check(&format!("{path}/open"), profile.open, "Open", "Joining takes no invite."))
    }
}

fn profile(group: &Group) -> Markup {
    let profile = &group.core.profile;
    let change = Change::SetProfile {
        name: Some(String::new()),
        about: Some(String::new()),
        public: None,
        open: None,
        replaces: group.core.profile_version.map(|it| it.id),
        saw: None,
    };
    let fields = html! {
        (profile_fields("change/set_profile", Some(group.id), profile))
        div.row.end { (unsent::marks(group, Subject::Profile)) button.button.primary { "Save the profile" } }
    };
    let call = Call::write(group.id, change).changes("The profile").weigh();
    html! {
        @if group.may(Permission::Profile) { (call.form("stack", fields)) } @else {
            p { b { bdi { (profile.name) } } " " span.tag { @if profile.public { "public" } @else { "private" } } }
            p.plain dir="auto" { (profile.about) }
        }
        div.row { small { "Its id is " code { (group.id) } } button.replies type="button" data-copy=(group.id) { "Copy" } }
    }
}

fn door(group: &Group) -> Markup {
    let door = &group.core.door;
    let change = Change::SetDoor {
        approval: None,
        joins_per_minute: Some(0),
        saw: None,
    };
    let limit = html! { input type="number" name="change/set_door/joins_per_minute" min="0" max=(u16::MAX) required value=(door.joins_per_minute); };
    let fields = html! {
        (check("change/set_door/approval", door.approval, "Needs approval", "Someone without an invite asks, and a moderator answers."))
        div.row.fields { (field("Joins a minute (0 for any)", limit)) button.button.primary { "Save" } }
        (unsent::marks(group, Subject::Door))
    };
    Call::write(group.id, change)
        .changes("Joining")
        .weigh()
        .form("stack", fields)
}

fn invites(group: &Group) -> Markup {
    let mut invites = group.core.invites.clone();
    invites.retain(|invite| invite.expires > group.now_ms);
    // Only the host can say who made an invite of the first rules, and whether it has ended since.
    if invites.iter().any(|invite| invite.maker.is_none()) {
        let id = group.id.to_string();
        let traced = group.look.fetch(
            format!("invites {id}"),
            group.as_of.seq,
            async move |app, me| {
                app.views
                    .show_group(&me, &id)
                    .await
                    .map(|info| info.invites)
            },
        );
        if let Some(Ok(traced)) = traced {
            invites.retain_mut(|invite| {
                let found = traced.iter().find(|it| it.id == invite.id);
                invite.maker = invite.maker.or(found.and_then(|it| it.maker));
                invite.maker.is_some() || found.is_some()
            });
        }
    }
    html! {
        div {
            @for invite in &invites {
                div.line id={ "invite-" (invite.id) } {
                    div.grow {
                        (counted(invite.uses, "use", "uses")) " left, until " (time(invite.expires))
                        @if let Some(maker) = &invite.maker { p { "Made by " (person(group, maker)) } }
                        (unsent::marks(group, Subject::Made(invite.id)))
                    }
                    (Call::write(group.id, Change::RevokeInvite { invite: invite.id.to_string() }).button("button small danger", "Revoke"))
                }
            }
        }
        @if !invites.is_empty() && group.core.profile.open && !group.core.door.approval {
            small { "Anyone can join now, so a join takes no use from an invite. A server that takes sign-ups counts those by itself." }
        }
        div.row { button.button type="button" data-adjust="dialog=invite" { "New invite link" } }
    }
}

fn roles(group: &Group) -> Markup {
    let may = group.may(Permission::Roles);
    html! {
        div {
            @for role in &group.core.roles {
                @let permissions: Vec<_> = role.spec.permissions.iter().map(|it| permission(*it).0).collect();
                div.line id={ "role-" (role.id) } {
                    span.grow { b { bdi { (role.spec.name) } } small { "Rank " (role.spec.rank) " · " (permissions.join(", ")) } }
                    (unsent::marks(group, Subject::Made(role.id)))
                    @if may && (group.me.is_none() || group.may_wield(&role.spec)) { button.button.small type="button" data-adjust={ "dialog=role&object=" (role.id) } { "Change" } }
                }
            }
            @if group.core.roles.is_empty() { p.muted { "There are no roles, so only the owner moderates." } }
        }
        @if may && group.rank() != Some(0) { div.row { button.button type="button" data-adjust="dialog=role&object=" { "New role" } } }
    }
}

fn membership(group: &Group) -> Markup {
    html! {
        div.row {
            @if group.is_owner() {
                p.muted { "You own this group. To hand it over, choose someone under Members." }
            } @else if group.is_inside() {
                (Call::write(group.id, Change::Leave {})
                    .confirm_as(group, &Action::Leave {})
                    .button("button danger", "Leave the group"))
            } @else {
                @if group.standing.is_some() { p.muted { (super::outside::standing(group.standing)) } }
                (super::outside::forgetting(group.id, group.standing))
            }
            (unsent::marks(group, Subject::Member(group.look.me.did)))
        }
    }
}
