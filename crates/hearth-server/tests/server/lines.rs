//! A cluster whose lines between nodes can be slow, or carry only some connections.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use hearth_core::GroupId;
use hearth_replica::catalog::Order;
use hearth_server::ops::cluster::Layout;
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::support::{Cluster, Group, Member, eventually};

/// What a connection between nodes is for, as its opening says.
const QUICK: u8 = 0;
pub(crate) const BULK: u8 = 1;
/// The time from one burst of a congested line to the next.
const BURST_MS: u64 = 500;

#[derive(Clone, Default)]
struct State {
    /// How late the links bring what the first node sends to the second. Reads are never late.
    lags: BTreeMap<(usize, usize), Duration>,
    /// Since when the slow lines bring their bytes in bursts, with silence between.
    bursts_since: Option<Instant>,
    /// Two nodes, the higher first, and a lane that is closed between them.
    closed: Vec<(usize, usize, u8)>,
}

impl State {
    /// When the bytes that set out now arrive, if that way is slow.
    fn due(&self, way: (usize, usize)) -> Option<Instant> {
        let due = Instant::now() + *self.lags.get(&way)?;
        Some(self.bursts_since.map_or(due, |since| {
            let after_ms = (due - since).as_millis() as u64;
            since + Duration::from_millis(after_ms.next_multiple_of(BURST_MS))
        }))
    }
}

pub(crate) struct Lines {
    pub(crate) cluster: Cluster,
    state: watch::Sender<State>,
}

impl Lines {
    pub(crate) async fn start(nodes: usize, adjust: impl FnOnce(&mut Layout)) -> Self {
        let (mut cluster, state) = (Cluster::write(nodes, adjust), watch::Sender::default());
        let runtime = own_runtime(state.subscribe());
        for (caller, called) in (1..=nodes).flat_map(|high| (1..high).map(move |low| (high, low))) {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            listener.set_nonblocking(true).unwrap();
            let (server, state) = (cluster.configs[&called].peer_listen, state.subscribe());
            let peers = &mut cluster.configs.get_mut(&caller).unwrap().peers;
            peers.insert(called as _, listener.local_addr().unwrap().to_string());
            runtime.spawn(async move {
                let listener = TcpListener::from_std(listener).unwrap();
                while let Ok((near, _)) = listener.accept().await {
                    tokio::spawn(connect(near, server, (caller, called), state.clone()));
                }
            });
        }
        (1..=nodes).for_each(|node| cluster.start_node(node));
        cluster.ready().await;
        Self { cluster, state }
    }

    /// Slows the lines from each of `from` to each of `to`, so gently that the links stay up.
    pub(crate) async fn slow_down(&self, from: &[usize], to: &[usize], lag: Duration) {
        let ways = Vec::from_iter(from.iter().flat_map(|a| to.iter().map(|b| (*a, *b))));
        for step in 1..=40 {
            let lags = ways.iter().map(|way| (*way, lag * step / 40));
            self.state.send_modify(|state| state.lags.extend(lags));
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// What is sent from now on is no later than what is on its way.
    pub(crate) fn speed_up(&self) {
        self.state.send_modify(|state| state.lags.clear());
    }

    /// Has the slow lines bring their bytes in bursts.
    pub(crate) fn congest(&self) {
        (self.state).send_modify(|state| state.bursts_since = Some(Instant::now()));
    }

    pub(crate) fn close(&self, a: usize, b: usize, lane: u8) {
        (self.state).send_modify(|state| state.closed.push((a.max(b), a.min(b), lane)));
    }

    pub(crate) fn open(&self, a: usize, b: usize, lane: u8) {
        let way = (a.max(b), a.min(b), lane);
        (self.state).send_modify(|state| state.closed.retain(|it| *it != way));
    }

    pub(crate) fn cut(&self, a: usize, b: usize) {
        self.close(a, b, QUICK);
        self.close(a, b, BULK);
    }

    pub(crate) fn mend(&self) {
        self.state.send_replace(State::default());
    }

    /// A group in each of the four shards.
    pub(crate) async fn found(&self, owner: &Member) -> Vec<Group> {
        let (mut writer, mut by_shard) = (self.cluster.connect(1).await, BTreeMap::new());
        while by_shard.len() < 4 {
            let group = writer.found(owner).await;
            by_shard.insert(self.place(1, group.id).await["shard"].to_string(), group);
        }
        by_shard.into_values().collect()
    }

    /// A group's shard, leader and replicas, as `node` knows them.
    pub(crate) async fn place(&self, node: usize, group: GroupId) -> Value {
        self.cluster.admin(node, &format!("/groups/{group}")).await
    }

    pub(crate) async fn order(&self, node: usize, order: Order) -> Value {
        eventually("it is ordered", async || {
            let admin = self.cluster.admin_client(node);
            admin.post::<Value>("/orders", &order).ok()
        })
        .await
    }
}

/// A runtime that lasts as long as the sender of `state`, on a thread of its own, so that a test's work adds no lag.
pub(crate) fn own_runtime<T: Send + Sync + 'static>(mut state: watch::Receiver<T>) -> Handle {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let handle = runtime.handle().clone();
    thread::spawn(move || runtime.block_on(async { while state.changed().await.is_ok() {} }));
    handle
}

async fn connect(
    mut near: TcpStream,
    server: SocketAddr,
    (caller, called): (usize, usize),
    state: watch::Receiver<State>,
) -> Option<()> {
    let mut opening = [0; 8];
    near.read_exact(&mut opening).await.ok()?;
    let [.., lane] = opening;
    let is_closed = |state: &State| state.closed.contains(&(caller, called, lane));
    (!is_closed(&state.borrow())).then_some(())?;
    let mut far = TcpStream::connect(server).await.ok()?;
    near.set_nodelay(true).and(far.set_nodelay(true)).ok()?;
    far.write_all(&opening).await.ok()?;
    let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
    let due = |way| state.borrow().due(way).filter(|_| lane <= BULK);
    let mut changes = state.clone();
    tokio::select! {
        _ = carry(from_near, to_far, || due((caller, called))) => None,
        _ = carry(from_far, to_near, || due((called, caller))) => None,
        _ = changes.wait_for(is_closed) => None,
    }
}

async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    due: impl Fn() -> Option<Instant>,
) -> Option<()> {
    let (line, mut on_the_way) = mpsc::unbounded_channel();
    let take = async move {
        let mut buffer = vec![0; 64 << 10];
        while let Ok(count @ 1..) = from.read(&mut buffer).await {
            line.send((due(), buffer[..count].to_vec())).ok();
        }
    };
    let give = async move {
        loop {
            let (due, bytes) = on_the_way.recv().await?;
            if let Some(due) = due {
                sleep_until(due).await;
            }
            to.write_all(&bytes).await.ok()?;
        }
    };
    tokio::join!(take, give).1
}
