//! The last edits that set one thing, and the value that follows from them.

use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::{Past, Ranking, Stamp, Value};
use crate::rules::returning::trail::{Order, Subject, Trail};
use crate::rules::{Ledger, Memo};
use crate::{Earlier, EditId, Profile, Seq};

/// How many edits of each epoch an attestation names for one thing.
const NAMED: usize = 8;
/// How many replaced edits of each epoch are kept. One counts again if those after it prove to be older.
const KEPT: usize = 16;
/// The most that are kept in all.
const MOST: usize = 64;

/// Names the [`Setters`] of a thing.
#[derive(Serialize)]
pub(super) struct SettersOf<'a>(pub(super) &'a Subject);

impl Memo for SettersOf<'_> {
    const KIND: &'static str = "setters";
    type Value = Setters;
}

/// The last edits that set one thing, as they are stored.
#[derive(Serialize_tuple, Deserialize_tuple)]
pub(super) struct Setters {
    in_force: Option<EditId>,
    rows: Vec<(EditId, Value, Kind)>,
}

/// How an edit came to count.
#[derive(Clone, Serialize, Deserialize)]
enum Kind {
    Saved,
    /// It stands for whatever earlier rules left in force.
    Inherited(Box<Past>),
    /// It is a lost closing that a new edit had met by this entry. Should that edit be lifted by another
    /// lost one, the closing still holds. Its own id may be only claimed, so it replaces nothing.
    Met(Seq),
}

struct Setter {
    stamp: Stamp,
    value: Value,
    kind: Kind,
}

/// The last edits that set one thing, oldest first.
pub(in crate::rules::returning) struct Contest {
    pub(super) subject: Subject,
    /// The one that prevailed when the pages were last brought into line.
    in_force: Option<EditId>,
    setters: Vec<Setter>,
    /// Whether these are [hand-overs](super::heirs), of which the oldest proved one prevails until its heir makes another.
    pub(super) prefers_oldest: bool,
}

impl Contest {
    /// Whether any edit has set `subject` under these rules.
    pub(in crate::rules::returning) fn has_begun<L: Ledger>(
        ledger: &mut L,
        subject: &Subject,
    ) -> Result<bool, L::Error> {
        Ok(ledger.memo(SettersOf(subject).key())?.is_some())
    }

    fn in_the_log(&self) -> impl Iterator<Item = &Setter> {
        (self.setters.iter()).filter(|it| !matches!(it.kind, Kind::Met(_)))
    }

    /// Whether one of these edits came after another. A place that may be forged loosens nothing.
    pub(in crate::rules::returning) fn replaces(&self, edit: &Stamp) -> bool {
        let may_loosen = |later: &Setter| {
            let own = self.setters.iter().find(|it| it.stamp.id == edit.id);
            own.is_none_or(|it| it.value.is_stricter(&later.value))
        };
        self.in_the_log().any(|it| {
            !matches!(it.value, Value::Private(_))
                && it.stamp.follows(edit)
                && !(it.stamp.may_feign_following(edit) && may_loosen(it))
        })
    }

    /// Whether another edit came after every one of these.
    pub(super) fn all_precede(&self, edit: &Stamp) -> bool {
        self.in_the_log().all(|it| edit.follows(&it.stamp))
    }

    fn unreplaced(&self) -> Vec<&Setter> {
        Vec::from_iter(self.setters.iter().filter(|it| !self.replaces(&it.stamp)))
    }

    /// The edit that prevails, and its value.
    pub(in crate::rules::returning) fn winner(&self) -> Option<(&Stamp, &Value)> {
        let all = self.unreplaced();
        let is_strictest =
            |it: &&&Setter| !all.iter().any(|other| other.value.is_stricter(&it.value));
        (self.line_of_heirs().last())
            .or_else(|| (all.iter().rfind(is_strictest)).map(|it| (&it.stamp, &it.value)))
    }

    /// The oldest proved hand-over that is not replaced, and then each by which the last heir passed the group on.
    pub(super) fn line_of_heirs(&self) -> impl Iterator<Item = (&Stamp, &Value)> {
        let is_first = |it: &Setter| it.stamp.is_proved() && !self.replaces(&it.stamp);
        let mut rest = (self.setters.iter()).filter(|_| self.prefers_oldest);
        std::iter::successors(rest.find(|it| is_first(it)), move |last| {
            rest.find(|it| it.stamp.past.author.map(Value::Owner).as_ref() == Some(&last.value))
        })
        .map(|it| (&it.stamp, &it.value))
    }

    /// The same, unless the pages were last brought into line with that very edit.
    pub(super) fn new_winner(&self) -> Option<(&Stamp, &Value)> {
        self.winner().filter(|it| Some(it.0.id) != self.in_force)
    }

    /// The lost edits that are known to have come after another.
    pub(super) fn lost_since(&self, edit: &Stamp) -> impl Iterator<Item = (&Stamp, &Value)> {
        let all = self.in_the_log().map(|it| (&it.stamp, &it.value));
        all.filter(move |(it, _)| it.was_lost() && it.follows(edit))
    }

    /// What the thing was last set to, up to an edit's place.
    pub(super) fn value_at(&self, edit: &Stamp) -> Option<&Value> {
        let earlier = self.in_the_log().filter(|it| it.stamp.place <= edit.place);
        earlier.last().map(|it| &it.value)
    }

    /// The first value that is remembered.
    pub(super) fn oldest(&self) -> Option<&Value> {
        self.in_the_log().next().map(|it| &it.value)
    }

    /// The newest edit that pinned or moved a post.
    pub(super) fn last_pinning(&self) -> Option<EditId> {
        let pinning = (self.setters.iter()).rfind(|it| matches!(it.value, Value::Pinned(..)));
        pinning.map(|it| it.stamp.id)
    }

    /// The newest profile, but no more public or open than any that is not replaced.
    pub(super) fn profile(&self, present: &Profile) -> Profile {
        let all = self.unreplaced();
        let newest = all.iter().rev().find_map(|it| match &it.value {
            Value::Profile(profile) => Some(profile),
            _ => None,
        });
        let mut profile = newest.unwrap_or(present).clone();
        for (public, open) in all.iter().filter_map(|it| it.value.openness()) {
            profile.public &= public;
            profile.open &= open;
        }
        profile
    }

    /// How an edit that rests on this thing stands to those that have set it.
    pub(in crate::rules::returning) fn order_of(&self, edit: &Stamp) -> Order {
        if self.replaces(edit) {
            Order::Before
        } else if self.unreplaced().iter().all(|it| edit.follows(&it.stamp)) {
            Order::After
        } else {
            Order::Beside
        }
    }

    /// The edits that are not known to have come before another, with their values.
    pub(super) fn not_before(&self, edit: &Stamp) -> impl Iterator<Item = (&Stamp, &Value)> {
        let followed = Vec::from_iter(self.in_the_log().filter(|it| edit.follows(&it.stamp)));
        let is_before = move |it: &Stamp| {
            edit.follows(it) || followed.iter().any(|other| other.stamp.follows(it))
        };
        let rest = self.setters.iter().filter(move |it| !is_before(&it.stamp));
        rest.map(|it| (&it.stamp, &it.value))
    }

    /// Whether a new edit after the entry `after` is not replaced, and is no looser than `value`.
    pub(in crate::rules::returning) fn has_new(&self, value: &Value, after: Seq) -> bool {
        self.in_the_log().any(|it| {
            let is_new = !it.stamp.was_lost() && it.stamp.past.seq > after;
            is_new && !value.is_stricter(&it.value) && !self.replaces(&it.stamp)
        })
    }

    /// What the attestation of a new edit is to name: the last few of each epoch, newest first.
    pub(super) fn names(&self) -> Vec<Earlier> {
        let saved = (self.setters.iter().rev()).filter(|it| matches!(it.kind, Kind::Saved));
        let saved = Vec::from_iter(saved.map(|it| Earlier::at(it.stamp.id, it.stamp.place)));
        let epochs = saved.chunk_by(|a, b| a.epoch == b.epoch);
        epochs
            .flat_map(|it| it.iter().take(NAMED).copied())
            .collect()
    }

    fn insert(&mut self, stamp: Stamp, value: Value, kind: Kind) {
        self.setters.retain(|it| it.stamp.id != stamp.id);
        let at = (self.setters).partition_point(|it| it.stamp.place <= stamp.place);
        self.setters.insert(at, Setter { stamp, value, kind });
    }

    /// Adds the edit that is being saved.
    pub(super) fn enter(&mut self, stamp: Stamp, value: Value) {
        self.insert(stamp, value, Kind::Saved);
    }

    /// Forgets the oldest edits, but never the one that prevails.
    #[expect(clippy::indexing_slicing, reason = "a winner is one of the setters")]
    fn trim(&mut self) {
        if self.setters.len() <= KEPT {
            return;
        }
        let epochs = (self.setters).chunk_by(|a, b| a.stamp.place.epoch == b.stamp.place.epoch);
        let old = epochs.flat_map(|it| it.iter().rev().skip(KEPT));
        let old = Vec::from_iter(
            old.filter(|it| self.replaces(&it.stamp))
                .map(|it| it.stamp.id),
        );
        self.setters.retain(|it| !old.contains(&it.stamp.id));
        if self.setters.len() > MOST {
            let first_wins = (self.winner()).is_some_and(|it| it.0.id == self.setters[0].stamp.id);
            self.setters.remove(first_wins.into());
        }
    }
}

impl Ranking {
    pub(in crate::rules::returning) fn contest<L: Ledger>(
        &self,
        ledger: &mut L,
        subject: Subject,
    ) -> Result<Contest, L::Error> {
        let stored = match SettersOf(&subject).get(ledger)? {
            Some(stored) => stored,
            None => inherited(ledger, &subject)?,
        };
        let mut contest = Contest {
            subject,
            in_force: stored.in_force,
            setters: Vec::new(),
            prefers_oldest: false,
        };
        for (id, value, kind) in stored.rows {
            let past = match kind {
                Kind::Saved => self.past(ledger, id)?,
                Kind::Inherited(ref past) => (**past).clone(),
                Kind::Met(seq) => Past {
                    seq,
                    ..self.past(ledger, id)?
                },
            };
            contest.insert(self.stamp_with(id, past), value, kind);
        }
        Ok(contest)
    }

    /// Notes a contest whose winner the pages now show.
    pub(super) fn settle(&mut self, mut contest: Contest) {
        contest.in_force = contest.winner().map(|it| it.0.id);
        self.keep(contest);
    }

    /// Has a lost closing count, though it is not back.
    pub(in crate::rules::returning) fn stand_in<L: Ledger>(
        &mut self,
        ledger: &mut L,
        mut contest: Contest,
        id: EditId,
        value: Value,
    ) -> Result<(), L::Error> {
        let (seq, past) = (ledger.head() + 1, self.past(ledger, id)?);
        contest.insert(
            self.stamp_with(id, Past { seq, ..past }),
            value,
            Kind::Met(seq),
        );
        self.keep(contest);
        Ok(())
    }

    fn keep(&mut self, mut contest: Contest) {
        contest.trim();
        let rows = contest.setters.into_iter();
        let setters = Setters {
            in_force: contest.in_force,
            rows: rows.map(|it| (it.stamp.id, it.value, it.kind)).collect(),
        };
        self.setters.push((contest.subject, setters));
    }

    /// An invite that is entry `seq`, under whichever rules it was saved.
    pub(in crate::rules::returning) fn invite<L: Ledger>(
        &self,
        ledger: &mut L,
        id: EditId,
        seq: Seq,
        rules: u16,
    ) -> Result<Stamp, L::Error> {
        let mut past = self.past(ledger, id)?;
        if past.seq == 0 {
            // Version 2 gave an invite no trail, but a replica that caught up under a later release has one.
            let is_everywhere = |it: &Trail| rules < 6 || it.placed > 0;
            let trail = Subject::Version(id).get(ledger)?.filter(is_everywhere);
            past = Past {
                seq,
                ..past_of(trail.unwrap_or_default())
            };
        }
        Ok(self.stamp_with(id, past))
    }
}

/// What earlier rules left of a thing: its value, and a trail that says where that came from.
fn inherited<L: Ledger>(ledger: &mut L, subject: &Subject) -> Result<Setters, L::Error> {
    let (id, mut rows) = (EditId([0; 28]), Vec::new());
    if let Some(trail) = subject.get(ledger)?
        && let Some(value) = Value::present(ledger, subject)?
    {
        rows.push((id, value, Kind::Inherited(past_of(trail).into())));
    }
    let in_force = Some(id);
    Ok(Setters { in_force, rows })
}

fn past_of(trail: Trail) -> Past {
    let places = trail.returned.map(|it| it.places());
    let own = places.filter(|_| !trail.anew);
    Past {
        seq: trail.placed.max(1),
        time_ms: trail.returned_from_ms().unwrap_or(trail.placed_ms),
        lost: own.map(|[first, _]| first),
        passed: places.map_or(Vec::new(), |[first, _]| vec![first]),
        again: own.map_or(Vec::new(), Vec::from),
        ..Past::default()
    }
}
