//! The moderators' queue of reported posts.

use hearth_core::{Did, EditId, GroupId, Permission, PostAt, Within};
use maud::{Markup, html};

use super::{Pane, pager};
use crate::Error;
use crate::api::{Change, CloseReport};
use crate::store::complaints;
use crate::views::Visit;
use crate::views::reports::Accusation;
use crate::web::gather::{Group, Shown, Subject};
use crate::web::html::post::excerpt;
use crate::web::html::{Call, empty, person, time, unsent};

/// Open reports on a page, and how many reports of any kind are looked through for them.
const REPORTS: usize = 20;
const LOOKED_AT: u32 = 500;

pub(super) async fn pane(group: &Group<'_>) -> Result<Pane, Error> {
    let (mut cards, mut next, mut trouble) = (Vec::new(), None, None);
    if group.may(Permission::Hide) {
        cards = kept_here(group).await?;
    }
    if group.may(Permission::Hide) && group.core.has_reports {
        match group.look.group(Within::reports(group.id).log()).await {
            Some(Ok(log)) => next = queue(group, &log, &mut cards).await?,
            Some(Err(_)) => trouble = Some("The reports cannot be fetched now."),
            None => trouble = Some("Loading…"),
        }
    }
    let content = html! {
        @for card in &cards { (card) }
        @if let Some(trouble) = trouble { p.muted { (trouble) } }
        @else if cards.is_empty() && next.is_none() && !group.look.is_loading() {
            (empty("alert", "No reports", "Moderators find here the posts that members report."))
        }
        (pager(group.look, next))
    };
    Ok(Pane::sheet("alert", "Reports", content))
}

/// Adds a page of open reports, newest first. Gives the index before which older ones may be.
async fn queue(
    group: &Group<'_>,
    log: &Group<'_>,
    cards: &mut Vec<Markup>,
) -> Result<Option<u32>, Error> {
    let Some((number, count)) = log.extent(Within::reports(group.id).channel) else {
        return Ok(None);
    };
    if log.as_of.stale && !group.as_of.stale {
        cards.push(super::stale_banner(log));
    }
    let end = group.look.place.start().unwrap_or(count).min(count);
    let all = log
        .posts(number, end.saturating_sub(LOOKED_AT)..end)
        .await?;
    let open = Vec::from_iter(
        all.iter()
            .rev()
            .filter(|it| !it.post.is_taken_down())
            .take(REPORTS),
    );
    for report in &open {
        let said = report.text().and_then(|it| Accusation::read(it, group.id));
        let reason = said.as_ref().map(|it| &*it.reason).or(report.text());
        let close = Call::write(
            log.id,
            Change::Hide {
                post: report.post.uri,
                on: true,
            },
        );
        let about = match &said {
            Some(it) => Reported {
                address: address(group, it),
                ..reported(group, it.log, it.post.post, None).await?
            },
            None => Reported::default(),
        };
        let close = html! {
            (unsent::marks(log, Subject::Made(report.post.uri.post))) (closing(close))
        };
        let by = (report.post.author, report.post.time);
        cards.push(card(group, report.post.uri.post, by, reason, about, close));
    }
    let last = if open.len() == REPORTS {
        open.last().copied()
    } else {
        all.first()
    };
    Ok(last.map(|it| it.post.index).filter(|it| *it > 0))
}

/// The reports that an earlier release has kept on this server.
async fn kept_here(group: &Group<'_>) -> Result<Vec<Markup>, Error> {
    let (id, mut cards) = (group.id, Vec::new());
    for it in (group
        .look
        .app
        .db
        .read(move |db| complaints::oldest(db, id, REPORTS)))
    .await?
    {
        let close = Call::of(&CloseReport {
            group: id,
            post: it.post,
            reporter: it.reporter,
        });
        let about = reported(group, id, it.post, Some(it.at)).await?;
        let name = format!("{}-{}", it.post, it.reporter);
        cards.push(card(
            group,
            name,
            (it.reporter, it.time_ms),
            Some(&it.reason),
            about,
            closing(close),
        ));
    }
    Ok(cards)
}

/// A reported post as it is now, and the button that hides it.
#[derive(Default)]
struct Reported {
    post: Option<Markup>,
    hide: Markup,
    /// What is shown if the post is not.
    address: Markup,
}

fn address(group: &Group, said: &Accusation) -> Markup {
    let mut channels = group.core.channels.iter();
    let channel = channels.find(|it| it.private_log(group.id) == Some(said.log));
    html! {
        @if let Some(channel) = channel { " It is said to be in #" bdi { (channel.name) } "." }
        " Its address is " code { (said.post) }
    }
}

fn closing(call: Call) -> Markup {
    call.button("button small", "Close the report")
}

/// It comes from its own log, so a moderator who is not in a private channel is not shown it.
async fn reported(
    group: &Group<'_>,
    log: GroupId,
    post: EditId,
    at: Option<PostAt>,
) -> Result<Reported, Error> {
    let is_in = |it| group.is_in(it) && it.private_log(group.id) == Some(log);
    let private = match group.core.channels.iter().any(is_in) {
        true => group.look.group(log).await.and_then(Result::ok),
        false => None,
    };
    let Some(log) = private.as_ref().or((log == group.id).then_some(group)) else {
        return Ok(Reported::default());
    };
    let (group, confirmed) = (log.id, true);
    let find = async move |app: std::sync::Arc<crate::web::App>, me: std::sync::Arc<_>| {
        Ok(app
            .views
            .place_of(
                Visit {
                    member: &me,
                    group,
                    confirmed,
                },
                post,
            )
            .await
            .found())
    };
    let at = at.or_else(|| {
        log.look
            .fetch(format!("place {group} {post}"), 0, find)?
            .ok()?
    });
    let shown = log
        .posts_at(at)
        .await?
        .pop()
        .filter(|it| it.post.uri.post == post);
    let hide = |it: &Shown| {
        Call::write(
            group,
            Change::Hide {
                post: it.post.uri,
                on: true,
            },
        )
    };
    Ok(Reported {
        address: html! {},
        hide: html! {
            @if let Some(it) = shown.as_ref().filter(|it| it.stands()) { (hide(it).button("button small danger", "Hide the post")) }
        },
        post: shown.map(|it| html! {
            div { (excerpt(log, &it, html! {})) }
            @if it.post.revised && it.stands() {
                p.muted { "Its author has revised it, so the reporter may have seen another text." }
            }
        }),
    })
}

fn card(
    group: &Group,
    id: impl std::fmt::Display,
    (reporter, time_ms): (Did, u64),
    reason: Option<&str>,
    about: Reported,
    close: Markup,
) -> Markup {
    html! {
        section.card.stack id={ "report-" (id) } {
            p { (person(group, &reporter)) " reported this, " small { (time(time_ms)) } }
            @match reason {
                Some(reason) => p.plain dir="auto" { (reason) },
                None => p.muted { "Their reason cannot be shown now." },
            }
            (about.post.unwrap_or_else(|| html! { p.muted { "The post cannot be shown to you now." (about.address) } }))
            div.row.end { (about.hide) (close) }
        }
    }
}
