//! Everything that is printed passes through here, so that what members wrote stays text: it can
//! neither drive the terminal nor pass for a line of ours.

use std::fmt::Write as _;
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;

/// Whether a terminal might obey `character`, or let it reorder what is around it.
fn is_active(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn escaped(text: &str) -> String {
    let mut plain = String::with_capacity(text.len());
    for character in text.chars() {
        if is_active(character) && character != '\t' {
            write!(plain, "\\u{:04x}", u32::from(character)).expect("a string takes any text");
        } else {
            plain.push(character);
        }
    }
    plain
}

/// Prints exactly one line.
pub(crate) fn line(text: impl AsRef<str>) -> io::Result<()> {
    writeln!(io::stdout(), "{}", escaped(text.as_ref()))
}

/// Prints a member's text, with a bar before each of its lines.
pub(crate) fn quote(text: &str) -> io::Result<()> {
    text.lines()
        .try_for_each(|part| line(format!("  | {part}")))
}

/// Prints one line of JSON. JSON reads the escapes that `line` adds as the characters themselves.
pub(crate) fn json(value: &impl Serialize) -> io::Result<()> {
    line(serde_json::to_string(value)?)
}

/// Prints a line that is no part of the result.
pub(crate) fn note(text: impl AsRef<str>) {
    // There is nowhere left to report a failure to report.
    let _ = writeln!(io::stderr(), "{}", escaped(text.as_ref()));
}

/// Reports why a command failed: always for people, and as JSON too if that was asked for.
pub(crate) fn failure(error: &anyhow::Error, as_json: bool) {
    let message = format!("{error:#}");
    for (place, part) in message.lines().enumerate() {
        note(format!(
            "{}{part}",
            if place == 0 { "error: " } else { "  " }
        ));
    }
    if as_json {
        let _ = match error.downcast_ref::<hearth_home::Error>() {
            Some(refusal) => json(refusal),
            None => json(&serde_json::json!({"error": "failed", "message": message})),
        };
    }
}

/// A time in milliseconds since 1970, in UTC.
pub(crate) fn time(ms: u64) -> String {
    const YEAR_10000_MS: u64 = 253_402_300_800_000;
    let time = UNIX_EPOCH + Duration::from_millis(ms.min(YEAR_10000_MS - 1));
    humantime::format_rfc3339_seconds(time).to_string()
}

/// The wire name of a variant without fields, such as a status.
pub(crate) fn word(variant: &impl Serialize) -> String {
    let name = serde_json::to_value(variant).unwrap_or_default();
    name.as_str().unwrap_or_default().into()
}

/// A path as one word for a shell.
pub(crate) fn quoted(path: &Path) -> String {
    let path = path.to_string_lossy();
    if path
        .chars()
        .all(|letter| letter.is_alphanumeric() || "/._-".contains(letter))
    {
        return path.into();
    }
    format!("'{}'", path.replace('\'', r"'\''"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE: &str = "a\x1b[2J\r\n\x07\x7f\u{9b}31m\u{202e}é🔥";

    #[test]
    fn nothing_that_a_terminal_obeys_is_printed() {
        let expected = r"a\u001b[2J\u000d\u000a\u0007\u007f\u009b31m\u202eé🔥";
        assert_eq!(escaped(HOSTILE), expected);
    }

    #[test]
    fn no_control_of_direction_is_printed() {
        let all = [0x61c, 0x200e, 0x200f].into_iter().chain(0x202a..=0x202e);
        for code in all.chain(0x2066..=0x2069) {
            let control = char::from_u32(code).unwrap().to_string();
            assert_eq!(escaped(&control), format!("\\u{code:04x}"));
        }
    }

    #[test]
    fn json_still_means_the_same() {
        let printed = escaped(&serde_json::to_string(HOSTILE).unwrap());
        assert_eq!(serde_json::from_str::<String>(&printed).unwrap(), HOSTILE);
    }

    #[test]
    fn any_time_can_be_shown() {
        assert_eq!(time(0), "1970-01-01T00:00:00Z");
        assert_eq!(time(u64::MAX), "9999-12-31T23:59:59Z");
    }
}
