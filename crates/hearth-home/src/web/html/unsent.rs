//! The member's own edits, and what became of them.

use hearth_core::{Action, Seq};
use maud::{Markup, html};

use super::post::{clipped, header};
use super::{Call, avatar, files, icon, markdown, time};
use crate::accepting::action_name;
use crate::api::{Change, Dismiss, Resend, Status};
use crate::views::intents::{about, intent};
use crate::web::gather::{Group, LISTED, OwnEdit, Subject};
use crate::web::place::{Page, Place};

const HELD_BACK: &str = "Its text is held back: your server was restored, and has yet to hear from the host whether you retracted it.";

/// Pending, saved or rejected.
pub(in crate::web) fn state(status: Status, seq: Option<Seq>) -> Markup {
    let (word, symbol) = match status {
        Status::Saved => ("saved", "check"),
        Status::Pending => ("pending", "clock"),
        Status::Lost => ("lost", "alert"),
        Status::Rejected => ("rejected", "alert"),
    };
    let title = seq.map(|seq| format!("Entry {seq} of the group's log"));
    html! { span class={ "state " (word) } title=[title] { (icon(symbol)) (word) } }
}

/// A post that the view does not show. It has the id that it will have there.
pub(in crate::web) fn post(group: &Group, pane: &str, edit: &OwnEdit) -> Markup {
    let (me, id) = (group.look.me.did, format!("{pane}-{}", edit.state.id));
    let Some(text) = edit.text.as_deref().or(edit.is_held_back.then_some("")) else {
        return html! {};
    };
    let state = state(edit.state.status, edit.state.seq);
    let element = html! {
        article.post.unsent id=(id) tabindex="-1" {
            (avatar(me, &group.name(&me)))
            div.content {
                (header(group, (&me, false), edit.state.id.created_us() / 1000, state))
                div.text dir="auto" { (markdown(group, clipped(text))) }
                @if edit.is_held_back { p.muted { (HELD_BACK) } }
                (read_all(edit))
                (files::listed(edit))
                @if edit.state.why.as_deref() != Some("unanswered") { (fate(edit)) }
            }
        }
    };
    group.look.part(&id, element)
}

/// A revision or a reaction that is not saved, under its post.
pub(super) fn change(group: &Group, edit: &OwnEdit) -> Markup {
    html! {
        div.unhurried[edit.state.status == Status::Pending] {
            div.row { small { (what(edit)) } (state(edit.state.status, None)) }
            @if let Some(text) = &edit.text { div.text.muted dir="auto" { (markdown(group, clipped(text))) } }
            (read_all(edit))
            @if edit.state.why.as_deref() != Some("unanswered") { (fate(edit)) }
        }
    }
}

/// A mark for each of the member's pending edits to a subject.
pub(in crate::web) fn marks(group: &Group, subject: Subject) -> Markup {
    html! { @for action in group.pending(subject) { (mark(group, action)) } }
}

pub(super) fn mark(group: &Group, action: &Action) -> Markup {
    let what = intent(action, Some(&group.core), |did| group.name(did));
    html! {
        span.mark.unhurried {
            (state(Status::Pending, None)) " " small { bdi { (what.unwrap_or_else(|| kind(action))) } }
        }
    }
}

/// How many of the member's edits in a group are pending, for the bar of each of its pages.
pub(in crate::web) fn tally(count: usize) -> Markup {
    html! {
        @if count > 0 {
            a.tally.tag.pending.unhurried href=(Place::page(None, Page::Outbox).href()) {
                (count.min(99)) @if count > 99 { "+" } " pending"
            }
        }
    }
}

/// An edit in a list that is in the order of writing, with the name of its group.
pub(in crate::web) fn line(edit: &OwnEdit, group: &str) -> Markup {
    row(edit, group, fate(edit), html! {})
}

/// An edit in a list that has the newest first, with any `more` buttons. Sending those again from
/// the top would reverse them, so what still waits in the outbox leads there.
pub(in crate::web) fn record(edit: &OwnEdit, group: &str, more: Markup) -> Markup {
    let state = &edit.state;
    let fate = html! {
        @if matches!(state.status, Status::Rejected | Status::Lost) && !edit.is_dismissed {
            div.fate.rejected {
                span { (state.message.as_deref().unwrap_or_default()) }
                a href=(Place::page(None, Page::Outbox).href()) { "It waits in the outbox" }
            }
        } @else { (fate(edit)) }
    };
    row(edit, group, fate, more)
}

/// The post that a retraction is about.
#[expect(clippy::expect_used, reason = "a retraction names a post")]
pub(in crate::web) fn target(edit: &OwnEdit, group: &str, more: Markup) -> Markup {
    let post = edit.state.uri.expect("a retraction names a post");
    html! {
        div.line id={ "edit-" (edit.state.id) } {
            div.grow {
                small { "Your post in " bdi { (group) } " · " (time(post.post.created_us() / 1000)) }
                @match &edit.text {
                    Some(text) => p.plain dir="auto" { (clipped(text).text) },
                    None => p.muted { "Its text is not on this server." },
                }
                (files::listed(edit))
            }
            (more)
        }
    }
}

fn row(edit: &OwnEdit, group: &str, fate: Markup, more: Markup) -> Markup {
    let about = about(&edit.action).filter(|_| edit.state.status != Status::Saved);
    html! {
        div.line id={ "edit-" (edit.state.id) } {
            div.grow {
                div.row {
                    @if edit.is_replaced {
                        span.tag title="The group shows a later version of this post." { "replaced" }
                    } @else { (state(edit.state.status, edit.state.seq)) }
                    small {
                        bdi { (what(edit)) }
                        @if !group.is_empty() { " in " bdi { (group) } }
                        " · " (time(edit.state.id.created_us() / 1000))
                    }
                }
                @if let Some(text) = edit.text.as_deref().or(about) { p.plain dir="auto" { (clipped(text).text) } }
                @if edit.is_held_back { p.muted { (HELD_BACK) } }
                (read_all(edit))
                (files::listed(edit))
                (fate)
            }
            (more)
        }
    }
}

/// The way to the rest of a text that is clipped.
fn read_all(edit: &OwnEdit) -> Markup {
    html! {
        @if edit.text.as_deref().is_some_and(|text| clipped(text).is_cut) {
            button.replies type="button" data-adjust={ "dialog=text&object=" (edit.state.id) } { "Read all" }
        }
    }
}

/// A way to the outbox, if a list of unsaved edits is too long to have the oldest.
pub(in crate::web) fn earlier(listed: &[OwnEdit]) -> Markup {
    let unsaved = listed.iter().filter(|it| it.state.status != Status::Saved);
    html! {
        @if unsaved.count() >= LISTED {
            div.divider {
                a href=(Place::page(None, Page::Outbox).href()) { "The outbox has all your edits that are not saved" }
            }
        }
    }
}

fn what(edit: &OwnEdit) -> String {
    edit.intent.clone().unwrap_or_else(|| kind(&edit.action))
}

fn kind(action: &Action) -> String {
    match action {
        Action::Revise { .. } => "Revision".into(),
        Action::Retract { .. } => "Retraction".into(),
        other => {
            let spaced = |letter: char| match letter {
                'A'..='Z' => format!(" {}", letter.to_ascii_lowercase()),
                '_' => " ".into(),
                _ => letter.into(),
            };
            let name = action_name(other);
            let (first, rest) = name.split_at(1);
            first.to_uppercase() + &rest.chars().map(spaced).collect::<String>()
        }
    }
}

/// Why an edit is not saved, and what can be done about that.
fn fate(edit: &OwnEdit) -> Markup {
    let state = &edit.state;
    let is_post = matches!(edit.action, Action::Post { .. });
    html! {
        @match state.status {
            Status::Saved => {}
            Status::Pending => div.fate.pending {
                @if state.why.as_deref() == Some("offline") {
                    span { "It is sent when the group's server can be reached." }
                } @else { span { (state.message.as_deref().unwrap_or_default()) } }
                @if let Some(post) = state.uri.filter(|_| is_post && edit.text.is_some()) {
                    (Call::write(state.group, Change::Retract { post })
                        .confirm("Retract this post? Its text is erased for good.")
                        .button("replies", "Retract"))
                }
                @if state.why.as_deref() == Some("waiting") {
                    (Call::write(state.group, Change::Abandon { edit: state.id }).button("replies", "Abandon"))
                }
            },
            Status::Rejected if matches!(edit.action, Action::Retract { .. }) => div.fate.rejected {
                span { (state.message.as_deref().unwrap_or_default()) " It took nothing down." }
                a href=(Place::page(None, Page::Data).href()) { "Sign it again or dismiss it" }
            },
            Status::Rejected | Status::Lost if state.resent.is_some() => div.fate {
                span.tag { "resent" } span.muted { (state.message.as_deref().unwrap_or_default()) " You sent it again." }
            },
            Status::Rejected | Status::Lost => div.fate.rejected {
                span { (state.message.as_deref().unwrap_or_default()) }
                (again(edit))
                @if !edit.is_dismissed { (Call::of(&Dismiss { edit: state.id }).button("button small", "Dismiss")) }
            },
        }
    }
}

fn again(edit: &OwnEdit) -> Markup {
    // A text is weighed only if there is something to ask, so one press after another keeps their order.
    let is_weighed = edit.text.is_none() || edit.may_gain_readers;
    let call = || {
        let call = Call::of(&Resend {
            edit: edit.state.id,
            channel: None,
            yes: false,
            agreed: Vec::new(),
        })
        .resends(&edit.action)
        .quiet();
        if is_weighed { call.weigh() } else { call }
    };
    let fields = html! {
        select name="channel" aria-label="Channel" {
            @for (id, name) in &edit.elsewhere { option value=(id) { "#" (name) } }
        }
        button.button.small { "Send there" }
    };
    let can_only_fail = edit.is_shut_out
        || edit.state.reason.as_deref() == Some("retracted")
        || matches!(
            edit.action,
            Action::CreateInvite { .. } | Action::RevokeKey { .. }
        );
    html! {
        @if !can_only_fail { (call().button("button small", "Send again")) }
        @if !edit.elsewhere.is_empty() { (call().form("", fields)) }
    }
}
