//! What became of the member's edits, in all their groups.

use maud::html;

use super::{Pane, group_name, pager};
use crate::Error;
use crate::api::GroupSummary;
use crate::web::gather::{LISTED, Look, OwnEdit};
use crate::web::html::{card, icon, unsent};

pub(super) async fn pane(look: &Look<'_>, groups: &[GroupSummary]) -> Result<Pane, Error> {
    let (pending, rejected) = look.count_unsaved().await?;
    let (all, page) = (pending + rejected, LISTED as u64);
    // The outbox may have drained since the member turned to this page.
    let skip = look
        .place
        .start()
        .unwrap_or(0)
        .min(all.saturating_sub(1) / page * page);
    let (unsaved, mut saved) = tokio::try_join!(look.outbox(skip), look.newest_saved())?;
    saved.reverse();
    let trouble = (look.app.link.lock().trouble()).map(|(_, why)| why.to_owned());
    let list = |edits: &[OwnEdit], none: &str| {
        html! {
            div { @for edit in edits { (unsent::line(edit, group_name(groups, edit.state.group))) } }
            @if edits.is_empty() { p.muted { (none) } }
        }
    };
    let content = html! {
        @if let Some(why) = trouble { p.banner title=(why) { (icon("cloud")) "Your server cannot reach its host. It keeps trying." } }
        (card("Pending and rejected", html! {
            @if all > 0 { p.muted { (rejected) " rejected, " (pending) " pending" } }
            (list(&unsaved, "Nothing is waiting."))
            @if all > page { (pager(look, (skip + page < all).then_some(skip + page))) }
        }))
        (card("Saved lately", list(&saved, "Nothing yet.")))
    };
    Ok(Pane::sheet("tray", "Outbox", content))
}
