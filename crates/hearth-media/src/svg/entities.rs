//! The abbreviations that a drawing declares at its start, as Illustrator's do.
//!
//! They are written out, so that the declaration can go with whatever else it holds.

use std::borrow::Cow;
use std::collections::HashMap;

use quick_xml::Reader;
use quick_xml::events::Event;

/// How many times as long they may make a drawing.
const GROWTH: usize = 4;

/// Gives `None` if they nest or lie in other files, or if attributes are given defaults.
pub(super) fn expanded(text: &str) -> Option<Cow<'_, str>> {
    let text = text.trim_start_matches('\u{feff}');
    let mut reader = Reader::from_str(text);
    let declaration = loop {
        match reader.read_event().ok()? {
            Event::DocType(declaration) => break declaration,
            Event::Start(_) | Event::Empty(_) | Event::Eof => return Some(text.into()),
            _ => {}
        }
    };
    let entities = declared(&declaration)?;
    let mut pieces = text.get(reader.buffer_position() as usize..)?.split('&');
    let mut whole = pieces.next()?.to_owned();
    for piece in pieces {
        let known = |(name, rest)| Some([entities.get(name)?.as_str(), rest]);
        whole.extend(
            piece
                .split_once(';')
                .and_then(known)
                .unwrap_or(["&", piece]),
        );
        (whole.len() <= GROWTH * text.len()).then_some(())?;
    }
    Some(whole.into())
}

fn declared(mut rest: &str) -> Option<HashMap<&str, String>> {
    let mut entities = HashMap::new();
    while let Some((_, item)) = rest.split_once("<!") {
        if let Some(comment) = item.strip_prefix("--") {
            rest = comment.split_once("-->")?.1;
            continue;
        }
        let item = item.strip_prefix("ENTITY")?.trim_start();
        let (name, quoted) = item.split_once(char::is_whitespace)?;
        let (quote, quoted) = quoted.trim_start().split_at_checked(1)?;
        let (value, after) = quoted.split_once(quote)?;
        (matches!(quote, "'" | "\"") && !value.contains(['<', '&'])).then_some(())?;
        let value = value.replace('"', "&#34;").replace('\'', "&#39;");
        entities.entry(name).or_insert(value);
        rest = after;
    }
    Some(entities)
}
