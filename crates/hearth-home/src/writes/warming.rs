//! Getting a saved post's attachments into the host's caches, so that its owner can go offline.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::wire::call::{BodyRef, GetParts};
use hearth_core::{Cid, EditId, Record};

use crate::Error;
use crate::home::Home;
use crate::store::{edits, uploads};

/// How long to wait before an upload is tried again.
const RETRY: Duration = Duration::from_secs(5);
/// How often one is tried while connected. A post that is hidden or revised never succeeds, and a
/// reader's call brings the parts as well as this does.
const TRIES: u8 = 5;

impl Home {
    /// Uploads whatever is due, for ever.
    pub(crate) async fn keep_warming(self: Arc<Self>) {
        let mut tries = HashMap::new();
        loop {
            let settled = self.settled.notified();
            if let Err(error) = self.warm_due(&mut tries).await {
                tracing::error!("{error}");
            }
            if tries.is_empty() {
                tokio::time::timeout(RETRY, settled).await.ok();
                // On a busy server verdicts come all the time.
                tokio::time::sleep(Duration::from_millis(50)).await;
            } else {
                tokio::time::sleep(RETRY).await;
            }
        }
    }

    async fn warm_due(&self, tries: &mut HashMap<EditId, u8>) -> Result<(), Error> {
        for id in self.db.read(uploads::due).await? {
            let done = self.warm_edit(id).await?;
            if self.link.lock().trouble().is_some() {
                break;
            }
            let count = tries.entry(id).or_default();
            *count += 1;
            if done || *count == TRIES {
                tries.remove(&id);
                self.db.write(move |db| uploads::remove(db, id)).await?;
            }
        }
        Ok(())
    }

    /// Returns whether nothing more is to be done for this edit.
    pub(super) async fn warm_edit(&self, id: EditId) -> Result<bool, Error> {
        let saved = self.db.read(move |db| {
            let Some(stored) = edits::get(db, id)?.filter(|stored| stored.seq().is_some()) else {
                return Ok(None);
            };
            Ok(stored.record(db)?.map(|record| (stored, record)))
        });
        let Some((stored, record)) = saved.await? else {
            return Ok(true);
        };
        let member = self.member(Some(stored.author.as_str())).await?;
        let post = BodyRef {
            uri: record.uri,
            cid: Cid::of(&record.bytes),
        };
        let cids = Record::parts_of(&record.bytes)
            .into_iter()
            .map(|part| part.cid);
        let all = GetParts {
            group: stored.group,
            post,
            parts: cids.collect(),
            warm: true,
        };
        Ok(self.fetch_parts(&member, all, |_| Ok(())).await.is_ok())
    }
}
