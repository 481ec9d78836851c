//! Members' Markdown. Tags that they write stay text, a link leads only to the web, to mail or to an
//! invite, and an image is a link, so that showing a post makes no request to anyone.

use linkify::{LinkFinder, LinkKind};
use maud::{Markup, PreEscaped, html};
use pulldown_cmark::{
    CodeBlockKind, Event, HeadingLevel, LinkType, Options, Parser, Tag, TagEnd, TextMergeStream,
};

use crate::web::place::{Page, Place};

/// How deep quotes, lists and emphasis nest. Deeper ones are flattened.
const DEPTH: usize = 12;

pub(in crate::web) fn markdown(text: &str) -> Markup {
    let (mut safe, mut open) = (Vec::new(), Vec::new());
    for event in events(text) {
        let literal = |open: &[Option<TagEnd>]| {
            (open.iter().take(DEPTH))
                .any(|end| matches!(end, Some(TagEnd::Link | TagEnd::CodeBlock)))
        };
        match event {
            Event::Start(tag) => {
                let start = (open.len() < DEPTH)
                    .then(|| start(tag, literal(&open)))
                    .flatten();
                open.push(start.as_ref().map(|(_, end)| *end));
                safe.extend(start.map(|(event, _)| event));
            }
            Event::End(_) => safe.extend(open.pop().flatten().map(Event::End)),
            Event::Text(text) if !literal(&open) => safe.push(Event::Html(linked(&text).0.into())),
            Event::Html(text) => safe.extend([Event::Text(text), Event::HardBreak]),
            Event::InlineHtml(text) => safe.push(Event::Text(text)),
            Event::SoftBreak => safe.push(Event::HardBreak),
            Event::Text(_) | Event::Code(_) | Event::HardBreak | Event::Rule => safe.push(event),
            _ => {}
        }
    }
    let mut html = String::new();
    pulldown_cmark::html::push_html(&mut html, safe.into_iter());
    PreEscaped(html)
}

/// A text on one line, without its markup.
pub(in crate::web) fn plain(text: &str) -> String {
    let words = events(text).map(|event| match event {
        Event::Text(text) | Event::Code(text) | Event::Html(text) | Event::InlineHtml(text) => text,
        Event::SoftBreak | Event::HardBreak | Event::End(TagEnd::Paragraph | TagEnd::Item) => {
            " ".into()
        }
        _ => "".into(),
    });
    words.fold(String::new(), |line, words| line + &words)
}

fn events(text: &str) -> impl Iterator<Item = Event<'_>> {
    TextMergeStream::new(Parser::new_ext(text, Options::ENABLE_STRIKETHROUGH))
}

/// What opens and what closes an element, if it is allowed.
fn start(tag: Tag, in_link: bool) -> Option<(Event, TagEnd)> {
    let tag = match tag {
        Tag::Link {
            link_type,
            dest_url,
            ..
        }
        | Tag::Image {
            link_type,
            dest_url,
            ..
        } => {
            let scheme = match link_type {
                LinkType::Email => "mailto:",
                LinkType::Inline | LinkType::Autolink => "",
                // References let a short post repeat a long address hundreds of times.
                _ => return None,
            };
            let empty = link(&format!("{scheme}{dest_url}"), "").filter(|_| !in_link)?;
            let open = empty.0.trim_end_matches("</a>").to_owned();
            return Some((Event::InlineHtml(open.into()), TagEnd::Link));
        }
        Tag::Heading { .. } => Tag::Heading {
            level: HeadingLevel::H3,
            id: None,
            classes: Vec::new(),
            attrs: Vec::new(),
        },
        Tag::CodeBlock(_) => Tag::CodeBlock(CodeBlockKind::Indented),
        Tag::HtmlBlock => Tag::Paragraph,
        Tag::Paragraph | Tag::BlockQuote(_) | Tag::List(_) | Tag::Item => tag,
        Tag::Emphasis | Tag::Strong | Tag::Strikethrough => tag,
        _ => return None,
    };
    let end = tag.to_end();
    Some((Event::Start(tag), end))
}

/// A text with its bare addresses as links.
fn linked(text: &str) -> Markup {
    let mut finder = LinkFinder::new();
    html! {
        @for span in finder.kinds(&[LinkKind::Url]).spans(text) {
            @let text = span.as_str();
            @if let Some(link) = span.kind().and_then(|_| link(text, text)) { (link) } @else { (text) }
        }
    }
}

fn link(address: &str, text: &str) -> Option<Markup> {
    match &*address.split_once(':')?.0.to_ascii_lowercase() {
        "http" | "https" if !address.contains("://") => None,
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
    use super::*;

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
    fn a_short_text_cannot_make_a_huge_page() {
        let text = format!(
            "{}\n\n[a]: https://{}",
            "[a] ".repeat(500),
            "x".repeat(2000)
        );
        assert!(markdown(&text).0.len() < text.len());
        let html = markdown(&format!("{} deep", ">".repeat(60_000))).0;
        assert_eq!(html.matches("<blockquote>").count(), DEPTH);
        assert!(html.contains("deep"));
    }
}
