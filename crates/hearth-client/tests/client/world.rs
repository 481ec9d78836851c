//! One client and three servers that share a [`Host`].

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use hearth_client::*;
use hearth_core::log::compact::{AuthorTable, Packed, Told};
use hearth_core::wire::*;
use hearth_core::*;

use crate::host::{Host, device};

/// How a server behaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    Up,
    /// Closes its connections, and refuses new ones.
    Dead,
    /// Keeps its connections and takes new ones, but says nothing.
    Frozen,
    /// Keeps its connections, and nothing reaches it.
    OutOfReach,
    /// Talks, but has no majority.
    CutOff,
    /// Refuses edits as overload.
    Busy,
    /// Has room only for the plain runs that a node takes however many flood it.
    Flooded,
    /// Takes only withdrawals and moderation.
    Suspended,
    /// Keeps edits unanswered, and says so with each pong.
    Queueing,
    /// Works, but says with each head that there is another group which it cannot serve.
    Stranded,
    /// The same, of yet another group.
    Split,
    /// Keeps views waiting for their turn.
    Crowded,
    /// Confirms no head, and says that the whole host is late.
    Late,
}

struct Line {
    server: usize,
    greeted: bool,
    /// Each message with the time that it arrives, in microseconds.
    inbox: VecDeque<(u64, ClientMessage)>,
    /// The submissions and views that wait for their turn.
    queued: Vec<ClientMessage>,
    pieces: Vec<u8>,
    /// What is followed; `after` is the cursor.
    follow: Option<Follow>,
    feed: Option<Feed>,
    /// The number of the last checkpoint sent.
    checkpoint: Seq,
    /// Those whom the last terms of a poll named.
    members: Vec<Did>,
}

/// One `#follow`, and what its compact frames have defined.
type Feed = Rc<RefCell<(Follow, AuthorTable, Told)>>;

/// Changes a message on its way to the client, and says whether it arrives.
type Meddler = Box<dyn FnMut(&mut ServerMessage) -> bool>;

pub(crate) struct World {
    pub(crate) host: Host,
    pub(crate) client: Client,
    pub(crate) now_ms: u64,
    pub(crate) health: [Health; 3],
    pub(crate) credit: u32,
    /// If present, it gets what would reach the client.
    pub(crate) held_back: Option<Vec<(Socket, Vec<u8>)>>,
    /// How long a message takes to reach the client.
    pub(crate) delay_ms: u64,
    /// How long a server's machine takes to accept a connection.
    pub(crate) reach_ms: u64,
    /// The dials and knocks that it has yet to accept, each with its time.
    reaching: VecDeque<(u64, Socket)>,
    /// What the client's uplink carries in a second. Its buffers have no bound.
    pub(crate) uplink_bytes_s: Option<u64>,
    /// When it has carried all that it was given, in microseconds.
    uplink_free_us: u64,
    /// Whether servers say that they are failing a crowd.
    pub(crate) swamped: bool,
    /// Whether servers never get round to a caller for whom nobody waits.
    pub(crate) puts_off: bool,
    /// Whether servers send compact frames to those who ask.
    pub(crate) compact: bool,
    /// How many such frames have arrived.
    pub(crate) compact_frames: usize,
    pub(crate) meddler: Meddler,
    pub(crate) events: Vec<Event>,
    /// All that the client has sent. A message in pieces is here once, and whole.
    pub(crate) sent: Vec<ClientMessage>,
    pub(crate) dials: usize,
    /// Whether the client has one address, which leads to each server in turn.
    is_balanced: bool,
    lines: BTreeMap<Socket, Line>,
    on_the_way: VecDeque<(u64, Socket, ServerMessage, Option<Feed>)>,
}

/// The message as a compact frame, if it is a frame that can be one and that was asked for.
fn pack(message: &ServerMessage, feed: &Feed) -> Option<Vec<u8>> {
    let (follow, authors, told) = &mut *feed.borrow_mut();
    let (ServerMessage::Frame(frame), true) = (message, follow.compact) else {
        return None;
    };
    let whole = frame.entries(&frame.header.unverified().ok()?, None);
    let cast = whole.ok().and_then(|entries| authors.cast(&entries));
    let packed = Packed::new(
        frame,
        cast.as_ref(),
        follow.channels.as_deref(),
        follow.bodies,
        follow.rows,
    )?;
    Some(packed.message(told).into())
}

fn is_ordinary(submission: &Submission) -> bool {
    let edits = Run::open(&submission.run).unwrap().edits;
    (edits.iter()).any(|(_, it)| it.action.class() == Class::Ordinary)
}

pub(crate) fn config() -> Config {
    Config {
        seed: 1,
        first_server: Some(0),
        ..Config::default()
    }
}

impl World {
    /// The client is offline.
    pub(crate) fn with(host: Host, config: Config) -> Self {
        let mut client = Client::new(3, config);
        client.set_time(1_000_000);
        Self {
            host,
            client,
            now_ms: 1_000_000,
            health: [Health::Up; 3],
            credit: 1000,
            held_back: None,
            delay_ms: 1,
            reach_ms: 0,
            reaching: VecDeque::new(),
            uplink_bytes_s: None,
            uplink_free_us: 0,
            swamped: false,
            puts_off: false,
            compact: true,
            compact_frames: 0,
            meddler: Box::new(|_| true),
            events: Vec::new(),
            sent: Vec::new(),
            dials: 0,
            is_balanced: false,
            lines: BTreeMap::new(),
            on_the_way: VecDeque::new(),
        }
    }

    pub(crate) fn offline() -> Self {
        Self::with(Host::new(), config())
    }

    /// The client is offline, and knows only a load balancer.
    pub(crate) fn balanced() -> Self {
        let mut world = Self::offline();
        (world.client, world.is_balanced) = (Client::new(1, config()), true);
        world.client.set_time(world.now_ms);
        world
    }

    /// The client is connected to server 0.
    pub(crate) fn online() -> Self {
        let mut world = Self::offline();
        world.client.connect();
        world.run(10);
        world
    }

    /// The client follows `host`'s group, and is fresh.
    pub(crate) fn following(host: Host, following: Following) -> Self {
        let mut world = Self::with(host, config());
        world.client.connect();
        world.client.follow(world.host.group, following);
        world.until(|world| world.status().fresh);
        world
    }

    pub(crate) fn status(&self) -> Status {
        self.client.status(self.host.group).unwrap()
    }

    pub(crate) fn view(&self) -> &View {
        self.client.view(self.host.group).unwrap()
    }

    pub(crate) fn write(&mut self, name: &str, action: Action) -> EditId {
        self.send(name, Writing::new(action, self.now_ms * 1000))
    }

    pub(crate) fn send(&mut self, name: &str, writing: Writing) -> EditId {
        let group = Some(self.host.group);
        self.client.write(&device(name), group, writing).unwrap()
    }

    pub(crate) fn writing(&self, text: &str) -> Writing {
        let action = Action::Post {
            channel: self.host.channels[0],
            content: Content::of(text.as_bytes()),
            parent: None,
        };
        Writing {
            body: Some(text.as_bytes().to_vec().into()),
            ..Writing::new(action, self.now_ms * 1000)
        }
    }

    pub(crate) fn post(&mut self, name: &str, text: &str) -> EditId {
        self.send(name, self.writing(text))
    }

    /// The one verdict that the client has reported on an edit, if any.
    pub(crate) fn verdict(&self, id: EditId) -> Option<Verdict> {
        let answers = self.events.iter().flat_map(|event| match event {
            Event::Answers { answers, .. } => &answers[..],
            _ => &[],
        });
        let answers = answers.filter(|(answered, _)| *answered == id);
        let mut verdicts = answers.filter_map(|(_, answer)| answer.verdict());
        let verdict = verdicts.next();
        assert_eq!(verdicts.next(), None, "a verdict is reported once");
        verdict
    }

    pub(crate) fn seq_of(&self, id: EditId) -> Seq {
        match self.verdict(id) {
            Some(Verdict::Saved(seq)) => seq,
            other => panic!("{other:?}"),
        }
    }

    pub(crate) fn submissions(&self) -> Vec<&Submission> {
        let runs = self.sent.iter().flat_map(|message| match message {
            ClientMessage::Submit(submit) => &submit.runs[..],
            _ => &[],
        });
        runs.collect()
    }

    pub(crate) fn count(&self, wanted: impl Fn(&Event) -> bool) -> usize {
        self.events.iter().filter(|event| wanted(event)).count()
    }

    /// The oldest socket that is open.
    pub(crate) fn socket(&self) -> Socket {
        *self.lines.keys().next().unwrap()
    }

    /// The server at the other end of that socket.
    pub(crate) fn server(&self) -> usize {
        self.lines[&self.socket()].server
    }

    /// The servers that the client has used, in order.
    pub(crate) fn servers(&self) -> Vec<usize> {
        let servers = self.events.iter().filter_map(|event| match event {
            Event::Connected { server } => Some(*server),
            _ => None,
        });
        servers.collect()
    }

    /// Runs until every edit has its verdict. Returns how long that took.
    pub(crate) fn drain(&mut self) -> u64 {
        self.until(|world| world.client.pending() == 0)
    }

    /// Runs until these posts are loaded, with every body that can be had.
    pub(crate) fn read(&mut self, channel: u16, before: Option<u32>, limit: u32) -> Vec<PostView> {
        let mut window = None;
        self.until(|world| {
            window = world.client.posts(world.host.group, channel, before, limit);
            window.as_ref().is_some_and(|window| window.settled)
        });
        window.unwrap().posts
    }

    /// Runs until the view has all that is saved.
    pub(crate) fn sync(&mut self) {
        let (mine, seen) = (self.client.sync(self.host.group), self.events.len());
        let done =
            |event: &Event| matches!(event, Event::Current { ticket, .. } if *ticket >= mine);
        self.until(|world| world.events[seen..].iter().any(done));
    }

    pub(crate) fn until(&mut self, mut done: impl FnMut(&mut Self) -> bool) -> u64 {
        let began_ms = self.now_ms;
        while !done(self) {
            assert!(self.now_ms < began_ms + 120_000, "it never happened");
            self.step(self.now_ms + 1000);
        }
        self.now_ms - began_ms
    }

    pub(crate) fn run(&mut self, ms: u64) {
        let end_ms = self.now_ms + ms;
        while self.now_ms < end_ms {
            self.step(end_ms);
        }
    }

    /// Moves to the next moment at which anything is due. So a deadline that the client fails to
    /// state is missed.
    fn step(&mut self, limit_ms: u64) {
        self.exchange();
        let arrival_ms = self.on_the_way.front().map(|(at_ms, ..)| *at_ms);
        let arrivals_us = self.lines.values().filter_map(|line| line.inbox.front());
        let upward_ms = arrivals_us.map(|(at_us, _)| at_us.div_ceil(1000));
        let upward_ms = upward_ms.filter(|at_ms| *at_ms > self.now_ms).min();
        let due = [
            arrival_ms,
            upward_ms,
            self.reaching.front().map(|(at_ms, _)| *at_ms),
            self.client.deadline_ms(),
            Some(limit_ms),
        ];
        let due_ms = due.into_iter().flatten().min().unwrap();
        let due_ms = due_ms.max(self.now_ms + 1);
        self.host.served_ms += due_ms - std::mem::replace(&mut self.now_ms, due_ms);
        self.client.set_time(self.now_ms);
        while let Some((_, socket, mut message, feed)) =
            (self.on_the_way).pop_front_if(|(at_ms, ..)| *at_ms <= self.now_ms)
        {
            if self.lines.contains_key(&socket) && (self.meddler)(&mut message) {
                let compact = feed
                    .filter(|_| self.compact)
                    .and_then(|it| pack(&message, &it));
                self.compact_frames += usize::from(compact.is_some());
                let message = compact.unwrap_or_else(|| message.encode());
                match &mut self.held_back {
                    Some(held) => held.push((socket, message)),
                    None => self.client.receive(socket, &message),
                }
                self.exchange();
            }
        }
        self.exchange();
    }

    fn accept(&mut self, socket: Socket, server: usize) {
        match self.health[server] {
            Health::Dead | Health::OutOfReach => {}
            _ if self.reach_ms == 0 => self.client.reached(socket),
            _ => (self.reaching).push_back((self.now_ms + self.reach_ms, socket)),
        }
    }

    fn exchange(&mut self) {
        while let Some((_, socket)) = self.reaching.pop_front_if(|it| it.0 <= self.now_ms) {
            self.client.reached(socket);
        }
        while let Some(output) = self.client.poll_output(true) {
            match output {
                Output::Dial { socket, server } if self.client.is_knock(socket) => {
                    self.accept(socket, server)
                }
                Output::Dial { socket, server } => {
                    let server = if self.is_balanced {
                        self.dials % 3
                    } else {
                        server
                    };
                    let line = Line {
                        server,
                        greeted: false,
                        inbox: VecDeque::new(),
                        queued: Vec::new(),
                        pieces: Vec::new(),
                        follow: None,
                        feed: None,
                        checkpoint: 0,
                        members: Vec::new(),
                    };
                    self.lines.insert(socket, line);
                    self.dials += 1;
                    self.accept(socket, server);
                }
                Output::Send { socket, message } => self.carry(socket, message),
                Output::Close { socket } => {
                    self.lines.remove(&socket);
                    self.reaching.retain(|it| it.1 != socket);
                }
            }
        }
        for (socket, mut line) in std::mem::take(&mut self.lines) {
            match self.health[line.server] {
                Health::Dead => {
                    self.client.closed(socket, "the server is dead".into());
                    continue;
                }
                Health::Frozen | Health::OutOfReach => {}
                _ if self.puts_off && self.client.is_patient(socket) => {}
                health => {
                    let at_ms = self.now_ms + self.delay_ms;
                    let said = self.serve(&mut line, health).into_iter();
                    (self.on_the_way)
                        .extend(said.map(|message| (at_ms, socket, message, line.feed.clone())));
                }
            }
            self.lines.insert(socket, line);
        }
        (self.events).extend(std::iter::from_fn(|| self.client.poll_event()));
    }

    fn carry(&mut self, socket: Socket, mut message: ClientMessage) {
        let bytes = message.encode().len();
        assert!(bytes <= limits::CLIENT_MESSAGE_BYTES);
        let takes_us = self.uplink_bytes_s.map(|it| bytes as u64 * 1_000_000 / it);
        self.uplink_free_us = self.uplink_free_us.max(self.now_ms * 1000) + takes_us.unwrap_or(0);
        let mut line = self.lines.get_mut(&socket);
        if let (ClientMessage::Piece(piece), Some(line)) = (&message, &mut line) {
            line.pieces.extend_from_slice(&piece.bytes);
            if !piece.last {
                return;
            }
            let whole = std::mem::take(&mut line.pieces);
            assert!(whole.len() <= limits::CLIENT_MESSAGE_BYTES);
            message = ClientMessage::decode(&whole).unwrap().unwrap();
        }
        self.sent.push(message.clone());
        if let Some(line) = line {
            line.inbox.push_back((self.uplink_free_us, message));
        }
    }

    fn serve(&mut self, line: &mut Line, health: Health) -> Vec<ServerMessage> {
        let (host, credit, mut said) = (&mut self.host, self.credit, Vec::new());
        if !std::mem::replace(&mut line.greeted, true) {
            said.push(ServerMessage::Hello(Hello {
                v: FORMAT_VERSION,
                host: host.key.public(),
                challenge: vec![line.server as u8].into(),
                credit,
                epoch: None,
                warrant: None,
                revoked: Vec::new(),
                node: self.is_balanced.then_some(line.server as _),
                pieces: true,
                polls: true,
                lookups: false,
                signs_heads: true,
                lag_ms: None,
                swamped: self.swamped,
                rules: Some(host.rules),
                identity: None,
                revocations: None,
            }));
        }
        let retry = |why| {
            let (delay_ms, edit) = (100, None);
            Outcome::Retry(Retry {
                why,
                delay_ms,
                edit,
            })
        };
        let now_us = self.now_ms * 1000;
        let confirms = !matches!(health, Health::CutOff | Health::Late);
        if !matches!(health, Health::Queueing | Health::Crowded) {
            (line.queued.drain(..).rev()).for_each(|it| line.inbox.push_front((0, it)));
        }
        while let Some((_, message)) = line.inbox.pop_front_if(|(at_us, _)| *at_us <= now_us) {
            let wonders = matches!(
                message,
                ClientMessage::Ping(_) | ClientMessage::Probe(_) | ClientMessage::Poll(_)
            );
            if wonders && health == Health::Late {
                said.push(ServerMessage::Late(Beat { token: 0 }));
            }
            match message {
                ClientMessage::Submit(_) if health == Health::Queueing => line.queued.push(message),
                ClientMessage::Submit(submit) => {
                    let runs = submit.runs.iter().map(|run| Answered {
                        token: run.token,
                        outcome: match health {
                            Health::CutOff => retry(Wait::NoMajority),
                            Health::Busy => retry(Wait::Busy),
                            Health::Flooded if run.run.len() > 3 << 10 => retry(Wait::Busy),
                            Health::Suspended if is_ordinary(run) => retry(Wait::Suspended),
                            _ => Outcome::Answers(host.submit(run)),
                        },
                        proof: None,
                    });
                    // Runs go to different shards, so their answers come apart.
                    said.extend(runs.map(|run| {
                        let runs = vec![run];
                        ServerMessage::Answers(Answers { runs, credit })
                    }));
                }
                ClientMessage::Follow(follow) => {
                    let feed = (follow.clone(), AuthorTable::default(), Told::default());
                    (line.follow, line.feed) = (Some(follow), Some(Rc::new(feed.into())));
                }
                ClientMessage::Unfollow(_) => line.follow = None,
                ClientMessage::Probe(Probe {
                    group,
                    token,
                    nonce,
                    ..
                }) if confirms => {
                    let other = ServerMessage::Unserved(Unserved {
                        group: GroupId([7; 20]),
                    });
                    said.extend((health == Health::Stranded).then_some(other));
                    let another = ServerMessage::Unserved(Unserved {
                        group: GroupId([8; 20]),
                    });
                    said.extend((health == Health::Split).then_some(another));
                    said.push(ServerMessage::Head(Head {
                        group,
                        token,
                        epoch: host.epoch,
                        seq: host.head(),
                        proof: host.prove_head(nonce),
                    }));
                }
                ClientMessage::Poll(poll) => {
                    let summaries = poll.summaries.into_iter().map(|wish| {
                        if let Some(terms) = wish.terms {
                            line.members = terms.members;
                        }
                        host.summary(wish.after, &line.members)
                    });
                    let (epoch, seq) = (host.epoch, host.head());
                    let followed = line.follow.as_ref().map(|it| it.group);
                    let head = followed.map(|group| GroupHead { group, epoch, seq });
                    said.push(ServerMessage::Heads(Heads {
                        token: poll.token,
                        heads: Vec::from_iter(head.filter(|_| confirms)),
                        unconfirmed: Vec::from_iter(followed.filter(|_| !confirms)),
                        summaries: summaries.filter(|_| confirms).collect(),
                        proof: host.prove_head(poll.nonce.filter(|_| confirms && head.is_some())),
                    }));
                    let word = ServerMessage::CutOff(Beat { token: 0 });
                    said.extend((health == Health::CutOff && followed.is_some()).then_some(word));
                }
                ClientMessage::Call(_) if health == Health::Crowded => line.queued.push(message),
                ClientMessage::Renew(Renew { nonce }) => {
                    for waiting in &mut line.queued {
                        if let ClientMessage::Call(request) = waiting
                            && let Call::GetView(get) = &mut request.call
                        {
                            get.nonce = Some(nonce);
                        }
                    }
                }
                ClientMessage::Call(request) => said.push(ServerMessage::Reply(Response {
                    token: request.token,
                    reply: host.reply(&request.call),
                })),
                ClientMessage::Judge(question) => {
                    let receipt = hearth_core::wire::Judged {
                        v: hearth_core::FORMAT_VERSION,
                        group: question.group,
                        epoch: host.epoch,
                        question: question.hash(),
                    };
                    let signed = hearth_core::Signed::new(&receipt, &host.key);
                    said.push(ServerMessage::Judged(signed.into()));
                }
                ClientMessage::Ping(beat) => {
                    said.push(ServerMessage::Pong(beat.clone()));
                    said.extend((health == Health::CutOff).then_some(ServerMessage::CutOff(beat)));
                    let note = Answers {
                        runs: Vec::new(),
                        credit,
                    };
                    said.extend((!line.queued.is_empty()).then_some(ServerMessage::Answers(note)));
                }
                _ => {}
            }
        }
        if let Some(follow) = line.follow.as_mut().filter(|_| health != Health::CutOff) {
            // Each frame overlaps the one before it.
            if follow.after < host.head() {
                let (after, last) = (follow.after.saturating_sub(2), follow.after + 100);
                follow.after = last.min(host.head());
                let channels = follow.channels.as_deref();
                let frame = host.frame(after, follow.after, channels, follow.bodies);
                said.extend(frame.map(ServerMessage::Frame));
            }
            let flushed = host.flushed.entries.len() as Seq;
            if line.checkpoint < flushed && flushed <= follow.after {
                line.checkpoint = flushed;
                said.extend(host.checkpoint().map(ServerMessage::Checkpoint));
            }
        }
        said
    }
}
