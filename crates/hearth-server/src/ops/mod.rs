//! The operator's tools. An edit passes through none of them.

#[macro_use]
mod output;

pub mod admin;
pub(crate) mod backup;
pub mod cluster;
pub mod commands;
pub mod directives;
mod drafting;
pub(crate) mod founding;
pub(crate) mod going_on;
pub(crate) mod moved;
mod orders;
pub(crate) mod recovery;
mod removals;
mod replaced;
pub(crate) mod upgrading;

pub use self::upgrading::{PARENT_CHECKS, PARENT_UPGRADES, UPGRADE_CODE};

/// Nodes or shards, as the operator is told them.
fn list(items: impl IntoIterator<Item: ToString>) -> String {
    Vec::from_iter(items.into_iter().map(|it| it.to_string())).join(", ")
}
