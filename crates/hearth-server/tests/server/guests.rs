//! A relay carries all its writers on a few links, and moves them when a node fails.

use std::time::Duration;

use hearth_core::wire::call::{GetGroup, GetVerdicts, Method};
use hearth_core::wire::{
    Beat, Carried, ClientMessage, Hold, Outcome, ProblemCode, Reply, Request, ServerMessage,
    Submission, Submit,
};
use hearth_core::{Action, Blob, EditId, cbor, limits};
use hearth_server::relay::Relay;

use crate::bodies::{TEXT, body, post_and_hold, supply};
use crate::feeds::founded;
use crate::reader::{Reader, after, connect};
use crate::support::{
    Client, Cluster, Group, Member, eventually, forged, http, http_text, numbers, verdicts,
};
use crate::wire::Wire;

/// One of its metrics.
pub(crate) async fn metric(relay: &Relay, name: &str) -> f64 {
    let (_, page) = http_text(relay.metrics_address().unwrap(), "GET", "/metrics", "").await;
    let value = |line: &str| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok();
    page.lines().find_map(value).unwrap_or(0.0)
}

pub(crate) async fn until_upstreams(relay: &Relay, count: usize) {
    let has_all = async || (metric(relay, "hearth_upstreams").await == count as f64).then_some(());
    eventually("the relay has its links", has_all).await;
}

/// A relay whose way to each node is a wire.
pub(crate) async fn wired(cluster: &Cluster) -> (Relay, Vec<Wire>) {
    let mut wires = Vec::new();
    for node in cluster.running() {
        wires.push(Wire::to(cluster.address(node)).await);
    }
    let relay = cluster.relay(&Vec::from_iter(wires.iter().map(|it| it.address)));
    until_upstreams(&relay, wires.len()).await;
    (relay, wires)
}

#[tokio::test]
async fn a_node_holds_no_connection_for_a_relays_writer() {
    let (cluster, _, owner, group) = founded(1).await;
    let (relay, wires) = wired(&cluster).await;
    let mut writers = Vec::new();
    for _ in 0..50 {
        let mut writer = connect(relay.address()).await;
        writer.save(&owner.posts(group, 1)).await;
        writer.save(&owner.backlog(group, 1, 2)).await;
        writers.push(writer);
    }
    let open = wires[0].connections().into_iter();
    assert!(open.filter_map(|it| it.upgrade()).count() < 8);
}

/// A client that knew the nodes would leave the relay for a better one, or for good when the relay restarts.
#[tokio::test]
async fn a_relays_client_is_told_of_no_node_when_a_nodes_own_is_sent_to_a_better() {
    let cluster = Cluster::start_with(3, |layout| {
        layout.replicas = 1;
        (layout.nodes.iter_mut()).for_each(|it| it.url = Some(format!("ws://{}", it.client)));
    })
    .await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    let other = cluster.address(cluster.leader(group.id).await % 3 + 1);
    let relay = cluster.relay(&[other]);
    let (mut relayed, mut direct) = (connect(relay.address()).await, connect(other).await);
    let advice = async |client: &mut Client| {
        let mut advice = None;
        client.send_runs(&owner.posts(group, 1)).await;
        loop {
            match client.receive().await.expect("still open") {
                ServerMessage::Servers(it) => advice = Some(it),
                ServerMessage::Answers(it) if !it.runs.is_empty() => return advice,
                _ => {}
            }
        }
    };
    eventually("the node names a better", async || {
        let better = advice(&mut direct).await.and_then(|it| it.better);
        assert_eq!(advice(&mut relayed).await, None);
        better
    })
    .await;
}

#[tokio::test]
async fn a_writer_keeps_its_connection_and_its_order_while_each_node_dies_in_turn() {
    let (mut cluster, _, owner, group) = founded(3).await;
    let (relay, _wires) = wired(&cluster).await;
    let mut writer = connect(relay.address()).await;
    for node in 1..=3 {
        let runs = [owner.posts(group, 40), owner.backlog(group, 8, 2)].concat();
        writer.send_runs(&runs).await;
        cluster.kill(node);
        // Each is answered once, though a slow election may have it put off.
        let outcomes = writer.outcomes(runs.len()).await;
        for class in [&outcomes[..40], &outcomes[40..]] {
            assert!(verdicts(class).map(numbers).is_none_or(|it| it.is_sorted()));
        }
        writer.save(&runs).await;
        cluster.start_node(node);
        cluster.ready().await;
        until_upstreams(&relay, 3).await;
    }
    assert_eq!(writer.save(&owner.posts(group, 1)).await, [2 + 3 * 56 + 1]);
}

#[tokio::test]
async fn a_writer_and_its_offers_move_from_nodes_that_freeze() {
    let (cluster, _, owner, group) = founded(3).await;
    let (relay, wires) = wired(&cluster).await;
    let mut holder = connect(relay.address()).await;
    let (reference, seq) = post_and_hold(&mut holder, &owner, group).await;
    for spared in [0, 1] {
        wires[spared].carries.send_replace(true);
        until_upstreams(&relay, [3, 2][spared]).await;
        for (place, wire) in wires.iter().enumerate() {
            wire.carries.send_replace(place == spared);
        }
        let runs = [owner.posts(group, 1), owner.backlog(group, 1, 1)].concat();
        holder.save(&runs).await;
    }
    let keep_supplying = async {
        while let Some(message) = holder.receive().await {
            if let ServerMessage::Want(want) = message {
                supply(&mut holder, want, TEXT, true).await;
            }
        }
    };
    let found = async || body(&cluster, 2, group, seq, reference).await;
    tokio::select! {
        _ = eventually("the owner is asked", found) => {}
        () = keep_supplying => panic!("the owner's connection ended"),
    }
}

#[tokio::test]
async fn live_edits_go_to_a_replica_that_has_lately_failed_sooner_than_to_a_node_with_none() {
    let owner = Member::new();
    let (lines, group, outsider, replicas) = crate::handover::with_an_outsider(&owner).await;
    let far = Wire::to(lines.cluster.address(outsider)).await;
    let near = Wire::to(lines.cluster.address(replicas[0])).await;
    let relay = lines.cluster.relay(&[far.address, near.address]);
    until_upstreams(&relay, 2).await;
    let mut writer = connect(relay.address()).await;
    let down_bytes = |wire: &Wire| wire.down_bytes.load(std::sync::atomic::Ordering::Relaxed);
    // The first round has the relay ask where the group is.
    let goes_to_the_replica = async || {
        near.carries.send_replace(false);
        until_upstreams(&relay, 1).await;
        near.carries.send_replace(true);
        until_upstreams(&relay, 2).await;
        let before = [&near, &far].map(down_bytes);
        writer.save(&owner.posts(group, 200)).await;
        (down_bytes(&near) - before[0] > 2 * (down_bytes(&far) - before[1])).then_some(())
    };
    eventually("the replica answers them", goes_to_the_replica).await;
}

#[tokio::test]
async fn a_client_stays_at_a_late_upstream_until_it_writes() {
    const IDLE: u64 = 30;
    let count = |name| *hearth_client::counts::all().get(name).unwrap_or(&0);
    let (cluster, _, owner, group) = founded(1).await;
    let node = cluster.address(1);
    let (late, spare) = (Wire::to(node).await, Wire::to(node).await);
    spare.carries.send_replace(false);
    let relay = cluster.relay(&[late.address, spare.address]);
    until_upstreams(&relay, 1).await;
    // Its link goes on being heard, so the two that are held last.
    let mut reader = Reader::start(relay.address(), after(group, 0)).await;
    reader.head().await;
    let mut idle = Vec::new();
    for _ in 0..IDLE {
        let mut holder = connect(relay.address()).await;
        post_and_hold(&mut holder, &owner, group).await;
        idle.push(holder);
    }
    let mut writer = connect(relay.address()).await;
    writer.save(&owner.backlog(group, 1, 1)).await;

    late.holds_over_bytes.send_replace(2_000);
    let runs = [owner.posts(group, 40), owner.backlog(group, 1, 32)].concat();
    writer.send_runs(&runs).await;
    until_upstreams(&relay, 0).await;
    spare.carries.send_replace(true);
    writer.outcomes(runs.len()).await;
    // Its home is behind a link that is held, so this is saved only if it moves.
    idle[0].save(&owner.backlog(group, 1, 1)).await;
    // On a stalled machine the relay may give up a link, and then all rightly move.
    let moved = count("guests_moved");
    assert!(moved < IDLE || count("upstream_links_ended") > 0, "{moved}");
}

#[tokio::test]
async fn a_retraction_passes_backlog_that_is_stuck_on_its_way_upstream() {
    passes_stuck_backlog(|_, post| Action::Retract { post }).await;
}

#[tokio::test]
async fn a_live_post_passes_its_own_servers_backlog_that_is_stuck_on_its_way_upstream() {
    passes_stuck_backlog(|group, _| group.post(b"just now")).await;
}

/// The `action` is given a group, and a post in it.
async fn passes_stuck_backlog(action: fn(Group, EditId) -> Action) {
    let (cluster, mut direct, owner, group) = founded(1).await;
    let (post, _) = direct.post(&owner, group, b"regretted").await;
    let (relay, wires) = wired(&cluster).await;
    let mut writer = connect(relay.address()).await;
    wires[0].most_up_bytes.send_replace(2_000);
    let runs = owner.backlog(group, 1, 32);
    writer.send_runs(&runs).await;
    writer.send(ClientMessage::Ping(Beat { token: 7 })).await;
    let live = Submission {
        token: 9,
        ..owner.edit(group.id, action(group, post)).1
    };
    let (runs, epoch) = (vec![live], None);
    (writer.send(ClientMessage::Submit(Submit { runs, epoch }))).await;
    // No pong comes first, which would have the client send more.
    let answered = loop {
        match writer.receive().await {
            Some(ServerMessage::Answers(answers)) if answers.runs.is_empty() => {}
            Some(ServerMessage::Answers(answers)) => break answers.runs,
            other => panic!("{other:?} came before the verdict"),
        }
    };
    assert_eq!(answered[0].token, 9);
    assert_eq!(
        numbers(verdicts(&[answered[0].outcome.clone()]).unwrap()),
        [4]
    );
}

#[tokio::test]
async fn more_backlogs_than_may_knock_at_once_are_each_saved_in_order() {
    let (cluster, _, owner, group) = founded(1).await;
    let (relay, wires) = wired(&cluster).await;
    let mut writers = Vec::new();
    for _ in 0..80 {
        writers.push((connect(relay.address()).await, owner.backlog(group, 2, 10)));
    }
    wires[0].carries.send_replace(false);
    for (writer, runs) in &mut writers {
        writer.send_runs(runs).await;
    }
    wires[0].carries.send_replace(true);
    for (writer, runs) in &mut writers {
        let saved = numbers(verdicts(&writer.outcomes(runs.len()).await).unwrap());
        assert!(saved.len() == 20 && saved.is_sorted());
    }
}

#[tokio::test]
async fn the_longest_message_and_a_forged_run_harm_no_other_guest() {
    let (cluster, _, owner, group) = founded(1).await;
    let near = cluster.relay(&[cluster.address(1)]);
    let far = cluster.relay(&[near.address()]);
    let (mut other, mut writer) = (connect(far.address()).await, connect(far.address()).await);
    other.save(&owner.posts(group, 1)).await;
    let mut runs = vec![
        forged(&owner.posts(group, 1)[0]),
        owner.posts(group, 1).remove(0),
    ];
    let message = |runs: &[Submission]| {
        let (runs, epoch) = (runs.to_vec(), None);
        ClientMessage::Submit(Submit { runs, epoch })
    };
    (runs[1].token, runs[1].run) = (1, vec![0; 1 << 19].into());
    let room = limits::CLIENT_MESSAGE_BYTES - message(&runs).encode().len();
    runs[1].run = vec![0; (1 << 19) + room].into();
    writer.send(message(&runs)).await;
    let outcomes = writer.outcomes(2).await;
    assert!(outcomes.iter().all(|it| matches!(it, Outcome::Refused(_))));
    assert_eq!(other.save(&owner.posts(group, 1)).await, [4]);
}

#[tokio::test]
async fn the_longest_call_does_not_cut_a_relays_link() {
    let (cluster, _, _, group) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let mut client = connect(relay.address()).await;
    let message = |size_bytes| {
        let get = GetVerdicts {
            group: group.id,
            ids: Vec::new(),
            runs: vec![vec![0; size_bytes].into()],
            signed: false,
        };
        let (token, call, pass) = (0, get.into_call(), None);
        ClientMessage::Call(Request { token, call, pass }.into())
    };
    let longest = (1 << 19) + limits::CLIENT_MESSAGE_BYTES - message(1 << 19).encode().len();
    // By the last, the relay's own token takes two bytes.
    for size_bytes in [1; 30].into_iter().chain([longest]) {
        client.send(message(size_bytes)).await;
        let reply = loop {
            if let ServerMessage::Reply(it) = client.receive().await.expect("still open") {
                break it.reply;
            }
        };
        let is_refused =
            matches!(&reply, Reply::Problem(it) if it.error == ProblemCode::InvalidRequest);
        assert!(size_bytes < longest || is_refused, "{reply:?}");
    }
}

#[tokio::test]
async fn refusals_quote_too_little_of_a_guests_runs_to_overfill_its_link() {
    let (cluster, _, owner, group) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let mut other = connect(relay.address()).await;
    other.save(&owner.posts(group, 1)).await;
    // It passes for a run until its turn comes. An error spells each of these characters with six.
    let mut long = owner.backlog(group, 1, 1).remove(0);
    let field = "\x7f".repeat(limits::RUN_BYTES - 1024);
    let mut run = [&long.run[..], &cbor::encode(&field), &cbor::encode(&0)].concat();
    run[0] += 1;
    long.run = run.into();
    let mut writer = connect(relay.address()).await;
    for outcome in writer.submit(&vec![long; 48]).await {
        assert!(matches!(outcome, Outcome::Refused(it) if it.message.len() < 1024));
    }
    assert_eq!(other.save(&owner.posts(group, 1)).await, [4]);
}

async fn carry(relay: &mut Client, message: ClientMessage) {
    let (guest, bytes, more) = (1, Blob::from(message.encode()), false);
    (relay.send(ClientMessage::Carried(Carried { guest, bytes, more }))).await;
}

#[tokio::test]
async fn only_a_relay_may_carry_and_no_pass_is_taken_on_its_word() {
    let (cluster, mut stranger, owner, group) = founded(1).await;
    let (reference, seq) = post_and_hold(&mut stranger, &owner, group).await;
    carry(&mut stranger, ClientMessage::Ping(Beat { token: 1 })).await;
    let refusal = stranger.receive().await;
    assert!(
        matches!(refusal, Some(ServerMessage::Error(it)) if it.error == ProblemCode::Forbidden)
    );

    let mut relay = cluster.connect(1).await;
    let own = relay.pass(&cluster.operator());
    relay.send(ClientMessage::Vouch(own.into())).await;
    let mut pass = relay.pass(&owner.device);
    pass.sig = relay.pass(&Member::new().device).sig;
    let (passes, call) = (vec![pass.clone()], GetGroup { group: group.id }.into_call());
    let hold = Hold {
        passes,
        ..Hold::default()
    };
    carry(&mut relay, ClientMessage::Hold(hold)).await;
    let (token, pass) = (1, Some(pass));
    (relay.send(ClientMessage::Call(Request { token, call, pass }.into()))).await;
    let Some(ServerMessage::Reply(response)) = relay.receive().await else {
        panic!("no reply came");
    };
    assert!(matches!(response.reply, Reply::Problem(it) if it.error == ProblemCode::AuthRequired));
    assert!(body(&cluster, 1, group, seq, reference).await.is_none());
    carry(&mut relay, ClientMessage::Ping(Beat { token: 1 })).await;
    let Some(ServerMessage::Carried(first)) = relay.receive().await else {
        panic!("nothing came for the guest");
    };
    let first = ServerMessage::decode(&first.bytes).unwrap();
    assert!(matches!(first, Some(ServerMessage::Pong(_))), "{first:?}");
}

#[tokio::test]
async fn a_relay_tells_its_readers_and_is_ready_only_while_it_should_get_clients() {
    let (mut cluster, _, _, group) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let until_ready_is = async |address, wanted| {
        let says = async || (http(address, "GET", "/ready", "").await.0 == wanted).then_some(());
        eventually("/ready says so", says).await;
        assert_eq!(http(address, "GET", "/health", "").await.0, 200);
    };
    until_ready_is(relay.address(), 200).await;
    let mut reader = Reader::start(relay.address(), after(group, 0)).await;
    reader.head().await;
    assert_eq!(metric(&relay, "hearth_readers").await, 1.0);
    assert_ne!(http(relay.address(), "GET", "/metrics", "").await.0, 200);
    cluster.kill(1);
    until_ready_is(relay.address(), 503).await;
    cluster.start_node(1);
    until_ready_is(relay.address(), 200).await;

    let mut idle = connect(relay.address()).await;
    relay.drain(Duration::from_secs(20)).await;
    assert!(matches!(
        idle.receive().await,
        Some(ServerMessage::Error(_))
    ));
    until_ready_is(relay.metrics_address().unwrap(), 503).await;
}
