//! Sending runs, and acting on what becomes of them.

use std::collections::VecDeque;
use std::ops::Range;

use hearth_core::backoff::Backoff;
use hearth_core::wire::{Answered, Hello, Outcome, Submission, Submit};
use hearth_core::{Answer, EditId, Grounds, GroupId, Retry, Wait, limits};

use super::conditions::{Gathering, guarded};
use super::edit::{State, Topic};
use super::lane::{Kind, LaneKey};
use super::order::{Order, Sending};
use super::ordering::Pair;
use super::{AWAITED_MS, LIVE_MS, Outbox, QueueId};
use crate::link::{Link, Owed};
use crate::silence::Flow;
use crate::uplink::Urgency;
use crate::{Event, count};

/// A message takes no further run once it has this many bytes, so urgent ones never wait long.
pub(crate) const MESSAGE_BYTES: usize = 64 << 10;
/// How long a run may go unanswered in [silence](crate::silence). That begins once it has arrived, and
/// anew whenever the server says that it only waits for its turn.
const RESEND_MS: u64 = 60_000;
/// The longest pause for an edit that waits for another, whose verdict may come by another way.
const WAIT_MAX_MS: u64 = 2_000;
/// What that grows by with each try of a backlog, and how far. In a storm a carried copy waits for
/// minutes, and each try costs the host as much as a run.
const WAIT_BACKLOG_MS: (u64, u64) = (500, 15_000);
/// The longest pause for an edit that waits for a seal. A view that sees the seal end cuts that short, but one who is joining has none.
const SEALED_MAX_MS: u64 = 10_000;
/// A live chain of up to so many edits stays live for so long, which covers a slow failover. Its
/// member is still waiting, and in a storm the backlog can take a minute.
const AWAITED: (usize, u64) = (16, AWAITED_MS);
/// The longest pause for an edit that a server had no room for.
const BUSY_MAX_MS: u64 = 4_000;
/// The same for one that found no majority, and for such a backlog.
const OUTAGE_MAX_MS: u64 = 3_000;
const OUTAGE_BACKLOG_MAX_MS: u64 = 8_000;
/// A live edit's pause grows only after this many tries, which outlast an election.
const ELECTION_RETRIES: u8 = 14;
/// A live chain that has had no verdict for this long sends no more until it has an answer. Its next
/// edits would only wait behind those, and can then share one signature and one message.
const HELD_MS: u64 = 1_000;
/// While the server asks for quiet, a live chain has one run on its way, of at most this many edits.
const QUIET_RUN_EDITS: usize = 2;
/// The pauses that a server may ask for.
const DELAY_MS: Range<u64> = 5..60_000;

/// A run that was sent and is not yet answered.
pub(super) struct Flight {
    queue: QueueId,
    ordinals: Range<usize>,
    sent_ms: u64,
    /// Whether the server was told that it may wait behind live edits.
    backlog: bool,
    sending: Sending,
    /// The edits that its conditions name, sorted.
    awaited: Vec<EditId>,
}

/// What an answer shows of the server.
pub(crate) enum Sign {
    /// It works, and took this many milliseconds.
    Working(u64),
    /// It works, and has too much to do.
    Busy,
    None,
}

/// The bytes of a run and its bodies.
pub(crate) fn run_bytes(run: &Submission) -> usize {
    run.run.len() + run.bodies.iter().map(|it| it.bytes.len()).sum::<usize>()
}

fn count_retry(why: Wait, has_body: bool) {
    match why {
        Wait::Busy => count!("edit_retries.busy"),
        Wait::NoMajority | Wait::Text | Wait::GivenUp => count!("edit_retries.no_majority"),
        Wait::Waiting | Wait::UnknownGroup => count!("edit_retries.waiting"),
        Wait::Suspended | Wait::SlowMode | Wait::JoinLimit | Wait::Sealed | Wait::Unvouched => {
            count!("edit_retries.limited")
        }
    }
    count!("bodies_to_upload_again", has_body.into());
}

impl Outbox {
    /// A connection began. A live chain that was long without any server becomes backlog, so that
    /// the member's next edit starts a new one. Time with a slow server does not count.
    #[expect(clippy::expect_used, reason = "the lane is listed")]
    pub(crate) fn connected(&mut self, now_ms: u64, hello: &Hello) {
        let back_ms = self.dialled.take().map_or(now_ms, |(since_ms, _)| since_ms);
        let offline_ms = self.offline_ms.take().unwrap_or(now_ms);
        self.credit = hello.credit as usize;
        count!("edit_retries.new_connection", self.unanswered.iter().sum());
        self.flights.clear();
        self.supplies.clear();
        (self.unanswered, self.live_flights, self.cut_off) = ([0; 5], 0, false);
        let numbers: Vec<_> = self.lanes.keys().copied().collect();
        for number in numbers {
            let lane = self.lanes.get_mut(&number).expect("a listed lane");
            for queue in &mut lane.queues {
                queue.release(State::Sent);
                queue.release(State::Parked);
            }
            let live = lane.queue(Kind::Live);
            let patience_ms = match live.edits.len() <= AWAITED.0 {
                true => AWAITED.1,
                false => LIVE_MS,
            };
            if live.moved_ms.max(offline_ms) + patience_ms <= back_ms {
                lane.demote();
            }
            for kind in Kind::ALL {
                self.resume((number, kind));
            }
        }
    }

    /// What is written during the first round of attempts to connect, or an attempt that `has_reached` its server, is
    /// live, and does not join the backlog.
    pub(crate) fn dialling(&mut self, now_ms: u64, has_reached: bool) {
        if self.offline_ms.is_some() {
            self.dialled.get_or_insert((now_ms, false)).1 |= has_reached;
        }
    }

    /// One dead server is no absence, if the client `has_others` left to try.
    pub(crate) fn failed_to_dial(&mut self, has_others: bool) {
        self.dialled = self
            .dialled
            .filter(|_| has_others)
            .map(|(since_ms, _)| (since_ms, false));
    }

    /// The runs that the server has not answered wait for their turn, or are still arriving.
    pub(crate) fn excused(&mut self, now_ms: u64) {
        self.excused_ms = now_ms;
    }

    /// What was sent by `sent_ms` has only now arrived.
    pub(crate) fn arrived(&mut self, now_ms: u64, sent_ms: u64) {
        if (self.flights.values().next()).is_some_and(|oldest| sent_ms <= oldest.sent_ms) {
            self.excused(now_ms);
        }
    }

    pub(crate) fn disconnected(&mut self, now_ms: u64) {
        self.offline_ms.get_or_insert(now_ms);
        self.dialled = None;
        self.supplies.clear();
    }

    pub(crate) fn set_credit(&mut self, credit: u32) {
        self.credit = credit as usize;
    }

    /// What the server owes, while `leaving_runs` live runs are sealed but not yet sent in full.
    #[expect(clippy::indexing_slicing, reason = "each kind has a place")]
    pub(crate) fn owed(&self, leaving_runs: usize) -> Owed {
        let live = &self.ready[..Kind::Backlog as usize];
        if self.cut_off && self.pending > 0 {
            Owed::Majority
        } else if self.live_flights > leaving_runs {
            Owed::Progress
        } else if leaving_runs > 0 || live.iter().any(|lanes| !lanes.is_empty()) {
            Owed::Life
        } else if self.flights.is_empty() {
            Owed::Nothing
        } else {
            Owed::Backlog
        }
    }

    pub(crate) fn deadline_ms(&self, flow: &Flow) -> Option<u64> {
        let resume_ms = self.parked.first().map(|(at_ms, _)| *at_ms);
        let oldest = self.flights.values().next();
        let resend_ms = oldest.map(|flight| self.resend_ms(flight, flow));
        resume_ms.into_iter().chain(resend_ms).min()
    }

    fn resend_ms(&self, flight: &Flight, flow: &Flow) -> u64 {
        flow.ends_ms(flight.sent_ms.max(self.excused_ms), RESEND_MS)
    }

    /// Makes ready what has waited long enough.
    pub(crate) fn expire(&mut self, now_ms: u64, flow: &Flow, events: &mut VecDeque<Event>) {
        self.sweep();
        self.stop_unguarded(events);
        self.replan_all();
        while let Some((&token, oldest)) = self.flights.first_key_value()
            && self.resend_ms(oldest, flow) <= now_ms
        {
            let flight = self.land(token);
            count!("edit_retries.unanswered", flight.ordinals.len());
            self.cut_off = true;
            if let Some(lane) = self.lanes.get_mut(&flight.queue.0) {
                let queue = lane.queue(flight.queue.1);
                for ordinal in flight.ordinals {
                    if let Some(edit) = queue.get_mut(ordinal).filter(|edit| edit.is_open()) {
                        edit.state = State::Parked;
                    }
                }
                self.resume(flight.queue);
            }
        }
        while let Some(&(at_ms, queue)) = self.parked.first()
            && at_ms <= now_ms
        {
            self.resume(queue);
        }
    }

    /// The next runs of one urgency: its kinds in order, and within a kind each lane in turn. No
    /// run is begun past `most_bytes`, and none is much longer unless one edit is.
    ///
    /// Every run costs a signature and every message a system call, on both sides. So a run is cut
    /// short only to fill plenty of room, and backlog waits for plenty before it begins a message.
    #[expect(clippy::indexing_slicing, reason = "each kind has a place")]
    pub(crate) fn poll_submit(
        &mut self,
        now_ms: u64,
        urgency: Urgency,
        most_bytes: usize,
    ) -> Option<Submit> {
        self.replan_all();
        let (mut runs, mut bytes) = (Vec::new(), 0);
        for kind in Kind::ALL.into_iter().filter(|it| it.urgency() == urgency) {
            if self.is_paused && kind >= Kind::Live || kind == Kind::Backlog && !self.room(kind).1 {
                break;
            }
            while bytes < MESSAGE_BYTES.min(most_bytes)
                && let Some(number) = self.ready[kind as usize].pop_front()
            {
                let (room, plenty) = self.room(kind);
                let Some(lane) = self.lanes.get_mut(&number) else {
                    continue;
                };
                let order = self.orders.get(&(lane.key.group, lane.key.author));
                let order = order.map(|it| &**it);
                let sendable = lane.sendable(kind, order);
                let queue = lane.queue(kind);
                let is_held = kind == Kind::Live
                    && (queue.moved_ms + HELD_MS <= now_ms || self.credit == 0)
                    && queue
                        .edits
                        .front()
                        .is_some_and(|it| it.state == State::Sent);
                let waiting = sendable.min(match is_held {
                    true => 0,
                    false if self.credit == 0 && kind == Kind::Live => {
                        self.run_edits.min(QUIET_RUN_EDITS)
                    }
                    false => self.run_edits,
                });
                // A server takes a backlog that stops short of this for all that there is, and serves it first.
                let seems_short = kind == Kind::Backlog
                    && self.unanswered[kind as usize] <= limits::SHORT_BACKLOG_EDITS;
                if waiting > room && !plenty && !(seems_short && room > 0) {
                    self.ready[kind as usize].push_front(number);
                    break;
                }
                queue.listed = false;
                if waiting == 0 {
                    continue;
                }
                self.serial += 1;
                let (key, id) = (lane.key, (number, kind));
                let queue = lane.queue(kind);
                let lent = self.loans.of(id).map(|it| &*it);
                if queue.ready().next().is_some_and(|it| it.awaits_body(lent)) {
                    if (self.loans).ask((self.serial, id), queue, &mut self.sealings) {
                        continue;
                    }
                    queue.listed = true;
                    self.ready[kind as usize].push_front(number);
                    break;
                }
                let conditions = Gathering::new(order, &self.guards, self.held.get(&key.author));
                let most = (waiting.min(room), most_bytes);
                let (run, ordinals) =
                    lane.seal(kind, (conditions, self.loans.of(id)), self.serial, most);
                let conditions = run.conditions.iter();
                let awaited = conditions.flat_map(|it| it.behind.iter().chain(&it.guards));
                let mut awaited = Vec::from_iter(awaited.map(|it| it.id));
                awaited.sort_unstable();
                if let Some(Grounds::Unchained(_)) = run.grounds.as_deref()
                    && let Some(edit) = lane.queue(kind).get_mut(ordinals.start)
                {
                    let (group, edit) = (key.group, edit.draft.id);
                    self.sealings.push(Event::Unchained { group, edit });
                }
                if let Some(conditions) = &run.conditions {
                    let edits = lane.queue(kind).range(ordinals.clone());
                    self.sealings.extend(guarded(key.group, conditions, edits));
                }
                bytes += run_bytes(&run);
                self.live_flights += usize::from(!run.backlog);
                self.unanswered[kind as usize] += ordinals.len();
                self.sent += ordinals.len() as u64;
                count!("edits_sent", ordinals.len());
                count!("runs_sent");
                count!("bodies_uploaded", run.bodies.len());
                let flight = Flight {
                    queue: (number, kind),
                    ordinals,
                    sent_ms: now_ms,
                    backlog: run.backlog,
                    awaited,
                    sending: Sending {
                        ends: order.map_or(0, |it| it.ends),
                        is_unchained: run.grounds.is_some()
                            || key.carried.is_some_and(|id| {
                                order.and_then(|it| it.unchaining(&id)).is_none()
                            }),
                    },
                };
                runs.push(run);
                self.flights.insert(self.serial, flight);
                self.list((number, kind));
            }
        }
        (!runs.is_empty()).then_some(Submit {
            runs,
            epoch: self.epoch,
        })
    }

    /// How many more edits of a kind may be sent, and whether that is plenty.
    #[expect(clippy::indexing_slicing, reason = "each kind has a place")]
    fn room(&self, kind: Kind) -> (usize, bool) {
        let allowance = match kind {
            // One edit is enough to find out whether the majority is back.
            Kind::Backlog if self.cut_off => 1,
            Kind::Live | Kind::Backlog if self.is_probing => 1,
            Kind::Backlog => self.credit.max(1),
            _ => self.live_edits,
        };
        let room = allowance.saturating_sub(self.unanswered[kind as usize]);
        (room, room >= allowance.min(limits::RUN_EDITS))
    }

    #[expect(
        clippy::expect_used,
        clippy::indexing_slicing,
        reason = "each kind has a place; a run in flight"
    )]
    fn land(&mut self, token: u64) -> Flight {
        let flight = self.flights.remove(&token).expect("a run in flight");
        self.unanswered[flight.queue.1 as usize] -= flight.ordinals.len();
        self.live_flights -= usize::from(!flight.backlog);
        flight
    }

    /// Takes in one run's outcome. The state of `link` lengthens the pauses.
    pub(crate) fn answered(
        &mut self,
        now_ms: u64,
        Answered {
            token,
            outcome,
            proof,
        }: Answered,
        link: &Link,
        events: &mut VecDeque<Event>,
    ) -> Sign {
        let Some(flight) = self.flights.get(&token) else {
            return Sign::None;
        };
        // An answer that does not fit its run says nothing; the run will time out.
        if matches!(&outcome, Outcome::Answers(all) if all.len() != flight.ordinals.len()) {
            return Sign::None;
        }
        let flight = self.land(token);
        let ((number, kind), working) = (flight.queue, Sign::Working(now_ms - flight.sent_ms));
        let Some(lane) = self.lanes.get_mut(&number) else {
            return working;
        };
        let LaneKey { group, author, .. } = lane.key;
        let queue = lane.queue(kind);
        let mut answers = Vec::with_capacity(flight.ordinals.len());
        let (mut refused, mut founded, mut echoes) = (Vec::new(), false, Vec::new());
        for (place, ordinal) in flight.ordinals.clone().enumerate() {
            let Some(edit) = queue.get_mut(ordinal).filter(|edit| edit.is_open()) else {
                continue;
            };
            let answer = match &outcome {
                Outcome::Answers(all) => all.get(place).copied(),
                Outcome::Retry(retry) => Some(Answer::Retry(*retry)),
                Outcome::Refused(_) => None,
            };
            let is_echo = edit.topic == Topic::Echo;
            echoes.extend(is_echo.then_some(edit.draft.id));
            match answer {
                Some(answer) => answers.push((edit.draft.id, answer)),
                None if is_echo => {}
                None => refused.push(edit.draft.id),
            }
            if let Some(Answer::Retry(retry)) = answer {
                count_retry(retry.why, edit.has_body());
                edit.state = State::Parked;
            } else {
                edit.state = State::Done;
                edit.drop_body();
                if let Topic::Retraction(post) = edit.topic {
                    self.retracting.remove(&post);
                }
                founded |= edit.topic == Topic::Founding;
                (queue.moved_ms, queue.waits, queue.outages) = (now_ms, 0, 0);
                queue.sealed &= kind <= Kind::Moderation;
                self.pending -= usize::from(!is_echo);
                self.is_probing = false;
            }
        }

        if !flight.backlog && lane.is_behind() {
            let awaited = answers.iter().filter_map(|(_, answer)| match answer {
                Answer::Retry(retry) if retry.why == Wait::Waiting => retry.edit,
                _ => None,
            });
            lane.hurry(&awaited.collect());
            self.list((number, Kind::Withdrawal));
            self.list((number, Kind::Hurried));
        }
        self.cut_off = false;
        let mut previous = None;
        for &(id, answer) in &answers {
            match answer {
                // An edit that waits for the one before it in its run resumes with that one.
                Answer::Retry(retry) if retry.edit.is_some() && retry.edit == previous => {}
                Answer::Retry(retry) => self.park(now_ms, flight.queue, retry, link),
                _ => self.wake(id),
            }
            previous = matches!(answer, Answer::Retry(_)).then_some(id);
        }
        answers.retain(|(id, _)| !echoes.contains(id));
        let is_verdict = |(_, answer): &&(_, Answer)| !matches!(answer, Answer::Retry(_));
        count!("verdicts", answers.iter().filter(is_verdict).count());
        self.order_by((group, author), &flight, &refused, &mut answers);
        if founded {
            for kind in Kind::ALL {
                self.resume((number, kind));
            }
        }
        self.tidy(number);
        self.list(flight.queue);
        let is_busy = matches!(outcome, Outcome::Retry(retry) if retry.why == Wait::Busy);
        match outcome {
            Outcome::Refused(problem) if !refused.is_empty() => events.push_back(Event::Refused {
                group,
                author,
                edits: refused,
                problem,
            }),
            _ if answers.is_empty() => {}
            _ => events.push_back(Event::Answers {
                group,
                author,
                answers,
            }),
        }
        events.extend(proof.map(|proof| Event::Attested { group, proof }));
        match (self.cut_off, is_busy) {
            (true, _) => Sign::None,
            (false, true) => Sign::Busy,
            (false, false) => working,
        }
    }

    /// Tells a member's order what became of a run. A wait for one of the run's conditions is taken out
    /// of the `answers`: it says no more than holding the edit back would have.
    #[expect(clippy::expect_used, reason = "any answer but a retry is a verdict")]
    fn order_by(
        &mut self,
        pair: Pair,
        flight: &Flight,
        refused: &[EditId],
        answers: &mut Vec<(EditId, Answer)>,
    ) {
        let is_current = self.orders.get(&pair).map_or(0, |it| it.ends) == flight.sending.ends;
        answers.retain(|&(id, answer)| match answer {
            Answer::Retry(Retry {
                edit: Some(awaited),
                ..
            }) if awaited != id && flight.awaited.binary_search(&awaited).is_ok() => {
                if is_current {
                    self.guards.hear(id, awaited);
                }
                false
            }
            Answer::Retry(_) => true,
            _ => {
                self.guard_behind(pair, id, answer.verdict().expect("not a retry"));
                self.guards.end(&id);
                true
            }
        });
        refused.iter().for_each(|id| self.guards.end(id));
        let has_lost = self.epoch > Some(1);
        self.with_order(pair, |order| {
            refused.iter().for_each(|&id| order.end(id, None));
            for &(id, answer) in &*answers {
                match answer {
                    Answer::Retry(retry) => order.hear(id, retry, flight.sending, has_lost),
                    _ => order.end(id, answer.verdict()),
                }
            }
        });
    }

    /// Resumes the queues that wait for `edit`, which now has its verdict.
    pub(crate) fn wake(&mut self, edit: EditId) {
        while let Some(&(awaited, queue)) =
            (self.waiting).range((edit, (0, Kind::Withdrawal))..).next()
            && awaited == edit
        {
            self.resume(queue);
        }
    }

    /// Resumes the queues that wait for a group's seal, which has ended.
    #[expect(clippy::expect_used, reason = "the lane is kept")]
    pub(crate) fn unseal(&mut self, group: GroupId) {
        self.with_orders(Some(group), Order::unseal);
        let parked = Vec::from_iter(self.parked.iter().map(|(_, id)| *id));
        for id in parked {
            let lane = self.lanes.get_mut(&id.0).expect("a kept lane");
            if lane.key.group == group && std::mem::take(&mut lane.queue(id.1).sealed) {
                lane.queue(id.1).waits = 0;
                self.resume(id);
            }
        }
    }

    /// Sets when a queue's parked edits are sent again. Waiting for another edit, for a turn in
    /// a slow channel or for the host's upgrade holds up only those edits;
    /// any other retry halts the queue, since more of it would fare no better.
    #[expect(clippy::expect_used, reason = "answered")]
    fn park(&mut self, now_ms: u64, id: QueueId, retry: Retry, link: &Link) {
        self.cut_off |= matches!(retry.why, Wait::NoMajority | Wait::Text);
        let queue = self.lanes.get_mut(&id.0).expect("answered").queue(id.1);
        let mut delay_ms = u64::from(retry.delay_ms).clamp(DELAY_MS.start, DELAY_MS.end);
        if matches!(retry.why, Wait::Waiting | Wait::UnknownGroup) || retry.why.is_seal() {
            queue.sealed |= retry.why.is_seal();
            let most_ms = if retry.is_doubted() {
                // The seal waits for this edit in turn.
                WAIT_MAX_MS
            } else if queue.sealed {
                SEALED_MAX_MS
            } else if id.1 == Kind::Backlog {
                (WAIT_BACKLOG_MS.0 * u64::from(queue.waits)).clamp(WAIT_MAX_MS, WAIT_BACKLOG_MS.1)
            } else {
                WAIT_MAX_MS
            };
            queue.waits = queue.waits.saturating_add(queue.resume_ms.is_none().into());
            delay_ms = Backoff::new(delay_ms, most_ms).ms(queue.waits.saturating_sub(1).into());
        } else if retry.why == Wait::NoMajority {
            queue.outages = queue.outages.saturating_add((!queue.halted).into());
            self.is_probing |= queue.outages > ELECTION_RETRIES || link.crowding_ms() > 0;
            let (free, most_ms) = match id.1 {
                Kind::Backlog => (0, OUTAGE_BACKLOG_MAX_MS),
                _ => (ELECTION_RETRIES, OUTAGE_MAX_MS),
            };
            delay_ms =
                Backoff::new(delay_ms, most_ms).ms(queue.outages.saturating_sub(free).into());
        } else if retry.why == Wait::Busy {
            queue.found_no_room = true;
            delay_ms = Backoff::new(delay_ms, BUSY_MAX_MS).ms(link.budget.doublings());
        }
        delay_ms = delay_ms.max(link.crowding_ms());
        if let Some(edit) = retry.edit.filter(|_| !queue.halted)
            && self.waiting.insert((edit, id))
        {
            queue.waits_for.push(edit);
        }
        // What can pass a seal or a suspension must not stand behind what cannot. Backlog is tried a window at a time.
        let sorts_edits = retry.why.is_seal() || retry.why == Wait::Suspended;
        let may_be_passed = sorts_edits && id.1 != Kind::Backlog;
        let halts =
            !matches!(retry.why, Wait::Waiting | Wait::SlowMode) && !may_be_passed && !queue.halted;
        let sooner = |at_ms| {
            (retry.why == Wait::SlowMode || retry.is_doubted()) && now_ms + delay_ms < at_ms
        };
        if halts
            || queue
                .resume_ms
                .is_none_or(|at_ms| !queue.halted && sooner(at_ms))
        {
            if let Some(old_ms) = queue.resume_ms.replace(now_ms + delay_ms) {
                self.parked.remove(&(old_ms, id));
            }
            self.parked.insert((now_ms + delay_ms, id));
            queue.halted |= halts;
        }
    }

    #[expect(clippy::expect_used, reason = "the lane is kept")]
    pub(super) fn resume(&mut self, id: QueueId) {
        let queue = self.lanes.get_mut(&id.0).expect("a kept lane").queue(id.1);
        if let Some(at_ms) = queue.resume_ms.take() {
            self.parked.remove(&(at_ms, id));
        }
        for edit in queue.waits_for.drain(..) {
            self.waiting.remove(&(edit, id));
        }
        queue.halted = false;
        queue.release(State::Parked);
        self.list(id);
    }
}
