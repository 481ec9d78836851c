//! The pieces that pages are made of. `maud` escapes every value, and only `markdown` turns a
//! member's text into tags.

mod call;
mod drawn;
pub(super) mod files;
mod markdown;
mod masking;
mod places;
pub(super) mod post;
mod spacing;
mod spoilers;
pub(super) mod unsent;

use std::hash::{DefaultHasher, Hash, Hasher};

use hearth_core::Did;
use maud::{Markup, Render, html};

pub(super) use self::call::Call;
pub(super) use self::drawn::{Drawn, stand_in};
pub(super) use self::markdown::{Extract, GAP, markdown, own_prose, plain, prose};
use super::gather::{Group, Office};
use crate::Error;

/// What a sentence puts after a link or an address, as a field's `data-drop`.
pub(super) const PUNCTUATION: &str = "[.,;!]+$";
/// Colours that the style sheet has for avatars.
const HUES: u64 = 8;

/// One of the symbols in `index.html`.
pub(super) fn icon(name: &str) -> Markup {
    html! { svg.icon aria-hidden="true" { use href={ "#i-" (name) } {} } }
}

/// A button with only an icon, which changes the passing keys of the place.
pub(super) fn tool(symbol: &str, label: &str, adjust: &str) -> Markup {
    html! {
        button.tool type="button" title=(label) aria-label=(label) data-adjust=(adjust) { (icon(symbol)) }
    }
}

/// A first letter, on a colour that follows from `id`.
pub(super) fn avatar(id: impl Hash, name: &str) -> Markup {
    let mut hasher = DefaultHasher::new();
    id.hash(&mut hasher);
    let letter = name.trim().chars().next().unwrap_or('?');
    html! {
        span class={ "avatar hue-" (hasher.finish() % HUES) } aria-hidden="true" {
            (letter.to_uppercase().to_string())
        }
    }
}

/// Someone's name, which opens their dialog.
pub(super) fn person(group: &Group, did: &Did) -> Markup {
    let (name, tag) = (group.name(did), Group::tag(did));
    html! {
        button.author.clip type="button" tabindex="-1" aria-keyshortcuts="p"
            data-mention=[group.calls_a_crowd(&name).then_some(tag)]
            data-adjust={ "dialog=member&member=" (did) } { bdi { (name) } }
        (office(group, did))
        @if name != tag { " " small title=(did) { (tag) } }
    }
}

/// The badge of the owner or a moderator.
pub(super) fn office(group: &Group, did: &Did) -> Markup {
    html! {
        @match group.office(did) {
            Some(Office::Owner) => { " " span.office { (icon("crown")) "owner" } },
            Some(Office::Moderator) => { " " span.office { (icon("shield")) "moderator" } },
            None => {}
        }
    }
}

/// A time, which the browser writes out.
pub(super) fn time(ms: u64) -> Markup {
    html! { time data-ms=(ms) {} }
}

/// "1 post" or "2 posts".
pub(super) fn counted(count: impl TryInto<u64>, one: &str, many: &str) -> String {
    match count.try_into().unwrap_or(u64::MAX) {
        1 => format!("1 {one}"),
        count => format!("{count} {many}"),
    }
}

/// A labelled field.
pub(super) fn field(label: &str, control: Markup) -> Markup {
    html! { label.field { span { (label) } (control) } }
}

/// A checkbox, for the value at `path` in its form's request.
pub(super) fn check(path: &str, on: bool, label: &str, about: &str) -> Markup {
    html! {
        label.check { input type="checkbox" name=(path) checked[on]; span { (label) small { (about) } } }
    }
}

/// A choice among lengths of time, or other numbers.
pub(super) fn choice(path: &str, options: &[(u64, &str)], chosen: u64) -> Markup {
    html! {
        select name=(path) {
            @for (value, label) in options { option value=(value) selected[*value == chosen] { (label) } }
            @if options.iter().all(|(value, _)| *value != chosen) { option selected { (chosen) } }
        }
    }
}

/// A field that the page follows as it is typed in.
pub(super) fn search_box(label: &str) -> Markup {
    html! {
        form role="search" autocomplete="off" {
            input type="search" data-key="q" data-focus maxlength="200" placeholder=(label) aria-label=(label);
        }
    }
}

pub(super) fn card(title: &str, content: Markup) -> Markup {
    html! { section.card.stack aria-label=(title) { h2 { (title) } (content) } }
}

/// What a page says in place of a list.
pub(super) fn empty(symbol: &str, title: &str, content: impl Render) -> Markup {
    html! { div.empty { (icon(symbol)) h2 { (title) } p { (content) } } }
}

/// An error as a sentence, without the system's own words for it or the command that it suggests.
pub(super) fn advice(error: &Error) -> String {
    let whole = error.to_string();
    let why = whole.split(';').next().unwrap_or_default();
    let why = match error {
        Error::Unavailable(_) => why.split(" (").next().unwrap_or_default(),
        _ => why,
    };
    let mut letters = why.trim_end_matches('.').chars();
    let first = letters.next().into_iter().flat_map(char::to_uppercase);
    first.chain(letters).chain(['.']).collect()
}

/// What was fetched, or what stands in its place.
pub(super) fn fetched<T>(
    result: Option<Result<T, Error>>,
    show: impl FnOnce(T) -> Markup,
) -> Markup {
    match result {
        Some(Ok(value)) => show(value),
        Some(Err(error)) => html! { p.muted { "This cannot be shown now. " (advice(&error)) } },
        None => html! { p.muted { "Loading…" } },
    }
}
