//! The times here are virtual, so they state the client's own delays and not the machine's speed.

use hearth_client::*;
use hearth_core::wire::call::GetPages;
use hearth_core::wire::*;

use crate::host::{Host, device, key};
use crate::world::{Health, World, config};

/// How long a post waits once the servers are in this state.
fn wait_ms(health: [Health; 3]) -> (u64, Vec<usize>) {
    let mut world = World::online();
    world.health = health;
    world.post("ann", "hello");
    (world.drain(), world.servers())
}

#[test]
fn a_dead_server_is_left_at_once() {
    let (waited_ms, servers) = wait_ms([Health::Dead, Health::Dead, Health::Up]);
    assert!(waited_ms < 50, "{waited_ms}");
    assert_eq!(servers, [0, 2]);
}

#[test]
fn a_frozen_server_is_left_within_a_second() {
    let (waited_ms, servers) = wait_ms([Health::Frozen, Health::Up, Health::Up]);
    assert!(waited_ms < 1000, "{waited_ms}");
    assert_eq!(servers, [0, 1]);
}

#[test]
fn a_long_post_does_not_excuse_a_frozen_server() {
    let mut world = World::online();
    world.run(1000);
    world.health[0] = Health::Frozen;
    world.post("ann", &"long ".repeat(800));
    assert!(world.drain() < 500);
}

#[test]
fn two_servers_without_a_majority_are_left_within_two_seconds() {
    let (waited_ms, servers) = wait_ms([Health::CutOff, Health::CutOff, Health::Up]);
    assert!(waited_ms < 2000, "{waited_ms}");
    assert_eq!(servers, [0, 1, 2]);
}

#[test]
fn a_server_that_waits_for_an_election_is_not_traded_for_the_frozen_leader() {
    let mut world = World::online();
    world.health = [Health::CutOff, Health::Frozen, Health::Up];
    world.post("ann", "hello");
    world.run(1300);
    world.health[0] = Health::Up;
    assert!(world.drain() <= 110);
    assert_eq!(world.servers(), [0]);
}

#[test]
fn a_frozen_server_does_not_hold_up_connecting() {
    let mut world = World::offline();
    world.health[0] = Health::Frozen;
    world.client.connect();
    assert!(world.until(|world| world.client.is_connected()) < 1000);
}

#[test]
fn servers_that_are_busy_or_slow_are_not_left() {
    for (health, delay_ms) in [(Health::Busy, 1), (Health::Up, 3000)] {
        let mut world = World::online();
        (world.health, world.delay_ms) = ([health; 3], delay_ms);
        for _ in 0..60 {
            world.post("ann", "hello");
            world.run(1000);
        }
        assert_eq!(world.servers(), [0], "{health:?}");
    }
}

#[test]
fn machines_that_are_slow_to_accept_a_connection_are_not_taken_for_gone_again_and_again() {
    let mut world = World::online();
    world.reach_ms = 1_000;
    for _ in 0..40 {
        world.post("ann", "hello");
        world.health = [Health::Frozen; 3];
        world.run(1_500);
        world.health = [Health::Up; 3];
        world.run(1_500);
    }
    assert!(world.dials < 10, "{}", world.dials);
}

#[test]
fn eight_relays_that_are_slow_to_greet_are_dialled_ever_less_often_and_are_waited_for() {
    let mut client = Client::new(8, config());
    client.hold_uncached();
    client.connect();
    let (mut open, mut dials, mut longest_ms) = (Vec::new(), 0, 0);
    for now_ms in (0..120_000).step_by(10) {
        client.set_time(now_ms);
        for &(socket, began_ms) in &open {
            longest_ms = longest_ms.max(now_ms - began_ms);
            if now_ms == began_ms + 600 {
                client.reached(socket);
            }
        }
        while let Some(output) = client.poll_output(true) {
            match output {
                Output::Dial { socket, .. } => {
                    open.push((socket, now_ms));
                    dials += 1;
                }
                Output::Close { socket } => open.retain(|it| it.0 != socket),
                Output::Send { .. } => {}
            }
        }
    }
    assert!(dials < 16 && longest_ms > 40_000, "{dials}, {longest_ms}");
}

#[test]
fn a_reader_stays_while_the_whole_host_is_late() {
    // Servers say so on the connection, or else only in their greetings.
    for (health, most_dials) in [(Health::Late, 5), (Health::Up, 6)] {
        let mut world = World::following(Host::new(), Following::default());
        (world.health, world.swamped) = ([health; 3], true);
        world.meddler = Box::new(|it| !matches!(it, ServerMessage::Head(_)));
        world.run(19_000);
        assert!(health == Health::Up || world.dials == 1);
        world.run(280_000);
        assert_eq!(world.servers(), [0], "{health:?}");
        assert!(world.dials <= most_dials, "{health:?}: {}", world.dials);
    }
}

#[test]
fn a_server_that_has_said_that_the_host_is_late_is_still_left_if_it_fails_or_lies() {
    for (then, most_ms) in [
        (Health::Dead, 100),
        (Health::Frozen, 5_500),
        (Health::CutOff, 3_500),
        (Health::Late, 20_000),
    ] {
        let mut world = World::following(Host::new(), Following::default());
        world.health[0] = Health::Late;
        world.run(5_000);
        world.health[0] = then;
        let waited_ms = world.until(|world| world.servers().len() == 2);
        assert!(waited_ms < most_ms, "{then:?}: {waited_ms}");
    }
}

#[test]
fn a_gap_in_a_crowds_frames_brings_no_dial_while_the_host_is_said_to_be_late() {
    let mut world = World::following(Host::new(), Following::default());
    let stream = |world: &mut World| {
        for _ in 0..50 {
            world.host.post("ann", 0, "news");
            world.run(20);
        }
    };
    stream(&mut world);
    let late = ServerMessage::Late(hearth_core::wire::Beat { token: 0 });
    world.client.receive(world.socket(), &late.encode());
    stream(&mut world);
    world.health[0] = Health::Frozen;
    world.run(800);
    assert_eq!(world.dials, 1);
    assert!(world.until(|world| world.servers().len() == 2) < 2_000);
}

#[test]
fn a_call_to_a_late_node_is_not_given_up_while_it_may_still_be_in_line() {
    let mut world = World::balanced();
    world.client.connect();
    world.client.follow(world.host.group, Following::default());
    world.sync();
    world.health = [Health::Late; 3];
    world.meddler = Box::new(|it| !matches!(it, ServerMessage::Reply(_)));
    let call = Call::GetPages(GetPages {
        group: world.host.group,
        keys: Vec::new(),
        newest: Vec::new(),
    });
    world.client.call(call, None);
    let has_failed = |it: &mut World| it.count(|it| matches!(it, Event::Reply { .. })) > 0;
    assert_eq!(world.until(has_failed), 60_000);
}

#[test]
fn a_frozen_server_is_left_at_once_even_for_a_swamped_one() {
    let mut world = World::online();
    (world.health[0], world.swamped) = (Health::Frozen, true);
    world.post("ann", "hello");
    assert!(world.drain() < 250);
}

#[test]
fn a_view_that_a_late_host_has_left_stale_asks_for_few_bodies_until_it_is_fresh() {
    let mut world = World::following(Host::new(), Following::default());
    (world.health, world.swamped) = ([Health::Late; 3], true);
    world.host.post("ann", 0, "lacked while the view is fresh");
    let mut bodies = std::mem::take(&mut world.host.bodies);
    let calls = |world: &mut World| {
        let sent = world.sent.drain(..);
        sent.filter(|it| matches!(it, ClientMessage::Call(_)))
            .count()
    };
    calls(&mut world);
    world.run(4_500);
    assert!(calls(&mut world) > 0, "a short delay holds back no body");
    world.run(8_000);
    world.host.chatter(20);
    bodies.extend(world.host.bodies.drain());
    calls(&mut world);
    world.run(30_000);
    assert!(calls(&mut world) <= 3);

    (world.health, world.host.bodies) = ([Health::Up; 3], bodies);
    world.until(|it| it.status().fresh);
    world.run(2_100);
    let came = world.events.iter().map(|it| match it {
        Event::Bodies { bodies, .. } => bodies.len(),
        _ => 0,
    });
    assert_eq!(came.sum::<usize>(), 21);
}

#[test]
fn a_backlog_that_waits_its_turn_pings_rarely_and_still_leaves_a_frozen_server() {
    let mut world = World::online();
    world.health[0] = Health::Frozen;
    let (writing, backlog) = (world.writing("old"), true);
    world.send("ann", Writing { backlog, ..writing });
    world.run(2500);
    assert_eq!((world.sent.len(), world.dials), (1, 1));
    assert!(world.drain() < 3000);
}

#[test]
fn an_idle_holder_of_uncached_bodies_leaves_a_frozen_or_cut_off_server_and_no_other() {
    for (health, holds, server) in [
        (Health::Frozen, true, 1),
        (Health::CutOff, true, 1),
        (Health::Up, true, 0),
        (Health::CutOff, false, 0),
    ] {
        let mut world = World::online();
        if holds {
            world.client.hold_uncached();
        }
        world.run(10_000);
        world.health[0] = health;
        world.run(2_200);
        assert_eq!(world.servers().last(), Some(&server), "{health:?}");
    }
}

#[test]
fn a_holder_does_not_hammer_a_cluster_that_has_no_leader() {
    let mut world = World::online();
    world.client.hold_uncached();
    world.health = [Health::CutOff; 3];
    world.run(60_000);
    assert!(world.dials < 20, "{}", world.dials);
}

#[test]
fn a_cluster_that_is_down_is_not_hammered_and_is_found_when_it_returns() {
    for (health, most_dials) in [(Health::Dead, 120), (Health::CutOff, 20)] {
        let mut world = World::online();
        world.health = [health; 3];
        let post = world.post("ann", "hello");
        world.run(60_000);
        assert!(world.dials < most_dials, "{health:?}: {}", world.dials);
        world.health = [health, Health::Up, Health::Up];
        assert!(world.drain() < 3500, "{health:?}");
        assert_eq!(world.seq_of(post), 6);
    }
}

#[test]
fn a_server_of_another_host_is_refused() {
    let host = Some(key("another host").public());
    let mut world = World::with(Host::new(), Config { host, ..config() });
    world.client.connect();
    world.post("ann", "private");
    world.run(10_000);
    assert!(world.sent.is_empty());
    assert!(matches!(&world.events[0], Event::Disconnected { why } if why.contains("key")));
}

#[test]
fn calls_and_offers_of_bodies_are_repeated_on_a_new_connection() {
    let mut world = World::online();
    world.health[0] = Health::Frozen;
    let call = Call::GetPages(GetPages {
        group: world.host.group,
        keys: Vec::new(),
        newest: Vec::new(),
    });
    world.client.hold(device("ann"));
    let asked = world.client.call(call.clone(), Some(&device("ann")));
    world.run(2000);
    let [.., ClientMessage::Call(request), ClientMessage::Hold(hold)] = &world.sent[..] else {
        panic!("{:?}", world.sent);
    };
    for pass in [request.pass.as_ref().unwrap(), &hold.passes[0]] {
        assert_eq!(pass.verify(world.host.key.public()), Ok(()));
        assert_eq!(*pass.challenge, [1]);
    }
    let Some(Event::Reply { token, reply }) = world.events.last() else {
        panic!("{:?}", world.events);
    };
    assert!(*token == asked && matches!(reply, Reply::GetPages(_)));

    world.client.disconnect();
    world.client.call(call, None);
    world.run(20_000);
    let last = world.events.last();
    assert!(matches!(
        last,
        Some(Event::Reply {
            reply: Reply::Problem(_),
            ..
        })
    ));
}

#[test]
fn an_earlier_outage_does_not_keep_a_client_on_a_server_that_fails_later() {
    for (calm_s, most_ms) in [(1, 6000), (6, 2000)] {
        for health in [Health::CutOff, Health::Frozen] {
            let mut world = World::online();
            world.health = [Health::CutOff; 3];
            world.post("ann", "during the outage");
            world.run(90_000);
            world.health = [Health::Up; 3];
            for _ in 0..calm_s {
                world.run(1000);
                world.post("ann", "after it");
                world.drain();
            }
            let server = *world.servers().last().unwrap();
            world.health[server] = health;
            world.post("ann", "during the next fault");
            let waited_ms = world.drain();
            assert!(
                waited_ms < most_ms,
                "{health:?} after {calm_s} s: {waited_ms}"
            );
        }
    }
}

#[test]
fn a_call_outlasts_a_slow_message_but_not_a_drip_or_a_silence() {
    for (bytes, is_waited_for) in [(1_400, true), (10, false)] {
        let mut world = World::offline();
        world.meddler = Box::new(|message| {
            if let ServerMessage::Hello(hello) = message {
                hello.node = Some(1);
            }
            true
        });
        world.client.connect();
        world.run(10);
        world.health = [Health::Frozen; 3];
        let group = world.host.group;
        (world.client).call(Call::GetGroup(call::GetGroup { group }), None);
        let has_failed =
            |world: &World| (world.events.iter()).any(|it| matches!(it, Event::Reply { .. }));
        for _ in 0..600 {
            world.client.receiving(Socket(1), bytes);
            world.run(100);
        }
        assert_eq!(has_failed(&world), !is_waited_for);
        world.run(15_000);
        assert!(has_failed(&world));
    }
}

#[test]
fn a_silent_server_is_left_within_a_quarter_of_a_second() {
    let (waited_ms, _) = wait_ms([Health::Frozen, Health::Up, Health::Up]);
    assert!(waited_ms < 250, "{waited_ms}");
}

#[test]
fn each_false_alarm_makes_the_next_less_likely_until_the_server_is_quick_again() {
    let mut world = World::online();
    world.delay_ms = 1500;
    for _ in 0..60 {
        world.post("ann", "hello");
        world.run(1000);
    }
    assert!(world.dials < 10, "{}", world.dials);
    world.delay_ms = 1;
    for _ in 0..30 {
        world.post("ann", "hello");
        world.run(1000);
    }
    world.health[0] = Health::Frozen;
    world.post("ann", "hello");
    assert!(world.drain() < 1000);
}

#[test]
fn edits_that_wait_their_turn_are_sent_once_and_cost_few_pings() {
    let mut world = World::online();
    world.health[0] = Health::Queueing;
    for _ in 0..100 {
        world.post("ann", "hello");
        world.run(1000);
    }
    let is_ping = |message: &&ClientMessage| matches!(message, ClientMessage::Ping(_));
    assert!(world.sent.iter().filter(is_ping).count() < 40);
    assert_eq!((world.dials, world.submissions().len()), (1, 1));
    world.health[0] = Health::Up;
    world.drain();
    assert!(world.submissions().iter().all(|run| !run.backlog));
    assert_eq!(world.client.sent(), 100);
}

#[test]
fn a_server_that_has_no_room_is_asked_ever_less_often() {
    let mut world = World::online();
    world.health = [Health::Busy; 3];
    world.post("ann", "hello");
    world.run(60_000);
    assert!(world.submissions().len() < 30);
    world.health = [Health::Up; 3];
    assert!(world.drain() <= 4000);
}

#[test]
fn a_reader_leaves_a_server_whose_steady_frames_stop_and_stays_when_only_the_group_does() {
    for (health, server) in [(Health::Frozen, 1), (Health::Up, 0)] {
        let mut world = World::following(Host::new(), Following::default());
        for _ in 0..100 {
            world.host.post("bob", 0, "chatter");
            world.run(20);
        }
        world.health[0] = health;
        world.run(300);
        assert_eq!(world.servers().last(), Some(&server), "{health:?}");
    }
}

#[test]
fn a_server_that_says_it_is_slow_is_left() {
    let mut world = World::online();
    world.meddler = Box::new(|message| {
        if let ServerMessage::Pong(beat) = message {
            *message = ServerMessage::Slow(beat.clone());
        }
        true
    });
    world.run(16_000);
    assert!(matches!(world.servers()[..], [0, 1 | 2]));
}

#[test]
fn a_relay_that_lags_is_left_only_for_one_that_lags_clearly_less() {
    for (other_ms, servers) in [(Some(30), 2), (Some(80), 1), (None, 1)] {
        let mut world = World::following(Host::new(), Following::default());
        let dials = world.dials;
        world.meddler = Box::new(move |message| {
            match message {
                ServerMessage::Hello(hello) => hello.lag_ms = other_ms,
                ServerMessage::Checkpoint(_) => {
                    *message = ServerMessage::Lagging(hearth_core::wire::Lagging { lag_ms: 100 });
                }
                _ => {}
            }
            true
        });
        for _ in 0..20 {
            world.host.post("bob", 0, "chatter");
            world.host.flush();
            world.run(500);
        }
        assert_eq!((world.servers().len(), world.dials), (servers, dials + 1));
        assert_eq!(world.view().seq(), world.host.head());
    }
}

#[test]
fn progress_in_one_group_does_not_excuse_a_server_that_cannot_serve_another() {
    for second in [Health::Stranded, Health::Dead, Health::Frozen] {
        let mut world = World::following(Host::new(), Following::default());
        world.health = [Health::Stranded, second, Health::Up];
        let waited_ms = world.until(|world| world.servers().last() == Some(&2));
        assert!(waited_ms < 7_000, "{second:?}: {waited_ms}");
        let dials = world.dials;
        world.run(60_000);
        assert_eq!(world.dials, dials);
    }
}

#[test]
fn a_group_that_no_server_can_serve_costs_few_dials_and_stops_no_other() {
    let mut world = World::following(Host::new(), Following::default());
    world.health = [Health::Stranded; 3];
    for _ in 0..600 {
        world.post("ann", "hello");
        assert!(world.drain() < 100);
        world.run(1_000);
    }
    assert!((10..30).contains(&world.dials), "{}", world.dials);
}

#[test]
fn each_side_of_a_split_has_its_turn_every_few_seconds() {
    let mut world = World::following(Host::new(), Following::default());
    world.health = [Health::Stranded, Health::Stranded, Health::Split];
    for is_far in [true, false].repeat(30) {
        let waited_ms = world.until(|world| (world.servers().last() == Some(&2)) == is_far);
        assert!(waited_ms < 15_000, "{waited_ms}");
    }
}

#[test]
fn each_side_of_a_split_has_its_turn_behind_a_load_balancer() {
    let mut world = World::balanced();
    world.health = [Health::Stranded, Health::Stranded, Health::Split];
    world.client.connect();
    world.client.follow(world.host.group, Following::default());
    world.sync();
    for is_far in [true, false].repeat(30) {
        // Every other try leads to the side that the client is on already.
        let waited_ms = world.until(|world| (world.server() == 2) == is_far);
        assert!(waited_ms < 20_000, "{waited_ms}");
    }
}

#[test]
fn the_two_ends_of_a_broken_link_do_not_keep_a_client_from_the_third_node() {
    let mut world = World::following(Host::new(), Following::default());
    world.health = [Health::Stranded, Health::Split, Health::Up];
    let waited_ms = world.until(|world| world.servers().last() == Some(&2));
    assert!(waited_ms < 15_000, "{waited_ms}");
}

#[test]
fn a_group_that_no_server_can_serve_does_not_break_a_long_upload() {
    let mut world = World::offline();
    (world.health, world.uplink_bytes_s) = ([Health::Stranded; 3], Some(4_000));
    world.client.connect();
    world.client.follow(world.host.group, Following::default());
    world.run(1_000);
    world.post("ann", &"x".repeat(60_000));
    world.drain();
    assert_eq!(world.client.sent(), 1);
    let dials = world.dials;
    world.run(10_000);
    assert!(world.dials > dials);
}

#[test]
fn a_returning_backlog_waits_to_be_greeted_until_a_member_writes() {
    let mut world = World::offline();
    world.health[0] = Health::Frozen;
    let (writing, backlog) = (world.writing("old"), true);
    world.send("ann", Writing { backlog, ..writing });
    world.client.connect();
    world.run(4000);
    assert!(world.dials == 1 && world.client.is_patient(Socket(1)));
    let post = world.post("bob", "new");
    assert!(world.until(|world| world.verdict(post).is_some()) < 50);
}

#[test]
fn a_busy_server_is_asked_for_few_views_and_is_not_left() {
    let mut world = World::online();
    world.meddler = Box::new(|message| {
        if let ServerMessage::Reply(response) = message {
            response.reply = Reply::Problem(Problem::busy("later", 1000));
        }
        true
    });
    for group in 0..200 {
        (world.client).follow(hearth_core::GroupId([group; 20]), Following::default());
    }
    world.run(60_000);
    let is_call = |message: &&ClientMessage| matches!(message, ClientMessage::Call(_));
    assert!((6..20).contains(&world.sent.iter().filter(is_call).count()));
    assert_eq!(world.dials, 1);
}

#[test]
fn a_live_edit_passes_a_large_servers_offers_but_not_what_its_view_has_seen() {
    let mut world = World::following(Host::new(), Following::default());
    (0..300).for_each(|it| world.client.hold(device(&format!("member {it}"))));
    world.run(1000);
    (world.health[0], world.delay_ms) = (Health::Dead, 40);
    world.post("ann", "hello");
    world.until(|world| !world.client.is_connected());
    world.sent.clear();
    assert!(world.drain() <= 100);
    world.run(1000);
    let place = |is_it: fn(&ClientMessage) -> bool| world.sent.iter().position(is_it).unwrap();
    assert!(
        place(|it| matches!(it, ClientMessage::Seen(_)))
            < place(|it| matches!(it, ClientMessage::Submit(_)))
    );
    let offered = world.sent.iter().map(|it| match it {
        ClientMessage::Hold(hold) => hold.passes.len(),
        _ => 0,
    });
    assert_eq!(offered.sum::<usize>(), 300);
}

#[test]
fn a_lost_servers_idle_clients_return_over_a_second_and_one_who_writes_returns_at_once() {
    let away_after_ms = |connected_ms, seed, writes: bool| {
        let mut world = World::with(Host::new(), Config { seed, ..config() });
        world.client.connect();
        world.run(connected_ms);
        world.health[0] = Health::Dead;
        world.run(30);
        writes.then(|| world.post("ann", "hello"));
        world.until(|world| world.client.is_connected())
    };
    // Whoever has only just asked for a connection is still taken to wait for one.
    assert!((0..20).all(|seed| away_after_ms(6_000, seed, false) < 10));
    let away_ms = |seed, writes| away_after_ms(20_000, seed, writes);
    assert!((0..20).all(|seed| away_ms(seed, true) < 10 && away_ms(seed, false) < 1_000));
    assert!((0..20).filter(|seed| away_ms(*seed, false) > 300).count() > 8);
}

#[test]
fn a_returning_server_that_first_dials_a_dead_node_keeps_a_new_post_out_of_its_backlog() {
    let mut world = World::offline();
    let (writing, backlog) = (world.writing("old"), true);
    world.send("ann", Writing { backlog, ..writing });
    world.health[0] = Health::Dead;
    world.client.connect();
    world.run(1);
    assert_eq!(
        world.count(|it| matches!(it, Event::Disconnected { .. })),
        1
    );
    world.post("ann", "new");
    world.drain();
    assert!(
        world
            .submissions()
            .iter()
            .map(|it| it.backlog)
            .eq([false, true])
    );
}

#[test]
fn a_client_with_no_credit_sends_one_live_run_and_nothing_else_for_a_while() {
    let mut world = World::offline();
    (world.credit, world.health[0]) = (0, Health::Queueing);
    world.client.hold(device("ann"));
    world.client.connect();
    world.run(10);
    (world.credit, world.health[0]) = (1000, Health::Frozen);
    for _ in 0..7 {
        world.post("ann", "hello");
        world.run(hearth_core::limits::QUIET_MS / 8);
    }
    assert_eq!((world.sent.len(), world.dials), (1, 1));
    assert!(world.drain() < 10_000);
    assert_eq!(world.servers(), [0, 1]);
    assert!(
        world
            .sent
            .iter()
            .any(|it| matches!(it, ClientMessage::Hold(_)))
    );
}
