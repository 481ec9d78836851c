//! The banner of a group that is sealed after a loss.

use maud::{Markup, html};

use crate::api::SealInfo;
use crate::web::gather::{Group, Subject};
use crate::web::html::{icon, unsent};

/// The most things that the banner lists.
const LISTED: usize = 20;

pub(super) fn banner(group: &Group) -> Markup {
    let Some(seal) = &group.core.seal else {
        return html! {};
    };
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
    }
}
