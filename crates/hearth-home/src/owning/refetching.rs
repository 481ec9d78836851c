//! Fetching the edits that this server's key has signed since its backup.
//!
//! This server keeps each edit in a run of its own, since only so can it bring one back after a loss. It can sign only
//! its own key's apart again. It takes none of another key's, or it could bring one back without the one that undid it.

use std::collections::BTreeSet;

use hearth_core::wire::call::GetAttestations;
use hearth_core::{EditId, GroupId};

use super::{Checked, Owning};
use crate::Error;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::store::prepared::Prepared;
use crate::views::OwnEdit;

impl Owning {
    /// Stores those of a log's edits that are new here, with their proofs. The host has listed them in `epoch`.
    ///
    /// One whose text is missing is left for a paired device to give with that text, unless its post is `retracted`.
    pub(super) async fn keep_edits(
        &self,
        member: &Member,
        (group, epoch): (GroupId, u32),
        listed: Vec<OwnEdit>,
        retracted: BTreeSet<EditId>,
    ) -> Result<(), Error> {
        let device = member.device.clone();
        let lacking = self.db.read(move |db| {
            let mut lacking = Vec::new();
            for it in listed {
                if it.key != device.key.public() || edits::exists(db, it.draft.id)? {
                    continue;
                }
                let run = device.seal(Some(group), [&it.draft].into_iter());
                let stored = Stored::open(run, Fate::Decided(it.verdict))?;
                let is_whole = it.edit.action.content().is_none()
                    || stored.uri().is_some_and(|it| retracted.contains(&it.post))
                    || stored.record(db)?.is_some();
                lacking.extend(is_whole.then(|| Prepared {
                    stored,
                    record: None,
                    parts: Vec::new(),
                    backlog: true,
                    is_guess: false,
                }));
            }
            Ok(lacking)
        });
        let mut checked = Checked {
            epoch: Some(epoch),
            edits: lacking.await?,
            ..Checked::default()
        };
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
