//! Sync between two servers of one member, which share everything of that member's.
//!
//! Each can sign anything as the member, so each believes the other's verdicts and tombstones.
//! Edits and records are checked all the same.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use hearth_core::{Blob, EditId, Invalid};

use super::session::Question;
use super::{Failure, Genuine, Index, Line, Session, Site, Stamp};

/// Enough to list eight million edits. What is left is found by the next session.
const ROUNDS: usize = 1024;

/// All that a server has of one member's.
pub trait Archive: Site {
    /// Waits a moment for any other session that is taking for this member, and makes others wait
    /// while the result is held. Two would fetch the same edits.
    fn intake(&self) -> impl Future<Output = impl Send> + Send;
    /// Every edit of theirs, with the marks `WITHDRAWS`, `SAVED_LATE`, `DECIDED`, `ERASED` and `LACKING`.
    fn index(&self) -> impl Future<Output = io::Result<Arc<Index>>> + Send;
    /// Stores edits of theirs durably, or adds to what is known of them. Verdicts are of `epoch`.
    /// The giver had no verdict on the edits that are `open`, so its later texts may rest on them.
    fn keep(
        &self,
        edits: Vec<Genuine>,
        epoch: Option<u32>,
        open: &BTreeSet<EditId>,
    ) -> impl Future<Output = io::Result<()>> + Send;
}

impl<L: Line> Session<L> {
    /// Leaves both sides with all that either has. The caller has made sure that the peer is a
    /// device of the same member's, and is not revoked.
    pub async fn sync_own(&mut self, archive: &impl Archive) -> Result<(), Failure> {
        if !self.dialled {
            self.give_own(archive).await?;
            self.take_own(archive).await?;
            return match self.tally.left {
                0 => Ok(()),
                _ => Err(Failure::Refused("it has no room on its disk".into())),
            };
        }
        let taken = self.take_own(archive).await;
        match self.may_give_after(&taken).await {
            true => taken.and(self.give_own(archive).await),
            false => taken,
        }
    }

    #[expect(clippy::indexing_slicing, reason = "no chunk is empty")]
    async fn take_own(&mut self, archive: &impl Archive) -> Result<(), Failure> {
        let _alone = archive.intake().await;
        let index = archive.index().await?;
        let theirs = self.compare(None, &index, ROUNDS).await?.theirs;
        let open = match theirs.is_empty() {
            true => BTreeSet::new(),
            false => index.undecided_with(&theirs),
        };
        // Until it reaches the new epoch, this side could never gain that mark.
        let is_late = archive.with(|client, _| client.known_epoch() > Some(1));
        let ignored = if is_late { 0 } else { Stamp::SAVED_LATE };
        let news = theirs
            .into_iter()
            .filter_map(|stamp| match index.get(stamp.id) {
                None => Some((stamp, false)),
                Some(ours) if ours.has(Stamp::LACKING) && !stamp.has(Stamp::ERASED) => {
                    Some((stamp, false))
                }
                Some(ours) => stamp.has(!(ours.marks | ignored)).then_some((stamp, true)),
            });
        let mut news: Vec<(Stamp, bool)> = news.collect();
        // The archive changes its index in place only while nobody holds it.
        drop(index);
        // Verdicts come before new edits, which the peer may have written knowing of them.
        // But a retraction comes before the mark that its post is erased, which without it could never be undone.
        let is_new_withdrawal = |stamp: &Stamp, bare: bool| stamp.has(Stamp::WITHDRAWS) && !bare;
        news.sort_by_key(|(stamp, bare)| {
            (stamp.urgency().0, !is_new_withdrawal(stamp, *bare), !*bare)
        });
        let mut taken = 0;
        // What takes something back comes by itself, so that a full disk can take it.
        let kind = |(stamp, bare): &(Stamp, bool)| (stamp.urgency().0, *bare);
        for alike in Vec::from_iter(news.chunk_by(|a, b| kind(a) == kind(b))) {
            let ids: Vec<_> = alike.iter().map(|(stamp, _)| stamp.id).collect();
            let (mut ids, bare) = (&ids[..], alike[0].1);
            while !ids.is_empty() {
                let question = |ids| Question::Items {
                    vouch: None,
                    group: None,
                    ids,
                    bare,
                    public: false,
                    marks: true,
                    epoch: None,
                };
                let (edits, epoch) = self.fetch(&mut ids, question).await?;
                if edits.iter().any(|it| it.author != archive.device().author) {
                    return Err(Invalid::Mismatch("an edit's author").into());
                }
                let count = edits.len() as u64;
                archive.keep(edits, epoch, &open).await?;
                *(if bare {
                    &mut self.tally.verdicts
                } else {
                    &mut taken
                }) += count;
            }
        }
        self.tally.taken += taken;
        self.send(&Question::Done { taken, left: 0 }).await
    }

    async fn give_own(&mut self, archive: &impl Archive) -> Result<(), Failure> {
        let index = archive.index().await?;
        while let Some(question) = self.question().await? {
            match question {
                Question::Ranges {
                    group: None,
                    ranges,
                } => self.send(&Blob::from(index.answer(&ranges)?)).await?,
                Question::Items {
                    group: None,
                    ids,
                    bare,
                    ..
                } => self.send(&archive.items(ids, bare).await?).await?,
                _ => return Err(Invalid::Shape("it asked about a group too early").into()),
            }
        }
        Ok(())
    }
}
