//! Following the host into a new epoch, for a server that reaches only its peers.
//!
//! A new epoch puts every verdict in doubt, so it takes a view that the host signed, from a peer whom the member
//! chose. The host's receipts then show which of the member's edits, and which closings, have survived.
//! What has not must wait until the server reaches the host, since a carrier brings no proof.

use hearth_core::{GroupId, Verdict};

use super::access::Access;
use super::session::Question;
use super::{Batch, Failure, Line, Session, Site};

impl<L: Line> Session<L> {
    /// Begins anew each shared view that is from an earlier epoch than the peer's.
    pub(super) async fn take_epoch(
        &mut self,
        access: &Access<'_, impl Site>,
    ) -> Result<(), Failure> {
        let (site, group) = (access.site, access.shared.first().copied());
        if !(access.cut_off && access.chosen && group.is_some()) {
            return Ok(());
        }
        let question = Question::Items {
            group,
            ids: Vec::new(),
            bare: true,
            public: false,
            marks: true,
            epoch: None,
        };
        let Batch { epoch, .. } = self.ask(question).await?;
        for &group in &access.shared {
            let ours = site.with(|client, _| client.view(group)?.epoch());
            let channels = Vec::new();
            if ours.is_some_and(|it| Some(it) < epoch)
                && let Some(view) = self.ask(Question::View { group, channels }).await?
            {
                let even_private = site.is_alone();
                site.with(|client, _| client.offer_epoch(group, &view, even_private))?;
                // A full disk must not keep the rest of the turn from bringing a retraction.
                site.save().await.ok();
            }
        }
        Ok(())
    }

    /// Asks which of the edits that a new epoch has put in doubt are saved.
    pub(super) async fn take_survivors(
        &mut self,
        site: &impl Site,
        group: GroupId,
    ) -> Result<(), Failure> {
        let (own, closings) = site.doubted(group).await?;
        for (ids, are_own) in [(own, true), (closings, false)] {
            let found = self.receipts(site, group, &ids).await?;
            let saved = found.iter().map(|it| &it.0);
            let saved = Vec::from_iter(saved.filter(|it| matches!(it.verdict, Verdict::Saved(_))));
            match are_own {
                true => site.settle(&saved),
                false => site.confirm_closings(&saved),
            }
        }
        Ok(())
    }
}
