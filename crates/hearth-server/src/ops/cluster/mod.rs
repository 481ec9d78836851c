//! Forming a cluster, and changing it while it runs.
//!
//! The operator only says which nodes there are, by amending the catalog. The [`Steward`] on the
//! catalog's leader then moves shards until the two agree. It keeps no plan of its own, so any
//! later leader goes on from where it stopped.

pub(crate) mod admin;
mod census;
mod door;
mod guide;
mod join;
mod layout;
mod load;
pub(crate) mod numbers;
mod steal;
mod steward;

pub(crate) use guide::Guide;
pub use join::{Token, join, make_token};
pub(crate) use layout::ensure_empty;
pub use layout::{Addresses, Layout};
pub(crate) use steward::Steward;
