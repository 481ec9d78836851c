//! Mending a host that has lost data.
//!
//! A new epoch is the operator's word that saved edits may be gone, and their numbers given again.
//! Whole groups and memberships may be among them, so no view can tell what is missing. Instead,
//! all sending stops, every verdict is in doubt, and each member's edits are
//! [brought back](crate::returning).
//!
//! An epoch that only a peer has shown is *provisional*, since the peer may have stolen the key that
//! signed it. It yields to a greeting under a newer key, and all is put in doubt once more. A greeting
//! under the same key cannot lower it: that is how a host looks that has gone back in time.

use std::collections::HashSet;

use hearth_client::View;
use hearth_core::{Did, EditId, GroupId, Standing, Verdict, limits};

use crate::link::Returns;
use crate::link::{Link, Note};
use crate::store::settings::Provisional;
use hearth_core::Receipt;
use hearth_core::wire::call::Proof;

impl Link {
    /// Verdicts of this epoch are about to be believed. A server that has never met its host must
    /// know which that was, to see that a later one has begun.
    pub(crate) fn assume_epoch(&mut self, epoch: Option<u32>) {
        if self.host.epoch.is_none() {
            self.learn_epoch(epoch);
        }
    }

    /// A peer has shown that the host gave this verdict in `epoch`. A greeting tells of a new epoch
    /// before the views have reached it, and what they still accept must not settle a reopened edit.
    pub(crate) fn proven(
        &mut self,
        epoch: Option<u32>,
        group: GroupId,
        author: Did,
        id: EditId,
        verdict: Verdict,
    ) {
        // A carrier's copy may have been rejected, which the edit's attestation will overrule. A server
        // that is cut off asks about its returning edits apart, and takes only word that they are saved.
        let is_doubtful = matches!(verdict, Verdict::Rejected(_))
            && self.returns.has((group, author))
            && !self.returns_by_peers();
        if epoch >= self.host.epoch && !is_doubtful {
            self.answered(group, author, id, verdict.into());
        }
    }

    /// Takes in the epoch that a reply `said`, and gives the one that its question was `asked` in. A
    /// relay that has just started greets with none, and a question that was asked then is of the reply's.
    pub(crate) fn learn_from_reply(
        &mut self,
        asked: Option<u32>,
        said: Option<u32>,
    ) -> Option<u32> {
        self.learn_epoch(said);
        asked.or(said)
    }

    /// The host is in this epoch, as a server's greeting, reply or view shows.
    pub(crate) fn learn_epoch(&mut self, epoch: Option<u32>) {
        if epoch < self.host.epoch {
            return;
        }
        let was_provisional = self.host.provisional.take().is_some();
        if epoch > self.host.epoch {
            self.enter_epoch(epoch);
        } else if was_provisional {
            self.notes.push(Note::Host(self.host.clone()));
        }
    }

    /// A peer has shown a view of this epoch, under the newest key that is known.
    pub(crate) fn learn_epoch_from_peer(&mut self, epoch: Option<u32>) {
        if epoch > self.host.epoch {
            let (serial, sure) = (self.client().serial(), self.host.sure_epoch());
            self.host.provisional = Some(Provisional { serial, sure });
            self.enter_epoch(epoch);
        }
    }

    /// Takes back a provisional epoch, if the server in use greeted with a key that replaces its signer.
    /// That it names the same epoch proves nothing, as the thief may have guessed it.
    pub(crate) fn review_provisional_epoch(&mut self) {
        let (Some(Provisional { serial, sure }), Some(epoch)) =
            (self.host.provisional, self.client().epoch())
        else {
            return;
        };
        if self.client().greeted_serial() <= Some(serial) || Some(epoch) < sure {
            return;
        }
        self.host.provisional = None;
        for group in self.group_ids() {
            if self.client().view(group).and_then(View::epoch) > sure {
                self.follow_afresh(group);
            }
        }
        if Some(epoch) < self.host.epoch {
            tracing::warn!("a peer gave a false epoch, with a key that the host has replaced");
            self.notes.push(Note::FalseEpoch(epoch));
        }
        self.enter_epoch(Some(epoch));
    }

    /// The time for an edit that this machine's clock dates `now_us`. After a loss, one that a slow clock had
    /// dated would pass for the copy of a lost edit, and could lift nothing that was set since.
    pub(crate) fn date_after_loss(&self, now_us: u64) -> u64 {
        let host_us = self.host_time_ms().saturating_mul(1000);
        match self.host.epoch > Some(1) && now_us < host_us {
            // A greeting rounds the time down to a second.
            true => host_us.saturating_add(1_000_000).min(limits::TIME_MAX),
            false => now_us,
        }
    }

    fn enter_epoch(&mut self, epoch: Option<u32>) {
        self.client().set_epoch(epoch);
        if std::mem::replace(&mut self.host.epoch, epoch).is_some() {
            tracing::warn!("the host has started a new epoch; saved edits are sent again");
            if !self.vigil.look(hearth_client::now_ms()) {
                tracing::warn!(
                    "this server was away when the host lost data, so it confirms no other device unasked"
                );
                self.host.slept_through_loss = true;
            }
            let mut unwatched = HashSet::<_>::from_iter(self.devices.keys().copied());
            for (did, seat) in self.groups.values().flat_map(|it| &it.seats) {
                if seat.kept && seat.standing == Some(Standing::Active) {
                    unwatched.remove(did);
                }
            }
            unwatched.extend(&self.host.unwatched_at_loss);
            self.host.unwatched_at_loss = Vec::from_iter(unwatched);
            let seats = self
                .groups
                .values_mut()
                .flat_map(|it| it.seats.values_mut());
            seats.for_each(|seat| seat.since = 0);
            self.client().cancel_all();
            self.cargo.start_epoch();
            (self.errands, self.retries, self.moves, self.waits) = Default::default();
            self.returns = Returns::reopening();
            self.notes.push(Note::NewEpoch(epoch));
        }
        self.notes.push(Note::Host(self.host.clone()));
    }
}

impl Link {
    /// Takes a receipt that a peer brought for an edit of `author`'s.
    pub(crate) fn receive(&mut self, author: Did, receipt: &Receipt) {
        let &Receipt { group, id, .. } = receipt;
        self.proven(Some(receipt.epoch), group, author, id, receipt.verdict);
        if receipt.kept && Some(receipt.epoch) >= self.host.epoch {
            self.notes.push(Note::Confirmed(vec![id]));
        }
        if let Some(signed) = &receipt.attestation {
            self.client().remember(signed);
        }
        self.notes
            .extend(receipt.attestation.clone().map(Note::Carried));
    }

    /// Takes the proof that came with some verdicts.
    pub(crate) fn proved(&mut self, group: GroupId, proof: Proof) {
        let epoch = proof
            .attestations
            .first()
            .and_then(|it| it.unverified().ok());
        if let Some((readers, it)) = proof.readers.zip(epoch) {
            self.notes
                .push(Note::Readers((group, it.epoch), readers, false));
        }
        for signed in &proof.attestations {
            self.client().remember(signed);
        }
        self.notes
            .extend(proof.attestations.into_iter().map(Note::Attested));
    }
}

#[cfg(test)]
mod tests {
    use hearth_client::Writing;
    use hearth_core::{
        Action, Attestation, Attested, PublicKey, Reason, Rejection, SecretKey, Signed,
    };

    use super::*;
    use crate::home::Home;
    use crate::store::edits::{self, Fate};
    use crate::store::settings::Host;

    #[tokio::test]
    async fn a_reply_counts_if_it_brings_the_first_epoch_and_not_if_it_brings_a_new_one() {
        let host = Host::default();
        let mut link = Link::new(host.clone(), host.network().unwrap(), Default::default());
        for (asked, said, counts) in [(None, 1, true), (Some(1), 1, true), (Some(1), 2, false)] {
            let epoch = link.learn_from_reply(asked, Some(said));
            assert_eq!(epoch == link.host.epoch, counts);
        }
    }

    #[tokio::test]
    async fn a_peers_proof_from_before_a_new_epoch_settles_nothing() {
        let host = Host::default();
        let mut link = Link::new(host.clone(), host.network().unwrap(), Default::default());
        link.learn_epoch(Some(1));
        link.learn_epoch(Some(2));
        let (group, author) = (GroupId([1; 20]), Did::of(&PublicKey([1; 32])));
        for (epoch, seq) in [(1, 7), (2, 6)] {
            link.proven(
                Some(epoch),
                group,
                author,
                EditId([1; 28]),
                Verdict::Saved(seq),
            );
        }
        let settled = link.notes.iter().filter_map(|note| match note {
            Note::Settled(_, Fate::Decided(verdict)) => Some(*verdict),
            _ => None,
        });
        assert!(settled.eq([Verdict::Saved(6)]));
    }

    #[tokio::test]
    async fn a_rejection_that_a_new_epoch_has_lost_is_not_taken_for_a_forgery() {
        let (reason, cause) = (Reason::TimedOut, None);
        let verdict = Verdict::Rejected(Rejection { reason, cause });
        for (epoch, fate) in [(1, Fate::Pending), (2, Fate::Decided(verdict))] {
            let (folder, group) = (tempfile::tempdir().unwrap(), GroupId([1; 20]));
            let home = Home::unconnected(folder.path()).await;
            let member = home.members.member(None).await.unwrap();
            home.link.lock().learn_epoch(Some(1));
            let naming = Writing::new(Action::SetName { name: "A".into() }, 1);
            let edit = home
                .intake
                .prepare(&member.device, Some(group), naming)
                .unwrap();
            let id = home.intake.accept(vec![edit]).await.unwrap()[0].id;
            let row = Attested {
                id,
                verdict,
                time_ms: 0,
            };
            let said = Attestation::all_of(group, (1, None), &[(row, None)]);
            let proof = Signed::new(&said[0], &SecretKey::from_seed(&[1; 32]));
            let notes = [
                Note::Settled(id, Fate::Decided(verdict)),
                Note::Attested(proof),
            ];
            home.link.lock().notes.extend(notes);
            home.driver.save(false).await.unwrap();
            // The disk names it as a suspect, and a host in `epoch` says that it has no verdict.
            home.link.lock().learn_epoch(Some(epoch));
            let finding = Note::FalseVerdict(group, member.did, id);
            home.link.lock().notes.push(finding);
            home.driver.save(false).await.unwrap();
            let stored = home.db.read(move |db| edits::get(db, id)).await.unwrap();
            assert_eq!(stored.unwrap().fate, fate);
        }
    }
}
