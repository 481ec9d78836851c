//! The banner of a group that is sealed after a loss, with the owner's means of ending that.

use maud::{Markup, html};

use crate::api::{Change, SealInfo};
use crate::web::gather::{Group, Subject};
use crate::web::html::{Call, icon, unsent};

/// The most things that the banner lists.
const LISTED: usize = 20;

pub(super) fn banner(group: &Group) -> Markup {
    let Some(seal) = &group.core.seal else {
        return html! {};
    };
    let seal = SealInfo::of(seal, |did| group.name(did));
    let end = |waive| Call::write(group.id, Change::EndSeal { waive });
    html! {
        div.banner.sealed role="alert" {
            (icon("shield"))
            details.grow {
                summary { b { "Sealed." } " " (seal.sentence()) }
                (unsent::marks(group, Subject::Seal))
                @for wanted in seal.waits_for.iter().take(LISTED) {
                    div.line {
                        span.grow { "It waits for " bdi { (wanted.what) } "." }
                        @if group.is_owner() {
                            (end(vec![wanted.name])
                                .confirm(format!("Stop waiting for {}? Someone who was shut out may then read the posts that are withheld.", wanted.what))
                                .button("button small danger", "Waive"))
                        }
                    }
                }
                @if group.is_owner() && !seal.ended {
                    (end(Vec::new())
                        .confirm("Take edits again? Withheld posts stay so, but someone whose ban is lost and unknown could read new ones.")
                        .button("button small", "End the seal"))
                }
            }
        }
    }
}
