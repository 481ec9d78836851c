//! A group's pinned lists, one at a time.

use hearth_core::Permission;
use maud::{Markup, html};

use super::{Pane, pager};
use crate::Error;
use crate::api::Change;
use crate::web::gather::{Body, Group, Shown};
use crate::web::html::post::excerpt;
use crate::web::html::{Call, card, empty};

/// Pins on a page.
const PINS: usize = 50;

#[expect(clippy::expect_used, reason = "plain data always encodes")]
pub(super) async fn pane(group: &Group<'_>) -> Result<Pane, Error> {
    let place = &group.look.place;
    let lists: Vec<_> = group
        .core
        .lists
        .iter()
        .filter(|list| list.pinned().next().is_some())
        .collect();
    let chosen = hearth_core::text::find(&lists, &place.q, |list| &list.name);
    let Some(list) = chosen.or(lists.first()) else {
        let about = "Moderators pin a post from its menu.";
        return Ok(Pane::sheet(
            "pin",
            "Pinned",
            empty("pin", "Nothing is pinned", about),
        ));
    };
    let skip = place.start().unwrap_or(0);
    let mut places: Vec<_> = list
        .pinned()
        .skip(skip)
        .take(PINS)
        .map(|pin| pin.at)
        .collect();
    places.truncate(group.room_at(places.iter().copied()));
    let next = skip.saturating_add(places.len());
    let all = group.posts_at(places.iter().copied()).await?;
    let missing = places.len() - all.len();
    let (retracted, shown): (Vec<_>, Vec<_>) =
        all.into_iter().partition(|it| it.body == Body::Retracted);
    let whole = skip == 0 && missing == 0;
    let posts = html! {
        div { @for (at, post) in shown.iter().enumerate() { (excerpt(group, post, buttons(group, &list.name, &shown, at, whole))) } }
        @if missing > 0 { p.muted { (missing) " more are not on your server yet." } }
        // A list has only so many places, and a retraction frees none.
        @if let Some(first) = retracted.first().filter(|_| group.may(Permission::Pin)) {
            small id={ "place-" (first.post.uri.post) } {
                "Places taken by retracted posts: " (retracted.len()) " "
                (Call::write(group.id, Change::Unpin { list: list.name.clone(), post: first.post.uri }).quiet().button("replies", "Free one"))
            }
        } @else if shown.is_empty() && missing == 0 { p.muted { "These posts were retracted." } }
    };
    let content = html! {
        @if lists.len() > 1 {
            div.tabs {
                @for other in &lists {
                    @let adjust = serde_urlencoded::to_string([("q", &*other.name), ("from", "")]).expect("plain data");
                    button.item type="button" data-adjust=(adjust) aria-current=[(other.name == list.name).then_some("true")] { (other.name) }
                }
            }
        }
        (card(&list.name, posts))
        (pager(group.look, list.pinned().nth(next).map(|_| next)))
    };
    Ok(Pane::sheet("pin", "Pinned", content))
}

/// `from_top` says that `shown` begins at the top of the list.
#[expect(
    clippy::indexing_slicing,
    reason = "the place comes from the same list"
)]
fn buttons(group: &Group, list: &str, shown: &[Shown], at: usize, from_top: bool) -> Markup {
    let (post, call) = (shown[at].post.uri, |change| {
        Call::write(group.id, change).quiet()
    });
    let below = at.checked_sub(2).map(|above| shown[above].post.uri);
    html! {
        @if group.may(Permission::Pin) {
            @if below.is_some() || at == 1 && from_top {
                (call(Change::MovePin { list: list.into(), post, below }).button("replies", "Move up"))
            }
            (call(Change::Unpin { list: list.into(), post }).button("replies", "Unpin"))
        }
    }
}
