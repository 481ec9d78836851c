//! Heads under the host's signature: at a replica, at a node without one, and at the far end of two relays.

use futures_util::future::join_all;
use hearth_core::proof::ConfirmedHeads;
use hearth_core::wire::call::GetView;
use hearth_core::wire::{ClientMessage, Follow, HeadProof, Poll, Probe, ServerMessage};
use hearth_core::{GroupId, Hash, Seq};

use crate::access::Paths;
use crate::feeds::founded;
use crate::reader::{after, connect};
use crate::support::{Client, Group, Member, eventually};

impl Client {
    /// The heads that the host has signed for a new nonce, by a probe of one group or else by a poll.
    async fn proven(&mut self, probed: Option<GroupId>) -> Vec<(GroupId, Seq)> {
        let (token, nonce) = (rand::random::<u32>().into(), Hash(rand::random()));
        self.send(match probed {
            Some(group) => ClientMessage::Probe(Probe {
                group,
                token,
                seq: None,
                nonce: Some(nonce),
                routine: false,
            }),
            None => ClientMessage::Poll(Poll {
                token,
                summaries: Vec::new(),
                awake: None,
                nonce: Some(nonce),
            }),
        })
        .await;
        let proof: Option<Box<HeadProof>> = loop {
            match self.receive().await.expect("still open") {
                ServerMessage::Head(it) if it.token == token => break it.proof,
                ServerMessage::Heads(it) if it.token == token => break it.proof,
                _ => {}
            }
        };
        let parts = (proof.into_iter()).flat_map(|it| ConfirmedHeads::unverified(*it).unwrap());
        let mut heads = Vec::new();
        for part in parts {
            let verified = part.verify(nonce, self.hello.host).unwrap();
            heads.extend(verified.map(|it| (it.group, it.seq)));
        }
        heads.sort_unstable();
        heads
    }

    /// The nonce that the host has signed in a view.
    async fn view_nonce(&mut self, group: Group, nonce: Hash) -> Option<Hash> {
        let view = self.call(view_of(group, nonce), None).await.unwrap();
        view.header.verify(self.hello.host).unwrap().nonce
    }
}

pub(crate) fn view_of(group: Group, nonce: Hash) -> GetView {
    GetView {
        group: group.id,
        keys: Vec::new(),
        newest: vec![0],
        bodies: 0,
        nonce: Some(nonce),
    }
}

#[tokio::test]
async fn each_of_a_crowd_is_shown_the_hosts_word_on_its_own_groups_and_on_no_other() {
    let mut paths = Paths::private().await;
    let (private, owner) = (paths.group, &paths.owner);
    let public = paths.writer.found(&Member::new()).await;
    let (_, head) = paths.writer.post(owner, private, b"secret").await;
    // Strangers follow the private group too, and are refused.
    let readers = paths.addresses.repeat(6).into_iter().zip(0..);
    join_all(readers.map(async |(address, number)| {
        let (mut client, is_member) = (connect(address).await, number % 2 == 0);
        let pass = is_member.then(|| client.pass(&owner.device).into());
        for follow in [
            after(public, 0),
            Follow {
                pass,
                ..after(private, 0)
            },
        ] {
            client.send(ClientMessage::Follow(follow)).await;
        }
        let mut expected = vec![(public.id, 2)];
        expected.extend(is_member.then_some((private.id, head)));
        expected.sort_unstable();
        eventually("a poll confirms them all", async || {
            let heads = client.proven(None).await;
            assert!(heads.iter().all(|it| expected.contains(it)), "{heads:?}");
            (heads == expected).then_some(())
        })
        .await;
        // A head that has not changed is signed again.
        eventually("a later poll does too", async || {
            (client.proven(None).await == expected).then_some(())
        })
        .await;
        for (group, seq) in expected {
            assert_eq!(client.proven(Some(group)).await, [(group, seq)]);
        }
    }))
    .await;
}

#[tokio::test]
async fn nothing_is_signed_with_a_nonce_unless_a_majority_confirms_it() {
    let (mut cluster, mut client, _, group) = founded(3).await;
    client.send(ClientMessage::Follow(after(group, 0))).await;
    let nonce = Hash([1; 32]);
    eventually("a view and a poll are confirmed", async || {
        let has_view = client.view_nonce(group, nonce).await == Some(nonce);
        (has_view && !client.proven(None).await.is_empty()).then_some(())
    })
    .await;
    (2..=3).for_each(|node| cluster.kill(node));
    assert_eq!(client.view_nonce(group, Hash([2; 32])).await, None);
    assert_eq!(client.proven(None).await, []);
}

#[tokio::test]
async fn a_greeting_says_that_heads_are_signed_by_the_name_that_the_protocol_gives() {
    let (_cluster, client, ..) = founded(1).await;
    let (hello, name) = (hearth_core::cbor::encode(&client.hello), b"signsHeads");
    assert!(hello.windows(name.len()).any(|it| it == name));
}
