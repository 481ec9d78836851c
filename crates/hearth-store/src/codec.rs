//! Compact numbers and byte strings, for what is stored by the million.

use crate::Error;

const CUT_SHORT: Error = Error::Damaged("stored bytes do not decode");

/// Writing.
pub(crate) trait Put {
    /// Seven bits to a byte, lowest first.
    fn put_number(&mut self, number: impl Into<u64>);
    /// The distance from `base` to `number`, either way.
    fn put_offset(&mut self, base: u64, number: u64);
    /// A length, then the bytes.
    fn put_bytes(&mut self, bytes: &[u8]);
}

impl Put for Vec<u8> {
    #[inline]
    fn put_number(&mut self, number: impl Into<u64>) {
        let mut number = number.into();
        while number >= 0x80 {
            self.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.push(number as u8);
    }

    #[inline]
    fn put_offset(&mut self, base: u64, number: u64) {
        let distance = number.wrapping_sub(base) as i64;
        self.put_number(((distance << 1) ^ (distance >> 63)) as u64);
    }

    #[inline]
    fn put_bytes(&mut self, bytes: &[u8]) {
        self.put_number(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }
}

/// Reading what [`Put`] wrote. It holds the bytes that are left.
#[derive(Clone, Copy)]
pub(crate) struct Take<'a>(pub(crate) &'a [u8]);

impl<'a> Take<'a> {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub(crate) fn array<const N: usize>(&mut self) -> Result<&'a [u8; N], Error> {
        let Some((array, rest)) = self.0.split_first_chunk() else {
            return Err(CUT_SHORT);
        };
        self.0 = rest;
        Ok(array)
    }

    #[inline]
    pub(crate) fn byte(&mut self) -> Result<u8, Error> {
        self.array().map(|&[byte]| byte)
    }

    #[inline]
    pub(crate) fn number<T: TryFrom<u64>>(&mut self) -> Result<T, Error> {
        let mut number = 0;
        for place in 0..10 {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << (7 * place);
            if byte < 0x80 {
                return number.try_into().map_err(|_| CUT_SHORT);
            }
        }
        Err(CUT_SHORT)
    }

    #[inline]
    pub(crate) fn offset(&mut self, base: u64) -> Result<u64, Error> {
        let zigzag: u64 = self.number()?;
        Ok(base.wrapping_add((zigzag >> 1) ^ (zigzag & 1).wrapping_neg()))
    }

    #[inline]
    pub(crate) fn bytes(&mut self) -> Result<&'a [u8], Error> {
        let length = self.number()?;
        let Some((bytes, rest)) = self.0.split_at_checked(length) else {
            return Err(CUT_SHORT);
        };
        self.0 = rest;
        Ok(bytes)
    }
}

/// Encodes a row that is too rare to need a layout of its own.
pub(crate) fn encode(row: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    encode_into(&mut bytes, row);
    bytes
}

/// Appends that encoding to `out`.
pub(crate) fn encode_into(out: &mut Vec<u8>, row: &impl serde::Serialize) {
    postcard::to_io(row, out).expect("rows hold only sized sequences");
}

/// Reads the first row in `bytes`, and returns what follows it.
pub(crate) fn decode_first<T: serde::de::DeserializeOwned>(
    bytes: &[u8],
) -> Result<(T, &[u8]), Error> {
    postcard::take_from_bytes(bytes).map_err(|_| CUT_SHORT)
}

/// Reads what [`encode`] wrote.
pub(crate) fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(bytes).map_err(|_| CUT_SHORT)
}
