//! Fetching the edits that a member has signed, and this server lacks.
//!
//! This server keeps each edit in a run of its own, since only so can it bring one back after a loss. It can sign
//! its own key's apart again. Another key's come back only if they were sent alone, as a live edit is.

use hearth_core::wire::call::GetAttestations;
use hearth_core::{Blob, GroupId};

use super::{Checked, Owning};
use crate::Error;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::store::prepared::Prepared;
use crate::views::OwnEdit;

impl Owning {
    /// Stores those of a log's edits that are new here, with their proofs. The host has listed them in `epoch`.
    pub(super) async fn keep_edits(
        &self,
        member: &Member,
        (group, epoch): (GroupId, u32),
        listed: Vec<OwnEdit>,
    ) -> Result<(), Error> {
        let lacking = self.db.read(move |db| {
            let lacking = |it: OwnEdit| Ok((!edits::exists(db, it.draft.id)?).then_some(it));
            let lacking = listed.into_iter().filter_map(|it| lacking(it).transpose());
            lacking.collect::<Result<Vec<_>, Error>>()
        });
        let mut checked = Checked {
            epoch: Some(epoch),
            ..Checked::default()
        };
        for it in lacking.await? {
            let is_own = it.key == member.device.key.public();
            let apart = || member.device.seal(Some(group), [&it.draft].into_iter());
            let run: Option<Blob> = it.alone.clone().or_else(|| is_own.then(apart));
            if let Some(run) = run {
                checked.edits.push(Prepared {
                    stored: Stored::open(run, Fate::Decided(it.verdict))?,
                    record: None,
                    parts: Vec::new(),
                    backlog: true,
                    is_guess: false,
                });
            }
        }
        if checked.edits.is_empty() {
            return Ok(());
        }
        let question = GetAttestations {
            group,
            ids: checked.edits.iter().map(|it| it.stored.id()).collect(),
            closings_after: 0,
        };
        let proofs = self.link.call(&member.device, question).await;
        let proofs = proofs.map_err(|it| Error::Unavailable(it.message))?;
        if proofs.stale || proofs.epoch != epoch {
            return Err(Error::Unavailable(
                "the host cannot prove just now which of your edits it has".into(),
            ));
        }
        checked.attestations = proofs.attestations;
        self.keep(member, checked).await
    }
}
