//! The banner of a group that is sealed after a loss.

use hearth_core::page::Seal;
use maud::{Markup, html};

use crate::api::{ConfirmOwner, SealInfo};
use crate::web::gather::{Group, Subject};
use crate::web::html::{Call, icon, unsent};

/// The most things that the banner lists.
const LISTED: usize = 20;

pub(super) fn banner(group: &Group) -> Markup {
    let Some(seal) = &group.core.seal else {
        return html! {};
    };
    let asked = asked_of_member(group, seal);
    let seal = SealInfo::of(seal, |did| group.name(did));
    html! {
        div.banner.sealed role="alert" {
            (icon("shield"))
            details.grow {
                summary { b { "Sealed." } " " (seal.sentence()) }
                (unsent::marks(group, Subject::Seal))
                @for wanted in seal.waits_for.iter().take(LISTED) {
                    div.line {
                        span.grow { "It waits for " bdi { (wanted.what) } "." }
                    }
                }
                div.line { "If that takes too long, the host's operator can end the seal." }
            }
        }
        @if let Some(asked) = asked { div #seal-asks .banner.sealed { (asked) } }
    }
}

/// What the member must do, if the seal waits for them and their server cannot do that alone.
fn asked_of_member(group: &Group, seal: &Seal) -> Option<Markup> {
    let (did, link) = (group.look.me.did, group.look.app.link.lock());
    if seal.awaits_root_of(&did) && link.returns.wordless.contains(&did) {
        return Some(html! {
            span.grow {
                "The seal waits for you. Sign out under My data, and sign in again with your recovery phrase."
            }
        });
    }
    let confirm = Call::of(&ConfirmOwner {
        group: group.id.to_string(),
        phrase: None,
    });
    (seal.awaits(&did) && link.returns.unconfirmed.contains(&(group.id, did))).then(|| {
        html! {
            span.grow {
                "The seal waits for you. Your account was restored from a backup, so first repeat any ban or "
                "removal that you have made since then."
            }
            (confirm.quiet().button("", "I have repeated them"))
        }
    })
}
