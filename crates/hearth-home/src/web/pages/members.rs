//! A group's members, and those who ask to be.

use hearth_core::page::PAGE_ROWS;
use hearth_core::{Did, PageKey, Permission, Standing};
use maud::{Markup, html};

use super::{Pane, pager};
use crate::api::Change;
use crate::web::gather::{Group, Seated, Subject};
use crate::web::html::{Call, avatar, card, counted, time, unsent};

/// Requests shown: the oldest.
const REQUESTS: usize = 50;

pub(super) fn pane(group: &Group) -> Pane {
    let (core, first) = (&group.core, group.look.place.start().unwrap_or(0_u32));
    let numbers = first..first.saturating_add(PAGE_ROWS).min(core.known);
    let held = group.load(&numbers.clone().map(PageKey::member).collect::<Vec<_>>());
    let row = |number| {
        group.view(|view| {
            Some((
                number,
                view.page(PageKey::member(number))?.member(number)?.clone(),
            ))
        })
    };
    let rows = numbers.clone().filter_map(row);
    let members = html! {
        div {
            @for seated in rows.filter(|(_, row)| row.standing != Standing::Requested) {
                button.line id={ "member-" (seated.0) } type="button" data-adjust={ "dialog=member&member=" (seated.1.did) } {
                    (who(group, &seated.1.did)) (tags(group, &seated))
                }
            }
        }
        @if !held { p.muted { "These members are not on your server yet." } }
    };
    let content = html! {
        @if !core.door.requests.is_empty() && group.may(Permission::Invite) {
            (card(&counted(core.door.requests.len(), "request to join", "requests to join"), requests(group)))
        }
        (card(&counted(core.active, "member", "members"), members))
        (pager(group.look, (numbers.end < core.known).then_some(numbers.end)))
    };
    Pane::sheet("people", "Members", content)
}

fn requests(group: &Group) -> Markup {
    let answer = |member, on| Call::write(group.id, Change::Approve { member, on });
    html! {
        div {
            @for request in group.core.door.requests.iter().take(REQUESTS) {
                div.line id={ "request-" (request.did) } {
                    (who(group, &request.did)) small { (time(request.time)) }
                    (unsent::marks(group, Subject::Member(request.did)))
                    fieldset.row disabled[group.pending(Subject::Member(request.did)).next().is_some()] {
                        (answer(request.did, false).button("button small", "Turn away"))
                        (answer(request.did, true).button("button small primary", "Let in"))
                    }
                }
            }
        }
    }
}

fn who(group: &Group, did: &Did) -> Markup {
    let name = group.name(did);
    html! { (avatar(did, &name)) span.grow.clip { b { bdi { (name) } } small.clip { (did) } } }
}

/// Someone's standing and roles.
pub(super) fn tags(group: &Group, seated @ (number, row): &Seated) -> Markup {
    let roles = row
        .roles
        .iter()
        .filter_map(|&role| group.core.roles.get(usize::from(role)));
    html! {
        @if *number == group.core.owner { span.tag { "owner" } }
        @for role in roles { span.tag { bdi { (role.spec.name) } } }
        @if let Some(until_ms) = group.timed_out_until(seated) {
            span.tag.pending { "timed out until " (time(until_ms)) }
        }
        @match row.standing {
            Standing::Active => {}
            Standing::Requested => span.tag { "asks to join" },
            Standing::Left => span.tag { "left" },
            Standing::Removed => span.tag { "removed" },
            Standing::Banned => span.tag.rejected { "banned" },
        }
        (unsent::marks(group, Subject::Member(row.did)))
    }
}
