//! Enough of the tokens of CSS to find its comments, its addresses and the attributes that it reads.

use std::collections::HashSet;

/// How the media types of fonts begin,
const FONT_TYPES: [&str; 5] = [
    "font/",
    "application/font-",
    "application/x-font-",
    "application/vnd.ms-fontobject",
    "application/vnd.ms-opentype",
];
/// and how WOFF, WOFF 2, TrueType and OpenType do in base64.
const FONT_STARTS: [&str; 4] = ["d09GR", "d09GM", "AAEAAA", "T1RUT"];

/// It stands among the styled attributes if a style may select an element by its siblings or children.
pub(super) const POSITION: &str = ":position";

/// Drops the comments, and adds the attributes that it reads to `styled`. It refuses a file that is no font.
pub(super) fn clean(mut rest: &str, styled: &mut HashSet<String>) -> Option<String> {
    let (mut clean, mut names_attribute) = (String::new(), false);
    while let Some(first) = rest.chars().next() {
        let before = rest;
        if let Some(comment) = rest.strip_prefix("/*") {
            // An empty one still parts the tokens around it.
            rest = comment.split_once("*/").map_or("", |it| it.1);
            clean += "/**/";
            continue;
        } else if matches!(first, '"' | '\'') {
            rest = &rest[1..];
            let string = take(&mut rest, |it| it != first && it != '\n');
            rest = rest.strip_prefix(first).unwrap_or(rest);
            (!is_other_file(&string)).then_some(())?;
        } else if is_in_name(first) || first == '\\' {
            let name = take(&mut rest, is_in_name);
            let calls = |function| name.eq_ignore_ascii_case(function) && rest.starts_with('(');
            let (is_address, is_attr) = (calls("url"), calls("attr"));
            if is_address && !rest[1..].trim_start().starts_with(['"', '\'']) {
                (!is_other_file(&take(&mut rest, |it| it != ')')[1..])).then_some(())?;
            }
            if name == "empty" || name.ends_with("-child") {
                styled.insert(POSITION.into());
            }
            if std::mem::replace(&mut names_attribute, is_attr) {
                styled.insert(name);
            }
        } else {
            rest = &rest[first.len_utf8()..];
            names_attribute |= first == '[';
            styled.extend(matches!(first, '+' | '~').then(|| POSITION.into()));
        }
        clean += &before[..before.len() - rest.len()];
    }
    Some(clean)
}

fn is_in_name(it: char) -> bool {
    it.is_ascii_alphanumeric() || matches!(it, '-' | '_') || !it.is_ascii()
}

/// Reads characters for as long as they `belong`, or are escaped.
fn take(rest: &mut &str, belongs: impl Fn(char) -> bool) -> String {
    let (mut taken, mut is_escaped) = (String::new(), false);
    while let Some(next) = rest.chars().next() {
        let mut bytes = next.len_utf8();
        match std::mem::take(&mut is_escaped) {
            true if next.is_ascii_hexdigit() => {
                bytes = rest
                    .bytes()
                    .take(6)
                    .take_while(u8::is_ascii_hexdigit)
                    .count();
                taken.extend(
                    u32::from_str_radix(&rest[..bytes], 16)
                        .ok()
                        .and_then(char::from_u32),
                );
                bytes += usize::from(rest[bytes..].starts_with([' ', '\t', '\n']));
            }
            false if next == '\\' => is_escaped = true,
            false if !belongs(next) => break,
            _ => taken.push(next),
        }
        *rest = &rest[bytes..];
    }
    taken
}

/// What follows `data:` in an address, as a browser reads it.
fn data(address: &str) -> Option<String> {
    let address = address
        .trim_start_matches(|it| it <= ' ')
        .replace(['\t', '\n', '\r'], "");
    let (scheme, rest) = address.split_once(':')?;
    scheme.eq_ignore_ascii_case("data").then(|| rest.into())
}

pub(super) fn is_data(address: &str) -> bool {
    data(address).is_some()
}

/// Whether an address holds a file, and that is no font.
pub(super) fn is_other_file(address: &str) -> bool {
    let is_other = |(kind, content): (&str, &str)| {
        let kind = kind.trim_start().to_ascii_lowercase();
        !FONT_TYPES.iter().any(|it| kind.starts_with(it))
            && !FONT_STARTS.iter().any(|it| content.starts_with(it))
    };
    data(address).is_some_and(|it| it.split_once(',').is_some_and(is_other))
}
