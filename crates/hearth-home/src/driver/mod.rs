//! The tasks that keep the link going. One takes its events (`events`), and another writes what must last
//! to disk (`saving`). The rest ask the host what the events have left open.

mod addresses;
mod directives;
mod epoch;
mod errands;
mod events;
mod lending;
mod restoring;
mod saving;
mod standing;

use std::sync::{Arc, Weak};

pub(crate) use self::directives::DirectiveFile;
pub use self::directives::ReadDirectives;
pub(crate) use self::restoring::restore;
use crate::connection::SharedLink;
use crate::store::Database;

/// Joins the link to the network and the disk.
pub(crate) struct Driver {
    pub(crate) db: Database,
    pub(crate) link: Arc<SharedLink>,
    /// For work that must outlast its caller.
    pub(crate) itself: Weak<Self>,
    /// Held while what the link learnt is written, so that writes keep their order.
    pub(crate) saving: tokio::sync::Mutex<()>,
}
