//! A whole cluster in one thread, under a seeded clock, network and disk.
//!
//! The nodes run the real consensus and write-ahead log, and with [`Edits`] the real machine and
//! real clients too. A [`Cluster`] stands in for the server's
//! threads and links, and checks every step against an oracle. A test can tell it a story, fault by
//! fault; or [`run`] draws the cluster's shape, the load and the faults from a seed. A broken
//! promise is a panic, and the same seed breaks it again in the same way.
//!
//! Two runs have no cluster. [`overload`] puts a crowd of real clients before a model of nodes whose
//! work takes time, and a [`Storm`] puts a node's real scheduler in a model of all that it governs.

mod chaos;
mod cluster;
mod edits;
mod ledger;
mod overload;
mod run;
mod storm;
mod tally;
mod words;

pub use cluster::{Cluster, Damage, Machine, Outcome, Settings, Weather};
pub use edits::{Edits, Server};
pub use overload::{Recovery, overload};
pub use run::{Summary, Workload, run, run_grown, run_wide};
pub use storm::{Passage, Storm};
pub use tally::{Commands, Tally};
