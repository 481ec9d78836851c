//! What a group's log is made of, and the signed forms in which it reaches readers.

pub mod attestation;
pub mod checkpoint;
pub mod closings;
pub mod compact;
pub mod entry;
pub mod frame;
pub mod receipt;
pub mod seen;
