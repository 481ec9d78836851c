//! Groups' state: in memory while it is active, and on disk behind that.
//!
//! Admitting an edit writes only to memory. At a checkpoint, a [`Shard`] is frozen, and a
//! [`Round`] on another thread makes that [`Flush`] durable: first the log's blocks, and then one
//! layer of rows that includes the shard's [`Head`]. Until that layer has its name nothing points
//! at the blocks, so a replay of the write-ahead log never sees half of a flush.
//!
//! All that one copy of a shard has on disk is in a *space* of its own, which shares no file with
//! any other. A snapshot is imported into a new space, and one rename then switches to it.

mod ahead;
mod alike;
mod arrears;
mod bad_rows;
mod cache;
mod dead_ends;
mod deleted;
mod desk;
mod digest;
mod flush;
mod folder;
mod group;
mod keys;
mod listing;
mod lost_pages;
mod mend;
mod merges;
mod posts;
mod private;
mod proven;
mod reader;
mod recovery;
mod redo;
mod results;
mod round;
mod rows;
mod scrub;
mod shard;
mod sheaf;
mod space;
mod stamp;
mod stopped;
mod store;
mod stored;
mod transfer;
mod unwritten;
mod veil;
mod verdicts;

pub use self::ahead::Ahead;
pub use self::dead_ends::DeadEnds;
pub use self::flush::{Flush, Flushed};
pub use self::folder::is_set_aside;
pub use self::mend::{Gap, Mend, Mending};
pub use self::merges::Merges;
pub use self::posts::Post;
pub use self::proven::ProvenPages;
pub use self::reader::{GroupReader, HeadPages};
pub use self::round::Round;
pub use self::rows::Head;
pub use self::scrub::Scrub;
pub use self::shard::{Admission, Shard};
pub use self::stamp::Stamp;
pub use self::stopped::Spending;
pub use self::store::Store;
pub use self::transfer::{
    Arrival, Decay, Export, Import, LogMark, Mirror, Mirrored, Reading, Sequel,
};
pub use crate::layers::LostRows;
