//! Which members have edits to bring back to a group after a loss, and when each is due to try.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use hearth_client::Applied;
use hearth_core::{Did, EditId, Effect, GroupId};
use tokio::time::Instant;

use super::Pair;
use super::carried::Carried;

/// The first rest, which doubles up to the longest.
const REST: Duration = Duration::from_secs(1);

const LONGEST_REST: Duration = Duration::from_secs(600);

/// The pairs that have edits to bring back, or a report to make.
#[derive(Default)]
pub(crate) struct Returns {
    /// Whether a new epoch is known that the disk has yet to hear of. Nothing is sent or supplied.
    pub(crate) reopening: bool,
    pub(crate) pairs: HashMap<Pair, Return>,
    pub(crate) carried: Carried,
    /// The members for whose device this server has looked for the root key's word in this epoch, and has none.
    pub(crate) wordless: HashSet<Did>,
    /// The pairs whose report waits for the member's word that they have repeated the bans which a backup lacks.
    pub(crate) unconfirmed: HashSet<Pair>,
}

#[derive(Default)]
pub(crate) struct Return {
    /// The other edits of the pair, for as long as they are held.
    pub(crate) held: Option<BTreeSet<EditId>>,
    /// Whether they are held for a join that waits for the seal.
    pub(crate) is_behind_join: bool,
    /// When to make the next round.
    due: Option<Instant>,
    is_at_work: bool,
    rests: u32,
    /// The edits whose saving calls for a round at once.
    awaited: HashSet<EditId>,
    /// Whether something waits for an edit whose id is not known, such as someone's joining.
    awaits_unknown: bool,
}

impl Returns {
    /// A new epoch has just been heard of.
    pub(crate) fn reopening() -> Self {
        Self {
            reopening: true,
            ..Self::default()
        }
    }

    pub(crate) fn has(&self, pair: Pair) -> bool {
        self.reopening || self.pairs.contains_key(&pair)
    }

    /// Whether a pair is in a round, or is due for one.
    pub(crate) fn is_busy(&self, pair: Pair) -> bool {
        let is_busy = |of: &Return| of.is_at_work || of.due.is_some_and(|it| it <= Instant::now());
        self.reopening || self.pairs.get(&pair).is_some_and(is_busy)
    }

    pub(crate) fn has_any_of(&self, group: GroupId) -> bool {
        self.reopening || self.pairs.keys().any(|pair| pair.0 == group)
    }

    /// Tells of a group whether some pair of it is in a round, or has yet to end its first.
    pub(crate) fn busy_groups(&self) -> impl Fn(GroupId) -> bool {
        let busy = (self.pairs.iter()).filter(|(_, of)| of.is_at_work || of.held.is_some());
        let groups: HashSet<_> = busy.map(|(pair, _)| pair.0).collect();
        move |group| self.reopening || groups.contains(&group)
    }

    /// Starts on a pair, and holds its other edits until the first round is over.
    pub(crate) fn begin(&mut self, pair: Pair) {
        let of = self.pairs.entry(pair).or_default();
        of.held.get_or_insert_default();
        of.due = Some(Instant::now());
    }

    /// Whether a pair's first round is still to end.
    pub(crate) fn holds(&self, pair: Pair) -> bool {
        self.reopening || self.pairs.get(&pair).is_some_and(|of| of.held.is_some())
    }

    /// Whether an edit is held for a join that waits for the seal, and so cannot be sent before that goes.
    pub(crate) fn holds_for_seal(&self, pair: Pair, id: &EditId) -> bool {
        let of = self.pairs.get(&pair).filter(|of| of.is_behind_join);
        (of.and_then(|of| of.held.as_ref())).is_some_and(|held| held.contains(id))
    }

    /// Plans a round for now.
    pub(crate) fn hurry(&mut self, pair: Pair) {
        self.pairs.entry(pair).or_default().due = Some(Instant::now());
    }

    /// One of a pair's own edits has a verdict, which a view need not show.
    pub(crate) fn decided(&mut self, pair: Pair, id: EditId) {
        if self
            .pairs
            .get(&pair)
            .is_some_and(|of| of.awaited.contains(&id))
        {
            self.hurry(pair);
        }
    }

    /// Holds an edit, if its pair's are held.
    pub(crate) fn hold(&mut self, pair: Pair, id: EditId) -> bool {
        if self.reopening {
            self.begin(pair);
        }
        let held = self.pairs.get_mut(&pair).and_then(|of| of.held.as_mut());
        held.map(|held| held.insert(id)).is_some()
    }

    /// Plans another round, for something that waits: for these edits, or with none for an unknown one.
    pub(crate) fn rest(&mut self, pair: Pair, awaited: &[EditId]) {
        let of = self.pairs.entry(pair).or_default();
        of.awaits_unknown |= awaited.is_empty();
        of.awaited.extend(awaited);
        if of.due.is_none() {
            of.due = Some(Instant::now() + (REST * (1 << of.rests.min(10))).min(LONGEST_REST));
            of.rests += 1;
        }
    }

    /// Hurries the pairs that may have waited for one of `entries`, or without those for any.
    pub(crate) fn stir(&mut self, group: GroupId, entries: Option<&[Applied]>) {
        let soon = Instant::now() + REST / 4;
        for (_, of) in self.pairs.iter_mut().filter(|(pair, _)| pair.0 == group) {
            let helps = |Applied { entry, .. }: &Applied| {
                let gives_a_right = matches!(
                    entry.effect,
                    Effect::Standing { .. }
                        | Effect::AssignRole { .. }
                        | Effect::Role { .. }
                        | Effect::Owner { .. }
                );
                of.awaited.contains(&entry.id) || of.awaits_unknown && gives_a_right
            };
            if entries.is_none_or(|all| all.iter().any(helps)) {
                of.due = Some(of.due.map_or(soon, |due| due.min(soon)));
            }
        }
    }

    pub(crate) fn take_due(&mut self) -> Vec<Pair> {
        let (now, reopening) = (Instant::now(), self.reopening);
        let idle = self
            .pairs
            .iter_mut()
            .filter(|(_, of)| !of.is_at_work && !reopening);
        let due = idle.filter_map(|(pair, of)| {
            of.due.take_if(|due| *due <= now)?;
            of.is_at_work = true;
            Some(*pair)
        });
        due.collect()
    }

    pub(crate) fn next_due(&self) -> Option<Instant> {
        let idle = self
            .pairs
            .values()
            .filter(|of| !of.is_at_work && !self.reopening);
        idle.filter_map(|of| of.due).min()
    }

    pub(crate) fn end_round(&mut self, pair: Pair, failed: bool) {
        let Some(of) = self.pairs.get_mut(&pair) else {
            return;
        };
        of.is_at_work = false;
        if failed {
            of.due = Some(Instant::now() + REST);
        } else if of.due.is_none() {
            self.pairs.remove(&pair);
        }
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{Entry, PublicKey, Standing};

    use super::*;

    #[test]
    fn a_join_hurries_only_those_who_may_wait_for_one() {
        let group = GroupId([1; 20]);
        let [withholder, moderator, joiner] = [1, 2, 3].map(|it| Did::of(&PublicKey([it; 32])));
        let mut returns = Returns::default();
        returns.rest((group, withholder), &[EditId([1; 28])]);
        returns.rest((group, moderator), &[]);
        let rested = Instant::now() + LONGEST_REST;
        returns
            .pairs
            .values_mut()
            .for_each(|of| of.due = Some(rested));
        let entry = Entry {
            seq: 9,
            time_ms: 0,
            id: EditId([2; 28]),
            author: joiner,
            effect: Effect::Standing {
                member: 3,
                did: joiner,
                from: None,
                to: Standing::Active,
                invite: None,
                hides: false,
                hides_reactions: false,
                ends: Vec::new(),
            },
        };
        returns.stir(group, Some(&[Applied { entry, body: None }]));
        let is_hurried = |did| returns.pairs[&(group, did)].due < Some(rested);
        assert_eq!([withholder, moderator].map(is_hurried), [false, true]);
    }
}
