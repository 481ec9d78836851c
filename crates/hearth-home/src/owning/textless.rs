//! Abandoning the pending edits whose texts another device's retraction has erased.
//!
//! If that device proves to be revoked, nothing bars them. A post would then be saved with no text, and a
//! revision would have the host erase the version that it has kept.

use hearth_core::{Action, Did, EditId, GroupId, PublicKey};
use rusqlite::Connection;

use crate::Error;
use crate::home::Home;
use crate::members::Member;
use crate::store::edits::{self, Fate};
use crate::store::members;
use crate::writes::writing;

impl Home {
    /// Abandons them, in the member's turn. A key that they are `revoking` counts as revoked, and no failure here stops that.
    pub(super) async fn abandon_textless(&self, member: &Member, revoking: Option<PublicKey>) {
        let (did, this) = (member.did, member.device.key.public());
        let abandon = async {
            for (group, edit) in self
                .db
                .read(move |db| textless(db, &did, this, revoking))
                .await?
            {
                let action = writing(Action::Abandon { edit });
                self.accept(vec![self.prepare(&member.device, Some(group), action)?])
                    .await?;
            }
            Ok::<_, Error>(())
        };
        if let Err(error) = abandon.await {
            tracing::error!("an edit that has lost its text could not be abandoned: {error}");
        }
    }
}

/// Those that a revoked device has erased. This device's own revisions do not wait to hear of that, since they can destroy a text.
fn textless(
    db: &Connection,
    did: &Did,
    this: PublicKey,
    revoking: Option<PublicKey>,
) -> Result<Vec<(GroupId, EditId)>, Error> {
    let mut found = Vec::new();
    for retraction in edits::unsaved_retractions(db, did)? {
        let Some(uri) = retraction.retracts().filter(|_| retraction.key != this) else {
            continue;
        };
        let is_void =
            revoking == Some(retraction.key) || members::is_revoked(db, did, retraction.key)?;
        for it in edits::of_post(db, &uri)? {
            let is_meant = match it.edit.action {
                Action::Post { .. } => is_void && it.key != retraction.key,
                Action::Revise { .. } => is_void && it.key != retraction.key || it.key == this,
                _ => false,
            };
            if is_meant
                && it.fate == Fate::Pending
                && it.record(db)?.is_none()
                && !edits::is_abandoned(db, &it)?
            {
                found.push((it.group, it.id()));
            }
        }
    }
    found.sort_unstable();
    found.dedup();
    Ok(found)
}
