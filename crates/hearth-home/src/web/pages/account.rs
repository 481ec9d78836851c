//! The parts of "My data" about notifications, signing in, blocking, and leaving for a server of one's own.

use hearth_core::{Did, PageKey};
use maud::{Markup, html};

use crate::Error;
use crate::api::{Block, MakeWebLink, RemovePasskey, SignOut};
use crate::store::{passkeys, pushes, rooms};
use crate::web::gather::{Group, Look};
use crate::web::html::{Call, card, time};
use crate::web::push::Sender;
use crate::web::sessions::now_ms;

pub(super) async fn cards(look: &Look<'_>) -> Result<Markup, Error> {
    let did = look.me.did;
    let read = move |db: &_| Ok((passkeys::of(db, &did)?, rooms::of(db, &did)?));
    let (passkeys, room) = look.app.db.read(read).await?;
    let browsers = look
        .app
        .db
        .read(move |db| pushes::of(db, &did, now_ms()))
        .await?;
    let is_notified = browsers
        .iter()
        .any(|it| Some(it.session) == look.tab.session);
    let blocked = look.tab.reading.blocked();
    Ok(html! {
        (card("Notifications", notifications(look, is_notified)))
        (card("Signing in", signing_in(&passkeys)))
        @if !blocked.is_empty() { (card("Blocked", html! { div { @for did in blocked { (blocked_row(look, did)) } } })) }
        @if let Some(room) = room { (card("This server", lodging(look, &room))) }
    })
}

/// Only the browser knows whether it still allows them, so the script chooses between the two buttons.
fn notifications(look: &Look, is_notified: bool) -> Markup {
    html! {
        p.muted { "This browser can tell you of mentions, replies and announcements while the app is closed. The bell over a channel asks for more, or for nothing. A notification names the group and the channel, and has nothing of the post." }
        @if look.app.site.has_proxy() {
            div.row {
                button.button #push-on type="button" data-sender=(Sender::of(look.me).public_key()) { "Notify me here" }
                @if is_notified { button.button #push-off type="button" { "Stop notifying me here" } }
                @else { small { "Notifications are off in this browser." } }
            }
        } @else { small { "That takes an https address, which this server does not have." } }
    }
}

/// Their name is one that a view happens to hold.
fn blocked_row(look: &Look, did: Did) -> Markup {
    let mut link = look.app.link.lock();
    let name = link.visible(&look.me.did).into_iter().find_map(|group| {
        let names = link
            .view_for(group, &look.me.did)?
            .page(PageKey::names(&did))
            .ok()?;
        names.name(&did).map(str::to_owned)
    });
    html! {
        div.line id={ "blocked-" (did) } {
            span.grow title=(did) { b { bdi { (name.unwrap_or_default()) } } " " (Group::tag(&did)) }
            (Call::of(&Block { member: did, on: false }).button("button small", "Unblock"))
        }
    }
}

fn signing_in(passkeys: &[(String, u64)]) -> Markup {
    html! {
        p.muted { "Another browser can sign in with a passkey, with a link from here, or with your recovery phrase." }
        div {
            @for (id, made_ms) in passkeys {
                div.line id={ "passkey-" (id) } {
                    span.grow { b { "Passkey" } small { "Added " (time(*made_ms)) } }
                    (Call::of(&RemovePasskey { id: id.clone() }).confirm("Remove this passkey?").button("button small", "Remove"))
                }
            }
        }
        div.row {
            button.button #add-passkey type="button" { "Add a passkey" }
            (Call::of(&MakeWebLink {})
                .reveal("Open this link on your other device. It works once, within a day, and whoever opens it acts as you.")
                .button("button", "Link for another device"))
            (Call::of(&SignOut {})
                .confirm("Sign out in every browser, and remove your passkeys? Whatever you have typed and not sent is discarded. You will need your recovery phrase, or a link from whoever runs this server.")
                .button("button danger", "Sign out everywhere"))
        }
    }
}

/// For a member who signed up on someone else's server.
fn lodging(look: &Look, room: &rooms::Room) -> Markup {
    let mib = |bytes: u64| format!("{:.1}", bytes as f64 / f64::from(1 << 20));
    let server = look.app.link.lock().servers_for_others().into_iter().next();
    html! {
        p { "You have used " (mib(room.used())) " of your " (mib(room.limit)) " MiB here." }
        p.muted { "Whoever runs this server can read what you can, and could write as you. They do not have your recovery phrase, so you can always leave and shut this server out." }
        details {
            summary { "Move to a server of your own" }
            ol {
                li { "Press Export, above, and copy the file to a computer that has Hearth." }
                li { "Start your server there: " code { "hearth home --server " (server.unwrap_or_default()) } }
                li { "Give it your recovery phrase: " code { "hearth account recover" } }
                li { "Bring in your records: " code { "hearth import-records hearth-export.jsonl" } }
                li { "Shut this server out: " code { "hearth device revoke " (look.me.device.key.public()) } }
            }
        }
    }
}
