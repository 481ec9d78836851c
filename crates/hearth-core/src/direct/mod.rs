//! DAG-CBOR written and read directly, for the few shapes that pass by the million.
//!
//! The `serde` derives define every format. This is only a quicker way to the same bytes: a writer
//! here hands any rare shape to `serde`, and a reader accepts only the exact bytes that the writer
//! would make, leaving all others, and every error, to `serde`. The tests hold the two together.

mod any;
mod edit;
mod entry;
mod frame;
mod page;
#[cfg(test)]
mod tests;

pub(crate) use self::any::write_any;
pub(crate) use self::edit::{read_edit, read_run};
pub(crate) use self::frame::{write_array_head, write_string};
pub(crate) use self::page::{read_marks, write_marks, write_timeline};
use crate::{Cid, EditId, Hash};

// The major types, in the top three bits of an item's first byte.
const NUMBER: u8 = 0x00;
const BYTES: u8 = 0x40;
const TEXT: u8 = 0x60;
const ARRAY: u8 = 0x80;
const MAP: u8 = 0xa0;
const FALSE: u8 = 0xf4;
const TRUE: u8 = 0xf5;
const NULL: u8 = 0xf6;
/// Tag 42 on 37 bytes, of which the first five are the same in every CID.
const LINK: &[u8] = b"\xd8\x2a\x58\x25\x00\x01\x71\x12\x20";
/// A string of 28 bytes.
const ID: &[u8] = b"\x58\x1c";

struct Writer<'a>(&'a mut Vec<u8>);

impl Writer<'_> {
    #[inline]
    fn raw(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.extend_from_slice(bytes);
        self
    }

    #[inline]
    fn head(&mut self, major: u8, value: u64) -> &mut Self {
        match value {
            0..24 => self.raw(&[major | value as u8]),
            24..0x100 => self.raw(&[major | 24, value as u8]),
            0x100..0x1_0000 => self.raw(&[major | 25, (value >> 8) as u8, value as u8]),
            0x1_0000..0x1_0000_0000 => self.raw(&[major | 26]).raw(&(value as u32).to_be_bytes()),
            _ => self.raw(&[major | 27]).raw(&value.to_be_bytes()),
        }
    }

    #[inline]
    fn number(&mut self, value: impl Into<u64>) -> &mut Self {
        self.head(NUMBER, value.into())
    }

    #[inline]
    fn optional(&mut self, value: Option<impl Into<u64>>) -> &mut Self {
        match value {
            Some(value) => self.number(value),
            None => self.raw(&[NULL]),
        }
    }

    #[inline]
    fn flag(&mut self, on: bool) -> &mut Self {
        self.raw(&[if on { TRUE } else { FALSE }])
    }

    #[inline]
    fn array(&mut self, length: usize) -> &mut Self {
        self.head(ARRAY, length as u64)
    }

    #[inline]
    fn text(&mut self, text: &str) -> &mut Self {
        self.head(TEXT, text.len() as u64).raw(text.as_bytes())
    }

    #[inline]
    fn id(&mut self, id: &EditId) -> &mut Self {
        self.raw(ID).raw(&id.0)
    }

    #[inline]
    fn link(&mut self, cid: &Cid) -> &mut Self {
        self.raw(LINK).raw(&cid.0.0)
    }
}

/// Holds the bytes that are left. `None` from any method means "not the usual bytes".
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    /// What `read` makes of all of `bytes`.
    #[inline]
    fn whole<T>(bytes: &'a [u8], read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut reader = Self(bytes);
        read(&mut reader).filter(|_| reader.0.is_empty())
    }

    /// Passes `bytes`, if they come next.
    #[inline]
    fn raw(&mut self, bytes: &[u8]) -> Option<&mut Self> {
        self.0 = self.0.strip_prefix(bytes)?;
        Some(self)
    }

    #[inline]
    fn fixed<const N: usize>(&mut self) -> Option<[u8; N]> {
        let bytes;
        (bytes, self.0) = self.0.split_first_chunk()?;
        Some(*bytes)
    }

    #[inline]
    fn head(&mut self, major: u8) -> Option<u64> {
        let [first] = self.fixed()?;
        let (value, least) = match first ^ major {
            small @ 0..24 => (small.into(), 0),
            24 => (u8::from_be_bytes(self.fixed()?).into(), 24),
            25 => (u16::from_be_bytes(self.fixed()?).into(), 1 << 8),
            26 => (u32::from_be_bytes(self.fixed()?).into(), 1 << 16),
            27 => (u64::from_be_bytes(self.fixed()?), 1 << 32),
            _ => return None,
        };
        (value >= least).then_some(value)
    }

    #[inline]
    fn number<T: TryFrom<u64>>(&mut self) -> Option<T> {
        self.head(NUMBER)?.try_into().ok()
    }

    /// Null, or else what `read` reads.
    #[inline]
    fn optional<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<Option<T>> {
        match self.raw(&[NULL]) {
            Some(_) => Some(None),
            None => read(self).map(Some),
        }
    }

    /// What `read` reads, if `key` comes next.
    #[inline]
    fn field<T>(
        &mut self,
        key: &[u8],
        read: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<Option<T>> {
        self.raw(key)
            .map_or(Some(None), |reader| read(reader).map(Some))
    }

    #[inline]
    fn flag(&mut self) -> Option<bool> {
        let [byte] = self.fixed()?;
        matches!(byte, TRUE | FALSE).then_some(byte == TRUE)
    }

    /// An array of what `read` reads.
    #[inline]
    fn list<T, L: Extend<T>>(
        &mut self,
        with_capacity: impl FnOnce(usize) -> L,
        mut read: impl FnMut(&mut Self) -> Option<T>,
    ) -> Option<L> {
        let length = self.head(ARRAY)?;
        let mut list = with_capacity(length.min(256) as usize);
        for _ in 0..length {
            list.extend([read(self)?]);
        }
        Some(list)
    }

    #[inline]
    fn string(&mut self, major: u8) -> Option<&'a [u8]> {
        let length: usize = self.head(major)?.try_into().ok()?;
        self.0.split_off(..length)
    }

    #[inline]
    fn bytes<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.string(BYTES)?.try_into().ok()
    }

    #[inline]
    fn text(&mut self) -> Option<&'a str> {
        str::from_utf8(self.string(TEXT)?).ok()
    }

    #[inline]
    fn id(&mut self) -> Option<EditId> {
        self.raw(ID)?.fixed().map(EditId)
    }

    #[inline]
    fn link(&mut self) -> Option<Cid> {
        Some(Cid(Hash(self.raw(LINK)?.fixed()?)))
    }
}
