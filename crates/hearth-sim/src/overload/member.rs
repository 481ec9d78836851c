//! One of the crowd: a real client, and what its member is waiting for.

use std::collections::{BTreeMap, BTreeSet};

use hearth_client::{Client, Config, Event, Following, Output, Socket, Start, Writing};
use hearth_core::{Action, Answer, Content, Device, EditId, GroupId, SecretKey};
use rand::Rng;
use rand::rngs::StdRng;

use super::NODES;
use super::group::{Group, QUIET};
use super::network::{Network, Packet};
use crate::ledger::Ledger;

/// The share of posts whose bodies no node has, so that readers keep asking for them.
const ABSENT_SHARE: f64 = 0.02;

pub(super) struct Member {
    /// Its place in the crowd.
    place: usize,
    pub(super) device: Device,
    client: Client,
    /// The node at the end of each socket.
    sockets: BTreeMap<Socket, usize>,
    /// When the client next has something to do.
    pub(super) due_ms: u64,
    /// When each edit that has no verdict was written.
    unanswered: BTreeMap<EditId, u64>,
    /// Its newest post that stands, and that post's newest version.
    post: Option<(EditId, EditId)>,
    /// Since when it has waited for a first view.
    looking_ms: Option<u64>,
    /// The posts that it has been told to erase.
    erased: BTreeSet<EditId>,
}

impl Member {
    pub(super) fn new(place: usize, rng: &mut StdRng) -> Self {
        let config = Config {
            seed: rng.random(),
            ..Config::default()
        };
        Self {
            place,
            device: Device::root(SecretKey::from_seed(&rng.random())),
            client: Client::new(NODES, config),
            sockets: BTreeMap::new(),
            due_ms: u64::MAX,
            unanswered: BTreeMap::new(),
            post: None,
            looking_ms: None,
            erased: BTreeSet::new(),
        }
    }

    /// The client, which will act on whatever it is told before the millisecond ends.
    pub(super) fn client(&mut self, now_ms: u64) -> &mut Client {
        self.due_ms = now_ms;
        self.client.set_time(now_ms);
        &mut self.client
    }

    /// Connects, and keeps asking whether its view of a quiet group is fresh, as a personal server does.
    pub(super) fn come(&mut self, now_ms: u64) {
        let following = Following {
            start: Start::After(0),
            light: true,
            ..Following::default()
        };
        self.client(now_ms).follow(QUIET, following);
        self.client.connect();
    }

    /// Follows the group for good. A `light` reader checks no signature, which keeps a run quick.
    pub(super) fn read(&mut self, now_ms: u64, group: GroupId, light: bool) {
        let following = Following {
            light,
            newest: vec![0],
            member: Some(self.device.clone()),
            ..Following::default()
        };
        self.client(now_ms).follow(group, following);
    }

    /// Returns with a backlog, and wants a view.
    pub(super) fn come_back(&mut self, now_ms: u64, group: &Group, edits: usize, rng: &mut StdRng) {
        (0..edits).for_each(|_| self.write(now_ms, group, true, rng));
        let following = Following {
            frames: false,
            newest_posts: 5,
            newest: vec![0],
            member: Some(self.device.clone()),
            ..Following::default()
        };
        self.client(now_ms).follow(group.id, following);
        self.looking_ms = Some(now_ms);
        self.come(now_ms);
    }

    /// Posts, or else revises or retracts its newest post.
    pub(super) fn write(&mut self, now_ms: u64, group: &Group, backlog: bool, rng: &mut StdRng) {
        let body = rng.random::<[u8; 16]>();
        let content = Content::of(&body);
        let action = match (rng.random_range(0..4), self.post) {
            (0, Some((post, _))) => Action::Retract { post },
            (1, Some((post, replaces))) => Action::Revise {
                post,
                replaces,
                content,
            },
            _ => Action::Post {
                channel: group.channel,
                content,
                parent: None,
            },
        };
        let mut writing = Writing::new(action.clone(), now_ms * 1_000);
        let has_body = !matches!(action, Action::Retract { .. }) && !rng.random_bool(ABSENT_SHARE);
        (writing.body, writing.backlog) = (has_body.then(|| body.to_vec().into()), backlog);
        let id = self.send(now_ms, group.id, writing);
        self.post = match action {
            Action::Post { .. } => Some((id, id)),
            Action::Revise { post, .. } => Some((post, id)),
            _ => None,
        };
    }

    pub(super) fn send(&mut self, now_ms: u64, group: GroupId, writing: Writing) -> EditId {
        self.client(now_ms);
        let id = self.client.write(&self.device, Some(group), writing);
        let id = id.expect("the edit is sound");
        self.unanswered.insert(id, now_ms);
        id
    }

    /// When it began to wait for its oldest verdict, or for its view.
    pub(super) fn waiting_since_ms(&self) -> Option<u64> {
        let written = self.unanswered.values().copied();
        written.chain(self.looking_ms).min()
    }

    /// How far it has read, if it follows the group for good.
    pub(super) fn seq(&self, group: GroupId) -> Option<u64> {
        let status = self
            .client
            .status(group)
            .filter(|_| self.looking_ms.is_none());
        status.map(|status| status.seq)
    }

    pub(super) fn receive(&mut self, now_ms: u64, socket: Socket, bytes: &[u8]) {
        if self.sockets.contains_key(&socket) {
            self.client(now_ms).receive(socket, bytes);
        }
    }

    /// Its dial has gone there and back, and finds the port open unless that node is down.
    pub(super) fn reach(&mut self, now_ms: u64, socket: Socket, is_up: impl Fn(usize) -> bool) {
        match self.sockets.get(&socket) {
            Some(&node) if is_up(node) => self.client(now_ms).reached(socket),
            Some(&node) => self.lose(now_ms, node),
            None => {}
        }
    }

    /// Whether it has dialled this socket, and neither end has closed it.
    pub(super) fn has(&self, socket: Socket) -> bool {
        self.sockets.contains_key(&socket)
    }

    /// The node's machine is up and its process is not, so its sockets close.
    pub(super) fn lose(&mut self, now_ms: u64, node: usize) {
        let lost: Vec<_> = self.sockets.extract_if(.., |_, to| *to == node).collect();
        for (socket, _) in lost {
            self.client(now_ms).closed(socket, "it is down".into());
        }
    }

    pub(super) fn step(
        &mut self,
        now_ms: u64,
        group: GroupId,
        network: &mut Network,
        ledger: &mut Ledger,
    ) {
        self.client.set_time(now_ms);
        loop {
            if let Some(output) = self.client.poll_output(true) {
                self.carry_out(now_ms, output, network);
            } else if let Some(event) = self.client.poll_event() {
                self.check(now_ms, event, ledger);
            } else {
                break;
            }
        }
        if let Some(status) = self.client.status(group).filter(|status| status.fresh) {
            ledger.claimed_fresh(now_ms, group, status.seq);
        }
        self.due_ms = self.client.deadline_ms().unwrap_or(u64::MAX);
    }

    fn carry_out(&mut self, now_ms: u64, output: Output, network: &mut Network) {
        let (socket, packet) = match output {
            Output::Dial { socket, server } => {
                self.sockets.insert(socket, server);
                network.send(now_ms, (self.place, socket), Packet::Reached);
                let is_patient = self.client.is_patient(socket);
                let dial = Packet::Dial(server, is_patient);
                (socket, (!self.client.is_knock(socket)).then_some(dial))
            }
            Output::Send { socket, message } => {
                let node = self.sockets.get(&socket);
                (socket, node.map(|&it| Packet::Request(it, message.into())))
            }
            Output::Close { socket } => (socket, self.sockets.remove(&socket).map(Packet::Close)),
        };
        if let Some(packet) = packet {
            network.send(now_ms, (self.place, socket), packet);
        }
    }

    fn check(&mut self, now_ms: u64, event: Event, ledger: &mut Ledger) {
        match event {
            Event::Answers { group, answers, .. } => {
                for (id, answer) in answers {
                    ledger.answered(now_ms, group, id, &answer);
                    if !matches!(answer, Answer::Retry(_)) {
                        self.unanswered.remove(&id);
                    }
                }
            }
            Event::Advanced { group, entries, .. } => {
                entries.iter().for_each(|it| ledger.seen(group, &it.entry));
            }
            Event::Reset { group, .. } if self.looking_ms.take().is_some() => {
                self.client.unfollow(group);
            }
            Event::Erase { group, posts } => {
                self.erased.extend(posts.iter().map(|uri| uri.post));
                let view = self.client.view(group).expect("only a view erases");
                let mut shown = view.posts(0, None, 20).into_iter();
                let is_kept = shown.any(|it| it.body.is_some() && posts.contains(&it.uri));
                assert!(!is_kept, "a view keeps a retracted body");
            }
            Event::Bodies { bodies, .. } => {
                let is_back = bodies.iter().any(|it| self.erased.contains(&it.uri.post));
                assert!(!is_back, "a retracted body came back");
            }
            Event::Refused { .. } | Event::Fault { .. } => {
                panic!("a client was wronged: {event:?}")
            }
            _ => {}
        }
    }
}
