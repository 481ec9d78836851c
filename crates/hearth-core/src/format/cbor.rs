//! Strict DAG-CBOR, the one encoding of everything that is signed, hashed or sent to a client.

use bytes::Bytes;
use data_encoding::BASE64_NOPAD;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::Invalid;

/// Encodes one of our own types.
pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    written(|out| encode_into(out, value))
}

/// What `write` appends to an empty buffer. That buffer is used again, since growing a new one in steps
/// costs more than one copy at the end.
pub(crate) fn written(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    const KEPT_BYTES: usize = 256 << 10;
    thread_local!(static KEPT: std::cell::Cell<Vec<u8>> = const { std::cell::Cell::new(Vec::new()) });

    let mut buffer = KEPT.take();
    buffer.clear();
    write(&mut buffer);
    if buffer.capacity() > KEPT_BYTES {
        buffer.shrink_to_fit();
        return buffer;
    }
    let bytes = buffer.clone();
    KEPT.set(buffer);
    bytes
}

/// Appends the encoding of one of our own types to `out`.
#[expect(
    clippy::expect_used,
    reason = "our types hold no float and no odd map key"
)]
pub fn encode_into<T: Serialize>(out: &mut Vec<u8>, value: &T) {
    let start = out.len();
    if !crate::direct::write_any(out, value) {
        (serde_ipld_dagcbor::to_writer(&mut *out, value))
            .expect("our types hold no float and no odd map key");
    }
    debug_assert!(serde_ipld_dagcbor::to_vec(value).ok().as_deref() == out.get(start..));
}

/// Decodes exactly one object.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Invalid> {
    serde_ipld_dagcbor::from_slice(bytes).map_err(misencoded)
}

/// Decodes the first object, and leaves `bytes` at what follows it.
pub fn decode_first<T: de::DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Invalid> {
    serde_ipld_dagcbor::de::from_reader_once(bytes).map_err(misencoded)
}

/// An error may quote its input at six times the length, and servers keep and send it. So it is cut.
#[expect(
    clippy::string_slice,
    reason = "the bound was counted on the same bytes"
)]
fn misencoded(error: impl ToString) -> Invalid {
    const MOST_BYTES: usize = 512;
    let text = error.to_string();
    Invalid::Encoding(text[..text.floor_char_boundary(MOST_BYTES)].into())
}

/// Bytes that are carried unchanged: a byte string in CBOR, and `{"$bytes": base64}` in JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Blob(pub Bytes);

impl Blob {
    /// The encoding of `value`.
    pub fn of<T: Serialize>(value: &T) -> Self {
        encode(value).into()
    }
}

impl From<Vec<u8>> for Blob {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }
}

impl std::ops::Deref for Blob {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonBytes {
    #[serde(rename = "$bytes")]
    base64: String,
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            let base64 = BASE64_NOPAD.encode(self);
            return JsonBytes { base64 }.serialize(serializer);
        }
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            let JsonBytes { base64 } = JsonBytes::deserialize(deserializer)?;
            let bytes = BASE64_NOPAD.decode(base64.trim_end_matches('=').as_bytes());
            return bytes.map(Self::from).map_err(de::Error::custom);
        }
        serde_bytes::ByteBuf::deserialize(deserializer).map(|bytes| bytes.into_vec().into())
    }
}
