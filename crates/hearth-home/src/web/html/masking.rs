//! Hiding from the Markdown parser those signs that a member did not mean as markup.
//!
//! The parser has no options for this, and a backslash would show inside code. So each such sign is
//! swapped for one of Unicode's noncharacters, which are meant for a program's own use, and back.

use std::collections::HashSet;
use std::ops::Range;

use linkify::{LinkFinder, LinkKind};

use super::spoilers::BARS;

const SIGNS: [char; 9] = ['&', '\\', ':', '*', '_', '~', '[', ']', '|'];
const MASKS: [char; 9] = [
    '\u{fdd0}', '\u{fdd1}', '\u{fdd2}', '\u{fdd3}', '\u{fdd4}', '\u{fdd5}', '\u{fdd6}', '\u{fdd7}',
    '\u{fdd8}',
];
/// The signs that stand around text, each with the one that closes it.
const PAIRS: [(char, char); 5] = [('*', '*'), ('_', '_'), ('~', '~'), ('`', '`'), ('[', ']')];

/// The longest word in which an address needs no scheme. Looking for such an address takes time
/// that grows with the square of a word's length.
const BARE_BYTES: usize = 256;

/// Where a text has addresses, in words with a slash.
pub(super) fn addresses(text: &str) -> impl Iterator<Item = Range<usize>> {
    let words = text.split_ascii_whitespace();
    words.filter(|it| it.contains('/')).flat_map(move |word| {
        let start = word.as_ptr().addr() - text.as_ptr().addr();
        let mut finder = LinkFinder::new();
        (finder.kinds(&[LinkKind::Url])).url_must_have_scheme(word.len() > BARE_BYTES);
        (finder.links(word)).map(move |link| start + link.start()..start + link.end())
    })
}

/// Hides the markup in addresses, the bars that part no cells, and whatever would be an entity or a link's definition.
#[expect(
    clippy::string_slice,
    reason = "the places were found in the same text"
)]
pub(super) fn mask(text: &str, is_cut: bool) -> String {
    // The parser can take a line that begins with a carriage return for a blank one.
    let text = &text.replace("\r\n", "\n").replace('\r', "\n");
    let mut addresses = addresses(text)
        .map(|Range { start, end }| {
            // Emphasis that opens just before an address closes at its end.
            let (opened, link) = (text[..start].chars().next_back(), &text[start..end]);
            let closer = |sign: char| matches!(sign, '_' | '~') && Some(sign) == opened;
            let path = link.find('/').unwrap_or(link.len());
            start + path..start + link.trim_end_matches(closer).len()
        })
        .peekable();
    let (escapes, mut spoilers) = (escapes(text), spoilers(text, is_cut).into_iter().peekable());
    let masked = text.char_indices().map(|(at, sign)| {
        while addresses.next_if(|address| address.end <= at).is_some() {}
        while spoilers.next_if(|spoiler| spoiler.end <= at).is_some() {}
        let hides = match sign {
            '|' if spoilers.peek().is_some_and(|it| it.contains(&at)) => true,
            _ if addresses.peek().is_some_and(|it| it.contains(&at)) => true,
            '&' => true,
            ':' => text[..at].ends_with(']'),
            '\\' => !escapes.contains(&at),
            // A sign after a backslash is never markup, also where the backslash is shown.
            _ => text[..at].ends_with('\\') && !escapes.contains(&(at - 1)),
        };
        match sign {
            _ if hides && SIGNS.contains(&sign) => swap(sign, SIGNS, MASKS),
            _ if MASKS.contains(&sign) => char::REPLACEMENT_CHARACTER,
            _ => sign,
        }
    });
    masked.collect()
}

/// Where a line seems to have a spoiler, with its bars. If the text `is_cut`, one that is open at its end counts too.
#[expect(
    clippy::string_slice,
    reason = "the places were found in the same text"
)]
fn spoilers(text: &str, is_cut: bool) -> Vec<Range<usize>> {
    let (mut found, mut open) = (Vec::new(), None);
    let is_gap = |it: char| it.is_whitespace() || it == '|';
    for (at, sign) in text.match_indices(['|', '\n']) {
        match (open, text[at..].strip_prefix(BARS)) {
            _ if sign == "\n" => open = None,
            _ if found.last().is_some_and(|it: &Range<_>| it.contains(&at)) => {}
            (None, Some(after)) if after.starts_with(|it| !is_gap(it)) => open = Some(at),
            (Some(start), Some(_)) if !text[..at].ends_with(is_gap) => {
                found.push(start..at + BARS.len());
                open = None;
            }
            _ => {}
        }
    }
    found.extend(open.filter(|_| is_cut).map(|start| start..text.len()));
    found
}

/// Where the backslashes are that keep markup from taking effect: `\# so` at the start of a line,
/// and `\*so\*` around words. Any other is only a backslash, as in a path or a pattern.
#[expect(
    clippy::string_slice,
    reason = "the places were found in the same text"
)]
fn escapes(text: &str) -> HashSet<usize> {
    let (mut found, mut open) = (HashSet::new(), [None; PAIRS.len()]);
    for (at, _) in text.match_indices('\\') {
        let (before, after) = (&text[..at], &text[at + 1..]);
        let begins_line = before.is_empty() || before.ends_with('\n');
        if begins_line && ["# ", "> ", "* "].iter().any(|it| after.starts_with(it)) {
            found.insert(at);
            continue;
        }
        let begins_word = before.is_empty() || before.ends_with(char::is_whitespace);
        let goes_on = |it: char| it.is_alphanumeric() || matches!(it, '\\' | '/');
        for (open, (opener, closer)) in open.iter_mut().zip(PAIRS) {
            if begins_word && after.starts_with(opener) {
                *open = Some(at);
            } else if (after.strip_prefix(closer)).is_some_and(|rest| !rest.starts_with(goes_on)) {
                found.extend(open.take().into_iter().flat_map(|opened| [opened, at]));
            }
        }
    }
    found
}

pub(super) fn unmask(text: &str) -> String {
    text.chars().map(|it| swap(it, MASKS, SIGNS)).collect()
}

#[expect(clippy::indexing_slicing, reason = "both have the same length")]
fn swap(letter: char, from: [char; 9], to: [char; 9]) -> char {
    let at = from.iter().position(|&it| it == letter);
    at.map_or(letter, |at| to[at])
}
