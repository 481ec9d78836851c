//! The moderators' queue of reported posts.

use hearth_core::Permission;
use maud::{Markup, html};

use super::Pane;
use crate::Error;
use crate::api::{Change, CloseReport};
use crate::store::complaints::{self, Complaint};
use crate::web::gather::{Group, Shown};
use crate::web::html::post::excerpt;
use crate::web::html::{Call, empty, person, time};

/// Reports shown: the oldest.
const REPORTS: usize = 20;

pub(super) async fn pane(group: &Group<'_>) -> Result<Pane, Error> {
    let (id, limit) = (group.id, REPORTS * usize::from(group.may(Permission::Hide)));
    let oldest = move |db: &_| complaints::oldest(db, id, limit);
    let mut queue = group.look.app.db.read(oldest).await?;
    queue.truncate(group.room_at(queue.iter().map(|it| it.at)));
    let posts = group
        .posts_at(Vec::from_iter(queue.iter().map(|it| it.at)))
        .await?;
    let content = html! {
        @for it in &queue { (report(group, it, posts.iter().find(|shown| shown.post.uri.post == it.post))) }
        @if queue.is_empty() {
            (empty("alert", "No reports", "Moderators find here the posts that members of this server report."))
        }
    };
    Ok(Pane::sheet("alert", "Reports", content))
}

fn report(group: &Group, it: &Complaint, shown: Option<&Shown>) -> Markup {
    let close = CloseReport {
        group: group.id,
        post: it.post,
        reporter: it.reporter,
    };
    html! {
        section.card.stack id={ "report-" (it.post) "-" (it.reporter) } {
            p { (person(group, &it.reporter)) " reported this, " small { (time(it.time_ms)) } }
            p.plain dir="auto" { (it.reason) }
            @match shown {
                Some(shown) => div { (excerpt(group, shown, html! {})) },
                None => p.muted { "The post cannot be shown now." },
            }
            @if shown.is_some_and(|it| it.post.revised && it.stands()) {
                p.muted { "Its author has revised it, so the reporter may have seen another text." }
            }
            div.row.end {
                @if let Some(shown) = shown.filter(|it| it.stands()) {
                    (Call::write(group.id, Change::Hide { post: shown.post.uri, on: true }).button("button small danger", "Hide the post"))
                }
                (Call::of(&close).button("button small", "Close the report"))
            }
        }
    }
}
