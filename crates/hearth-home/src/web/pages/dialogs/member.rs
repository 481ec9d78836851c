//! The dialogs about one member.

use hearth_core::{Action, Did, Permission, Standing, limits};
use maud::{Markup, html};

use super::{Content, submit};
use crate::api::{Block, Change};
use crate::web::gather::{Group, Seated};
use crate::web::html::{Call, choice, field, icon};
use crate::web::pages::members::tags;

const TIMEOUTS_MS: [(u64, &str); 5] = [
    (60_000, "1 minute"),
    (600_000, "10 minutes"),
    (3_600_000, "1 hour"),
    (86_400_000, "1 day"),
    (604_800_000, "1 week"),
];

pub(super) fn own_name(group: &Group) -> Content {
    let did = group.look.me.did;
    let now = Some(group.name(&did)).filter(|name| name != Group::tag(&did));
    let fields = html! {
        (field("Display name", html! { input name="change/set_name/name" value=[now]; }))
        small { "It is written in this group's log for good, and only its newest is shown." }
        (submit("Save"))
    };
    let change = Change::SetName {
        name: String::new(),
    };
    (
        "Your name here".into(),
        Call::write(group.id, change).form("stack", fields),
    )
}

pub(super) fn dialog(group: &Group, did: Did) -> Content {
    let seated = group.member(did);
    let on = !group.look.tab.reading.blocked().contains(&did);
    let content = html! {
        p { code { (did) } }
        div.row {
            button.button.small type="button" data-copy=(did) { "Copy" }
            @if did != group.look.me.did {
                (Call::of(&Block { member: did, on }).button("button small", if on { "Block" } else { "Unblock" }))
            }
            @if let Some(seated) = &seated { (tags(group, seated)) }
        }
        @if let Some(seated) = seated.as_ref().filter(|it| did == group.look.me.did || group.outranks(it)) {
            @if seated.1.standing == Standing::Active { (roles(group, seated)) }
        }
        @if let Some(seated) = seated.filter(|seated| group.outranks(seated)) {
            @if seated.1.standing != Standing::Banned && (group.may(Permission::Remove) || group.may(Permission::Ban)) {
                (field("Reason", html! { input #reason type="text" autocomplete="off" dir="auto" data-most-bytes=(limits::REASON_BYTES); }))
                small { "It is optional, and is shown to them. It stays in the audit log for good, where the whole group can read it." }
            }
            @if seated.1.standing == Standing::Active { (timeout(group, &seated)) }
            div { (measures(group, &seated)) }
        }
    };
    (group.name(&did), content)
}

fn roles(group: &Group, (_, row): &Seated) -> Markup {
    let ahead = |id| {
        group.ahead.iter().rev().find_map(|it| {
            let Action::AssignRole { role, member, on } = it.action else {
                return None;
            };
            ((role, member) == (id, row.did)).then_some(on)
        })
    };
    html! {
        @if group.may(Permission::Roles) && group.core.roles.iter().any(|it| group.may_wield(&it.spec)) {
            div.row {
                b { "Roles" }
                @for (number, role) in (0..).zip(&group.core.roles).filter(|(_, it)| group.may_wield(&it.spec)) {
                    @let has = ahead(role.id).unwrap_or(row.roles.contains(&number));
                    (Call::write(group.id, Change::AssignRole { role: role.id.to_string(), member: row.did, on: !has })
                        .pressed(has).stays().button("button small", html! { (icon(if has { "check" } else { "plus" })) (role.spec.name) }))
                }
            }
        }
    }
}

fn timeout(group: &Group, seated @ (_, row): &Seated) -> Markup {
    let call = || {
        Call::write(
            group.id,
            Change::Timeout {
                member: row.did,
                lasts_ms: 0,
                reason: None,
            },
        )
    };
    let fields = html! {
        (field("Time out for", choice("change/timeout/lasts_ms", &TIMEOUTS_MS, TIMEOUTS_MS[1].0)))
        button.button { "Time out" }
        @if group.timed_out_until(seated).is_some() { (call().button("button", "Lift the timeout")) }
    };
    html! { @if group.may(Permission::Remove) { (call().explained().form("row fields", fields)) } }
}

fn measures(group: &Group, (_, row): &Seated) -> Markup {
    let member = row.did;
    let (active, banned) = (
        row.standing == Standing::Active,
        row.standing == Standing::Banned,
    );
    let measure = |change, action, symbol, label: &str| {
        let call = Call::write(group.id, change).confirm_as(group, &action);
        let call = if matches!(action, Action::HandOver { .. }) {
            call
        } else {
            call.explained()
        };
        call.button("item danger", html! { (icon(symbol)) (label) })
    };
    html! {
        @if active && group.may(Permission::Remove) {
            (measure(Change::Remove { member, reason: None }, Action::Remove { member }, "close", "Remove"))
        }
        @if group.may(Permission::Ban) {
            @if banned {
                (Call::write(group.id, Change::Ban { member, on: false, reason: None }).button("item", html! { (icon("check")) "Lift the ban" }))
            } @else {
                (measure(Change::Ban { member, on: true, reason: None }, Action::Ban { member, on: true }, "lock", "Ban"))
            }
            @if group.may(Permission::Hide) && group.core.hides(&member).is_none() {
                (measure(Change::BanAndHide { member, reason: None }, Action::BanAndHide { member }, "shield", "Ban and hide all their posts"))
            }
        }
        @if active && group.is_owner() {
            (measure(Change::HandOver { member }, Action::HandOver { member }, "tray", "Hand over the group"))
        }
    }
}
