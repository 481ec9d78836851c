//! A node's replicas: inputs in, outputs out, and no sockets, threads or clock.

pub mod catalog;
pub mod consensus;
pub mod machine;

pub use catalog::NodeId;
pub use hearth_store::ShardId;
