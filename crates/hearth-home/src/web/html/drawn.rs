//! Sending a page as its difference from the last. A part that the browser has already stands in
//! the page as an empty element with its id.

use std::collections::HashMap;

use maud::{Markup, PreEscaped, html};

/// Members' text is escaped, so it can hold neither of these.
const OPEN: &str = "<i data-same id=\"";
const CLOSE: &str = "\"></i>";

pub(in crate::web) fn stand_in(id: &str) -> Markup {
    html! { (PreEscaped(OPEN)) (id) (PreEscaped(CLOSE)) }
}

/// The page that a browser has.
#[derive(Default)]
pub(in crate::web) struct Drawn {
    frame: String,
    parts: HashMap<String, String>,
}

impl Drawn {
    /// What the browser needs to show `frame` with `parts` in it, unless it shows that already.
    pub(in crate::web) fn update(
        &mut self,
        PreEscaped(frame): Markup,
        mut parts: HashMap<String, String>,
    ) -> Option<String> {
        let (mut pieces, mut used) = (frame.split(OPEN), HashMap::new());
        let (mut html, mut changed) = (String::from(pieces.next()?), frame != self.frame);
        for (id, rest) in pieces.filter_map(|piece| piece.split_once(CLOSE)) {
            if let Some((id, part)) = parts.remove_entry(id) {
                if self.parts.get(&id) == Some(&part) {
                    html.extend([OPEN, &id, CLOSE]);
                } else {
                    html.push_str(&part);
                    changed = true;
                }
                used.insert(id, part);
            }
            html.push_str(rest);
        }
        (self.frame, self.parts) = (frame, used);
        changed.then_some(html)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_parts_that_the_browser_lacks_are_sent() {
        let mut drawn = Drawn::default();
        let mut draw = |ids: &[&str], b: &str| {
            let parts = [("a", "A"), ("b", b)].map(|(id, part)| (id.into(), part.into()));
            drawn.update(html! { @for id in ids { (stand_in(id)) } }, parts.into())
        };
        assert_eq!(draw(&["a"], "B").unwrap(), "A");
        assert_eq!(draw(&["a", "b"], "B").unwrap(), stand_in("a").0 + "B");
        assert_eq!(draw(&["a", "b"], "B"), None);
        assert_eq!(draw(&["a", "b"], "C").unwrap(), stand_in("a").0 + "C");
    }
}
