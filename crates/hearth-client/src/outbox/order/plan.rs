//! What each pending edit must wait for, worked out in one pass from the oldest to the newest.
//!
//! The host enforces an edit's `after` and the edits that it names. Whatever else the edit needs goes
//! with it as a [condition](hearth_core::Conditions). It is held back here only for a need that may
//! take long. So when an edit gets its verdict, all that it needed has one
//! too, and a later edit that needs it need not look at those. The edits that are not yet *covered*
//! in that way are the [`Front`]. An edit that is jammed or doomed covers nothing.

use std::collections::BTreeSet;

use foldhash::HashMap;
use hearth_core::{EditId, limits};

use super::mark::{Mark, Move, Rank, retraction_of};
use super::{Entry, FIRST_NEW, Gate, Jam, Order, Place, Prospect};
use crate::outbox::FAILED_GUARDS;

/// The most edits that one edit is sent behind. It is held back while there are more.
const BEHIND: usize = 64;
/// The same for a text's pending guards.
const GUARDS: usize = limits::RUN_GUARDS - FAILED_GUARDS;

/// What an edit must wait for, beyond its chain and the edits that it names.
#[derive(Default)]
struct Unmet {
    /// What the host can be asked to wait for.
    behind: Vec<Place>,
    /// Whether that also goes for the barriers.
    is_guarded: bool,
    /// What it is held back for instead.
    held_for: Option<Place>,
}

/// The edits that no later one covers.
#[derive(Default)]
struct Front {
    /// Those that every edit follows.
    firm: BTreeSet<Place>,
    /// Those that guards and light edits pass.
    light: BTreeSet<Place>,
}

/// What the pass has found in the edits so far.
#[derive(Default)]
pub(super) struct Plan {
    /// Of the edits that are on their way.
    open: Front,
    /// Of those that wait for a seal to go.
    doubted: Front,
    /// Of those that wait for it to end.
    sealed: Front,
    /// The newest edit that sets each switch.
    switches: HashMap<u64, Place>,
    /// The newest post to each channel, of those that will be saved in their turn.
    posts: HashMap<u64, Place>,
    pub(super) barriers: BTreeSet<Place>,
    /// The newest barrier that is jammed.
    wall: Option<Place>,
    /// The newest edit that waits for a seal to go, and may free a name.
    freeing: Option<Place>,
    moves: BTreeSet<Place>,
    /// The jammed joins of someone who is in already. They would count again after a leaving.
    idle_joins: BTreeSet<Place>,
    /// All that slow mode holds up.
    slowed: BTreeSet<Place>,
}

impl Plan {
    /// Forgets an edit that has ended.
    pub(super) fn remove(&mut self, place: Place, mark: &Mark) {
        for set in [
            &mut self.open.firm,
            &mut self.open.light,
            &mut self.doubted.firm,
            &mut self.doubted.light,
            &mut self.sealed.firm,
            &mut self.sealed.light,
            &mut self.barriers,
            &mut self.moves,
            &mut self.idle_joins,
            &mut self.slowed,
        ] {
            set.remove(&place);
        }
        let forget = |map: &mut HashMap<u64, Place>, key: Option<u64>| {
            key.filter(|key| map.get(key) == Some(&place))
                .map(|key| map.remove(&key));
        };
        forget(&mut self.switches, mark.switch);
        forget(&mut self.switches, mark.pin);
        forget(&mut self.posts, mark.channel);
        self.wall.take_if(|it| *it == place);
        self.freeing.take_if(|it| *it == place);
    }

    fn add(&mut self, place: Place, entry: &Entry, follows: Option<Place>, covers: bool) {
        let (mark, jam) = (&entry.mark, entry.jam);
        let is_passed = jam > Some(Jam::Sealed);
        // A returning pin whose post is lost holds up that post's pins, and not the whole list.
        let frees_list = entry.is_apart && is_passed && mark.pin.is_some();
        let switches = [mark.switch.filter(|_| !frees_list), mark.pin];
        (self.switches).extend(switches.into_iter().flatten().map(|it| (it, place)));
        self.barriers.extend(mark.is_barrier.then_some(place));
        if entry.is_apart {
            return;
        }
        if jam <= Some(Jam::Slow) {
            self.posts.extend(mark.channel.map(|it| (it, place)));
        }
        self.wall = (mark.is_barrier && is_passed)
            .then_some(place)
            .or(self.wall);
        if mark.changes_names && jam == Some(Jam::Doubted) {
            self.freeing = Some(place);
        }
        if entry.is_needless && is_passed {
            self.idle_joins.insert(place);
        } else if mark.moves.is_some() {
            self.moves.insert(place);
        }
        self.slowed
            .extend((jam == Some(Jam::Slow)).then_some(place));
        let front = match jam {
            None => &mut self.open,
            Some(Jam::Doubted) => &mut self.doubted,
            Some(Jam::Sealed) => &mut self.sealed,
            Some(_) => return,
        };
        match mark.rank {
            _ if !covers => {}
            Rank::Withdrawal => {}
            Rank::Guard => front.firm.clear(),
            Rank::Light => drop(follows.map(|it| front.light.remove(&it))),
            Rank::Firm => *front = Front::default(),
        }
        match mark.rank {
            Rank::Light => front.light.insert(place),
            Rank::Withdrawal if !mark.is_barrier => front.light.insert(place),
            _ => front.firm.insert(place),
        };
    }
}

impl Order {
    /// The pending edits before `place` that an edit there needs even if they are jammed.
    fn ties(&self, place: Place, mark: &Mark) -> Vec<Place> {
        let plan = &self.plan;
        let named = mark.names.iter().flatten();
        let mut ties = Vec::from_iter(named.clone().filter_map(|id| self.before(place, id)));
        ties.extend(named.filter_map(|id| plan.switches.get(&retraction_of(id))));
        let switches = [mark.switch, mark.pin].into_iter().flatten();
        ties.extend(switches.filter_map(|it| plan.switches.get(&it)));
        let slow = mark.channel.filter(|it| self.slow_channels.contains(it));
        ties.extend(slow.and_then(|it| plan.posts.get(&it)));
        ties.extend(plan.wall);
        ties.extend(plan.freeing.filter(|_| mark.changes_names));
        // Another try at joining is no use behind one whose invite is missing.
        let is_in_vain =
            |it: &Entry| it.mark.moves == Some(Move::Joins) && it.jam > Some(Jam::Slow);
        let is_retried = |it| mark.moves == Some(Move::Joins) && is_in_vain(&self.entries[it]);
        ties.extend(plan.moves.iter().rev().find(|it| !is_retried(it)));
        if mark.moves == Some(Move::Departs) {
            ties.extend(plan.slowed.union(&plan.idle_joins));
        }
        ties
    }

    /// All that an edit at `place` needs and that nothing else among those covers, and how far that
    /// jams it. `told` is how the host has said that it is jammed itself.
    pub(super) fn needs(
        &self,
        place: Place,
        mark: &Mark,
        told: Option<Jam>,
    ) -> (Vec<Place>, Option<Jam>) {
        if mark.rank == Rank::Withdrawal {
            return (Vec::new(), None);
        }
        let mut needs = self.ties(place, mark);
        let jams = needs.iter().map(|it| self.entries[it].jam);
        let mut jam = jams.max().flatten().max(told);
        let plan = &self.plan;
        for (front, may_pass) in [
            (&plan.open, false),
            (&plan.sealed, mark.may_pass_seal),
            (&plan.doubted, mark.may_pass_ended_seal),
        ] {
            if may_pass && jam.is_none() {
                continue;
            }
            let light = (mark.rank == Rank::Firm).then_some(&front.light);
            for &need in front.firm.iter().chain(light.into_iter().flatten()) {
                needs.push(need);
                jam = jam.max(self.entries[&need].jam);
            }
        }
        // What follows one of these needs it, so must not be tried ahead of it.
        if jam == Some(Jam::Doubted) && (mark.is_barrier || mark.moves.is_some()) {
            jam = Some(Jam::Sealed);
        }
        (needs, jam)
    }

    /// The last post to a post's channel, which it needs if slow mode has begun since the view was fresh.
    pub(super) fn doubted_post(&self, mark: &Mark) -> Option<Place> {
        let channel = mark.channel.filter(|_| self.doubts_channels)?;
        let last = self.plan.posts.get(&channel).copied();
        last.filter(|it| self.entries[it].jam.is_none() && !self.entries[it].is_exposed)
    }

    /// Whether the host decides `earlier` before `later`, by the chain of their `after`s.
    pub(super) fn leads_to(&self, earlier: Place, later: Place) -> bool {
        earlier <= later && self.entries[&earlier].strand == self.entries[&later].strand
    }

    /// The [`tie`](Entry::tie) of an edit at `place`, and the ties that only a link keeps it behind.
    ///
    /// Another device may unchain a link unseen. So the edit waits for such a tie by name.
    fn moorings(
        &self,
        place: Place,
        mark: &Mark,
        needs: &[Place],
        follows: Option<Place>,
    ) -> (Option<EditId>, Vec<Place>) {
        let departs = mark.moves == Some(Move::Departs);
        let mut ties = match departs {
            true => needs.to_vec(),
            false => self.ties(place, mark),
        };
        ties.retain(|it| !self.is_named(mark, *it));
        let anchors = ties.iter().filter_map(|&tie| {
            let entry = &self.entries[&tie];
            match Some(tie) == follows {
                true if departs && entry.is_bound => Some(tie),
                true if departs => self.before(tie, &entry.mark.after?),
                true => self.before(tie, &entry.tie?),
                false => Some(tie),
            }
        });
        let tie = ties.iter().max().map(|it| self.entries[it].id);
        (tie, anchors.collect())
    }

    /// Says who is to keep an edit `behind` these others, and behind the barriers if it is a text.
    fn unmet(&self, entry: &Entry, mut behind: Vec<Place>) -> Unmet {
        // Whether a leaving must wait for a slow post shows only in the host's answer to that post.
        let waits_here =
            entry.is_apart || entry.is_misplaced || entry.mark.moves == Some(Move::Departs);
        let holds = |place: &Place| {
            let it = &self.entries[place];
            waits_here || it.is_apart || it.jam.is_some() || matches!(it.gate, Gate::Held(_))
        };
        behind.sort_unstable();
        behind.dedup();
        let is_text = entry.mark.has_body && entry.prospect != Prospect::Void;
        let barriers = self.plan.barriers.iter().copied().take_while(|_| is_text);
        let mut barriers =
            barriers.filter(|it| !entry.is_misplaced || self.entries[it].id < entry.id);
        let held_for = (behind.iter().copied().rfind(holds))
            .or_else(|| barriers.clone().take(GUARDS).find(holds))
            .or_else(|| barriers.clone().nth(GUARDS))
            .or_else(|| behind.iter().copied().nth_back(BEHIND));
        match held_for {
            Some(_) => Unmet {
                held_for,
                ..Unmet::default()
            },
            None => Unmet {
                behind,
                is_guarded: barriers.next().is_some(),
                held_for,
            },
        }
    }

    /// Whether the host keeps an edit behind the one at `earlier` with no chain.
    fn is_named(&self, mark: &Mark, earlier: Place) -> bool {
        let earlier = &self.entries[&earlier];
        mark.names.contains(&Some(earlier.id)) || earlier.mark.moves == Some(Move::Founds)
    }

    /// Works out what holds up the edit at `place`, which is the first that the plan has not seen.
    pub(super) fn settle_place(&mut self, place: Place) {
        let entry = &self.entries[&place];
        let (mark, prospect) = (entry.mark, entry.prospect);
        let is_free = entry.is_misplaced || entry.is_apart || prospect == Prospect::Void;
        let (mut needs, mut jam) = match is_free {
            true if entry.is_misplaced => (Vec::new(), entry.told),
            true if entry.is_apart => {
                let switches = [mark.switch, mark.pin].into_iter().flatten();
                let earlier = switches.filter_map(|it| self.plan.switches.get(&it));
                let earlier = Vec::from_iter(earlier.copied());
                let mut jams = earlier.iter().filter_map(|it| self.entries[it].jam);
                let jam = jams.find(|it| *it == Jam::Missing).max(entry.told);
                (earlier, jam)
            }
            // The host rejects a retracted post only in its turn, which a seal puts off.
            true => (Vec::new(), entry.told.filter(|it| *it <= Jam::Sealed)),
            false => self.needs(place, &mark, entry.told),
        };

        // Its `after` is only a means, and is cut if it waits for something that this edit need not.
        let mut after = mark.after.and_then(|id| self.before(place, &id));
        let before = after.map(|it| &self.entries[&it]);
        let ahead = before.and_then(|it| if it.is_passed() { it.ahead } else { after });
        let drag = before.and_then(|it| it.jam);
        let passes = match drag {
            None => false,
            Some(Jam::Doubted) => mark.may_pass_ended_seal && jam.is_none(),
            Some(Jam::Sealed) => mark.may_pass_seal && jam.is_none(),
            Some(_) => true,
        };
        let is_needless = passes && after.is_some_and(|it| !needs.contains(&it));
        let is_cut = entry.is_cut || is_needless && entry.can_sign();
        if is_cut {
            // It may have ended since the plan was made.
            let is_moving = |it: &Place| self.entries.get(it).is_some_and(|it| it.jam.is_none());
            needs.extend(ahead.filter(is_moving));
            after = None;
        } else if drag.is_some_and(|it| it <= Jam::Sealed) && jam.is_none() && !is_free {
            (needs, jam) = self.needs(place, &mark, drag);
        } else {
            jam = jam.max(drag);
        }

        let follows = after.filter(|it| self.entries[it].prospect == Prospect::Sound);
        let is_enforced = |need: Place| {
            follows.is_some_and(|it| self.leads_to(need, it)) || self.is_named(&mark, need)
        };
        let mut behind = Vec::from_iter(needs.iter().copied().filter(|it| !is_enforced(*it)));
        // A device that has not heard of its withdrawal may count on it to keep its turn.
        if prospect == Prospect::Void && !(entry.is_apart || entry.is_misplaced) {
            let is_on_its_way =
                |it: &Entry| it.jam.is_none() && !it.is_apart && !matches!(it.gate, Gate::Held(_));
            let usual = self.needs(place, &mark, None).0.into_iter();
            behind.extend(usual.filter(|it| !is_enforced(*it) && is_on_its_way(&self.entries[it])));
        }
        let (tie, anchors) = match is_free || needs.is_empty() {
            true => (None, Vec::new()),
            false => self.moorings(place, &mark, &needs, follows),
        };
        behind.extend(anchors);
        // Each hold costs a round trip and a new plan, so there is one only where a live post waits for backlog.
        let doubted = (self.doubted_post(&mark)).filter(|it| !is_free && !is_enforced(*it));
        let far = doubted.filter(|it| entry.is_live && !self.entries[it].is_live);
        behind.extend(doubted.filter(|_| far.is_none()));
        let unmet = self.unmet(entry, behind);
        let held_for = unmet.held_for.or(far);
        let link = after.filter(|_| !is_free).map(|it| &self.entries[&it]);
        let held_link = link.filter(|it| matches!(it.gate, Gate::Held(_)));
        let need = held_for.map(|it| &self.entries[&it]).or(held_link);
        let need = need.map(|it| it.id).or_else(|| self.veto_on(entry));
        let gate = match need.or_else(|| self.across.hold_on(entry)) {
            Some(need) => Gate::Held(need),
            None if is_cut => Gate::Unchained,
            None => Gate::Open,
        };
        let behind = Vec::from_iter(unmet.behind.iter().map(|it| self.entries[it].id));
        let is_bound = !behind.is_empty() || unmet.is_guarded || link.is_some_and(|it| it.is_bound);
        let trails = !mark.is_urgent || needs.iter().any(|it| self.entries[it].trails);

        if let Some(need) = held_for {
            self.entry_mut(need).is_awaited = true;
        }
        let strand = follows
            .filter(|_| prospect == Prospect::Sound)
            .and_then(|it| {
                let before = self.entry_mut(it);
                std::mem::take(&mut before.ends_strand).then_some(before.strand)
            });
        let entry = self.entries.get_mut(&place).expect("a listed edit");
        (entry.gate, entry.jam, entry.ahead) = (gate, jam, ahead);
        (entry.tie, entry.behind, entry.trails) = (tie, behind, trails);
        (entry.is_guarded, entry.is_bound) = (unmet.is_guarded, is_bound);
        (entry.strand, entry.ends_strand) = (strand.unwrap_or(place), true);
        if prospect == Prospect::Sound {
            self.plan.add(place, entry, follows, !entry.is_misplaced);
        } else if mark.closing.is_some() && !entry.is_taken_back && place >= FIRST_NEW {
            // To revoke its device is not to let anyone back in, so texts still wait for its verdict.
            self.plan.barriers.insert(place);
        }
    }
}
