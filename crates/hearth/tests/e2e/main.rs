//! Hearth as its users meet it: real processes, started by `hearth dev` and driven by the command line.

mod attachments;
mod audit;
mod browser;
mod carriers;
#[cfg(target_os = "linux")]
mod clocks;
mod commands;
mod dev;
mod disasters;
mod durability;
mod duties;
mod erasure;
mod false_peers;
mod finding;
mod folders;
mod following;
mod formats;
mod harness;
mod host_keys;
mod impostors;
mod keys;
mod moderation;
mod offline;
mod orders;
mod outages;
mod ownership;
mod pairing;
mod private;
mod processes;
mod published;
mod reads;
mod resending;
mod running;
mod scale;
mod status_page;
