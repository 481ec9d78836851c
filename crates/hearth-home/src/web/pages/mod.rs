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
mod private;
mod reports;
mod seal;
mod search;
mod settings;
mod thread;

use hearth_core::page::Channel;
use hearth_core::{Action, EditId, GroupId, Permission, Standing, Within};
use maud::{Markup, html};

use super::gather::{Group, Look};
use super::html::{advice, card, empty, icon, unsent};
use super::place::{Page, Place};
use crate::Error;
use crate::api::{GroupSummary, Status};
use crate::writes::InviteCode;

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

    /// What stands beside the menu in place of a pane that cannot be shown.
    fn failed(error: Error) -> Self {
        Self::sheet("alert", "Hearth", failure(&error))
    }
}

fn failure(error: &Error) -> Markup {
    empty("alert", "This page cannot be shown", advice(error))
}

pub(super) async fn render(look: &Look<'_>) -> Rendered {
    try_render(look).await.unwrap_or_else(|error| Rendered {
        title: "Hearth".into(),
        place: look.place.clone(),
        body: html! { main.pane #main { (failure(&error)) div.row.end { (menu::sign_out()) } } },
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
    let invited = place.invite.as_deref().and_then(InviteCode::parse);
    let is_in = |it: &&GroupSummary| it.standing == Some(Standing::Active) && it.name.is_some();
    if let Some(code) = invited
        && followed
            .iter()
            .filter(is_in)
            .any(|it| it.group == code.group)
    {
        place = Place::channel(code.group, None);
    }
    if place.page.is_none() {
        place.group = place.group.or(followed.first().map(|first| first.group));
    }
    let around = place.group.map(|it| look.app.link.lock().group_around(it));
    let group = match around {
        Some(id) => Some((id, look.group(id).await)),
        None => None,
    };
    let (pane, group, private) = match group {
        None => (own_pane(look, &groups).await, None, None),
        Some((_, Some(Ok(group)))) => match pane_within(&group, &mut place).await {
            Ok((pane, private)) => (Ok(pane), Some(group), private),
            Err(error) => (Err(error), Some(group), None),
        },
        Some((id, seen)) => {
            let why = seen.and_then(Result::err);
            (outside::pane(look, &groups, id, why).await, None, None)
        }
    };
    let pane = pane.unwrap_or_else(Pane::failed);
    if place.channel.is_none() {
        look.tab.reading.close();
    }
    let shown = private.as_ref().or(group.as_ref());
    let in_menu = Place {
        group: around,
        ..place.clone()
    };
    let menu = menu::menu(look, &in_menu, &followed, group.as_ref()).await?;
    let dialog = dialogs::dialog(look, group.as_ref().zip(shown)).await?;
    let retracted = look.retracted_of_kept().await?;
    let pending = match shown {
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
            @if let Some(shown) = shown { (stale_banner(shown)) }
            @if let Some(group) = &group { (seal::banner(group)) }
            // Each page has elements of its own, so nothing typed in one shows up in the next.
            div.within id=(format!("{:?}-{}", place.page, place.group.map(|it| it.to_string()).unwrap_or_default())) {
                (pane.content)
            }
        }
        (pane.beside)
        (dialog)
        @if let Some(shown) = shown { (completions::list(shown)) }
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

/// The pane of a place in a group, and the private channel's log that it shows, if any.
async fn pane_within<'a>(
    group: &Group<'a>,
    place: &mut Place,
) -> Result<(Pane, Option<Group<'a>>), Error> {
    // A notification of a report leads to that log.
    if place.group == Some(Within::reports(group.id).log()) {
        *place = Place::page(Some(group.id), Page::Reports);
    }
    let is_listed = matches!(place.page, Some(Page::Search | Page::Pins | Page::Audit));
    let is_named = |it: &&Channel| match place.group == Some(group.id) {
        true => place.page.is_none() && place.channel == Some(it.id),
        false => (place.page.is_none() || is_listed) && it.private_log(group.id) == place.group,
    };
    let named = group.core.channels.iter().find(is_named);
    let private = named.and_then(|it| Some((it, it.private_log(group.id)?)));
    place.group = Some(private.map_or(group.id, |(_, log)| log));
    let mut opened = None;
    if let Some((channel, log)) = private {
        let seen = if group.is_in(channel) {
            group.look.group(log).await
        } else {
            None
        };
        match seen {
            Some(Ok(seen)) => opened = Some(seen),
            seen => {
                (place.page, place.channel) = (None, Some(channel.id));
                group.look.tab.reading.close();
                let why = seen.and_then(Result::err);
                return Ok((private::shut(group, channel, why).await?, None));
            }
        }
    }
    let shown = opened.as_ref().unwrap_or(group);
    let mut pane = group_pane(shown, place).await?;
    if let Some(page) = place.page.filter(|_| is_listed) {
        pane.content = html! { (private::tabs(group, page, shown.id)) (pane.content) };
    } else if let Some((channel, _)) = private {
        let note = html! { small.readers { (icon("lock")) span { "Only " (private::readers(group, channel)) " can read this channel." } } };
        pane.content = html! { (note) (pane.content) };
        pane.symbol = "lock";
    }
    if let Some(channel) = place.channel.filter(|_| group.may(Permission::Channels)) {
        pane.content = html! { (rejected_changes(group, channel).await?) (pane.content) };
    }
    Ok((pane, opened))
}

/// The member's changes to a channel's settings that were rejected, and that they have yet to deal with.
async fn rejected_changes(group: &Group<'_>, id: EditId) -> Result<Markup, Error> {
    let mut edits = group.look.unsaved(Some(group.id)).await?;
    edits.retain(|it| {
        it.state.status == Status::Rejected
            && matches!(it.action, Action::LimitChannel { channel, .. } | Action::RenameChannel { channel, .. }
                | Action::CloseChannel { channel } if channel == id)
    });
    Ok(html! {
        @if !edits.is_empty() {
            div #rejected-here { (card("Your changes that were rejected", html! { div { @for edit in &edits { (unsent::line(edit, "")) } } })) }
        }
    })
}

async fn group_pane(group: &Group<'_>, place: &mut Place) -> Result<Pane, Error> {
    match place.page {
        Some(Page::Search) => Ok(search::pane(group).await),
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
    let found = groups.iter().find(|it| it.group.contains_log(&id));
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
