//! Bringing parcels to the host, and their receipts back.
//!
//! Many servers may hold one parcel, and return together. So each first asks for the verdict, which
//! costs the host one look-up, and sends only what has none. The same question, asked again after
//! the verdict, brings the receipt. If that says that the host may lack the text, the parcel is sent once more.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::backoff::Backoff;
use hearth_core::wire::call::{BodyRef, GetVerdicts};
use hearth_core::wire::{AttachedBody, Call, Reply, Submission};
use hearth_core::{Answer, EditId, GroupId, Seq, Wait};

use super::vetoes::Vetoes;
use super::{Cargo, Held, Hold};
use crate::{Client, Event};

/// The parcels of one group in one question, in the outbox before the next is asked, and waiting.
const WINDOW: usize = 512;
/// How long a parcel may wait in the outbox for an edit that has not come.
const WAIT_MS: u64 = 30_000;
/// How long it is then put off. That doubles each time, up to an hour.
const REST: Backoff = Backoff::new(15_000, 15_000 << 8);
/// How long a parcel is [left to its author](super::yielding), or [kept back](super::vetoes), at a time.
const YIELD_MS: u64 = 2_000;
/// How often a receipt is asked for in vain.
const RECEIPT_TRIES: u8 = 3;

/// Where a group's parcels are on their way.
#[derive(Default)]
pub(super) struct Trips {
    /// Those to ask about: by when, and then withdrawals first.
    due: BTreeSet<(u64, bool, EditId)>,
    /// The question that is out.
    asking: Option<(u64, Vec<EditId>)>,
    /// Those in the outbox, and since when.
    sent: BTreeMap<EditId, u64>,
    /// Those of them that wait for another edit. They hold up no others, since a peer can make
    /// any number that wait for ever.
    waiting: BTreeSet<EditId>,
    /// Whether this server is bringing back its own edits to the group, so that a seal may be still to begin.
    pub(super) is_returning: bool,
    /// The first head that the host gave once this server's own edits were back. Any seal has begun by then.
    pub(super) returned_at: Option<Seq>,
    /// Whether the server in use has been told of the saved bodies here, but for `unannounced`.
    pub(super) announced: bool,
    pub(super) unannounced: Vec<BodyRef>,
}

impl Trips {
    pub(super) fn plan(&mut self, id: EditId, held: &Held, at_ms: u64) {
        self.due.insert((at_ms, !held.withdraws, id));
    }

    /// A parcel is no longer in the outbox, or no longer matters there.
    pub(super) fn end(&mut self, id: EditId) {
        self.sent.remove(&id);
        self.waiting.remove(&id);
    }
}

impl Cargo {
    /// Does what is due. Call it after a round of events, and every second or so.
    pub fn drive(&mut self, client: &mut Client) {
        if client.is_connected() {
            for (&group, hold) in &mut self.holds {
                hold.announce(client, group);
                hold.ask(client, group);
            }
        }
    }

    /// The host has lost data, and the client's outbox was emptied. Old verdicts say nothing now. The
    /// open parcels set out again, but with no bodies: only a post's owner can tell who may read it.
    pub fn start_epoch(&mut self) {
        for hold in self.holds.values_mut() {
            hold.retain(Held::is_open);
            hold.trips = Trips::default();
            for (&id, held) in &mut hold.parcels {
                held.parcel.body = None;
                hold.trips.plan(id, held, 0);
                hold.changed.insert(id);
            }
        }
    }

    /// Takes in one of the client's events. It must see them all.
    pub fn observe(&mut self, client: &mut Client, event: &Event) {
        match event {
            Event::Connected { .. } => self
                .holds
                .values_mut()
                .for_each(|hold| hold.trips.announced = false),
            Event::Reply { token, reply } => {
                for (&group, hold) in &mut self.holds {
                    if let Some((_, ids)) = hold.trips.asking.take_if(|(ours, _)| ours == token) {
                        hold.looked_up(client, group, ids, reply);
                    }
                }
            }
            Event::Answers { group, answers, .. } if let Some(hold) = self.holds.get_mut(group) => {
                for &(id, answer) in answers {
                    hold.answered(client, *group, id, answer);
                }
            }
            Event::Refused { group, edits, .. } => {
                edits.iter().for_each(|&id| self.discard(*group, id))
            }
            Event::Advanced { group, entries, .. }
                if let Some(hold) = self.holds.get_mut(group) =>
            {
                entries
                    .iter()
                    .for_each(|applied| hold.apply(&applied.entry));
            }
            Event::Reset { group, seq, .. } if let Some(hold) = self.holds.get_mut(group) => {
                hold.retain(Held::is_open);
                for (id, held) in &mut hold.parcels {
                    held.parcel.since = *seq;
                    hold.changed.insert(*id);
                }
            }
            _ => {}
        }
    }
}

impl Hold {
    fn announce(&mut self, client: &mut Client, group: GroupId) {
        let mut kept = std::mem::take(&mut self.trips.unannounced);
        if !std::mem::replace(&mut self.trips.announced, true) {
            let saved = self.parcels.values().filter(|held| !held.is_open());
            kept = saved.filter_map(Held::kept).collect();
        }
        client.keep(
            &kept
                .iter()
                .map(|body| body.digest(group))
                .collect::<Vec<_>>(),
        );
    }

    fn ask(&mut self, client: &mut Client, group: GroupId) {
        let (trips, mut ids) = (&mut self.trips, Vec::new());
        while trips.asking.is_none()
            && ids.len() < WINDOW
            && let Some(&(at_ms, ordinary, id)) = trips.due.first()
            && at_ms <= client.now_ms()
            && trips.sent.len() - trips.waiting.len() < if ordinary { WINDOW } else { 2 * WINDOW }
        {
            trips.due.pop_first();
            let unproven = self
                .parcels
                .get(&id)
                .is_some_and(|held| held.parcel.receipt.is_none());
            if unproven && !trips.sent.contains_key(&id) {
                ids.push(id);
            }
        }
        if !ids.is_empty() {
            let reader = client.reader(group).cloned();
            let mut question = GetVerdicts {
                group,
                ids: ids.clone(),
                runs: Vec::new(),
                signed: true,
            };
            // Someone who does not read a private log is answered for the runs that they can show.
            if reader.is_none() && group.is_channel() {
                let held = question
                    .ids
                    .drain(..)
                    .filter_map(|it| self.parcels.get(&it));
                question.runs = held.map(|it| it.parcel.run.clone()).collect();
            }
            trips.asking = Some((
                client.call(Call::GetVerdicts(question), reader.as_ref()),
                ids,
            ));
        }
    }

    /// If the question failed, its parcels are sent anyway.
    #[expect(clippy::expect_used, reason = "the run was opened before")]
    fn looked_up(&mut self, client: &mut Client, group: GroupId, ids: Vec<EditId>, reply: &Reply) {
        let mut bare = BTreeSet::new();
        if let Reply::GetVerdicts(found) = reply {
            let returned_at = self.trips.returned_at.or(Some(found.seq));
            self.trips.returned_at = returned_at.filter(|_| !self.trips.is_returning);
            for signed in &found.receipts {
                if let Ok(receipt) = signed.unverified() {
                    self.decide(receipt.id, receipt.verdict);
                    let can_help = |it: &Held| it.parcel.body.is_some() && it.rests == 0;
                    match !receipt.kept && self.parcels.get(&receipt.id).is_some_and(can_help) {
                        true => _ = bare.insert(receipt.id),
                        false => self.prove(&receipt, signed.clone()),
                    }
                }
            }
        }
        let vetoes = Vetoes::of(self);
        for id in ids {
            match self.parcels.get(&id) {
                Some(held)
                    if vetoes.hold_back(id, held)
                        || held.is_open() && self.yields(client, group, held) =>
                {
                    self.trips.plan(id, held, client.now_ms() + YIELD_MS);
                }
                Some(held) if held.is_open() || bare.contains(&id) => {
                    let attach = |bytes| AttachedBody {
                        edit: 0,
                        bytes,
                        uncached: false,
                    };
                    let (run, bodies) = (
                        held.parcel.run.clone(),
                        held.parcel.body.clone().map(attach),
                    );
                    let submission = Submission {
                        token: 0,
                        run,
                        bodies: Vec::from_iter(bodies),
                        backlog: true,
                        owes: false,
                        grounds: None,
                        conditions: None,
                    };
                    client.carry(submission).expect("the run was opened before");
                    self.trips.sent.insert(id, client.now_ms());
                }
                Some(held) if held.parcel.receipt.is_none() && held.rests < RECEIPT_TRIES => {
                    self.rest(client, id)
                }
                _ => {}
            }
        }
        for id in bare {
            self.parcels.entry(id).and_modify(|held| held.rests = 1);
        }
    }

    /// Takes out of the outbox the parcels whose veto has come after them.
    pub(super) fn recall_vetoed(&mut self, client: &mut Client, group: GroupId) {
        let vetoes = Vetoes::of(self);
        for id in Vec::from_iter(self.trips.sent.keys().copied()) {
            if let Some(held) = self.parcels.get(&id).filter(|it| vetoes.hold_back(id, it)) {
                client.cancel(group, &held.author, id);
                self.trips.end(id);
                self.trips.plan(id, held, client.now_ms() + YIELD_MS);
            }
        }
    }

    #[expect(
        clippy::expect_used,
        clippy::indexing_slicing,
        reason = "an opened run has an edit, and its lane is listed; any answer but a retry is a verdict"
    )]
    fn answered(&mut self, client: &mut Client, group: GroupId, id: EditId, answer: Answer) {
        let Answer::Retry(retry) = answer else {
            if let Some(held) = self.parcels.get(&id).filter(|it| !it.is_open()) {
                self.trips.end(id);
                self.trips.plan(id, held, 0);
            }
            return self.decide(id, answer.verdict().expect("not a retry"));
        };
        let waits = matches!(retry.why, Wait::Waiting | Wait::UnknownGroup);
        let Some(&sent_ms) = self.trips.sent.get(&id).filter(|_| waits) else {
            return;
        };
        self.trips.waiting.insert(id);
        if self.trips.waiting.len() > WINDOW || sent_ms + WAIT_MS <= client.now_ms() {
            client.cancel(group, &self.parcels[&id].author, id);
            self.trips.end(id);
            self.rest(client, id);
        }
    }

    #[expect(clippy::expect_used, reason = "a parcel that is held")]
    fn rest(&mut self, client: &Client, id: EditId) {
        let held = self.parcels.get_mut(&id).expect("a parcel that is held");
        let rest_ms = REST.ms(held.rests.into());
        held.rests = held.rests.saturating_add(1);
        self.trips.plan(id, held, client.now_ms() + rest_ms);
    }
}

#[cfg(test)]
pub(super) mod tests {
    use hearth_core::wire::ProblemCode;
    use hearth_core::{Action, Device, SecretKey, Verdict};

    use super::*;
    use crate::peer::Parcel;
    use crate::{Config, Writing};

    #[test]
    fn a_parcel_is_not_sent_while_its_abandonment_has_no_verdict() {
        let (group, ann) = (
            GroupId([1; 20]),
            Device::root(SecretKey::from_seed(&[1; 32])),
        );
        let (client, mut cargo) = (&mut Client::new(1, Config::default()), Cargo::default());
        let failure = &Reply::Problem(ProblemCode::Unavailable.because("no majority"));
        let edit = take(&ann, client, &mut cargo, Action::Leave {});
        let hold = cargo.holds.get_mut(&group).unwrap();
        hold.looked_up(client, group, vec![edit], failure);
        assert_eq!(client.pending(), 1);

        let abandonment = take(&ann, client, &mut cargo, Action::Abandon { edit });
        let hold = cargo.holds.get_mut(&group).unwrap();
        hold.recall_vetoed(client, group);
        hold.looked_up(client, group, vec![abandonment, edit], failure);
        assert!(hold.trips.sent.keys().eq([&abandonment]) && client.pending() == 1);
        hold.decide(abandonment, Verdict::Saved(3));
        hold.looked_up(client, group, vec![edit], failure);
        assert!(hold.trips.sent.keys().eq([&edit]));
    }

    #[test]
    fn a_text_that_another_key_has_retracted_is_sent_only_once_that_retraction_holds() {
        let (group, ann) = (
            GroupId([1; 20]),
            Device::root(SecretKey::from_seed(&[1; 32])),
        );
        let failure = &Reply::Problem(ProblemCode::Unavailable.because("no majority"));
        let (reason, cause) = (hearth_core::Reason::KeyRevoked, None);
        let void = Verdict::Rejected(hearth_core::Rejection { reason, cause });
        for (verdict, is_sent) in [(Verdict::Saved(3), true), (void, false)] {
            let (client, cargo) = (
                &mut Client::new(1, Config::default()),
                &mut Cargo::default(),
            );
            let (post, content) = (EditId([2; 28]), hearth_core::Content::of(b"a text"));
            let revision = Action::Revise {
                post,
                replaces: post,
                content,
            };
            let revision = take(&ann, client, cargo, revision);
            let retraction = take(&ann, client, cargo, Action::Retract { post });
            let hold = cargo.holds.get_mut(&group).unwrap();
            hold.parcels.get_mut(&retraction).unwrap().key =
                SecretKey::from_seed(&[2; 32]).public();
            hold.looked_up(client, group, vec![retraction, revision], failure);
            assert!(hold.trips.sent.keys().eq([&retraction]));
            hold.decide(retraction, verdict);
            hold.looked_up(client, group, vec![revision], failure);
            assert_eq!(hold.trips.sent.contains_key(&revision), is_sent);
            assert_eq!(hold.parcels.contains_key(&revision), is_sent);
        }
    }

    /// Puts an edit of Ann's in the cargo, with no text.
    pub(in crate::peer::cargo) fn take(
        ann: &Device,
        client: &mut Client,
        cargo: &mut Cargo,
        action: Action,
    ) -> EditId {
        let group = Some(GroupId([1; 20]));
        let draft = client.draft(ann, group, Writing::new(action, 1));
        let draft = draft.unwrap().draft;
        let parcel = Parcel {
            run: ann.seal(group, [&draft].into_iter()),
            verdict: None,
            receipt: None,
            body: None,
            is_public: true,
            from: ann.author,
            since: 0,
            serial: 0,
        };
        cargo.restore(parcel).unwrap();
        draft.id
    }
}
