//! Makes a connected personal server's inquiries and sweeps, at the real one's pace.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use hearth_client::Client;
use hearth_client::home::{
    Finding, INQUIRIES_AT_ONCE, Inquiry, SWEEP_PAUSE, SWEEPS_AT_ONCE, Sweep, next_sweep_pause,
};
use hearth_core::wire::call::{GetMembers, GetOwnPosts, Method};
use hearth_core::wire::{Call, ProblemCode, Reply};
use hearth_core::{Action, Did, GroupId, Seq};
use tokio::time::Sleep;

use super::lookups::Lookup;
use super::resident::Resident;

#[derive(Default)]
pub(super) struct Questions {
    /// The calls that are out, by token.
    calls: HashMap<u64, (GroupId, Did, Asked)>,
    /// The members whose inquiries wait for others of their group to end.
    inquirers: HashMap<GroupId, Vec<Did>>,
    /// The sweeps of the next round.
    due: HashSet<(GroupId, Did)>,
    /// Those of this round that have not begun, how many are under way, and whether one failed.
    round: Vec<(GroupId, Did)>,
    sweeping: usize,
    failed: bool,
    /// The last pause after a round, and its timer until it is over.
    pause: Duration,
    pausing: Option<Pin<Box<Sleep>>>,
}

enum Asked {
    Standing(Inquiry),
    Posts(Sweep),
    Post(Lookup, Box<Call>),
}

impl Questions {
    pub(super) fn are_answered(&self) -> bool {
        self.calls.is_empty()
    }

    /// Whether a round of sweeps should begin. If it must wait, the task is woken in time.
    pub(super) fn poll_round(&mut self, cx: &mut Context<'_>) -> bool {
        if self.due.is_empty() || self.sweeping > 0 {
            return false;
        }
        (self.pausing).take_if(|timer| timer.as_mut().poll(cx).is_ready());
        self.pausing.is_none()
    }
}

impl Resident {
    /// Asks for those who await admission to a group, or `only` for one.
    pub(super) fn inquire(&mut self, client: &mut Client, group: GroupId, only: Option<Did>) {
        let Some(followed) = self.groups.get(&group) else {
            return;
        };
        let view = client.view(group);
        let waiting = followed.subscription.seats.iter().filter(|(did, seat)| {
            only.is_none_or(|only| only == **did)
                && view.is_some_and(|it| seat.awaits_admission(it))
        });
        let waiting: Vec<_> = waiting.map(|(did, _)| *did).collect();
        let count = waiting.len().min(INQUIRIES_AT_ONCE);
        if count > 0 && client.is_connected() {
            (self.questions.inquirers.entry(group).or_default()).extend(waiting);
            (0..count).for_each(|_| self.next_inquiry(client, group));
        }
    }

    fn next_inquiry(&mut self, client: &mut Client, group: GroupId) {
        while let Some(did) = self.questions.inquirers.get_mut(&group).and_then(Vec::pop) {
            let seat = *self.seat(group, did);
            let view = client.view(group);
            if let Some(inquiry) =
                view.and_then(|it| Inquiry::begin(&seat, it, &self.devices[&did]))
            {
                return self.ask(client, group, did, Asked::Standing(inquiry));
            }
        }
        self.questions.inquirers.remove(&group);
    }

    /// The group's view may have skipped entries, or is gone.
    pub(super) fn doubt_all_records(&mut self, client: &Client, group: GroupId) {
        let seats = self.groups.get(&group).map(|it| &it.subscription.seats);
        for member in Vec::from_iter(seats.into_iter().flat_map(|it| it.keys().copied())) {
            self.doubt_records(client, group, member, Seq::MAX);
        }
    }

    /// Asks for a sweep, unless any retraction of a post from the entry `oldest` on is sure to be known.
    pub(super) fn doubt_records(&mut self, client: &Client, group: GroupId, did: Did, oldest: Seq) {
        let seat = *self.seat(group, did);
        if self.moving_in {
            // A real server was there when the history was made, and swept then.
            self.seat(group, did).swept = match self.sweep(client, group, did) {
                Some(sweep) => sweep.swept(),
                None => self.seat(group, did).swept,
            };
        } else if !seat.is_swept(client.view(group), oldest) {
            self.questions.due.insert((group, did));
        }
    }

    fn sweep(&mut self, client: &Client, group: GroupId, did: Did) -> Option<Sweep> {
        let oldest = self.shared.records.borrow().oldest_post(group, did);
        let seat = self.seat(group, did);
        if oldest.is_none() {
            seat.note_no_posts(client, group);
        }
        let sweep = Sweep::begin(seat, client.view(group), oldest?)?;
        if sweep.cursor().is_none() {
            seat.swept = sweep.swept();
        }
        sweep.unfinished()
    }

    /// Does what a real server does to make an edit, though the edit does not wait for that here.
    pub(super) fn prepare_write(
        &mut self,
        client: &mut Client,
        group: GroupId,
        did: Did,
        action: &Action,
    ) {
        client.prepare_write(group);
        if client.is_aside(group)
            && self.devices.contains_key(&did)
            && let Some((lookup, call)) = Lookup::begin(group, action)
        {
            self.ask(client, group, did, Asked::Post(lookup, call.into()));
        }
    }

    pub(super) fn begin_round(&mut self, client: &mut Client) {
        self.questions.round = self.questions.due.drain().collect();
        self.go_on_sweeping(client);
    }

    fn go_on_sweeping(&mut self, client: &mut Client) {
        while self.questions.sweeping < SWEEPS_AT_ONCE
            && let Some((group, did)) = self.questions.round.pop()
        {
            if let Some(sweep) = self.sweep(client, group, did) {
                self.questions.sweeping += 1;
                self.ask(client, group, did, Asked::Posts(sweep));
            }
        }
        let questions = &mut self.questions;
        if questions.sweeping == 0 {
            let failed = std::mem::take(&mut questions.failed);
            questions.pause = next_sweep_pause(questions.pause.max(SWEEP_PAUSE), failed);
            questions.pausing = Some(Box::pin(tokio::time::sleep(questions.pause)));
        }
    }

    fn ask(&mut self, client: &mut Client, group: GroupId, did: Did, asked: Asked) {
        let call = match &asked {
            Asked::Standing(inquiry) => inquiry.question().into_call(),
            Asked::Post(_, call) => Call::clone(call),
            Asked::Posts(sweep) => {
                let cursor = sweep.cursor().expect("the sweep is not over");
                GetOwnPosts::after(group, cursor).into_call()
            }
        };
        let token = client.call(call, Some(&self.devices[&did]));
        self.questions.calls.insert(token, (group, did, asked));
    }

    pub(super) fn on_reply(&mut self, client: &mut Client, token: u64, reply: Reply) {
        match self.questions.calls.remove(&token) {
            Some((group, did, Asked::Standing(inquiry))) => {
                self.on_finding(client, group, did, inquiry.hear(GetMembers::output(reply)));
            }
            Some((group, did, Asked::Posts(sweep))) => {
                self.on_posts(client, group, did, sweep, reply)
            }
            Some((group, did, Asked::Post(lookup, _))) => {
                if let Some(call) = lookup.next(reply) {
                    self.ask(client, group, did, Asked::Post(lookup, call.into()));
                }
            }
            None => {}
        }
    }

    fn on_finding(&mut self, client: &mut Client, group: GroupId, did: Did, finding: Finding) {
        match finding {
            Finding::Incomplete(inquiry) => {
                return self.ask(client, group, did, Asked::Standing(inquiry));
            }
            Finding::Confirmed {
                place,
                row,
                admitted,
            } => {
                let seat = self.seat(group, did);
                (seat.admission.answered, seat.refused) = (Some(place), false);
                seat.admission.given = admitted.then_some(place);
                if let Some(row) = row {
                    self.learn_standing(client, group, did, row.standing, row.since);
                }
            }
            Finding::Refused(problem) => self.hear_refusal(client, group, did, &problem),
            Finding::Nothing => {}
        }
        self.next_inquiry(client, group);
    }

    fn on_posts(
        &mut self,
        client: &mut Client,
        group: GroupId,
        did: Did,
        mut sweep: Sweep,
        reply: Reply,
    ) {
        let found = GetOwnPosts::output(reply);
        let confirmed = found.as_ref().ok().filter(|found| !found.stale);
        if let Some(list) = confirmed.and_then(|found| found.signed.unverified().ok()) {
            sweep.hear(&list);
            self.seat(group, did).sweeping = sweep.unfinished();
            if sweep.cursor().is_some() {
                return self.ask(client, group, did, Asked::Posts(sweep));
            }
            let seat = self.seat(group, did);
            seat.swept = sweep.swept().or(seat.swept);
        } else if !found.is_err_and(|problem| problem.error == ProblemCode::NotFound) {
            self.questions.failed = true;
            self.questions.due.insert((group, did));
        }
        self.questions.sweeping -= 1;
        self.go_on_sweeping(client);
    }
}
