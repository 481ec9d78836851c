//! What a node keeps on disk.

pub mod bodies;
mod codec;
pub mod disk;
mod error;
pub mod log;
mod shard;
pub mod state;
pub mod tables;
pub mod wal;

pub use error::Error;
pub use shard::ShardId;
