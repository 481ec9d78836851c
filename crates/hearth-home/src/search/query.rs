//! What a search asks for, and which texts match it.

use std::collections::HashMap;

use hearth_core::{Record, text};
use rust_stemmers::{Algorithm, Stemmer};

use crate::views::directory::words_of;

/// The most words whose folding is remembered, and the longest.
const KNOWN_WORDS: usize = 50_000;
const KNOWN_WORD_BYTES: usize = 64;
/// The index cannot narrow a search by a shorter beginning of a word.
const ROOT_LETTERS: usize = 3;
const QUOTES: [char; 6] = ['"', '“', '”', '„', '«', '»'];
/// The marks that a sentence puts before a word, and after one. Others are part of the word, as in "C++" and ".NET".
const OPENING_MARKS: &str = "([{<'‘‚‹¿¡「『【《";
const CLOSING_MARKS: &str = ")]}>'’›.,;:!?。、」』】》،؛؟।";

/// Words, and the values of any `from:` and `in:` among them.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Query {
    pub(crate) words: Words,
    pub(crate) authors: Vec<String>,
    pub(crate) channels: Vec<String>,
}

/// Words that a post must all have, in its text or its files' names. Each may be part of a longer word, or be
/// another form of the same English word. Case, accents and the way that letters are composed do not count.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Words(Vec<Word>);

#[derive(Clone, Debug, PartialEq)]
struct Word {
    folded: String,
    /// Every form of it begins with one of these.
    roots: Vec<String>,
    stem: Option<String>,
}

impl Query {
    pub(crate) fn new(text: &str) -> Self {
        let (mut query, mut words, mut is_quoted) = (Self::default(), String::new(), false);
        let pieces = text.split(|letter: char| {
            is_quoted ^= QUOTES.contains(&letter);
            letter.is_whitespace() && !is_quoted
        });
        let mut pieces = pieces.filter(|it| !it.is_empty());
        while let Some(piece) = pieces.next() {
            let (key, mut value) = piece.split_once([':', '：']).unwrap_or_default();
            let key = text::fold(key);
            if value.is_empty() && ["from", "in"].contains(&&*key) {
                value = pieces.next().unwrap_or_default();
            }
            let value = value.trim_matches(QUOTES);
            let without = |signs: [char; 2]| value.strip_prefix(signs).unwrap_or(value).to_owned();
            match &*key {
                "from" if !value.is_empty() => query.authors.push(without(['@', '＠'])),
                "in" if !value.is_empty() => query.channels.push(without(['#', '＃'])),
                _ => words.extend([piece, " "]),
            }
        }
        query.words = Words::new(&words);
        query
    }

    /// Whether it has a `from:` or an `in:`.
    pub(crate) fn is_narrowed(&self) -> bool {
        !(self.authors.is_empty() && self.channels.is_empty())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.words.is_empty() && !self.is_narrowed()
    }
}

impl Words {
    pub(crate) fn new(text: &str) -> Self {
        let typed = words_of(&text.replace('\0', " "));
        let bare = typed.iter().map(|word| {
            word.trim_start_matches(|it| OPENING_MARKS.contains(it) || QUOTES.contains(&it))
                .trim_end_matches(|it| CLOSING_MARKS.contains(it) || QUOTES.contains(&it))
        });
        let bare = Vec::from_iter(bare.filter(|it| !it.is_empty()).map(String::from));
        // Marks alone are searched for as they are.
        let words = if bare.is_empty() { typed } else { bare };
        Self(words.into_iter().map(Word::new).collect())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Every text that matches contains one of each of these lists.
    pub(super) fn roots(&self) -> impl Iterator<Item = &[String]> {
        self.0.iter().map(|it| &*it.roots)
    }

    /// Whether a [folded](Folding) text has them all.
    pub(crate) fn are_in(&self, folded: &str) -> bool {
        self.0.iter().all(|it| it.is_in(folded))
    }
}

fn stem_of(word: &str) -> String {
    let stem = Stemmer::create(Algorithm::English).stem(word);
    // It takes "adding" for a form of "ad".
    match word.as_bytes() {
        [b'a' | b'e' | b'o', a, b, ..] if a == b && stem.len() == 2 => first_letters(word),
        _ => stem.into(),
    }
}

fn first_letters(word: &str) -> String {
    word.chars().take(ROOT_LETTERS).collect()
}

/// What the forms of a stem begin with. Its end need not be in all of them, as with "hoping" and "hope", or "dying" and "die".
fn roots_of(stem: &str) -> Vec<String> {
    if stem.len() > ROOT_LETTERS {
        return vec![stem.strip_suffix(['e', 'i', 'l']).unwrap_or(stem).into()];
    }
    let kept = stem.trim_end_matches(['e', 'i']);
    let others = ["y", "ying", "ing"].map(|ending| format!("{kept}{ending}"));
    let others = others.iter().filter(|it| stem_of(it) == stem);
    let mut roots = Vec::from_iter(others.map(|it| first_letters(it)).chain([stem.into()]));
    roots.dedup();
    roots
}

impl Word {
    fn new(folded: String) -> Self {
        let is_english = folded.bytes().all(|it| it.is_ascii_lowercase());
        let stem = is_english.then(|| stem_of(&folded));
        let mut roots = stem.as_deref().map(roots_of).unwrap_or_default();
        if !roots.iter().any(|it| folded.starts_with(it)) {
            roots.push(folded.clone());
        }
        Self {
            folded,
            roots,
            stem,
        }
    }

    fn is_in(&self, text: &str) -> bool {
        let is_a_form = |word: &str| {
            self.roots.iter().any(|it| word.starts_with(it)) && Some(stem_of(word)) == self.stem
        };
        text.contains(&self.folded)
            || self.stem.is_some() && text.split(|it: char| !it.is_alphanumeric()).any(is_a_form)
    }
}

/// Folds many texts. It remembers their words, since folding one takes far longer than looking it up. So it
/// must not outlast the work at hand.
#[derive(Default)]
pub(crate) struct Folding(HashMap<String, String>);

impl Folding {
    /// A post's text and its files' names, folded. A record of another kind has none.
    pub(crate) fn of_body(&mut self, body: &[u8]) -> String {
        let record = Record::read(body);
        self.of(record.iter().flat_map(|it| {
            let names = it.attachments.iter().map(|file| &*file.name);
            names.chain([&*it.text])
        }))
    }

    pub(crate) fn of<'a>(&mut self, texts: impl Iterator<Item = &'a str>) -> String {
        let mut folded = String::new();
        for word in texts.flat_map(|it| it.split(|it: char| it.is_ascii_whitespace() || it == '\0'))
        {
            if word.is_ascii() {
                folded.extend(word.chars().map(|it| it.to_ascii_lowercase()));
            } else if let Some(known) = self.0.get(word) {
                folded.push_str(known);
            } else {
                let new = text::fold(word);
                folded.push_str(&new);
                if self.0.len() < KNOWN_WORDS && word.len() <= KNOWN_WORD_BYTES {
                    self.0.insert(word.into(), new);
                }
            }
            folded.push(' ');
        }
        folded
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn finds(words: &str, text: &str) -> bool {
        let (words, folded) = (Words::new(words), Folding::default().of([text].into_iter()));
        let is_found = words.are_in(&folded);
        assert!(
            !is_found
                || words
                    .roots()
                    .all(|any| any.iter().any(|it| folded.contains(it)))
        );
        is_found
    }

    #[test]
    fn a_word_finds_its_other_forms_and_no_other_word_with_the_same_beginning() {
        for (a, b) in [
            ("glazing", "Glazed!"),
            ("ponies", "pony"),
            ("running", "runs"),
            ("hoping", "hope"),
            ("try", "tried"),
            ("using", "used"),
            ("drying", "dries"),
            ("adding", "added"),
            ("added", "adds"),
            ("dying", "died"),
        ] {
            assert!(finds(a, b) && finds(&b.replace('!', ""), a), "{a} {b}");
        }
        assert!(
            !finds("running", "rung") && !finds("ponies", "pond") && !finds("hoping", "hopping")
        );
        assert!(!finds("using", "us") && !finds("adding", "ad") && !finds("try", "trip"));
    }

    #[test]
    fn the_marks_around_a_word_need_not_be_in_the_post_but_those_of_the_word_must() {
        let text = "The kiln is where the glaze used to be 窯";
        for words in [
            "kiln, glaze.",
            "where is the kiln ?",
            "(glazing)…",
            "“kiln”,",
            "窯？",
        ] {
            assert!(finds(words, text), "{words}");
        }
        for (word, other) in [
            ("C++", "C"),
            ("C#", "C"),
            ("50%", "50"),
            (".NET", "net"),
            (":)", "a"),
        ] {
            assert!(finds(word, word) && !finds(word, other), "{word}");
        }
    }

    #[test]
    fn every_word_of_a_long_query_counts() {
        let text = Vec::from_iter((10..50).map(|it| it.to_string())).join(" ");
        assert!(finds(&text, &text) && !finds(&format!("{text} kiln"), &text));
    }

    #[test]
    fn folding_word_by_word_finds_what_folding_the_whole_text_does() {
        let pieces = [
            "a", "B", "É", "e", "\u{301}", "ß", "ﬁ", "Ё", "ς", "Σ", " ", "\n", "\u{a0}",
            "\u{200d}", "👍", "İ",
        ];
        let mut rng = SmallRng::seed_from_u64(1);
        let mut draw = |most| {
            let length = rng.random_range(0..most);
            String::from_iter((0..length).map(|_| *pieces.choose(&mut rng).unwrap()))
        };
        for _ in 0..200 {
            let words = draw(4);
            for text in (0..30).map(|_| draw(12)) {
                let is_in = words_of(&words)
                    .iter()
                    .all(|it| text::fold(&text).contains(it));
                assert_eq!(finds(&words, &text), is_in, "{words:?} in {text:?}");
            }
        }
    }

    #[test]
    fn from_and_in_take_quoted_names_and_are_plain_words_inside_quotes() {
        let query = Query::new("From:\"Ada Lee\" kiln in:#general from:@bo \"in:stock\" in:");
        assert_eq!(query.authors, ["Ada Lee", "bo"]);
        assert_eq!(query.channels, ["general"]);
        assert_eq!(query.words, Words::new("kiln in:stock in:"));
    }
}
