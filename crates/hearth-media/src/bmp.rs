//! BMP: its header, palette, pixels and profile.

use super::stencil::{Stencil, stretch};

/// Where the second header begins, which the profile's offset counts from.
const INFO_AT: usize = 14;
/// The lengths of that header's versions.
const INFO_BYTES: [usize; 5] = [40, 52, 56, 108, 124];

pub(super) fn clean(bytes: &[u8]) -> Option<Vec<u8>> {
    let word = |at: usize| Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
    let size = |at: usize| word(at).map(|it| it as usize);
    let info = size(INFO_AT).filter(|it| INFO_BYTES.contains(it))?;
    let (width, height) = (size(18)?, word(22)?.cast_signed().unsigned_abs() as usize);
    let (bits, coding) = (size(26)? >> 16, word(30)?);
    let pixel_bytes = match coding {
        // Plain rows, perhaps with masks for their colours.
        0 | 3 => (width.checked_mul(bits)?.div_ceil(32) * 4).checked_mul(height)?,
        // Runs.
        1 | 2 => size(34).filter(|it| *it > 0)?,
        _ => return None,
    };
    let palette_bytes = match (bits, size(46)?) {
        (..=8, 0) => 4 << bits,
        (..=8, colours) => 4 * colours.min(256),
        _ if coding == 3 && info == 40 => 12,
        _ => 0,
    };
    let mut copy = Stencil::new(bytes);
    copy.keep(0..INFO_AT + info + palette_bytes)?;
    copy.keep(stretch(size(10)?, pixel_bytes)?)?;
    if info == 124 && bytes[70..].starts_with(b"DEBM") {
        copy.keep(stretch(INFO_AT + size(126)?, size(130)?)?)?;
    }
    let end = copy.end();
    copy.write(2, &(end as u64).to_le_bytes())?;
    Some(copy.finish(end))
}
