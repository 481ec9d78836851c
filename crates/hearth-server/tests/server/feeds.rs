//! Following a group on a node.

use hearth_core::wire::{ClientMessage, Follow, ProblemCode, Unfollow};
use hearth_core::{Action, GroupId};
use tokio::net::TcpSocket;
use tokio::time::timeout;

use crate::reader::{QUIET, Reader, after};
use crate::support::{Client, Cluster, Group, Member};

/// A cluster, a connection to its first node, and a group with its owner.
pub(crate) async fn founded(nodes: usize) -> (Cluster, Client, Member, Group) {
    let (cluster, owner) = (Cluster::start(nodes).await, Member::new());
    let mut writer = cluster.connect(1).await;
    let group = writer.found(&owner).await;
    (cluster, writer, owner, group)
}

impl Cluster {
    pub(crate) fn address(&self, node: usize) -> std::net::SocketAddr {
        self.configs[&node].listen
    }

    /// A reader of all of `group`, whom the node has let in.
    async fn reader(&self, node: usize, group: Group) -> Reader {
        let mut reader = Reader::start(self.address(node), after(group, 0)).await;
        reader.reach(2).await;
        reader
    }

    /// The nodes that hold `group`, and those that do not.
    pub(crate) async fn holders(&self, group: Group) -> (Vec<usize>, Vec<usize>) {
        let found = self.admin(1, &format!("/groups/{}", group.id)).await;
        let replicas = found["replicas"].as_array().unwrap().clone();
        let holds = |node: &usize| replicas.contains(&(*node).into());
        self.running().into_iter().partition(holds)
    }
}

#[tokio::test]
async fn a_reader_in_a_crowd_is_answered_without_having_to_speak_again() {
    let (cluster, mut writer, _, group) = founded(1).await;
    let member = writer.join(group).await;
    cluster.until_checkpoint(1, group, 3).await;
    let mut readers = Vec::new();
    for _ in 0..12 {
        readers.push(cluster.reader(1, group).await);
    }
    let name = "not theirs to make".into();
    let (_, run) = member.edit(group.id, Action::CreateChannel { name });
    // Only the minute of silence would wake a connection whose answer was missed.
    let (runs, client) = ([run], &mut readers[11].client);
    let answer = tokio::time::timeout(std::time::Duration::from_secs(40), client.submit(&runs));
    answer.await.expect("the answer is sent once it is decided");
}

#[tokio::test]
async fn a_post_reaches_a_reader_on_every_node_with_its_body() {
    let (cluster, mut writer, owner, group) = founded(3).await;
    let mut readers = Vec::new();
    for node in 1..=3 {
        readers.push(cluster.reader(node, group).await);
    }
    let (id, seq) = writer.post(&owner, group, b"low tide at six").await;
    for reader in &mut readers {
        reader.reach(seq).await;
        assert_eq!(reader.entries[&seq].id, id);
    }
    assert_eq!(readers[0].bodies[&seq], b"low tide at six");
}

#[tokio::test]
async fn live_readers_share_one_frame() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let mut one = cluster.reader(1, group).await;
    let mut other = cluster.reader(1, group).await;
    let last = *writer.save(&owner.posts(group, 200)).await.last().unwrap();
    one.reach(last).await;
    other.reach(last).await;
    assert_eq!(one.frames, other.frames);
}

#[tokio::test]
async fn a_reader_crosses_from_the_log_to_live_frames_with_no_gap() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let old = writer.fill(&owner, group, 20).await;
    let last = old + 20 * 256;
    let read = async |cursor| {
        let mut reader = Reader::start(cluster.address(1), after(group, cursor)).await;
        reader.reach(last).await;
        assert!(reader.entries.keys().copied().eq(cursor + 1..=last));
    };
    tokio::join!(writer.fill(&owner, group, 20), read(0), read(old - 1));
}

#[tokio::test]
async fn a_reader_who_stops_reading_holds_up_nobody_and_misses_nothing() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let (mut slow, mut quick) = (Vec::new(), Vec::new());
    for address in [cluster.address(1), relay.address()] {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let client = Client::over(socket.connect(address).await.unwrap()).await;
        slow.push(Reader::over(client, after(group, 0)).await);
        quick.push(Reader::start(address, after(group, 0)).await);
    }
    // More than the socket's buffers and the feed's hold together.
    let mut last = 0;
    for _ in 0..450 {
        last = writer.post(&owner, group, &[7; 60_000]).await.1;
        for reader in &mut quick {
            reader.reach(last).await;
        }
    }
    for (mut slow, quick) in slow.into_iter().zip(quick) {
        slow.reach(last).await;
        assert_eq!(slow.entries, quick.entries);
    }
}

#[tokio::test]
async fn a_filter_leaves_out_other_channels_but_not_their_numbers_or_retractions() {
    let (cluster, mut writer, owner, general) = founded(1).await;
    let name = "tides".into();
    let (channel, _) = writer
        .act(&owner, general, Action::CreateChannel { name })
        .await;
    let tides = Group { channel, ..general };
    let relay = cluster.relay(&[cluster.address(1)]);
    let mut paths = Vec::new();
    for address in [cluster.address(1), relay.address()] {
        let filtered = async |channels: &[u16], bodies| {
            let channels = Some(channels.to_vec());
            let follow = Follow {
                channels,
                bodies,
                ..after(general, 3)
            };
            let mut reader = Reader::start(address, follow).await;
            reader.head().await;
            reader
        };
        paths.push([
            filtered(&[1], true).await,
            filtered(&[0], false).await,
            filtered(&[], true).await,
        ]);
    }
    let (post, _) = writer.post(&owner, general, b"in general").await;
    writer.post(&owner, tides, b"in tides").await;
    writer.act(&owner, general, Action::Retract { post }).await;
    for mut readers in paths {
        for reader in &mut readers {
            reader.reach(6).await;
        }
        let numbers = |reader: &Reader| Vec::from_iter(reader.entries.keys().copied());
        assert_eq!(
            readers.each_ref().map(numbers),
            [&[5, 6][..], &[4, 6], &[6]]
        );
        assert_eq!(readers.each_ref().map(|it| it.bodies.len()), [1, 0, 0]);
    }
}

#[tokio::test]
async fn a_buffered_body_is_dropped_when_its_post_is_retracted_or_hidden() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let mut live = cluster.reader(1, group).await;
    let (regretted, _) = writer.post(&owner, group, b"regretted").await;
    let (rude, _) = writer.post(&owner, group, b"rude").await;
    let (_, kept) = writer.post(&owner, group, b"kept").await;
    live.reach(kept).await;
    assert_eq!(live.bodies.len(), 3);

    let (post, on) = (rude, true);
    writer.act(&owner, group, Action::Hide { post, on }).await;
    let post = regretted;
    let (_, last) = writer.act(&owner, group, Action::Retract { post }).await;
    live.reach(last).await;
    let mut late = Reader::start(cluster.address(1), after(group, 2)).await;
    late.reach(last).await;
    assert_eq!(late.bodies, [(kept, b"kept".to_vec())].into());
}

#[tokio::test]
async fn a_cursor_ahead_of_the_replica_waits() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let mut reader = Reader::start(cluster.address(1), after(group, 4)).await;
    assert_eq!(reader.head().await, 2);
    for _ in 3..=5 {
        writer.post(&owner, group, b"hello").await;
    }
    reader.reach(5).await;
    assert_eq!(reader.frames.len(), 1);
}

#[tokio::test]
async fn a_checkpoint_follows_the_frames_that_reach_it() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let mut reader = cluster.reader(1, group).await;
    let last = writer.fill(&owner, group, 4).await;
    while reader.checkpoint.as_ref().is_none_or(|it| it.seq < last) {
        reader.step().await;
    }
    let mut log = hearth_core::proof::LogTree::default();
    let entries = reader.entries.values();
    entries.for_each(|entry| log.push(&hearth_core::cbor::encode(entry)));
    assert_eq!(reader.checkpoint.unwrap().log_root, log.root());
}

#[tokio::test]
async fn nothing_more_comes_after_an_unfollow() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let mut client = cluster.reader(1, group).await.client;
    client
        .send(ClientMessage::Unfollow(Unfollow { group: group.id }))
        .await;
    client.post(&owner, group, b"hello").await;
    writer.post(&owner, group, b"hello again").await;
    assert!(timeout(QUIET, client.receive()).await.is_err());
}

#[tokio::test]
async fn following_an_unknown_group_ends_at_once() {
    let (cluster, _, _, group) = founded(1).await;
    let id = GroupId([7; 20]);
    let mut reader = Reader::start(cluster.address(1), after(Group { id, ..group }, 0)).await;
    assert_eq!(reader.end().await.error, ProblemCode::NotFound);
}

#[tokio::test]
async fn a_probe_on_any_node_covers_all_that_was_saved_before_it() {
    let (cluster, mut writer, owner, group) = founded(3).await;
    for node in 1..=3 {
        let mut reader = cluster.reader(node, group).await;
        for _ in 0..20 {
            let (_, seq) = writer.post(&owner, group, b"hello").await;
            assert_eq!(reader.head().await, seq);
        }
    }
}

#[tokio::test]
async fn without_a_majority_the_log_is_still_sent_but_no_probe_is_answered() {
    let (mut cluster, _, _, group) = founded(3).await;
    let leader = cluster.leader(group.id).await;
    let others: Vec<_> = (1..=3).filter(|node| *node != leader).collect();
    others.iter().for_each(|node| cluster.kill(*node));
    let mut reader = cluster.reader(leader, group).await;
    assert_eq!(reader.probe().await, None);
    cluster.start_node(others[0]);
    assert_eq!(reader.head().await, 2);
}

#[tokio::test]
async fn a_node_without_the_shard_serves_it_and_outlives_each_replica() {
    let (mut cluster, _, owner, group) = founded(5).await;
    let (holders, others) = cluster.holders(group).await;
    let mut writer = cluster.connect(others[0]).await;
    let mut reader = cluster.reader(others[1], group).await;
    for holder in holders {
        cluster.kill(holder);
        let (_, seq) = writer.post(&owner, group, b"still here").await;
        assert_eq!(reader.head().await, seq);
        reader.reach(seq).await;
        cluster.start_node(holder);
        cluster.ready().await;
    }
    assert!(reader.entries.keys().copied().eq(1..=5));
}

#[tokio::test]
async fn a_reader_keeps_its_place_while_its_node_is_rebuilt_from_a_snapshot() {
    let (mut cluster, mut writer, owner, group) = founded(3).await;
    let before = writer.fill(&owner, group, 8).await;
    cluster.kill(3);
    std::fs::remove_dir_all(&cluster.configs[&3].data).unwrap();
    cluster.start_node(3);
    let mut reader = crate::support::eventually("the empty node serves the group", async || {
        let mut client = cluster.connect(3).await;
        let get = hearth_core::wire::call::GetGroup { group: group.id };
        client.call(get, None).await.ok()?;
        Some(Reader::over(client, after(group, 0)).await)
    })
    .await;
    writer.fill(&owner, group, 8).await;
    cluster.ready().await;
    let last = writer.fill(&owner, group, 1).await;
    reader.reach(last).await;
    assert!(before < last && reader.entries.keys().copied().eq(1..=last));
}

#[tokio::test]
async fn long_frames_reach_a_crowd_whole_between_other_messages_and_through_full_sockets() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let mut crowd = Vec::new();
    for _ in 0..20 {
        crowd.push(cluster.reader(1, group).await);
    }
    let mut slow = cluster.reader(1, group).await;
    // Messages of under and of over 64 KiB, whose WebSocket headers differ.
    for size_bytes in [40_000, 65_500].repeat(75) {
        let (_, seq) = writer.post(&owner, group, &vec![7; size_bytes]).await;
        slow.send_probe(seq).await;
        for reader in &mut crowd {
            reader.reach(seq).await;
            assert_eq!(reader.bodies.remove(&seq).unwrap().len(), size_bytes);
            reader.frames.clear();
        }
    }
    slow.reach(152).await;
    assert_eq!(slow.entries, crowd[0].entries);
}

#[tokio::test]
async fn a_reader_far_behind_long_posts_costs_one_read_of_each() {
    const POSTS: usize = 200;
    const BYTES: usize = 60_000;
    let (cluster, mut writer, owner, group) = founded(1).await;
    let mut last = 0;
    for number in 0..POSTS {
        last = writer.post(&owner, group, &[number as u8; BYTES]).await.1;
    }
    let mut reader = Reader::as_member(cluster.address(1), after(group, 0), &owner).await;
    reader.reach(last).await;
    assert_eq!(reader.bodies.len(), POSTS);
    let read_bytes = hearth_client::counts::all()["bytes_read_for_frames"];
    assert!(read_bytes < 2 * (POSTS * BYTES) as u64, "{read_bytes}");
}
