//! Groups' logs on disk.
//!
//! A log is a row of blocks. A block holds whole signed runs, from which both the entries and the
//! evidence for them are made again, byte for byte. The blocks of all of a shard's groups share one
//! file that only grows, and a row says where each lies.

#![cfg_attr(
    not(test),
    deny(
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::string_slice,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

pub(crate) mod block;
mod entries;
pub(crate) mod record;

pub use self::entries::Entries;
