//! Following the host into a new epoch, for a server that reaches only its peers.
//!
//! A new epoch puts every verdict in doubt, so it takes a view that the host signed, from a peer whom the member
//! chose. The host's receipts then show which of the member's edits, and which closings, have survived.
//! What has not must wait until the server reaches the host, since a carrier brings no proof.
//!
//! A private group's view is given only to a device that it trusts, so the peer first takes the root key's word to the host.

use hearth_core::wire::Submission;
use hearth_core::{Action, Blob, GroupId, Invalid, Run, Verdict};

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
        let question = |group, vouch| Question::Items {
            group,
            ids: Vec::new(),
            bare: true,
            public: false,
            marks: true,
            epoch: None,
            vouch,
        };
        let Batch { epoch, .. } = self.ask(question(group, None)).await?;
        for &group in &access.shared {
            let ours = site.with(|client, _| client.view(group)?.epoch());
            let Some(epoch) = epoch.filter(|it| ours.is_some_and(|ours| ours < *it)) else {
                continue;
            };
            if let Some(run) = site.vouch(group, epoch).await? {
                let Batch { .. } = self.ask(question(Some(group), Some(run))).await?;
            }
            let channels = Vec::new();
            if let Some(view) = self.ask(Question::View { group, channels }).await? {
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

impl<S: Site> Access<'_, S> {
    /// Sends the host a peer's `vouch`, once for each group that it is known to be in. Nothing is kept, since the peer gives it
    /// again for as long as it is refused.
    pub(super) fn carry_vouch(&mut self, group: GroupId, run: Blob) -> Result<(), Invalid> {
        let is_member = self.is_confirmed(group) || self.unvouched.contains(&group);
        if self.cut_off
            || !is_member
            || !self.shared.contains(&group)
            || self.vouched.contains(&group)
        {
            return Ok(());
        }
        let open = Run::open(&run)?;
        let is_word =
            matches!(&open.edits[..], [(_, it)] if matches!(it.action, Action::Vouch { .. }));
        if !is_word
            || (open.group, open.run.author, open.run.key) != (group, self.peer.did, self.peer.key)
        {
            return Err(Invalid::Shape(
                "a peer may give only its own device's vouch",
            ));
        }
        open.verify()?;
        self.vouched.push(group);
        let submission = Submission {
            token: 0,
            run,
            bodies: Vec::new(),
            backlog: true,
            owes: false,
            grounds: None,
            conditions: None,
        };
        self.site
            .with(|client, _| client.carry(submission).map(drop))
    }
}
