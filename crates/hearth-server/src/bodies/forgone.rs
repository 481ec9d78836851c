//! Learning that a hole is none, since the other replicas have evicted its body.
//!
//! A shelf notes an eviction for all of an owner's older bodies at once, and some of those may still be
//! on a fellow's disk. So the fellows' word is taken over only when nothing is left to ask them for.
//! It must be the word of all whose caches are filled, or one small disk would end the owners' debts.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hearth_core::{Did, GroupId, Seq};
use hearth_replica::NodeId;
use hearth_store::bodies::Label;
use serde::{Deserialize, Serialize};

use super::ward::Ward;
use super::{Bodies, Origin, Shown};
use crate::node::Request;

/// An owner's records in a group, or else their parts.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Pile {
    owner: Did,
    has_parts: bool,
}

impl Pile {
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    fn is_evicted(self, ward: &Ward, group: GroupId, seq: Seq) -> bool {
        let label = Label::new(&group, &self.owner, seq);
        ward.shelves()[usize::from(self.has_parts)].is_evicted(label, false)
    }
}

/// Asks a replica which of some entries' bodies it has evicted.
#[derive(Serialize, Deserialize)]
pub(super) struct WhatIsEvicted {
    origin: Origin,
    bodies: Vec<(Pile, Seq)>,
}

impl Request for WhatIsEvicted {
    const NAME: &'static str = "evicted bodies";
    type Reply = Vec<(Pile, Seq)>;
}

/// The newest entry of each pile whose body the fellows have evicted, in one round of the marks.
#[derive(Default)]
pub(super) struct Forgone(BTreeMap<(u64, GroupId), HashMap<Pile, Seq>>);

impl Forgone {
    pub(super) fn add(&mut self, round: u64, group: GroupId, bodies: Vec<(Pile, Seq)>) {
        for (pile, seq) in bodies {
            let piles = self.0.entry((round, group)).or_default();
            let newest = piles.entry(pile).or_default();
            *newest = seq.max(*newest);
        }
    }

    /// Notes the evictions of the groups that have been asked about in full, and has their holes looked at.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn take_over(&mut self, ward: &Ward) {
        self.0.retain(|&(round, group), piles| {
            let Some(mut marks) = ward.marks_in(round) else {
                return false;
            };
            let mark = marks.of(group);
            if !mark.unswept.is_empty() || !mark.unasked.is_empty() {
                return true;
            }
            for (pile, seq) in piles {
                let label = Label::new(&group, &pile.owner, *seq);
                ward.shelves()[usize::from(pile.has_parts)].note_evicted(label);
            }
            mark.unasked |= &mark.holes;
            false
        });
    }
}

impl Bodies {
    /// Those of `lacking` that each of `fellows` has evicted, and that are not known here to be so.
    pub(super) async fn evicted_by(
        &self,
        fellows: &[NodeId],
        (ward, origin): (&Ward, Origin),
        lacking: &[(Seq, Shown)],
    ) -> Vec<(Pile, Seq)> {
        let name = |(seq, shown): &(Seq, Shown)| {
            let (owner, has_parts) = (shown.reference.uri.owner, shown.part.is_some());
            (Pile { owner, has_parts }, *seq)
        };
        let mut bodies = Vec::from_iter(lacking.iter().map(name));
        bodies.retain(|(pile, seq)| {
            !fellows.is_empty() && !pile.is_evicted(ward, origin.group, *seq)
        });
        for node in fellows {
            if !bodies.is_empty() {
                let question = WhatIsEvicted { origin, bodies };
                bodies = self.ask_fellow(*node, &question).await.unwrap_or_default();
            }
        }
        bodies
    }

    pub(super) fn list_evicted(&self, question: WhatIsEvicted) -> Vec<(Pile, Seq)> {
        let WhatIsEvicted { origin, mut bodies } = question;
        let Some(ward) = self.is_in(origin.epoch).then(|| self.ward(origin.shard)) else {
            return Vec::new();
        };
        bodies.retain(|(pile, seq)| pile.is_evicted(&ward, origin.group, *seq));
        bodies
    }
}
