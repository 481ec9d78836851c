//! One simulated personal server: a real client and cargo, and a member's edits in memory.

use std::collections::{BTreeMap, HashMap};
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::ready;
use std::time::Duration;

use hearth_client::peer::{Batch, Cargo, Item, Site, Stamp};
use hearth_client::{Client, Config, Connection, Event, Following, Network, Start, View, Writing};
use hearth_core::wire::call::{Body, BodyRef, GetGroup, Method};
use hearth_core::wire::{Problem, ProblemCode, Reply};
use hearth_core::{Action, Class, Device, EditId, GroupId, Invalid, PostUri, Seq, Verdict};
use parking_lot::Mutex;
use rand::Rng;
use tokio::sync::oneshot;

use crate::{draw, keys};

const CALL_PATIENCE: Duration = Duration::from_secs(3);
const FRAME_BYTES: usize = 512 << 10;

pub(super) struct Server {
    device: Device,
    pub(super) state: Mutex<State>,
}

pub(super) struct State {
    pub(super) connection: Connection,
    pub(super) cargo: Cargo,
    pub(super) own: BTreeMap<EditId, Own>,
    /// What went wrong here.
    pub(super) faults: Vec<String>,
    groups: Vec<GroupId>,
    calls: HashMap<u64, oneshot::Sender<Reply>>,
}

/// One of the member's edits.
pub(super) struct Own {
    pub(super) group: GroupId,
    pub(super) action: Action,
    pub(super) uri: Option<PostUri>,
    pub(super) item: Item,
    pub(super) verdict: Option<Verdict>,
}

impl Server {
    /// A server that connects at once.
    pub(super) fn start(seed: u64, number: u32, network: Network) -> Arc<Self> {
        let config = Config {
            seed: draw::stream(seed, "client", number.into()).random(),
            ..Config::default()
        };
        let (cargo, own, faults, groups, calls) = Default::default();
        let state = State {
            connection: Connection::new(network, config),
            cargo,
            own,
            faults,
            groups,
            calls,
        };
        let server = Arc::new(Self {
            device: keys::device(seed, number),
            state: Mutex::new(state),
        });
        server.set_connected(true);
        let running = server.clone();
        tokio::spawn(async move {
            loop {
                poll_fn(|cx| {
                    let mut state = running.state.lock();
                    let event = ready!(state.connection.poll_event(cx));
                    state.handle_all(Some(event));
                    std::task::Poll::Ready(())
                })
                .await;
                tokio::task::yield_now().await;
            }
        });
        server
    }

    pub(super) fn set_connected(&self, connected: bool) {
        self.with(|client, _| match connected {
            true => client.connect(),
            false => client.disconnect(),
        });
    }

    /// Keeps a view of every page of a group.
    pub(super) fn follow(&self, group: GroupId) {
        let (start, member) = (Start::Beginning, Some(self.device.clone()));
        let following = Following {
            start,
            member,
            max_frame_bytes: FRAME_BYTES,
            ..Following::default()
        };
        let mut state = self.state.lock();
        state.connection.client().follow(group, following);
        state.groups.push(group);
    }

    /// Makes an edit, and sends it until it has a verdict.
    pub(super) fn write(
        &self,
        group: Option<GroupId>,
        writing: Writing,
    ) -> Result<EditId, Invalid> {
        let (state, action) = (&mut *self.state.lock(), writing.action.clone());
        let queued = state
            .connection
            .client()
            .draft(&self.device, group, writing)?;
        let (id, run) = (
            queued.draft.id,
            self.device.seal(group, [&queued.draft].into_iter()),
        );
        let uri = PostUri::touched_by(self.device.author, id, &action);
        if let Action::Retract { .. } = action {
            state
                .own
                .values_mut()
                .filter(|own| own.uri == uri)
                .for_each(|own| own.item.body = None);
        }
        let item = Item {
            run,
            body: queued.body.clone(),
            ..Item::default()
        };
        state.own.insert(
            id,
            Own {
                group: queued.group,
                action,
                uri,
                item,
                verdict: None,
            },
        );
        state.connection.client().push(&self.device, queued)?;
        Ok(id)
    }

    /// The number of the view of a group.
    pub(super) fn seq(&self, group: GroupId) -> Option<Seq> {
        self.with(|client, _| client.view(group).map(View::seq))
    }

    /// A group's last entry, if the host confirms it.
    pub(super) async fn head(&self, group: GroupId) -> Option<Seq> {
        let reply = self.call(GetGroup { group }).await.ok()?;
        (!reply.stale).then_some(reply.seq)
    }

    /// Whether every edit that is here has a verdict.
    pub(super) fn is_idle(&self) -> bool {
        let state = self.state.lock();
        state.cargo.open() == 0 && state.own.values().all(|own| own.verdict.is_some())
    }
}

impl State {
    fn handle_all(&mut self, mut first: Option<Event>) {
        while let Some(event) = first
            .take()
            .or_else(|| self.connection.client().poll_event())
        {
            self.cargo.observe(self.connection.client(), &event);
            match event {
                Event::Connected { .. } => {
                    let client = self.connection.client();
                    client.set_epoch(client.epoch());
                }
                Event::Answers { answers, .. } => {
                    let verdicts = answers
                        .into_iter()
                        .filter_map(|(id, it)| Some((id, it.verdict()?)));
                    verdicts.for_each(|(id, verdict)| self.settle(id, verdict));
                }
                Event::Reply { token, reply } => {
                    drop(self.calls.remove(&token).map(|it| it.send(reply)))
                }
                Event::Want(want) => {
                    let bodies = want.refs.iter().filter_map(|it| {
                        self.record(it).or_else(|| self.cargo.body(want.group, it))
                    });
                    let bodies = bodies.collect();
                    self.connection.client().supply(want.token, bodies);
                }
                Event::Refused { .. } | Event::Fault { .. } => {
                    self.faults.push(format!("{event:?}"))
                }
                _ => {}
            }
        }
        self.cargo.drive(self.connection.client());
    }

    fn settle(&mut self, id: EditId, verdict: Verdict) {
        if let Some(own) = self.own.get_mut(&id)
            && let Some(old) = own.verdict.replace(verdict).filter(|old| *old != verdict)
        {
            self.faults
                .push(format!("{id} was {old:?}, and then {verdict:?}"));
        }
    }

    fn record(&self, wanted: &BodyRef) -> Option<Body> {
        let pins = |own: &&Own| {
            own.uri == Some(wanted.uri)
                && own.action.content().is_some_and(|it| it.cid == wanted.cid)
        };
        let bytes = self.own.values().find(pins)?.item.body.clone()?;
        Some(Body {
            uri: wanted.uri,
            bytes,
            uncached: false,
        })
    }
}

impl Site for Server {
    fn device(&self) -> &Device {
        &self.device
    }

    fn groups(&self) -> Vec<GroupId> {
        self.state.lock().groups.clone()
    }

    fn with<T>(&self, work: impl FnOnce(&mut Client, &mut Cargo) -> T) -> T {
        let state = &mut *self.state.lock();
        let result = work(state.connection.client(), &mut state.cargo);
        state.handle_all(None);
        result
    }

    async fn call<M: Method + Send>(&self, input: M) -> Result<M::Output, Problem> {
        let (sender, reply) = oneshot::channel();
        {
            let state = &mut *self.state.lock();
            let client = state.connection.client();
            let token = client
                .is_connected()
                .then(move || (client.call(input.into_call(), Some(&self.device)), sender));
            state.calls.extend(token);
        }
        match tokio::time::timeout(CALL_PATIENCE, reply).await {
            Ok(Ok(reply)) => M::output(reply),
            _ => Err(ProblemCode::Unavailable.because("the host is out of reach")),
        }
    }

    async fn queued(&self, group: GroupId) -> io::Result<Vec<Stamp>> {
        let stamp = |(&id, own): (_, &Own)| {
            let withdraws = u8::from(own.action.class() == Class::Withdrawal) * Stamp::WITHDRAWS;
            let marks = withdraws | (u8::from(own.item.body.is_some()) * Stamp::BODY);
            (own.group == group && own.verdict.is_none()).then_some(Stamp { id, marks })
        };
        Ok(self.state.lock().own.iter().filter_map(stamp).collect())
    }

    async fn items(&self, ids: Vec<EditId>, _: bool) -> io::Result<Batch> {
        let state = self.state.lock();
        let items = ids
            .iter()
            .filter_map(|id| Some(state.own.get(id)?.item.clone()))
            .collect();
        Ok(Batch {
            answered: ids.len(),
            items,
            epoch: None,
        })
    }

    async fn foreign(&self, mut stamps: Vec<Stamp>) -> io::Result<Vec<Stamp>> {
        let state = self.state.lock();
        stamps.retain(|stamp| !state.own.contains_key(&stamp.id));
        Ok(stamps)
    }

    async fn records(&self, _: GroupId, refs: Vec<BodyRef>) -> io::Result<Vec<Body>> {
        let state = self.state.lock();
        Ok(refs.iter().filter_map(|it| state.record(it)).collect())
    }

    fn settle(&self, receipts: &[&hearth_core::Receipt]) {
        let mut state = self.state.lock();
        for it in receipts {
            // Later edits may be held back for this one.
            let client = state.connection.client();
            client.settle(it.group, self.device.author, it.id, Some(it.verdict));
            state.settle(it.id, it.verdict);
        }
    }

    async fn save(&self) -> io::Result<()> {
        self.state.lock().cargo.changes();
        Ok(())
    }
}
