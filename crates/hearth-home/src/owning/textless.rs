//! Holding back the pending edits that are [textless](crate::store::textless), and abandoning those that stay so.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::{Action, Did, EditId, GroupId, PublicKey};
use rusqlite::Connection;
use tokio::time::{sleep, timeout};

use super::Owning;
use crate::Error;
use crate::accepting::writing;
use crate::members::Member;
use crate::store::edits::{self, Stored};
use crate::store::{members, returning, textless};

/// The longest and the shortest time between two looks at the edits that are held back.
const PERIOD: Duration = Duration::from_secs(2);
const REST: Duration = Duration::from_millis(100);

impl Owning {
    /// Sends the edits that were held back once they may go, for ever.
    pub(crate) async fn keep_releasing_textless(self: Arc<Self>) {
        loop {
            let settled = self.link.settled.notified();
            if let Err(error) = self.release_textless().await {
                tracing::error!("{error}");
            }
            timeout(PERIOD, settled).await.ok();
            sleep(REST).await;
        }
    }

    async fn release_textless(&self) -> Result<(), Error> {
        let held = {
            let link = self.link.lock();
            if link.textless.is_empty() || link.trouble().is_some() {
                return Ok(());
            }
            link.textless.clone()
        };
        for did in BTreeSet::from_iter(held.iter().map(|it| it.0)) {
            let Ok(member) = self.members.member(Some(did.as_str())).await else {
                continue;
            };
            // In that turn no further retraction comes in.
            let _turn = self.intake.turn(&member).await;
            self.abandon_textless(&member, None).await;
            let ids = Vec::from_iter(held.iter().filter(|it| it.0 == did).map(|it| it.1));
            let free = self.db.read(move |db| {
                let mut free = Vec::new();
                for id in ids {
                    match edits::get(db, id)? {
                        Some(it) if it.is_textless => {}
                        Some(it) if !it.is_refused() && !returning::holds(db, id)? => {
                            free.push((id, Some(it)));
                        }
                        _ => free.push((id, None)),
                    }
                }
                Ok(free)
            });
            let (free, mut link) = (free.await?, self.link.lock());
            for (id, edit) in free {
                link.textless.remove(&(did, id));
                if let Some(stored) = edit {
                    link.send_edit(&stored, None, true)?;
                    self.link.changed.notify_waiters();
                }
            }
        }
        Ok(())
    }

    /// Abandons those that a revoked device has erased, in the member's turn. A key that they are `revoking` counts
    /// as revoked, and no failure here stops that.
    pub(super) async fn abandon_textless(&self, member: &Member, revoking: Option<PublicKey>) {
        let (did, this) = (member.did, member.device.key.public());
        let abandon = async {
            for (group, edit) in self
                .db
                .read(move |db| erased_in_vain(db, &did, this, revoking))
                .await?
            {
                let action = writing(Action::Abandon { edit });
                self.intake
                    .accept(vec![self.intake.prepare(
                        &member.device,
                        Some(group),
                        action,
                    )?])
                    .await?;
            }
            Ok::<_, Error>(())
        };
        if let Err(error) = abandon.await {
            tracing::error!("an edit that has lost its text could not be abandoned: {error}");
        }
    }
}

/// There are none if this device is revoked itself, since it can abandon nothing.
fn erased_in_vain(
    db: &Connection,
    did: &Did,
    this: PublicKey,
    revoking: Option<PublicKey>,
) -> Result<BTreeSet<(GroupId, EditId)>, Error> {
    let mut found = BTreeSet::new();
    if members::is_revoked(db, did, this)? {
        return Ok(found);
    }
    let retractions = edits::unsaved_retractions(db, did)?;
    for uri in (retractions.iter().filter(|it| it.key != this)).filter_map(Stored::uri) {
        for it in edits::of_post(db, &uri)? {
            if textless::waits_in_vain(db, &it, revoking)? {
                found.insert((it.group, it.id()));
            }
        }
    }
    Ok(found)
}
