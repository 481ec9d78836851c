//! Telling whom a post mentions.

use hearth_core::{Did, text};
use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup, Script};

use super::gather::Group;
use super::html::{GAP, prose};

/// What follows the `@` in a mention of one member. All are [`text::key`]s.
#[derive(Default, PartialEq)]
pub(super) struct Called {
    name: String,
    /// Their tag and their DID.
    ids: [String; 2],
    /// Others' names that begin with theirs, sorted.
    longer: Vec<String>,
}

impl Called {
    /// `others` are the names in the group.
    pub(super) fn new(did: &Did, name: &str, others: &[String]) -> Self {
        // A name may have signs of Markdown, which a post that quotes it does not show.
        let key = |name: &str| {
            let mention = prose(&format!("@{name}"));
            let shown = mention.trim_matches(GAP).strip_prefix('@').unwrap_or(name);
            text::key(shown).into_owned()
        };
        let name = key(name);
        // Whoever added only a comma to the name would take most of its mentions.
        let is_longer = |other: &String| {
            let more = other.strip_prefix(&name).unwrap_or_default();
            !name.is_empty() && more.contains(|c: char| !c.is_ascii_punctuation())
        };
        let mut longer = Vec::from_iter(others.iter().map(|it| key(it)).filter(is_longer));
        longer.sort_unstable();
        let ids = [Group::tag(did), did.as_str()].map(key);
        Self { name, ids, longer }
    }

    /// Whether any of the others' names could take a mention from this member.
    pub(super) fn has_rivals(&self) -> bool {
        !self.longer.is_empty()
    }

    /// Whether a post has, outside its code and links, `@` and then what reads as the member's name,
    /// their tag or their DID. Where a longer name fits too, that member is meant.
    #[expect(clippy::string_slice, reason = "an @ is one byte")]
    pub(super) fn in_post(&self, text: &str) -> bool {
        if !text.contains(['@', '＠', '﹫']) {
            return false;
        }
        let prose = prose(text);
        let key = text::key(&prose);
        key.match_indices('@').any(|(at, _)| {
            let rest = &key[at + 1..];
            let has =
                |word: &String| !word.is_empty() && rest.strip_prefix(word).is_some_and(ends_word);
            !key[..at].ends_with(is_spaced)
                && (self.ids.iter().any(has) || has(&self.name) && !self.is_anothers(rest))
        })
    }

    /// Whether a text begins with one of the longer names.
    #[expect(
        clippy::indexing_slicing,
        clippy::string_slice,
        reason = "the names that are left share the bytes so far, and end between letters"
    )]
    fn is_anothers(&self, text: &str) -> bool {
        let mut names = &self.longer[..];
        for (at, byte) in text.as_bytes().iter().enumerate() {
            names = &names[names.partition_point(|it| it.as_bytes().get(at) < Some(byte))..];
            names = &names[..names.partition_point(|it| it.as_bytes()[at] == *byte)];
            match names.first() {
                None => break,
                Some(name) if name.len() == at + 1 && ends_word(&text[at + 1..]) => return true,
                Some(_) => {}
            }
        }
        false
    }
}

/// Whether a word ends where this text begins.
fn ends_word(after: &str) -> bool {
    !after.starts_with(is_mark) && !after.trim_start_matches('_').starts_with(is_spaced)
}

fn is_mark(c: char) -> bool {
    GeneralCategoryGroup::Mark.contains(CodePointMapData::<GeneralCategory>::new().get(c))
}

/// Whether a character carries on a word. In a script that puts no space between words, or before a
/// name's suffix, any letter may begin another.
fn is_spaced(c: char) -> bool {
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
}

#[cfg(test)]
mod tests {
    use hearth_core::{Device, SecretKey};

    use super::*;

    fn did() -> Did {
        Device::root(SecretKey::from_seed(&[1; 32])).author
    }

    fn mentions(text: &str, name: &str) -> bool {
        let others = [
            "Wren Potter",
            "wren-b",
            "Wren,",
            "Wren",
            "田中太郎",
            "Wrench it",
        ];
        Called::new(&did(), name, &others.map(Into::into)).in_post(text)
    }

    #[test]
    fn a_mention_is_an_at_sign_and_what_reads_as_the_name() {
        for (name, text) in [
            ("Émile B", "hi @émile b!"),
            ("Émile B", "@E\u{301}mile\u{a0}B"),
            ("Zoe\u{308}", "(@ZOË)"),
            ("İpek", "@ipek"),
            ("Οδυσσέας", "@ΟΔΥΣΣΈΑΣ,"),
            ("Οδυσσέας", "@ΟΔΥΣΣΕΑΣ"),
            ("Ilgın", "@ILGIN"),
            ("Ilgın", "@ılgın"),
            ("Wren", "@Wren Pottery is open"),
            ("Wren", "@Wren, hello"),
            ("Wren", "@Wren\nPotter"),
            ("Wren", "@Wren Potter/@Wren"),
            ("Wren", "_@Wren_ and `code`"),
            ("Wren", "> - @**Wren**"),
            ("Wren", "https://clips.example/a\n@Wren.So"),
            ("Wren Potter", "@Wren Potter"),
            ("*Wren*", "hello @*Wren*"),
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
            assert!(mentions(text, name), "{text}");
        }
    }

    #[test]
    fn part_of_a_word_or_of_an_address_is_none() {
        for (name, text) in [
            ("Émile B", "Émile B"),
            ("Émile B", "@Émile Bo"),
            ("Émile B", "me@Émile B"),
            ("Zoe", "@Zoe\u{308}"),
            ("Wren", "@WREN  potter!"),
            ("Wren", "@wren-b"),
            ("Wren", "@wren_nobody"),
            ("田中", "@田中太郎さん"),
            ("Wren", "`@Wren`"),
            ("Wren", "```\n@Wren\n```"),
            ("Wren", "    @Wren"),
            ("Wren", "https://clips.example/@wren"),
            ("Wren", "see clips.example/@wren"),
            ("Wren", "[@wren](https://clips.example/@wren)"),
            ("Иван", "@Иванов"),
            ("राम", "@रामू"),
            ("राम", "@राम्या"),
            ("민수", "@민숙"),
            ("\u{200b}", "meet @ noon"),
        ] {
            assert!(!mentions(text, name), "{text}");
        }
    }
}
