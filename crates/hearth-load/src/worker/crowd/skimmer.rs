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
use super::{Crowd, Subject};
use crate::worker::dial::{Dialer, Way};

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
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        }
    }

    /// The client, with its time set. What it is told is sent once [`Self::next`] is awaited.
    pub(in crate::worker) fn client(&mut self) -> &mut Client {
        self.client.set_time(now_ms());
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
            let (now, now_ms) = (Instant::now(), now_ms());
            self.client.set_time(now_ms);
            self.deliver(now);
            self.obey(now);
            while self.poll_dials(cx) {
                self.obey(now);
            }
            let next = self.flush(now);
            if let Some(event) = self.take_event() {
                return Poll::Ready(event);
            }
            let wait = |at_ms: u64| Duration::from_millis(at_ms.saturating_sub(now_ms).max(1));
            let deadline = self.client.deadline_ms().map(|at_ms| now + wait(at_ms));
            self.tell_deadline(deadline);
            let times = [next, deadline, self.inbox.borrow_mut().wait(cx.waker())];
            let Some(next) = times.into_iter().flatten().min() else {
                return Poll::Pending;
            };
            self.timer.as_mut().reset(next);
            ready!(self.timer.as_mut().poll(cx));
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

    fn obey(&mut self, now: Instant) {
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
                        lines[place].send(&message.encode(), now + self.dialer.round_trip / 2);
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
        let (tls, inbox) = (crowd.tls.clone(), Rc::clone(&self.inbox));
        let line = stream.and_then(|stream| Line::open(stream, (socket, &address), tls, inbox));
        match line.and_then(|line| crowd.add(line)) {
            Ok(place) => {
                self.lines.push((socket, place));
                self.client.reached(socket);
            }
            Err(error) => self.client.closed(socket, format!("{address}: {error}")),
        }
        true
    }

    fn flush(&self, now: Instant) -> Option<Instant> {
        let lines = &mut self.crowd.borrow_mut().lines;
        let places = self.lines.iter().map(|&(_, place)| place);
        places.filter_map(|place| lines[place].flush(now)).min()
    }

    /// What the client is to have by its deadline must be read one delay before that.
    fn tell_deadline(&self, deadline: Option<Instant>) {
        let needed = deadline.map(|it| it - self.dialer.round_trip / 2);
        for &(_, place) in &self.lines {
            self.crowd.borrow_mut().lines[place].turns.needed = needed;
        }
    }

    fn forget(&mut self, socket: Socket) {
        self.dials.retain(|it| it.0 != socket);
        for (_, place) in self.lines.extract_if(.., |it| it.0 == socket) {
            self.crowd.borrow_mut().lines.remove(place);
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
