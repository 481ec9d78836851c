//! The definitions at the end of a compact frame, and what a reader has learned from them.

use data_encoding::BASE64;

use super::{SLOTS, Slot};
use crate::{Did, Invalid, PublicKey, Signature, Warrant};

/// Every DID that can sign is this and 44 digits of base 58. Those are digits of base 64 too, which
/// takes one byte more than the key itself and needs no long division.
const DID_START: &str = "did:key:z6Mk";
const DID_DIGITS: usize = 44;
const NAME_BYTES: usize = 33;
/// The size of one author's definition.
pub(super) const DEFINITION_BYTES: usize = size_of::<Slot>() + NAME_BYTES;
/// Stands in place of a slot before the last definition, which is that of the signing key.
const SIGNER: Slot = Slot::MAX;

/// What one group's compact frames have defined since its `#follow`.
#[derive(Default)]
pub struct Legend {
    authors: Vec<Option<Did>>,
    /// The warrant that the frames are signed under, if any, once that has been told.
    pub(super) by: Option<Option<Warrant>>,
}

impl Legend {
    pub(super) fn author(&self, slot: Slot) -> Option<Did> {
        *self.authors.get(usize::from(slot))?
    }

    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    pub(super) fn learn(&mut self, mut definitions: &[u8]) -> Result<(), Invalid> {
        const MALFORMED: Invalid = Invalid::Shape("a compact frame's definitions are malformed");
        while !definitions.is_empty() {
            if let Some(warrant) = definitions.strip_prefix(&SIGNER.to_be_bytes()) {
                self.by = Some(read_signer(warrant).ok_or(MALFORMED)?);
                break;
            }
            let definition = definitions.split_off(..DEFINITION_BYTES);
            let (slot, author) = definition.and_then(read_author).ok_or(MALFORMED)?;
            let slot = usize::from(slot);
            self.authors.resize(self.authors.len().max(slot + 1), None);
            self.authors[slot] = Some(author);
        }
        Ok(())
    }
}

/// The authors that these definitions name.
pub(super) fn authors_in(definitions: &[u8]) -> impl Iterator<Item = (Slot, Did)> {
    (definitions.chunks_exact(DEFINITION_BYTES)).map_while(read_author)
}

pub(super) fn write_author(out: &mut Vec<u8>, slot: Slot, author: &Did) -> Option<()> {
    let digits = author.as_str().strip_prefix(DID_START)?.as_bytes();
    let digits: &[u8; DID_DIGITS] = digits.try_into().ok()?;
    let mut name = [0; NAME_BYTES];
    BASE64.decode_mut(digits, &mut name).ok()?;
    out.extend(slot.to_be_bytes());
    out.extend(name);
    Some(())
}

fn read_author(definition: &[u8]) -> Option<(Slot, Did)> {
    let (slot, name) = definition.split_first_chunk()?;
    let slot = Some(Slot::from_be_bytes(*slot)).filter(|slot| usize::from(*slot) < SLOTS)?;
    let mut text = [0; DID_START.len() + DID_DIGITS];
    let (start, digits) = text.split_at_mut(DID_START.len());
    start.copy_from_slice(DID_START.as_bytes());
    BASE64.encode_mut(name, digits);
    Some((slot, str::from_utf8(&text).ok()?.parse().ok()?))
}

pub(super) fn write_signer(out: &mut Vec<u8>, by: Option<Warrant>) {
    out.extend(SIGNER.to_be_bytes());
    if let Some(Warrant { serial, key, sig }) = by {
        out.extend([&serial.to_be_bytes()[..], &key.0, &sig.0].concat());
    }
}

fn read_signer(bytes: &[u8]) -> Option<Option<Warrant>> {
    if bytes.is_empty() {
        return Some(None);
    }
    let (serial, bytes) = bytes.split_first_chunk()?;
    let (key, sig) = bytes.split_first_chunk()?;
    Some(Some(Warrant {
        serial: u32::from_be_bytes(*serial),
        key: PublicKey(*key),
        sig: Signature(sig.try_into().ok()?),
    }))
}
