//! A node's replicas: inputs in, outputs out, and no sockets, threads or clock.
//!
//! A panic ends the process, so nothing here may index or unwrap without saying why that cannot fail.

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

pub mod catalog;
pub mod consensus;
pub mod machine;

pub use catalog::NodeId;
pub use hearth_store::ShardId;
