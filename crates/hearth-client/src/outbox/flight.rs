//! Sending runs, and acting on what becomes of them.

use std::collections::VecDeque;
use std::ops::Range;

use hearth_core::wire::{Answered, Outcome, Submission, Submit};
use hearth_core::{Answer, EditId, Retry, Wait, limits};

use super::edit::{State, Topic};
use super::lane::{Kind, LaneKey};
use super::{LIVE_MS, Outbox, QueueId};
use crate::link::Owed;
use crate::uplink::Urgency;
use crate::{Event, count};

/// A message takes no further run once it has this many bytes, so urgent ones never wait long.
pub(crate) const MESSAGE_BYTES: usize = 64 << 10;
/// How long a run may go unanswered. A working server answers sooner, even across a failover.
const RESEND_MS: u64 = 60_000;
/// The longest pause for an edit that waits for another, whose verdict may come by another way.
const WAIT_MAX_MS: u64 = 2_000;
/// A live chain of up to so many edits stays live for so long, which covers a slow failover. Its
/// member is still waiting, and in a storm the backlog can take a minute.
const AWAITED: (usize, u64) = (16, 15_000);
/// The pauses that a server may ask for.
const DELAY_MS: Range<u64> = 5..60_000;

/// A run that was sent and is not yet answered.
pub(super) struct Flight {
    queue: QueueId,
    ordinals: Range<usize>,
    sent_ms: u64,
    /// Whether the server was told that it may wait behind live edits.
    backlog: bool,
}

/// The bytes of a run and its bodies.
pub(crate) fn run_bytes(run: &Submission) -> usize {
    run.run.len() + run.bodies.iter().map(|it| it.bytes.len()).sum::<usize>()
}

fn count_retry(why: Wait, has_body: bool) {
    match why {
        Wait::Busy => count!("edit_retries.busy"),
        Wait::NoMajority => count!("edit_retries.no_majority"),
        Wait::Waiting | Wait::UnknownGroup => count!("edit_retries.waiting"),
        Wait::Suspended | Wait::SlowMode | Wait::JoinLimit => count!("edit_retries.limited"),
    }
    count!("bodies_to_upload_again", has_body.into());
}

impl Outbox {
    /// A connection began. A live chain that has waited long becomes backlog, so that the member's
    /// next edit starts a new one.
    pub(crate) fn connected(&mut self, now_ms: u64, credit: u32) {
        (self.offline_ms, self.credit) = (None, credit as usize);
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
            if live.moved_ms + patience_ms <= now_ms {
                lane.demote();
            }
            for kind in Kind::ALL {
                self.resume((number, kind));
            }
        }
    }

    /// What is written during the first attempt to connect is live, and does not join the backlog.
    pub(crate) fn dialling(&mut self, since_ms: Option<u64>) {
        self.dialled_ms = since_ms;
    }

    pub(crate) fn disconnected(&mut self, now_ms: u64) {
        self.offline_ms.get_or_insert(now_ms);
        self.supplies.clear();
    }

    pub(crate) fn set_credit(&mut self, credit: u32) {
        self.credit = credit as usize;
    }

    /// What the server owes, while `leaving_runs` live runs are sealed but not yet sent in full.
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

    pub(crate) fn deadline_ms(&self) -> Option<u64> {
        let resume_ms = self.parked.first().map(|(at_ms, _)| *at_ms);
        let oldest = self.flights.values().next();
        let resend_ms = oldest.map(|flight| flight.sent_ms + RESEND_MS);
        resume_ms.into_iter().chain(resend_ms).min()
    }

    /// Makes ready what has waited long enough.
    pub(crate) fn expire(&mut self, now_ms: u64) {
        self.sweep();
        while let Some((&token, oldest)) = self.flights.first_key_value()
            && oldest.sent_ms + RESEND_MS <= now_ms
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
    pub(crate) fn poll_submit(
        &mut self,
        now_ms: u64,
        urgency: Urgency,
        most_bytes: usize,
    ) -> Option<Submit> {
        let (mut runs, mut bytes) = (Vec::new(), 0);
        for kind in Kind::ALL.into_iter().filter(|it| it.urgency() == urgency) {
            if kind == Kind::Backlog && !self.room(kind).1 {
                break;
            }
            while bytes < MESSAGE_BYTES.min(most_bytes)
                && let Some(number) = self.ready[kind as usize].pop_front()
            {
                let (room, plenty) = self.room(kind);
                let Some(lane) = self.lanes.get_mut(&number) else {
                    continue;
                };
                let queue = lane.queue(kind);
                let waiting = queue.sendable().min(self.run_edits);
                if waiting > room && !plenty {
                    self.ready[kind as usize].push_front(number);
                    break;
                }
                queue.listed = false;
                if waiting == 0 {
                    continue;
                }
                self.serial += 1;
                let (run, ordinals) = lane.seal(kind, self.serial, waiting.min(room), most_bytes);
                bytes += run_bytes(&run);
                self.live_flights += usize::from(!run.backlog);
                self.unanswered[kind as usize] += ordinals.len();
                self.sent += ordinals.len() as u64;
                count!("edits_sent", ordinals.len());
                count!("bodies_uploaded", run.bodies.len());
                let flight = Flight {
                    queue: (number, kind),
                    ordinals,
                    sent_ms: now_ms,
                    backlog: run.backlog,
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
    fn room(&self, kind: Kind) -> (usize, bool) {
        let allowance = match kind {
            Kind::Backlog => self.credit.max(1),
            _ => self.live_edits,
        };
        let room = allowance.saturating_sub(self.unanswered[kind as usize]);
        (room, room >= allowance.min(limits::RUN_EDITS))
    }

    fn land(&mut self, token: u64) -> Flight {
        let flight = self.flights.remove(&token).expect("a run in flight");
        self.unanswered[flight.queue.1 as usize] -= flight.ordinals.len();
        self.live_flights -= usize::from(!flight.backlog);
        flight
    }

    /// Takes in one run's outcome. Returns whether it shows that the server is working.
    pub(crate) fn answered(
        &mut self,
        now_ms: u64,
        Answered {
            token,
            outcome,
            proof,
        }: Answered,
        events: &mut VecDeque<Event>,
    ) -> bool {
        let Some(flight) = self.flights.get(&token) else {
            return false;
        };
        // An answer that does not fit its run says nothing; the run will time out.
        if matches!(&outcome, Outcome::Answers(all) if all.len() != flight.ordinals.len()) {
            return false;
        }
        let flight = self.land(token);
        let (number, kind) = flight.queue;
        let Some(lane) = self.lanes.get_mut(&number) else {
            return true;
        };
        let LaneKey { group, author, .. } = lane.key;
        let queue = lane.queue(kind);
        let mut answers = Vec::with_capacity(flight.ordinals.len());
        let (mut refused, mut founded) = (Vec::new(), false);
        for (place, ordinal) in flight.ordinals.enumerate() {
            let Some(edit) = queue.get_mut(ordinal).filter(|edit| edit.is_open()) else {
                continue;
            };
            let answer = match &outcome {
                Outcome::Answers(all) => Some(all[place]),
                Outcome::Retry(retry) => Some(Answer::Retry(*retry)),
                Outcome::Refused(_) => None,
            };
            match answer {
                Some(answer) => answers.push((edit.draft.id, answer)),
                None => refused.push(edit.draft.id),
            }
            if let Some(Answer::Retry(retry)) = answer {
                count_retry(retry.why, edit.body.is_some());
                edit.state = State::Parked;
            } else {
                (edit.state, edit.body) = (State::Done, None);
                if let Topic::Retraction(post) = edit.topic {
                    self.retracting.remove(&post);
                }
                founded |= edit.topic == Topic::Founding;
                (queue.moved_ms, queue.waits) = (now_ms, 0);
                self.pending -= 1;
            }
        }

        let is_verdict = |(_, answer): &&(_, Answer)| !matches!(answer, Answer::Retry(_));
        count!("verdicts", answers.iter().filter(is_verdict).count());
        self.cut_off = false;
        let mut previous = None;
        for &(id, answer) in &answers {
            match answer {
                // An edit that waits for the one before it in its run resumes with that one.
                Answer::Retry(retry) if retry.edit.is_some() && retry.edit == previous => {}
                Answer::Retry(retry) => self.park(now_ms, flight.queue, retry),
                _ => self.wake(id),
            }
            previous = matches!(answer, Answer::Retry(_)).then_some(id);
        }
        if founded {
            for kind in Kind::ALL {
                self.resume((number, kind));
            }
        }
        self.tidy(number);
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
        !self.cut_off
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

    /// Sets when a queue's parked edits are sent again. Waiting for another edit, or for a turn in
    /// a slow channel, holds up only those edits;
    /// any other retry halts the queue, since more of it would fare no better.
    fn park(&mut self, now_ms: u64, id: QueueId, retry: Retry) {
        self.cut_off |= retry.why == Wait::NoMajority;
        let queue = self.lanes.get_mut(&id.0).expect("answered").queue(id.1);
        let mut delay_ms = u64::from(retry.delay_ms).clamp(DELAY_MS.start, DELAY_MS.end);
        if let Wait::Waiting | Wait::UnknownGroup = retry.why {
            queue.waits = queue.waits.saturating_add(queue.resume_ms.is_none().into());
            let doublings = queue.waits.saturating_sub(1).min(8);
            delay_ms = (delay_ms << doublings).min(WAIT_MAX_MS.max(delay_ms));
        }
        if let Some(edit) = retry.edit.filter(|_| !queue.halted)
            && self.waiting.insert((edit, id))
        {
            queue.waits_for.push(edit);
        }
        queue.slowed |= retry.why == Wait::SlowMode;
        let halts = !matches!(retry.why, Wait::Waiting | Wait::SlowMode) && !queue.halted;
        let sooner = |at_ms| retry.why == Wait::SlowMode && now_ms + delay_ms < at_ms;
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

    pub(super) fn resume(&mut self, id: QueueId) {
        let queue = self.lanes.get_mut(&id.0).expect("a kept lane").queue(id.1);
        if let Some(at_ms) = queue.resume_ms.take() {
            self.parked.remove(&(at_ms, id));
        }
        for edit in queue.waits_for.drain(..) {
            self.waiting.remove(&(edit, id));
        }
        (queue.halted, queue.slowed) = (false, false);
        queue.release(State::Parked);
        self.list(id);
    }
}
