//! Links in a member's text that lead to somewhere in the app.

use hearth_core::GroupId;
use maud::{Markup, html};

use crate::web::gather::Group;
use crate::web::place::Place;

/// Where a reader can go.
pub(in crate::web) trait Places {
    /// The channel of this name, if they can read it.
    fn channel(&self, name: &str) -> Option<Place>;

    /// Whether this is one of their groups, or of their private channels.
    fn has(&self, group: GroupId) -> bool;

    /// A post's link leads to the reader's own server, whichever it was copied from. Nothing else in it is heeded.
    fn link(&self, address: &str, text: &str) -> Option<Markup> {
        let named: Place = serde_urlencoded::from_str(address.split_once("/#")?.1).ok()?;
        let group = named.group.filter(|it| self.has(*it))?;
        let place = Place {
            at: named.at,
            ..Place::channel(group, named.channel)
        };
        Some(html! { a href=(place.href()) { (text) } })
    }

    /// A text in which each word that is `#` and a channel's name is a link.
    fn with_channels(&self, text: &str) -> Markup {
        html! {
            @for word in text.split_inclusive(char::is_whitespace) {
                @match self.channel_in(word) {
                    Some((before, name, place, after)) => { (before) a href=(place.href()) { "#" (name) } (after) }
                    None => (word),
                }
            }
        }
    }

    /// The channel that a word names, with the punctuation around it.
    fn channel_in<'a>(&self, word: &'a str) -> Option<(&'a str, &'a str, Place, &'a str)> {
        let (before, rest) = word.split_once('#')?;
        let name = rest
            .trim_end()
            .trim_end_matches(['.', ',', ';', ':', '!', '?', ')', '"']);
        let stands_alone = before.chars().all(|it| matches!(it, '(' | '"'));
        let place = stands_alone.then(|| self.channel(name))??;
        Some((before, name, place, rest.strip_prefix(name)?))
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
