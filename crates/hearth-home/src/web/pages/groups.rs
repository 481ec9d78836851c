//! Finding, joining and founding groups.

use hearth_core::Profile;
use maud::{Markup, html};

use super::{Pane, settings};
use crate::api::{Change, Write};
use crate::web::gather::Look;
use crate::web::html::{Call, card, field};

/// Where a new member lands.
const TO_GROUP: &str = "#group=";

pub(super) fn pane(look: &Look) -> Pane {
    let content = html! {
        (card("Join with an invite", join(look)))
        (card("Found a group", found()))
    };
    Pane::sheet("plus", "Add a group", content)
}

fn join(look: &Look) -> Markup {
    let (group, change) = (None, Change::Join {});
    let invite = look.place.invite.as_deref().unwrap_or_default();
    let fields = html! {
        (field("Invite link, or a group's id", html! { input name="group" required value=(invite) spellcheck="false"; }))
        button.button.primary { "Join" }
    };
    html! {
        (Call::of(&Write { group, change }).then(TO_GROUP).form("row fields", fields))
        small { button.replies #take-links type="button" { "Let this browser open invite links here" } }
    }
}

fn found() -> Markup {
    let profile = Profile::default();
    let fields = html! {
        (settings::profile_fields("change/found/profile", &profile))
        div.row.end { button.button.primary { "Found the group" } }
    };
    let (group, change) = (None, Change::Found { profile });
    Call::of(&Write { group, change })
        .then(TO_GROUP)
        .form("stack", fields)
}
