//! One member's personal server: a real client, and its sockets to the nodes.

use std::collections::{BTreeMap, VecDeque};

use hearth_client::{Client, Config, Event, Following, Output, Reload, Socket};
use hearth_core::wire::{ClientMessage, Submission};
use hearth_core::{Device, GroupId, SecretKey, Seq};
use hearth_replica::NodeId;
use rand::Rng;
use rand::rngs::StdRng;

use super::Server;
use super::front::{Front, Host};
use crate::Cluster;
use crate::ledger::Ledger;
use crate::words::Pieces;

pub(super) struct Home {
    pub(super) client: Client,
    pub(super) device: Device,
    connections: BTreeMap<Socket, Connection>,
    /// How far each followed group's view is.
    seqs: BTreeMap<GroupId, Seq>,
    /// What was acknowledged in its group when each ticket was taken.
    tickets: BTreeMap<(GroupId, u64), Seq>,
    /// The run that it sent last, which another may carry.
    pub(super) last_run: Option<Submission>,
    /// Its sockets carry nothing until then.
    pub(super) silent_until_ms: u64,
}

struct Connection {
    front: Front,
    /// Which of the node's processes accepted it.
    life: u64,
    requests: VecDeque<ClientMessage>,
    pieces: Pieces,
}

impl Home {
    pub(super) fn new(servers: usize, rng: &mut StdRng) -> Self {
        let config = Config {
            seed: rng.random(),
            run_edits: rng.random_range(1..20),
            ..Config::default()
        };
        let mut client = Client::new(servers, config);
        client.connect();
        Self {
            client,
            device: Device::root(SecretKey::from_seed(&rng.random())),
            connections: BTreeMap::new(),
            seqs: BTreeMap::new(),
            tickets: BTreeMap::new(),
            last_run: None,
            silent_until_ms: 0,
        }
    }

    /// Starts a new view of a group.
    pub(super) fn follow(&mut self, group: GroupId, following: Following) {
        self.client.follow(group, following);
        self.seqs.insert(group, 0);
        self.tickets.retain(|(of, _), _| *of != group);
    }

    pub(super) fn sync(&mut self, now_ms: u64, group: GroupId, ledger: &Ledger) {
        let ticket = self.client.sync(group);
        self.tickets
            .insert((group, ticket), ledger.acknowledged_by(group, now_ms));
    }

    pub(super) fn drop_connections(&mut self) {
        for socket in std::mem::take(&mut self.connections).into_keys() {
            self.client.closed(socket, "the connection broke".into());
        }
    }

    pub(super) fn step(
        &mut self,
        cluster: &mut Cluster<Server>,
        host: &mut Host,
        ledger: &mut Ledger,
    ) {
        let now_ms = cluster.now_ms();
        self.client.set_time(now_ms);
        if now_ms >= self.silent_until_ms {
            self.carry_messages(cluster, host);
        }
        while let Some(output) = self.client.poll_output(true) {
            match output {
                Output::Dial { socket, server } => {
                    let node = NodeId(server as u16 + 1);
                    let (front, life) = (Front::new(node, host), cluster.life(node));
                    self.connections.insert(
                        socket,
                        Connection {
                            front,
                            life,
                            requests: VecDeque::new(),
                            pieces: Pieces::default(),
                        },
                    );
                }
                Output::Send { socket, message } => {
                    let Some(connection) = self.connections.get_mut(&socket) else {
                        continue;
                    };
                    let Some(message) = connection.pieces.join(message) else {
                        continue;
                    };
                    if let ClientMessage::Submit(submit) = &message {
                        self.last_run = submit.runs.last().cloned();
                    }
                    connection.requests.push_back(message);
                }
                Output::Close { socket } => drop(self.connections.remove(&socket)),
            }
        }
        while let Some(event) = self.client.poll_event() {
            self.check(now_ms, event, ledger);
        }
        for (group, seq) in &self.seqs {
            if self
                .client
                .status(*group)
                .is_some_and(|status| status.fresh)
            {
                ledger.claimed_fresh(now_ms, *group, *seq);
            }
        }
    }

    fn carry_messages(&mut self, cluster: &mut Cluster<Server>, host: &mut Host) {
        self.connections.retain(
            |socket,
             Connection {
                 front,
                 life,
                 requests,
                 ..
             }| {
                if cluster.view(front.node).is_none() || cluster.life(front.node) != *life {
                    self.client.closed(*socket, "the node is down".into());
                    return false;
                }
                if cluster.is_awake(front.node) {
                    for reply in front.replies.drain(..) {
                        self.client.receive(*socket, &reply.encode());
                    }
                    requests
                        .drain(..)
                        .for_each(|request| front.receive(cluster, host, request));
                    front.step(cluster, host);
                }
                true
            },
        );
    }

    fn check(&mut self, now_ms: u64, event: Event, ledger: &mut Ledger) {
        match event {
            Event::Answers { group, answers, .. } => {
                tracing::trace!(ms = now_ms, pending = self.client.pending(), ?answers);
                answers
                    .iter()
                    .for_each(|(id, answer)| ledger.answered(now_ms, group, *id, answer));
            }
            Event::Advanced {
                group,
                first,
                last,
                entries,
                ..
            } => {
                assert_eq!(
                    self.seqs.insert(group, last),
                    Some(first - 1),
                    "a view has a gap"
                );
                assert!(
                    entries.iter().map(|it| it.entry.seq).eq(first..=last),
                    "a frame has a gap"
                );
                entries.iter().for_each(|it| ledger.seen(group, &it.entry));
            }
            Event::Reset { group, seq, why } => {
                assert!(
                    matches!(why, Reload::Start | Reload::Behind),
                    "a view was reset: {why:?}"
                );
                assert!(
                    self.seqs.insert(group, seq) <= Some(seq),
                    "a view's number fell"
                );
            }
            Event::Current { group, ticket } => {
                for (_, owed) in self
                    .tickets
                    .extract_if((group, 0)..=(group, ticket), |_, _| true)
                {
                    assert!(
                        self.seqs[&group] >= owed,
                        "a view says it is current, and is not"
                    );
                }
            }
            Event::Refused { .. } | Event::Fault { .. } => {
                panic!("a client was wronged: {event:?}")
            }
            _ => {}
        }
    }
}
