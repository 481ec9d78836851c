//! Which losses a log has been through, and so how much of it another log shares.
//!
//! Seals cut a log into *stretches*, each named by its seal's epoch. The one before any seal is 0.
//! One epoch has one log, so two logs that both have a stretch agree until either leaves it.

use serde::{Deserialize, Serialize};

use crate::rules::Memo;
use crate::{Place, Precedent, Seq};

/// Names a group's [`Lineage`].
#[derive(Serialize)]
pub struct LineageOf;

impl Memo for LineageOf {
    const KIND: &str = "lineage";
    type Value = Lineage;
}

/// The losses that a group's log has been through.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// The epoch in which it was founded, if that was after the first and is known.
    pub(super) founded: u32,
    /// The epoch of each seal, with the last entry that survived until then.
    seals: Vec<Place>,
}

impl Lineage {
    /// Whether the group is from before `epoch`, and has yet to be sealed in it.
    pub fn is_due(&self, epoch: u32) -> bool {
        epoch > self.founded.max(1) && !self.has_reached(epoch)
    }

    /// The epoch that the group had reached by the entry `seq`.
    pub fn epoch_at(&self, seq: Seq) -> u32 {
        self.place(seq).epoch.max(self.founded)
    }

    /// Where the log of `epoch` left the stretch before, or will. An attestation says so, for a
    /// host that never had that epoch. Before the group's first seal there is nothing to say.
    pub fn base(&self, epoch: u32, head: Seq) -> Option<Place> {
        let stretch = |seals: &[Place]| seals.last().map_or(0, |it| it.epoch);
        let (last, earlier) = self.seals.split_last()?;
        let (epoch, seq) = match last.epoch == epoch {
            true => (stretch(earlier), last.seq),
            false => (last.epoch, head),
        };
        Some(Place { epoch, seq })
    }

    /// The last entry here that is known to have come before a lost edit, in a log that held it.
    pub(in crate::rules) fn shared_with(&self, precedent: &Precedent, seq: Seq) -> Seq {
        let logs = [
            (precedent.epoch, seq, precedent.base),
            (
                precedent.first_epoch,
                precedent.first_seq,
                precedent.first_base,
            ),
        ];
        let reach = |(epoch, seq, base): (u32, Seq, Option<Place>)| {
            let base = base.unwrap_or(Place { epoch: 0, seq });
            self.reach(Place { epoch, seq }).max(self.reach(base))
        };
        logs.into_iter().map(reach).max().unwrap_or(0)
    }

    /// The place of an entry of this log. All that came before the first seal counts as of epoch 1.
    pub(in crate::rules) fn place(&self, seq: Seq) -> Place {
        let stretch = self.seals.iter().rfind(|it| it.seq < seq);
        let epoch = stretch.map_or(1, |it| it.epoch);
        Place { epoch, seq }
    }

    /// How far this log agrees with one that had an entry with such a [place](Self::place).
    pub(in crate::rules) fn reach_of(&self, Place { epoch, seq }: Place) -> Seq {
        let epoch = if epoch == 1 { 0 } else { epoch };
        self.reach(Place { epoch, seq })
    }

    /// How far this log agrees with one that passed through `place`.
    fn reach(&self, place: Place) -> Seq {
        let own = self.seals.iter().position(|it| it.epoch == place.epoch);
        let Some(next) = own.map(|at| at + 1).or((place.epoch == 0).then_some(0)) else {
            return 0;
        };
        (self.seals.get(next)).map_or(place.seq, |next| next.seq.min(place.seq))
    }

    pub(super) fn has_reached(&self, epoch: u32) -> bool {
        self.latest().is_some_and(|it| it.epoch >= epoch)
    }

    pub(in crate::rules) fn latest(&self) -> Option<Place> {
        self.seals.last().copied()
    }

    pub(super) fn begin(&mut self, epoch: u32, seq: Seq) {
        self.seals.push(Place { epoch, seq });
    }
}
