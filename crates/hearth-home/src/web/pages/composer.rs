//! The box that a post is written in, or what stands in its place. These are hints from the view:
//! the group decides each post when it arrives.

use hearth_core::page::Channel;
use hearth_core::{Action, Permission, PostUri, Standing, limits};
use maud::{Markup, html};

use super::outside;
use crate::api::Change;
use crate::web::gather::{Group, Subject};
use crate::web::html::{Call, icon, time, unsent};

/// The files that a request can carry beside a text. The limit on a post counts what cleaning leaves
/// of them, so the server judges that.
const UNCLEANED_BYTES: usize = crate::api::REQUEST_BYTES / 32 * 23;

pub(super) fn composer(group: &Group, channel: &Channel, parent: Option<PostUri>) -> Markup {
    let exempt = group.may(Permission::Announce);
    let notice = if !group.is_inside() {
        join(group)
    } else if channel.closed.is_some() {
        html! { "This channel is closed." }
    } else if channel.read_only.is_some() && !exempt {
        html! { "This channel is read-only." }
    } else {
        let timeout = group.me.as_ref().and_then(|me| group.timed_out_until(me));
        return html! {
            @if let Some(until_ms) = timeout {
                small.rejected { "You are timed out until " (time(until_ms)) "." (outside::reason(group.look, group.id, until_ms)) }
            } @else if channel.slow > 0 && !exempt {
                small { "Slow mode: one post every " (channel.slow) " s. Others wait their turn." }
            }
            @if parent.is_none() && group.is_nameless() {
                small #nameless {
                    "Others here see you only as " (Group::tag(&group.look.me.did)) ". "
                    button.replies type="button" data-adjust="dialog=name" { "Choose a name" }
                }
            }
            (form(group, channel, parent))
        };
    };
    html! { div.notice data-shut=(channel.id) { (notice) } }
}

fn join(group: &Group) -> Markup {
    let mut own = group.pending(Subject::Member(group.look.me.did));
    let is_waiting = own.any(|it| matches!(it, Action::Join { .. } | Action::RequestJoin {}));
    let (door, is_banned) = (&group.core.door, group.standing == Some(Standing::Banned));
    let label = match (group.standing, door.approval) {
        _ if is_waiting => None,
        (Some(Standing::Banned), _) | (Some(Standing::Requested), true) => None,
        (_, true) => Some("Ask to join"),
        _ => Some("Join this group").filter(|_| group.core.profile.open),
    };
    html! {
        (outside::standing(group.standing)) (outside::reason_if_out(group.look, group.id))
        @if is_waiting {
            " " (outside::WAITING)
            @if door.joins_per_minute > 0 { " The group limits how many can join in a minute." }
        } @else if !(is_banned || door.approval || group.core.profile.open) { " Joining takes an invite." }
        @if let Some(label) = label { (Call::write(group.id, Change::Join {}).button("button primary", label)) }
        @if group.standing == Some(Standing::Requested) { (outside::withdrawal(group.id)) }
        (unsent::marks(group, Subject::Member(group.look.me.did)))
    }
}

fn form(group: &Group, channel: &Channel, parent: Option<PostUri>) -> Markup {
    let post = Change::Post {
        bot: false,
        channel: channel.id.to_string(),
        text: String::new(),
        parent,
        uncached: false,
        files: Vec::new(),
    };
    let (id, label) = match parent {
        Some(parent) => (parent.post, "Write a reply".into()),
        None => (channel.id, format!("Post to #{}", channel.name)),
    };
    let (most, mib) = (limits::ATTACHMENTS, limits::ATTACHED_BYTES >> 20);
    let limit = format!("A post takes up to {most} files, of {mib} MiB together.");
    let fields = html! {
        div.offers data-own {}
        div.chosen data-own {}
        div.entry {
            button.tool.attach type="button" title="Attach files" aria-label="Attach files"
                data-most=(limits::ATTACHMENTS) data-bytes=(limits::ATTACHED_BYTES)
                data-uncleaned=(UNCLEANED_BYTES) data-limit=(limit) { (icon("plus")) }
            input type="file" multiple hidden;
            textarea name="change/post/text" rows="1" dir="auto" data-focus placeholder=(label) aria-label=(label) {}
            button.tool.primary title="Send" aria-label="Send" { (icon("send")) }
        }
    };
    let what = if parent.is_some() {
        "A reply"
    } else {
        "A post"
    };
    html! {
        div.draft id={ "draft-" (id) } data-within={ (group.id) " " (channel.id) }
            data-label={ (what) " in #" (channel.name) " of " (group.core.profile.name) } {
            (Call::write(group.id, post).form("composer", fields))
        }
    }
}
