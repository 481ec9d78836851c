//! What an unsampled reader has received and checked, until the workload's delay has passed.

use std::collections::VecDeque;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use foldhash::HashMap;
use hearth_client::Socket;
use hearth_core::{Cid, EditId, Invalid};
use tokio::time::Instant;

use super::copies::{Copies, Learned, Span, Subject, SubjectNo, Verified};
use crate::worker::dial::Meter;

/// How long an arrival that asks nothing of its client may wait for others. A client that has
/// anything to do, such as to probe, first takes all that is due.
const GATHERING: Duration = Duration::from_millis(400);

pub(super) enum Arrival {
    /// Frames that follow each other, and change nothing about the bodies that are missing.
    Frames(Span),
    /// Any other frame. All readers share its bytes.
    Frame(Rc<Verified>),
    /// Any other message.
    Message(Vec<u8>),
    /// A frame that is not what the host signed.
    Wrong(Invalid),
    /// This many bytes that are no whole message, but show that the server is there.
    Life(usize),
    /// The line has ended, for this reason.
    End(String),
}

impl Arrival {
    fn can_wait(&self) -> bool {
        matches!(self, Self::Frames(_) | Self::Life(_))
    }
}

pub(super) struct Inbox {
    subject: SubjectNo,
    pub(super) one_way: Duration,
    pub(super) meter: Meter,
    /// The bodies that its client may be asking for.
    pub(super) lacking: HashMap<EditId, Cid>,
    /// How many of its frames were the same as a verified copy.
    pub(super) frames: u64,
    arrivals: VecDeque<(Instant, Socket, Arrival)>,
    waker: Option<Waker>,
}

impl Inbox {
    pub(super) fn new(copies: &mut Copies, of: Subject, one_way: Duration, meter: Meter) -> Self {
        Self {
            subject: copies.number(of),
            one_way,
            meter,
            lacking: HashMap::default(),
            frames: 0,
            arrivals: VecDeque::new(),
            waker: None,
        }
    }

    /// Takes one message from a line that has `learned` these definitions.
    pub(super) fn take(
        &mut self,
        socket: Socket,
        message: &[u8],
        learned: &mut Learned,
        copies: &mut Copies,
        now: Instant,
    ) {
        let arrival = match copies.check(self.subject, message, learned) {
            Err(invalid) => Arrival::Wrong(invalid),
            Ok(None) => Arrival::Message(message.to_vec()),
            Ok(Some(copy)) => {
                let gist = &copy.gist;
                self.frames += 1;
                let mut is_news = false;
                if gist.lacks_a_body || !self.lacking.is_empty() {
                    for (post, lacking) in &gist.changes {
                        is_news |= self.lacking.remove(post).or(*lacking).is_some();
                        self.lacking.extend(lacking.map(|cid| (*post, cid)));
                    }
                }
                let span = gist.span.filter(|_| !is_news);
                span.map_or(Arrival::Frame(copy), Arrival::Frames)
            }
        };
        self.push(socket, arrival, now);
    }

    pub(super) fn push(&mut self, socket: Socket, arrival: Arrival, now: Instant) {
        let due = now + self.one_way;
        if let Arrival::Frames(next) = &arrival
            && let Some((at, from, Arrival::Frames(span))) = self.arrivals.back_mut()
            && (*at == due && *from == socket && span.extend(next))
        {
            return;
        }
        if self.arrivals.is_empty() || !arrival.can_wait() {
            self.wake();
        }
        self.arrivals.push_back((due, socket, arrival));
    }

    fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    /// The next arrival that is due.
    pub(super) fn pop(&mut self, now: Instant) -> Option<(Socket, Arrival)> {
        self.arrivals.front().filter(|(due, ..)| *due <= now)?;
        let (_, socket, mut arrival) = self.arrivals.pop_front()?;
        while let Arrival::Frames(span) = &mut arrival
            && let Some((due, from, Arrival::Frames(next))) = self.arrivals.front()
            && (*due <= now && *from == socket && span.extend(next))
        {
            self.arrivals.pop_front();
        }
        Some((socket, arrival))
    }

    /// When to look again. `waker` is woken if that changes.
    pub(super) fn wait(&mut self, waker: &Waker) -> Option<Instant> {
        self.waker = Some(waker.clone());
        let latest = self.arrivals.front()?.0 + GATHERING;
        let urgent = self.arrivals.iter().find(|(.., it)| !it.can_wait());
        Some(urgent.map_or(latest, |(due, ..)| latest.min(*due)))
    }
}
