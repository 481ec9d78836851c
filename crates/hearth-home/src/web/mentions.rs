//! Telling whom a post's text mentions: one member, everyone, or the holders of a role.

use hearth_core::{Did, RoleNo, text};
use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup, Script};

use super::gather::Group;
use super::html::{GAP, own_prose, prose};

/// What follows the `@` in a mention of the whole group.
pub(super) const EVERYONE: &str = "everyone";

/// Whom a text mentions, as far as that concerns one member.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Mentioned {
    /// That member.
    pub(super) is_named: bool,
    /// These count only if the author may announce.
    pub(super) is_everyone: bool,
    pub(super) roles: Vec<RoleNo>,
}

impl Mentioned {
    pub(super) fn is_to_many(&self) -> bool {
        self.is_everyone || !self.roles.is_empty()
    }
}

/// What follows the `@` in a mention of one member. All are [`text::key`]s.
#[derive(Default, PartialEq)]
pub(super) struct Called {
    name: String,
    /// Their tag and their DID.
    ids: [String; 2],
    /// Others' names that begin with theirs, sorted.
    longer: Vec<String>,
    /// The names of the group's roles, by number.
    roles: Vec<String>,
}

impl Called {
    /// `others` are the names of the group's members, and `roles` those of its roles.
    pub(super) fn new(did: &Did, name: &str, others: &[String], roles: &[String]) -> Self {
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
        let all = others.iter().chain(roles);
        let mut longer = Vec::from_iter(all.map(|it| key(it)).filter(is_longer));
        longer.sort_unstable();
        let ids = [Group::tag(did), did.as_str()].map(key);
        let roles = roles.iter().map(|it| key(it)).collect();
        Self {
            name,
            ids,
            longer,
            roles,
        }
    }

    /// Whether a mention of someone by this name could be taken for one of everyone or of a role.
    pub(super) fn calls_a_crowd(&self, name: &str) -> bool {
        // What the author goes on to write can turn a name's signs into markup.
        let bare = name.replace(['*', '_', '~'], "");
        let forms = [prose(&format!("@{name}")), format!("@{bare}")];
        forms.iter().any(|it| self.in_prose(it).is_to_many())
    }

    /// Whether any of the others' names could take a mention from this member.
    pub(super) fn has_rivals(&self) -> bool {
        !self.longer.is_empty()
    }

    /// Finds where a post has, outside its code and links, `@` and then what reads as the member's name, tag or
    /// DID, as a role's name, or as [`EVERYONE`]. Where a longer name fits too, that one is meant. But anyone can
    /// take any name, so no member's takes a mention from a role or from everyone. To quote such a mention makes none.
    pub(super) fn in_post(&self, text: &str) -> Mentioned {
        if !text.contains(['@', '＠', '﹫']) {
            return Mentioned::default();
        }
        match self.in_prose(&prose(text)) {
            found if !found.is_to_many() => found,
            Mentioned { is_named, .. } => Mentioned {
                is_named,
                ..self.in_prose(&own_prose(text))
            },
        }
    }

    #[expect(clippy::string_slice, reason = "an @ is one byte")]
    fn in_prose(&self, prose: &str) -> Mentioned {
        let (mut found, key) = (Mentioned::default(), text::key(prose));
        let signs = key
            .match_indices('@')
            .filter(|(at, _)| !key[..*at].ends_with(is_spaced));
        for (at, _) in signs {
            let rest = &key[at + 1..];
            let has =
                |word: &str| !word.is_empty() && rest.strip_prefix(word).is_some_and(ends_word);
            found.is_named = found.is_named
                || self.ids.iter().any(|it| has(it))
                || has(&self.name) && !self.is_anothers(rest);
            let roles = (0..).zip(&self.roles).filter(|(_, name)| has(name));
            let role = roles.max_by_key(|(_, name)| name.len());
            found.is_everyone |=
                has(EVERYONE) && role.is_none_or(|it| it.1.len() <= EVERYONE.len());
            found
                .roles
                .extend(role.map(|it| it.0).filter(|it| !found.roles.contains(it)));
        }
        found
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
pub(super) fn ends_word(after: &str) -> bool {
    !after.starts_with(is_mark) && !after.trim_start_matches('_').starts_with(is_spaced)
}

fn is_mark(c: char) -> bool {
    GeneralCategoryGroup::Mark.contains(CodePointMapData::<GeneralCategory>::new().get(c))
}

/// Whether a character carries on a word. In a script that puts no space between words, or before a
/// name's suffix, any letter may begin another.
pub(super) fn is_spaced(c: char) -> bool {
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
        Called::new(&did(), name, &others.map(Into::into), &[])
            .in_post(text)
            .is_named
    }

    #[test]
    fn an_announcement_names_everyone_or_the_longest_role_that_fits() {
        let roles = ["Alto", "Alto Section", "Everyone Else", "Wren Team"].map(Into::into);
        let called = Called::new(&did(), "Wren", &["everyone please".into()], &roles);
        for (text, is_everyone, roles) in [
            ("@Everyone please read", true, &[][..]),
            ("@everyone else", false, &[2]),
            ("@alto, and @ALTO SECTION. @Alto!", false, &[0, 1]),
            ("@Wren team", false, &[3]),
            ("@everyones `@everyone` me@everyone @Altos", false, &[]),
            ("> @everyone\n\n@Alto: not \"hi @everyone\"", false, &[0]),
            (
                "\"@everyone see https://a.org/b or `c`\nd\" @Alto",
                false,
                &[0],
            ),
            (
                "'don't @everyone' 『@everyone』 « @everyone » „@everyone“",
                false,
                &[],
            ),
            ("'tis Bo's: \"@Alto\", @everyone \"a\"", true, &[]),
            ("'90s night! @everyone to the members' hall", true, &[]),
            ("`hearth`'s up, @everyone, in the members' hall", true, &[]),
            ("'tis late\n\n@everyone to the members' hall", true, &[]),
            ("a 12\" pot, @everyone, or 14\"", true, &[]),
        ] {
            let (is_named, roles) = (false, roles.to_vec());
            assert_eq!(
                called.in_post(text),
                Mentioned {
                    is_named,
                    is_everyone,
                    roles
                },
                "{text}"
            );
        }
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
