//! What a node keeps on disk.

pub mod bodies;
mod codec;
pub mod disk;
mod error;
mod file;
mod layers;
pub mod log;
mod shard;
pub mod state;
pub mod wal;

pub use error::Error;
pub use file::is_unreadable;
pub use shard::ShardId;
