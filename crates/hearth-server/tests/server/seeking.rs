//! A text whose owner is connected comes, however slow the way to that owner is.

use std::time::Duration;

use hearth_core::wire::ServerMessage;
use tokio::time::sleep;

use crate::bodies::{TEXT, body, post_and_hold, supply, want};
use crate::handover::with_an_outsider;
use crate::support::{Cluster, Member, eventually};

#[tokio::test]
async fn an_owner_is_found_on_a_node_that_is_heard_only_in_bursts() {
    let owner = Member::new();
    let (lines, group, outsider, replicas) = with_an_outsider(&owner).await;
    let mut holder = lines.cluster.connect(outsider).await;
    let (reference, seq) = post_and_hold(&mut holder, &owner, group).await;
    lines.congest();
    (lines.slow_down(&[outsider], &replicas, Duration::from_millis(600))).await;
    let supplying = async {
        while let Some(message) = holder.receive().await {
            if let ServerMessage::Want(want) = message {
                supply(&mut holder, want, TEXT, true).await;
            }
        }
    };
    let read = async || body(&lines.cluster, replicas[0], group, seq, reference).await;
    tokio::select! {
        read = eventually("the text comes", read) => assert_eq!(&*read, TEXT),
        () = supplying => panic!("the owner's connection was closed"),
    }
}

#[tokio::test]
async fn an_owners_late_answer_is_kept_for_a_reader_who_is_slow_to_ask_again() {
    let cluster = Cluster::start(1).await;
    let (mut holder, owner) = (cluster.connect(1).await, Member::new());
    let group = holder.found(&owner).await;
    let (reference, seq) = post_and_hold(&mut holder, &owner, group).await;
    let read = async || body(&cluster, 1, group, seq, reference).await;
    assert_eq!(read().await, None);
    let want = want(&mut holder).await;
    supply(&mut holder, want, TEXT, true).await;
    // A reader that lacks a few thousand texts takes this long to come round to each.
    sleep(Duration::from_secs(5)).await;
    assert_eq!(read().await.as_deref(), Some(TEXT));
}
