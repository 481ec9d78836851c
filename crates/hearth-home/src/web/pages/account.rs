//! The parts of "My data" about signing in, and about leaving for a server of one's own.

use maud::{Markup, html};

use crate::Error;
use crate::api::{MakeWebLink, RemovePasskey, SignOut};
use crate::store::{passkeys, sign_ups};
use crate::web::gather::Look;
use crate::web::html::{Call, card, time};

pub(super) async fn cards(look: &Look<'_>) -> Result<Markup, Error> {
    let did = look.me.did;
    let read = move |db: &_| Ok((passkeys::of(db, &did)?, sign_ups::disk(db, &did)?));
    let (passkeys, disk) = look.home.db.read(read).await?;
    Ok(html! {
        (card("Signing in", signing_in(&passkeys)))
        @if let Some(disk) = disk { (card("This server", lodging(look, disk))) }
    })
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
                .confirm("Sign out in every browser, and remove your passkeys? You will need your recovery phrase, or a link from whoever runs this server.")
                .button("button danger", "Sign out everywhere"))
        }
    }
}

/// For a member who signed up on someone else's server.
fn lodging(look: &Look, (used, limit): (u64, u64)) -> Markup {
    let mib = |bytes: u64| format!("{:.1}", bytes as f64 / f64::from(1 << 20));
    let server = look.home.link.lock().servers().into_iter().next();
    html! {
        p { "You have used " (mib(used)) " of your " (mib(limit)) " MiB here." }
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
