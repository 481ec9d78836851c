//! The real client against a simple host in memory, in virtual time.

mod behind;
mod bodies;
mod compact;
mod freshness;
mod host;
mod lies;
mod light;
mod link;
mod long_outbox;
mod offered;
mod old_hosts;
mod order;
mod outbox;
mod owing;
mod parts;
mod proofs;
mod random;
mod replay;
mod sockets;
mod summaries;
mod unwatched;
mod uplink;
mod views;
mod world;
