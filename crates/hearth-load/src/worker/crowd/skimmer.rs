//! An unsampled reader's client, whose sockets are the crowd's to read.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::future::BoxFuture;
use hearth_client::{Address, Client, Event, Network, Output, Socket, now_ms};
use hearth_core::wire::call::Body;
use hearth_core::{Cid, GroupId};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep};

use super::inbox::{Arrival, Inbox};
use super::line::Line;
use super::readiness::{Next, Readiness};
use super::{Crowd, Subject};
use crate::worker::dial::{Dialer, Way};

/// A deadline counts as having passed this long ago at most.
const LONG_AGO: Duration = Duration::from_secs(1);

/// What a [`Connection`](hearth_client::Connection) is to other clients. It must follow one group, lightly.
pub(in crate::worker) struct Skimmer {
    client: Client,
    pub(in crate::worker) network: Network,
    dialer: Dialer,
    group: GroupId,
    crowd: Rc<RefCell<Crowd>>,
    inbox: Rc<RefCell<Inbox>>,
    dials: Vec<(Socket, Address, BoxFuture<'static, io::Result<TcpStream>>)>,
    /// The place in the crowd of each open socket.
    lines: Vec<(Socket, usize)>,
    /// Tells of a wrong frame, after the client's own events.
    fault: Option<Event>,
    timer: Pin<Box<Sleep>>,
    readiness: Readiness,
}

impl Skimmer {
    pub(in crate::worker) fn new(
        crowd: &Rc<RefCell<Crowd>>,
        Way {
            network,
            dialer,
            config,
        }: Way,
        subject: Subject,
    ) -> Self {
        let (group, copies) = (subject.group, &mut crowd.borrow_mut().copies);
        let inbox = Inbox::new(copies, subject, dialer.round_trip / 2, dialer.meter.clone());
        Self {
            client: Client::new(network.servers().len(), config),
            network,
            dialer,
            group,
            crowd: Rc::clone(crowd),
            inbox: Rc::new(RefCell::new(inbox)),
            dials: Vec::new(),
            lines: Vec::new(),
            fault: None,
            readiness: Readiness::default(),
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        }
    }

    /// The client, with its time set. What it is told is sent once [`Self::next`] is awaited.
    pub(in crate::worker) fn client(&mut self) -> &mut Client {
        self.set_time();
        &mut self.client
    }

    /// How many of its frames were the same as a verified copy.
    pub(in crate::worker) fn frames_compared(&self) -> u64 {
        self.inbox.borrow().frames
    }

    /// Works until there is an event. Dropping the future loses nothing.
    pub(in crate::worker) async fn next(&mut self) -> Event {
        std::future::poll_fn(|cx| self.poll_event(cx)).await
    }

    fn poll_event(&mut self, cx: &mut Context) -> Poll<Event> {
        loop {
            if let Some(event) = self.take_event() {
                return Poll::Ready(event);
            }
            let now = Instant::now();
            self.set_time();
            self.deliver(now);
            self.obey();
            while self.poll_dials(cx) {
                self.obey();
            }
            let next = self.approach_deadline(now);
            if let Some(event) = self.take_event() {
                return Poll::Ready(event);
            }
            let times = [next, self.inbox.borrow_mut().wait(cx.waker())];
            let Some(next) = times.into_iter().flatten().min() else {
                return Poll::Pending;
            };
            self.timer.as_mut().reset(next);
            ready!(self.timer.as_mut().poll(cx));
        }
    }

    /// Sets the client's time, which stands still short of a deadline while it has a line.
    fn set_time(&mut self) {
        let deadline_ms = self.client.deadline_ms().filter(|_| !self.lines.is_empty());
        let latest_ms = deadline_ms.map_or(u64::MAX, |it| it.saturating_sub(1));
        self.client.set_time(now_ms().min(latest_ms));
    }

    /// Lets the client's time reach its deadline, if it is ready for that. It has been given all that was due at `now`.
    /// Returns when to ask again, unless it has no deadline.
    fn approach_deadline(&mut self, now: Instant) -> Option<Instant> {
        let (deadline_ms, now_ms) = (self.client.deadline_ms()?, now_ms());
        let span = |from_ms: u64, to_ms: u64| Duration::from_millis(to_ms.saturating_sub(from_ms));
        let deadline = now + span(now_ms, deadline_ms) - span(deadline_ms, now_ms).min(LONG_AGO);
        if self.lines.is_empty() {
            return Some(deadline.max(now + Duration::from_millis(1)));
        }
        let one_way = self.dialer.round_trip / 2;
        match self.readiness.next(deadline, one_way, now) {
            Next::Wait(until) => Some(until),
            Next::Read => {
                let mut crowd = self.crowd.borrow_mut();
                self.lines.iter().for_each(|&(_, place)| crowd.read(place));
                Some(Instant::now() + one_way)
            }
            Next::Act => {
                self.client.set_time(now_ms);
                self.obey();
                Some(now)
            }
        }
    }

    fn take_event(&mut self) -> Option<Event> {
        let event = self.client.poll_event().or_else(|| self.fault.take())?;
        if let Event::Bodies { bodies, .. } = &event {
            let lacking = &mut self.inbox.borrow_mut().lacking;
            for Body { uri, bytes, .. } in bodies {
                // A later version may be on its way to the client.
                if lacking.get(&uri.post) == Some(&Cid::of(bytes)) {
                    lacking.remove(&uri.post);
                }
            }
        }
        Some(event)
    }

    /// Gives the client what is due.
    fn deliver(&mut self, now: Instant) {
        let (group, inbox) = (self.group, Rc::clone(&self.inbox));
        for (socket, arrival) in std::iter::from_fn(|| inbox.borrow_mut().pop(now)) {
            match arrival {
                Arrival::Frames(span) => self.client.receive(socket, &span.message(group)),
                Arrival::Frame(copy) => self.client.receive(socket, &copy.bytes),
                Arrival::Message(message) => {
                    self.client.receive(socket, &message);
                    self.network.heed(&mut self.client);
                }
                Arrival::Life(bytes) => self.client.receiving(socket, bytes),
                Arrival::End(why) => self.fail(socket, why),
                Arrival::Wrong(invalid) => {
                    self.fail(socket, invalid.to_string());
                    self.fault = Some(Event::Fault { group, invalid });
                }
            }
        }
    }

    fn fail(&mut self, socket: Socket, why: String) {
        self.forget(socket);
        self.client.closed(socket, why);
    }

    fn obey(&mut self) {
        while let Some(output) = self.client.poll_output(true) {
            match output {
                Output::Dial { socket, server } => {
                    let address = self.network.servers()[server].clone();
                    let dial = self.dialer.connect(&address);
                    self.dials.push((socket, address, dial));
                }
                Output::Close { socket } => self.forget(socket),
                Output::Send { socket, message } => {
                    let lines = &mut self.crowd.borrow_mut().lines;
                    for &(_, place) in self.lines.iter().filter(|it| it.0 == socket) {
                        lines[place].send(
                            &message.encode(),
                            Instant::now() + self.dialer.round_trip / 2,
                        );
                    }
                }
            }
        }
    }

    /// Returns whether a dial has ended.
    fn poll_dials(&mut self, cx: &mut Context) -> bool {
        let mut dials = self.dials.iter_mut().enumerate();
        let ended = dials.find_map(|(place, (.., dial))| match dial.as_mut().poll(cx) {
            Poll::Ready(stream) => Some((place, stream)),
            Poll::Pending => None,
        });
        let Some((place, stream)) = ended else {
            return false;
        };
        let ((socket, address, _), mut crowd) = (self.dials.remove(place), self.crowd.borrow_mut());
        if stream.is_ok() && self.client.is_knock(socket) {
            self.client.reached(socket);
            return true;
        }
        let (tls, inbox, upward) = (
            crowd.tls.clone(),
            Rc::clone(&self.inbox),
            crowd.upward.clone(),
        );
        let line =
            stream.and_then(|stream| Line::open(stream, (socket, &address), tls, inbox, upward));
        match line.and_then(|line| crowd.add(line)) {
            Ok(place) => {
                self.lines.push((socket, place));
                self.client.reached(socket);
            }
            Err(error) => self.client.closed(socket, format!("{address}: {error}")),
        }
        true
    }

    fn forget(&mut self, socket: Socket) {
        self.dials.retain(|it| it.0 != socket);
        for (_, place) in self.lines.extract_if(.., |it| it.0 == socket) {
            self.crowd.borrow_mut().remove(place);
        }
    }
}

impl Drop for Skimmer {
    fn drop(&mut self) {
        while let Some(&(socket, _)) = self.lines.first() {
            self.forget(socket);
        }
    }
}
