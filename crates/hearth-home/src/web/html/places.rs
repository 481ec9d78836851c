//! Links in a member's text that lead to somewhere in the app.

use hearth_core::{GroupId, limits};
use maud::{Markup, html};

use crate::web::gather::Group;
use crate::web::mentions::{ends_word, is_spaced};
use crate::web::place::Place;

/// Where a reader can go.
pub(in crate::web) trait Places {
    /// The channel of this name, if they can read it.
    fn channel(&self, name: &str) -> Option<Place>;

    /// Whether this is one of their groups, or of their private channels.
    fn has(&self, group: GroupId) -> bool;

    /// A link to a post or a thread leads to the reader's own server, whichever it was copied from. Nothing else in it is heeded.
    fn link(&self, address: &str, text: &str) -> Option<Markup> {
        let named: Place = serde_urlencoded::from_str(address.split_once("/#")?.1).ok()?;
        let group = named.group.filter(|it| self.has(*it))?;
        let place = Place {
            at: named.at,
            thread: named.thread,
            ..Place::channel(group, named.channel)
        };
        Some(html! { a href=(place.href()) { (text) } })
    }

    /// The same for an address in a sentence, which may go on with no space.
    fn bare_link(&self, text: &str) -> Option<Markup> {
        let is_of_place = |it: char| it.is_ascii_alphanumeric() || "=&_".contains(it);
        let after = text.split_once("/#")?.1.trim_start_matches(is_of_place);
        let address = text.strip_suffix(after)?;
        Some(html! { (self.link(address, address)?) (self.with_channels(after)) })
    }

    /// A text in which each `#` that begins a word, with a channel's name, is a link.
    fn with_channels(&self, text: &str) -> Markup {
        let pieces = text.split('#');
        html! {
            (pieces.clone().next().unwrap_or_default())
            @for (before, piece) in pieces.clone().zip(pieces.skip(1)) {
                @let stands_alone = !before.ends_with(|it| is_spaced(it) || it == '/');
                @match stands_alone.then(|| self.channel_in(piece)).flatten() {
                    Some((name, place, after)) => { a href=(place.href()) { "#" (name) } (after) }
                    None => { "#" (piece) }
                }
            }
        }
    }

    /// The longest name of a channel with which a text's first word begins, its place, and what follows it.
    fn channel_in<'a>(&self, text: &'a str) -> Option<(&'a str, Place, &'a str)> {
        let word = text.split(char::is_whitespace).next()?;
        (1..=word.len().min(limits::NAME_BYTES))
            .rev()
            .filter_map(|end| text.split_at_checked(end))
            .filter(|(_, after)| ends_word(after.strip_prefix('-').unwrap_or(after)))
            .find_map(|(name, after)| Some((name, self.channel(name)?, after)))
    }
}

impl Places for Group<'_> {
    fn channel(&self, name: &str) -> Option<Place> {
        let group = self.core.within.map_or(self.id, |it| it.group);
        let (log, id) = self.look.view_of(group, |view| {
            let (_, channel) = view.core()?.channel_named(name)?;
            Some((channel.private_log(group).unwrap_or(group), channel.id))
        })?;
        self.has(log).then(|| Place::channel(log, Some(id)))
    }

    fn has(&self, group: GroupId) -> bool {
        self.look.is_seated_in(group)
    }
}
