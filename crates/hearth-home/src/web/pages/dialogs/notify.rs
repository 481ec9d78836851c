//! The dialog that sets which of a channel's posts call for the member's attention.

use maud::html;

use super::Content;
use crate::api::{NotifyLevel, SetNotify};
use crate::web::gather::Group;
use crate::web::html::{Call, icon};
use crate::web::place::{Page, Place};

const LEVELS: [(NotifyLevel, &str, &str); 3] = [
    (
        NotifyLevel::All,
        "All posts",
        "Every post gets a badge and a notification.",
    ),
    (
        NotifyLevel::Mentions,
        "Mentions",
        "Only mentions, replies and announcements do.",
    ),
    (
        NotifyLevel::Muted,
        "Muted",
        "Nothing does, and the channel never looks unread.",
    ),
];

pub(super) fn dialog(group: &Group) -> Option<Content> {
    let (_, channel) = group.core.channel(&group.look.place.object?)?;
    let now = group.look.tab.reading.level(group.id, channel.id);
    let content = html! {
        div {
            @for (level, name, about) in LEVELS {
                (Call::of(&SetNotify { group: group.id.to_string(), channel: channel.id.to_string(), level })
                    .pressed(level == now)
                    .button("item choice", html! { (icon("check")) span { b { (name) } small { (about) } } }))
            }
        }
        small { "Each browser's notifications are turned on under " a href=(Place::page(None, Page::Data).href()) { "My data" } "." }
    };
    Some((format!("Notifications for #{}", channel.name), content))
}
