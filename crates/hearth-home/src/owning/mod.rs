//! What makes the server the member's own: they hold the keys, can take everything elsewhere, and
//! can take everything back.

mod archive;
mod believing;
mod devices;
mod fetching;
mod renewing;
mod retract_all;
mod revoking;
mod search;
mod sweep;
mod textless;
mod undoing;

pub(crate) use self::archive::Checked;
