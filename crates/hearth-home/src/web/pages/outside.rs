//! A group that the member cannot see, and what became of their edits to it.

use hearth_core::wire::Awaits;
use hearth_core::{Action, GroupId, Seq, Standing};
use maud::{Markup, html};

use super::Pane;
use crate::Error;
use crate::api::{Change, ForgetGroup, GetReason, GroupSummary, Resend, Status};
use crate::web::gather::{Look, OwnEdit};
use crate::web::html::{Call, card, icon, unsent};
use crate::web::place::{Page, Place};

/// The button that ends the following of a group, for someone who is not in it and has not asked to be.
pub(super) fn forgetting(group: GroupId, standing: Option<Standing>) -> Markup {
    html! {
        @if !matches!(standing, Some(Standing::Active | Standing::Requested)) {
            (Call::of(&ForgetGroup { group: group.to_string() }).then("#page=groups").button("button", "Forget this group"))
        }
    }
}

/// Where someone stands who is not in a group.
pub(super) fn standing(standing: Option<Standing>) -> &'static str {
    match standing {
        Some(Standing::Banned) => "You are banned from this group.",
        Some(Standing::Removed) => "A moderator removed you from this group, or turned you away.",
        Some(Standing::Left) => "You are no longer in this group.",
        Some(Standing::Requested) => "You have asked to join. A moderator has yet to answer.",
        Some(Standing::Active) => {
            "This device is revoked, or a moderator has removed or banned you."
        }
        None => "You are not a member of this group.",
    }
}

/// The reason that a moderator gave for the member's ban, removal or timeout. `act` tells that from earlier ones.
pub(super) fn reason(look: &Look, group: GroupId, act: Seq) -> Markup {
    let (app, me) = (look.app.clone(), look.me.clone());
    let ask = async move {
        app.views
            .reason(
                &me,
                GetReason {
                    group: group.to_string(),
                },
            )
            .await
    };
    // The page does not wait for it, and it may come a moment after the act.
    let given = look.tab.fetch(format!("reason {group} {act}"), 0, ask);
    html! {
        @if let Some(reason) = given.and_then(|it| it.ok()?.reason) { span.reason { " The reason given: “" bdi { (reason) } "”" } }
    }
}

/// The same for someone who is put out of a group, if they are.
pub(super) fn reason_if_out(look: &Look, group: GroupId) -> Markup {
    let seat = look.app.link.lock().seat(group, &look.me.did).copied();
    match seat.filter(|it| matches!(it.standing, Some(Standing::Banned | Standing::Removed))) {
        Some(seat) => reason(look, group, seat.since),
        None => html! {},
    }
}

/// Takes back a request to join.
pub(super) fn withdrawal(group: GroupId) -> Markup {
    Call::write(group, Change::Leave {}).button("button", "Withdraw my request")
}

/// How a private group can be joined. The host tells an outsider nothing of it, so that is known only from
/// where they stand, and from what became of their `last` attempt.
fn ways_in(
    id: GroupId,
    stands: Option<Standing>,
    last: Option<&OwnEdit>,
) -> (&'static str, Markup) {
    let join = |label| Call::write(id, Change::Join {}).button("button", label);
    let invite =
        html! { a.button href=(Place::page(None, Page::Groups).href()) { "Use an invite" } };
    let ask = |call: Call| {
        let how = "Joining takes an invite, or a moderator's approval.";
        (how, call.button("button primary", "Ask to join"))
    };
    let is_request = last.is_some_and(|it| matches!(it.action, Action::RequestJoin {}));
    let state = last.map(|it| &it.state);
    let reason = state.and_then(|it| it.reason.as_deref());
    match (stands, reason) {
        _ if state.is_some_and(|it| it.status == Status::Pending) => (WAITING, html! {}),
        (Some(Standing::Banned), _) => (
            "You cannot join unless a moderator lifts the ban.",
            html! {},
        ),
        (Some(Standing::Requested), _) => ("", html! { (join("Try to join")) (withdrawal(id)) }),
        (_, Some("invite_required")) => (
            "Joining takes an invite. It took no requests when you last tried.",
            html! { (invite) (join("Try again")) },
        ),
        (_, Some("not_permitted")) if is_request => (
            "It took no requests when you last asked.",
            html! { (join("Try to join")) (invite) },
        ),
        // Such a join is sent again as a request, and then no longer waits in the outbox.
        (_, Some("approval_required")) if let Some(join) = state => ask(Call::of(&Resend {
            edit: join.id,
            channel: None,
            yes: false,
            agreed: Vec::new(),
        })),
        _ if is_request => ask(Call::write(id, Change::RequestJoin {})),
        (None, _) => ("", join("Try to join")),
        (Some(_), _) => ("", join("Try to join again")),
    }
}

/// What is said while an attempt to join is pending.
pub(super) const WAITING: &str = "Your attempt to join is waiting, and is repeated by itself.";

/// `why` is `None` while the host is being asked.
pub(super) async fn pane(
    look: &Look<'_>,
    groups: &[GroupSummary],
    id: GroupId,
    why: Option<Error>,
) -> Result<Pane, Error> {
    let (stands, awaits_admission, after_loss) = {
        let mut link = look.app.link.lock();
        let stands = link.seat(id, &look.me.did).and_then(|seat| seat.standing);
        let after_loss = link.awaits((id, look.me.did));
        (stands, link.awaits_admission(id, &look.me.did), after_loss)
    };
    let listed = groups.iter().find(|it| it.group == id);
    let name = listed.and_then(|it| it.name.as_deref());
    let (symbol, title, about) = match &why {
        None => ("clock", "Loading…", ""),
        Some(_) if after_loss == Some(Awaits::Seal) => (
            "clock",
            name.unwrap_or("A private group"),
            "This group is sealed, since its host lost data. It opens once its owner and moderators are back, \
             or the host's operator ends the seal.",
        ),
        Some(Error::Forbidden(_)) if after_loss == Some(Awaits::Vouch) => (
            "lock",
            name.unwrap_or("A private group"),
            "This group's host lost data, and must make sure that this is you. Sign out under My data, and \
             sign in again with your recovery phrase.",
        ),
        // This server is giving the host the word that it wants.
        Some(_) if after_loss.is_some() => ("clock", "Loading…", ""),
        Some(Error::Forbidden(_)) => ("lock", name.unwrap_or("A private group"), standing(stands)),
        Some(Error::NotFound(_)) => (
            "alert",
            "No such group",
            "Your server's host does not know it.",
        ),
        Some(_) if awaits_admission => (
            "cloud",
            "Out of reach",
            "Your server needs the host to confirm that you are still in this group, and cannot ask now.",
        ),
        Some(_) => (
            "cloud",
            "Out of reach",
            "Your server has no copy of this group, and cannot get one now.",
        ),
    };
    let is_shut = matches!(why, Some(Error::Forbidden(_))) && after_loss.is_none();
    let (how, buttons) = match is_shut {
        true => ways_in(id, stands, look.last_attempt(id).await?.as_ref()),
        false => Default::default(),
    };
    let was_in = is_shut && !matches!(stands, None | Some(Standing::Requested));
    let unsaved = look.unsaved(Some(id)).await?;
    let content = html! {
        div.empty data-shut=[why.is_some().then_some(id)] {
            (icon(symbol)) h2 { bdi { (title) } } p { (about) " " (how) (reason_if_out(look, id)) }
            @if was_in { small { "Its id is " code { (id) } } }
            div.row {
                (buttons)
                @if why.is_some() { (forgetting(id, stands)) }
            }
        }
        @if !unsaved.is_empty() {
            (card("Your edits that are not saved", html! { (unsent::earlier(&unsaved)) div { @for edit in &unsaved { (unsent::line(edit, "")) } } }))
        }
    };
    Ok(Pane::sheet(symbol, title, content))
}
