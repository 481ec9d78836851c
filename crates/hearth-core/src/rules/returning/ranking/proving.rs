//! Proofs that come apart from their edits, and proofs whose signing key has been replaced.
//!
//! Whoever stole a replaced key can forge the second kind. So one counts only if a live device of its edit's
//! author *vouches* for it, and then it does only what that member may do anyway.

use serde::Serialize;

use super::Stamp;
use crate::rules::decide::{Case, Halt, Ruling, ensure};
use crate::rules::returning::trail::Subject;
use crate::rules::returning::void;
use crate::rules::seal::vouching;
use crate::rules::{Around, Barred, Decided, Ledger, Memo, Signer, is_member};
use crate::{
    Action, Did, Earlier, Edit, EditId, Effect, Origin, Permission, Precedent, PublicKey, Reason,
};

/// Names the member and the device who vouch that an edit was saved. If it is a join, it passes the door.
#[derive(Serialize)]
struct Welcomed(EditId);

impl Memo for Welcomed {
    const KIND: &str = "welcomed";
    type Value = (Did, PublicKey);
}

impl<L: Ledger> Case<'_, L> {
    /// Takes in the proof of the edit `id`, and ranks again what that sets.
    pub(in crate::rules::returning) fn prove(
        &mut self,
        id: EditId,
        precedent: &Precedent,
    ) -> Ruling<Effect, L> {
        ensure(self.signer.known.member.is_some(), Reason::NotMember)?;
        if precedent.voucher.is_some() {
            return self.welcome(id, precedent);
        }
        let mut ranking = self.ranking()?;
        let is_news = ranking.learn_from(self.ledger, id, precedent);
        ensure(is_news.map_err(Halt::Storage)?, Reason::NoChange)?;
        let stamp = ranking.stamp(self.ledger, id).map_err(Halt::Storage)?;
        if let Some(author) = stamp.past.author {
            ensure(author == self.signer.did, Reason::NotOwner)?;
        } else {
            // Anyone can collect old attestations, and must not get an entry for each.
            let is_back = matches!(self.decided(&id)?, Some(Decided::Saved { .. }));
            ensure(!is_back && precedent.origin.is_some(), Reason::NoChange)?;
        }
        let mut contests = Vec::new();
        for subject in &stamp.past.sets {
            contests.push(self.contest(&ranking, subject.clone())?);
        }
        self.returned_ms = Some(self.now_ms);
        let effect = self.settle(&mut ranking, contests, &stamp);
        let effect = self.or_void(effect)?;
        ranking.store(self.ledger);
        Ok(effect)
    }

    /// Lets the joins pass the door that a waiting edit's proof names, such as that of a role's holder.
    fn welcome(&mut self, id: EditId, precedent: &Precedent) -> Ruling<Effect, L> {
        let (did, key) = (self.signer.did, self.signer.key);
        let past = self
            .ranking()?
            .past(self.ledger, id)
            .map_err(Halt::Storage)?;
        ensure(past.seq == 0, Reason::NoChange)?;
        ensure(self.is_live(key)?, Reason::KeyRevoked)?;
        let actor = self.actor(&Action::Prove { edit: id })?;
        self.permitted(actor, Permission::Invite)?;
        if self.signer.around.is_voucher_unvouched {
            return Err(vouching::unvouched());
        }
        let mut is_news = false;
        for Earlier { id, .. } in precedent.first_origin().after.into_iter().flatten() {
            if !self.is_welcome(id)? {
                Welcomed(id).put(self.ledger, &(did, key));
                is_news = true;
            }
        }
        ensure(is_news, Reason::NoChange)?;
        Ok(void(self.id))
    }

    /// Whether someone who may invite vouches that the join `id` was saved before a loss.
    #[expect(clippy::expect_used, reason = "only members vouch")]
    pub(in crate::rules) fn is_welcome(&mut self, id: EditId) -> Ruling<bool, L> {
        let Some((did, key)) = Welcomed(id).get(self.ledger).map_err(Halt::Storage)? else {
            return Ok(false);
        };
        let number = self.number_of(&did)?.expect("only members vouch");
        Ok(is_member(self.ledger, &did, key).map_err(Halt::Storage)?
            && self.power(number, Permission::Invite)?.1)
    }

    /// Whether a key of the author's is not known to be revoked.
    pub(in crate::rules::returning) fn is_live(&mut self, key: PublicKey) -> Ruling<bool, L> {
        let is_marked = self.signer.is_revoked && key == self.signer.key;
        Ok(!is_marked && self.tombstone(Barred::Key(key))?.is_none())
    }

    /// Checks an edit as a new one that the device `key` had signed, and ranks it by its proof.
    pub(in crate::rules::returning) fn take_on_trust(
        &mut self,
        edit: &Edit,
        precedent: &Precedent,
        key: PublicKey,
    ) -> Ruling<Effect, L> {
        let signer = Signer {
            did: self.signer.did,
            key,
            is_revoked: self.signer.is_revoked && key == self.signer.key,
            around: Around {
                is_unvouched: self.signer.around.is_voucher_unvouched,
                ..self.signer.around.clone()
            },
            known: self.signer.known.clone(),
            has_resent: self.signer.has_resent.clone(),
            has_twins: self.signer.has_twins.clone(),
        };
        let mut case = Case {
            ledger: &mut *self.ledger,
            signer: &signer,
            ..*self
        };
        let outcome = case.decide_vouched(edit, precedent);
        if matches!(outcome, Err(Halt::Rejected(it)) if may_be_lifted(it.reason)) {
            // A join must not be rejected for a ban whose lifting is right behind it.
            let newest = precedent
                .first_origin()
                .after
                .and_then(|it| it.first().copied());
            if let Some(Earlier { id, .. }) = newest
                && self.decided(&id)?.is_none()
            {
                return Err(Halt::Waiting(Some(id)));
            }
        }
        outcome
    }

    fn decide_vouched(&mut self, edit: &Edit, precedent: &Precedent) -> Ruling<Effect, L> {
        let action = &edit.action;
        self.not_marked(action)?;
        let sets = Vec::from_iter(self.settings(action).into_iter().map(|it| it.0));
        // Only someone who may lift a ban can say that an edit came after one.
        let is_ranked = match sets[..] {
            [] => false,
            [Subject::Standing(_)] => {
                matches!(action, Action::Ban { .. } | Action::BanAndHide { .. })
            }
            [Subject::Holding(_, did)] => self.may_ban(&did)?,
            _ => true,
        };
        if !is_ranked {
            return self.decide(edit);
        }
        self.past_the_seal(action, |case| match case.effect(edit) {
            // What it changed may be on its way back.
            Err(Halt::Rejected(it)) if it.reason == Reason::NoChange => Ok(void(case.id)),
            other => other,
        })?;
        self.await_vouching(action)?;
        let precedent = self.credible_part(precedent, &sets)?;
        let tightens = self.tightens(action)?;
        self.returned_ms = Some(self.now_ms);
        let effect = self.rank_again(action, &precedent);
        let effect = self.or_void(effect)?;
        for subject in sets.iter().filter(|_| tightens) {
            self.keep_tight(subject, edit, false)?;
        }
        Ok(effect)
    }

    fn may_ban(&mut self, did: &Did) -> Ruling<bool, L> {
        match self.signer.known.member.map(|it| self.ban_on(it, did)) {
            None | Some(Err(Halt::Rejected(_))) => Ok(false),
            Some(other) => other.map(|_| true),
        }
    }

    /// What is believed of a vouched proof. It gives no other edit a place, and makes none count as saved.
    /// Its names replace a thing's edits only if it then follows all of them, or its author could
    /// choose another member's edit to prevail.
    fn credible_part(&mut self, claimed: &Precedent, sets: &[Subject]) -> Ruling<Precedent, L> {
        let (Origin { place, after }, now_ms) = (claimed.first_origin(), self.now_ms);
        let naming = |named: &[Stamp]| {
            let after = Some(
                named
                    .iter()
                    .map(|it| Earlier::at(it.id, it.place))
                    .collect(),
            );
            Precedent {
                origin: Some(Origin { place, after }),
                time: claimed.time.min(now_ms),
                first_time: claimed.first_time.min(now_ms),
                ..*claimed
            }
        };
        let (mut trial, mut named) = (self.ranking()?, Vec::new());
        for Earlier { id, .. } in after.into_iter().flatten() {
            let known = trial.stamp(self.ledger, id).map_err(Halt::Storage)?;
            named.extend((known.past.seq > 0).then_some(known));
        }
        (trial.learn_from(self.ledger, self.id, &naming(&named))).map_err(Halt::Storage)?;
        let own = trial.stamp(self.ledger, self.id).map_err(Halt::Storage)?;
        for subject in sets {
            if !self.contest(&trial, subject.clone())?.all_precede(&own) {
                named.retain(|it| !it.past.sets.contains(subject));
            }
        }
        Ok(naming(&named))
    }
}

/// Whether an edit that is still to return could take away this reason for a rejection.
fn may_be_lifted(reason: Reason) -> bool {
    matches!(reason, Reason::Banned | Reason::NoChange)
}
