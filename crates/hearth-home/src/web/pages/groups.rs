//! Finding, joining and founding groups.

use hearth_core::Profile;
use hearth_core::wire::call::ListGroups;
use maud::{Markup, html};

use super::{Pane, pager, settings};
use crate::api::{Change, FindGroups, Write};
use crate::web::gather::Look;
use crate::web::html::{Call, PUNCTUATION, avatar, card, counted, fetched, field, search_box};
use crate::web::place::Place;

/// Public groups on a page.
const LISTED: u32 = 10;
/// Where a new member lands.
const TO_GROUP: &str = "#group=";

pub(super) fn pane(look: &Look) -> Pane {
    let content = html! {
        (card("Join with an invite", join(look)))
        (card("Public groups", find(look)))
        (card("Found a group", found()))
    };
    Pane::sheet("plus", "Add a group", content)
}

fn join(look: &Look) -> Markup {
    let (group, change) = (None, Change::Join {});
    let invite = look.place.invite.as_deref().unwrap_or_default();
    let fields = html! {
        (field("Invite link, or a group's id", html! { input name="group" required data-drop=(PUNCTUATION) value=(invite) spellcheck="false"; }))
        button.button.primary { "Join" }
    };
    html! {
        (Call::of(&Write { group, change }).then(TO_GROUP).form("row fields", fields))
        small { button.replies #take-links type="button" { "Let this browser open invite links here" } }
    }
}

fn find(look: &Look) -> Markup {
    let request = ListGroups {
        query: Some(look.place.q.clone()),
        cursor: look.place.start(),
        limit: Some(LISTED),
        own: false,
        awaiting: false,
        revoked: false,
    };
    let name = format!("find {request:?}");
    let found = look.fetch(name, 0, async |app, me| {
        app.views.find_groups(&me, FindGroups(request)).await
    });
    html! {
        (search_box("Search by name or topic"))
        (fetched(found, |found| html! {
            div {
                @for it in &found.groups {
                    a.line href=(Place::channel(it.group, None).href()) {
                        (avatar(it.group, &it.name))
                        span.grow.clip {
                            b { bdi { (it.name) } }
                            small.clip dir="auto" { (it.about) }
                            small {
                                (counted(it.members, "member", "members"))
                                @if it.approval { " · by approval" } @else if !it.open { " · by invite" }
                            }
                        }
                    }
                }
            }
            @if found.groups.is_empty() { p.muted { "None found." } }
            (pager(look, found.cursor))
        }))
    }
}

fn found() -> Markup {
    let profile = Profile::default();
    let fields = html! {
        (settings::profile_fields("change/found/profile", None, &profile))
        div.row.end { button.button.primary { "Found the group" } }
    };
    let (group, change) = (None, Change::Found { profile });
    Call::of(&Write { group, change })
        .weigh()
        .then(TO_GROUP)
        .form("stack", fields)
}
