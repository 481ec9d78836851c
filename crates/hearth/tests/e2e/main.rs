//! Hearth as its users meet it: real processes, started by `hearth dev` and driven by the command line.

mod audit;
mod commands;
mod dev;
mod erasure;
mod harness;
mod offline;
mod outages;
mod private;
mod reads;
