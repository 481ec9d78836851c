//! The order of one member's pending edits to one group, whichever device signed them.
//!
//! An edit is decided after all that were [written before it](merging). Only these overtake:
//!
//! 1. A withdrawal passes anything. What it abandons or revokes waits for it, whichever came here first.
//! 2. A [guard](Rank::Guard) passes light edits that it does not name.
//! 3. [Light](Rank::Light) edits pass each other, unless one names the other, they set the same thing,
//!    or they are posts to a slow channel.
//! 4. Any edit passes a [jammed](Jam) one that it does not need.
//!
//! Guards and light edits also do not wait for the retraction of a post that they do not name. That is
//! sent ahead of them, and neither changes what the other does.
//!
//! An edit that returns after a loss stands *apart*. The host must see it early, since a
//! seal learns from it whom to wait for. So it is ordered only with the edits that set the same thing,
//! and ahead of posts if it ends someone's right to read.
//!
//! A private log has an order of its own, which is [tied](across) to its group's.
//!
//! Nothing here is stored. It all follows from the pending edits in their order and from the host's
//! answers, so it is the same after a restart.

#![expect(
    clippy::expect_used,
    clippy::indexing_slicing,
    reason = "each place in its indexes is that of a listed edit"
)]

mod across;
mod mark;
mod merging;
mod plan;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use hearth_core::page::Core;
use hearth_core::rules::Exclusion;
use hearth_core::{
    Action, Did, Edit, EditId, GroupId, Own, PublicKey, Reason, Retry, Signature, Verdict, Wait,
};

use self::across::Across;
pub(super) use self::across::Holds;
use self::mark::{Closing, Mark, Move, Rank};
use self::plan::Plan;
use super::edit::subject;

/// Rises with each edit.
type Place = u64;

/// The place of the first new edit. Those below it are for edits from before a loss.
const FIRST_NEW: Place = 1 << 62;

/// Why an edit may wait for very long, directly or through one that it needs. The worst comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Jam {
    /// For a seal to go, since it lets someone in or gives a right. Only more of its kind must follow it.
    Doubted,
    /// For a seal or a suspension to end. Only what may tighten passes it.
    Sealed,
    /// For its turn in a slow channel.
    Slow,
    /// For an edit that neither the host nor this client has.
    Missing,
}

/// Whether an edit may be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Gate {
    Open,
    /// It may, and must be freed from its `after`.
    Unchained,
    /// Not before this edit has a verdict, nor may it be given to a carrier.
    Held(EditId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Prospect {
    Sound,
    /// Its withdrawal, or its key's, is pending. The host may reject it out of turn.
    Doomed,
    /// The host will reject it.
    Void,
}

/// How an edit has come here.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// This client lacks the key that signed it.
    Other,
    Backlog,
    Live,
}

impl Origin {
    /// That of an edit which a lane seals.
    pub(crate) fn here(backlog: bool) -> Self {
        if backlog { Self::Backlog } else { Self::Live }
    }
}

struct Entry {
    id: EditId,
    mark: Mark,
    /// The subject of the key that signed it.
    signer: u64,
    /// Whether this client has that key.
    is_own: bool,
    /// Whether it was written here, and not as backlog.
    is_live: bool,
    /// If it is not this client's own, that key's signature which frees it from its `after`.
    unchaining: Option<Box<Signature>>,
    prospect: Prospect,
    /// Whether it is withdrawn itself, and not only by way of its key.
    is_taken_back: bool,
    /// How the host's last answer jams it.
    told: Option<Jam>,
    /// Whether it is sent without its `after`, whatever the plan says.
    is_cut: bool,
    /// Whether it was written before an entry that came here first and waits for it. If it waited for
    /// that in turn, neither would ever go.
    is_misplaced: bool,
    /// Whether it is a join by someone who is in the group already.
    is_needless: bool,
    is_apart: bool,
    /// Whether it has been [taken out of its turn](Order::strand), and so has yet to be saved at all.
    is_stranded: bool,
    /// Whether it is a text with a [guard](super::guards) that has failed.
    is_exposed: bool,
    // The rest is the plan's.
    gate: Gate,
    /// What the host is to keep it behind, since neither its chain nor its action does.
    behind: Vec<EditId>,
    /// Whether the barriers before it go with it, as its guards.
    is_guarded: bool,
    /// Whether it or an earlier link of its chain has either, which a carrier would drop.
    is_bound: bool,
    /// Whether it is an ordinary edit, or needs one by way of any others.
    trails: bool,
    jam: Option<Jam>,
    /// The nearest edit in its chain that others do not pass.
    ahead: Option<Place>,
    /// The start of its *strand*: a stretch of a chain that has no branch, cut or doomed link.
    strand: Place,
    ends_strand: bool,
    /// Whether an edit is held for it.
    is_awaited: bool,
    /// The newest edit whose verdict must come first for its own to be right, and that it does not name.
    tie: Option<EditId>,
}

impl Entry {
    fn is_passed(&self) -> bool {
        self.jam > Some(Jam::Sealed)
    }

    fn may_be_saved(&self) -> bool {
        !self.is_taken_back && self.prospect != Prospect::Void
    }

    /// Whether this client can free it from its `after`.
    fn can_sign(&self) -> bool {
        self.is_own || self.unchaining.is_some()
    }
}

/// What a pending withdrawal takes back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Withdrawn {
    Edit(EditId),
    Key(u64),
}

/// How a run was sent, which its answer is read by.
#[derive(Clone, Copy, Default)]
pub(super) struct Sending {
    /// How many edits had ended by then.
    pub(super) ends: u64,
    /// Whether it was unchained, or could not have been.
    pub(super) is_unchained: bool,
}

#[derive(Default)]
pub(super) struct Order {
    author: Option<Did>,
    /// Oldest first.
    entries: BTreeMap<Place, Box<Entry>>,
    places: HashMap<EditId, Place>,
    next: Place,
    withdrawals: HashMap<EditId, Withdrawn>,
    /// The abandonments and revocations among those. What they take back may be yet to come.
    vetoes: BTreeSet<(Withdrawn, EditId)>,
    slow_channels: HashSet<u64>,
    /// Whether any other may be slow too, since the view that says which are is stale.
    doubts_channels: bool,
    /// The highest id that it has held.
    newest: Option<EditId>,
    /// Whether it has held another device's edit.
    is_shared: bool,
    /// Whether an edit has come after one that was written later.
    is_unsorted: bool,
    plan: Plan,
    across: Across,
    /// Whether the plan must be made anew before it is used.
    pub(super) is_stale: bool,
    /// How many edits have ended.
    pub(super) ends: u64,
    /// How many had when the plan was made.
    planned_ends: u64,
}

impl Order {
    pub(super) fn new(author: Did, doubts_channels: bool) -> Self {
        Self {
            author: Some(author),
            doubts_channels,
            next: FIRST_NEW,
            ..Self::default()
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.vetoes.is_empty()
    }

    /// Whether an edit matters to an order that is otherwise empty.
    pub(super) fn takes(edit: &Edit) -> bool {
        Mark::of(edit, None).has_place() || matches!(edit.action, Action::Abandon { .. })
    }

    /// Takes note of a pending edit, unless it is here already.
    pub(super) fn add(&mut self, id: EditId, edit: &Edit, key: PublicKey, origin: Origin) {
        let is_own = origin != Origin::Other;
        if let Some(&place) = self.places.get(&id) {
            let entry = self.entry_mut(place);
            entry.is_own |= is_own;
            self.is_stale |= entry.jam.is_some();
            return;
        }
        if let Action::LimitChannel {
            channel,
            slow: Some(1..),
            ..
        } = edit.action
        {
            self.note_slow(subject(channel));
        }
        let withdrawn = match edit.action.own() {
            Some(Own::Retracts(post)) => (self.get(&post))
                .and_then(|it| it.mark.channel)
                .map(|_| Withdrawn::Edit(post)),
            Some(Own::Abandons(edit)) => Some(Withdrawn::Edit(edit)),
            Some(Own::Revokes(key)) => Some(Withdrawn::Key(subject(key))),
            Some(Own::Posts(..) | Own::Revises(..)) | None => None,
        };
        if let Some(withdrawn) = withdrawn {
            self.withdrawals.insert(id, withdrawn);
            self.withdraw(withdrawn, Prospect::Doomed);
            if !matches!(edit.action, Action::Retract { .. }) {
                self.vetoes.insert((withdrawn, id));
            }
        }
        let (mark, place) = (Mark::of(edit, self.author), self.next);
        if mark.has_place() {
            self.next += 1;
            self.arrive(id, is_own);
            self.insert(place, id, mark, key, origin);
        }
    }

    /// Takes note of an edit from before a loss, unless it is here already. `turn` orders it among those.
    pub(super) fn add_apart(&mut self, id: EditId, edit: &Edit, key: PublicKey, turn: u64) {
        let is_vacant = turn < FIRST_NEW && !self.entries.contains_key(&turn);
        if is_vacant && !self.places.contains_key(&id) {
            self.is_stale = true;
            self.insert(turn, id, Mark::of(edit, self.author), key, Origin::Other);
        }
    }

    fn insert(&mut self, place: Place, id: EditId, mark: Mark, key: PublicKey, origin: Origin) {
        let is_taken_back = self.veto(Withdrawn::Edit(id)).is_some();
        let is_revoked =
            mark.rank != Rank::Withdrawal && self.veto(Withdrawn::Key(subject(key))).is_some();
        self.across.add(id, &mark);
        let entry = Entry {
            id,
            mark,
            signer: subject(key),
            is_own: origin != Origin::Other,
            is_live: origin == Origin::Live,
            unchaining: None,
            prospect: match is_taken_back || is_revoked {
                true if place >= FIRST_NEW => Prospect::Doomed,
                _ => Prospect::Sound,
            },
            is_taken_back: is_taken_back && place >= FIRST_NEW,
            told: None,
            is_cut: false,
            is_misplaced: false,
            is_needless: false,
            is_apart: place < FIRST_NEW,
            is_stranded: false,
            is_exposed: false,
            gate: Gate::Open,
            behind: Vec::new(),
            is_guarded: false,
            is_bound: false,
            trails: false,
            jam: None,
            ahead: None,
            strand: place,
            ends_strand: true,
            is_awaited: false,
            tie: None,
        };
        self.entries.insert(place, Box::new(entry));
        self.places.insert(id, place);
        if !self.is_stale {
            self.settle_place(place);
        }
    }

    /// Learns from a log's core whether a post's channel is slow. A private log that is not read here may be,
    /// as that of the reports always is.
    pub(super) fn look_at(&mut self, log: GroupId, core: Option<&Core>, action: &Action) {
        let is_slow = |core: &Core, id| core.channel(id).is_some_and(|(_, it)| it.slow > 0);
        if let Action::Post { channel, .. } = action
            && core.map_or(log.is_channel(), |it| is_slow(it, channel))
        {
            self.note_slow(subject(channel));
        }
    }

    /// The group's view has become fresh, with this `core`, or else stale.
    pub(super) fn review(&mut self, core: Option<&Core>, is_stale: bool) {
        let channels = core.into_iter().flat_map(|it| &it.channels);
        let slow = channels.filter(|it| it.slow > 0);
        self.slow_channels.extend(slow.map(|it| subject(it.id)));
        (self.doubts_channels, self.is_stale) = (is_stale, true);
    }

    /// Takes the signature that frees another device's edit from its `after`.
    pub(super) fn permit(&mut self, id: EditId, unchaining: Signature) {
        if let Some(&place) = self.places.get(&id) {
            let entry = self.entry_mut(place);
            entry.unchaining = Some(Box::new(unchaining));
            self.is_stale |= entry.jam.is_some();
        }
    }

    /// A text has a guard that has failed. Only the host can be given it, so nothing new is chained to it.
    pub(super) fn expose(&mut self, id: EditId) {
        if let Some(&place) = self.places.get(&id) {
            self.entry_mut(place).is_exposed = true;
        }
    }

    /// What [`Order::permit`] was given.
    pub(super) fn unchaining(&self, id: &EditId) -> Option<Signature> {
        self.get(id)?.unchaining.as_deref().copied()
    }

    /// An edit has its verdict, or will never get one from this client.
    pub(super) fn end(&mut self, id: EditId, verdict: Option<Verdict>) {
        if verdict.is_some() {
            self.note_unknown(false);
        }
        if let Some(withdrawn) = self.withdrawals.remove(&id) {
            let prospect = match verdict {
                Some(Verdict::Rejected(it)) if it.reason == Reason::KeyRevoked => Prospect::Sound,
                Some(_) => Prospect::Void,
                None => Prospect::Sound,
            };
            self.vetoes.remove(&(withdrawn, id));
            let least = self.veto(withdrawn).map_or(prospect, |_| Prospect::Doomed);
            self.withdraw(withdrawn, prospect.max(least));
        }
        let Some(place) = self.places.remove(&id) else {
            return;
        };
        let entry = self.entries.remove(&place).expect("a listed edit");
        self.plan.remove(place, &entry.mark);
        self.across.end(&id);
        self.ends += 1;
        let is_in_turn = verdict.is_some()
            && entry.gate == Gate::Open
            && (entry.mark.after.iter().chain(&entry.behind))
                .all(|it| !self.places.contains_key(it));
        self.is_stale |= !is_in_turn || entry.is_awaited || entry.jam.is_some();
        if entry.mark.moves == Some(Move::Joins) && matches!(verdict, Some(Verdict::Saved(_))) {
            for (_, earlier) in self.entries.range_mut(..place) {
                earlier.is_needless = earlier.mark.moves == Some(Move::Joins);
                self.is_stale = true;
            }
        }
    }

    /// An edit names one that the host does not have. It may not be sent again to be told so.
    pub(super) fn lacks(&mut self, id: EditId) {
        if let Some(&place) = self.places.get(&id) {
            self.is_stale |= self.entry_mut(place).told.replace(Jam::Missing) != Some(Jam::Missing);
        }
    }

    /// An edit is still pending, and nothing more is to wait for it. But no text may pass a change to private.
    pub(super) fn strand(&mut self, id: EditId) {
        if self.get(&id).and_then(|it| it.mark.closing) != Some(Closing::Private) {
            return self.end(id, None);
        }
        let entry = self.entry_mut(self.places[&id]);
        (entry.is_apart, entry.is_stranded) = (true, true);
        self.is_stale = true;
    }

    /// Takes the host's word that an edit has no verdict for now. `has_lost` is whether the host
    /// is known to have lost data.
    pub(super) fn hear(&mut self, id: EditId, retry: Retry, sent: Sending, has_lost: bool) {
        self.merge();
        if retry.why == Wait::UnknownGroup {
            self.note_unknown(true);
        }
        let Some(&place) = self.places.get(&id) else {
            return;
        };
        let Entry { mark, gate, .. } = *self.entries[&place];
        let can_sign = self.entries[&place].can_sign();
        let told = match (retry.why, retry.edit) {
            (Wait::SlowMode, _) => {
                mark.channel.into_iter().for_each(|it| self.note_slow(it));
                Some(Jam::Slow)
            }
            // It passes the seal once others have reported, so it must keep ahead of what does not.
            _ if retry.is_doubted() => None,
            (Wait::Sealed, _) if mark.may_open => Some(Jam::Doubted),
            (Wait::Sealed | Wait::Unvouched | Wait::Suspended, _) => Some(Jam::Sealed),
            (Wait::Waiting, Some(awaited)) => match self.places.get(&awaited) {
                Some(&later) if later > place => {
                    for (_, entry) in self.entries.range_mut(place + 1..=later) {
                        let is_news = entry.id <= awaited && !entry.is_misplaced;
                        entry.is_misplaced |= is_news;
                        self.is_stale |= is_news;
                    }
                    None
                }
                Some(_) => {
                    self.is_stale |= gate == Gate::Unchained && !sent.is_unchained;
                    None
                }
                // It may wait for one that has just ended. The next answer will tell.
                None if sent.ends != self.ends => return,
                None if mark.names.contains(&Some(awaited)) || !can_sign => Some(Jam::Missing),
                // Its `after` was refused, or rejected ahead of its turn. After a loss it may be on its
                // way back, and be a join.
                None if has_lost => None,
                None => return self.cut(id),
            },
            _ => return,
        };
        self.is_stale |= std::mem::replace(&mut self.entry_mut(place).told, told) != told;
    }

    /// An edit is sent without its `after` from now on, so that nothing may rest on that.
    pub(super) fn cut(&mut self, id: EditId) {
        if let Some(&place) = self.places.get(&id) {
            self.is_stale |= !std::mem::replace(&mut self.entry_mut(place).is_cut, true);
        }
    }

    /// The author of a join is in the group already, so their later edits do not need it.
    pub(super) fn waive(&mut self, join: EditId) {
        if let Some(&place) = self.places.get(&join) {
            let entry = self.entry_mut(place);
            let is_news = entry.mark.moves == Some(Move::Joins) && !entry.is_needless;
            entry.is_needless |= is_news;
            self.is_stale |= is_news;
        }
    }

    /// The group's seal has ended.
    pub(super) fn unseal(&mut self) {
        for entry in self.entries.values_mut() {
            self.is_stale |= entry.told.take_if(|it| *it <= Jam::Sealed).is_some();
        }
    }

    /// Makes the plan anew.
    pub(super) fn replan(&mut self) {
        self.merge();
        (self.plan, self.is_stale) = (Plan::default(), false);
        self.planned_ends = self.ends;
        for place in Vec::from_iter(self.entries.keys().copied()) {
            self.entry_mut(place).is_awaited = false;
            self.settle_place(place);
        }
    }

    /// Whether an edit may be sent, if it is here.
    pub(super) fn gate(&self, id: &EditId) -> Option<Gate> {
        self.get(id).map(|it| it.gate)
    }

    /// The posts and revisions that are held for an edit.
    pub(super) fn texts_behind(&self, id: EditId) -> Vec<EditId> {
        let texts = self.entries.values().filter(|it| it.mark.has_body);
        let held = texts.filter(|it| it.gate == Gate::Held(id));
        held.map(|it| it.id).collect()
    }

    /// The pending edits that the host is to keep this one behind.
    pub(super) fn behind(&self, id: &EditId) -> impl Iterator<Item = EditId> {
        let all = self.get(id).into_iter().flat_map(|it| &it.behind);
        all.copied().filter(|it| self.places.contains_key(it))
    }

    /// The pending edits that guard a text.
    pub(super) fn guards(&self, id: &EditId) -> impl Iterator<Item = EditId> {
        let place = self.places.get(id).filter(|it| self.entries[it].is_guarded);
        let barriers = place
            .into_iter()
            .flat_map(|it| self.plan.barriers.range(..it));
        barriers.map(|it| self.entries[it].id)
    }

    /// Whether an edit is moderation that cannot be decided before some ordinary edit is.
    pub(super) fn trails(&self, id: &EditId) -> bool {
        self.get(id)
            .is_some_and(|it| it.trails && it.mark.is_urgent)
    }

    /// Calls for a new plan if an edit's conditions may have been met since the last.
    pub(super) fn doubt_binding(&mut self, id: &EditId) {
        self.is_stale |=
            self.ends != self.planned_ends && self.get(id).is_some_and(|it| it.is_bound);
    }

    /// Whether an edit is here, and would keep its order in a carrier's hands.
    pub(super) fn may_entrust(&self, id: &EditId) -> bool {
        (self.get(id)).is_some_and(|it| !matches!(it.gate, Gate::Held(_)) && !it.is_bound)
    }

    /// An earlier edit here that this one follows or names.
    pub(super) fn needed_by(&self, id: &EditId) -> Option<EditId> {
        let Mark { after, names, .. } = self.get(id)?.mark;
        let mut needed = after.into_iter().chain(names.into_iter().flatten());
        needed.find(|it| self.comes_before(it, id))
    }

    /// Whether both edits are here, and in this order.
    pub(super) fn comes_before(&self, earlier: &EditId, later: &EditId) -> bool {
        (self.places.get(later)).is_some_and(|it| self.before(*it, earlier).is_some())
    }

    /// Whether an edit is here, and is not jammed.
    pub(super) fn is_moving(&self, id: &EditId) -> bool {
        self.get(id).is_some_and(|it| it.jam.is_none())
    }

    /// Whether a new light edit may be chained to this one.
    pub(super) fn may_follow(&self, id: &EditId) -> bool {
        self.get(id).is_some_and(|it| {
            !it.is_passed()
                && it.jam != Some(Jam::Doubted)
                && it.prospect == Prospect::Sound
                && !it.is_exposed
        })
    }

    /// Whether an edit is here, is not from before a loss, and with this verdict fails to shut someone
    /// out. Nothing has waited for a ban or removal that is abandoned, so nothing rests on that.
    pub(super) fn fails(&self, id: &EditId, verdict: Verdict) -> bool {
        let (Verdict::Rejected(why), Some(entry)) = (verdict, self.get(id)) else {
            return false;
        };
        (entry.mark.closing).is_some_and(|it| it == Closing::Private || !entry.is_taken_back)
            && (self.places[id] >= FIRST_NEW || entry.is_stranded)
            && Exclusion::fails_by(why, entry.mark.is_resend)
    }

    /// The posts and revisions that were written after an edit that is here.
    pub(super) fn texts_after(&mut self, id: &EditId) -> Vec<EditId> {
        self.merge();
        let later = self.entries.range(self.places[id]..).map(|it| it.1);
        let texts = later.filter(|it| it.mark.has_body && it.may_be_saved());
        texts.map(|it| it.id).collect()
    }

    /// Adds to `edits` the new ones that name any of them, directly or through each other.
    pub(super) fn add_dependents(&mut self, edits: &mut BTreeSet<EditId>) {
        self.merge();
        for (_, it) in self.entries.range(FIRST_NEW..) {
            let names_one = it.mark.names.iter().flatten().any(|id| edits.contains(id));
            edits.extend((names_one && it.may_be_saved()).then_some(it.id));
        }
    }

    /// This device's newest text, but for those that it knows to be behind a failure. If that waits for long, one
    /// that is chained to it is sent unchained, and still shows the host what its device had not heard.
    pub(super) fn last_own_text(&self) -> Option<EditId> {
        let mut newest_first = self.entries.range(FIRST_NEW..).rev().map(|it| it.1);
        let text = newest_first.find(|it| it.is_own && it.mark.has_body && !it.is_exposed);
        text.map(|it| it.id)
    }

    /// `best` if its chain passes through the edit that is `needed`, and otherwise that edit.
    pub(super) fn chain_through(
        &self,
        needed: Option<EditId>,
        best: Option<EditId>,
    ) -> Option<EditId> {
        let mut chain = std::iter::successors(best, |id| self.get(id)?.mark.after);
        match needed {
            Some(needed) if !chain.any(|it| it == needed) => Some(needed),
            _ => best,
        }
    }

    /// What a new edit would need.
    pub(super) fn needs_of(&self, edit: &Edit) -> Needs<'_> {
        let mark = Mark::of(edit, self.author);
        let mut places = self.needs(self.next, &mark, None).0;
        let link = mark.after.filter(|_| mark.has_body);
        places.extend(link.and_then(|it| self.before(self.next, &it)));
        Needs {
            order: self,
            rank: mark.rank,
            places,
            doubted: self.doubted_post(&mark),
        }
    }

    /// A pending abandonment of this edit, or revocation of this key.
    fn veto(&self, of: Withdrawn) -> Option<EditId> {
        let next = self.vetoes.range((of, EditId([0; 28]))..).next();
        next.filter(|it| it.0 == of).map(|it| it.1)
    }

    /// The one whose verdict an edit waits for. A founding waits for none, since without it the group
    /// could decide none, and a report founds its log if there is none.
    /// What returns after a loss was saved before its key was revoked.
    fn veto_on(&self, entry: &Entry) -> Option<EditId> {
        if entry.mark.moves == Some(Move::Founds) || entry.mark.is_report && self.across.is_unknown
        {
            return None;
        }
        let heeds_key = entry.mark.rank != Rank::Withdrawal && !entry.is_apart;
        let revocation = || {
            self.veto(Withdrawn::Key(entry.signer))
                .filter(|_| heeds_key)
        };
        self.veto(Withdrawn::Edit(entry.id)).or_else(revocation)
    }

    fn get(&self, id: &EditId) -> Option<&Entry> {
        Some(&self.entries[self.places.get(id)?])
    }

    /// Where an edit is, if that is before `place`.
    fn before(&self, place: Place, id: &EditId) -> Option<Place> {
        self.places.get(id).copied().filter(|it| *it < place)
    }

    fn entry_mut(&mut self, place: Place) -> &mut Entry {
        self.entries.get_mut(&place).expect("a listed edit")
    }

    fn note_unknown(&mut self, is_unknown: bool) {
        self.is_stale |= std::mem::replace(&mut self.across.is_unknown, is_unknown) != is_unknown;
    }

    fn note_slow(&mut self, channel: u64) {
        self.is_stale |= self.slow_channels.insert(channel) && !self.entries.is_empty();
    }

    fn withdraw(&mut self, withdrawn: Withdrawn, prospect: Prospect) {
        let places = match withdrawn {
            Withdrawn::Edit(id) => Vec::from_iter(self.places.get(&id).copied()),
            Withdrawn::Key(key) => {
                let signed = self.entries.iter().filter(|(_, it)| it.signer == key);
                signed.map(|(place, _)| *place).collect()
            }
        };
        for place in places {
            let entry = self.entry_mut(place);
            if entry.prospect != Prospect::Void {
                entry.prospect = prospect;
            }
            if let Withdrawn::Edit(_) = withdrawn {
                entry.is_taken_back = entry.prospect != Prospect::Sound;
            }
            self.is_stale = true;
        }
    }
}

/// The pending edits that a new one must follow.
pub(super) struct Needs<'a> {
    order: &'a Order,
    rank: Rank,
    places: Vec<Place>,
    /// One that it waits for only until the group's view is fresh.
    doubted: Option<Place>,
}

impl Needs<'_> {
    pub(super) fn is_light(&self) -> bool {
        self.rank == Rank::Light
    }

    /// Whether it passes nothing.
    pub(super) fn is_firm(&self) -> bool {
        self.rank == Rank::Firm
    }

    /// All that it waits for now.
    pub(super) fn ids(&self) -> HashSet<EditId> {
        let places = self.places.iter().chain(&self.doubted);
        places.map(|it| self.order.entries[it].id).collect()
    }

    /// The light ones among them.
    pub(super) fn light_ids(&self) -> HashSet<EditId> {
        let entries = self.places.iter().map(|it| &self.order.entries[it]);
        let light = entries.filter(|it| it.mark.rank == Rank::Light);
        light.map(|it| it.id).collect()
    }

    /// The best `after`: the end of the chain that the edit continues, unless the newest of these
    /// comes after that anyway.
    pub(super) fn after(&self, tail: Option<EditId>) -> Option<EditId> {
        let (order, newest) = (self.order, self.places.iter().copied().max());
        let tail = tail.and_then(|id| order.places.get(&id).copied());
        let is_covered = |tail: &Place| {
            newest.is_some_and(|it| {
                order.leads_to(*tail, it)
                    || *tail < it && order.entries[&it].mark.rank == Rank::Firm
            })
        };
        let best = tail.filter(|it| !is_covered(it)).or(newest);
        best.map(|it| order.entries[&it].id)
    }
}
