//! What became of the member's edits, in all their groups.

use maud::html;

use super::{Pane, group_name};
use crate::Error;
use crate::api::GroupSummary;
use crate::web::gather::{Look, OwnEdit};
use crate::web::html::{card, icon, unsent};

pub(super) async fn pane(look: &Look<'_>, groups: &[GroupSummary]) -> Result<Pane, Error> {
    let (unsaved, saved) = tokio::try_join!(look.unsaved(None), look.newest_saved())?;
    let trouble = look
        .home
        .link
        .lock()
        .trouble()
        .map(|(_, why)| why.to_owned());
    let list = |edits: &[OwnEdit], none: &str| {
        html! {
            div { @for edit in edits.iter().rev() { (unsent::line(edit, group_name(groups, edit.state.group), html! {})) } }
            @if edits.is_empty() { p.muted { (none) } }
        }
    };
    let content = html! {
        @if let Some(why) = trouble { p.banner { (icon("cloud")) "Your server cannot reach its host: " (why) } }
        (card("Pending and rejected", list(&unsaved, "Nothing is waiting.")))
        (card("Saved lately", list(&saved, "Nothing yet.")))
    };
    Ok(Pane::sheet("tray", "Outbox", content))
}
