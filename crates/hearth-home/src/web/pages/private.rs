//! What is shown of a group's private channels, besides their posts.

use hearth_core::page::Channel;
use hearth_core::{GroupId, Permission};
use maud::{Markup, html};

use super::Pane;
use crate::Error;
use crate::web::gather::Group;
use crate::web::html::{card, icon, tool, unsent};
use crate::web::place::{Page, Place};

/// Stands in for a private channel that the member cannot see. `why` is `None` while the host is being asked.
pub(super) async fn shut(
    group: &Group<'_>,
    channel: &Channel,
    why: Option<Error>,
) -> Result<Pane, Error> {
    let log = channel.private_log(group.id);
    let about = match why {
        _ if !group.is_in(channel) => {
            html! { "Only " (readers(group, channel)) " can read this channel." }
        }
        Some(Error::Unavailable(_)) if group.core.seal.is_some() => {
            html! { "It is sealed with its group." }
        }
        Some(Error::Unavailable(_)) => {
            html! { "Your server has no copy of this channel, and cannot get one now." }
        }
        _ => html! { "Opening…" },
    };
    let unsaved = group.look.unsaved(log).await?;
    let content = html! {
        div.empty data-shut=[(!group.is_in(channel)).then_some(channel.id)] {
            (icon("lock")) h2 { bdi { (channel.name) } } p { (about) }
        }
        @if !unsaved.is_empty() {
            (card("Your edits that are not saved", html! { div { @for edit in &unsaved { (unsent::line(edit, "")) } } }))
        }
    };
    let tools = html! {
        @if group.may(Permission::Channels) && channel.closed.is_none() {
            (tool("settings", "Channel settings", &format!("dialog=channel&object={}", channel.id)))
        }
    };
    Ok(Pane {
        tools,
        ..Pane::sheet("lock", &channel.name, content)
    })
}

/// Who is in one of a group's private channels.
pub(super) fn readers(group: &Group, channel: &Channel) -> Markup {
    let role = channel
        .private
        .and_then(|it| group.core.roles.get(usize::from(it)));
    html! { "the owner and the holders of " b { bdi { (role.map_or("a role", |it| &it.spec.name)) } } }
}

/// The log and the name of each private channel that the member is in.
pub(super) fn logs<'a>(group: &'a Group) -> impl Iterator<Item = (GroupId, &'a str)> {
    let channels = group.core.channels.iter().filter(|it| group.is_in(it));
    channels.filter_map(|it| Some((it.private_log(group.id)?, &*it.name)))
}

/// Links from a group's `page` to that of each private channel which the member is in, since each has its own.
pub(super) fn tabs(group: &Group, page: Page, open: GroupId) -> Markup {
    let logs = Vec::from_iter(logs(group));
    let tab = |log: GroupId, label: Markup| {
        html! { a.item href=(Place::page(Some(log), page).href()) data-searches[page == Page::Search] aria-current=[(log == open).then_some("true")] { (label) } }
    };
    html! {
        @if !logs.is_empty() {
            nav.tabs.logs aria-label="Where to look" {
                (tab(group.id, html! { "Open channels" }))
                @for (log, name) in logs { (tab(log, html! { (icon("lock")) bdi { (name) } })) }
            }
        }
    }
}
