//! Reading the texts of queued edits from the disk, as the client sends them.

use std::sync::Arc;
use std::time::Duration;

use hearth_core::EditId;

use super::Driver;
use crate::store::{damaged, edits};

/// How long the edits wait after the disk has failed to give their texts.
const PAUSE: Duration = Duration::from_secs(1);

impl Driver {
    /// Answers the client's request for these edits' texts.
    pub(super) async fn lend_texts(self: Arc<Self>, token: u64, ids: Vec<EditId>) {
        let found = self.db.read(move |db| {
            let mut found = Vec::new();
            for id in ids {
                let stored = edits::get(db, id)?.ok_or_else(|| damaged("a queued edit"))?;
                let is_given = !(stored.withheld || stored.is_textless);
                let record = is_given.then(|| stored.record(db)).transpose()?;
                found.push((stored, record.flatten()));
            }
            Ok(found)
        });
        let mut found = match found.await {
            Ok(found) => found,
            Err(error) => {
                tracing::error!("the texts of queued edits could not be read: {error}");
                tokio::time::sleep(PAUSE).await;
                Vec::new()
            }
        };
        let mut link = self.link.lock();
        for (stored, _) in found.extract_if(.., |it| it.0.is_textless) {
            link.hold_textless(&stored);
        }
        let texts = found.into_iter().map(|(stored, text)| (stored.id(), text));
        link.client().lend(token, texts);
    }
}
