//! Hearth as its users meet it: real processes, started by `hearth dev` and driven by the command line.

mod attachments;
mod audit;
mod browser;
mod carriers;
mod commands;
mod dev;
mod disasters;
mod durability;
mod duties;
mod erasure;
mod false_peers;
mod finding;
mod harness;
mod host_keys;
mod keys;
mod moderation;
mod offline;
mod outages;
mod ownership;
mod pairing;
mod private;
mod published;
mod reads;
mod running;
mod scale;
mod status_page;
