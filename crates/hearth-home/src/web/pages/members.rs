//! A group's members, and those who ask to be.

use hearth_core::page::PAGE_ROWS;
use hearth_core::{Action, Did, PageKey, Permission, Standing};
use maud::{Markup, html};

use super::{Pane, pager};
use crate::api::Change;
use crate::search::Words;
use crate::web::gather::{Group, Seated, Subject};
use crate::web::html::{Call, avatar, card, counted, fetched, search_box, time, unsent};

/// Requests shown: the oldest.
const REQUESTS: usize = 50;

pub(super) fn pane(group: &Group) -> Pane {
    let (waiting, query) = (
        group.core.door.requests.len(),
        Words::new(&group.look.place.q),
    );
    let content = html! {
        (search_box("Search by name or DID"))
        @if waiting > 0 && group.may(Permission::Invite) && query.is_empty() {
            (card(&counted(waiting, "request to join", "requests to join"), requests(group)))
        }
        @if query.is_empty() { (all(group)) } @else { (found(group)) }
    };
    Pane::sheet("people", "Members", content)
}

/// A page of those who match, among all whom the group knows.
fn found(group: &Group) -> Markup {
    let (place, page) = (&group.look.place, PAGE_ROWS as usize);
    fetched(group.directory(), |directory| {
        let found = directory.find(&place.q);
        let found = found.filter(|it| it.info.standing != Standing::Requested);
        let mut numbers = Vec::from_iter(found.map(|it| it.number));
        let title = counted(numbers.len(), "match", "matches");
        numbers.retain(|it| Some(*it) >= place.start());
        let next = numbers.get(page).copied().unwrap_or(group.core.known);
        numbers.truncate(page);
        html! {
            @if directory.as_of.stale { p.muted { "Some may be missing, since your server cannot confirm the list now." } }
            (list(group, &title, &numbers, next))
        }
    })
}

fn all(group: &Group) -> Markup {
    let (core, first) = (&group.core, group.look.place.start().unwrap_or(0_u32));
    let numbers = first..first.saturating_add(PAGE_ROWS).min(core.known);
    let title = counted(core.active, "member", "members");
    list(group, &title, &Vec::from_iter(numbers.clone()), numbers.end)
}

/// The members with these numbers, and a way to those from `next` on.
fn list(group: &Group, title: &str, numbers: &[u32], next: u32) -> Markup {
    let held = group.load(
        &numbers
            .iter()
            .copied()
            .map(PageKey::member)
            .collect::<Vec<_>>(),
    );
    let row = |number| {
        group.view(|view| {
            Some((
                number,
                view.page(PageKey::member(number))
                    .ok()?
                    .member(number)?
                    .clone(),
            ))
        })
    };
    let rows = numbers.iter().copied().filter_map(row);
    let rows = Vec::from_iter(rows.filter(|(_, row)| row.standing != Standing::Requested));
    // Those who ask to join have numbers too, and are listed apart.
    let has_all = rows.len() + group.core.door.requests.len() == group.core.known as usize;
    let members = html! {
        div {
            @for seated in rows {
                button.line id={ "member-" (seated.0) } type="button" data-adjust={ "dialog=member&member=" (seated.1.did) } {
                    (who(group, &seated.1.did)) (tags(group, &seated))
                }
            }
        }
        @if !held { p.muted { "These members are not on your server yet." } }
    };
    html! {
        (card(title, members))
        (pager(group.look, (next < group.core.known && !has_all).then_some(next)))
    }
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
                        @if group.may(Permission::Ban) {
                            @let (member, on) = (request.did, true);
                            (Call::write(group.id, Change::Ban { member, on, reason: None })
                                .confirm_as(group, &Action::Ban { member, on })
                                .button("button small danger", "Ban"))
                        }
                        (answer(request.did, true).button("button small primary", "Let in"))
                    }
                }
            }
        }
    }
}

fn who(group: &Group, did: &Did) -> Markup {
    let name = group.name(did);
    html! { (avatar(did, &name)) span.grow.clip { b { bdi { (name) } } small.did { (did) } } }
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
