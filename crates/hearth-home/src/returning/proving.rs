//! Showing the host an edit's proof apart from the edit.
//!
//! Another device or a carrier may have delivered a lost edit with no proof, so that the host ranks it as a
//! new one. Its new attestation then tells less than its old one, and a `prove` brings the old one.

use std::collections::BTreeMap;
use std::sync::Arc;

use hearth_core::{Action, Attestation, EditId, GroupId, Origin, Precedent, Signed};
use rusqlite::Connection;
use tokio::time::sleep;

use super::Pair;
use super::Returner;
use super::attesting::PAUSE;
use crate::Error;
use crate::store::edits::{self};
use crate::store::{attestations, returning};

/// An action, and the attestations that go beside it.
pub(crate) type Telling = (Action, Vec<Signed<Attestation>>);

fn origin(group: GroupId, id: EditId, proofs: &[Signed<Attestation>]) -> Option<Origin> {
    let said = Vec::from_iter(proofs.iter().flat_map(Signed::unverified));
    let precedent = Precedent::of(group, id, &said).filter(Precedent::proves_saving);
    precedent.map(|it| it.first_origin())
}

/// The proof of a saved edit, if that would be news to the host.
fn news_of(
    db: &Connection,
    group: GroupId,
    id: EditId,
    epoch: Option<u32>,
) -> Result<Option<Telling>, Error> {
    let old = attestations::before(db, id, epoch)?;
    let all = attestations::of(db, id)?.into_iter().map(|it| it.1);
    let new = Vec::from_iter(all.filter(|it| !old.contains(it)));
    let both = origin(group, id, &old).zip(origin(group, id, &new));
    let is_news = both.is_some_and(|(old, new)| old.vagueness() < new.vagueness());
    Ok(is_news.then_some((Action::Prove { edit: id }, old)))
}

/// The proofs of the lost edits that give someone a role or the group, and are not back. Each names that
/// member's joining, which may have no valid proof of its own, and may meet a door that was shut after it.
pub(crate) fn of_promotions(
    db: &Connection,
    (group, author): Pair,
    epoch: Option<u32>,
) -> Result<Vec<Telling>, Error> {
    let mut all = Vec::new();
    for stored in edits::pending_in(db, &author, group)? {
        let edit = stored.id();
        if let Action::AssignRole { on: true, .. } | Action::HandOver { .. } = stored.edit.action
            && returning::holds(db, edit)?
        {
            let proofs = attestations::before(db, edit, epoch)?;
            let named = origin(group, edit, &proofs).and_then(|it| it.after);
            let names_any = named.is_some_and(|it| !it.is_empty());
            all.extend(names_any.then_some((Action::Prove { edit }, proofs)));
        }
    }
    Ok(all)
}

impl Returner {
    /// Shows the host the proofs that it lacks, for ever.
    pub(crate) async fn keep_proving(self: Arc<Self>) {
        loop {
            sleep(PAUSE).await;
            let is_online = self.link.lock().trouble().is_none();
            if is_online && let Err(error) = self.prove_late().await {
                tracing::debug!("no proofs can be shown for now: {error}");
            }
        }
    }

    /// Those that the host does not answer for are kept for the next time.
    async fn prove_late(&self) -> Result<(), Error> {
        let epoch = self.link.lock().host.epoch;
        let due = self.db.read(move |db| {
            let mut due = BTreeMap::<Pair, (Vec<_>, Vec<_>)>::new();
            for (group, author, id) in attestations::late(db)? {
                let (ids, news) = due.entry((group, author)).or_default();
                ids.push(id);
                news.extend(news_of(db, group, id, epoch)?);
            }
            Ok(due)
        });
        for (pair, (ids, news)) in due.await? {
            if self.tell_host(pair, epoch, news).await? {
                let done = move |db: &Connection| attestations::proved(db, &ids);
                self.db.write(done).await?;
            }
        }
        Ok(())
    }
}
