//! What a node keeps on disk.

pub mod bodies;
pub mod disk;
mod shard;
pub mod wal;

pub use shard::ShardId;
