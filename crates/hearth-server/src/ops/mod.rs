//! The operator's tools. An edit passes through none of them.

pub mod admin;
pub(crate) mod backup;
pub mod cluster;
pub mod commands;
pub(crate) mod founding;
pub(crate) mod moved;
mod orders;
pub(crate) mod recovery;
mod replaced;
