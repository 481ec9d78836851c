//! Telling whom a post mentions.

use hearth_core::{Did, text};
use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup, Script};

use super::gather::Group;

/// Whether a text has `@` and then what reads as the member's name, their tag or their DID.
pub(super) fn mentions(text: &str, did: &Did, name: &str) -> bool {
    if !text.contains(['@', '＠', '﹫']) {
        return false;
    }
    let key = text::key(text);
    let names = [name, Group::tag(did), did.as_str()].map(text::key);
    let mut names = names.iter().filter(|name| !name.is_empty());
    names.any(|name| has_word(&key, &format!("@{name}")))
}

/// Whether `text` has `word`, and not only as part of a longer one. Both are [`text::key`]s. In a script
/// that puts no space between words, or before a name's suffix, any letter may begin another word.
fn has_word(text: &str, word: &str) -> bool {
    let category = |c| CodePointMapData::<GeneralCategory>::new().get(c);
    let is_mark = |c| GeneralCategoryGroup::Mark.contains(category(c));
    let is_spaced = |c: char| {
        let is_unspaced = matches!(
            CodePointMapData::<Script>::new().get(c),
            Script::Han
                | Script::Hiragana
                | Script::Katakana
                | Script::Hangul
                | Script::Thai
                | Script::Lao
                | Script::Khmer
                | Script::Myanmar
                | Script::Tibetan
        );
        (c.is_alphanumeric() || is_mark(c)) && !is_unspaced && c != 'ー'
    };
    text.match_indices(word).any(|(at, _)| {
        let (before, after) = (&text[..at], &text[at + word.len()..]);
        !(before.ends_with(is_spaced) || after.starts_with(is_spaced) || after.starts_with(is_mark))
    })
}

#[cfg(test)]
mod tests {
    use hearth_core::{Device, SecretKey};

    use super::*;

    fn did() -> Did {
        Device::root(SecretKey::from_seed(&[1; 32])).author
    }

    #[test]
    fn a_mention_is_an_at_sign_and_what_reads_as_the_name() {
        for (name, text) in [
            ("Émile B", "hi @émile b!"),
            ("Émile B", "@E\u{301}mile\u{a0}B"),
            ("Zoe\u{308}", "(@ZOË)"),
            ("İpek", "@ipek"),
            ("Οδυσσέας", "@ΟΔΥΣΣΈΑΣ,"),
            ("Strauß", "@STRAUSS"),
            ("O’Hara", "@o'hara's boat"),
            ("田中", "おはよう＠田中さん"),
            ("Ada", "你好@Ada你好"),
            ("민수", "@\u{1106}\u{1175}\u{11ab}\u{1109}\u{116e}님"),
            ("สมชาย", "สวัสดี@สมชายครับ"),
            ("राम", "@राम जी"),
            ("سارة", "\u{200f}@سارة\u{200f}،"),
            ("Ada", &format!("@{}", did())),
            ("Ada", &format!("(@{})", Group::tag(&did()))),
        ] {
            assert!(mentions(text, &did(), name), "{text}");
        }
    }

    #[test]
    fn part_of_a_word_or_of_an_address_is_none() {
        for (name, text) in [
            ("Émile B", "Émile B"),
            ("Émile B", "@Émile Bo"),
            ("Émile B", "me@Émile B"),
            ("Zoe", "@Zoe\u{308}"),
            ("Иван", "@Иванов"),
            ("राम", "@रामू"),
            ("राम", "@राम्या"),
            ("민수", "@민숙"),
            ("\u{200b}", "meet @ noon"),
        ] {
            assert!(!mentions(text, &did(), name), "{text}");
        }
    }
}
