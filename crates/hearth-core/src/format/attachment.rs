//! A file that belongs to a post.
//!
//! It is cut into *parts*, each pinned by its hash from the post's record and no larger than a
//! record. So a part is one more body of its post: it is stored, asked for, checked and erased as
//! the record is, and nothing about it is in the log.

use serde::{Deserialize, Serialize};

use crate::{Blob, Cid, Content, Invalid, cbor, limits};

/// What a record says of one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// The file's name. It is the member's text, and no path.
    pub name: String,
    /// Its media type, as the member claims it.
    #[serde(rename = "type")]
    pub kind: String,
    /// Its length in bytes.
    pub size: u32,
    /// The hash of each part: the encoding, as a byte string, of the next [`limits::PART_BYTES`].
    pub parts: Vec<Cid>,
}

impl Attachment {
    /// Describes a file, and gives its parts.
    pub fn cut(name: String, kind: String, bytes: &[u8]) -> (Self, Vec<Blob>) {
        let encode = |chunk| Blob::of(&serde_bytes::Bytes::new(chunk));
        let parts: Vec<_> = bytes.chunks(limits::PART_BYTES).map(encode).collect();
        let attachment = Self {
            name,
            kind,
            size: bytes.len().try_into().unwrap_or(u32::MAX),
            parts: parts.iter().map(|part| Cid::of(part)).collect(),
        };
        (attachment, parts)
    }

    /// The file, from all its parts in order.
    pub fn join(&self, parts: &[Blob]) -> Result<Vec<u8>, Invalid> {
        let is_pinned = |(content, part): (Content, &Blob)| content.matches(part);
        if parts.len() != self.parts.len() || !self.contents().zip(parts).all(is_pinned) {
            return Err(Invalid::Mismatch("an attachment's parts"));
        }
        let chunks = parts
            .iter()
            .map(|part| cbor::decode::<&serde_bytes::Bytes>(part).map(|it| &it[..]));
        let bytes = chunks.collect::<Result<Vec<_>, _>>()?.concat();
        match bytes.len() == self.size as usize {
            true => Ok(bytes),
            false => Err(Invalid::Mismatch("an attachment's size")),
        }
    }

    /// What pins each part.
    pub fn contents(&self) -> impl Iterator<Item = Content> {
        let starts = (0..self.size).step_by(limits::PART_BYTES);
        starts.zip(&self.parts).map(|(start, &cid)| {
            let length = (self.size - start).min(limits::PART_BYTES as u32);
            let header = 1 + u32::from(length >= 24) + u32::from(length >= 256);
            Content {
                cid,
                size: header + length,
            }
        })
    }

    /// Checks one post's attachments against the limits.
    pub fn validate(all: &[Self]) -> Result<(), Invalid> {
        Invalid::within("the number of attachments", all.len(), limits::ATTACHMENTS)?;
        let size_bytes = all.iter().map(|it| it.size as usize).sum();
        Invalid::within(
            "the attachments' size in bytes",
            size_bytes,
            limits::ATTACHED_BYTES,
        )?;
        for attachment in all {
            super::edit::name(&attachment.name)?;
            super::edit::name(&attachment.kind)?;
            if attachment.parts.len() != (attachment.size as usize).div_ceil(limits::PART_BYTES) {
                return Err(Invalid::Shape(
                    "an attachment's parts do not add up to its size",
                ));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Record, Salt};

    fn cut(bytes: &[u8]) -> (Attachment, Vec<Blob>) {
        Attachment::cut("a".into(), "text/plain".into(), bytes)
    }

    #[test]
    fn a_file_of_any_length_is_joined_again_but_only_from_its_own_parts() {
        for length in [
            0,
            1,
            23,
            24,
            255,
            256,
            59_999,
            60_000,
            60_001,
            limits::ATTACHED_BYTES,
        ] {
            let bytes: Vec<_> = (0..length).map(|place| (place % 251) as u8).collect();
            let (attachment, mut parts) = cut(&bytes);
            assert!(parts.iter().all(|part| part.len() <= limits::BODY_BYTES));
            assert_eq!(attachment.join(&parts), Ok(bytes));
            if parts.pop().is_some() {
                assert!(attachment.join(&parts).is_err());
                parts.push(Blob::of(&serde_bytes::Bytes::new(b"x")));
                assert!(attachment.join(&parts).is_err());
            }
        }
    }

    #[test]
    fn a_record_past_the_limits_pins_nothing() {
        let pinned = |attachments| {
            let record = Record {
                attachments,
                ..Record::post(String::new(), Salt([0; 16]))
            };
            Record::parts_of(&cbor::encode(&record)).len()
        };
        let (small, large) = (cut(b"a").0, cut(&vec![0; limits::ATTACHED_BYTES - 3]).0);
        let most = pinned([vec![large.clone()], vec![small.clone(); 3]].concat());
        assert!((89..=limits::PARTS).contains(&most));
        assert_eq!(pinned(vec![small.clone(); 5]), 0);
        assert_eq!(pinned(vec![large; 2]), 0);
        assert_eq!(
            pinned(vec![Attachment {
                size: 60_001,
                ..small
            }]),
            0
        );
    }
}
