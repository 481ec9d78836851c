//! The names that could complete the mention which a member is typing. The script offers them.

use hearth_core::{Permission, Standing, text};
use maud::{Markup, html};

use crate::web::gather::Group;
use crate::web::mentions::EVERYONE;

/// The most members that are listed.
const OFFERED: usize = 8;

pub(super) fn list(group: &Group) -> Markup {
    let Some(typed) = group.look.place.mention.strip_prefix('@') else {
        return html! {};
    };
    let (start, directory) = (text::fold(typed), group.directory().and_then(Result::ok));
    let found = directory.iter().flat_map(|it| it.find(typed));
    let found =
        found.filter(|it| it.info.standing == Standing::Active && begins_word(it.shown(), &start));
    let mut found = Vec::from_iter(found);
    found.sort_by_key(|it| !it.shown().starts_with(&start));
    let names = found.iter().take(OFFERED).map(|it| {
        let tag = Group::tag(&it.info.did);
        let name = it.info.name.as_deref().unwrap_or(tag);
        (if group.calls_a_crowd(name) { tag } else { name }, name)
    });
    let crowds = [EVERYONE]
        .into_iter()
        .chain(group.core.roles.iter().map(|it| &*it.spec.name));
    let crowds =
        crowds.filter(|it| group.may(Permission::Announce) && begins_word(&text::fold(it), &start));
    html! {
        datalist #completions data-typed=(typed) {
            @for (mention, name) in names { option value=(mention) label=(name) {} }
            @for name in crowds { option.crowd value=(name) label=(name) {} }
        }
    }
}

/// Whether one of some words begins so. Many scripts put no space between words, so there any letter may begin one.
fn begins_word(words: &str, start: &str) -> bool {
    let begins = |(at, _)| {
        words
            .get(..at)
            .is_some_and(|it| !it.ends_with(|c: char| c.is_ascii_alphanumeric()))
    };
    words.match_indices(start).any(begins)
}
