//! Which receipts may say that their edits' texts are safe.
//!
//! A carrier may deliver an edit without its text, and the author who is handed the receipt cannot ask the host.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use hearth_core::wire::call::EditVerdict;
use hearth_core::{EditId, Seq, Verdict};
use tokio::time::timeout;

use super::synced::SavedText;
use super::{Bodies, Origin, Quorum};
use crate::turns::Line;

/// A receipt that would take longer says nothing of the text.
const SYNC_WAIT: Duration = Duration::from_secs(3);

impl Bodies {
    /// The saved edits whose texts are on the disks of a majority, or are needed no more.
    pub(crate) async fn kept_among(
        self: &Arc<Self>,
        origin: Origin,
        verdicts: &[EditVerdict],
        line: Line<'_>,
    ) -> Option<HashSet<EditId>> {
        let number = |it: &EditVerdict| match it.verdict {
            Verdict::Saved(seq) => Some(seq),
            Verdict::Rejected(_) => None,
        };
        let mut seqs = Vec::from_iter(verdicts.iter().filter_map(number));
        seqs.sort_unstable();
        seqs.dedup();
        let texts = self.read(line, move |this| this.texts_of(origin, &seqs));
        let (mut kept, mut needed) = (HashSet::default(), Vec::new());
        for (edit, text) in texts.await.ok()?? {
            match text {
                Some(text) => needed.push((edit, text)),
                None => _ = kept.insert(edit),
            }
        }
        if !needed.is_empty() {
            let quorum = Quorum {
                shard: origin.shard,
                epoch: origin.epoch,
                voters: self.node.voters_of(origin.shard),
            };
            let synced = self.are_synced(&quorum, needed.iter().map(|it| it.1));
            let synced = timeout(SYNC_WAIT, synced).await.unwrap_or_default();
            let both = needed.iter().zip(synced);
            kept.extend(both.filter_map(|((edit, _), is_synced)| is_synced.then_some(*edit)));
        }
        Some(kept)
    }

    /// The edit of each of these entries that pins a text, with that text if replicas should hold it.
    fn texts_of(&self, origin: Origin, seqs: &[Seq]) -> Option<Vec<(EditId, Option<SavedText>)>> {
        let Origin { shard, group, .. } = origin;
        let reader = self.node.machine().group(shard, group).ok()?;
        let entries = reader.entries(seqs).ok()?;
        let pinning = entries.iter().filter_map(|it| Some((it, it.content()?.0)));
        let (entries, posts): (Vec<_>, Vec<_>) = pinning.unzip();
        let current = self.door(shard, group).ok()?.kept(&posts)?;
        let texts = entries.into_iter().zip(current).map(|(entry, current)| {
            let current = current.filter(|it| it.version == entry.id);
            let text = current.map(|it| (group, it.reference.uri.post, entry.seq));
            (entry.id, text)
        });
        Some(texts.collect())
    }
}
