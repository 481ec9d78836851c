//! Who goes first when there is too much. These tests judge by the order of the log and of the
//! answers, never by time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_core::wire::{Beat, ClientMessage, Follow, Outcome, ServerMessage, Submission, Submit};
use hearth_core::{Action, Answer, Edit, EditId, Nonce, Wait};

use crate::guests::{until_upstreams, wired};
use crate::lines::Lines;
use crate::loss::header_after;
use crate::reader::connect;
use crate::support::*;

fn is_busy(outcome: &Outcome) -> bool {
    match outcome {
        Outcome::Retry(retry) => retry.why == Wait::Busy,
        Outcome::Answers(answers) => {
            matches!(answers[..], [Answer::Retry(retry)] if retry.why == Wait::Busy)
        }
        Outcome::Refused(_) => false,
    }
}

/// Enough readers of a group for its backlog to be paced, as long as they are kept.
async fn crowd_of_readers(cluster: &Cluster, node: usize, group: Group) -> Vec<Client> {
    let mut crowd = Vec::new();
    for _ in 0..200 {
        let mut reader = cluster.connect(node).await;
        let follow = Follow {
            group: group.id,
            after: 0,
            channels: Some(Vec::new()),
            bodies: false,
            compact: false,
            rows: None,
            pass: None,
        };
        reader.send(ClientMessage::Follow(follow)).await;
        crowd.push(reader);
    }
    crowd
}

#[tokio::test]
async fn retractions_and_live_edits_overtake_the_backlog() {
    let cluster = Cluster::start(3).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let (post, posting) = owner.edit(group.id, group.post(b"oops"));
    client.save(&[posting]).await;

    let mut runs = owner.backlog(group, 250, 16);
    runs.extend(owner.posts(group, 1));
    runs.push(Submission {
        backlog: true,
        ..owner.edit(group.id, Action::Retract { post }).1
    });
    let numbers = client.save(&runs).await;
    let [.., live, retraction] = numbers[..] else {
        unreachable!()
    };
    assert!(
        live < 100 && retraction < 100,
        "{live} and {retraction} of 4,000"
    );
}

#[tokio::test]
async fn a_group_that_floods_does_not_hold_up_another() {
    let cluster = Cluster::start(3).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let (flooded, quiet) = (client.found(&owner).await, client.found(&owner).await);

    let mut runs = owner.backlog(flooded, 250, 16);
    runs.extend(owner.backlog(quiet, 1, 16));
    let shards = async |group: Group| {
        cluster.admin(1, &format!("/groups/{}", group.id)).await["shard"].take()
    };
    assert_ne!(shards(flooded).await, shards(quiet).await);
    client.send_runs(&runs).await;
    let mut order = Vec::new();
    while order.len() < runs.len() {
        if let Some(ServerMessage::Answers(answers)) = client.receive().await {
            order.extend(answers.runs.iter().map(|run| run.token));
        }
    }
    assert_ne!(order.last(), Some(&250));
}

#[tokio::test]
async fn what_is_past_an_allowance_is_refused_before_its_signature_is_checked() {
    let cluster = Cluster::start(1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;

    // Twenty forged runs of 256 live edits, in one message: sixteen fit the allowance.
    let run = forged(&owner.run(Some(group.id), vec![Action::Leave {}; 256]).1);
    let outcomes = client.submit(&vec![run; 20]).await;
    assert!(
        outcomes[..16]
            .iter()
            .all(|outcome| matches!(outcome, Outcome::Refused(_)))
    );
    assert!(outcomes[16..].iter().all(is_busy));
    assert_eq!(
        cluster.admin(1, "/status").await["admission"]["refusedRuns"],
        4
    );
}

#[tokio::test]
async fn senders_who_keep_to_their_credit_are_never_refused() {
    let cluster = Cluster::start(3).await;
    let (mut first, owner) = (cluster.connect(1).await, Member::new());
    let group = first.found(&owner).await;
    let mut returning = Vec::new();
    for _ in 0..40 {
        let backlog = first.join(group).await.backlog(group, 16, 64);
        returning.push((cluster.connect(1).await, backlog));
    }
    let idle_credit = cluster.admin(1, "/status").await["admission"]["credit"].take();
    let mut senders = tokio::task::JoinSet::new();
    for (mut client, backlog) in returning {
        senders.spawn(async move {
            let (mut rest, mut least_credit) = (&backlog[..], u32::MAX);
            while !rest.is_empty() {
                // One run is always allowed.
                let count = (client.credit as usize / 64).clamp(1, rest.len());
                let runs = rest.split_off(..count).unwrap();
                assert!(!client.submit(runs).await.iter().any(is_busy));
                least_credit = least_credit.min(client.credit);
            }
            least_credit
        });
    }
    let least_credit = senders.join_all().await.into_iter().min().unwrap();
    assert!(
        Some(least_credit.into()) < idle_credit.as_u64(),
        "credit falls while many drain"
    );

    let load = cluster.admin(1, "/status").await["admission"].take();
    assert_eq!(load["unansweredBytes"], 0);
    assert_eq!(load["credit"], idle_credit);
}

#[tokio::test]
async fn a_sender_who_is_ahead_of_a_late_node_is_not_told_to_send_again() {
    let lines = Lines::start(3, |_| ()).await;
    let (cluster, owner) = (&lines.cluster, Member::new());
    let mut near = cluster.connect(1).await;
    let group = near.found(&owner).await;
    let late = if cluster.leader(group.id).await == 3 {
        2
    } else {
        3
    };
    let mut far = cluster.connect(late).await;
    (lines.slow_down(&[1, 5 - late], &[late], Duration::from_millis(200))).await;

    let head = near.save(&owner.backlog(group, 1, 1)).await[0];
    let header = header_after(cluster, group, head - 1).await;
    far.send(ClientMessage::Seen(header.into())).await;
    let outcomes = far.submit(&owner.posts(group, 3)).await;
    assert_eq!(
        verdicts(&outcomes).map(numbers),
        Some(vec![head + 1, head + 2, head + 3])
    );
}

/// Sends one long backlog after another, until it is told to move.
async fn send_until_told(mut client: Client, owner: Arc<Member>, group: Group) {
    let mut unanswered = 0;
    loop {
        if unanswered == 0 {
            let backlog = owner.backlog(group, 8, 256);
            client.send_runs(&backlog).await;
            unanswered = backlog.len();
        }
        client.send(ClientMessage::Ping(Beat { token: 1 })).await;
        loop {
            match client.receive().await.unwrap() {
                ServerMessage::Answers(answers) => unanswered -= answers.runs.len(),
                ServerMessage::Slow(_) => return,
                ServerMessage::Pong(_) => break,
                _ => {}
            }
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_crowd_of_senders_on_one_node_is_told_to_use_the_others() {
    let cluster = Cluster::start(3).await;
    let (mut first, owner) = (cluster.connect(1).await, Member::new());
    let group = first.found(&owner).await;
    // New edits at a pace keep the senders waiting, however much quicker than they the node is.
    let _readers = crowd_of_readers(&cluster, 1, group).await;
    let (owner, mut senders) = (Arc::new(owner), tokio::task::JoinSet::new());
    for _ in 0..200 {
        senders.spawn(send_until_told(
            cluster.connect(1).await,
            owner.clone(),
            group,
        ));
    }
    let mut told = 0;
    let ten_are_told = async || {
        told += std::iter::from_fn(|| senders.try_join_next())
            .map(Result::unwrap)
            .count();
        (told >= 10).then_some(())
    };
    eventually("ten senders are told to move", ten_are_told).await;
}

#[tokio::test]
async fn a_relay_moves_backlog_that_waits_on_one_node_to_those_that_come_back() {
    let cluster = Cluster::start(3).await;
    let (mut first, owner) = (cluster.connect(1).await, Member::new());
    let group = first.found(&owner).await;
    let _readers = crowd_of_readers(&cluster, 1, group).await;
    let (relay, wires) = wired(&cluster).await;
    let let_back =
        |carries| (wires[1..].iter()).for_each(|it| _ = it.carries.send_replace(carries));
    let_back(false);
    until_upstreams(&relay, 1).await;
    let (owner, mut senders) = (Arc::new(owner), tokio::task::JoinSet::new());
    for _ in 0..200 {
        senders.spawn(send_until_told(
            connect(relay.address()).await,
            owner.clone(),
            group,
        ));
    }
    let draining =
        async |node| cluster.admin(node, "/status").await["admission"]["draining"].as_u64();
    let is_crowded = async || draining(1).await.filter(|it| *it >= 150);
    eventually("one node has the crowd", is_crowded).await;

    let_back(true);
    let have_moved = async || {
        let moved = *hearth_client::counts::all().get("backlogs_moved_from_a_crowd")?;
        (moved >= 10 && draining(2).await? > 0 && draining(3).await? > 0).then_some(())
    };
    eventually("both others have some of it", have_moved).await;
    assert!(senders.try_join_next().is_none(), "a client was told");
}

#[tokio::test]
async fn strangers_cannot_fill_the_verdict_table() {
    let cluster = Cluster::start(3).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;

    let mut stored = 0;
    for _ in 0..30 {
        let posts = Member::new().backlog(group, 1, 200);
        if let Outcome::Answers(answers) = &client.submit(&posts).await[0] {
            stored += answers
                .iter()
                .filter(|answer| matches!(answer, Answer::Rejected(_)))
                .count();
        }
    }
    assert!(
        (200..1500).contains(&stored),
        "{stored} of 6,000 were stored"
    );
    // Members and newcomers go on as before.
    let member = client.join(group).await;
    assert_eq!(client.save(&member.posts(group, 1)).await, [4]);
}

#[tokio::test]
async fn strangers_who_come_at_once_get_no_more_than_the_allowance() {
    let cluster = Cluster::start(3).await;
    let group = cluster.connect(1).await.found(&Member::new()).await;
    let mut senders = Vec::new();
    for node in [1, 2, 3].repeat(4) {
        let runs = Member::new().backlog(group, 1, 256);
        senders.push((cluster.connect(node).await, runs));
    }
    let began = std::time::Instant::now();
    for (client, runs) in &mut senders {
        client.send_runs(runs).await;
    }
    let mut stored = 0;
    for (client, _) in &mut senders {
        if let Outcome::Answers(answers) = &client.outcomes(1).await[0] {
            stored += (answers
                .iter()
                .filter(|it| matches!(it, Answer::Rejected(_))))
            .count();
        }
    }
    // A new leader may give the allowance out again before it has applied what the last one did.
    let most = 2 * 256 + 4 * (began.elapsed().as_secs() as usize + 1);
    assert!(stored <= most, "{stored} were stored");
}

#[tokio::test]
async fn a_crowd_on_one_node_slows_its_groups_backlog_on_another() {
    let cluster = Cluster::start(3).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let (crowded, quiet) = (client.found(&owner).await, client.found(&owner).await);
    let _crowd = crowd_of_readers(&cluster, 2, crowded).await;

    // Groups take turns, so the longer backlog ends first only if the other is held back.
    let is_overtaken = async || {
        let runs = [
            owner.backlog(crowded, 16, 100),
            owner.backlog(quiet, 32, 100),
        ]
        .concat();
        client.send_runs(&runs).await;
        let mut tokens = Vec::new();
        while tokens.len() < runs.len() {
            if let Some(ServerMessage::Answers(answers)) = client.receive().await {
                let is_refused = answers.runs.iter().any(|run| is_busy(&run.outcome));
                assert!(!is_refused, "what waits for its pace is not uploaded again");
                tokens.extend(answers.runs.iter().map(|run| run.token));
            }
        }
        tokens[44..].iter().all(|token| *token < 16).then_some(())
    };
    eventually("the backlog is paced", is_overtaken).await;

    let runs = [owner.backlog(crowded, 16, 100), owner.posts(crowded, 100)].concat();
    let numbers = client.save(&runs).await;
    assert!(numbers[1699] < numbers[1599], "live edits are not paced");
    let outcomes = client.submit(&owner.posts(crowded, 1600)).await;
    assert!(!outcomes.iter().any(is_busy), "nor are they refused");
}

/// One queued run, whose edits each follow `after`.
fn queued(by: &Member, group: Group, after: Option<EditId>, actions: Vec<Action>) -> Submission {
    let draft = |action| {
        let edit = Edit {
            created_us: 1,
            nonce: Nonce(rand::random()),
            after,
            action,
        };
        by.device.draft(Some(group.id), &edit).unwrap()
    };
    let drafts = Vec::from_iter(actions.into_iter().map(draft));
    Submission {
        run: by.device.seal(Some(group.id), drafts.iter()),
        ..by.backlog(group, 1, 1).remove(0)
    }
}

#[tokio::test]
async fn one_stranger_who_floods_leaves_the_allowance_to_others() {
    let cluster = Cluster::start(1).await;
    let (mut client, mut other) = (cluster.connect(1).await, cluster.connect(1).await);
    let (group, flooder) = (client.found(&Member::new()).await, Member::new());
    // Each time, the flooder first takes all that it is given for as long as the allowance needs to grow back.
    let is_decided = async || {
        let until = std::time::Instant::now() + Duration::from_millis(2_500);
        while std::time::Instant::now() < until {
            tokio::time::sleep(Duration::from_millis(20)).await;
            while !is_busy(&client.submit(&flooder.posts(group, 1)).await[0]) {}
        }
        let three = Member::new().backlog(group, 1, 3);
        verdicts(&other.submit(&three).await)
    };
    eventually("another stranger has verdicts", is_decided).await;
}

#[tokio::test]
async fn one_stranger_who_floods_with_ever_new_keys_leaves_the_allowance_to_others() {
    let cluster = Cluster::start(1).await;
    let (mut client, mut other) = (cluster.connect(1).await, cluster.connect(1).await);
    let (group, mut decided) = (client.found(&Member::new()).await, 0);
    for _ in 0..20 {
        tokio::time::sleep(Duration::from_millis(500)).await;
        while !is_busy(&client.submit(&Member::new().posts(group, 1)).await[0]) {}
        let outcomes = other.submit(&Member::new().backlog(group, 1, 2)).await;
        decided += usize::from(verdicts(&outcomes).is_some());
    }
    assert!(decided > 10, "most strangers were turned away");
}

/// This is just what a crowd of honest strangers looks like, so other strangers wait too.
#[tokio::test]
async fn one_stranger_who_floods_from_ever_new_connections_delays_no_join_and_no_member() {
    let cluster = Cluster::start(1).await;
    let mut other = cluster.connect(1).await;
    let group = other.found(&Member::new()).await;
    for _ in 0..20 {
        let flood = || Member::new().posts(group, 1);
        while !is_busy(&cluster.connect(1).await.submit(&flood()).await[0]) {}
        let newcomer = Member::new();
        let join = newcomer.edit(group.id, Action::Join { invitation: None }).1;
        let outcomes = other
            .submit(&[vec![join], newcomer.posts(group, 1)].concat())
            .await;
        assert_eq!(verdicts(&outcomes).map(|it| numbers(it).len()), Some(2));
    }
}

#[tokio::test]
async fn backlog_that_waits_is_told_when_another_sender_has_brought_what_it_waits_for() {
    let cluster = Cluster::start(1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let (group, relay) = (
        client.found(&owner).await,
        cluster.relay(&[cluster.address(1)]),
    );
    for address in [cluster.address(1), relay.address()] {
        let (first, original) = owner.edit(group.id, group.post(b"one"));
        let copy = queued(&owner, group, Some(first), vec![group.post(b"two")]);
        let mut carrier = connect(address).await;
        let waits = async || {
            let outcomes = carrier.submit(std::slice::from_ref(&copy)).await;
            matches!(outcomes[0], Outcome::Answers(_)).then(|| verdicts(&outcomes))
        };
        assert_eq!(eventually("the copy is answered", waits).await, None);
        client.save(&[original]).await;
        loop {
            if let ServerMessage::Decided(word) = carrier.receive().await.unwrap() {
                break assert_eq!(word.edits, [first]);
            }
        }
    }
}

#[tokio::test]
async fn queued_moderation_keeps_its_order_when_a_live_edit_hurries_some_of_it() {
    let cluster = Cluster::start(1).await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    let (unknown, mut senders) = (|| EditId(rand::random()), Vec::new());
    for _ in 0..12 {
        let run = |actions| queued(&owner, group, None, actions);
        let retractions = |_| {
            run((0..100)
                .map(|_| Action::Retract { post: unknown() })
                .collect())
        };
        let member = Member::new().device.author;
        let [ban, unban] = [true, false].map(|on| run(vec![Action::Ban { member, on }]));
        let live = Submission {
            backlog: false,
            ..queued(&owner, group, Some(unknown()), vec![group.post(b"x")])
        };
        let runs = Vec::from_iter((0..30).map(retractions).chain([ban, live]));
        senders.push((cluster.connect(1).await, runs, unban));
    }
    let [ban, live, unban] = [30, 31, 32];
    let stories = senders.into_iter().map(async |(mut client, runs, last)| {
        client.send_runs(&runs).await;
        let (mut last, mut outcomes) = (Some(last), BTreeMap::new());
        while outcomes.len() <= runs.len() {
            if let ServerMessage::Answers(answers) = client.receive().await.unwrap() {
                // The answer after the live edit's is likely to be that of a hurried run.
                if let Some(last) = last.take_if(|_| {
                    outcomes.contains_key(&live)
                        || outcomes.len() + answers.runs.len() == runs.len()
                }) {
                    let runs = vec![Submission {
                        token: unban,
                        ..last
                    }];
                    client
                        .send(ClientMessage::Submit(Submit { runs, epoch: None }))
                        .await;
                }
                outcomes.extend(answers.runs.into_iter().map(|it| (it.token, it.outcome)));
            }
        }
        verdicts(&[ban, unban].map(|it| outcomes[&it].clone()))
    });
    let decided = Vec::from_iter(join_all(stories).await.into_iter().flatten());
    assert!(!decided.is_empty());
    for both in decided {
        assert!(numbers(both).is_sorted());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_is_full_of_backlog_refuses_more_and_closes_no_connection() {
    let cluster = Cluster::start(1).await;
    let (owner, wire) = (
        Member::new(),
        crate::wire::Wire::to(cluster.address(1)).await,
    );
    let group = cluster.connect(1).await.found(&owner).await;
    let relay = cluster.relay(&[wire.address]);
    let mut clients = Vec::new();
    for _ in 0..80 {
        clients.push(connect(relay.address()).await);
    }
    clients[0].save(&owner.backlog(group, 1, 1)).await;
    // Pings still pass, or the relay would soon take its only node for dead.
    wire.holds_over_bytes.send_replace(4096);
    let text = vec![b'x'; 10_000];
    let body = |edit| hearth_core::wire::AttachedBody {
        edit,
        uncached: false,
        bytes: text.clone().into(),
    };
    let runs = [Submission {
        backlog: true,
        bodies: Vec::from_iter((0..70).map(body)),
        ..owner.run(Some(group.id), vec![group.post(&text); 70]).1
    }];
    for _ in 0..6 {
        for client in &mut clients {
            client.send_runs(&runs).await;
        }
    }
    wire.holds_over_bytes.send_replace(usize::MAX);
    let mut refused = 0;
    for client in &mut clients {
        client.send(ClientMessage::Ping(Beat { token: 1 })).await;
        loop {
            match client.receive().await.expect("it stays open") {
                ServerMessage::Answers(answers) => {
                    refused += (answers.runs.iter().filter(|it| is_busy(&it.outcome))).count();
                }
                ServerMessage::Pong(_) => break,
                _ => {}
            }
        }
    }
    assert!(refused > 0);
}
