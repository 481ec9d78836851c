//! The line breaks that Markdown wants, and that people leave out.

use pulldown_cmark::{Event, Options, Parser, Tag};

const FENCE: &str = "```";

/// A masked text with those put in.
pub(super) fn spaced(masked: &str) -> String {
    after_tables(&before_fences(masked))
}

/// A fence that ends a block at the start of a line may have opened it in the middle of one. It has not if that would
/// leave a block open, as when a sentence only speaks of fences.
fn before_fences(text: &str) -> String {
    let (mut pieces, mut is_inside) = (text.split(FENCE).peekable(), false);
    let mut spaced = String::from(pieces.next().unwrap_or_default());
    // Within a quote or a list, a line begins with their signs.
    let begins_line = |before: &str| {
        let line = before.trim_end_matches(|it: char| " \t>-*+.)0123456789".contains(it));
        line.is_empty() || line.ends_with('\n')
    };
    let (mut is_first, mut ends_span) = (begins_line(&spaced), false);
    while let Some(piece) = pieces.next() {
        let is_closed = piece.ends_with('\n') && pieces.peek().is_some();
        let may_open = !is_first && !is_inside && !ends_span;
        let language = piece.lines().next().unwrap_or_default().trim_end();
        let opens = may_open && is_closed && !language.contains([' ', '`']);
        ends_span = may_open && !piece.contains('\n');
        spaced.extend([if opens { "\n" } else { "" }, FENCE, piece]);
        is_inside ^= is_first || opens;
        is_first = piece.contains('\n') && begins_line(piece);
    }
    if is_inside { text.into() } else { spaced }
}

/// A line with no bar ends a table, and is no row of it.
#[expect(
    clippy::string_slice,
    reason = "the ranges come from parsing the same text"
)]
fn after_tables(text: &str) -> String {
    let (mut spaced, mut from) = (String::new(), 0);
    let tables = text.contains('|').then(|| {
        let parsed = Parser::new_ext(text, Options::ENABLE_TABLES).into_offset_iter();
        parsed.filter(|(event, _)| matches!(event, Event::Start(Tag::Table(_))))
    });
    for (_, table) in tables.into_iter().flatten() {
        spaced += &text[from..table.start];
        from = table.end;
        let mut was_row = true;
        for line in text[table].split_inclusive('\n') {
            if std::mem::replace(&mut was_row, line.contains('|')) != was_row {
                spaced.push('\n');
            }
            spaced += line;
        }
    }
    spaced + &text[from..]
}
