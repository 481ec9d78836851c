//! Turning what a member asks for into edits, and following those up until the host has all of them.

mod access;
mod aiming;
mod audience;
mod changes;
mod confirming;
mod files;
mod flushing;
mod guesses;
mod invite;
mod invite_link;
mod meaning;
mod merging;
mod offering;
mod old_copies;
mod once;
mod outbox;
mod premises;
mod rebasing;
pub(crate) mod reports;
mod resending;
mod revising;
mod shutting;
mod sight;
mod staging;
mod stopped;
mod superseding;
mod texts;
mod unsealing;
mod warming;

use std::sync::Arc;
use std::time::Duration;

pub(crate) use self::changes::posts_named;
pub(crate) use self::invite::InviteCode;
use crate::accepting::Intake;
use crate::accepting::writing;
use crate::connection::SharedLink;
use crate::driver::Driver;
use crate::members::Members;
use crate::reach::Reach;
use crate::returning::Returner;
use crate::store::Database;
use crate::store::prepared::Prepared;
use crate::views::Views;
use tokio::sync::Notify;

/// How long a change waits to learn the newest version of what it replaces.
const REFRESH_PATIENCE: Duration = Duration::from_secs(1);

/// Answers writes.
pub(crate) struct Writes {
    pub(crate) db: Database,
    pub(crate) reach: Arc<Reach>,
    pub(crate) link: Arc<SharedLink>,
    pub(crate) members: Arc<Members>,
    pub(crate) driver: Arc<Driver>,
    pub(crate) intake: Arc<Intake>,
    pub(crate) views: Arc<Views>,
    pub(crate) returner: Arc<Returner>,
    /// Told when someone has waited in vain for the texts that are owed.
    pub(crate) flushing: Notify,
}
