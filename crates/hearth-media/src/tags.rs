//! EXIF, rewritten with only the tags that say which way is up and what the colours mean.

use std::io::Cursor;

use exif::experimental::Writer;
use exif::{Field, In, Tag, Value};

/// What comes before the EXIF in a JPEG, and sometimes elsewhere.
pub(super) const PREFIX: &[u8] = b"Exif\0\0";
/// Each tag, with the number of its values. Cameras name Adobe RGB by the last five, with no profile.
const SHOWN: [(Tag, usize); 7] = [
    (Tag::Orientation, 1),
    (Tag::ColorSpace, 1),
    (Tag::InteroperabilityIndex, 3),
    (Tag::Gamma, 1),
    (Tag::WhitePoint, 2),
    (Tag::PrimaryChromaticities, 6),
    (Tag::YCbCrCoefficients, 3),
];

/// The new EXIF, unless it would be empty.
pub(super) fn shown(exif: &[u8]) -> Option<Vec<u8>> {
    let exif = exif.strip_prefix(PREFIX).unwrap_or(exif);
    let read = (exif::Reader::new().continue_on_error(true)).read_raw(exif.into());
    let exif = (read.or_else(|error| error.distill_partial_result(drop))).ok()?;
    let kept = |&(tag, count): &(Tag, usize)| {
        let field = exif.get_field(tag, In::PRIMARY)?;
        let value = match &field.value {
            Value::Ascii(words) => Value::Ascii(vec![words.first()?.get(..count)?.into()]),
            Value::Rational(values) => Value::Rational(values.get(..count)?.into()),
            number => Value::Short(vec![number.get_uint(0)?.try_into().ok()?]),
        };
        Some(Field { value, ..*field })
    };
    let fields = Vec::from_iter(SHOWN.iter().filter_map(kept));
    let (mut writer, mut bytes) = (Writer::new(), Cursor::new(Vec::new()));
    fields.iter().for_each(|field| writer.push_field(field));
    fields.first()?;
    writer.write(&mut bytes, false).ok()?;
    Some(bytes.into_inner())
}
