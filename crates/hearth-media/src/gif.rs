//! GIF: its images, their timing, how often they loop, and their colours.

const EXTENSION: u8 = 0x21;
const IMAGE: u8 = 0x2c;
const TRAILER: u8 = 0x3b;
const TIMING: u8 = 0xf9;
const APPLICATION: u8 = 0xff;

pub(super) fn clean(bytes: &[u8]) -> Option<Vec<u8>> {
    let palette_bytes = |flags: u8| usize::from(flags >> 7) * (6 << (flags & 7));
    let (header, mut rest) = bytes.split_at_checked(13 + palette_bytes(*bytes.get(10)?))?;
    let mut clean = header.to_vec();
    loop {
        let mut end = match *rest {
            [] | [TRAILER, ..] => break,
            [IMAGE, ..] => 11 + palette_bytes(*rest.get(9)?),
            [EXTENSION, ..] => 2,
            _ => return None,
        };
        // Its data follow in blocks, each after its length, up to an empty one.
        while *rest.get(end)? > 0 {
            end += 1 + usize::from(rest[end]);
        }
        let block = rest.split_off(..=end)?;
        let kept = match block {
            [IMAGE, ..] => end,
            [EXTENSION, TIMING, 4, ..] => 7,
            [EXTENSION, APPLICATION, 11, named @ ..] => match named.split_at(11) {
                (b"NETSCAPE2.0" | b"ANIMEXTS1.0", [3, 1, ..]) => 18,
                (b"ICCRGBG1012", _) => end,
                _ => continue,
            },
            _ => continue,
        };
        clean.extend(block[..kept].iter().chain(&[0]));
    }
    clean.push(TRAILER);
    Some(clean)
}
