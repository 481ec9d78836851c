//! The client as its driver sees it: the time and messages in, outputs and events out.

use hearth_core::Invalid;
use hearth_core::limits::QUIET_MS;
use hearth_core::log::compact::CompactFrame;
use hearth_core::wire::{
    Call, Hello, Problem, ProblemCode, Reply, ServerMessage, Servers, Unserved,
};

use super::Client;
use crate::follow::Outline;
use crate::link::{Excuse, Owed};
use crate::outbox::Sign;
use crate::session::{Asker, Session};
use crate::{Event, Output, Socket, count};

/// Why a host or relay that is older than this program is left. Edits wait as they do with no network.
const HOST_TOO_OLD: &str =
    "the host runs a release that is too old for this program; its operator must upgrade it";
/// The pause after a call that a talking server did not answer.
const UNANSWERED_PAUSE_MS: u32 = 1_000;

impl Client {
    /// Sets the time, in milliseconds on a clock that counts time asleep. Do so before any other
    /// use. An earlier time than the last is ignored.
    pub fn set_time(&mut self, now_ms: u64) {
        self.session.now_ms = self.session.now_ms.max(now_ms);
    }

    /// When to call [`Client::poll_output`] again, if it has given `None` and nothing else happens.
    pub fn deadline_ms(&self) -> Option<u64> {
        let session = &self.session;
        let deadlines = [
            session.link.deadline_ms(),
            session.outbox.deadline_ms(&session.flow),
            session.oldest_call().map(|(_, at_ms)| at_ms),
            self.next_payment_ms(),
            session.poll_ms,
            self.put_off_until_ms()
                .filter(|at_ms| *at_ms > session.now_ms),
            session.nonces.due_ms(),
            self.due.first().map(|(at_ms, _)| *at_ms),
            Some(session.views.paused_ms).filter(|at_ms| *at_ms > session.now_ms),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// The next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.session
            .events
            .pop_front()
            .inspect(|it| self.heed_paid(it))
    }

    /// The next thing to do with the sockets. Runs are sealed only if the socket `has_room`, and
    /// only as fast as the server's pongs show that they arrive.
    pub fn poll_output(&mut self, has_room: bool) -> Option<Output> {
        self.expire();
        let session = &mut self.session;
        if let Some(socket) = session.link.socket() {
            let has_room = has_room && !session.link.is_silent();
            let message = (session.uplink).poll(session.now_ms, has_room, &mut session.outbox);
            session.events.extend(session.outbox.sealings.drain(..));
            if let Some(message) = message {
                return Some(Output::Send { socket, message });
            }
        }
        let owed = self.owed();
        let session = &mut self.session;
        let owed = owed.max(session.uplink.owed(&session.outbox));
        session.link.set_uploading(session.uplink.is_uploading());
        let is_awaited = self.is_awaited();
        let session = &mut self.session;
        (session.link).watch(session.now_ms, owed, is_awaited, &mut session.rng);
        (session.link).scout(session.now_ms, self.doubting > 0, &mut session.rng);
        session.link.poll_output()
    }

    /// What the server owes the followers and the calls.
    fn owed(&self) -> Owed {
        let session = &self.session;
        let is_awaited = |(token, (_, asker)): (&u64, &(u64, Asker))| match asker {
            Asker::Follower(group) => (self.followers.get(group))
                .is_some_and(|it| !it.is_unwatched(session) && !it.is_asking_again(*token)),
            Asker::Caller(asked) => !matches!(asked.0, Call::KeepTexts(_) | Call::GetOwnPosts(_)),
        };
        if self.expectant > 0 || session.now_ms < self.preparing_until_ms {
            Owed::Progress
        } else if session.calls.iter().any(is_awaited) {
            Owed::Life
        } else if self.watches {
            Owed::Watch
        } else if self.doubting > 0 {
            Owed::Confirmation
        } else if self.overdue + session.calls.len() > 0 {
            Owed::Backlog
        } else {
            Owed::Nothing
        }
    }

    /// Whether anyone may be waiting for a connection. Readers who look count unless a backlog shows that
    /// the client is returning from an absence.
    fn is_awaited(&self) -> bool {
        let Session { now_ms, outbox, .. } = &self.session;
        outbox.is_awaited(*now_ms)
            || *now_ms < self.awaited_until_ms
            || self.watches
            || self
                .put_off_until_ms()
                .is_some_and(|at_ms| at_ms <= *now_ms)
            || outbox.pending() == 0
                && !self.followers.is_empty()
                && *now_ms < self.watched_until_ms
    }

    /// Its views may hold texts that were retracted during its absence, so it cannot wait for as long as a backlog can.
    fn put_off_until_ms(&self) -> Option<u64> {
        (self.session.link.put_off_until_ms()).filter(|_| !self.followers.is_empty())
    }

    /// Whether nobody waits for the connection that this socket is being dialled for. A driver may
    /// tell the server, which can then serve others first.
    pub fn is_patient(&self, socket: Socket) -> bool {
        self.session.link.is_patient(socket)
    }

    /// Whether this socket is being dialled only to see if it is [reached](Client::reached), and will then be closed.
    /// A driver that sends nothing on it spares the server a handshake.
    pub fn is_knock(&self, socket: Socket) -> bool {
        self.session.link.is_knock(socket)
    }

    /// Whether this socket is being dialled to get away from the server in use. If its address is a
    /// name for several, a driver should not always try those in the same order.
    pub fn seeks_another(&self, socket: Socket) -> bool {
        self.session.link.seeks_another(socket)
    }

    /// The server's machine has accepted a socket's connection, though it has yet to say hello. A
    /// driver that says so keeps the client from taking a busy server for a dead one.
    pub fn reached(&mut self, socket: Socket) {
        let session = &mut self.session;
        session.link.reached(session.now_ms, socket);
        (session.outbox).dialling(session.now_ms, session.link.is_reaching());
        if !self.is_connected() {
            // From now on, stale views count their time without news.
            for group in Vec::from_iter(self.followers.keys().copied()) {
                self.with_follower(group, |_, _| {});
            }
        }
    }

    /// When a wait for a reply that began at `since_ms` ends in [silence](crate::silence), unless
    /// more comes.
    pub fn wait_ends_ms(&self, since_ms: u64, patience_ms: u64) -> u64 {
        self.session.wait_ends_ms(since_ms, patience_ms)
    }

    /// This many bytes of a message have arrived, so the server is neither silent nor idle.
    pub fn receiving(&mut self, socket: Socket, bytes: usize) {
        if self.session.link.socket() == Some(socket) {
            self.session.flow.arriving(self.session.now_ms, bytes);
            self.session.link.heard(self.session.now_ms);
            self.session.link.progressed(self.session.now_ms);
        }
    }

    /// One WebSocket message has arrived.
    pub fn receive(&mut self, socket: Socket, bytes: &[u8]) {
        if let Err(invalid) = self.read(socket, bytes) {
            self.closed(socket, format!("the server's message is wrong: {invalid}"));
        }
    }

    /// Several have arrived together. This does what [`Client::receive`] would do with each, at less cost.
    pub fn receive_all<'a>(
        &mut self,
        socket: Socket,
        messages: impl IntoIterator<Item = &'a [u8]>,
    ) {
        let mut frames = Vec::<(CompactFrame, usize)>::new();
        for message in messages {
            let frame = CompactFrame::parse(message).and_then(Result::ok);
            if frames.last().map(|it| it.0.tag) != frame.as_ref().map(|it| it.tag) {
                self.take_compact(socket, &std::mem::take(&mut frames));
            }
            match frame.filter(|_| self.session.link.socket() == Some(socket)) {
                Some(frame) => {
                    self.note_message(message.len());
                    frames.push((frame, message.len()));
                }
                None => self.receive(socket, message),
            }
        }
        self.take_compact(socket, &frames);
    }

    /// A socket has closed, or could not be opened.
    pub fn closed(&mut self, socket: Socket, why: String) {
        let session = &mut self.session;
        if session
            .link
            .closed(session.now_ms, socket, &mut session.rng)
        {
            if !session.link.is_reaching() {
                session
                    .outbox
                    .failed_to_dial(session.link.is_in_first_round());
            }
            session.events.push_back(Event::Disconnected { why });
            if self.is_connected() {
                self.switch(None);
            }
        }
    }

    /// The server in use, and what it has lately said of the others. A driver may ignore that.
    pub fn take_directions(&mut self) -> Option<(usize, Servers)> {
        let servers = *self.directions.take()?;
        Some((self.session.link.server()?, servers))
    }

    /// The list of servers has changed. It is now this long, and has the one in use at `place`.
    pub fn relist(&mut self, servers: usize, place: usize) {
        let session = &mut self.session;
        session.link.relist(servers, place, &mut session.rng);
        for event in &mut session.events {
            if let Event::Connected { server } = event {
                *server = place;
            }
        }
        session.events.push_back(Event::Relisted);
    }

    /// Tries the servers at these places before the others, since they follow this client's groups. A new list ends that.
    pub fn prefer(&mut self, places: Vec<usize>) {
        self.session.link.prefer(places);
    }

    /// Moves to the server at this place if it says hello, unless such a move was tried lately.
    pub fn advise(&mut self, server: usize) {
        self.session.link.advise(self.session.now_ms, server);
    }

    /// Takes frames of one group that came one after another, each with its length.
    fn take_compact(&mut self, socket: Socket, frames: &[(CompactFrame, usize)]) {
        let group = frames.first().and_then(|it| self.compact_group(it.0.tag));
        if let Some(group) = group.filter(|_| self.session.link.socket() == Some(socket)) {
            self.with_follower(group, |it, session| it.compact_frames(session, frames));
        }
    }

    fn note_message(&mut self, size_bytes: usize) {
        self.session.flow.arriving(self.session.now_ms, size_bytes);
        self.session.flow.rest();
        self.session.link.heard(self.session.now_ms);
    }

    fn read(&mut self, socket: Socket, bytes: &[u8]) -> Result<(), Invalid> {
        let in_use = self.session.link.socket() == Some(socket);
        if in_use {
            self.note_message(bytes.len());
            if self.skims
                && let Some((header, frame)) = Outline::of(bytes)
                && (self.followers.get(&header.group)).is_none_or(|it| it.is_light())
            {
                self.with_follower(header.group, |follower, session| {
                    follower.skim(session, header, &frame, bytes.len());
                });
                return Ok(());
            }
        }
        if let Some(frame) = CompactFrame::parse(bytes).transpose()? {
            self.take_compact(socket, &[(frame, bytes.len())]);
            return Ok(());
        }
        match ServerMessage::decode(bytes)? {
            Some(ServerMessage::Error(problem)) => self.closed(socket, problem.message),
            Some(ServerMessage::Hello(hello)) if !in_use => self.greeted(socket, hello)?,
            Some(message) if in_use => self.dispatch(message, bytes.len())?,
            _ => {}
        }
        Ok(())
    }

    fn greeted(&mut self, socket: Socket, hello: Hello) -> Result<(), Invalid> {
        Invalid::known_version(hello.v)?;
        if self.session.host.is_some_and(|host| host != hello.host) {
            return Err(Invalid::Shape(
                "its key is not this host's; check the server's address",
            ));
        }
        // A server that could pass for one that signs no heads would be believed about freshness.
        let offers_all = hello.signs_heads && hello.pieces && hello.polls;
        if hello.rules < Some(hearth_core::rules::RULES_VERSION) || !offers_all {
            self.closed(socket, HOST_TOO_OLD.into());
            return Ok(());
        }
        let is_trial = hello
            .warrant
            .is_some_and(|it| it.serial == hearth_core::Warrant::TRIAL_SERIAL);
        if is_trial && self.serial() > hearth_core::Warrant::TRIAL_SERIAL {
            return Err(Invalid::Shape(
                "it is only a trial restore of this host; check the server's address",
            ));
        }
        let in_use = self.session.hello.as_ref().and_then(|it| it.node);
        if self.seeks_another(socket) && in_use.is_some() && in_use == hello.node {
            self.closed(socket, "it is the node in use".into());
        } else if self.session.link.is_no_quicker(socket, hello.lag_ms) {
            self.closed(socket, "it is no quicker than the relay in use".into());
        } else if self.session.link.declines(
            self.session.now_ms,
            socket,
            hello.swamped,
            self.session.flow.is_amid(),
        ) {
            self.closed(socket, "a move to it would not help".into());
            self.heed_lateness();
        } else if let Some(server) = self.session.link.greeted(self.session.now_ms, socket) {
            self.session.events.push_back(Event::Connected { server });
            self.switch(Some(hello));
        }
        Ok(())
    }

    fn heed_lateness(&mut self) {
        for group in Vec::from_iter(self.followers.keys().copied()) {
            self.with_follower(group, |it, session| it.heed_lateness(session));
        }
    }

    /// Starts on a new connection, or on none.
    pub(super) fn switch(&mut self, hello: Option<Hello>) {
        self.session.switch(hello);
        self.show_attestations();
        // The last server may have crashed with the only copies.
        self.debts.patient_ms = 0;
        self.owes_offers = true;
        if let Some(credit) = self.session.hello.as_ref().map(|it| it.credit) {
            self.take_credit(credit);
        }
        self.offer();
        self.pay_now();
        for group in self.followers.keys().copied().collect::<Vec<_>>() {
            self.with_follower(group, |it, session| it.reconnected(session));
        }
    }

    /// No credit at all says that the server's network is jammed. Whatever can wait then does.
    fn take_credit(&mut self, credit: u32) {
        let session = &mut self.session;
        session.outbox.set_credit(credit);
        if credit > 0 {
            return session.link.hush(0);
        }
        let until_ms = session.now_ms + session.jitter(2 * QUIET_MS);
        session.link.hush(until_ms);
        (session.views.paused_ms, self.debts.patient_ms) = (until_ms, until_ms);
    }

    fn offer(&mut self) {
        let session = &mut self.session;
        if let Some(hello) = &session.hello
            && session.now_ms >= session.views.paused_ms
            && std::mem::take(&mut self.owes_offers)
        {
            session.uplink.offer(&session.outbox, hello);
        }
    }

    fn dispatch(&mut self, message: ServerMessage, bytes: usize) -> Result<(), Invalid> {
        if let ServerMessage::Unserved(Unserved { group }) = &message
            && let Some(follower) = self.followers.get_mut(group)
        {
            follower.hear_of_outage(&self.session);
            let is_idle = follower.is_unwatched(&self.session) && follower.noted.1 == Owed::Nothing;
            if is_idle && self.owed() < Owed::Watch && self.pending() == 0 {
                return Ok(());
            }
        }
        let session = &mut self.session;
        match message {
            ServerMessage::Answers(answers) => {
                self.take_credit(answers.credit);
                let session = &mut self.session;
                if answers.runs.is_empty() {
                    session.outbox.excused(session.now_ms);
                    session.link.excused(session.now_ms);
                }
                for answered in answers.runs {
                    let (now_ms, link) = (session.now_ms, &session.link);
                    match (session.outbox).answered(now_ms, answered, link, &mut session.events) {
                        Sign::Working(took_ms) => {
                            session.link.took(took_ms);
                            session.link.progressed(now_ms);
                        }
                        Sign::Busy => session.link.was_busy(now_ms),
                        Sign::None => {}
                    }
                }
            }
            ServerMessage::Paid(paid) => self.hear_paid(paid),
            ServerMessage::Decided(word) => {
                (word.edits.into_iter()).for_each(|edit| session.outbox.wake(edit));
            }
            ServerMessage::Frame(frame) => {
                let header = frame.header.unverified()?;
                self.with_follower(header.group, |follower, session| {
                    follower.frame(session, header, Some(frame), bytes);
                });
            }
            ServerMessage::Checkpoint(signed) => {
                let group = signed.unverified()?.group;
                self.with_follower(group, |it, session| it.checkpoint(session, &signed));
            }
            ServerMessage::Judged(signed) => {
                let group = signed.unverified()?.group;
                self.with_follower(group, |it, session| it.judged(session, &signed));
            }
            ServerMessage::Head(head) => {
                self.with_follower(head.group, |it, session| it.head(session, head));
            }
            ServerMessage::Heads(answer) => self.take_heads(answer),
            ServerMessage::Ended(ended) => {
                self.with_follower(ended.group, |it, session| it.ended(session, ended.problem));
            }
            ServerMessage::Reply(response) => self.reply(response.token, response.reply),
            ServerMessage::Servers(servers) => self.directions = Some(Box::new(servers)),
            ServerMessage::Pong(beat) => {
                let outbox = &mut session.outbox;
                if let Some(sent_ms) = session.uplink.ponged(session.now_ms, beat.token, outbox) {
                    session.link.arrived(session.now_ms, sent_ms);
                }
                session.link.ponged(session.now_ms, beat.token);
            }
            ServerMessage::CutOff(_) => {
                session.link.cut_off(session.now_ms, &mut session.rng);
                (self.followers.values_mut()).for_each(|it| it.hear_of_outage(session));
            }
            ServerMessage::Unserved(unserved) => {
                let excuse = Excuse {
                    group: Some(unserved.group),
                    upload: session.uplink.upload(session.now_ms),
                };
                (session.link).unserved(session.now_ms, excuse, &mut session.rng);
            }
            ServerMessage::Late(_) => {
                session.link.late(session.now_ms);
                self.heed_lateness();
            }
            ServerMessage::Slow(_) => session.link.advise_any(session.now_ms, &mut session.rng),
            ServerMessage::Lagging(it) => {
                (session.link).lagging(session.now_ms, it, &mut session.rng)
            }
            ServerMessage::Want(want) => session.events.push_back(Event::Want(want)),
            _ => {}
        }
        Ok(())
    }

    fn reply(&mut self, token: u64, reply: Reply) {
        match self.session.end_call(token, &reply) {
            Some(Asker::Caller(_)) if self.hear_of_payment(token, &reply) => {}
            Some(Asker::Caller(_)) => {
                self.session.events.push_back(Event::Reply { token, reply });
            }
            Some(Asker::Follower(group)) => {
                self.with_follower(group, |it, session| it.reply(session, token, reply));
            }
            None => {}
        }
    }

    fn expire(&mut self) {
        let now_ms = self.session.now_ms;
        let session = &mut self.session;
        (session.outbox).expire(now_ms, &session.flow, &mut session.events);
        while let Some((token, at_ms)) = self.session.oldest_call()
            && at_ms <= now_ms
        {
            count!("calls_unanswered");
            // A server that is silent is found out by its pings, so one that is still in use is busy.
            let problem = Problem {
                retry_ms: self.session.link.is_steady().then_some(UNANSWERED_PAUSE_MS),
                ..ProblemCode::Unavailable.because("no server answered in time; try again")
            };
            self.reply(token, Reply::Problem(problem));
        }
        while let Some(&(at_ms, group)) = self.due.first()
            && at_ms <= now_ms
        {
            self.with_follower(group, |_, _| {});
        }
        self.offer();
        self.poll();
        self.session.renew_nonce();
        self.pay();
        while let Some(group) = self.session.views.next(now_ms) {
            self.with_follower(group, |follower, _| follower.take_turn());
        }
    }
}
