//! Words between two pairs of bars, which are hidden until their reader presses them.

use pulldown_cmark::{Event, TextMergeStream};

use super::markdown::literal_change;

pub(super) const BARS: &str = "||";
pub(super) const OPENING: &str = "<span class=\"spoiler\" tabindex=\"0\" title=\"Spoiler\"><span>";
pub(super) const CLOSING: &str = "</span></span>";

/// Marks the spoilers, which begin and end in the same element, with no space inside their bars. Other bars stay text.
/// If the text `is_cut`, one that is open at its end may close after that, and so is covered too.
pub(super) fn mark(events: Vec<Event<'_>>, is_cut: bool) -> Vec<Event<'_>> {
    let (mut marked, mut depth, mut literal) = (Vec::new(), 0, 0);
    // Where the bars are that may open one, and how deep.
    let mut open = None::<(usize, usize)>;
    let events = Vec::from_iter(TextMergeStream::new(events.into_iter()));
    let last_words = (events.iter()).rposition(|it| matches!(it, Event::Text(_) | Event::Code(_)));
    // A text that is shown as it was written may have no element around it.
    for (place, event) in events.into_iter().map(Some).chain([None]).enumerate() {
        if let Some((at, of)) = open.filter(|_| is_cut && Some(place) > last_words)
            && (of == depth && matches!(event, Some(Event::End(_))) || event.is_none())
        {
            cover(&mut marked, at);
            open = None;
        }
        let Some(event) = event else { break };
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
                            cover(&mut marked, at);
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

/// Makes a spoiler of all that follows the bars `at` some place.
fn cover(marked: &mut Vec<Event<'_>>, at: usize) {
    marked.splice(at..=at, [Event::InlineHtml(OPENING.into())]);
    marked.push(Event::InlineHtml(CLOSING.into()));
}
