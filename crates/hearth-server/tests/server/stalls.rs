//! What a reader gets that was made ready for it before a retraction or a ban.

use std::net::SocketAddr;

use futures_util::SinkExt;
use hearth_core::wire::call::{BodyRef, GetBodies, GetPosts, GetView, Method};
use hearth_core::wire::{Beat, Call, ClientMessage, PostStatus, Reply, Request, ServerMessage};
use hearth_core::{Action, Cid, EditId, PostUri, Seq};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;
use tokio_websockets::Message;

use crate::bodies::{post_and_hold, want};
use crate::calls::newest;
use crate::feeds::founded;
use crate::reader::{QUIET, Reader, after, connect};
use crate::support::{Client, Group, Member};

/// One of these fills a narrow socket.
pub(crate) static LONG: [u8; 60_000] = [7; 60_000];

/// A connection whose socket holds little.
pub(crate) async fn narrow_stream(address: SocketAddr) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(16 << 10).unwrap();
    socket.connect(address).await.unwrap()
}

pub(crate) async fn narrow(address: SocketAddr) -> Client {
    Client::over(narrow_stream(address).await).await
}

impl Client {
    /// Makes calls in one write, so that all begin while the socket has room, and reads no reply.
    pub(crate) async fn ask(&mut self, calls: impl IntoIterator<Item = Call>) {
        for (token, call) in (0..).zip(calls) {
            let pass = None;
            let message = ClientMessage::Call(Request { token, call, pass }.into());
            self.socket
                .feed(Message::binary(message.encode()))
                .await
                .unwrap();
        }
        self.socket.flush().await.unwrap();
    }

    /// Retracts `posts`, and waits until the server at `address` has passed that on.
    async fn retract(
        &mut self,
        by: &Member,
        group: Group,
        posts: &[EditId],
        address: SocketAddr,
    ) -> Seq {
        let retractions = posts.iter().map(|&post| Action::Retract { post });
        let numbers = self.save(&[by.run(Some(group.id), retractions).1]).await;
        let last = numbers[posts.len() - 1];
        let mut witness = Reader::start(address, after(group, last - 1)).await;
        witness.reach(last).await;
        last
    }

    /// Takes all that is already on its way. A pong is queued as soon as its ping is read.
    async fn skip_to_now(&mut self) -> usize {
        self.send(ClientMessage::Ping(Beat { token: 1 })).await;
        sleep(QUIET / 5).await;
        let mut skipped = 0;
        while !matches!(self.receive().await.unwrap(), ServerMessage::Pong(_)) {
            skipped += 1;
        }
        skipped
    }
}

#[tokio::test]
async fn a_frame_that_was_read_for_a_stalled_reader_loses_its_retracted_bodies() {
    let (cluster, mut writer, owner, _) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    for address in [cluster.address(1), relay.address()] {
        // Each frame from the log has a long post, and is short of the size that ends a write.
        let name = "other".into();
        let group = writer.found(&owner).await;
        let (channel, _) = (writer.act(&owner, group, Action::CreateChannel { name })).await;
        let mut posts = Vec::new();
        for _ in 0..8 {
            posts.push(writer.post(&owner, group, &LONG).await.0);
            let filler = owner.backlog(Group { channel, ..group }, 4, 256);
            writer.save(&filler).await;
        }
        let mut reader = narrow(address).await;
        let mut follow = after(group, 0);
        follow.channels = Some(vec![0]);
        reader.send(ClientMessage::Follow(follow)).await;
        sleep(QUIET).await;

        let last = writer.retract(&owner, group, &posts, address).await;
        reader.skip_to_now().await;
        let mut reached = Vec::new();
        while reached.last() != Some(&last) {
            if let ServerMessage::Frame(frame) = reader.receive().await.unwrap() {
                assert!(frame.sections.iter().all(|it| it.bodies.is_none()));
                reached.push(frame.header.unverified().unwrap().last);
            }
        }
        assert!(reached.len() > 2, "the reader did not stall");
    }
}

#[tokio::test]
async fn replies_that_wait_for_a_stalled_reader_lose_their_retracted_bodies_and_keep_the_rest() {
    const EACH: usize = 8;
    let (cluster, mut writer, owner, _) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    for address in [cluster.address(1), relay.address()] {
        let (group, mut posts) = (writer.found(&owner).await, Vec::new());
        for _ in 0..8 {
            posts.push(writer.post(&owner, group, &LONG).await.0);
        }
        let reference = |&post: &EditId| BodyRef {
            uri: PostUri {
                owner: owner.device.author,
                post,
            },
            cid: Cid::of(&LONG),
        };
        let bodies = GetBodies {
            group: group.id,
            refs: posts.iter().map(reference).collect(),
            hidden: false,
        };
        let view = GetView {
            group: group.id,
            keys: Vec::new(),
            newest: vec![0],
            bodies: 8,
            nonce: None,
        };
        let calls = [
            bodies.into_call(),
            view.into_call(),
            GetPosts::into_call(newest(group)),
        ];
        let mut reader = narrow(address).await;
        reader.ask(calls.into_iter().cycle().take(3 * EACH)).await;
        sleep(QUIET).await;

        writer.retract(&owner, group, &posts[1..], address).await;
        let begun = reader.skip_to_now().await;
        assert!(begun < EACH, "the reader did not stall");
        for _ in begun..3 * EACH {
            let Some(ServerMessage::Reply(response)) = reader.receive().await else {
                panic!("not a reply");
            };
            let bodies = match response.reply {
                Reply::GetBodies(it) => it.bodies.len(),
                Reply::GetView(it) => it.bodies.len(),
                Reply::GetPosts(it) => it.posts.iter().flat_map(|post| &post.body).count(),
                other => panic!("{other:?}"),
            };
            assert_eq!(bodies, 1);
        }
    }
}

#[tokio::test]
async fn a_page_that_waits_for_one_body_loses_another_that_is_retracted_meanwhile() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let (post, _) = writer.post(&owner, group, b"said too soon").await;
    let (address, mut holder) = (cluster.address(1), cluster.connect(1).await);
    post_and_hold(&mut holder, &owner, group).await;
    let mut reader = connect(address).await;
    let (page, newer) = tokio::join!(reader.call(newest(group), None), async {
        want(&mut holder).await;
        writer.retract(&owner, group, &[post], address).await;
        let (_, newer) = writer.post(&owner, group, b"newer").await;
        drop(holder);
        newer
    });
    let page = page.unwrap();
    let first = &page.posts[0];
    assert_eq!((first.status, &first.body), (PostStatus::Retracted, &None));
    let has_newer = page.posts.iter().any(|post| post.seq == newer);
    assert_eq!(has_newer, page.seq >= newer);
}

#[tokio::test]
async fn a_reader_who_stalls_across_its_ban_is_told_no_later_head() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    writer.close(&owner, group).await;
    let (banned, client) = (writer.join(group).await, narrow(cluster.address(1)).await);
    let mut follow = after(group, 0);
    follow.pass = Some(client.pass(&banned.device).into());
    let mut reader = Reader::over(client, follow).await;
    reader.head().await;
    for _ in 0..16 {
        writer.post(&owner, group, &LONG).await;
    }
    let (member, on) = (banned.device.author, true);
    let (_, ban) = writer.act(&owner, group, Action::Ban { member, on }).await;
    let (_, head) = writer.post(&owner, group, b"about them").await;
    let mut witness = Reader::as_member(cluster.address(1), after(group, ban), &owner).await;
    witness.reach(head).await;

    // Several, so that some are answered before the feed is next asked for a frame.
    for token in 0..4 {
        reader.send_probe(token).await;
    }
    reader.end().await;
    assert!(reader.heads.iter().all(|it| it.seq <= ban));
}
