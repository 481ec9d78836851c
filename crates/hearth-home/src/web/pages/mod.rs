//! The app's pages. Each fills the main pane; the menu and any dialog are added here.

mod account;
mod audit;
mod channel;
mod completions;
mod composer;
mod data;
mod dialogs;
mod groups;
mod members;
mod menu;
mod outbox;
mod outside;
mod pins;
mod reports;
mod seal;
mod search;
mod settings;
mod thread;

use hearth_core::GroupId;
use maud::{Markup, html};

use super::gather::{Group, Look};
use super::html::{empty, icon, unsent};
use super::place::{Page, Place};
use crate::Error;
use crate::api::GroupSummary;

/// A whole page.
pub(super) struct Rendered {
    pub(super) title: String,
    /// The place, with whatever was left open filled in.
    pub(super) place: Place,
    pub(super) body: Markup,
}

/// The main pane.
struct Pane {
    symbol: &'static str,
    title: String,
    /// Buttons at the end of its bar.
    tools: Markup,
    content: Markup,
    /// A second pane.
    beside: Markup,
}

impl Pane {
    /// A pane that scrolls as a whole.
    fn sheet(symbol: &'static str, title: &str, content: Markup) -> Self {
        Self {
            symbol,
            title: title.into(),
            tools: html! {},
            content: html! { div.sheet.stack { (content) } },
            beside: html! {},
        }
    }
}

pub(super) async fn render(look: &Look<'_>) -> Rendered {
    try_render(look).await.unwrap_or_else(|error| Rendered {
        title: "Hearth".into(),
        place: look.place.clone(),
        body: empty("alert", "This page cannot be shown", error.to_string()),
    })
}

async fn try_render(look: &Look<'_>) -> Result<Rendered, Error> {
    look.tab.reading.refresh().await?;
    let mut groups = look.app.views.groups(look.me).await?.groups;
    // Those that the member cannot see come last.
    groups.sort_by_key(|it| it.name.is_none());
    look.app.views.recall_names(look.me, &mut groups).await?;
    // One that is forgotten is offered only for retracting from.
    let mut followed = groups.clone();
    followed.retain(|it| look.app.link.lock().follows(it.group, &look.me.did));
    let mut place = look.place.clone();
    if place.page.is_none() {
        place.group = place.group.or(followed.first().map(|first| first.group));
    }
    let group = match place.group {
        Some(id) => Some((id, look.group(id).await)),
        None => None,
    };
    let (pane, group) = match group {
        None => (own_pane(look, &groups).await?, None),
        Some((_, Some(Ok(group)))) => (group_pane(&group, &mut place).await?, Some(group)),
        Some((id, seen)) => (
            outside::pane(look, &groups, id, seen.and_then(Result::err)).await?,
            None,
        ),
    };
    if place.channel.is_none() {
        look.tab.reading.close();
    }
    let menu = menu::menu(look, &place, &followed, group.as_ref()).await?;
    let dialog = dialogs::dialog(look, group.as_ref()).await?;
    let retracted = look.retracted_of_kept().await?;
    let pending = match &group {
        Some(group) => group.count_pending().await?,
        None => 0,
    };
    let body = html! {
        (menu.markup)
        main.pane #main {
            header.bar {
                button.tool.open-menu type="button" aria-label="Menu" data-adjust="menu=true" { (icon("menu")) }
                (icon(pane.symbol)) h1.clip.grow { bdi { (pane.title) } }
                @if look.is_loading() { small #partial .unhurried { "Loading…" } }
                (unsent::tally(pending))
                (pane.tools)
            }
            @if let Some(group) = &group { (stale_banner(group)) (seal::banner(group)) }
            // Each page has elements of its own, so nothing typed in one shows up in the next.
            div.within id=(format!("{:?}-{}", place.page, place.group.map(|it| it.to_string()).unwrap_or_default())) {
                (pane.content)
            }
        }
        (pane.beside)
        (dialog)
        @if let Some(group) = &group { (completions::list(group)) }
        @for post in retracted { span hidden data-retracted=(post) {} }
    };
    let alerts = (menu.alerts > 0).then(|| format!("({}) ", menu.alerts));
    let within = group.as_ref().map_or("Hearth", |it| &it.core.profile.name);
    let title = format!("{}{} · {within}", alerts.unwrap_or_default(), pane.title);
    Ok(Rendered { title, place, body })
}

async fn own_pane(look: &Look<'_>, groups: &[GroupSummary]) -> Result<Pane, Error> {
    match look.place.page {
        Some(Page::Outbox) => outbox::pane(look, groups).await,
        Some(Page::Data) => data::pane(look, groups).await,
        Some(Page::Records) => data::records(look, groups).await,
        _ => Ok(groups::pane(look)),
    }
}

async fn group_pane(group: &Group<'_>, place: &mut Place) -> Result<Pane, Error> {
    match place.page {
        Some(Page::Search) => search::pane(group).await,
        Some(Page::Pins) => pins::pane(group).await,
        Some(Page::Members) => Ok(members::pane(group)),
        Some(Page::Settings) => settings::pane(group).await,
        Some(Page::Reports) => reports::pane(group).await,
        Some(Page::Audit) => Ok(audit::pane(group)),
        _ => channel::pane(group, place).await,
    }
}

fn stale_banner(group: &Group) -> Markup {
    html! {
        @if group.as_of.stale {
            div.banner.stale role="alert" {
                (icon("cloud"))
                span {
                    b { "Stale." } " This is the group as of entry " (group.as_of.seq) ". Posts may have "
                    "been added or retracted since. What you write waits in your outbox."
                }
            }
        }
    }
}

fn group_name(groups: &[GroupSummary], id: GroupId) -> &str {
    let found = groups.iter().find(|it| it.group == id);
    found
        .and_then(|it| it.name.as_deref())
        .unwrap_or("a private group")
}

/// Buttons that move through a long list.
fn pager(look: &Look, next: Option<impl ToString>) -> Markup {
    html! {
        div.row.end {
            @if look.place.from.is_some() { button.button.small type="button" data-adjust="from=" { "First page" } }
            @if let Some(next) = next {
                button.button.small type="button" data-adjust={ "from=" (next.to_string()) } { "Next page" }
            }
        }
    }
}
