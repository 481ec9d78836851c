//! Clusters in this process, and the plainest client that can talk to them.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use hearth_core::wire::{
    CONNECT_PATH, ClientMessage, Hello, Outcome, ServerMessage, Submission, Submit,
};
use hearth_core::{
    Action, Answer, Content, Device, Edit, EditId, GroupId, Nonce, Profile, PublicKey, SecretKey,
    Seq, Verdict,
};
use hearth_server::ops::admin::{AdminArgs, AdminClient};
use hearth_server::ops::cluster::{Addresses, Layout};
use hearth_server::{Config, Server};
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};

/// Far longer than anything should take.
pub(crate) const DEADLINE: Duration = Duration::from_secs(120);

/// Waits until `look` gives something.
pub(crate) async fn eventually<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let wait = async {
        loop {
            match look().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    let found = timeout(DEADLINE, wait).await;
    found.unwrap_or_else(|_| panic!("gave up waiting until {what}"))
}

/// A free port below the range that the system hands out, so that it stays free across a restart.
/// The UDP port of the same number is held for good, which keeps other processes' tests off it.
pub(crate) fn free_address() -> SocketAddr {
    loop {
        let address = SocketAddr::from(([127, 0, 0, 1], rand::random_range(10_000..30_000)));
        if let Ok(mark) = UdpSocket::bind(address)
            && TcpListener::bind(address).is_ok()
        {
            std::mem::forget(mark);
            return address;
        }
    }
}

/// Nodes are named by their numbers, from 1.
pub(crate) struct Cluster {
    pub(crate) servers: BTreeMap<usize, Server>,
    pub(crate) configs: BTreeMap<usize, Config>,
    pub(crate) folder: TempDir,
}

impl Cluster {
    /// A ready cluster in which anyone may found groups.
    pub(crate) async fn start(nodes: usize) -> Self {
        Self::start_with(nodes, |_| {}).await
    }

    pub(crate) async fn start_with(nodes: usize, adjust: impl FnOnce(&mut Layout)) -> Self {
        let mut cluster = Self::write(nodes, adjust);
        (1..=nodes).for_each(|node| cluster.start_node(node));
        cluster.ready().await;
        cluster
    }

    /// A cluster's files, with no node started.
    pub(crate) fn write(nodes: usize, adjust: impl FnOnce(&mut Layout)) -> Self {
        let addresses =
            (0..nodes).map(|_| Addresses::new(free_address(), free_address(), free_address()));
        let mut layout = Layout::new(addresses.collect());
        layout.shards = 4;
        layout.config.anyone_may_found = true;
        adjust(&mut layout);
        let folder = tempfile::tempdir().unwrap();
        let paths = layout.write(folder.path()).unwrap();
        let configs = paths.iter().map(|path| Config::load(path).unwrap());
        Self {
            servers: BTreeMap::new(),
            configs: (1..).zip(configs).collect(),
            folder,
        }
    }

    pub(crate) fn start_node(&mut self, node: usize) {
        let server = Server::start(self.configs[&node].clone()).unwrap();
        self.servers.insert(node, server);
    }

    /// Stops a node gracefully.
    pub(crate) fn stop(&mut self, node: usize) {
        self.servers.remove(&node).unwrap().stop().unwrap();
    }

    /// Stops a node with no hand-over and no flush.
    pub(crate) fn kill(&mut self, node: usize) {
        self.servers.remove(&node).unwrap();
    }

    /// Takes away a stopped node's note in memory, as a reboot does.
    pub(crate) fn empty_memory(&self, node: usize) {
        let credentials = self.configs[&node].credentials.canonicalize().unwrap();
        let folder = format!("/dev/shm/hearth-{}", rustix::process::geteuid().as_raw());
        for link in std::fs::read_dir(folder).into_iter().flatten().flatten() {
            if link.path().read_link().is_ok_and(|it| it == credentials) {
                std::fs::remove_file(link.path().with_extension("")).unwrap();
            }
        }
    }

    pub(crate) fn running(&self) -> Vec<usize> {
        self.servers.keys().copied().collect()
    }

    /// Waits until every running node is ready.
    pub(crate) async fn ready(&self) {
        for node in self.running() {
            let is_ready =
                async || (self.admin(node, "/status").await["ready"] == true).then_some(());
            eventually(&format!("node {node} is ready"), is_ready).await;
        }
    }

    pub(crate) async fn admin(&self, node: usize, path: &str) -> Value {
        http(self.configs[&node].admin_listen, "GET", path, "")
            .await
            .1
    }

    /// A client of the node's admin port, with the token.
    pub(crate) fn admin_client(&self, node: usize) -> AdminClient {
        let config = Some(
            self.configs[&node]
                .credentials
                .with_file_name("config.toml"),
        );
        let args = AdminArgs {
            config,
            ..AdminArgs::default()
        };
        args.client().unwrap()
    }

    /// The node that leads `group`, once all running nodes agree on it.
    pub(crate) async fn leader(&self, group: GroupId) -> usize {
        eventually("the nodes agree on a leader", async || {
            let mut leaders = Vec::new();
            for node in self.running() {
                leaders
                    .push(self.admin(node, &format!("/groups/{group}")).await["leader"].as_u64()?);
            }
            leaders.dedup();
            let leader = leaders[0] as usize;
            (leaders.len() == 1 && self.servers.contains_key(&leader)).then_some(leader)
        })
        .await
    }

    pub(crate) async fn connect(&self, node: usize) -> Client {
        let address = self.configs[&node].listen;
        Client::over(TcpStream::connect(address).await.unwrap()).await
    }
}

/// One HTTP request: the status, and the reply as JSON.
pub(crate) async fn http(
    address: SocketAddr,
    method: &str,
    path: &str,
    body: &str,
) -> (u16, Value) {
    let (status, text) = http_text(address, method, path, body).await;
    (status, serde_json::from_str(&text).unwrap_or_default())
}

/// The same, with the reply's body as it came.
pub(crate) async fn http_text(
    address: SocketAddr,
    method: &str,
    path: &str,
    body: &str,
) -> (u16, String) {
    let mut stream = TcpStream::connect(address).await.unwrap();
    let head = format!(
        "{method} {path} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    // A server that refuses early may hang up on the rest.
    stream.write_all((head + body).as_bytes()).await.ok();
    let mut reply = Vec::new();
    timeout(DEADLINE, stream.read_to_end(&mut reply))
        .await
        .unwrap()
        .ok();
    let reply = String::from_utf8(reply).unwrap();
    let (head, body) = reply.split_once("\r\n\r\n").unwrap();
    (head[9..12].parse().unwrap(), body.into())
}

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// One WebSocket.
pub(crate) struct Client {
    pub(crate) socket: WebSocketStream<Box<dyn Stream>>,
    pub(crate) hello: Hello,
    /// The latest credit.
    pub(crate) credit: u32,
    /// Whether a poll has left a group unconfirmed.
    pub(crate) has_polled_in_vain: bool,
}

impl Client {
    pub(crate) async fn over(stream: impl Stream + 'static) -> Self {
        let builder = ClientBuilder::new()
            .uri(&format!("ws://localhost{CONNECT_PATH}"))
            .unwrap();
        let stream: Box<dyn Stream> = Box::new(stream);
        let (mut socket, _) = builder.connect_on(stream).await.unwrap();
        let first = socket.next().await.unwrap().unwrap();
        let Ok(Some(ServerMessage::Hello(hello))) = ServerMessage::decode(first.as_payload())
        else {
            panic!("the first message is not a hello");
        };
        Self {
            socket,
            credit: hello.credit,
            has_polled_in_vain: false,
            hello,
        }
    }

    pub(crate) async fn send(&mut self, message: ClientMessage) {
        self.socket
            .send(Message::binary(message.encode()))
            .await
            .unwrap();
    }

    /// The next message, or `None` once the connection has closed. This client never moves, so it
    /// passes over `#unserved` and `#late`.
    pub(crate) async fn receive(&mut self) -> Option<ServerMessage> {
        let other = async {
            loop {
                match self.receive_any().await? {
                    ServerMessage::Unserved(_) | ServerMessage::Late(_) => {}
                    message => return Some(message),
                }
            }
        };
        timeout(DEADLINE, other).await.unwrap()
    }

    pub(crate) async fn receive_any(&mut self) -> Option<ServerMessage> {
        loop {
            let message = timeout(DEADLINE, self.socket.next()).await.unwrap()?.ok()?;
            if message.is_binary() {
                let message = ServerMessage::decode(message.as_payload()).unwrap();
                if let Some(ServerMessage::Heads(heads)) = &message {
                    self.has_polled_in_vain |= !heads.unconfirmed.is_empty();
                }
                return message;
            }
        }
    }

    /// Sends runs in as few messages as the limit allows, with their places as their tokens.
    pub(crate) async fn send_runs(&mut self, runs: &[Submission]) {
        let (mut message, mut size_bytes) = (Vec::new(), 0);
        for (token, run) in (0..).zip(runs) {
            size_bytes += run.run.len()
                + run
                    .bodies
                    .iter()
                    .map(|body| body.bytes.len())
                    .sum::<usize>();
            message.push(Submission {
                token,
                ..run.clone()
            });
            if size_bytes > 800 << 10 || token + 1 == runs.len() as u64 {
                let runs = std::mem::take(&mut message);
                self.send(ClientMessage::Submit(Submit { runs, epoch: None }))
                    .await;
                size_bytes = 0;
            }
        }
    }

    /// The outcomes of the `count` runs that were sent last, in their order.
    pub(crate) async fn outcomes(&mut self, count: usize) -> Vec<Outcome> {
        self.try_outcomes(count).await.expect("still open")
    }

    /// The same, unless the node closes the connection first.
    pub(crate) async fn try_outcomes(&mut self, count: usize) -> Option<Vec<Outcome>> {
        let mut outcomes = BTreeMap::new();
        while outcomes.len() < count {
            if let ServerMessage::Answers(answers) = self.receive().await? {
                self.credit = answers.credit;
                for run in answers.runs {
                    assert!(
                        outcomes.insert(run.token, run.outcome).is_none(),
                        "answered twice"
                    );
                }
            }
        }
        Some(outcomes.into_values().collect())
    }

    /// Submits runs once.
    pub(crate) async fn submit(&mut self, runs: &[Submission]) -> Vec<Outcome> {
        self.send_runs(runs).await;
        self.outcomes(runs.len()).await
    }

    /// Submits runs until every edit has a verdict.
    pub(crate) async fn decide(&mut self, runs: &[Submission]) -> Vec<Verdict> {
        let all_decided = async || verdicts(&self.submit(runs).await);
        eventually("every edit has a verdict", all_decided).await
    }

    /// Submits runs until every edit is saved, and gives their numbers.
    pub(crate) async fn save(&mut self, runs: &[Submission]) -> Vec<Seq> {
        numbers(self.decide(runs).await)
    }

    /// Founds an open, public group with one channel, which takes the numbers 1 and 2.
    pub(crate) async fn found(&mut self, owner: &Member) -> Group {
        let (id, founding) = owner.founding(self.hello.host);
        let name = "general".into();
        let (channel, opening) = owner.edit(id, Action::CreateChannel { name });
        assert_eq!(self.save(&[founding, opening]).await, [1, 2]);
        Group { id, channel }
    }

    /// A new member of `group`.
    pub(crate) async fn join(&mut self, group: Group) -> Member {
        let member = Member::new();
        self.save(&[member.edit(group.id, Action::Join { invitation: None }).1])
            .await;
        member
    }
}

/// Each edit's verdict, unless one is to be retried.
pub(crate) fn verdicts(outcomes: &[Outcome]) -> Option<Vec<Verdict>> {
    let mut verdicts = Vec::new();
    for outcome in outcomes {
        match outcome {
            Outcome::Answers(answers) => {
                verdicts.extend(answers.iter().copied().map(Answer::verdict))
            }
            Outcome::Retry(_) => return None,
            Outcome::Refused(problem) => panic!("refused: {problem}"),
        }
    }
    verdicts.into_iter().collect()
}

pub(crate) fn numbers(verdicts: Vec<Verdict>) -> Vec<Seq> {
    let number = |verdict| match verdict {
        Verdict::Saved(seq) => seq,
        Verdict::Rejected(rejection) => panic!("rejected: {rejection:?}"),
    };
    verdicts.into_iter().map(number).collect()
}

#[derive(Clone, Copy)]
pub(crate) struct Group {
    pub(crate) id: GroupId,
    pub(crate) channel: EditId,
}

impl Group {
    /// Posts `body` in the group's channel.
    pub(crate) fn post(&self, body: &[u8]) -> Action {
        Action::Post {
            channel: self.channel,
            content: Content::of(body),
            parent: None,
        }
    }
}

/// Someone with a root key and one device.
pub(crate) struct Member {
    pub(crate) device: Device,
}

impl Member {
    pub(crate) fn new() -> Self {
        let key = SecretKey::from_seed(&rand::random());
        Self {
            device: Device::granted(&Self::root_key_for(&key), key),
        }
    }

    fn root_key_for(device: &SecretKey) -> SecretKey {
        SecretKey::from_seed(&device.public().0)
    }

    /// The same [new](Self::new) member, signing with their root key.
    pub(crate) fn by_root_key(&self) -> Self {
        Self {
            device: Device::root(Self::root_key_for(&self.device.key)),
        }
    }

    /// Seals actions into one live run, and gives their ids.
    pub(crate) fn run(
        &self,
        group: Option<GroupId>,
        actions: impl IntoIterator<Item = Action>,
    ) -> (Vec<EditId>, Submission) {
        let draft = |action| {
            let edit = Edit {
                created_us: std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64,
                nonce: Nonce(rand::random()),
                after: None,
                action,
            };
            self.device.draft(group, &edit).unwrap()
        };
        let drafts: Vec<_> = actions.into_iter().map(draft).collect();
        let submission = Submission {
            token: 0,
            run: self.device.seal(group, drafts.iter()),
            bodies: Vec::new(),
            backlog: false,
            owes: false,
            grounds: None,
            conditions: None,
        };
        (drafts.iter().map(|draft| draft.id).collect(), submission)
    }

    pub(crate) fn edit(&self, group: GroupId, action: Action) -> (EditId, Submission) {
        let (ids, submission) = self.run(Some(group), [action]);
        (ids[0], submission)
    }

    pub(crate) fn founding(&self, host: PublicKey) -> (GroupId, Submission) {
        self.founding_as(host, "Saltmarsh Makers")
    }

    pub(crate) fn founding_as(&self, host: PublicKey, name: &str) -> (GroupId, Submission) {
        let profile = Profile {
            name: name.into(),
            about: String::new(),
            public: true,
            open: true,
        };
        let (ids, submission) = self.run(None, [Action::Found { host, profile }]);
        (ids[0].founded_group(), submission)
    }

    /// `count` live posts, each in a run of its own.
    pub(crate) fn posts(&self, group: Group, count: usize) -> Vec<Submission> {
        (0..count)
            .map(|_| self.edit(group.id, group.post(b"hello")).1)
            .collect()
    }

    /// `runs` runs of backlog, each of `edits` posts.
    pub(crate) fn backlog(&self, group: Group, runs: usize, edits: usize) -> Vec<Submission> {
        let run = |_| Submission {
            backlog: true,
            ..self
                .run(Some(group.id), vec![group.post(b"hello"); edits])
                .1
        };
        (0..runs).map(run).collect()
    }
}

/// The same run, with a signature that does not hold.
pub(crate) fn forged(submission: &Submission) -> Submission {
    let mut run = hearth_core::Run::open(&submission.run).unwrap().run;
    run.sig.0[40] ^= 1;
    Submission {
        run: hearth_core::Blob::of(&run),
        ..submission.clone()
    }
}
