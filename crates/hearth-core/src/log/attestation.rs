//! The host's proof of verdicts, which outlasts the loss of its log.

use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use crate::{EditId, FORMAT_VERSION, GroupId, Place, PublicKey, Seq, Signable, Verdict};

/// The verdicts on some of one author's edits. Shown with an edit's signed run in a later epoch, it
/// gets the edit the same kind of verdict again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The format version.
    pub v: u8,
    /// The group.
    pub group: GroupId,
    /// The epoch in which the verdicts hold.
    pub epoch: u32,
    /// Where that epoch's log [left the one before](crate::rules::seal::Lineage::base).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<Place>,
    /// Up to [`Attestation::EDITS`] edits, which share the cost of the signature.
    pub edits: Vec<Attested>,
    /// Where those that are [ranked](crate::Action::is_ranked) were first saved.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub origins: Vec<(EditId, Origin)>,
}

/// Where an edit is first known to have been saved, and what it came after there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The epoch and the number. All that came before a group's first seal counts as of epoch 1.
    pub place: Place,
    /// The last edits that had set the same things, or what it rests on, if the host knows.
    pub after: Option<Vec<Earlier>>,
}

impl Origin {
    /// The most edits that one names.
    pub const NAMES: usize = 64;

    /// Of two, the lesser tells more.
    pub fn vagueness(&self) -> (Place, bool) {
        (self.place, self.after.is_none())
    }

    /// All that an attestation with no origin shows of an edit, which it gives this place.
    fn implied(Place { epoch, seq }: Place, base: Option<Place>) -> Self {
        let epoch = match base {
            Some(base) if seq <= base.seq => base.epoch.max(1),
            _ => epoch,
        };
        Self {
            place: Place { epoch, seq },
            after: Some(Vec::new()),
        }
    }
}

/// An edit that an [`Origin`] names, with its own place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Earlier {
    /// The edit.
    pub id: EditId,
    /// The epoch of its place.
    pub epoch: u32,
    /// Its number there.
    pub seq: Seq,
}

impl Earlier {
    pub(crate) fn at(id: EditId, Place { epoch, seq }: Place) -> Self {
        Self { id, epoch, seq }
    }

    pub(crate) fn place(&self) -> Place {
        let Self { epoch, seq, .. } = *self;
        Place { epoch, seq }
    }
}

/// One edit of an [`Attestation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Attested {
    /// The edit.
    pub id: EditId,
    /// Its verdict.
    pub verdict: Verdict,
    /// Its entry's time, or 0 if it was rejected.
    pub time_ms: u64,
}

impl Attestation {
    /// The most edits under one signature. The whole attestation travels with each of them.
    pub const EDITS: usize = 32;
    /// The most edits that its origins name in all, so that it stays within the size that a host accepts.
    const NAMES: usize = Origin::NAMES;

    /// Spreads verdicts over as few attestations as hold them.
    #[expect(clippy::expect_used, reason = "there is room in one")]
    pub fn all_of<'a>(
        group: GroupId,
        (epoch, base): (u32, Option<Place>),
        edits: impl IntoIterator<Item = &'a (Attested, Option<Origin>)>,
    ) -> Vec<Self> {
        let (mut all, mut named) = (Vec::<Self>::new(), 0);
        for (edit, origin) in edits {
            let names = origin.iter().flat_map(|it| &it.after).flatten().count();
            named += names;
            if named > Self::NAMES || all.last().is_none_or(|it| it.edits.len() == Self::EDITS) {
                named = names;
                all.push(Self {
                    v: FORMAT_VERSION,
                    group,
                    epoch,
                    base,
                    edits: Vec::new(),
                    origins: Vec::new(),
                });
            }
            let last = all.last_mut().expect("there is room in one");
            last.edits.push(*edit);
            last.origins.extend(origin.clone().map(|it| (edit.id, it)));
        }
        all
    }
}

impl Signable for Attestation {
    const LABEL: &'static [u8] = b"hearth.attestation.1\0";
}

/// What attestations have shown of one edit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Precedent {
    /// The latest epoch in which it had `verdict`.
    pub epoch: u32,
    /// Its verdict then.
    pub verdict: Verdict,
    /// Its entry's time then.
    pub time: u64,
    /// The attestation's base then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<Place>,
    /// The earliest epoch in which it was saved.
    pub first_epoch: u32,
    /// Its number then, or 0 if it never was.
    pub first_seq: Seq,
    /// Its entry's time then.
    pub first_time: u64,
    /// The attestation's base then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_base: Option<Place>,
    /// The origin that tells most, unless the first attestation has none and shows an earlier place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
    /// If the attestations' key has been replaced, the author's device on whose word they are taken.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub voucher: Option<PublicKey>,
    /// Whether it is a post that its author has barred. An audit says so of a void one, since it
    /// cannot see a bar that has no entry. It does not say so of one that retracts its twin.
    #[serde(skip)]
    pub is_barred: bool,
}

impl Precedent {
    /// Sums up what genuine `attestations` say of an edit. That it was ever saved outweighs any
    /// rejection, since the host acknowledged it.
    pub fn of(group: GroupId, id: EditId, attestations: &[Attestation]) -> Option<Self> {
        let of_group = attestations.iter().filter(|it| it.group == group);
        let origins = of_group.clone().flat_map(|it| &it.origins);
        let origins = origins.filter(|it| it.0 == id).map(|it| &it.1);
        let rows = of_group.filter_map(|it| {
            let row = it.edits.iter().find(|row| row.id == id)?;
            Some((
                matches!(row.verdict, Verdict::Saved(_)),
                it.epoch,
                row,
                it.base,
            ))
        });
        let (_, epoch, latest, base) = rows.clone().max_by_key(|it| (it.0, it.1))?;
        let (_, first_epoch, first, first_base) = rows.min_by_key(|it| (!it.0, it.1))?;
        let mut precedent = Self {
            epoch,
            verdict: latest.verdict,
            time: latest.time_ms,
            base,
            first_base,
            first_epoch,
            first_seq: match first.verdict {
                Verdict::Saved(seq) => seq,
                Verdict::Rejected(_) => 0,
            },
            first_time: first.time_ms,
            origin: None,
            voucher: None,
            is_barred: false,
        };
        let implied = precedent.first_origin().place;
        let origin = origins.min_by_key(|it| it.vagueness());
        precedent.origin = origin.filter(|it| it.place <= implied).cloned();
        Some(precedent)
    }

    /// Whether the host's own word shows that the edit was saved.
    pub fn proves_saving(&self) -> bool {
        self.voucher.is_none() && matches!(self.verdict, Verdict::Saved(_))
    }

    /// Where the edit was first saved, as far as this shows.
    pub fn first_origin(&self) -> Origin {
        let implied = || Origin::implied(self.places()[0], self.first_base);
        self.origin.clone().unwrap_or_else(implied)
    }

    /// The epoch and the number in its first attestation, and in its latest.
    pub(crate) fn places(&self) -> [Place; 2] {
        let latest = match self.verdict {
            Verdict::Saved(seq) => seq,
            Verdict::Rejected(_) => 0,
        };
        [(self.first_epoch, self.first_seq), (self.epoch, latest)]
            .map(|(epoch, seq)| Place { epoch, seq })
    }
}
