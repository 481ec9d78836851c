//! The machine, against the rules on a ledger that keeps everything in memory.

mod damage;
mod differential;
mod mending;
mod mirrors;
mod model;
mod node;
mod private;
mod private_logs;
mod recovery;
mod rounds;
mod serving;
mod snapshots;
mod stopping;
mod traffic;
