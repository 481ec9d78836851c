//! Sending edits that another of a member's devices signed.
//!
//! That device is likely to have sent them itself. And each is a run of its own, which costs the
//! host a signature. So their verdicts are looked up first, a thousand at a time, and only the rest
//! are read from the disk and sent.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::wire::call::GetVerdicts;
use hearth_core::{Did, EditId, GroupId, limits};
use tokio::time::Instant;

use super::Driver;
use crate::Error;
use crate::link::Link;
use crate::store::edits::{self, Fate, Stored};

/// The edits that may be unanswered before more of their kind are looked up.
const WINDOW: usize = limits::CALL_ITEMS;
/// How long a full window holds up the rest. They may be for a group that is better off.
const PATIENCE: Duration = Duration::from_secs(2);

impl Link {
    /// The next edits of one member in one group, if it is time for them.
    fn next_errand(&mut self, overdue: bool) -> Option<(GroupId, Did, Vec<EditId>)> {
        if self.offline.is_some() || self.errands.unanswered.len() >= WINDOW && !overdue {
            return None;
        }
        let queue = self.errands.queues.iter_mut().find(|it| !it.is_empty())?;
        let (group, author, _) = queue[0];
        let (mut ids, mut others) = (Vec::new(), Vec::new());
        for errand in queue.drain(..queue.len().min(WINDOW)) {
            match (errand.0, errand.1) == (group, author) {
                true => ids.push(errand.2),
                false => others.push(errand),
            }
        }
        others.into_iter().rev().for_each(|it| queue.push_front(it));
        Some((group, author, ids))
    }
}

impl Driver {
    /// Runs errands, for ever.
    pub(crate) async fn keep_running_errands(self: Arc<Self>) {
        loop {
            let next = self
                .link
                .until(Instant::now() + PATIENCE, |link| link.next_errand(false))
                .await;
            let Some((group, author, ids)) = next.or_else(|| self.link.lock().next_errand(true))
            else {
                continue;
            };
            while let Err(error) = self.run_errand(group, author, ids.clone()).await {
                tracing::error!("{error}");
                tokio::time::sleep(PATIENCE).await;
            }
        }
    }

    /// If the look-up fails, the edits are sent anyway.
    #[expect(
        clippy::indexing_slicing,
        reason = "a device stays until the server stops"
    )]
    async fn run_errand(
        &self,
        group: GroupId,
        author: Did,
        mut ids: Vec<EditId>,
    ) -> Result<(), Error> {
        let (device, epoch) = {
            let link = self.link.lock();
            (link.devices[&author].clone(), link.host.epoch)
        };
        let question = GetVerdicts {
            group,
            ids: ids.clone(),
            runs: Vec::new(),
            signed: false,
        };
        let found = self
            .link
            .call(&device, question)
            .await
            .map(|it| it.verdicts)
            .unwrap_or_default();
        let decided: HashSet<_> = found.iter().map(|it| it.id).collect();
        ids.retain(|id| !decided.contains(id));
        let rest = self.db.read(move |db| {
            let stored = ids
                .into_iter()
                .filter_map(|id| edits::get(db, id).transpose());
            let mut revocations = edits::revocations(db, &author)?;
            revocations.retain(|it| it.group == group && it.fate == Fate::Pending);
            // It may be a thief's. It is taken up again once the revocation has its verdict.
            let waits = |it: &Stored| {
                it.retracts().is_some() && revocations.iter().any(|of| of.revokes() == Some(it.key))
            };
            stored
                .filter(|stored| !stored.as_ref().is_ok_and(waits))
                .map(|stored| stored.and_then(|it| Ok((it.record(db)?, it))))
                .collect::<Result<Vec<_>, _>>()
        });
        let (rest, mut link) = (rest.await?, self.link.lock());
        // A new epoch has every unanswered edit sent anew.
        if epoch.is_some() && link.host.epoch != epoch {
            return Ok(());
        }
        for verdict in found {
            link.answered(group, author, verdict.id, verdict.verdict.into());
        }
        for (record, stored) in rest {
            // It was listed as lost during the look-up, and has left the order that held it back.
            if link.waits.is_stranded(&stored.id()) {
                continue;
            }
            if stored.is_refused() || link.guarding.stopped.contains(&stored.id()) {
                link.client().settle(group, author, stored.id(), None);
                continue;
            }
            if stored.is_textless || link.textless.contains(&(author, stored.id())) {
                link.textless.insert((author, stored.id()));
                continue;
            }
            if let Some(unchaining) = stored.unchaining {
                link.client().permit(group, author, stored.id(), unchaining);
            }
            link.errands.unanswered.insert(stored.id());
            link.carry(&stored, record, true, None)?;
        }
        self.link.unsaved.notify_one();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use hearth_client::Writing;
    use hearth_core::Action;

    use super::*;
    use crate::home::Home;

    #[tokio::test]
    async fn an_edit_that_is_listed_as_lost_during_its_look_up_is_not_sent() {
        let (folder, group) = (tempfile::tempdir().unwrap(), GroupId([1; 20]));
        let home = Home::unconnected(folder.path()).await;
        let member = home.members.member(None).await.unwrap();
        let edits = [(); 2].map(|()| {
            home.intake
                .prepare(
                    &member.device,
                    Some(group),
                    Writing::new(Action::Leave {}, 1),
                )
                .unwrap()
        });
        let ids = edits.each_ref().map(|it| it.stored.id());
        let stored = home
            .db
            .write(move |db| edits.iter().try_for_each(|it| it.store(db).map(drop)));
        stored.await.unwrap();
        let (pair, lost) = ((group, member.did), EditId([1; 28]));
        home.link
            .lock()
            .waits
            .hold(Instant::now(), pair, ids[0], lost);
        home.driver
            .run_errand(group, member.did, ids.into())
            .await
            .unwrap();
        assert_eq!(home.link.lock().errands.unanswered, [ids[1]].into());
    }
}
