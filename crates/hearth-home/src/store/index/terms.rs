//! The terms under which FTS5 lists a post.
//!
//! FTS5 keeps the beginning of each page's first term even after it is deleted. So a term is only a short hash,
//! which countless trigrams share, and from which no letter can be read.

use hearth_core::ChannelNo;

const DIGITS: &[u8; 32] = b"abcdefghijklmnopqrstuvwxyz012345";
/// From here on come the scripts in which one character is often a word, and emoji.
const FIRST_IDEOGRAPH: char = '\u{2e80}';

/// The terms of some folded words: one for every three letters in a row, and for every ideograph. A text has
/// all the terms of any part of it.
pub(super) fn of_words(words: &str) -> Vec<Term> {
    let (mut terms, mut last) = (Vec::with_capacity(words.len()), [' '; 3]);
    for letter in words.chars() {
        last = [last[1], last[2], letter];
        if !last.contains(&' ') {
            terms.push(Term::of(&last));
        }
        if letter >= FIRST_IDEOGRAPH {
            terms.push(Term::of(&[letter]));
        }
    }
    terms.sort_unstable();
    terms.dedup();
    terms
}

pub(super) fn of_author(number: i64) -> String {
    format!("auth{number}")
}

pub(super) fn of_channel(channel: ChannelNo) -> String {
    format!("chan{channel}")
}

/// All of a post's terms, as one document.
pub(super) fn of_post(words: &str, author: i64, channel: ChannelNo) -> String {
    let mut document = format!("{} {}", of_author(author), of_channel(channel));
    for term in of_words(words) {
        document.push(' ');
        document.extend(term.letters());
    }
    document
}

/// Fifteen bits of a hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Term(u16);

impl Term {
    fn of(letters: &[char]) -> Self {
        let joined = (letters.iter()).fold(0, |all, &it| all << 21 | u64::from(it));
        Self((joined.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 49) as u16)
    }

    #[expect(clippy::indexing_slicing, reason = "five bits have a digit")]
    pub(super) fn letters(self) -> [char; 3] {
        [10, 5, 0].map(|shift| DIGITS[usize::from(self.0 >> shift & 31)].into())
    }
}
