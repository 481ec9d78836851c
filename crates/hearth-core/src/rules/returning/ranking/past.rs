//! What is known of where each edit was first saved, and so of which came after which.

use serde::Serialize;
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::Ranking;
use crate::rules::returning::trail::Subject;
use crate::rules::seal::Lineage;
use crate::rules::{Ledger, Memo};
use crate::{Did, Earlier, EditId, Origin, Place, Precedent, Seq, Verdict};

/// Names the [`Past`] of an edit that is [ranked](crate::Action::is_ranked).
#[derive(Serialize)]
pub struct PastOf(pub EditId);

impl Memo for PastOf {
    const KIND: &str = "past";
    type Value = Past;
}

/// What is known of an edit that this log holds, or that a proof has named.
#[derive(Clone, Debug, Default, Serialize_tuple, Deserialize_tuple)]
pub struct Past {
    /// Its number in this log, or 0 if it is not back.
    pub(super) seq: Seq,
    /// Its author, once it is back.
    pub(super) author: Option<Did>,
    /// What it sets, once it is back.
    pub(super) sets: Vec<Subject>,
    /// When it was admitted, or else the edit that named it.
    pub(super) time_ms: u64,
    /// Its place, if that was in a log that is lost.
    pub(super) lost: Option<Place>,
    /// What had last set the same things there. Only its own proof tells that.
    pub(super) after: Option<Vec<Earlier>>,
    /// Other places that its first log had passed through.
    pub(super) passed: Vec<Place>,
    /// Where later logs that are lost held it.
    pub(super) again: Vec<Place>,
    /// Whether only its author vouches for its place. Rules before version 6 did not note that.
    #[serde(default, skip_serializing_if = "is_unset")]
    pub(super) is_vouched: bool,
}

fn is_unset(flag: &bool) -> bool {
    !flag
}

impl Past {
    /// Whether the host may attest its origin. One that only its author vouches for would become a true proof.
    pub fn is_attestable(&self) -> bool {
        !self.is_vouched
    }

    /// What an attestation says of it.
    pub fn origin(self, lineage: &Lineage) -> Origin {
        Origin {
            place: self.place(lineage),
            after: self.after,
        }
    }

    fn place(&self, lineage: &Lineage) -> Place {
        self.lost.unwrap_or_else(|| lineage.place(self.seq))
    }

    /// What takes the place of the proof of an edit that is named, and not back.
    pub(in crate::rules::returning) fn precedent(self) -> Option<Precedent> {
        let (place, after) = (self.lost?, self.after);
        Some(Precedent {
            epoch: place.epoch,
            verdict: Verdict::Saved(place.seq),
            time: self.time_ms,
            base: None,
            first_epoch: place.epoch,
            first_seq: place.seq,
            first_time: self.time_ms,
            // A name does not tell where its log left the one before.
            first_base: Some(Place { epoch: 0, seq: 0 }),
            origin: Some(Origin { place, after }),
            voucher: None,
            is_barred: false,
        })
    }
}

/// An edit, as it is compared with others.
#[derive(Clone)]
pub(in crate::rules::returning) struct Stamp {
    pub(in crate::rules::returning) id: EditId,
    pub(super) place: Place,
    /// The last entry of this log that its first log held too.
    shared: Seq,
    pub(super) past: Past,
}

impl Stamp {
    /// Whether it is known to have been saved before a loss.
    pub(in crate::rules::returning) fn was_lost(&self) -> bool {
        self.past.lost.is_some()
    }

    /// Whether that rests on more than its author's word.
    pub(super) fn is_proved(&self) -> bool {
        self.was_lost() && !self.past.is_vouched
    }

    /// Whether its author could have forged its place after another member's lost edit.
    pub(super) fn may_feign_following(&self, other: &Self) -> bool {
        self.past.is_vouched
            && other.past.author != self.past.author
            && other.was_lost()
            && !(1..=self.shared).contains(&other.past.seq)
    }

    /// Whether its origin names the edit `id`.
    pub(in crate::rules::returning) fn names(&self, id: EditId) -> bool {
        self.past.after.iter().flatten().any(|it| it.id == id)
    }

    /// Whether the log in which it was first saved is known to have held `other` by then.
    pub(in crate::rules::returning) fn follows(&self, other: &Self) -> bool {
        let is_passed = |theirs: &Place| {
            let mut ours = self.past.passed.iter().chain([&self.place]);
            ours.any(|it| it.epoch == theirs.epoch && it.seq >= theirs.seq)
        };
        self.id != other.id
            && (self.names(other.id)
                || (1..=self.shared).contains(&other.past.seq)
                || other
                    .past
                    .lost
                    .iter()
                    .chain(&other.past.again)
                    .any(is_passed))
    }
}

impl Ranking {
    pub(super) fn past<L: Ledger>(&self, ledger: &mut L, id: EditId) -> Result<Past, L::Error> {
        match self.pasts.get(&id) {
            Some(past) => Ok(past.clone()),
            None => Ok(PastOf(id).get(ledger)?.unwrap_or_default()),
        }
    }

    pub(in crate::rules::returning) fn stamp<L: Ledger>(
        &self,
        ledger: &mut L,
        id: EditId,
    ) -> Result<Stamp, L::Error> {
        Ok(self.stamp_with(id, self.past(ledger, id)?))
    }

    pub(super) fn stamp_with(&self, id: EditId, past: Past) -> Stamp {
        let reach = |place: &Place| self.lineage.reach_of(*place);
        let shared = match past.lost {
            Some(place) => past.passed.iter().map(reach).fold(reach(&place), Seq::max),
            None => past.seq,
        };
        Stamp {
            id,
            place: past.place(&self.lineage),
            shared,
            past,
        }
    }

    /// Takes in an edit's proof, and says whether that was news.
    pub(super) fn learn_from<L: Ledger>(
        &mut self,
        ledger: &mut L,
        id: EditId,
        precedent: &Precedent,
    ) -> Result<bool, L::Error> {
        let Origin { place, after } = precedent.first_origin();
        let mut is_news = false;
        for earlier in after.iter().flatten() {
            let told = Past {
                time_ms: precedent.first_time,
                lost: Some(earlier.place()),
                ..Past::default()
            };
            is_news |= self.learn(ledger, earlier.id, told)?;
        }
        let [first, latest] = precedent.places();
        // Unless the edit was new when it was first attested, that log's past is not its own.
        let passed = match precedent.first_base {
            Some(base) if place == first => vec![first, base],
            None if place.seq == first.seq => vec![first, Place { epoch: 0, ..first }],
            _ => Vec::new(),
        };
        let told = Past {
            time_ms: precedent.time,
            lost: Some(place),
            after,
            passed,
            again: Vec::from_iter([first, latest].into_iter().filter(|it| *it != place)),
            ..Past::default()
        };
        Ok(self.learn(ledger, id, told)? || is_news)
    }

    /// An edit's place is the earliest that is known. What it followed at a later one no longer counts.
    fn learn<L: Ledger>(
        &mut self,
        ledger: &mut L,
        id: EditId,
        told: Past,
    ) -> Result<bool, L::Error> {
        let mut past = self.past(ledger, id)?;
        let worth = |it: &Past| (it.place(&self.lineage), it.after.is_none());
        let is_news = past.seq == 0 && past.lost.is_none() || worth(&told) < worth(&past);
        let mut again = [&past.again[..], &told.again[..]].concat();
        again.extend(past.lost.into_iter().chain(told.lost));
        if is_news {
            past = Past {
                seq: past.seq,
                author: past.author,
                sets: past.sets,
                ..told
            };
        }
        // A log holds an edit once, so this is at most one place for each epoch.
        again.retain(|it| *it != past.place(&self.lineage));
        again.sort();
        again.dedup_by_key(|it| it.epoch);
        if is_news || again != past.again {
            self.pasts.insert(id, Past { again, ..past });
        }
        Ok(is_news)
    }
}
