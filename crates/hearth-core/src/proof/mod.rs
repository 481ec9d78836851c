//! Hashes and proofs: the root of a log, and the root of a state.
//!
//! A [`LogTree`] proves history, and a reader can keep it up entry by entry. The [`state`] tree
//! proves what a page holds, or that it is untouched, which a log cannot: "not retracted". [`ConfirmedHeads`] prove that a
//! reader has seen the end of the log.

mod heads;
mod log;
mod nonces;
mod pages;
pub mod state;
#[cfg(test)]
mod tests;
mod view;

pub use self::heads::ConfirmedHeads;
pub use self::log::LogTree;
pub use self::nonces::NonceTree;
pub use self::pages::{Proven, check_pages};
pub use self::state::state_root;
pub use self::view::{PAGES_BYTES, ViewHeader, check_view, newest_pages, sign_view};
