//! Dialogs. They are rendered with the page, so they are as current as it is.

mod manage;
mod member;
mod notify;
mod post;

use maud::{Markup, html};

pub(super) use self::manage::permission;
use crate::Error;
use crate::web::gather::{Group, Look};
use crate::web::html::icon;
use crate::web::place::{Dialog, Place};

/// A title, and what is under it.
type Content = (String, Markup);

const KEYS: [(&[&str], &str); 12] = [
    (&["Enter"], "Send"),
    (&["Shift", "Enter"], "A new line"),
    (&["Alt", "↑ ↓"], "Another channel"),
    (&["Alt", "Shift", "↑ ↓"], "Another group"),
    (&["Ctrl", "K"], "Search"),
    (&["↑ ↓"], "Move among the posts, from an empty box"),
    (&["R"], "Reply to that post"),
    (&["A"], "Add a reaction"),
    (&["E"], "Revise it"),
    (&["P"], "Show its author"),
    (&["Enter"], "Its menu"),
    (&["Esc"], "Back to the box, or close"),
];

/// `open` is the group, and the log whose posts are shown. That is another in a private channel.
pub(super) async fn dialog(
    look: &Look<'_>,
    open: Option<(&Group<'_>, &Group<'_>)>,
) -> Result<Markup, Error> {
    let place = &look.place;
    let content = match (place.dialog, open) {
        (Some(Dialog::Keys), _) => Some(keys()),
        (Some(Dialog::Text), _) => match place.object {
            Some(id) => post::own_text(look, id).await?,
            None => None,
        },
        (None, _) | (_, None) => None,
        (
            Some(
                kind @ (Dialog::Post
                | Dialog::React
                | Dialog::Revise
                | Dialog::Report
                | Dialog::Image),
            ),
            Some((_, log)),
        ) => post::dialog(log, kind).await?,
        (Some(Dialog::Member), Some((group, _))) => {
            place.member.map(|did| member::dialog(group, did))
        }
        (Some(Dialog::Name), Some((group, _))) => Some(member::own_name(group)),
        (Some(Dialog::Channel), Some((group, _))) => Some(manage::channel(group)),
        (Some(Dialog::Notify), Some((_, log))) => notify::dialog(log),
        (Some(Dialog::Role), Some((group, _))) => Some(manage::role(group)),
        (Some(Dialog::Invite), Some((group, _))) => Some(manage::invite(group).await?),
    };
    Ok(html! {
        @if let (Some(kind), Some((title, content))) = (place.dialog, content) {
            // Each subject has a dialog of its own, so nothing typed for one is sent for the next.
            dialog class=(format!("dialog-{kind:?}")) id=(subject(kind, place)) aria-label=(title) {
                div.stack { h2 { bdi { (title) } } (content) }
                button.tool.dismiss type="button" aria-label="Close" { (icon("close")) }
            }
        }
    })
}

fn subject(kind: Dialog, place: &Place) -> String {
    let Place {
        object,
        post,
        member,
        ..
    } = place;
    let (object, member) = (
        object.map(|it| it.to_string()),
        member.map(|it| it.to_string()),
    );
    let parts = [object, post.map(|it| it.to_string()), member].map(Option::unwrap_or_default);
    format!("dialog-{kind:?}-{}", parts.join("-"))
}

fn keys() -> Content {
    let list = html! {
        dl.keys { @for (keys, what) in KEYS { dt { @for key in keys { kbd { (key) } " " } } dd { (what) } } }
    };
    ("Keyboard".into(), list)
}

/// The button that sends a dialog's form.
fn submit(label: &str) -> Markup {
    html! { div.row.end { button.button.primary { (label) } } }
}
