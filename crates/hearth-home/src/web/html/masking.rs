//! Hiding from the Markdown parser those signs that a member did not mean as markup.
//!
//! The parser has no options for this, and a backslash would show inside code. So each such sign is
//! swapped for one of Unicode's noncharacters, which are meant for a program's own use, and back.

use linkify::{LinkFinder, LinkKind};

const SIGNS: [char; 8] = ['&', '\\', ':', '*', '_', '~', '[', ']'];
const MASKS: [char; 8] = [
    '\u{fdd0}', '\u{fdd1}', '\u{fdd2}', '\u{fdd3}', '\u{fdd4}', '\u{fdd5}', '\u{fdd6}', '\u{fdd7}',
];
/// The signs that a backslash is needed for. Before anything else it is only a backslash.
const ESCAPED: [char; 8] = ['*', '_', '~', '`', '[', ']', '#', '>'];

/// Hides the markup in addresses, and whatever would be an entity or a link's definition.
pub(super) fn mask(text: &str) -> String {
    let mut finder = LinkFinder::new();
    finder.kinds(&[LinkKind::Url]).url_must_have_scheme(false);
    let mut addresses = finder
        .links(text)
        .map(|link| {
            // Emphasis that opens just before an address closes at its end.
            let opened = text[..link.start()].chars().next_back();
            let closer = |sign: char| matches!(sign, '_' | '~') && Some(sign) == opened;
            let path = link.as_str().find('/').unwrap_or(link.as_str().len());
            link.start() + path..link.start() + link.as_str().trim_end_matches(closer).len()
        })
        .peekable();
    let masked = text.char_indices().map(|(at, sign)| {
        while addresses.next_if(|address| address.end <= at).is_some() {}
        let hides = match sign {
            _ if addresses.peek().is_some_and(|it| it.contains(&at)) => true,
            '&' => true,
            ':' => text[..at].ends_with(']'),
            '\\' => !text[at + 1..].starts_with(ESCAPED),
            _ => false,
        };
        match sign {
            _ if hides && SIGNS.contains(&sign) => swap(sign, SIGNS, MASKS),
            _ if MASKS.contains(&sign) => char::REPLACEMENT_CHARACTER,
            _ => sign,
        }
    });
    masked.collect()
}

pub(super) fn unmask(text: &str) -> String {
    text.chars().map(|it| swap(it, MASKS, SIGNS)).collect()
}

fn swap(letter: char, from: [char; 8], to: [char; 8]) -> char {
    let at = from.iter().position(|&it| it == letter);
    at.map_or(letter, |at| to[at])
}
