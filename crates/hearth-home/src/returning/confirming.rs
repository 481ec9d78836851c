//! The report by a member's root key. A seal waits for it, and holds their moderation meanwhile, since any
//! device may be a stolen one.

use hearth_core::{Action, Device, EditId};

use super::Pair;
use super::Returner;
use crate::Error;
use crate::link::Link;
use crate::store::{edits, settings};

impl Link {
    /// Whether the view shows that the seal has had the report by a member's root key.
    fn is_confirmed(&self, (group, author): Pair) -> bool {
        let view = self.connection.peek().view(group);
        let seal = view.and_then(|it| it.core()?.seal.as_deref());
        seal.is_some_and(|it| {
            Some(it.epoch) == self.host.epoch && it.awaits(&author) && !it.awaits_root_of(&author)
        })
    }
}

impl Returner {
    /// Reports with the member's root key, or with the word that it has left here. The report names this device, so the
    /// seal goes on waiting for it.
    pub(super) async fn report_by_root(
        &self,
        pair: Pair,
        epoch: Option<u32>,
        report: Action,
    ) -> Result<bool, Error> {
        let (author, root) = (pair.1, self.keys.load(pair.1.root_key()?)?);
        let is_wordless = self.link.lock_in(epoch)?.returns.wordless.contains(&author);
        let reports = match root {
            _ if self.link.lock_in(epoch)?.is_confirmed(pair) => Vec::new(),
            Some(_) => vec![report],
            None if is_wordless => Vec::new(),
            // The first may be news to the group, and is then no report.
            None => {
                let word = self.db.read(move |db| settings::vouch(db, author)).await?;
                Vec::from_iter(word.iter().chain(&word).cloned())
            }
        };
        let reports = reports.into_iter().map(|it| (it, Vec::new())).collect();
        let root = root.map(|it| Device::root(it.key()));
        self.tell_as(root.as_ref(), pair, epoch, reports).await
    }

    /// The member's edits that wait only for the reports of others. They must be in force before the seal goes.
    pub(super) async fn doubted_edits(
        &self,
        (group, author): Pair,
        epoch: Option<u32>,
    ) -> Result<Vec<EditId>, Error> {
        let pending = self
            .db
            .read(move |db| edits::pending_in(db, &author, group));
        let (pending, mut link) = (pending.await?, self.link.lock_in(epoch)?);
        let is_doubted = |id: &EditId| {
            link.retry(id).is_some_and(|it| it.is_doubted())
                && link.client().held_for(group, author, *id).is_none()
        };
        Ok(pending
            .iter()
            .map(|it| it.id())
            .filter(is_doubted)
            .collect())
    }
}
