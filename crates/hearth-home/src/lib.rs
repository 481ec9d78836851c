//! The personal server: it keeps its members' keys and records, signs their edits, holds those in a
//! durable outbox until each has a verdict, and keeps views of their groups. It works with no
//! network, and catches up by itself.
//!
//! A request comes in through the local [`api`]. A write is turned into an edit (`writes`), synced
//! to disk (`store`), and only then handed (`outbox`) to the `connection`, which brings back verdicts
//! and entries (`following`). After the host has lost data, edits are sent again (`returning`).
//! A read (`views`) asks the host to confirm the view before it answers. Other personal
//! servers are met in `peers`, and browsers in `web`.
//!
//! A panic ends a personal server, so no code may index or unwrap without saying why that cannot fail.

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

pub mod api;
mod connection;
mod error;
mod fence;
mod folder;
mod following;
mod home;
mod keys;
mod members;
mod outbox;
mod owning;
mod peers;
mod returning;
mod serve;
mod store;
mod views;
mod web;
mod writes;

pub use error::Error;
pub use serve::HomeArgs;
