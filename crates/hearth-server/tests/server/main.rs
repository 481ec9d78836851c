//! Whole nodes on real sockets and folders, driven as a client would drive them.

mod bad_input;
mod bodies;
mod cluster;
mod founding;
mod overload;
mod support;
