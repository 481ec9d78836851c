//! One member's edits are made one at a time, since each may build on the last.
//!
//! A post or a reaction builds on nothing that is on disk, so it need not keep the *turn* until it is synced.
//! It is signed, takes its place in the client's order, and is *staged*. Then it queues for the turn again, and
//! whoever takes the turn first stores all that is staged. So writes that arrive together share a sync,
//! keep their order, and are still sent and answered only after that sync. See `journal/shared-syncs.md`.

use hearth_core::{Action, EditId, GroupId, Nonce};
use tokio::sync::OwnedMutexGuard;

use super::Intake;
use super::Prepared;
use crate::members::{Member, Staged};

/// The most edits that share a sync.
const STAGED_EDITS: usize = 256;

/// While this is held, no other edit of the member's is made.
pub(crate) type Turn = OwnedMutexGuard<Vec<Staged>>;

impl Staged {
    /// Its channel, if it is a post to one that its member has called so.
    pub(crate) fn channel_named(&self, group: GroupId, name: &str) -> Option<EditId> {
        let Action::Post { channel, .. } = self.edit.stored.edit.action else {
            return None;
        };
        (self.edit.stored.group == group && self.channel.as_deref() == Some(name))
            .then_some(channel)
    }
}

impl Intake {
    /// Waits for a member's turn. Every edit that they have made is then on disk.
    pub(crate) async fn turn(&self, member: &Member) -> Turn {
        let turn = member.turn.clone().lock_owned().await;
        self.store_staged(turn).await
    }

    /// The same for an edit that will be staged, and so can leave earlier ones staged.
    pub(crate) async fn turn_to_stage(&self, member: &Member, nonce: Option<Nonce>) -> Turn {
        let turn = member.turn.clone().lock_owned().await;
        // A request that is repeated must find its first edit.
        let repeats = |it: &Staged| Some(it.edit.stored.edit.nonce) == nonce;
        match turn.len() >= STAGED_EDITS || turn.iter().any(repeats) {
            true => self.store_staged(turn).await,
            false => turn,
        }
    }

    /// Stores the staged edits, all or none, and starts sending them. That is a task of its own, so
    /// that a caller who gives up cannot leave them stored and not sent.
    #[expect(clippy::expect_used, reason = "it is in use")]
    pub(crate) async fn store_staged(&self, mut turn: Turn) -> Turn {
        if turn.is_empty() {
            return turn;
        }
        let intake = self.itself.upgrade().expect("it is in use");
        let storing = tokio::spawn(async move {
            let staged = turn.drain(..).map(|it| (it.edit, it.is_stored));
            let (edits, callers): (Vec<Prepared>, Vec<_>) = staged.unzip();
            let (edits, stored) = intake.store(edits).await;
            let mut link = intake.link.lock();
            for (edit, caller) in edits.iter().zip(callers) {
                let it = &edit.stored;
                link.waits.staged.remove(&it.id());
                if stored.is_err() {
                    link.client().settle(it.group, it.author, it.id(), None);
                }
                drop(caller.send(stored.is_ok().then(|| link.send_accepted(edit))));
            }
            turn
        });
        match storing.await {
            Ok(turn) => turn,
            // The server is stopping.
            Err(_) => std::future::pending().await,
        }
    }
}
