//! Clients that take their requests back as fast as they make them.

use hearth_core::GroupId;
use hearth_core::wire::call::GetGroup;
use hearth_core::wire::{ClientMessage, Poll, Summarise, Terms};

use crate::feeds::founded;
use crate::reader::{Reader, after, connect};

/// The most memory that this process has had, which is that of its one test's servers.
fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let mut words = status.split_whitespace().skip_while(|it| *it != "VmHWM:");
    words.nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

/// A stranger asks for 200,000 summaries of the groups that `name` gives. A member is served meanwhile.
async fn flood_with_polls(through_relay: bool, name: fn(GroupId) -> GroupId) {
    let (cluster, mut writer, owner, private) = founded(1).await;
    let head = writer.close(&owner, private).await;
    let public = writer.found(&owner).await.id;
    let relay = through_relay.then(|| cluster.relay(&[cluster.address(1)]));
    let address = relay.as_ref().map_or(cluster.address(1), |it| it.address());
    let (mut stranger, before_mib) = (connect(address).await, peak_mib());
    let wish = |_| Summarise {
        group: name(private.id),
        after: 0,
        terms: Some(Box::new(Terms {
            members: Vec::new(),
            share: 0,
            lot: None,
            pass: None,
        })),
    };
    for token in 0..200 {
        let poll = Poll {
            token,
            summaries: (0..1_000).map(wish).collect(),
            awake: None,
            nonce: None,
        };
        stranger.send(ClientMessage::Poll(poll)).await;
    }
    let mut member = Reader::as_member(address, after(private, 0), &owner).await;
    member.reach(head).await;
    // The server has then read all the polls.
    stranger.call(GetGroup { group: public }, None).await.ok();
    let grown_mib = peak_mib() - before_mib;
    assert!(grown_mib < 128, "{grown_mib} MiB");
}

#[tokio::test]
async fn polls_for_a_private_group_take_little_of_a_nodes_memory() {
    flood_with_polls(false, |private| private).await;
}

#[tokio::test]
async fn polls_for_a_private_group_take_little_of_a_relays_memory() {
    flood_with_polls(true, |private| private).await;
}

#[tokio::test]
async fn polls_for_groups_that_do_not_exist_take_little_memory() {
    flood_with_polls(true, |_| GroupId(rand::random())).await;
}
