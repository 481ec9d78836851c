//! Private groups. Each story is told on every path: at a replica, at a node without one, and at
//! the far end of two relays. A member's reader is there twice: among a feed's first few, and in its crowd.

use std::net::SocketAddr;

use futures_util::future::join_all;
use hearth_core::wire::call::{Body, BodyRef, GetParts, GetView, ListGroups, Part};
use hearth_core::wire::{ClientMessage, Hold, Pass, ProblemCode, ServerMessage, Supply};
use hearth_core::{Action, Attachment, Blob, Cid, Device, PostUri, Record, Salt, SecretKey, cbor};
use hearth_server::relay::Relay;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::calls::newest;
use crate::feeds::founded;
use crate::reader::{A_CROWD, Reader, after, connect};
use crate::support::{Client, Cluster, Group, Member, eventually};

pub(crate) struct Paths {
    pub(crate) cluster: Cluster,
    _relays: [Relay; 2],
    pub(crate) addresses: [SocketAddr; 3],
    pub(crate) writer: Client,
    pub(crate) owner: Member,
    pub(crate) group: Group,
}

impl Paths {
    pub(crate) async fn public() -> Self {
        let (cluster, writer, owner, group) = founded(4).await;
        let (holders, others) = cluster.holders(group).await;
        let (replica, other) = (cluster.address(holders[0]), cluster.address(others[0]));
        let near = cluster.relay(&[replica]);
        let far = cluster.relay(&[near.address()]);
        Self {
            cluster,
            addresses: [replica, other, far.address()],
            _relays: [near, far],
            writer,
            owner,
            group,
        }
    }

    pub(crate) async fn private() -> Self {
        let mut paths = Self::public().await;
        paths.writer.close(&paths.owner, paths.group).await;
        paths
    }

    async fn post(&mut self) -> u64 {
        self.writer.post(&self.owner, self.group, b"secret").await.1
    }

    /// Readers on each path that have been let in. They are enough for the last to be in a crowd.
    pub(crate) async fn readers(&self, member: &Member) -> Vec<Reader> {
        let on_path = async |address| {
            let mut readers = Vec::new();
            for _ in 0..A_CROWD {
                let mut reader = Reader::as_member(address, after(self.group, 0), member).await;
                let head = reader.head().await;
                reader.reach(head).await;
                readers.push(reader);
            }
            readers
        };
        let all = join_all(self.addresses.map(on_path)).await;
        all.into_iter().flatten().collect()
    }

    /// Checks that `readers` get nothing after `last`, and that `member` cannot call either.
    async fn assert_shut_out(&mut self, readers: Vec<Reader>, member: &Member, last: u64) {
        self.post().await;
        for mut reader in readers {
            assert!(!reader.is_fed(last + 1).await);
            assert_eq!(reader.end().await.error, ProblemCode::Forbidden);
            assert_eq!(reader.cursor, last);
            let called = reader.client.call(newest(self.group), Some(member)).await;
            assert_eq!(called.unwrap_err().error, ProblemCode::Forbidden);
        }
    }
}

#[tokio::test]
async fn only_members_read_a_private_group() {
    let (mut paths, stranger) = (Paths::private().await, Member::new());
    let (group, seq) = (paths.group, paths.post().await);
    for address in paths.addresses {
        let mut member = Reader::as_member(address, after(group, 0), &paths.owner).await;
        member.reach(seq).await;
        let page = member.client.call(newest(group), Some(&paths.owner)).await;
        assert_eq!(page.unwrap().posts.len(), 1);

        let mut anyone = Reader::start(address, after(group, 0)).await;
        anyone.send_probe(1).await;
        assert_eq!(anyone.end().await.error, ProblemCode::AuthRequired);
        assert_eq!((anyone.cursor, anyone.probe().await), (0, None));
        assert_eq!(anyone.heads, []);
        let called = anyone.client.call(newest(group), None).await;
        assert_eq!(called.unwrap_err().error, ProblemCode::AuthRequired);

        let mut outsider = Reader::as_member(address, after(group, 0), &stranger).await;
        assert_eq!(outsider.end().await.error, ProblemCode::Forbidden);
        assert_eq!(outsider.cursor, 0);

        let get = GetView {
            group: group.id,
            keys: Vec::new(),
            newest: vec![0],
            bodies: 1,
            nonce: None,
        };
        let view = member.client.call(get.clone(), Some(&paths.owner)).await;
        assert_eq!(&view.unwrap().bodies[0].bytes[..], b"secret");
        let refused = outsider.client.call(get, Some(&stranger)).await;
        assert_eq!(refused.unwrap_err().error, ProblemCode::Forbidden);
    }
}

#[tokio::test]
async fn a_ban_is_the_last_entry_that_its_member_gets() {
    let mut paths = Paths::private().await;
    let banned = paths.writer.join(paths.group).await;
    let (readers, mut staying) = (
        paths.readers(&banned).await,
        paths.readers(&paths.owner).await,
    );
    let (member, on) = (banned.device.author, true);
    let actions = [Action::Ban { member, on }, paths.group.post(b"about them")];
    let (_, run) = paths.owner.run(Some(paths.group.id), actions);
    let numbers = paths.writer.save(&[run]).await;
    paths.assert_shut_out(readers, &banned, numbers[0]).await;
    for reader in &mut staying {
        reader.reach(numbers[1]).await;
    }
}

#[tokio::test]
async fn revoking_a_key_ends_that_devices_reading_and_no_others() {
    let mut paths = Paths::private().await;
    let key = || SecretKey::from_seed(&rand::random());
    let root = key();
    let [lost, kept, root] = [
        Device::granted(&root, key()),
        Device::granted(&root, key()),
        Device::root(root),
    ]
    .map(|device| Member { device });
    let (group, invitation) = (paths.group, None);
    paths
        .writer
        .act(&kept, group, Action::Join { invitation })
        .await;
    let (readers, mut staying) = (paths.readers(&lost).await, paths.readers(&kept).await);

    let key = lost.device.key.public();
    let (_, seq) = paths
        .writer
        .act(&root, group, Action::RevokeKey { key, sig: None })
        .await;
    paths.assert_shut_out(readers, &lost, seq).await;
    for reader in &mut staying {
        reader.reach(seq + 1).await;
    }
}

#[tokio::test]
async fn going_private_ends_the_reading_of_all_but_members() {
    let (mut paths, stranger) = (Paths::public().await, Member::new());
    let (readers, mut staying) = (
        paths.readers(&stranger).await,
        paths.readers(&paths.owner).await,
    );
    let seq = paths.writer.close(&paths.owner, paths.group).await;
    paths.assert_shut_out(readers, &stranger, seq - 1).await;
    for reader in &mut staying {
        reader.reach(seq + 1).await;
    }
}

#[tokio::test]
async fn on_a_stale_list_only_connections_that_were_let_in_before_are_served() {
    let mut paths = Paths::private().await;
    let (group, readers) = (paths.group, paths.readers(&paths.owner).await);
    let (holders, _) = paths.cluster.holders(group).await;
    holders[1..]
        .iter()
        .for_each(|node| paths.cluster.kill(*node));
    let owner = Some(&paths.owner);
    for (mut old, address) in readers.into_iter().step_by(A_CROWD).zip(paths.addresses) {
        assert!(old.client.call(newest(group), owner).await.unwrap().stale);
        let mut new = Reader::as_member(address, after(group, 0), &paths.owner).await;
        assert_eq!(new.end().await.error, ProblemCode::Unavailable);
        assert_eq!(new.cursor, 0);
        let called = new.client.call(newest(group), owner).await;
        assert_eq!(called.unwrap_err().error, ProblemCode::Unavailable);
    }
}

#[tokio::test]
async fn a_pass_from_one_path_is_a_bearer_token_on_all() {
    let paths = Paths::private().await;
    let status = async |address, pass: &Pass| {
        let token = data_encoding::BASE64URL_NOPAD.encode(&cbor::encode(pass));
        let request = format!(
            "GET /xrpc/example.hearth.getGroup?group={} HTTP/1.0\r\n\
             Authorization: Bearer {token}\r\n\r\n",
            paths.group.id
        );
        let (mut stream, mut reply) = (TcpStream::connect(address).await.unwrap(), String::new());
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_to_string(&mut reply).await.unwrap();
        reply[9..12].to_owned()
    };
    let pass = connect(paths.addresses[2]).await.pass(&paths.owner.device);
    let mut forged = connect(paths.addresses[2])
        .await
        .pass(&Member::new().device);
    forged.author = pass.author;
    for address in paths.addresses {
        let is_served = async || (status(address, &pass).await == "200").then_some(());
        eventually("the pass is taken", is_served).await;
        assert_eq!(status(address, &forged).await, "401");
    }
}

#[tokio::test]
async fn a_member_cannot_vouch() {
    let (_cluster, mut client, owner, _) = founded(1).await;
    let pass = client.pass(&owner.device);
    client.send(ClientMessage::Vouch(pass.into())).await;
    let Some(ServerMessage::Error(problem)) = client.receive().await else {
        panic!("it was not refused");
    };
    assert_eq!(problem.error, ProblemCode::Forbidden);
}

#[tokio::test]
async fn only_members_get_an_attachment_and_only_by_the_post_that_pins_it() {
    let (mut paths, stranger) = (Paths::private().await, Member::new());
    let (group, borrower) = (paths.group, paths.writer.join(paths.group).await);
    let (attachment, parts) =
        Attachment::cut("plan".into(), "text/plain".into(), b"the secret plan");
    let cids = attachment.parts.clone();
    let record = Blob::of(&Record {
        attachments: vec![attachment],
        ..Record::post(String::new(), Salt([1; 16]))
    });
    let mut ask = async |member: &Member| {
        let (owner, post) = (
            member.device.author,
            paths.writer.post(member, group, &record).await.0,
        );
        let post = BodyRef {
            uri: PostUri { owner, post },
            cid: Cid::of(&record),
        };
        GetParts {
            group: group.id,
            post,
            parts: cids.clone(),
            warm: false,
            hidden: false,
        }
    };
    let (get, borrowed) = (ask(&paths.owner).await, ask(&borrower).await);

    // The owner is connected to a node without a replica, and supplies the part once.
    let mut holder = connect(paths.addresses[1]).await;
    let passes = vec![Pass::new(
        &paths.owner.device,
        holder.hello.host,
        holder.hello.challenge.clone(),
    )];
    holder
        .send(ClientMessage::Hold(Hold {
            passes,
            ..Hold::default()
        }))
        .await;
    holder
        .call(newest(group), Some(&paths.owner))
        .await
        .unwrap();
    let supply = async {
        let Some(ServerMessage::Want(want)) = holder.receive().await else {
            panic!("not a want");
        };
        let bodies = vec![Body {
            uri: get.post.uri,
            bytes: parts[0].clone(),
            uncached: false,
        }];
        holder
            .send(ClientMessage::Supply(Supply {
                token: want.token,
                bodies,
            }))
            .await;
    };
    let mut reader = connect(paths.addresses[2]).await;
    let warm = reader.call(
        GetParts {
            warm: true,
            ..get.clone()
        },
        Some(&paths.owner),
    );
    let warmed = tokio::join!(warm, supply).0.unwrap().parts;
    assert_eq!(
        warmed,
        [Part {
            cid: cids[0],
            bytes: None
        }]
    );
    drop(holder);

    for address in paths.addresses {
        let mut reader = connect(address).await;
        let found = reader
            .call(get.clone(), Some(&borrower))
            .await
            .unwrap()
            .parts;
        assert_eq!(found[0].bytes.as_ref(), Some(&parts[0]));
        assert_eq!(
            reader
                .call(borrowed.clone(), Some(&borrower))
                .await
                .unwrap()
                .parts,
            []
        );
        for (asker, code) in [
            (None, ProblemCode::AuthRequired),
            (Some(&stranger), ProblemCode::Forbidden),
        ] {
            assert_eq!(
                reader.call(get.clone(), asker).await.unwrap_err().error,
                code
            );
        }
        let greedy = GetParts {
            parts: cids.repeat(17),
            ..get.clone()
        };
        assert_eq!(
            reader
                .call(greedy, Some(&borrower))
                .await
                .unwrap_err()
                .error,
            ProblemCode::InvalidRequest
        );
        assert_eq!(
            reader
                .call(ListGroups::default(), Some(&borrower))
                .await
                .unwrap()
                .groups,
            []
        );
    }

    paths
        .writer
        .act(
            &paths.owner,
            group,
            Action::Retract {
                post: get.post.uri.post,
            },
        )
        .await;
    for address in paths.addresses {
        let found = connect(address)
            .await
            .call(get.clone(), Some(&paths.owner))
            .await;
        assert_eq!(found.unwrap().parts, []);
    }
}

/// One new member by their root key, and by a device that it granted.
pub(crate) fn two_devices() -> [Member; 2] {
    let [root, key] = [(); 2].map(|()| SecretKey::from_seed(&rand::random()));
    let granted = Device::granted(&root, key);
    [Device::root(root), granted].map(|device| Member { device })
}
