//! The personal server: it keeps its members' keys and records, signs their edits, holds those in a
//! durable outbox until each has a verdict, and keeps views of their groups. It works with no
//! network, and catches up by itself.
//!
//! A request comes in through the local [`api`] (`routes`) or from a browser (`web`). A write is turned into
//! an edit (`writes`), signed and synced to disk (`accepting`, `store`), and only then handed (`outbox`) to the
//! `link`. The `driver` brings back verdicts and entries (`following`). A read (`views`) asks the host to
//! confirm the view before it answers. After the host has lost data, edits are sent again (`returning`).
//! Other personal servers are met in `peers`.
//!
//! The parts depend one way, in the order of `.ci/layers.toml`. Each holds only the parts that it uses, and
//! `home` puts them together.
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

mod accepting;
pub mod api;
mod backup;
mod client;
mod clock;
mod connection;
mod driver;
mod error;
mod fence;
mod folder;
mod following;
mod home;
mod keys;
mod link;
mod members;
mod monitoring;
mod outbox;
mod owning;
mod peers;
mod reach;
mod returning;
mod routes;
mod search;
mod serve;
mod store;
mod tasks;
mod views;
mod web;
mod writes;

pub use backup::{restore, wipe};
pub use client::{Client, Follower};
pub use driver::ReadDirectives;
pub use error::Error;
pub use serve::HomeArgs;
