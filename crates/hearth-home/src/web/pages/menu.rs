//! The rail of groups and the sidebar, which a phone shows as a drawer.

use hearth_core::Permission;
use maud::{Markup, html};

use super::group_name;
use crate::Error;
use crate::api::{GroupSummary, NotifyLevel, Status};
use crate::store::complaints;
use crate::web::gather::{Group, Look, Subject, Unread};
use crate::web::html::{avatar, icon, tool, unsent};
use crate::web::place::{Page, Place};

pub(super) struct Menu {
    pub(super) markup: Markup,
    /// The unread posts that call for attention, in all groups.
    pub(super) alerts: u32,
}

#[expect(
    clippy::indexing_slicing,
    reason = "the place comes from the same list"
)]
pub(super) async fn menu(
    look: &Look<'_>,
    place: &Place,
    groups: &[GroupSummary],
    open: Option<&Group<'_>>,
) -> Result<Menu, Error> {
    let (pending, rejected) = look.count_unsaved().await?;
    let unsaved = html! {
        @if pending + rejected > 0 { span.count.urgent[rejected > 0] { (pending + rejected) } }
    };
    let unread: Vec<_> = groups
        .iter()
        .map(|it| look.unread_with_private(it.group))
        .collect();
    let own = |page, symbol, label: &str, badge: Markup| {
        let current = (place.group.is_none() && place.page == Some(page)).then_some("page");
        html! { a href=(Place::page(None, page).href()) title=(label) aria-label=(label) aria-current=[current] { (icon(symbol)) (badge) } }
    };
    let rail = html! {
        nav #rail aria-label="Groups" {
            @for (summary, unread) in groups.iter().zip(&unread) {
                @let name = group_name(groups, summary.group);
                a.group.unread[unread.iter().any(Unread::shows)] href=(Place::channel(summary.group, None).href()) title=(name)
                    aria-label=(name) aria-current=[(place.group == Some(summary.group)).then_some("page")] {
                    (avatar(summary.group, summary.name.as_deref().unwrap_or("?"))) (alerts(unread))
                }
            }
            (own(Page::Groups, "plus", "Add a group", html! {}))
            span.grow {}
            (own(Page::Outbox, "tray", "Outbox", unsaved))
            (own(Page::Data, "file", "My data", html! {}))
        }
    };
    let side = match open {
        Some(group) => {
            let listed = groups.iter().position(|it| it.group == group.id);
            let id = group.id;
            let reports = match group.may(Permission::Hide) {
                true => Some(
                    look.app
                        .db
                        .read(move |db| complaints::count(db, id))
                        .await?
                        + look.open_reports(id),
                ),
                false => None,
            };
            group_side(group, place, listed.map_or(&[], |at| &unread[at]), reports)
        }
        None => own_side(look, place, &look.app.spoken_name(look.me).await?),
    };
    let markup = html! {
        div #menu .open[place.menu] { (look.part("rail", rail)) (look.part("side", side)) }
        @if place.menu { button.scrim type="button" aria-label="Close the menu" {} }
    };
    let alerts = unread.iter().flatten().map(Unread::alerts).sum();
    Ok(Menu { markup, alerts })
}

/// The badge for what calls for attention in some channels. It has an `@` if all of that is mentions.
fn alerts(channels: &[Unread]) -> Markup {
    let are_mentions = channels.iter().all(|it| it.alerts() <= it.mentions);
    let prefix = if are_mentions { "@" } else { "" };
    count(channels.iter().map(Unread::alerts).sum(), prefix, true)
}

fn count(count: u32, prefix: &str, urgent: bool) -> Markup {
    html! {
        @if count > 0 { span.count.urgent[urgent] { (prefix) (count.min(99)) @if count > 99 { "+" } } }
    }
}

fn item(place: &Place, to: Place, symbol: &str, label: &str, badge: Markup) -> Markup {
    let current = (place.group == to.group && place.page == to.page).then_some("page");
    let id = (to.page == Some(Page::Search)).then_some("search-link");
    html! { a.item id=[id] href=(to.href()) aria-current=[current] { (icon(symbol)) span.grow { (label) } (badge) } }
}

/// `reports` is how many wait, if the member is a moderator.
fn group_side(group: &Group, place: &Place, unread: &[Unread], reports: Option<u32>) -> Markup {
    let (did, name) = (group.look.me.did, group.name(&group.look.me.did));
    let page = |page, symbol, label, badge| {
        item(
            place,
            Place::page(Some(group.id), page),
            symbol,
            label,
            badge,
        )
    };
    let requests = group.core.door.requests.len() as u32 * u32::from(group.may(Permission::Invite));
    let mut channels: Vec<_> = group.core.channels.iter().enumerate().collect();
    // Whoever manages channels can rename or close one that they cannot read.
    channels.retain(|(_, it)| group.is_in(it) || group.may(Permission::Channels));
    channels.sort_by_key(|(_, channel)| channel.closed.is_some());
    html! {
        aside #side {
            header.bar {
                h2.clip.grow { bdi { (group.core.profile.name) } }
                @if group.may(Permission::Invite) { (tool("link", "Invite people", "dialog=invite")) }
            }
            nav aria-label="Channels and pages" {
                h3 { "Channels" @if group.may(Permission::Channels) { (tool("plus", "New channel", "dialog=channel&object=")) } }
                @for (number, channel) in channels {
                    @let unread = unread.get(number).copied().unwrap_or_default();
                    a.item.channel.unread[unread.shows()] href=(Place::channel(channel.private_log(group.id).unwrap_or(group.id), Some(channel.id)).href())
                        aria-current=[(place.channel == Some(channel.id)).then_some("page")] {
                        (icon(super::channel::symbol(channel)))
                        span.clip.grow { bdi { (channel.name) } }
                        @if channel.closed.is_some() { span.tag { "closed" } }
                        @if group.pending(Subject::Made(channel.id)).next().is_some() {
                            span.unhurried { (unsent::state(Status::Pending, None)) }
                        }
                        @if unread.level == NotifyLevel::Muted { span.quiet title="Muted" { (icon("bell-off")) } }
                        @else if unread.alerts() > 0 { (alerts(&[unread])) }
                        @else { (count(unread.posts, "", false)) }
                    }
                }
                h3 { "Group" }
                (page(Page::Search, "search", "Search", html! {}))
                (page(Page::Pins, "pin", "Pinned", html! {}))
                (page(Page::Members, "people", "Members", count(requests, "", true)))
                @if let Some(reports) = reports { (page(Page::Reports, "alert", "Reports", count(reports, "", true))) }
                (page(Page::Audit, "list", "Audit log", html! {}))
                (page(Page::Settings, "settings", "Settings", html! {}))
            }
            footer {
                button.item type="button" data-adjust="dialog=name" {
                    (avatar(did, &name))
                    span.clip { b { bdi { (name) } } small { @if name == Group::tag(&did) { "Set your name" } @else { (Group::tag(&did)) } } }
                }
                (tool("keys", "Keyboard", "dialog=keys"))
                button.tool #sign-out type="button" title="Sign out" aria-label="Sign out" { (icon("exit")) }
            }
        }
    }
}

fn own_side(look: &Look, place: &Place, name: &str) -> Markup {
    let page = |page, symbol, label| item(place, Place::page(None, page), symbol, label, html! {});
    html! {
        aside #side {
            header.bar { img src="/icon.svg" alt="" width="22" height="22"; h2 { "Hearth" } }
            nav aria-label="Pages" {
                h3 { "Yours" }
                (page(Page::Groups, "plus", "Add a group"))
                (page(Page::Outbox, "tray", "Outbox"))
                (page(Page::Records, "pen", "My records"))
                (page(Page::Data, "file", "My data"))
            }
            footer {
                div.item { (avatar(look.me.did, name)) span.clip { b { bdi { (name) } } small { (Group::tag(&look.me.did)) } } }
                (sign_out())
            }
        }
    }
}

pub(super) fn sign_out() -> Markup {
    html! { button.button.small #sign-out type="button" { "Sign out" } }
}
