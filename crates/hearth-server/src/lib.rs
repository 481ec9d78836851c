//! The group server: sockets and threads around a node's replicas.
//!
//! An edit comes in through [`api`], is checked and queued by [`admission`], and is replicated and
//! applied by [`node`]. [`Server`] joins the parts.

pub mod admin;
pub mod admission;
pub mod api;
mod backup;
mod bodies;
pub mod cli;
pub mod cluster;
mod config;
mod credentials;
mod door;
mod epoch;
mod feed;
mod files;
mod format;
mod leap;
mod lookout;
mod metrics;
mod moved;
pub mod node;
mod orders;
mod overrides;
mod priority;
mod read;
mod recovery;
mod rekeying;
pub mod relay;
mod server;
mod signing;
mod spare;
mod trust;
mod upstream;

pub use config::{Config, Tls};
pub use server::Server;
