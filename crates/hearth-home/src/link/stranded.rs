//! Edits that wait for one which the host has lost.
//!
//! An edit that only follows such an edit, by its `after`, is unchained from it at once. One that
//! names a lost edit cannot be decided without it. After a while it is *stranded*: it leaves the
//! outbox and is shown as lost, but is still [brought back](super::returning) if that edit returns.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::wire::call::Body;
use hearth_core::{Action, Did, EditId, Grounds, GroupId, Retry, Wait};
use tokio::time::{Instant, sleep};

use super::{Link, Note};
use crate::Error;
use crate::home::Home;
use crate::store::edits::{self, Fate, Stored};

/// How long an edit waits for a lost one before it is stranded.
const PATIENCE: Duration = Duration::from_secs(45);
/// How often the waiting edits are looked over.
const PERIOD: Duration = Duration::from_millis(500);

/// The edits whose last answer was to wait for another, and since when.
#[derive(Default)]
pub(super) struct Waits(pub(super) HashMap<EditId, Instant>);

impl Link {
    /// Notes an edit's latest retry. A host that has never lost anything has no edit that is lost.
    pub(super) fn note_wait(&mut self, id: EditId, retry: Retry) {
        if self.host.epoch > Some(1) && matches!(retry.why, Wait::Waiting | Wait::UnknownGroup) {
            self.waits.0.entry(id).or_insert_with(Instant::now);
        }
    }

    /// The edit that `stored` waits for, if it does only because that is its `after`.
    fn only_follows(&self, stored: &Stored) -> Option<EditId> {
        let awaited = self.retry(&stored.id())?.edit;
        let is_named = stored.edit.action.names().contains(&awaited);
        awaited.filter(|_| awaited == stored.edit.after && !is_named)
    }

    /// Whether an edit is no reason to hold up the one after it. A join is, unless to another try at
    /// joining, and so is an edit that is on its way or is itself about to be unchained.
    fn is_stuck(&self, before: Option<&Stored>, next: &Stored) -> bool {
        let joins = matches!(
            next.edit.action,
            Action::Join { .. } | Action::RequestJoin {}
        );
        before.is_none_or(|before| match before.fate {
            Fate::Decided(_) => true,
            _ if before.moves_to().is_some() && !joins => false,
            Fate::Pending => {
                self.waits.0.contains_key(&before.id()) && self.only_follows(before).is_none()
            }
            Fate::Refused(_) => true,
        })
    }

    fn review(
        &mut self,
        Waiting {
            stored,
            record,
            before,
        }: Waiting,
    ) -> Result<(), Error> {
        let (id, group, author): (_, GroupId, Did) = (stored.id(), stored.group, stored.author);
        let Some((&since, retry)) = self.waits.0.get(&id).zip(self.retry(&id)) else {
            return Ok(());
        };
        let signer = self
            .devices
            .get(&author)
            .filter(|it| it.key.public() == stored.key);
        if let Some(device) = signer
            && self.only_follows(&stored).is_some()
            && self.is_stuck(before.as_ref(), &stored)
        {
            let grounds = Grounds::unchain(device, id);
            self.cancel(group, &author, id);
            self.note_move(&stored);
            return self.carry(&stored, record, false, Some(grounds));
        }
        if stored.fate != Fate::Pending || since.elapsed() > PATIENCE {
            self.cancel(group, &author, id);
            self.returns.rest((group, author), retry.edit.as_slice());
            self.notes
                .extend((stored.fate == Fate::Pending).then_some(Note::Stranded(id)));
        }
        Ok(())
    }
}

/// An edit that waits, and the one that it follows.
struct Waiting {
    stored: Stored,
    record: Option<Body>,
    before: Option<Stored>,
}

impl Home {
    /// Looks over the edits that wait, for ever.
    pub(crate) async fn keep_reviewing_waits(self: Arc<Self>) {
        loop {
            let changed = self.changed.notified();
            if self.link.lock().waits.0.is_empty() {
                changed.await;
                continue;
            }
            sleep(PERIOD).await;
            if let Err(error) = self.review_waits().await {
                tracing::warn!("{error}");
            }
        }
    }

    async fn review_waits(&self) -> Result<(), Error> {
        let (mut ids, epoch) = {
            let link = self.link.lock();
            // While there is no host, nobody else can return either.
            let ids = link.waits.0.keys().filter(|_| link.trouble().is_none());
            (Vec::from_iter(ids.copied()), link.host.epoch)
        };
        ids.sort_unstable();
        let waiting = self.db.read(move |db| {
            let load = |stored: Stored| {
                let before = stored.edit.after.map(|id| edits::get(db, id)).transpose()?;
                Ok(Waiting {
                    record: stored.record(db)?,
                    before: before.flatten(),
                    stored,
                })
            };
            let each = ids
                .into_iter()
                .filter_map(|id| edits::get(db, id).transpose());
            each.map(|it| it.and_then(load))
                .collect::<Result<Vec<_>, Error>>()
        });
        let (waiting, mut link) = (waiting.await?, self.link_in(epoch)?);
        waiting.into_iter().try_for_each(|it| link.review(it))?;
        self.unsaved.notify_one();
        self.changed.notify_waiters();
        Ok(())
    }
}
