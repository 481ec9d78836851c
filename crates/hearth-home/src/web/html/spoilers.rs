//! Words between two pairs of bars, which are hidden until their reader presses them.

use pulldown_cmark::{Event, TextMergeStream};

use super::markdown::literal_change;

const BARS: &str = "||";
pub(super) const OPENING: &str = "<span class=\"spoiler\" tabindex=\"0\" title=\"Spoiler\"><span>";
pub(super) const CLOSING: &str = "</span></span>";

/// Marks the spoilers, which begin and end in the same element, with no space inside their bars. Other bars stay text.
pub(super) fn mark(events: Vec<Event<'_>>) -> Vec<Event<'_>> {
    let (mut marked, mut depth, mut literal) = (Vec::new(), 0, 0);
    // Where the bars are that may open one, and how deep.
    let mut open = None::<(usize, usize)>;
    for event in TextMergeStream::new(events.into_iter()) {
        literal += literal_change(&event);
        match &event {
            // An item with a number opens as HTML, and so does the name of a language.
            Event::Start(_) | Event::Html(_) => depth += 1,
            Event::End(_) => {
                depth = usize::saturating_sub(depth, 1);
                open = open.filter(|it| it.1 <= depth);
            }
            Event::Text(text) if literal == 0 && text.contains(BARS) => {
                for (number, piece) in text.split(BARS).enumerate() {
                    let is_after_space = matches!(marked.last(), Some(Event::Text(it)) if it.ends_with(char::is_whitespace));
                    match open {
                        _ if number == 0 => {}
                        Some((at, of))
                            if of == depth && at + 1 < marked.len() && !is_after_space =>
                        {
                            marked.splice(at..=at, [Event::InlineHtml(OPENING.into())]);
                            marked.push(Event::InlineHtml(CLOSING.into()));
                            open = None;
                        }
                        _ => {
                            let may_open = !piece.starts_with(char::is_whitespace);
                            open = open.or(may_open.then_some((marked.len(), depth)));
                            marked.push(Event::Text(BARS.into()));
                        }
                    }
                    marked
                        .extend((!piece.is_empty()).then(|| Event::Text(piece.to_owned().into())));
                }
                continue;
            }
            _ => {}
        }
        marked.push(event);
    }
    TextMergeStream::new(marked.into_iter()).collect()
}
