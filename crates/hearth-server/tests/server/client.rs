//! `hearth-client` on real sockets, against real nodes.

use std::fs;

use hearth_client::replay::{self, Depth, Download, Failure, Request};
use hearth_client::{
    Address, Config, Connection, Event, Following, Network, Start, Unattended, Writing,
};
use hearth_core::wire::call::GetGroup;
use hearth_core::wire::{PostStatus, PostView, ProblemCode};
use hearth_core::{Action, Answer, Device, EditId, GroupId, PageKey, Profile, SecretKey, Seq};
use hearth_server::Tls;
use tokio::time::timeout;

use crate::support::{Cluster, DEADLINE, Group, Member};

fn network(cluster: &Cluster) -> Network {
    let configs = cluster.configs.values();
    Network::new(configs.map(|config| config.listen.into()).collect())
}

fn new_device() -> Device {
    let [root, key] = rand::random::<[_; 2]>().map(|seed| SecretKey::from_seed(&seed));
    Device::granted(&root, key)
}

pub(crate) struct Peer {
    connection: Connection,
    device: Device,
}

impl Peer {
    /// A new member, who tries the first server first.
    pub(crate) fn new(network: Network) -> Self {
        let config = Config {
            first_server: Some(0),
            ..Config::default()
        };
        let mut connection = Connection::new(network, config);
        connection.client().connect();
        let device = new_device();
        Self { connection, device }
    }

    pub(crate) async fn next(&mut self) -> Event {
        let event = timeout(DEADLINE, self.connection.next()).await.unwrap();
        assert!(!matches!(event, Event::Fault { .. }), "{event:?}");
        event
    }

    pub(crate) fn write(
        &mut self,
        group: Option<GroupId>,
        action: Action,
        body: Option<&str>,
    ) -> EditId {
        let writing = Writing {
            body: body.map(|text| text.as_bytes().to_vec().into()),
            ..Writing::new(action, 1)
        };
        let client = self.connection.client();
        client.write(&self.device, group, writing).unwrap()
    }

    pub(crate) fn post(&mut self, group: Group, text: &str) -> EditId {
        self.write(Some(group.id), group.post(text.as_bytes()), Some(text))
    }

    /// Waits until at most `left` edits are pending. Returns the numbers of the others.
    pub(crate) async fn drain_to(&mut self, left: usize) -> Vec<(EditId, Seq)> {
        let mut saved = Vec::new();
        loop {
            let client = self.connection.client();
            let event = match client.poll_event() {
                Some(event) => event,
                None if client.pending() <= left => return saved,
                None => self.next().await,
            };
            if let Event::Answers { answers, .. } = event {
                saved.extend(answers.into_iter().filter_map(|(id, answer)| match answer {
                    Answer::Saved(seq) => Some((id, seq)),
                    Answer::Retry(_) => None,
                    Answer::Rejected(rejection) => panic!("{rejection:?}"),
                }));
            }
        }
    }

    /// Founds a private group with one channel.
    async fn found(&mut self) -> Group {
        while !matches!(self.next().await, Event::Connected { .. }) {}
        let host = self.connection.client().host().unwrap();
        let profile = Profile {
            name: "Makers".into(),
            ..Profile::default()
        };
        let founding = self.write(None, Action::Found { host, profile }, None);
        let (id, name) = (founding.founded_group(), "general".into());
        let channel = self.write(Some(id), Action::CreateChannel { name }, None);
        self.drain_to(0).await;
        Group { id, channel }
    }

    pub(crate) fn follow(&mut self, group: Group, start: Start) {
        let following = Following {
            start,
            member: Some(self.device.clone()),
            ..Following::default()
        };
        self.connection.client().follow(group.id, following);
    }

    /// Waits until the view holds all that is saved now.
    pub(crate) async fn sync(&mut self, group: Group) {
        let mine = self.connection.client().sync(group.id);
        while !matches!(self.next().await, Event::Current { ticket, .. } if ticket >= mine) {}
    }

    /// Ten posts below `before`, as of now.
    async fn read(&mut self, group: Group, before: Option<u32>) -> Vec<PostView> {
        self.sync(group).await;
        loop {
            match self.connection.client().posts(group.id, 0, before, 10) {
                Some(window) if window.settled => return window.posts,
                _ => drop(self.next().await),
            }
        }
    }
}

#[tokio::test]
async fn pages_that_do_not_fit_one_reply_are_asked_for_again() {
    const PAGES: u32 = 48;
    let (cluster, mut writer, owner, group) = crate::feeds::founded(1).await;
    let core = writer.call(GetGroup { group: group.id }, None).await;
    let core = core.unwrap().core;
    let mut replaces = core.profile_version.unwrap().id;
    let change = |number: u32| {
        let profile = Profile {
            about: format!("{number:x<3000}"),
            ..core.profile.clone()
        };
        let (id, run) = owner.edit(
            group.id,
            Action::SetProfile {
                replaces,
                profile,
                saw: None,
                shuts: false,
            },
        );
        replaces = id;
        run
    };
    let changes = Vec::from_iter((0..PAGES * 64).map(change));
    for some in changes.chunks(64) {
        writer.save(some).await;
    }

    let mut peer = Peer::new(network(&cluster));
    peer.follow(group, Start::default());
    let keys = Vec::from_iter((0..PAGES).map(PageKey::Audit));
    while !peer.connection.client().load(group.id, &keys) {
        peer.next().await;
    }
}

#[tokio::test]
async fn an_outbox_and_a_view_go_on_when_their_node_is_killed() {
    let mut cluster = Cluster::start(3).await;
    let mut ann = Peer::new(network(&cluster));
    let group = ann.found().await;
    ann.follow(group, Start::Head);
    let posts: Vec<_> = (0..6000)
        .map(|it| ann.post(group, &it.to_string()))
        .collect();
    let mut saved = ann.drain_to(5000).await;
    cluster.kill(1);
    saved.extend(ann.drain_to(0).await);
    saved.sort_by_key(|(_, seq)| *seq);
    assert!(saved.into_iter().eq(posts.iter().copied().zip(3..)));

    let (post, newest) = (posts[5999], ann.post(group, "newest"));
    ann.write(Some(group.id), Action::Retract { post }, None);
    ann.drain_to(0).await;
    for start_anew in [false, true] {
        if start_anew {
            ann.follow(group, Start::Head);
        }
        let [.., retracted, last] = &ann.read(group, None).await[..] else {
            panic!("too few posts");
        };
        assert_eq!(retracted.status, PostStatus::Retracted);
        assert_eq!(
            (last.uri.post, last.status),
            (newest, PostStatus::Available)
        );
        assert_eq!(ann.read(group, Some(1)).await[0].uri.post, posts[0]);
    }
}

#[tokio::test]
async fn a_member_audits_a_private_group_and_follows_on_from_there() {
    let cluster = Cluster::start(3).await;
    let mut ann = Peer::new(network(&cluster));
    let group = ann.found().await;
    for number in 0..40_000 {
        ann.post(group, &number.to_string());
    }
    ann.drain_to(0).await;
    ann.follow(group, Start::Head);
    ann.read(group, None).await;
    let audit = |member| {
        let request = Request {
            network: network(&cluster),
            host: None,
            serial: 0,
            group: group.id,
            member: Some(member),
            evidence: true,
            newest: true,
        };
        tokio::task::spawn_blocking(|| {
            let mut download = Download::start(request)?;
            let checkpoint = replay::check(&mut download, Depth::Audit, &mut |_, _| {})?;
            Ok::<_, Failure>((checkpoint, download.into_view()))
        })
    };
    let refused = audit(new_device()).await.unwrap();
    assert!(matches!(refused, Err(Failure::Refused(it)) if it.error == ProblemCode::Forbidden));
    let (checkpoint, view) = audit(ann.device.clone()).await.unwrap().unwrap();
    let followed = ann.connection.client().view(group.id).unwrap();
    assert_eq!(checkpoint.seq, 40_002);
    assert_eq!(Some(checkpoint.log_root), followed.log_root());

    ann.follow(group, Start::Saved(Box::new(view)));
    assert_eq!(ann.read(group, None).await[9].index, 39_999);
}

#[tokio::test]
async fn tls_is_spoken_only_to_a_server_whose_certificate_is_trusted() {
    let certify = || rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let (made, other) = (certify(), certify());
    let mut cluster = Cluster::write(1, |_| {});
    let [certificate, key] = ["tls.pem", "tls.key"].map(|name| cluster.folder.path().join(name));
    fs::write(&certificate, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    cluster.configs.get_mut(&1).unwrap().tls = Some(Tls { certificate, key });
    cluster.start_node(1);
    cluster.ready().await;
    let address = Address {
        tls: true,
        ..cluster.configs[&1].listen.into()
    };
    let trusting = |pem: String| Network::new(vec![address.clone()]).with_roots(pem.as_bytes());

    let refused = Peer::new(trusting(other.cert.pem()).unwrap()).next().await;
    assert!(matches!(refused, Event::Disconnected { why } if why.contains("certificate")));
    let mut ann = Peer::new(trusting(made.cert.pem()).unwrap());
    let group = ann.found().await;
    ann.follow(group, Start::Beginning);
    ann.post(group, "sealed");
    ann.drain_to(0).await;
    assert_eq!(ann.read(group, None).await[0].status, PostStatus::Available);
}

#[tokio::test]
async fn a_client_learns_the_other_nodes_and_moves_to_the_one_that_holds_its_group() {
    let cluster = Cluster::start_with(3, |layout| {
        layout.replicas = 1;
        for node in &mut layout.nodes {
            node.url = Some(format!("ws://{}", node.client));
        }
    })
    .await;
    let owner = crate::support::Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    let holder = cluster.leader(group.id).await;
    let address = |node: usize| Address::from(cluster.configs[&node].listen);
    let mut peer = Peer::new(Network::new(vec![address(holder % 3 + 1)]));
    peer.write(Some(group.id), Action::Join { invitation: None }, None);
    let (mut visited, mut saved, mut written) = (Vec::new(), 0, 1);
    let began = std::time::Instant::now();
    while visited.len() < 2 || saved < written {
        assert!(began.elapsed() < DEADLINE, "it stays at {visited:?}");
        match peer.next().await {
            Event::Connected { server } => {
                visited.push(peer.connection.network().servers()[server].clone());
            }
            Event::Answers { answers, .. } => {
                let is_saved = |it: &&(_, Answer)| matches!(it.1, Answer::Saved(_));
                saved += answers.iter().filter(is_saved).count();
                if visited.len() < 2 {
                    peer.post(group, "on the way");
                    written += 1;
                }
            }
            _ => {}
        }
    }
    assert_eq!(visited, [address(holder % 3 + 1), address(holder)]);
    assert_eq!(peer.connection.network().servers().len(), 3);
}

#[test]
fn a_host_cannot_talk_a_client_out_of_tls() {
    let [given, plain, secure] = ["wss://a", "ws://b", "wss://c"].map(|it| it.parse().unwrap());
    let named: [Address; 2] = [plain, secure];
    let network = Network::new(vec![given]).with_learned(named.clone());
    assert_eq!(network.learned(), &named[1..]);
}

#[tokio::test]
async fn a_server_with_many_members_and_busy_groups_gets_their_summaries_on_one_connection() {
    let cluster = Cluster::start(1).await;
    let (mut writer, mut untold) = (cluster.connect(1).await, Vec::new());
    for _ in 0..20 {
        untold.push(writer.found(&Member::new()).await.id);
    }
    let mut peer = Peer::new(network(&cluster));
    for &group in &untold {
        let following = Following {
            unattended: Unattended::Busy,
            ..Following::default()
        };
        peer.connection.client().follow(group, following);
        while !matches!(peer.next().await, Event::SetAside { .. }) {}
    }
    // A new connection must be given the terms of all of them, and each names every member.
    let client = peer.connection.client();
    client.disconnect();
    (0..1_000).for_each(|_| client.hold(new_device()));
    client.connect();
    while !matches!(peer.next().await, Event::Connected { .. }) {}
    while !untold.is_empty() {
        match peer.next().await {
            Event::Summary { group, hints, .. } if !hints.is_signed => {
                untold.retain(|it| *it != group);
            }
            Event::Disconnected { why } => panic!("{why}"),
            _ => {}
        }
    }
}
