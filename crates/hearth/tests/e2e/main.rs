//! Hearth as its users meet it: real processes, started by `hearth dev` and driven by the command line.

mod audit;
mod commands;
mod dev;
mod durability;
mod erasure;
mod harness;
mod keys;
mod offline;
mod outages;
mod ownership;
mod private;
mod reads;
