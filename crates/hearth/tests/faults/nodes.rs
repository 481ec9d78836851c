//! Nodes die, freeze, lose power and are cut off.

use std::io::{Read, Write};
use std::net::TcpStream;

use hearth_core::wire::PostStatus;
use hearth_core::wire::call::Posts;
use hearth_core::{Action, Wait};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::scene::{Fault, Flow, Line, Scene, pass_seconds, wait_for, wait_until};

stories! {
    a_retry_gets_the_number_that_a_dead_leader_never_acknowledged,
    leaders_are_killed_stopped_frozen_and_cut_off_in_turn,
    without_a_majority_writes_wait_and_reads_say_stale,
    a_cut_off_leader_acknowledges_nothing,
    all_nodes_are_killed_at_once,
    power_fails_everywhere_and_only_a_majority_returns,
    a_leader_frozen_for_a_minute_does_not_show_a_retracted_post_as_fresh,
    existing_groups_go_on_while_the_catalog_has_no_majority,
    random_faults_strike_a_minority,
}

fn a_retry_gets_the_number_that_a_dead_leader_never_acknowledged(replicas: usize) {
    let mut scene = Scene::new(replicas);
    let (group, nodes, line) = (scene.group(), scene.leader_first(), Line::default());
    let member = scene.member(&line, nodes[0]);
    line.set(Flow::Silent);
    let post = member.post(group);
    let seq = wait_for("the post to be committed", || {
        let posts = scene.read(nodes[1], group, None).posts;
        Some(
            posts
                .iter()
                .find(|shown| shown.uri.post == post.draft.id)?
                .seq,
        )
    });
    assert_eq!(member.verdict(post.draft.id), None);

    scene.inject(&nodes[..1], Fault::Kill);
    line.lead_only_to(scene.address(nodes[1]));
    line.set(Flow::Open);
    assert_eq!(member.await_saved(&post), seq);
    scene.undo(&nodes[..1], Fault::Kill);
    scene.finish();
}

fn leaders_are_killed_stopped_frozen_and_cut_off_in_turn(replicas: usize) {
    let mut scene = Scene::new(replicas);
    scene.traffic.burst(true);
    for fault in [Fault::Kill, Fault::Stop, Fault::Pause, Fault::Isolate].repeat(2) {
        let leader = [scene.leader()];
        scene.inject(&leader, fault);
        scene.progress();
        scene.progress();
        scene.undo(&leader, fault);
        scene.recover();
    }
    scene.finish();
}

fn without_a_majority_writes_wait_and_reads_say_stale(replicas: usize) {
    let mut scene = Scene::new(replicas);
    let (group, nodes) = (scene.group(), scene.leader_first());
    let (leader, down) = (nodes[0], &nodes[replicas - scene.majority()..]);
    let member = scene.member(&Line::default(), leader);
    scene.inject(down, Fault::Kill);
    let post = scene.without_majority(|scene| {
        let post = member.post(group);
        member.assert_refused(&post, &[Wait::NoMajority]);
        pass_seconds(6);
        let reply = scene.read(leader, group, None);
        assert!(reply.stale && !reply.posts.is_empty());
        post
    });
    scene.undo(&down[..1], Fault::Kill);
    member.await_saved(&post);
    scene.undo(&down[1..], Fault::Kill);
    scene.finish();
}

fn a_cut_off_leader_acknowledges_nothing(replicas: usize) {
    let mut scene = Scene::new(replicas);
    let (group, leader, line) = (scene.group(), scene.leader(), Line::default());
    line.lead_only_to(scene.address(leader));
    let member = scene.member(&line, leader);
    scene.inject(&[leader], Fault::Isolate);
    let post = member.post(group);
    member.assert_refused(&post, &[Wait::NoMajority]);
    scene.progress();
    scene.undo(&[leader], Fault::Isolate);
    member.await_saved(&post);
    scene.finish();
}

fn all_nodes_are_killed_at_once(replicas: usize) {
    let mut scene = Scene::new(replicas);
    scene.traffic.burst(true);
    for seconds in [0, 1, 2, 3] {
        pass_seconds(seconds);
        scene.inject(&scene.nodes(), Fault::Kill);
        scene.undo(&scene.nodes(), Fault::Kill);
        scene.recover();
    }
    scene.finish();
}

fn power_fails_everywhere_and_only_a_majority_returns(replicas: usize) {
    let Some(mut scene) = Scene::on_volumes(replicas) else {
        return;
    };
    scene.traffic.burst(true);
    for seconds in [1, 2, 3] {
        pass_seconds(seconds);
        let nodes = scene.leader_first();
        let (late, returning) = nodes.split_at(replicas - scene.majority());
        scene.inject(&nodes, Fault::Power);
        scene.undo(returning, Fault::Power);
        // They cannot tell that they are no images, so they wait for the others or for the operator.
        wait_until("each to say that it waits", || {
            let status = |node: &usize| scene.cluster.nodes[*node].status();
            (returning.iter()).all(|node| status(node).is_ok_and(|it| !it["awaits"][0].is_null()))
        });
        pass_seconds(1);
        scene
            .cluster
            .operate(returning[0], "go-on --accept-loss")
            .unwrap();
        scene.progress();
        scene.inspect(returning[0]);
        scene.undo(late, Fault::Power);
        scene.recover();
    }
    scene.finish();
}

fn a_leader_frozen_for_a_minute_does_not_show_a_retracted_post_as_fresh(replicas: usize) {
    let mut scene = Scene::new(replicas);
    let (group, nodes) = (scene.group(), scene.leader_first());
    let member = scene.member(&Line::default(), nodes[1]);
    let post = member.post(group);
    let id = post.draft.id;
    member.await_saved(&post);
    let index = wait_for("the leader to show the post as fresh", || {
        let reply = scene.read(nodes[0], group, None);
        let shown = reply.posts.iter().find(|shown| shown.uri.post == id)?;
        (!reply.stale && shown.status == PostStatus::Available).then_some(shown.index)
    });

    scene.inject(&nodes[..1], Fault::Pause);
    member.save(group.id, Action::Retract { post: id });
    pass_seconds(60);
    // The kernel takes these requests, so they are among the first things that the node sees.
    let (address, at_us) = (scene.address(nodes[0]), scene.book.now_us());
    let query = format!("group={}&channel=0&before={}&limit=1", group.id, index + 1);
    let request = format!("GET /xrpc/example.hearth.getPosts?{query} HTTP/1.0\r\n\r\n");
    let waiting = [(); 8].map(|()| {
        let mut socket = TcpStream::connect((&*address.host, address.port)).unwrap();
        socket.write_all(request.as_bytes()).unwrap();
        socket
    });
    scene.undo(&nodes[..1], Fault::Pause);
    for mut socket in waiting {
        let mut reply = String::new();
        socket.read_to_string(&mut reply).unwrap();
        let json = reply.split_once("\r\n\r\n").unwrap().1;
        // A node that has long been unconfirmed refuses strangers until a majority answers, but not the operator.
        // Other troubles have the same code, so only the words tell that refusal from them.
        let reply: Posts = if json.contains("cannot confirm who may read this group") {
            let query = format!("getPosts?{query}");
            scene.query(nodes[0], &query).expect(json)
        } else {
            serde_json::from_str(json).expect(json)
        };
        assert!(reply.stale || reply.posts[0].status == PostStatus::Retracted);
        scene.saw(group, &reply, at_us);
    }
    scene.finish();
}

fn existing_groups_go_on_while_the_catalog_has_no_majority(replicas: usize) {
    let mut scene = Scene::with(replicas + 2, 16, |spec| spec.replicas = replicas as u32);
    let status = scene.cluster.nodes[0].status().unwrap();
    let shards = status["shards"].as_array().unwrap();
    let catalog = shards
        .iter()
        .find(|shard| shard["shard"] == "catalog")
        .unwrap();
    let holders: Vec<usize> = serde_json::from_value(catalog["replicas"].clone()).unwrap();
    let down = &holders[..replicas / 2 + 1];
    let mut spared = scene.groups.clone();
    spared.retain(|group| {
        let holders = scene.cluster.placement(group.id).unwrap().replicas;
        holders.iter().filter(|node| down.contains(node)).count() <= replicas / 2
    });
    assert!(
        !spared.is_empty(),
        "all 16 groups share the catalog's nodes"
    );
    let down: Vec<_> = down.iter().map(|number| number - 1).collect();
    let mut up = scene.nodes();
    up.retain(|node| !down.contains(node));
    let members: Vec<_> = up
        .iter()
        .map(|&node| {
            let line = Line::default();
            line.lead_only_to(scene.address(node));
            scene.member(&line, node)
        })
        .collect();

    scene.inject(&down, Fault::Kill);
    // A node that restarts meanwhile has only its own copy of the catalog to go by.
    scene.inject(&up[..1], Fault::Kill);
    scene.undo(&up[..1], Fault::Kill);
    pass_seconds(11);
    for (&node, member) in up.iter().zip(&members) {
        for &group in &spared {
            let seq = member.await_saved(&member.post(group));
            wait_until("a fresh read of the post", || {
                let reply = scene.read(node, group, None);
                !reply.stale && reply.seq >= seq
            });
        }
    }
    scene.undo(&down, Fault::Kill);
    scene.finish();
}

fn random_faults_strike_a_minority(replicas: usize) {
    let faults = [
        Fault::Kill,
        Fault::Stop,
        Fault::Pause,
        Fault::Isolate,
        Fault::Wipe,
    ];
    let (mut scene, mut rng) = (Scene::new(replicas), StdRng::seed_from_u64(replicas as u64));
    for _ in 0..10 {
        let mut nodes = scene.nodes();
        nodes.shuffle(&mut rng);
        let struck = nodes[scene.majority()..]
            .iter()
            .map(|&node| (node, *faults.choose(&mut rng).unwrap()));
        let struck: Vec<_> = struck.collect();
        println!("{struck:?}");
        scene.traffic.burst(rng.random());
        struck
            .iter()
            .for_each(|&(node, fault)| scene.inject(&[node], fault));
        scene.progress();
        pass_seconds(rng.random_range(0..3));
        struck
            .iter()
            .for_each(|&(node, fault)| scene.undo(&[node], fault));
        // The next faults need not wait for these nodes to catch up, unless one has to be rebuilt.
        if struck.iter().any(|&(_, fault)| fault == Fault::Wipe) {
            scene.recover();
        }
    }
    scene.finish();
}
