//! What is sent next, and when.
//!
//! Nothing can overtake what a socket has taken. So the queue stands here, where the most urgent
//! message goes first, and the socket gets only a [window](Window) of bytes. A message that would
//! fill much of that goes in pieces, and more urgent ones pass between them.

mod window;

use std::collections::VecDeque;

use bytes::Bytes;
use hearth_core::wire::{ClientMessage, Hello, Hold, Pass, Piece};
use hearth_core::{Blob, Did, PublicKey, limits};

use self::window::Window;
use crate::link::Owed;
use crate::outbox::{MESSAGE_BYTES, Outbox};

/// The passes in one offer. It then fits a new connection's window, and does not go in pieces.
const OFFERED_MEMBERS: usize = 12;

/// The kinds of message, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Retractions, revocations and moderation.
    Urgent,
    /// Follows, probes, calls and offers.
    Control,
    /// Edits that a member waits for.
    Live,
    /// Backlog, and bodies that the server has asked for.
    Bulk,
}

/// What is left of a message that goes in pieces.
struct Long {
    urgency: Urgency,
    rest: Bytes,
    /// How many of its runs a member waits for.
    live_runs: usize,
}

/// A control message that waits.
enum Waiting {
    Message(ClientMessage),
    /// A new connection's offer of these members' bodies. A large server has thousands, so they are signed
    /// only as they leave, and live edits go first.
    Offers(Vec<Did>, PublicKey, Blob),
}

/// The sending side of one connection.
pub(crate) struct Uplink {
    window: Window,
    /// Control messages that wait for room.
    control: VecDeque<Waiting>,
    /// Only the first is under way. No message passes one that is at least as urgent.
    long: VecDeque<Long>,
    /// When the last piece of one was sent.
    cut_ms: Option<u64>,
    /// How many have been sent to their ends.
    longs_sent: u64,
    /// What is counted already, and goes next.
    due: VecDeque<ClientMessage>,
    /// What each urgency above bulk has sent since the window was last open. Each may send one stretch.
    overdrawn_bytes: [usize; 3],
    /// Whether bodies come before backlog next time. They take turns.
    supplies_first: bool,
}

impl Uplink {
    pub(crate) fn new() -> Self {
        Self {
            window: Window::new(),
            control: VecDeque::new(),
            long: VecDeque::new(),
            cut_ms: None,
            longs_sent: 0,
            due: VecDeque::new(),
            overdrawn_bytes: [0; 3],
            supplies_first: true,
        }
    }

    pub(crate) fn queue(&mut self, message: ClientMessage) {
        // Edits pass the offers, and must not pass a `#seen`.
        let is_seen = matches!(message, ClientMessage::Seen(_));
        let mut waiting = self.control.iter().take_while(|_| is_seen);
        let offers = waiting.position(|it| matches!(it, Waiting::Offers(..)));
        self.control.insert(
            offers.unwrap_or(self.control.len()),
            Waiting::Message(message),
        );
    }

    /// Offers the bodies of all the members in `outbox` to the server that has said `hello`.
    pub(crate) fn offer(&mut self, outbox: &Outbox, hello: &Hello) {
        let members = Vec::from_iter(outbox.held.keys().copied());
        if !members.is_empty() {
            self.control.push_back(Waiting::Offers(
                members,
                hello.host,
                hello.challenge.clone(),
            ));
        }
    }

    fn next_control(&mut self, outbox: &Outbox) -> Option<ClientMessage> {
        match self.control.pop_front()? {
            Waiting::Message(message) => Some(message),
            Waiting::Offers(mut members, host, challenge) => {
                let next = members.drain(members.len().saturating_sub(OFFERED_MEMBERS)..);
                let held = next.filter_map(|member| outbox.held.get(&member));
                let passes = held
                    .map(|it| Pass::new(it, host, challenge.clone()))
                    .collect();
                if !members.is_empty() {
                    self.control
                        .push_front(Waiting::Offers(members, host, challenge));
                }
                Some(ClientMessage::Hold(Hold {
                    passes,
                    ..Hold::default()
                }))
            }
        }
    }

    /// Returns the time up to which all that was sent has arrived, if the pong shows that.
    pub(crate) fn ponged(&mut self, now_ms: u64, token: u64, outbox: &mut Outbox) -> Option<u64> {
        let sent_ms = self.window.ponged(now_ms, token)?;
        // Any run may be in a message that goes in pieces, or behind it.
        match Some(sent_ms) <= self.cut_ms {
            true => outbox.excused(now_ms),
            false => outbox.arrived(now_ms, sent_ms),
        }
        Some(sent_ms)
    }

    /// Whether an upload may explain the server's silence. It does not while a ping ahead of it is unanswered.
    pub(crate) fn is_uploading(&self) -> bool {
        self.window.is_behind_bytes()
    }

    /// The number of the long message that is being sent, or of the next while that one's end may
    /// still be on the line.
    pub(crate) fn upload(&self, now_ms: u64) -> Option<u64> {
        const END_MS: u64 = 10_000;
        let is_ending = self.is_uploading() && self.cut_ms.is_some_and(|at| now_ms < at + END_MS);
        (is_ending || !self.long.is_empty()).then_some(self.longs_sent)
    }

    /// What the server owes for edits. It cannot answer those that have yet to reach it.
    pub(crate) fn owed(&self, outbox: &Outbox) -> Owed {
        let owed = outbox.owed(self.long.iter().map(|long| long.live_runs).sum());
        match self.window.is_waiting() {
            true => owed.max(Owed::Backlog),
            false => owed,
        }
    }

    /// The next message. Only control messages go to a socket that has no room.
    pub(crate) fn poll(
        &mut self,
        now_ms: u64,
        has_room: bool,
        outbox: &mut Outbox,
    ) -> Option<ClientMessage> {
        while self.due.is_empty() {
            let is_open = self.window.is_open(now_ms);
            if is_open {
                self.overdrawn_bytes = [0; 3];
            }
            let (urgency, bytes, message) = match self.choose(now_ms, is_open, has_room, outbox) {
                Some((urgency, message)) => {
                    let bytes = size_bytes(&message);
                    if self.is_long(urgency, bytes) {
                        self.long.push_back(Long::new(urgency, &message));
                        continue;
                    }
                    (urgency, bytes, message)
                }
                None => self.cut(now_ms, is_open, has_room)?,
            };
            if let Some(overdrawn_bytes) = self.overdrawn_bytes.get_mut(urgency as usize) {
                *overdrawn_bytes += bytes;
            }
            let marks = self.window.sent(now_ms, bytes);
            let [before, after] = marks.map(|mark| mark.map(ClientMessage::Ping));
            if after.is_none() {
                return Some(message);
            }
            (self.due).extend([before, Some(message), after].into_iter().flatten());
        }
        self.due.pop_front()
    }

    fn may_send(&self, urgency: Urgency, is_open: bool) -> bool {
        let overdrawn = self.overdrawn_bytes.get(urgency as usize);
        is_open || overdrawn.is_some_and(|bytes| *bytes < self.window.stretch_bytes())
    }

    /// A new message, if one may go. Control comes first while there is room for it, as a `#seen`
    /// must reach a host that has lost entries before any write does.
    fn choose(
        &mut self,
        now_ms: u64,
        is_open: bool,
        has_room: bool,
        outbox: &mut Outbox,
    ) -> Option<(Urgency, ClientMessage)> {
        use Urgency::{Bulk, Control, Live, Urgent};
        let order = match self.control.front() {
            Some(Waiting::Offers(..)) => [Urgent, Live, Control, Bulk],
            _ => [Control, Urgent, Live, Bulk],
        };
        order.into_iter().find_map(|urgency| {
            let is_behind = self.long.iter().any(|long| long.urgency <= urgency);
            if is_behind || !self.may_send(urgency, is_open) || !has_room && urgency != Control {
                return None;
            }
            // Every run costs a signature, so runs stay long where pieces can be passed.
            let most_bytes = match urgency != Urgent {
                true => self.window.bytes().max(MESSAGE_BYTES),
                false => self.window.stretch_bytes(),
            };
            let submit = |outbox: &mut Outbox| {
                let submit = outbox.poll_submit(now_ms, urgency, most_bytes);
                submit.map(ClientMessage::Submit)
            };
            let supply = |outbox: &mut Outbox| outbox.poll_supply().map(ClientMessage::Supply);
            let message = match urgency {
                Control => self.next_control(outbox),
                Urgent | Live => submit(outbox),
                Bulk if self.supplies_first => supply(outbox).or_else(|| submit(outbox)),
                Bulk => submit(outbox).or_else(|| supply(outbox)),
            }?;
            if urgency == Bulk {
                self.supplies_first = matches!(message, ClientMessage::Submit(_));
            }
            Some((urgency, message))
        })
    }

    /// An urgent message is sealed to fit a stretch, and must not wait for another's last piece
    /// because of one long edit.
    fn is_long(&self, urgency: Urgency, bytes: usize) -> bool {
        let slack_bytes = usize::from(urgency == Urgency::Urgent) * limits::EDIT_BYTES;
        bytes > 2 * self.window.stretch_bytes() + slack_bytes
    }

    /// The next piece, which is as urgent as whatever waits behind it.
    fn cut(
        &mut self,
        now_ms: u64,
        is_open: bool,
        has_room: bool,
    ) -> Option<(Urgency, usize, ClientMessage)> {
        let urgency = self.long.iter().map(|long| long.urgency).min()?;
        if !has_room || !self.may_send(urgency, is_open) {
            return None;
        }
        let rest = &mut self.long.front_mut()?.rest;
        let size_bytes = rest.len().min(self.window.stretch_bytes());
        let size_bytes = size_bytes.min(limits::CLIENT_MESSAGE_BYTES / 2);
        let (bytes, last) = (Blob(rest.split_to(size_bytes)), rest.is_empty());
        if last {
            self.long.pop_front();
            self.longs_sent += 1;
        }
        self.cut_ms = Some(now_ms);
        let piece = ClientMessage::Piece(Piece { bytes, last });
        Some((urgency, size_bytes, piece))
    }
}

impl Long {
    fn new(urgency: Urgency, message: &ClientMessage) -> Self {
        let live_runs = match message {
            ClientMessage::Submit(submit) => submit.runs.iter().filter(|run| !run.backlog).count(),
            _ => 0,
        };
        Self {
            urgency,
            rest: message.encode().into(),
            live_runs,
        }
    }
}

/// About how long a message is. The long kinds are not encoded to find out.
fn size_bytes(message: &ClientMessage) -> usize {
    match message {
        ClientMessage::Submit(submit) => submit.runs.iter().map(crate::outbox::run_bytes).sum(),
        ClientMessage::Supply(supply) => crate::outbox::supply_bytes(&supply.bodies),
        other => other.encode().len(),
    }
}
