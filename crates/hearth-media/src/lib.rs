//! Taking out of a photo or a video all that is not needed to show it.
//!
//! A photo or video says where it was taken, in any of many places. So each cleaner begins with
//! nothing, and copies what it knows to be needed to show the picture. One that meets something which
//! may be needed, and which it does not know, gives `None`, and the file is refused. The pixels are
//! never coded again.

mod bmp;
mod boxes;
mod frames;
mod gif;
mod jpeg;
mod kinds;
mod matroska;
mod png;
mod stencil;
mod svg;
mod tags;
#[cfg(test)]
mod tests;
mod webp;

pub use kinds::{Cleaner, cleaner};
