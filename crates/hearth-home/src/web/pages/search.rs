//! Searching a group.

use maud::{Markup, html};

use super::{Pane, pager};
use crate::Error;
use crate::web::gather::{Group, Query, Results};
use crate::web::html::post::excerpt;
use crate::web::html::{card, counted, empty, search_box, unsent};

pub(super) async fn pane(group: &Group<'_>) -> Result<Pane, Error> {
    let query = Query::new(&group.look.place.q);
    let about = "Search begins with what your server holds: the newest posts, those that you scrolled \
                 back to, and all that you wrote. It can then go on into older posts.";
    let results = if query.is_empty() {
        empty("search", "Search this group", about)
    } else {
        let skip = group.look.place.start().unwrap_or(0);
        let results = group.search(&query, skip).await?;
        let found = &results.posts;
        let (mut own, _) = group.look.records(Some(group.id), &query, 0).await?;
        own.retain(|edit| skip == 0 && found.iter().all(|it| Some(it.post.uri) != edit.state.uri));
        let heading = match (skip, results.next) {
            (0, None) => counted(found.len(), "post", "posts"),
            (0, _) => format!("The newest {}", counted(found.len(), "post", "posts")),
            _ => counted(found.len(), "older post", "older posts"),
        };
        html! {
            (reach(group, &results))
            @if found.is_empty() && own.is_empty() && !results.is_sweeping {
                (empty("search", "Nothing found", "None of the posts that were searched has all these words."))
            }
            @if !found.is_empty() {
                (card(&heading, html! { div { @for shown in found { (excerpt(group, shown, html! {})) } } }))
            }
            (pager(group.look, results.next))
            @if !own.is_empty() {
                (card("In your own records", html! { div { @for edit in &own { (unsent::record(edit, "", html! {})) } } }))
            }
        }
    };
    let content = html! { (search_box("Search for words")) (results) };
    Ok(Pane::sheet("search", "Search", content))
}

/// How far the search has looked, and the way further.
fn reach(group: &Group, results: &Results) -> Markup {
    let is_all = results.total.is_some_and(|total| results.searched >= total);
    html! {
        div #reach .row role="status" {
            small.grow {
                @match results.total {
                    _ if is_all => "Every post was searched.",
                    Some(total) => { "Only " (results.searched) " of the group's " (total) " posts were searched." },
                    None => { "Only the " (results.searched) " posts that your server holds were searched." },
                }
                @if results.is_full { " Too many match to list them all; add a word." }
                @else if results.is_sweeping { " Searching…" }
            }
            @if results.has_further && !(is_all || results.is_full || results.is_sweeping || group.as_of.stale) {
                button.button.small type="button" data-adjust={ "further=" (group.look.place.further.saturating_add(1)) } {
                    "Search older posts"
                }
            }
        }
    }
}
