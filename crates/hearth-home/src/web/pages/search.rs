//! Searching a group.

use maud::{Markup, html};

use super::{Pane, pager, private};
use crate::Error;
use crate::api::Coverage;
use crate::search::Query;
use crate::web::gather::{Group, Results};
use crate::web::html::post::excerpt;
use crate::web::html::{advice, card, counted, empty, search_box, time, unsent};

const ABOUT: &str = "Find posts by any words or parts of words, in their texts or their files' names. \
                     Add from:name or in:channel to narrow it.";

pub(super) async fn pane(group: &Group<'_>) -> Pane {
    let query = Query::new(&group.look.place.q);
    let content = html! {
        (search_box("Search for words"))
        @if query.is_empty() { (empty("search", "Search this group", ABOUT)) } @else { (found(group, &query).await) }
    };
    Pane::sheet("search", "Search", content)
}

async fn found(group: &Group<'_>, query: &Query) -> Markup {
    let before = group.look.place.start();
    let results = group.search(query, before).await;
    let posts = results.iter().flatten().flat_map(|it| &it.posts);
    let (mut own, mut unsearched) = (Vec::new(), None);
    if before.is_none() && !query.is_narrowed() && results.is_some() {
        match group.look.records(Some(group.id), &query.words, 0).await {
            Ok((found, _)) => own = found,
            Err(error) => unsearched = Some(error),
        }
        own.retain(|edit| posts.clone().all(|it| Some(it.post.uri) != edit.state.uri));
    }
    html! {
        @match &results {
            None => div #reach .row role="status" { small { "Searching…" } },
            Some(Err(error @ Error::NotFound(_))) => (empty("search", "Nothing found", advice(error))),
            Some(Err(error)) => (empty("search", "The group cannot be searched now", advice(error))),
            Some(Ok(results)) => (listed(group, results, before.is_none(), own.is_empty())),
        }
        @if let Some(error) = unsearched { small { "Your own records were not searched. " (advice(&error)) } }
        @if !own.is_empty() {
            (card("In your own records", html! { div { @for edit in &own { (unsent::record(edit, "", html! {})) } } }))
        }
    }
}

fn listed(group: &Group, results: &Results, is_first: bool, is_all: bool) -> Markup {
    let Results {
        posts,
        unshown,
        next,
        coverage,
    } = results;
    let heading = match (is_first, next) {
        (true, None) => counted(posts.len(), "post", "posts"),
        (true, _) => format!("The newest {}", counted(posts.len(), "post", "posts")),
        _ => counted(posts.len(), "older post", "older posts"),
    };
    let has_private = private::logs(group).next().is_some();
    let is_final =
        *unshown == 0 && next.is_none() && !coverage.indexing && !group.look.is_loading();
    html! {
        div #reach .row role="status" {
            small.grow {
                (reach(coverage, has_private))
                @if has_private { " Private channels were not searched: choose one above." }
                @if *unshown > 0 { " " (counted(*unshown, "more post matches", "more posts match")) ", but cannot be fetched now." }
            }
            @if coverage.indexing { progress max="100" value=(coverage.percent) aria-label="Indexing" {} }
        }
        @if !posts.is_empty() {
            (card(&heading, html! { div { @for shown in posts { (excerpt(group, shown, html! {})) } } }))
        } @else if is_all && is_final {
            (empty("search", "Nothing found", "None of the posts that were searched has all these words."))
        }
        (pager(group.look, *next))
    }
}

/// Which posts were searched.
fn reach(coverage: &Coverage, has_private: bool) -> Markup {
    html! {
        @match coverage.since {
            _ if coverage.indexing => { "Your server is indexing this group, and has done " (coverage.percent) "%. More may be found." },
            Some(_) if coverage.posts == 0 => "Your server has no room for an index, so it searched only the posts that it holds.",
            Some(since) => { "The group is too large for the index. Posts since " (time(since)) " were searched." },
            None if has_private => "The open channels were searched.",
            None if coverage.unavailable == 0 => "Every post was searched.",
            None => "The whole group was searched.",
        }
        @if coverage.unavailable > 0 && !coverage.indexing {
            " That leaves out " (counted(coverage.unavailable, "post whose text", "posts whose texts")) " cannot be had now."
        }
    }
}
