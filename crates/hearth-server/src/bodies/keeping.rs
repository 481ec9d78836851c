//! Telling an owner which of their texts are safe, and taking in those that are not.
//!
//! Nearly always the texts came with their edits and are long synced, and then this costs one look at
//! each replica's index. Only the others have their posts' state read, and are fetched and shared.
//!
//! Safety: a text is called stored only on the word of a majority, each of which has synced it.

use std::sync::Arc;

use futures_util::StreamExt;
use hearth_client::count;
use hearth_core::wire::call::{Keeping, OwnText};
use hearth_core::{Did, Seq};

use super::copies::{Custody, FindCopies};
use super::{Bodies, Origin, Shown};
use crate::door::Fetched;
use crate::turns::Line;

/// One call takes in texts until it has this many, or this many bytes, which a thin line brings in time.
const TAKEN_TEXTS: usize = 64;
const TAKEN_BYTES: usize = 32 << 10;

/// The texts that one call takes in.
#[derive(Default)]
struct Taking {
    /// Each with its place in the call.
    wanted: Vec<(usize, Shown)>,
    found: Fetched,
    /// An entry at or before which all were current.
    head: Seq,
}

impl Bodies {
    /// What becomes of the first of `owner`'s `texts`, or of all. This replica must just have been confirmed.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub(crate) async fn keep(
        self: &Arc<Self>,
        origin: Origin,
        owner: Did,
        texts: Vec<OwnText>,
        line: Line<'_>,
    ) -> Option<Vec<Keeping>> {
        count!("texts_asked_about", texts.len());
        let mut states = self.poll_replicas(origin, owner, &texts).await;
        if !states.contains(&Keeping::Owed) {
            return Some(states);
        }
        let judge =
            move |this: &Self| Some((this.judge(origin, owner, &texts, &mut states)?, states));
        let (
            Taking {
                wanted,
                mut found,
                head,
            },
            mut states,
        ) = self.read(line, judge).await.ok()??;
        count!("texts_short_of_a_majority", wanted.len());
        let mut missing = Vec::from_iter(wanted.iter().map(|(_, shown)| *shown));
        missing.retain(|shown| !found.contains_key(&shown.reference));
        found.extend(self.fetch(origin, missing).await);

        let with_body = |(place, shown): (usize, Shown)| {
            let body = found.get(&shown.reference).filter(|it| !it.uncached)?;
            Some((place, (shown, body.bytes.clone())))
        };
        let (places, bodies): (Vec<_>, Vec<_>) = wanted.into_iter().filter_map(with_body).unzip();
        if !bodies.is_empty() && self.share(origin, head, bodies).await {
            places
                .into_iter()
                .for_each(|place| states[place] = Keeping::Stored);
        }
        Some(states)
    }

    /// What the replicas' indexes say. It waits for no more answers than it needs.
    async fn poll_replicas(&self, origin: Origin, owner: Did, texts: &[OwnText]) -> Vec<Keeping> {
        let question = FindCopies {
            origin,
            texts: texts.iter().map(|it| (it.post(), it.seq)).collect(),
            debtor: Some(owner),
        };
        let voters = self.node.voters_of(origin.shard);
        let majority = voters.len() / 2 + 1;
        let (mut replicas, mut answers) = (self.copies(voters, &question), Vec::new());
        let mut states = vec![Keeping::Owed; texts.len()];
        while states.contains(&Keeping::Owed)
            && let Some(answer) = replicas.next().await
        {
            answers.push(answer);
            for (place, state) in states.iter_mut().enumerate() {
                let votes = |what| {
                    answers
                        .iter()
                        .filter(|it| it.get(place) == Some(&what))
                        .count()
                };
                if votes(Custody::Stored) >= majority {
                    *state = Keeping::Stored;
                } else if votes(Custody::Stored) + votes(Custody::Evicted) >= majority {
                    *state = Keeping::Needless;
                }
            }
        }
        states
    }

    /// Marks the owed texts that replicas may not keep, and cuts `states` off after the last that is
    /// to be taken in. This may read the disk.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list; a read gives one result for each key"
    )]
    fn judge(
        &self,
        origin: Origin,
        owner: Did,
        texts: &[OwnText],
        states: &mut Vec<Keeping>,
    ) -> Option<Taking> {
        let owed = Vec::from_iter((0..texts.len()).filter(|it| states[*it] == Keeping::Owed));
        let (edits, posts): (Vec<_>, Vec<_>) = owed
            .iter()
            .map(|it| (texts[*it].edit, texts[*it].post()))
            .unzip();
        // The verdicts are read first, so an edit that has one has had its effect on the posts.
        let group = self.node.machine().group(origin.shard, origin.group).ok()?;
        let (_, verdicts) = group.decided(&edits).ok()?;
        let door = self.door(origin.shard, origin.group).ok()?;
        let (mut taking, mut size_bytes) = (Taking::default(), 0);
        for ((place, verdict), kept) in owed.into_iter().zip(verdicts).zip(door.kept(&posts)?) {
            let is_named =
                |it: &Shown| (it.version, it.reference.uri.owner) == (texts[place].edit, owner);
            match kept.filter(is_named) {
                None if verdict.is_some() => states[place] = Keeping::Needless,
                Some(shown) if door.taken(&[shown.reference])[0].is_ok() => {
                    if taking.wanted.len() == TAKEN_TEXTS || size_bytes >= TAKEN_BYTES {
                        states.truncate(place);
                        break;
                    }
                    size_bytes += shown.size as usize;
                    taking.wanted.push((place, shown));
                }
                _ => {}
            }
        }
        let here = door.lend(&Vec::from_iter(taking.wanted.iter().map(|it| it.1)))?;
        taking.found.extend(
            here.into_iter()
                .map(|(shown, body)| (shown.reference, body)),
        );
        taking.head = group.head().ok()?;
        Some(taking)
    }
}
