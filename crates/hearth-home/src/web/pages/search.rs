//! Searching a group.

use maud::html;

use super::Pane;
use crate::Error;
use crate::web::gather::{FOUND, Group, Query};
use crate::web::html::post::excerpt;
use crate::web::html::{card, counted, empty, search_box, unsent};

pub(super) async fn pane(group: &Group<'_>) -> Result<Pane, Error> {
    let query = Query::new(&group.look.place.q);
    let reach = "Search covers what your server holds: the newest posts, those that you scrolled \
                 back to, and all that you wrote.";
    let results = if query.is_empty() {
        empty("search", "Search this group", reach)
    } else {
        let found = group.search(&query).await?;
        let (mut own, _) = group.look.records(Some(group.id), &query, 0).await?;
        own.retain(|edit| found.iter().all(|it| Some(it.post.uri) != edit.state.uri));
        let heading = match found.len() {
            FOUND => format!("The newest {FOUND} posts"),
            count => counted(count, "post", "posts"),
        };
        html! {
            @if found.is_empty() && own.is_empty() { (empty("search", "Nothing found", reach)) }
            @if !found.is_empty() {
                (card(&heading, html! { div { @for shown in &found { (excerpt(group, shown, html! {})) } } }))
            }
            @if !own.is_empty() {
                (card("In your own records", html! { div { @for edit in &own { (unsent::record(edit, "", html! {})) } } }))
            }
        }
    };
    let content = html! { (search_box("Search for words")) (results) };
    Ok(Pane::sheet("search", "Search", content))
}
