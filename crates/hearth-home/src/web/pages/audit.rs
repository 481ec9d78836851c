//! A group's acts of moderation.

use hearth_core::Effect;
use maud::{Markup, html};

use super::{Pane, pager};
use crate::api::{AuditEntry, ListAudit};
use crate::web::gather::Group;
use crate::web::html::{avatar, card, fetched, person, time};
use crate::web::place::Place;

/// Acts on a page.
const ACTS: u32 = 50;

pub(super) fn pane(group: &Group) -> Pane {
    let request = ListAudit {
        group: group.id.to_string(),
        before: group.look.place.start(),
        limit: ACTS,
    };
    let name = format!("audit {} {:?}", group.id, request.before);
    let audit = group.look.fetch(name, group.as_of.seq, async |app, me| {
        app.views.audit(&me, request).await
    });
    let content = fetched(audit, |audit| {
        html! {
            (card("Newest first", html! { div { @for entry in &audit.entries { (line(group, entry)) } } }))
            (pager(group.look, audit.before))
        }
    });
    Pane::sheet("list", "Audit log", content)
}

fn line(group: &Group, entry: &AuditEntry) -> Markup {
    let around = entry
        .subject
        .and_then(|did| Some((entry.summary.split_once(did.as_str())?, did)));
    html! {
        div.line {
            (avatar(entry.author, &group.name(&entry.author)))
            div.grow {
                p {
                    (person(group, &entry.author)) " "
                    @match (around, hiding(group, &entry.effect)) {
                        (Some(((before, after), did)), _) => { bdi { (before) } (person(group, &did)) bdi { (after) } }
                        (_, Some(hiding)) => (hiding),
                        _ => bdi { (entry.summary) },
                    }
                }
                small { (time(entry.time)) " · entry " (entry.seq) }
            }
        }
    }
}

/// That a post was hidden or shown again, with a link to it.
fn hiding(group: &Group, effect: &Effect) -> Option<Markup> {
    let &Effect::Hide {
        at,
        on,
        clears: None,
        ..
    } = effect
    else {
        return None;
    };
    let channel = group.core.channels.get(usize::from(at.channel))?;
    let there = Place::channel(group.id, Some(channel.id)).at(at.index);
    Some(html! {
        @if on { "hid " } @else { "unhid " } a href=(there.href()) { "a post in #" bdi { (channel.name) } }
    })
}
