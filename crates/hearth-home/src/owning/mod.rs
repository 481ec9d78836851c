//! What makes the server the member's own: they hold the keys, can take everything elsewhere, and
//! can take everything back.

mod archive;
mod believing;
mod catching_up;
mod devices;
mod fetching;
mod refetching;
mod retract_all;
mod revoking;
mod search;
mod sweep;
mod textless;
mod undoing;

pub(crate) use self::archive::{Checked, whole_item};
use crate::accepting::Intake;
use crate::connection::SharedLink;
use crate::driver::Driver;
use crate::keys::KeyFiles;
use crate::members::Members;
use crate::store::Database;
use crate::views::Views;
use crate::writes::Writes;
use std::sync::Arc;

/// Acts on a member's keys, and on all their records at once.
pub(crate) struct Owning {
    pub(crate) db: Database,
    pub(crate) keys: KeyFiles,
    pub(crate) link: Arc<SharedLink>,
    pub(crate) members: Arc<Members>,
    pub(crate) driver: Arc<Driver>,
    pub(crate) intake: Arc<Intake>,
    pub(crate) views: Arc<Views>,
    pub(crate) writes: Arc<Writes>,
}
