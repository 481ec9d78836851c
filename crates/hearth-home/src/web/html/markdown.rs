//! Members' Markdown. Tags that they write stay text, a link leads only to the web, to mail, to an
//! invite or to one of the reader's channels, and an image is a link, so that showing a post makes no request to anyone.
//!
//! Only the signs of markup that is shown are left out. Whatever else a parser would swallow, such as
//! the address of a link that is not allowed, is shown as it was written.

use std::ops::Range;

use linkify::{LinkFinder, LinkKind};
use maud::{Markup, PreEscaped, html};
use pulldown_cmark::{
    Alignment, CodeBlockKind, Event, HeadingLevel, LinkType, Options, Parser, Tag, TagEnd,
};

use super::masking::{addresses, mask, unmask};
use super::places::Places;
use super::spacing::spaced;
use super::spoilers::{self, CLOSING, OPENING};
use crate::web::mentions::is_spaced;
use crate::web::place::{Page, Place};

/// How deep quotes, lists and emphasis nest. Deeper ones are shown as they were written.
const DEPTH: usize = 12;
/// What [`prose`] has for all that is not.
pub(in crate::web) const GAP: char = '\u{fffc}';

/// The marks of sentences that have no spaces. Only they tell where an address ends.
const WIDE_MARKS: &str = "。、，．！？；：（）「」『』【】《》";

/// The marks that open each kind of quotation, and those that close it.
const QUOTATIONS: [(&str, &str); 5] = [
    ("\"“„", "\"“”"),
    ("'‘‚", "'‘’"),
    ("«»", "«»"),
    ("「", "」"),
    ("『", "』"),
];

/// A text, or its beginning.
#[derive(Clone, Copy)]
pub(in crate::web) struct Extract<'a> {
    pub(in crate::web) text: &'a str,
    pub(in crate::web) is_cut: bool,
}

impl<'a> Extract<'a> {
    pub(in crate::web) fn whole(text: &'a str) -> Self {
        let is_cut = false;
        Self { text, is_cut }
    }
}

pub(in crate::web) fn markdown(places: &impl Places, Extract { text, is_cut }: Extract) -> Markup {
    let masked = spaced(&mask(text, is_cut));
    let mut literal = 0;
    let safe = spoilers::mark(events(&masked), is_cut)
        .into_iter()
        .map(|event| {
            literal += literal_change(&event);
            match event {
                Event::Start(Tag::Link { dest_url, .. }) => {
                    let empty = places
                        .link(&dest_url, "")
                        .or_else(|| link(&dest_url, ""))
                        .unwrap_or_default();
                    Event::InlineHtml(empty.0.trim_end_matches("</a>").to_owned().into())
                }
                Event::Text(text) if literal == 0 => Event::Html(linked(places, &text).0.into()),
                event => event,
            }
        });
    let mut html = String::new();
    pulldown_cmark::html::push_html(&mut html, safe);
    PreEscaped(html)
}

/// A text on one line, without its markup or its spoilers.
pub(in crate::web) fn plain(Extract { text, is_cut }: Extract) -> String {
    let masked = spaced(&mask(text, is_cut));
    let mut is_hidden = false;
    let words = spoilers::mark(events(&masked), is_cut)
        .into_iter()
        .map(|event| match event {
            Event::InlineHtml(html) if [OPENING, CLOSING].contains(&&*html) => {
                is_hidden = !is_hidden;
                if is_hidden { "(spoiler)" } else { "" }.into()
            }
            _ if is_hidden => "".into(),
            Event::Text(text) | Event::Code(text) => text,
            Event::HardBreak | Event::End(TagEnd::Paragraph | TagEnd::Item | TagEnd::TableCell) => {
                " ".into()
            }
            _ => "".into(),
        });
    words.fold(String::new(), |line, words| line + &words)
}

/// What a text says in its own words. Code, links, addresses and the ends of lines each leave only a
/// [`GAP`].
pub(in crate::web) fn prose(text: &str) -> String {
    prose_outside(text, "", literal_change)
}

/// The same without what it quotes, in a block or between quotation marks.
pub(in crate::web) fn own_prose(text: &str) -> String {
    let prose = prose_outside(text, "\n", |event| match event {
        Event::Start(Tag::BlockQuote(_)) => 1,
        Event::End(TagEnd::BlockQuote(_)) => -1,
        event => literal_change(event),
    });
    let (mut own, mut open) = (String::new(), [None; QUOTATIONS.len()]);
    let mut letters = prose.chars().peekable();
    while let Some(letter) = letters.next() {
        let follows_word = own.ends_with(is_spaced);
        let precedes_word = letters.peek().is_some_and(|it| is_spaced(*it));
        // Within a word, such a mark is an apostrophe.
        let mut kinds = open.iter().zip(QUOTATIONS);
        let begun = kinds.find_map(|(at, (_, closers))| at.filter(|_| closers.contains(letter)));
        if let Some(at) = begun.filter(|_| !precedes_word) {
            open = open.map(|it| it.filter(|it| *it < at));
            own.truncate(at);
            own.push(GAP);
            continue;
        }
        // So it is in '90s, and in a possessive after code or a link.
        let is_apostrophe = letter == '\''
            && (letters.peek())
                .is_some_and(|it| it.is_ascii_digit() || *it == 's' && own.ends_with(GAP));
        for (at, (openers, _)) in open.iter_mut().zip(QUOTATIONS) {
            let opens = openers.contains(letter) && !follows_word && !is_apostrophe;
            *at = at.or(opens.then_some(own.len())).filter(|_| letter != '\n');
        }
        own.push(letter);
    }
    own
}

/// `change` is 1 where something begins that is left out, and -1 where it ends. `after_block` follows each paragraph or item.
#[expect(
    clippy::string_slice,
    reason = "the ranges come from parsing the same text"
)]
fn prose_outside(text: &str, after_block: &str, change: impl Fn(&Event) -> i32) -> String {
    let (masked, mut words, mut literal) = (spaced(&mask(text, false)), String::new(), 0);
    for event in events(&masked) {
        literal += change(&event);
        match &event {
            Event::Text(text) if literal == 0 => words += text,
            Event::Start(Tag::Emphasis | Tag::Strong | Tag::Strikethrough)
            | Event::End(TagEnd::Emphasis | TagEnd::Strong | TagEnd::Strikethrough) => {}
            Event::End(TagEnd::Paragraph | TagEnd::Item | TagEnd::Heading(_)) => {
                words.push(GAP);
                words += after_block;
            }
            _ => words.push(GAP),
        }
    }
    let (mut prose, mut from) = (String::new(), 0);
    for line in words.split_inclusive(GAP) {
        for address in addresses(line).filter(|it| line[it.clone()].contains('/')) {
            prose += &line[from..address.start];
            prose.push(GAP);
            from = address.end;
        }
        prose += &line[std::mem::take(&mut from)..];
    }
    prose
}

/// 1 where a link or a block of code begins, and -1 where one ends.
pub(super) fn literal_change(event: &Event) -> i32 {
    match event {
        Event::Start(Tag::Link { .. } | Tag::CodeBlock(_)) => 1,
        Event::End(TagEnd::Link | TagEnd::CodeBlock) => -1,
        _ => 0,
    }
}

/// What is allowed in a masked text, with all the rest as text. The only HTML in it is ours.
#[expect(
    clippy::string_slice,
    reason = "the ranges come from parsing the same text"
)]
fn events(masked: &str) -> Vec<Event<'_>> {
    let mut parsed = Parser::new_ext(
        masked,
        Options::ENABLE_STRIKETHROUGH | Options::ENABLE_TABLES,
    )
    .into_offset_iter();
    // What closes each element that is open.
    let (mut safe, mut open) = (Vec::new(), Vec::<Vec<Event>>::new());
    // In a table, a backslash keeps a bar from ending its cell.
    let shown = |masked: &str, open: &[Vec<Event>]| match open
        .iter()
        .flatten()
        .any(|it| *it == Event::End(TagEnd::TableCell))
    {
        true => unmask(masked).replace("\\|", "|"),
        false => unmask(masked),
    };
    while let Some((event, range)) = parsed.next() {
        match event {
            Event::Start(tag) => {
                let mut closers = open.iter().flatten();
                let in_link = closers.any(|it| *it == Event::End(TagEnd::Link));
                let allowed = open.len() < DEPTH && !is_in_a_word(&tag, masked, &range);
                match allowed
                    .then(|| element(tag, &masked[range.clone()], in_link))
                    .flatten()
                {
                    Some((opening, closing)) => {
                        safe.extend(opening);
                        open.push(closing);
                    }
                    None => {
                        safe.extend(as_written(&masked[range]));
                        skip_element(parsed.by_ref().map(|(event, _)| event));
                    }
                }
            }
            Event::End(_) => safe.extend(open.pop().into_iter().flatten()),
            Event::Html(text) | Event::InlineHtml(text) => safe.extend(as_written(&text)),
            Event::SoftBreak => safe.push(Event::HardBreak),
            Event::Text(text) => safe.push(Event::Text(shown(&text, &open).into())),
            Event::Code(text) => safe.push(Event::Code(shown(&text, &open).into())),
            Event::HardBreak | Event::Rule => safe.push(event),
            _ => safe.extend(as_written(&masked[range])),
        }
    }
    let says_something = |event: &Event| matches!(event, Event::Text(_) | Event::Code(_));
    match safe.iter().any(says_something) {
        true => safe,
        false => as_written(masked),
    }
}

fn as_written(masked: &str) -> Vec<Event<'static>> {
    let lines = masked
        .split('\n')
        .map(|line| Event::Text(unmask(line).into()));
    lines
        .flat_map(|line| [Event::HardBreak, line])
        .skip(1)
        .collect()
}

/// Reads to the end of the element that has just begun.
fn skip_element<'a>(events: impl Iterator<Item = Event<'a>>) {
    let mut depth = 1;
    for event in events {
        match event {
            Event::Start(_) => depth += 1,
            Event::End(_) if depth == 1 => return,
            Event::End(_) => depth -= 1,
            _ => {}
        }
    }
}

/// Whether what looks like emphasis is part of a sum or a path: `2*3*4`, `app/__init__.py`.
#[expect(
    clippy::string_slice,
    reason = "the ranges come from parsing the same text"
)]
fn is_in_a_word(tag: &Tag, masked: &str, range: &Range<usize>) -> bool {
    let (before, after) = (&masked[..range.start], &masked[range.end..]);
    let is_word = |letter: char| letter.is_ascii_alphanumeric();
    matches!(tag, Tag::Emphasis | Tag::Strong)
        && match masked[range.clone()].starts_with('_') {
            true => {
                before.ends_with(['/', '.'])
                    || after
                        .strip_prefix('.')
                        .is_some_and(|it| it.starts_with(is_word))
            }
            false => before.ends_with(is_word) && after.starts_with(is_word),
        }
}

/// What opens and what closes an element, if it is allowed.
fn element<'a>(
    tag: Tag<'a>,
    source: &str,
    in_link: bool,
) -> Option<(Vec<Event<'a>>, Vec<Event<'a>>)> {
    let text = |masked: &str| Event::Text(unmask(masked).into());
    let (mut before, mut after) = (Vec::new(), Vec::new());
    let tag = match tag {
        Tag::Link {
            link_type,
            dest_url,
            title,
            id,
        }
        | Tag::Image {
            link_type,
            dest_url,
            title,
            id,
        } => {
            let scheme = if link_type == LinkType::Email {
                "mailto:"
            } else {
                ""
            };
            let address = format!("{scheme}{}", unmask(&dest_url));
            let label = source.trim_start_matches(['!', '[']);
            let has_label = !label.trim_start().starts_with(']');
            link(&address, "").filter(|_| has_label && !in_link)?;
            after.extend((!title.is_empty()).then(|| text(&format!(" ({title})"))));
            Tag::Link {
                link_type,
                dest_url: address.into(),
                title: "".into(),
                id,
            }
        }
        Tag::Heading { .. } => Tag::Heading {
            level: HeadingLevel::H3,
            id: None,
            classes: Vec::new(),
            attrs: Vec::new(),
        },
        Tag::CodeBlock(kind) => {
            if let CodeBlockKind::Fenced(first_line) = kind
                && !first_line.is_empty()
            {
                // One word there names the language. Anything more was meant to be read.
                let is_name = first_line
                    .chars()
                    .all(|it| it.is_ascii_alphanumeric() || "+#-".contains(it));
                let opening = match is_name {
                    true => Event::Html("<p class=\"language\">".into()),
                    false => Event::Start(Tag::Paragraph),
                };
                before = vec![opening, text(&first_line), Event::End(TagEnd::Paragraph)];
            }
            Tag::CodeBlock(CodeBlockKind::Indented)
        }
        // An item keeps the number that it was given.
        Tag::Item if let Some(number) = number_of(source) => {
            let opening = Event::Html(format!("<li value=\"{number}\">").into());
            return Some((vec![opening], vec![Event::End(TagEnd::Item)]));
        }
        // An alignment would be an inline style, which the page forbids.
        Tag::Table(columns) if source.lines().all(|it| cells_in(it) <= columns.len()) => {
            Tag::Table(vec![Alignment::None; columns.len()])
        }
        Tag::TableHead | Tag::TableRow | Tag::TableCell => tag,
        Tag::HtmlBlock => Tag::Paragraph,
        Tag::Paragraph | Tag::BlockQuote(_) | Tag::List(_) | Tag::Item => tag,
        Tag::Emphasis | Tag::Strong | Tag::Strikethrough => tag,
        _ => return None,
    };
    after.insert(0, Event::End(tag.to_end()));
    before.push(Event::Start(tag));
    Some((before, after))
}

/// A parser drops the cells of a row that its table has no columns for, so they are counted first.
fn cells_in(row: &str) -> usize {
    let row = row.trim().trim_start_matches(['>', ' ']);
    let row = row.strip_prefix('|').unwrap_or(row);
    row.strip_suffix('|').unwrap_or(row).split('|').count()
}

fn number_of(item: &str) -> Option<u32> {
    item.trim_start().split(['.', ')']).next()?.parse().ok()
}

/// A text with its bare addresses and the names of channels as links.
fn linked(places: &impl Places, text: &str) -> Markup {
    let mut finder = LinkFinder::new();
    let finder = finder.kinds(&[LinkKind::Url]);
    let pieces = text.split_inclusive(|it| WIDE_MARKS.contains(it));
    let pieces = pieces.flat_map(|it| {
        let words = it.trim_end_matches(|it| WIDE_MARKS.contains(it));
        <[_; 2]>::from(it.split_at(words.len()))
    });
    html! {
        @for span in pieces.flat_map(|it| finder.spans(it)) {
            @let text = span.as_str();
            @if let Some(link) = span.kind().and_then(|_| places.bare_link(text).or_else(|| link(text, text))) { (link) }
            @else { (places.with_channels(text)) }
        }
    }
}

fn link(address: &str, text: &str) -> Option<Markup> {
    let (scheme, rest) = address.split_once(':')?;
    match &*scheme.to_ascii_lowercase() {
        // A browser would resolve it against the app's own address.
        "http" | "https" if !rest.starts_with("//") => None,
        "http" | "https" | "mailto" => Some(html! {
            a href=(address) title=(address) target="_blank" rel="noopener noreferrer" { (text) }
        }),
        "web+hearth" => {
            let mut place = Place::page(None, Page::Groups);
            place.invite = Some(address.into());
            Some(html! { a href=(place.href()) { (text) } })
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// A reader whose only group has the channel `general`.
    struct Reader;

    const GROUP: &str = "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa";

    impl Places for Reader {
        fn channel(&self, name: &str) -> Option<Place> {
            (name == "general").then(|| Place::channel(GROUP.parse().unwrap(), None))
        }

        fn has(&self, group: hearth_core::GroupId) -> bool {
            group.to_string() == GROUP
        }
    }

    fn markdown(text: &str) -> Markup {
        super::markdown(&Reader, Extract::whole(text))
    }

    fn plain(text: &str) -> String {
        super::plain(Extract::whole(text))
    }

    #[test]
    fn no_cut_uncovers_a_spoiler() {
        for whole in [
            "a ||SECRET **SECRET** `SECRET`\nSECRET|| b ||SECRET||",
            "> 1. a ||SECRET [SECRET](https://a.org/SECRET) SECRET||",
            "a | b | c\n-|-|-\n||SECRET SECRET|| | |||SECRET|||",
            "# a ||SECRET||\n<b>||SECRET||",
        ] {
            for end in 0..=whole.len() {
                let (text, is_cut) = (whole.get(..end).unwrap(), end < whole.len());
                let shown = super::plain(Extract { text, is_cut });
                assert!(!shown.contains('S'), "{text:?}: {shown}");
            }
        }
    }

    #[test]
    fn only_a_fence_that_has_no_other_meaning_opens_in_the_middle_of_a_line() {
        for (text, blocks) in [
            ("a ```rust\nb\n```\nc ```\nd\n```", 2),
            ("a ```b``` c\n```\nd ``` e\n```", 1),
            ("type ```\nlike so:\n```\na\n```", 1),
            ("> ```\n> a\n> ```\nb", 1),
        ] {
            let html = markdown(text).0;
            assert_eq!(html.matches("<pre>").count(), blocks, "{html}");
            assert!(!html.contains("<code></code>"), "{html}");
        }
    }

    #[test]
    fn a_table_is_drawn_only_if_no_cell_would_be_lost() {
        let html = markdown("| a | b |\n|--:|---|\n| *c* | d |").0;
        assert!(
            html.contains("<th>a</th>") && html.contains("<td><em>c</em></td>"),
            "{html}"
        );
        let html = markdown("a | b\n--|--\nc | d | lost").0;
        assert!(
            !html.contains("<table") && html.contains("d | lost"),
            "{html}"
        );
    }

    #[test]
    fn a_spoiler_is_hidden_whole_also_from_a_quote() {
        let text = "a ||it was **him**|| b ||c||";
        let hidden =
            format!("a {OPENING}it was <strong>him</strong>{CLOSING} b {OPENING}c{CLOSING}");
        assert!(markdown(text).0.contains(&hidden), "{}", markdown(text).0);
        assert_eq!(plain(text).trim(), "a (spoiler) b (spoiler)");
        for text in [
            "a || b || c",
            "`||a||`",
            "    ||a||",
            "||a\n\nb||",
            "*||a* b||",
            "||||",
            "||a",
        ] {
            assert!(!markdown(text).0.contains(OPENING), "{text}");
        }
    }

    #[test]
    fn only_the_readers_own_channels_and_posts_are_links_within_the_app() {
        let own = format!("<a href=\"#group={GROUP}");
        let html = markdown("(#general), #other a#general `#general` https://a.org/#general").0;
        assert!(html.contains(&format!("({own}\">#general</a>),")), "{html}");
        assert_eq!(html.matches(&own).count(), 1, "{html}");
        let html = markdown(&format!(
            "http://127.0.0.1:9/#group={GROUP}&at=3&key=x&dialog=invite"
        ))
        .0;
        assert!(html.contains(&format!("{own}&amp;at=3\">")), "{html}");
        let other = format!("https://a.org/#group={}", GROUP.replace('a', "b"));
        assert!(markdown(&other).0.contains(&format!("href=\"{other}\"")));
    }

    #[test]
    fn markup_is_rendered() {
        let html = markdown("**a** ~~b~~\n`c` https://example.org/?a&b\n# d").0;
        let link = "href=\"https://example.org/?a&amp;b\"";
        for piece in ["<strong>a", "<del>b", "<br />", "<code>c", link, "<h3>d"] {
            assert!(html.contains(piece), "{html}");
        }
    }

    #[test]
    fn nothing_that_a_member_writes_can_act() {
        for text in [
            "<script>alert(1)</script>",
            "a <img src=x onerror=alert(1)> <i data-same id=\"side\"></i>",
            "[a](javascript:alert(1)) [b](JaVa&#115;cript:x) <javascript:x> [c](data:text/html,x)",
            "[a](#key=x) [b](/api/write) [c](//example.org) [d](http:#key=x) ![e](file:///etc/passwd)",
            "[a](http:#key=x&a=://) [b](https:/x?://)",
            "```\"><script>\n<b>\n```",
        ] {
            let html = markdown(text).0;
            let tags = html
                .split('<')
                .skip(1)
                .map(|tag| tag.split('>').next().unwrap());
            for tag in tags {
                let tag = tag.trim_matches(['/', ' ']);
                assert!(["p", "br", "pre", "code"].contains(&tag), "{html}");
            }
        }
        let html = markdown("![a](https://example.org/\"onclick=\"x)").0;
        assert!(
            html.starts_with("<p><a href=\"https://example.org/&quot;onclick"),
            "{html}"
        );
    }

    #[test]
    fn what_a_parser_would_swallow_is_shown_as_it_was_written() {
        for text in [
            "[todo]: tomorrow",
            "[docs](www.example.org)",
            "![a](file:///b.png) [](https://example.org/c)",
            "https://example.org/pkg/__init__.py?a=*b*&copy;~~c~~",
            "www.example.org/_a_/ app/__init__.py 2*3*4",
            r"\\server\.config &lt; C:\",
            "#",
            "+",
        ] {
            assert_eq!(plain(text).trim(), text);
        }
        let html = markdown("see [1]\n\n[1]: https://example.org/__init__").0;
        for piece in ["see [1]", "[1]: <a href=\"https://example.org/__init__\""] {
            assert!(html.contains(piece), "{html}");
        }
        let html = markdown("**https://a.org/b** _https://a.org/c_ [d](https://a.org/e_f&g)").0;
        for piece in [
            "<strong><a href=\"https://a.org/b\"",
            "<em><a href=\"https://a.org/c\"",
            "/e_f&amp;g\"",
        ] {
            assert!(html.contains(piece), "{html}");
        }
    }

    #[test]
    fn a_backslash_is_left_out_only_where_it_stops_markup() {
        for text in [
            r"C:\Users\me\_private\notes.txt",
            r"C:\_a\_b\_ D:\*.txt E:\*.doc",
            r"..\~old\[1]\#2\>3 \_build\_out",
            r"¯\_(ツ)_/¯ a\*b c\*d",
            r"\[0-9]+ \\_host\",
        ] {
            assert_eq!(plain(text).trim(), text);
        }
        for (text, shown) in [
            (r"a \*b c\*, \_d\_ \[e\]", "a *b c*, _d_ [e]"),
            (r"\# a", "# a"),
            (r"`C:\_a\` `\*b\*`", r"C:\_a\ \*b\*"),
        ] {
            assert_eq!(plain(text).trim(), shown);
        }
    }

    #[test]
    fn every_word_and_number_of_any_text_is_on_the_page() {
        const SIGNS: [&str; 30] = [
            "[",
            "]",
            "(",
            ")",
            "](",
            "]: ",
            "![",
            "<",
            ">",
            "> ",
            "*",
            "__",
            "~~",
            "`",
            "```",
            "\n",
            "\n\n",
            " ",
            " ",
            "    ",
            "\"",
            "\\",
            "&",
            ";",
            "# ",
            "- ",
            ". ",
            "https://a.org/",
            "<!--",
            "@",
        ];
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let (mut text, mut words) = (String::new(), Vec::new());
            for number in 100..rng.random_range(101..116) {
                text += SIGNS.choose(&mut rng).unwrap();
                if rng.random() {
                    words.push(format!("{}{number}", ["", "w"].choose(&mut rng).unwrap()));
                    text += words.last().unwrap();
                }
            }
            let html = markdown(&text).0;
            assert!(
                words.iter().all(|word| html.contains(word)),
                "{text:?}: {html}"
            );
            assert_eq!(html, unmask(&html), "{text:?}");
        }
    }

    /// Work that grew with the square of the length would take an hour here.
    #[test]
    fn a_lone_carriage_return_hides_nothing() {
        let html = markdown("    first\n\rsecond").0;
        assert!(html.contains("first") && html.contains("second"), "{html}");
    }

    #[test]
    fn a_long_word_of_dots_is_shown() {
        let text = "a._".repeat(1 << 20) + "/";
        assert_eq!(mask(&text, false).len(), text.len());
    }

    #[test]
    fn a_short_text_cannot_make_a_huge_page() {
        let address = format!("https://{}", "x".repeat(2000));
        let text = format!("{}\n\n[a]: {address}", "[a] ".repeat(500));
        let html = markdown(&text).0;
        // The address is there once, as a link's target, title and text.
        assert_eq!(html.matches(&address).count(), 3);
        assert!(html.replacen(&address, "", 3).len() < text.len());
        let html = markdown(&format!("{} deep", ">".repeat(60_000))).0;
        assert_eq!(html.matches("<blockquote>").count(), DEPTH);
        assert!(html.contains("deep"));
    }
}
