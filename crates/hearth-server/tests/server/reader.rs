//! The plainest reader: it checks every frame, and that no number is left out.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use hearth_core::wire::call::{GetPages, Method};
use hearth_core::wire::{
    AttachedBody, ClientMessage, Follow, Head, Pass, Probe, Problem, Request, ServerMessage,
};
use hearth_core::{Action, ChannelNo, Checkpoint, Device, EditId, Entry, GroupId, Profile, Seq};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::support::{Client, Cluster, Group, Member, eventually};

/// How long to listen for something that must not come.
pub(crate) const QUIET: Duration = Duration::from_millis(1500);

/// The last of so many readers of one group on one server is sent to by walkers.
pub(crate) const A_CROWD: usize = 9;

pub(crate) async fn connect(address: SocketAddr) -> Client {
    Client::over(TcpStream::connect(address).await.unwrap()).await
}

impl Cluster {
    /// Waits until a node has stored the group's checkpoint at `seq`.
    pub(crate) async fn until_checkpoint(&self, node: usize, group: Group, seq: Seq) {
        eventually("the node has a checkpoint", async || {
            let call = GetPages {
                group: group.id,
                keys: vec![],
                newest: vec![],
            };
            let mut client = connect(self.configs[&node].listen).await;
            let pages = client.call(call, None).await.ok()?;
            (pages.checkpoint?.unverified().ok()?.seq == seq).then_some(())
        })
        .await;
    }
}

impl Client {
    pub(crate) fn pass(&self, device: &Device) -> Pass {
        Pass::new(device, self.hello.host, self.hello.challenge.clone())
    }

    pub(crate) async fn call<M: Method>(
        &mut self,
        input: M,
        by: Option<&Member>,
    ) -> Result<M::Output, Problem> {
        let (token, call) = (rand::random::<u32>().into(), input.into_call());
        let pass = by.map(|member| self.pass(&member.device));
        self.send(ClientMessage::Call(Request { token, call, pass }.into()))
            .await;
        loop {
            match self.receive().await.expect("still open") {
                ServerMessage::Reply(it) if it.token == token => return M::output(it.reply),
                _ => {}
            }
        }
    }

    /// Saves one edit, and gives its id and number.
    pub(crate) async fn act(&mut self, by: &Member, group: Group, action: Action) -> (EditId, Seq) {
        let (id, run) = by.edit(group.id, action);
        (id, self.save(&[run]).await[0])
    }

    /// Saves a post together with its body.
    pub(crate) async fn post(&mut self, by: &Member, group: Group, body: &[u8]) -> (EditId, Seq) {
        let (id, mut run) = by.edit(group.id, group.post(body));
        run.bodies.push(AttachedBody {
            edit: 0,
            bytes: body.to_vec().into(),
            uncached: false,
        });
        (id, self.save(&[run]).await[0])
    }

    /// Saves `runs` full runs of posts without bodies, and gives the last number.
    pub(crate) async fn fill(&mut self, by: &Member, group: Group, runs: usize) -> Seq {
        let mut last = 0;
        for _ in 0..runs {
            last = *self.save(&by.backlog(group, 1, 256)).await.last().unwrap();
        }
        last
    }

    /// Makes a group private, and gives that entry's number. Anyone may still join.
    pub(crate) async fn close(&mut self, owner: &Member, group: Group) -> Seq {
        self.set_public(owner, group, false).await
    }

    pub(crate) async fn set_public(&mut self, owner: &Member, group: Group, public: bool) -> Seq {
        let get = hearth_core::wire::call::GetGroup { group: group.id };
        let core = self.call(get, public.then_some(owner)).await.unwrap().core;
        let action = Action::SetProfile {
            replaces: core.profile_version.unwrap().id,
            profile: Profile {
                public,
                ..core.profile
            },
            saw: None,
            shuts: false,
        };
        self.act(owner, group, action).await.1
    }
}

/// All of a group after a cursor, with bodies and no pass.
pub(crate) fn after(group: Group, after: Seq) -> Follow {
    Follow {
        group: group.id,
        after,
        channels: None,
        bodies: true,
        compact: false,
        rows: None,
        pass: None,
    }
}

/// A connection that follows one group.
pub(crate) struct Reader {
    pub(crate) client: Client,
    group: GroupId,
    channels: Option<Vec<ChannelNo>>,
    pub(crate) cursor: Seq,
    pub(crate) entries: BTreeMap<Seq, Entry>,
    pub(crate) bodies: BTreeMap<Seq, Vec<u8>>,
    pub(crate) frames: Vec<hearth_core::Frame>,
    pub(crate) checkpoint: Option<Checkpoint>,
    pub(crate) heads: Vec<Head>,
    ended: Option<Problem>,
}

impl Reader {
    pub(crate) async fn start(address: SocketAddr, follow: Follow) -> Self {
        Self::over(connect(address).await, follow).await
    }

    pub(crate) async fn as_member(address: SocketAddr, follow: Follow, member: &Member) -> Self {
        let client = connect(address).await;
        let pass = Some(client.pass(&member.device).into());
        Self::over(client, Follow { pass, ..follow }).await
    }

    pub(crate) async fn over(mut client: Client, follow: Follow) -> Self {
        client.send(ClientMessage::Follow(follow.clone())).await;
        Self {
            client,
            group: follow.group,
            channels: follow.channels,
            cursor: follow.after,
            entries: BTreeMap::new(),
            bodies: BTreeMap::new(),
            frames: Vec::new(),
            checkpoint: None,
            heads: Vec::new(),
            ended: None,
        }
    }

    /// Takes in one message.
    pub(crate) async fn step(&mut self) {
        assert_eq!(self.ended, None, "the server ended the follow");
        let host = self.client.hello.host;
        match self.client.receive().await.expect("still open") {
            ServerMessage::Frame(frame) => {
                let header = frame.header.verify(host).unwrap();
                assert!(header.first <= self.cursor + 1, "a gap");
                assert!(header.last > self.cursor, "a frame with nothing new");
                for it in frame.entries(&header, self.channels.as_deref()).unwrap() {
                    let seq = it.entry.seq;
                    self.bodies.extend(it.body.map(|body| (seq, body.to_vec())));
                    self.entries.insert(seq, it.entry);
                }
                self.cursor = header.last;
                self.frames.push(frame);
            }
            ServerMessage::Checkpoint(signed) => {
                let checkpoint = signed.verify(host).unwrap();
                assert!(checkpoint.seq <= self.cursor, "a checkpoint came early");
                self.checkpoint = Some(checkpoint);
            }
            ServerMessage::Head(head) => self.heads.push(head),
            ServerMessage::Ended(ended) => self.ended = Some(ended.problem),
            ServerMessage::Barred(_) => {}
            // On a busy machine, one node may be slower than the others.
            ServerMessage::Slow(_) => {}
            // The poll may have met an election.
            ServerMessage::CutOff(_) if self.client.has_polled_in_vain => {}
            other => panic!("unexpected: {other:?}"),
        }
    }

    pub(crate) async fn reach(&mut self, seq: Seq) {
        while self.cursor < seq {
            self.step().await;
        }
    }

    /// Whether entry `seq` comes before the server ends the follow.
    pub(crate) async fn is_fed(&mut self, seq: Seq) -> bool {
        while self.cursor < seq && self.ended.is_none() {
            self.step().await;
        }
        self.cursor >= seq
    }

    /// Reads until the server ends the follow, and says why it did.
    pub(crate) async fn end(&mut self) -> Problem {
        while self.ended.is_none() {
            self.step().await;
        }
        self.ended.take().unwrap()
    }

    pub(crate) async fn send_probe(&mut self, token: u64) {
        let group = self.group;
        let probe = ClientMessage::Probe(Probe {
            group,
            token,
            seq: None,
            nonce: None,
            routine: false,
        });
        self.client.send(probe).await;
    }

    /// The answer to one probe, if it comes soon.
    pub(crate) async fn probe(&mut self) -> Option<Seq> {
        let token = rand::random::<u32>().into();
        self.send_probe(token).await;
        let answered = async {
            loop {
                match self.heads.iter().find(|head| head.token == token) {
                    Some(head) => return head.seq,
                    None => self.step().await,
                }
            }
        };
        timeout(QUIET, answered).await.ok()
    }

    /// Probes until there is an answer.
    pub(crate) async fn head(&mut self) -> Seq {
        crate::support::eventually("a probe is answered", async || self.probe().await).await
    }
}
