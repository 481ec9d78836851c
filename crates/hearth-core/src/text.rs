//! Which texts read the same.
//!
//! A text is stored and shown as it was written. Only comparisons go through this module: [`key`]
//! for names, reactions and mentions, and the looser [`fold`] for search.
//!
//! [`key`] is part of the rules, so every build must give the same one for every character, even
//! one that Unicode has yet to assign. The Unicode data is therefore pinned in `Cargo.toml`, and a
//! test holds a hash of all keys. Data that changes that hash needs a new version of the rules.
//!
//! Other members choose these texts, so each function here takes time in step with their length.

use std::borrow::Cow;

use icu_casemap::CaseMapperBorrowed;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::props::{
    DefaultIgnorableCodePoint, ExtendedPictographic, GeneralCategory, Script, WhiteSpace,
};
use icu_properties::{CodePointMapData, CodePointSetData};

const JOINER: char = '\u{200d}';
const ACUTE: char = '\u{301}';
const DOT: char = '\u{307}';
const EMOJI_STYLE: char = '\u{fe0f}';
/// The flags of regions, such as Wales, are this one followed by invisible tags.
const FLAG: char = '🏴';

/// What two texts share if they read the same. It is their [`key_2`] without what capitals do not
/// show: whether an i has its dot, and which Greek vowel is stressed. So texts that shared a key under
/// version 2 of the rules still do.
pub fn key(text: &str) -> Cow<'_, str> {
    let is_greek = |c| matches!(c, 'Ͱ'..='Ͽ' | 'ἀ'..='\u{1fff}');
    let older = key_2(text);
    if !older.contains(|c| c == 'ı' || is_greek(c)) {
        return older;
    }
    let (mut key, mut in_greek) = (String::with_capacity(older.len()), false);
    for c in DecomposingNormalizerBorrowed::new_nfd().normalize_iter(older.chars()) {
        match c {
            'ı' => key.push('i'),
            DOT if key.ends_with('i') => {}
            ACUTE if in_greek => {}
            c => key.push(c),
        }
        in_greek = is_greek(c) || in_greek && matches!(c, '\u{300}'..='\u{36f}');
    }
    let nfc = ComposingNormalizerBorrowed::new_nfc();
    nfc.normalize(&key).into_owned().into()
}

/// The key under version 2 of the rules: Unicode's compatibility caseless form, without
/// invisible characters, with plain quotes, hyphens and single spaces. Accents count, and so does all
/// that makes one emoji look unlike another. Memos are stored under it, whatever the version.
#[expect(
    clippy::string_slice,
    reason = "the bound was counted on the same bytes"
)]
pub fn key_2(text: &str) -> Cow<'_, str> {
    // Most reactions are one emoji of this plane, which has no letter case.
    let mut chars = text.chars();
    if let (Some(only @ '\u{1f300}'..), None | Some(EMOJI_STYLE), None) =
        (chars.next(), chars.next(), chars.next())
        && is_picture(only)
    {
        return text[..only.len_utf8()].into();
    }
    let mut key = String::with_capacity(text.len());
    for c in caseless(text).chars() {
        match c {
            _ if CodePointSetData::new::<WhiteSpace>().contains(c) || c == '\u{2800}' => {
                if !key.is_empty() && !key.ends_with(' ') {
                    key.push(' ');
                }
            }
            '‘' | '’' | '‛' | 'ʼ' => key.push('\''),
            '“' | '”' | '‟' => key.push('"'),
            '‐'..='–' | '−' => key.push('-'),
            // What is left of the Turkish İ.
            DOT if key.ends_with('i') => {}
            c => key.push(c),
        }
    }
    let nfc = ComposingNormalizerBorrowed::new_nfc();
    nfc.normalize(key.trim_end_matches(' ')).into_owned().into()
}

/// Whether two texts have the same [`key`].
pub fn same(a: &str, b: &str) -> bool {
    a == b || key(a) == key(b)
}

/// Whether a text shows nothing: it holds only spaces and invisible characters.
pub fn is_blank(text: &str) -> bool {
    !text.chars().any(|c| {
        let is_space = CodePointSetData::new::<WhiteSpace>().contains(c) || c == '\u{2800}';
        !(is_space || c.is_control() || is_invisible(c))
    })
}

/// The [`key`] without the accents and vowel points that people leave out when they search. Marks
/// that spell a word, as in Devanagari, Thai or kana, stay. No rule depends on this.
#[expect(clippy::indexing_slicing, reason = "the array has a fixed length")]
pub fn fold(text: &str) -> String {
    // A search folds megabytes.
    if text.is_ascii() {
        let words: Vec<_> = text.split_whitespace().collect();
        return words.join(" ").to_ascii_lowercase();
    }
    let mut folded = String::with_capacity(text.len());
    let key = key(text);
    for c in DecomposingNormalizerBorrowed::new_nfd().normalize_iter(key.chars()) {
        match c {
            'ø' => folded.push('o'),
            'ł' => folded.push('l'),
            'đ' => folded.push('d'),
            'ħ' => folded.push('h'),
            'æ' => folded.push_str("ae"),
            'œ' => folded.push_str("oe"),
            // Arabic and Persian keyboards give different letters that look alike within a word.
            '\u{6cc}' | '\u{649}' => folded.push('\u{64a}'),
            '\u{6a9}' => folded.push('\u{643}'),
            // Malayalam's final consonants are also typed as a consonant and a virama.
            'ൺ'..='ൿ' => {
                let consonants = ['ണ', 'ന', 'ര', 'ല', 'ള', 'ക'];
                folded.extend([consonants[c as usize - 'ൺ' as usize], '\u{d4d}']);
            }
            c if is_accent(c) => {}
            c => folded.push(c),
        }
    }
    let nfc = ComposingNormalizerBorrowed::new_nfc();
    nfc.normalize(&folded).into_owned()
}

/// The item with exactly this name, or else the first whose name reads the same. Version 1 of the
/// rules allowed both side by side.
pub fn find<T>(
    items: impl IntoIterator<Item = T>,
    name: &str,
    name_of: impl Fn(&T) -> &str,
) -> Option<T> {
    let (mut exact, mut others) = (None, Vec::new());
    for item in items {
        if name_of(&item) == name {
            exact = Some(item);
            break;
        }
        others.push(item);
    }
    exact.or_else(|| {
        let wanted = key(name);
        others.into_iter().find(|it| key(name_of(it)) == wanted)
    })
}

/// The visible text, decomposed and without case. Emoji are left whole, or ‼ would become "!!".
fn caseless(text: &str) -> String {
    let nfkd = DecomposingNormalizerBorrowed::new_nfkd();
    let letters = |text: &str| {
        if text.is_ascii() {
            return text.to_ascii_lowercase();
        }
        let text = DecomposingNormalizerBorrowed::new_nfd().normalize(text);
        let once = CaseMapperBorrowed::new().fold_string(&text);
        let once = nfkd.normalize(&once);
        let twice = CaseMapperBorrowed::new().fold_string(&once);
        nfkd.normalize(&twice).into_owned()
    };
    if text.is_ascii() {
        return letters(text);
    }
    let (mut done, mut run) = (String::with_capacity(text.len()), String::new());
    let (mut in_flag, mut may_join, mut joins) = (false, false, false);
    for c in text.chars() {
        let is_tag = in_flag && matches!(c, '\u{e0020}'..='\u{e007f}');
        if is_picture(c) || is_tag {
            done.push_str(&letters(&std::mem::take(&mut run)));
            done.extend(joins.then_some(JOINER));
            done.push(c);
            (in_flag, may_join, joins) = (c == FLAG || is_tag, true, false);
        } else if c == JOINER {
            joins = may_join;
        } else if !is_invisible(c) {
            run.push(c);
            // Only a skin tone can stand between an emoji and its joiner.
            may_join &= matches!(c, '🏻'..='🏿');
            (in_flag, joins) = (false, false);
        }
    }
    done + &letters(&run)
}

fn is_picture(c: char) -> bool {
    CodePointSetData::new::<ExtendedPictographic>().contains(c)
}

fn is_invisible(c: char) -> bool {
    CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(c)
}

fn is_accent(c: char) -> bool {
    const ARABIC_STRETCH: char = '\u{640}';
    let is_mark =
        CodePointMapData::<GeneralCategory>::new().get(c) == GeneralCategory::NonspacingMark;
    let is_optional = matches!(
        CodePointMapData::<Script>::new().get(c),
        Script::Inherited | Script::Arabic | Script::Hebrew | Script::Syriac | Script::Cyrillic
    );
    let voices_kana = matches!(c, '\u{3099}' | '\u{309a}');
    c == ARABIC_STRETCH || is_mark && is_optional && !voices_kana
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    use super::*;
    use crate::Hash;

    const ENGLAND: &str = "🏴\u{e0067}\u{e0062}\u{e0065}\u{e006e}\u{e0067}\u{e007f}";
    const WALES: &str = "🏴\u{e0067}\u{e0062}\u{e0077}\u{e006c}\u{e0073}\u{e007f}";

    #[test]
    fn texts_that_read_the_same_share_a_key() {
        for (a, b) in [
            ("café", "CAFE\u{301}"),
            ("Straße", "STRASSE"),
            ("οδός", "ΟΔΌΣ"),
            ("Οδυσσέας", "ΟΔΥΣΣΕΑΣ"),
            ("Ταΰγετος", "ΤΑΫΓΕΤΟΣ"),
            ("İzmir", "izmir"),
            ("Ilgın", "ILGIN"),
            ("Ilgın", "ılgın"),
            ("한글", "\u{1112}\u{1161}\u{11ab}\u{1100}\u{1173}\u{11af}"),
            ("ガス", "ｶﾞｽ"),
            ("\u{958}", "\u{915}\u{93c}"),
            ("Việt", "Vie\u{302}\u{323}t"),
            ("ﬁre ＯＫ 𝐀", "fire ok a"),
            ("gen\u{200b}er\u{200d}al\u{3164}", "general"),
            ("Ada’s\u{a0} wheel", "ada's wheel"),
            ("👍", "👍\u{fe0f}"),
            ("👍", "\u{200b}👍\u{200d}"),
            ("❤", "❤\u{fe0f}"),
            ("1\u{20e3}", "1\u{fe0f}\u{20e3}"),
            ("🏳\u{200d}🌈", "🏳\u{fe0f}\u{200d}🌈"),
        ] {
            assert_eq!(key(a), key(b));
            assert_eq!(fold(a), fold(b));
        }
    }

    #[test]
    fn texts_that_read_differently_do_not() {
        for (a, b) in [
            ("año", "ano"),
            ("a b", "ab"),
            ("👍", "👍🏽"),
            ("👩\u{200d}🔬", "👩🔬"),
            ("👩🏽\u{200d}🔬", "👩🏽🔬"),
            ("ℹ\u{fe0f}", "i"),
            ("1\u{fe0f}\u{20e3}", "1"),
            (ENGLAND, WALES),
        ] {
            assert_ne!(key(a), key(b));
        }
    }

    #[test]
    fn folding_drops_accents_but_not_the_marks_that_spell() {
        for (text, typed) in [
            ("Crème", "creme"),
            ("Łódź", "lodz"),
            ("ısı", "isi"),
            ("ёж", "еж"),
            ("\u{6a9}\u{6cc}\u{641}", "\u{643}\u{64a}\u{641}"),
            ("അവൻ", "അവന\u{d4d}\u{200d}"),
            ("كَتَبَ", "كتب"),
            ("שָׁלוֹם", "שלום"),
        ] {
            assert_eq!(fold(text), fold(typed));
        }
        for (a, b) in [("ガス", "カス"), ("कुल", "कल"), ("ข้าว", "ขาว")]
        {
            assert_ne!(fold(a), fold(b));
        }
    }

    #[test]
    fn ascii_is_folded_as_any_text_is() {
        for c in '\0'..='\x7f' {
            let text = format!("{c}A{c}{c}b {c}");
            assert_eq!(fold(&text), key(&text));
        }
    }

    #[test]
    fn only_spaces_and_invisible_characters_are_blank() {
        assert!(is_blank("") && is_blank(" \n\u{feff}\u{200b}\u{3164}\u{2800}\0"));
        assert!(!is_blank(" . ") && !is_blank("👍"));
    }

    #[test]
    fn an_exact_name_is_found_before_one_that_reads_the_same() {
        let found = |name| find(["News", "news"], name, |it| it);
        assert_eq!(
            [found("news"), found("NEWS"), found("new")],
            [Some("news"), Some("News"), None]
        );
    }

    fn hash_of_all(key: fn(&str) -> Cow<str>) -> String {
        let mut hasher = Sha256::new();
        for c in '\0'..=char::MAX {
            // Alone, and between two accents that it may be sorted or composed with.
            hasher.update(&*key(c.encode_utf8(&mut [0; 4])));
            hasher.update(&*key(&format!("a\u{301}{c}\u{323}")));
        }
        Hash(hasher.finalize().into()).to_string()
    }

    /// If this fails, replicas built with and without the change would give different verdicts.
    #[test]
    fn the_keys_of_version_2_of_the_rules_never_change() {
        let hash = "d6bn2eghzsssuym52ovwlnsaq246dp273xcoq2pjdr4ip2qygvha";
        assert_eq!(hash_of_all(key_2), hash);
    }

    #[test]
    fn nor_do_those_of_version_3() {
        let hash = "qvl6jdz6gsynksyzsp3bpucnvttofvwvrwzxapgwkluatlnageza";
        assert_eq!(hash_of_all(key), hash);
    }

    /// The hash is of the keys that the release 56c5a26 gives.
    #[test]
    fn nor_do_those_of_joined_emoji() {
        const SIGNS: [char; 8] = ['👩', FLAG, '🏽', JOINER, EMOJI_STYLE, '\u{e0067}', 'a', ' '];
        let mut hasher = Sha256::new();
        for number in 0..1 << 18 {
            let text = String::from_iter((0..6).map(|place| SIGNS[number >> (3 * place) & 7]));
            assert_eq!(key(&text), key_2(&text));
            hasher.update(format!("{}\0", key_2(&text)));
        }
        let hash = "oifil2oxtp2krawtczno26jvc2legoh5add5rn25uyjit2tlpdpa";
        assert_eq!(Hash(hasher.finalize().into()).to_string(), hash);
    }

    #[test]
    fn every_letter_has_the_key_of_its_capital_and_of_its_small_form() {
        for c in ('\0'..='\u{1ffff}').filter(|&c| !c.to_uppercase().any(is_picture)) {
            let text = c.to_string();
            assert_eq!(key(&text.to_uppercase()), key(&text));
            assert_eq!(key(&text.to_lowercase()), key(&text));
        }
    }

    /// Work that grew with the square of the length would take hours here.
    #[test]
    fn long_runs_of_marks_tones_and_joiners_are_folded() {
        const TIMES: usize = 1 << 20;
        let tones = "👍".to_owned() + &"🏽".repeat(TIMES);
        assert!(fold(&(tones.clone() + &"\u{200d}".repeat(TIMES))) == tones);
        assert_eq!(
            fold(&("α".to_owned() + &"\u{301}\u{323}".repeat(TIMES))),
            "α"
        );
    }
}
