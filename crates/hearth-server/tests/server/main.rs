//! Whole nodes on real sockets and folders, driven as a client would drive them.

mod access;
mod admin;
mod bad_input;
mod barring;
mod bodies;
mod calls;
mod client;
mod cluster;
mod compact;
mod damage;
mod dropping;
mod feeds;
mod founding;
mod inheriting;
mod joining;
mod limits;
mod loss;
mod moves;
mod overload;
mod own_posts;
mod reader;
mod relay;
mod revoked;
mod stalls;
mod support;
mod unread;
