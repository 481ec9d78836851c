//! A second way to send a [`Frame`](crate::Frame), in about half the bytes.
//!
//! It leaves out whatever a reader can work out. The reader rebuilds the very bytes that the host
//! signed, so nothing here is trusted: any fault ends as a signature that does not match.
//! `docs/protocol/compact-frames.md` has the format.
//!
//! Authors are named by their slots in a table. A server fills one [`AuthorTable`] for each feed, and
//! a reader learns the slots that it needs into a [`Legend`]. Readers know different slots, since they
//! began at different frames, yet one encoding serves them all. A message ends with the definitions of
//! its authors, those who have been silent for longest first, so what any reader lacks is a prefix of
//! them. The server only has to remember at which frame the reader began: that is [`Told`].

mod legend;
mod pack;
mod rows;
mod table;
#[cfg(test)]
mod tests;
mod unpack;

pub use self::legend::Legend;
pub use self::pack::{Packed, Told};
pub use self::table::{AuthorTable, Cast};
pub use self::unpack::{CompactFrame, Rebuilt};
use crate::GroupId;

/// An author's place in a table.
type Slot = u16;

/// The slots in a table. It bounds what a reader holds for a group to about a megabyte.
pub const SLOTS: usize = 1 << 14;
/// The last kind of row that this version reads, as a `#follow` gives it.
pub const ROWS: Option<u8> = Some(rows::RETRACT_UNSEEN);
/// The most entries in a compact frame.
const MOST_ENTRIES: usize = 4096;
/// The first byte of the message. Every other message begins with a CBOR map.
const MARK: u8 = 1;

/// How a compact frame names its group. A reader asks for them in only one group with each tag.
#[expect(clippy::expect_used, reason = "4 of 20 bytes")]
pub fn tag_of(group: &GroupId) -> [u8; 4] {
    *group.0.first_chunk().expect("4 of 20 bytes")
}
