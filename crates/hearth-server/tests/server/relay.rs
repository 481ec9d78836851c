//! Relays, alone and in chains.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use hearth_client::{Config, Connection, Event, Following, Network};
use hearth_core::wire::call::{Absent, Bodies, Body, BodyRef, GetBodies, GetParts};
use hearth_core::wire::{
    CatchUp, ClientMessage, Hold, Locate, ProblemCode, ServerMessage, Submit, Supply,
};
use hearth_core::{Action, Attachment, Cid, Device, Did, Hash, PostUri, SecretKey};
use hearth_server::relay::{Relay, RelayConfig, RelayCredentials};
use serde_json::from_value;
use tokio::time::timeout;

use crate::bodies::{FILE, post_with_file};
use crate::calls::newest;
use crate::feeds::founded;
use crate::reader::{Reader, after, connect};
use crate::support::{Client, Cluster, DEADLINE, eventually, http};
use crate::wire::Wire;

pub(crate) fn network(addresses: &[SocketAddr]) -> Network {
    let addresses = addresses.iter().map(|it| it.to_string().parse().unwrap());
    Network::new(addresses.collect())
}

impl Cluster {
    pub(crate) fn relay(&self, upstreams: &[SocketAddr]) -> Relay {
        Relay::start(self.relay_config(upstreams)).unwrap()
    }

    pub(crate) fn relay_config(&self, upstreams: &[SocketAddr]) -> RelayConfig {
        RelayConfig {
            credentials: RelayCredentials::issue(&self.folder.path().join("authority")).unwrap(),
            upstreams: network(upstreams),
            listen: "127.0.0.1:0".parse().unwrap(),
            url: None,
            tls: None,
            behind_proxy: false,
            proxy_urls: Vec::new(),
            limits: Default::default(),
            metrics: Some("127.0.0.1:0".parse().unwrap()),
        }
    }

    /// The key in a relay's credentials.
    pub(crate) fn operator(&self) -> Device {
        let file = RelayCredentials::issue(&self.folder.path().join("authority")).unwrap();
        let file = serde_json::to_value(file).unwrap();
        Device {
            author: Did::of(&from_value(file["host"].clone()).unwrap()),
            key: SecretKey::from_seed(&from_value::<Hash>(file["seed"].clone()).unwrap().0),
            grant: from_value(file["grant"].clone()).unwrap(),
        }
    }
}

#[tokio::test]
async fn a_chain_carries_frames_bodies_checkpoints_probes_and_calls() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let near = cluster.relay(&[cluster.address(1)]);
    let far = cluster.relay(&[near.address()]);
    let old = writer.fill(&owner, group, 8).await;
    let mut reader = Reader::start(far.address(), after(group, 0)).await;
    reader.reach(old).await;

    let (_, seq) = writer.post(&owner, group, b"low tide at six").await;
    assert_eq!(reader.head().await, seq);
    while reader.checkpoint.as_ref().is_none_or(|it| it.seq < seq) {
        reader.step().await;
    }
    assert!(reader.entries.keys().copied().eq(1..=seq));
    assert_eq!(reader.bodies[&seq], b"low tide at six");
    let page = reader.client.call(newest(group), None).await.unwrap();
    assert_eq!((page.seq, page.stale), (seq, false));
}

#[tokio::test]
async fn a_reader_who_is_behind_gets_bodies_in_its_frames_however_far_the_replica_is() {
    let (cluster, mut writer, owner, group) = founded(4).await;
    let (holders, others) = cluster.holders(group).await;
    let (_, kept) = writer.post(&owner, group, b"kept").await;
    let (post, _) = writer.post(&owner, group, b"regretted").await;
    let (_, last) = writer.act(&owner, group, Action::Retract { post }).await;
    for holder in holders {
        let mut client = cluster.connect(holder).await;
        let page = async || {
            client.call(newest(group), None).await.ok()?.posts[0]
                .body
                .clone()
        };
        eventually("each replica has the body", page).await;
    }
    // Nobody has followed the group, so no feed holds those entries.
    let near = cluster.relay(&[cluster.address(others[0])]);
    let far = cluster.relay(&[near.address()]);
    for address in [cluster.address(others[0]), near.address(), far.address()] {
        let mut reader = Reader::start(address, after(group, 0)).await;
        reader.reach(last).await;
        assert_eq!(reader.bodies, [(kept, b"kept".to_vec())].into());
    }
}

#[tokio::test]
async fn only_a_relay_may_catch_up_or_locate_and_never_on_a_replica_that_is_behind_it() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let (_, seq) = writer.post(&owner, group, b"hello").await;
    let (token, group) = (1, group.id);
    let catch_up = async |client: &mut Client, as_of| {
        let ask = CatchUp {
            token,
            group,
            after: 0,
            limit: 10,
            bodies_as_of: Some(as_of),
        };
        client.send(ClientMessage::CatchUp(ask)).await;
        let Some(ServerMessage::Range(range)) = client.receive().await else {
            panic!("no range came");
        };
        (range.frame.is_some(), range.problem.map(|it| it.error))
    };
    let refused = catch_up(&mut writer, seq).await;
    assert_eq!(refused, (false, Some(ProblemCode::Forbidden)));
    writer
        .send(ClientMessage::Locate(Locate { token, group }))
        .await;
    let located = writer.receive().await;
    assert!(matches!(located, Some(ServerMessage::Replicas(it)) if it.nodes.is_empty()));

    let pass = writer.pass(&cluster.operator());
    writer.send(ClientMessage::Vouch(pass.into())).await;
    assert_eq!(catch_up(&mut writer, seq).await, (true, None));
    let ahead = catch_up(&mut writer, seq + 1).await;
    assert_eq!(ahead, (false, Some(ProblemCode::Unavailable)));
}

#[tokio::test]
async fn a_relay_reads_a_group_from_a_node_that_holds_it() {
    let (mut cluster, _, owner, group) = founded(4).await;
    let (holders, others) = cluster.holders(group).await;
    let wire = Wire::to(cluster.address(others[0])).await;
    let rest = holders.iter().map(|node| cluster.address(*node));
    let relay = cluster.relay(&Vec::from_iter([wire.address].into_iter().chain(rest)));
    let mut writer = cluster.connect(others[0]).await;
    let mut reader = Reader::start(relay.address(), after(group, 0)).await;
    let mut bypasses_the_wire = async || {
        let before_bytes = wire.down_bytes.load(Relaxed);
        let (_, seq) = writer.post(&owner, group, &[7; 60_000]).await;
        reader.reach(seq).await;
        let has_body = reader.bodies.contains_key(&seq);
        (has_body && wire.down_bytes.load(Relaxed) - before_bytes < 60_000).then_some(())
    };
    eventually("frames come from a replica", &mut bypasses_the_wire).await;
    for holder in holders {
        cluster.kill(holder);
        eventually("they come from another", &mut bypasses_the_wire).await;
        cluster.start_node(holder);
        cluster.ready().await;
    }
}

#[tokio::test]
async fn many_readers_cost_the_node_one_copy_and_few_probes() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let wire = Wire::to(cluster.address(1)).await;
    let relay = cluster.relay(&[wire.address]);
    let mut readers = Vec::new();
    for _ in 0..20 {
        readers.push(Reader::start(relay.address(), after(group, 2)).await);
        readers.last_mut().unwrap().head().await;
    }
    let before_bytes = wire.down_bytes.load(Relaxed);
    let (_, seq) = writer.post(&owner, group, &[7; 60_000]).await;
    for reader in &mut readers {
        for token in 0..500 {
            let probe = hearth_core::wire::Probe {
                seq: None,
                group: group.id,
                token,
                nonce: None,
                routine: false,
            };
            let probe = tokio_websockets::Message::binary(ClientMessage::Probe(probe).encode());
            futures_util::SinkExt::feed(&mut reader.client.socket, probe)
                .await
                .unwrap();
        }
        assert_eq!(reader.head().await, seq);
        reader.reach(seq).await;
        assert_eq!(reader.bodies[&seq].len(), 60_000);
    }
    // Unmerged, the bodies would take 1,200 KB, and the heads 700 KB.
    assert!(wire.down_bytes.load(Relaxed) - before_bytes < 300_000);
}

#[tokio::test]
async fn a_crowd_shares_its_calls_for_bodies_and_each_gets_only_its_own_with_the_reasons() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let wire = Wire::to(cluster.address(1)).await;
    let relay = cluster.relay(&[wire.address]);
    let mut refs = Vec::new();
    for body in [&[7; 60_000][..], b"short", b"regret"] {
        let (owner, (post, _)) = (owner.device.author, writer.post(&owner, group, body).await);
        let (uri, cid) = (PostUri { owner, post }, Cid::of(body));
        refs.push(BodyRef { uri, cid });
    }
    let post = refs[2].uri.post;
    let (_, seq) = writer.act(&owner, group, Action::Retract { post }).await;
    let mut readers = Vec::new();
    for _ in 0..40 {
        readers.push(Reader::start(relay.address(), after(group, seq)).await);
        readers.last_mut().unwrap().head().await;
    }

    let before_bytes = wire.down_bytes.load(Relaxed);
    let calls = readers.iter_mut().enumerate().map(|(place, reader)| {
        let (group, refs) = (group.id, vec![refs[0], refs[1 + place % 2]]);
        reader.client.call(
            GetBodies {
                group,
                refs,
                hidden: false,
            },
            None,
        )
    });
    for (place, reply) in join_all(calls).await.into_iter().enumerate() {
        let Bodies { bodies, absent, .. } = reply.unwrap();
        let absent = Vec::from_iter(absent.iter().map(|it| (it.body, it.why)));
        match place % 2 {
            0 => assert_eq!((bodies.len(), absent), (2, vec![])),
            _ => assert_eq!(
                (bodies.len(), absent),
                (1, vec![(refs[2], Absent::Withdrawn)])
            ),
        }
    }
    // Apart, they would take 2,400 KB.
    assert!(wire.down_bytes.load(Relaxed) - before_bytes < 1_200_000);
}

#[tokio::test]
async fn calls_of_a_crowd_that_each_fit_a_reply_are_each_answered_whole() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let (body, mut refs, mut seq) = ([7; 60_000], Vec::new(), 0);
    for _ in 0..200 {
        let post;
        (post, seq) = writer.post(&owner, group, &body).await;
        let (owner, cid) = (owner.device.author, Cid::of(&body));
        let uri = PostUri { owner, post };
        refs.push(BodyRef { uri, cid });
    }
    let mut readers = Vec::new();
    for _ in 0..10 {
        readers.push(Reader::start(relay.address(), after(group, seq)).await);
        readers.last_mut().unwrap().head().await;
    }
    let calls = readers
        .iter_mut()
        .zip(refs.chunks(20))
        .map(|(reader, refs)| {
            let (group, refs) = (group.id, refs.to_vec());
            reader.client.call(
                GetBodies {
                    group,
                    refs,
                    hidden: false,
                },
                None,
            )
        });
    for reply in join_all(calls).await {
        assert_eq!(reply.unwrap().bodies.len(), 20);
    }
}

#[tokio::test]
async fn a_crowd_costs_the_nodes_one_copy_of_a_file_and_gets_none_after_its_retraction() {
    let (cluster, mut writer, owner, group) = founded(3).await;
    let (post, record) = post_with_file(&cluster, &mut writer, &owner, group).await;
    let wire = Wire::to(cluster.address(1)).await;
    let relay = cluster.relay(&[wire.address]);
    let (uri, cid) = (
        PostUri {
            owner: owner.device.author,
            post,
        },
        Cid::of(&record),
    );
    let get = GetParts {
        group: group.id,
        post: BodyRef { uri, cid },
        parts: Attachment::cut("chart".into(), "text/plain".into(), FILE)
            .0
            .parts,
        warm: false,
        hidden: false,
    };
    let parts = async || {
        let reply = connect(relay.address()).await.call(get.clone(), None).await;
        reply.unwrap().parts
    };
    let first = parts().await;
    assert!(first[0].bytes.is_some());
    // A second copy would silence its link.
    wire.trap.send_replace(Some(FILE));
    assert_eq!(parts().await, first);
    writer.act(&owner, group, Action::Retract { post }).await;
    assert_eq!(parts().await, []);
}

#[tokio::test]
async fn a_relay_drops_a_buffered_body_on_retraction() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let mut live = Reader::start(relay.address(), after(group, 2)).await;
    live.head().await;
    let (post, seq) = writer.post(&owner, group, b"regretted").await;
    live.reach(seq).await;
    assert_eq!(live.bodies.len(), 1);
    let (_, seq) = writer.act(&owner, group, Action::Retract { post }).await;
    live.reach(seq).await;

    let mut late = Reader::start(relay.address(), after(group, 2)).await;
    late.reach(seq).await;
    assert!(late.bodies.is_empty());
}

#[tokio::test]
async fn after_a_hiding_ban_no_buffer_or_cache_serves_the_members_bodies() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let (relay, spammer) = (
        cluster.relay(&[cluster.address(1)]),
        writer.join(group).await,
    );
    let mut live = Reader::start(relay.address(), after(group, 3)).await;
    live.head().await;
    writer.post(&spammer, group, b"spam").await;
    let (_, kept) = writer.post(&owner, group, b"stop").await;
    live.reach(kept).await;
    assert_eq!(live.bodies.len(), 2);
    let member = spammer.device.author;
    let (_, seq) = writer
        .act(&owner, group, Action::BanAndHide { member })
        .await;
    live.reach(seq).await;

    // From entry 3 a reader is served by a buffer, and from the start by the log and the cache.
    for (address, cursor) in [
        (relay.address(), 3),
        (cluster.address(1), 3),
        (cluster.address(1), 0),
    ] {
        let mut late = Reader::start(address, after(group, cursor)).await;
        late.reach(seq).await;
        assert_eq!(Vec::from_iter(late.bodies.into_keys()), [kept]);
    }
}

#[tokio::test]
async fn a_relay_moves_on_when_its_upstream_dies_and_again_when_one_falls_silent() {
    let (mut cluster, _, owner, group) = founded(3).await;
    let wire = Wire::to(cluster.address(2)).await;
    let relay = cluster.relay(&[cluster.address(1), wire.address, cluster.address(3)]);
    let mut writer = cluster.connect(3).await;
    let mut reader = Reader::start(relay.address(), after(group, 0)).await;
    reader.reach(2).await;

    cluster.kill(1);
    let (_, seq) = writer.post(&owner, group, b"after a death").await;
    reader.reach(seq).await;
    assert!(wire.down_bytes.load(Relaxed) > 0);
    wire.carries.send_replace(false);
    let (_, seq) = writer.post(&owner, group, b"after a silence").await;
    reader.reach(seq).await;
    assert_eq!(reader.head().await, seq);
    assert_eq!(
        reader.client.call(newest(group), None).await.unwrap().seq,
        seq
    );
}

#[tokio::test]
async fn a_cut_off_relay_confirms_nothing_and_lets_nobody_in() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    writer.close(&owner, group).await;
    let banned = writer.join(group).await;
    let wire = Wire::to(cluster.address(1)).await;
    let relay = cluster.relay(&[wire.address]);
    let mut reader = Reader::as_member(relay.address(), after(group, 0), &owner).await;
    let (post, seq) = writer.post(&owner, group, b"regretted").await;
    reader.reach(seq).await;

    wire.carries.send_replace(false);
    let (member, on) = (banned.device.author, true);
    writer.act(&owner, group, Action::Ban { member, on }).await;
    let (_, last) = writer.act(&owner, group, Action::Retract { post }).await;
    assert_eq!(reader.probe().await, None);
    let mut late = Reader::as_member(relay.address(), after(group, seq - 1), &banned).await;
    assert_eq!(late.end().await.error, ProblemCode::Unavailable);
    assert!(late.frames.is_empty());
    let called = late.client.call(newest(group), Some(&owner)).await;
    assert_eq!(called.unwrap_err().error, ProblemCode::Unavailable);

    wire.carries.send_replace(true);
    assert_eq!(reader.head().await, last);
    reader.reach(last).await;
    let calls_work = async || reader.client.call(newest(group), Some(&owner)).await.ok();
    eventually("the relay has a link for calls again", calls_work).await;
    let mut newcomer = Reader::as_member(relay.address(), after(group, seq - 1), &owner).await;
    newcomer.reach(last).await;
    assert!(newcomer.bodies.is_empty());
}

#[tokio::test]
async fn a_reader_moves_when_its_relay_dies() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let [first, second] = [(); 2].map(|()| cluster.relay(&[cluster.address(1)]));
    let config = Config {
        first_server: Some(0),
        ..Config::default()
    };
    let mut reader = Connection::new(network(&[first.address(), second.address()]), config);
    reader.client().connect();
    reader.client().follow(group.id, Following::default());
    let story = async {
        while !matches!(reader.next().await, Event::Fresh { .. }) {}
        drop(first);
        while !matches!(reader.next().await, Event::Disconnected { .. }) {}
        let (_, seq) = writer.post(&owner, group, b"hello").await;
        while !matches!(reader.next().await, Event::Advanced { last, .. } if last == seq) {}
    };
    timeout(DEADLINE, story).await.unwrap();
}

#[tokio::test]
async fn a_member_writes_and_supplies_bodies_through_a_chain() {
    let (cluster, _, owner, group) = founded(1).await;
    let near = cluster.relay(&[cluster.address(1)]);
    let far = cluster.relay(&[near.address()]);
    let mut home = connect(far.address()).await;
    let (passes, dropped) = (vec![home.pass(&owner.device)], Vec::new());
    home.send(ClientMessage::Hold(Hold {
        passes,
        dropped,
        kept: Vec::new(),
    }))
    .await;
    let (post, _) = home.act(&owner, group, group.post(b"kept at home")).await;

    let supply = async {
        while let Some(ServerMessage::Want(want)) = home.receive().await {
            let owner = owner.device.author;
            let bodies = vec![Body {
                uri: PostUri { owner, post },
                bytes: b"kept at home".to_vec().into(),
                uncached: true,
            }];
            let token = want.token;
            home.send(ClientMessage::Supply(Supply { token, bodies }))
                .await;
        }
    };
    let mut reader = connect(far.address()).await;
    let fetch = async || {
        reader
            .call(newest(group), None)
            .await
            .ok()?
            .posts
            .pop()?
            .body
    };
    tokio::select! {
        body = eventually("the body is fetched", fetch) => assert_eq!(&*body, b"kept at home"),
        () = supply => panic!("the owner's connection ended"),
    }

    let runs = owner.posts(group, 2);
    let input = serde_json::to_string(&Submit { runs, epoch: None }).unwrap();
    let (status, reply) = http(far.address(), "POST", "/xrpc/example.hearth.submit", &input).await;
    assert_eq!((status, reply["runs"].as_array().unwrap().len()), (200, 2));
}

#[tokio::test]
async fn a_writer_is_told_to_reconnect_when_the_relay_has_no_link_left() {
    let (mut cluster, _, owner, group) = founded(3).await;
    let relay = cluster.relay(&[cluster.address(1), cluster.address(2)]);
    let mut writer = connect(relay.address()).await;
    writer.post(&owner, group, b"before").await;
    cluster.kill(2);
    cluster.kill(1);
    cluster.start_node(2);
    cluster.ready().await;
    assert!(matches!(
        writer.receive().await,
        Some(ServerMessage::Error(_))
    ));
    // The nodes may be back from images, so it must show what it has seen before it writes again.
    assert!(writer.receive().await.is_none(), "the connection ends");
    let mut writer = connect(relay.address()).await;
    assert_eq!(writer.post(&owner, group, b"after").await.1, 4);
}

#[tokio::test]
async fn another_clusters_credentials_get_a_relay_nothing() {
    let (cluster, _, _, group) = founded(1).await;
    let relay = Cluster::write(1, |_| {}).relay(&[cluster.address(1)]);
    let refused = connect(relay.address())
        .await
        .call(newest(group), None)
        .await;
    assert!(refused.unwrap_err().message.contains("another host"));
}

#[tokio::test]
async fn a_forged_offer_through_a_relay_is_asked_for_nothing() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    writer.act(&owner, group, group.post(b"at home")).await;
    for is_forged in [true, false] {
        let mut home = connect(relay.address()).await;
        let mut pass = home.pass(&owner.device);
        pass.sig.0[0] ^= u8::from(is_forged);
        let hold = Hold {
            passes: vec![pass],
            ..Hold::default()
        };
        home.send(ClientMessage::Hold(hold)).await;
        // The offer has reached the node before an edit that is sent after it as backlog.
        let mut runs = owner.posts(group, 1);
        runs[0].backlog = true;
        home.save(&runs).await;
        let mut reader = connect(cluster.address(1)).await;
        let is_asked = tokio::select! {
            biased;
            () = async { while !matches!(home.receive().await.unwrap(), ServerMessage::Want(_)) {} } => true,
            _ = reader.call(newest(group), None) => false,
        };
        assert_eq!(is_asked, !is_forged);
    }
}
