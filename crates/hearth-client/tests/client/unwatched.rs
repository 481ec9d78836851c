//! A group that nobody is looking at makes no work of a server's lateness, and still leaves one that is useless.

use hearth_client::{Changes, Event, Following, Unattended};
use hearth_core::Action;
use hearth_core::wire::{Call, ClientMessage, Ended, ProblemCode, ServerMessage};

use crate::world::{Health, World};

/// The client has long followed the group, with nobody looking.
fn unwatched(unattended: Unattended) -> World {
    let mut world = World::offline();
    world.client.connect();
    let following = Following {
        unattended,
        ..Following::default()
    };
    world.client.follow(world.host.group, following);
    world.run(30_000);
    world.sent.clear();
    world
}

fn is_current(world: &mut World) -> bool {
    world.status().fresh || world.client.is_summarised(world.host.group)
}

#[test]
fn late_answers_and_bursts_of_frames_bring_nothing_but_polls() {
    let polls_with = |delay_ms| {
        let mut world = unwatched(Unattended::Rationed);
        world.delay_ms = delay_ms;
        for _ in 0..30 {
            world.host.post("ann", 0, "news");
            world.run(1);
        }
        world.run(60_000);
        let is_poll = |it: &ClientMessage| matches!(it, ClientMessage::Poll(_));
        assert!(world.sent.iter().all(is_poll), "{:?}", world.sent);
        assert_eq!(world.dials, 1);
        world.sent.len()
    };
    assert!(polls_with(7_900) < polls_with(1));
}

#[test]
fn a_frozen_or_cut_off_server_is_left_in_time_to_hear_of_a_retraction() {
    for unattended in [Unattended::Rationed, Unattended::Busy] {
        for health in [Health::Frozen, Health::CutOff] {
            let mut world = unwatched(unattended);
            world.health[0] = health;
            let took_ms = world.until(|it| !is_current(it)) + world.until(is_current);
            assert!(took_ms < 27_000, "{unattended:?}, {health:?}: {took_ms}");
        }
    }
}

/// After three seconds a post goes to whichever channel had its name in the stale view.
#[test]
fn such_a_server_is_left_at_once_when_a_post_waits_for_the_channels() {
    for unattended in [Unattended::Rationed, Unattended::Busy] {
        for health in [Health::Frozen, Health::CutOff] {
            let mut world = unwatched(unattended);
            world.health[0] = health;
            world.until(|it| !is_current(it));
            for _ in 0..25 {
                world.client.prepare_write(world.host.group);
                world.run(100);
            }
            assert!(is_current(&mut world), "{unattended:?}, {health:?}");
        }
    }
}

#[test]
fn a_host_with_no_majority_is_dialled_ever_less_often_and_a_look_waits_for_no_poll() {
    let mut world = unwatched(Unattended::Rationed);
    world.health = [Health::CutOff; 3];
    world.run(300_000);
    assert!(world.dials <= 6, "{}", world.dials);
    world.health = [Health::Up; 3];
    world.client.attend(world.host.group);
    assert!(world.until(is_current) < 100);
}

fn moves(world: &World) -> usize {
    world.count(|it| matches!(it, Event::Connected { .. })) - 1
}

#[test]
fn a_late_server_is_kept_for_as_long_as_the_others_are_swamped() {
    let mut world = unwatched(Unattended::Rationed);
    world.meddler = Box::new(|it| !matches!(it, ServerMessage::Head(_) | ServerMessage::Heads(_)));
    world.swamped = true;
    world.run(29_000);
    assert_eq!((world.dials, moves(&world)), (2, 0));
    assert!(
        !world
            .sent
            .iter()
            .any(|it| matches!(it, ClientMessage::Follow(_)))
    );
    world.run(140_000);
    assert_eq!((world.dials, moves(&world)), (3, 0));
    world.swamped = false;
    world.run(140_000);
    assert!(moves(&world) > 0);
}

#[test]
fn a_late_host_is_sent_nothing_but_polls_and_pings_and_is_not_dialled() {
    for unattended in [Unattended::Rationed, Unattended::Busy] {
        let mut world = unwatched(unattended);
        world.health = [Health::Late; 3];
        world.run(70_000);
        // A signed summary falls due every minute or two, late or not.
        let is_cheap = |it: &_| match it {
            ClientMessage::Call(it) => matches!(it.call, Call::GetSummary(_)),
            _ => matches!(it, ClientMessage::Poll(_) | ClientMessage::Ping(_)),
        };
        assert!(world.sent.iter().all(is_cheap), "{:?}", world.sent);
        assert!(world.sent.len() < 20, "{:?}", world.sent);
        assert_eq!(world.dials, 1);
        world.swamped = true;
        world.run(600_000);
        assert!(world.dials <= 5 && moves(&world) == 0, "{}", world.dials);
    }
}

#[test]
fn a_server_that_falsely_says_that_the_host_is_late_keeps_no_text_alive_and_is_left() {
    let mut world = unwatched(Unattended::Rationed);
    let has_text = |world: &World| world.view().posts(0, None, 1)[0].body.is_some();
    world.host.post("ann", 0, "in doubt");
    world.read(0, None, 1);
    world.run(30_000);
    assert!(has_text(&world));
    world.health[0] = Health::Late;
    world.run(29_000);
    assert!(!has_text(&world) && !world.status().fresh);
    world.run(300_000);
    assert!(moves(&world) == 1 && world.status().fresh);
}

#[test]
fn meanwhile_no_text_is_kept_that_may_have_been_retracted_30_seconds_ago() {
    let mut world = unwatched(Unattended::Rationed);
    let (group, mut disk) = (world.host.group, Changes::default());
    let mut is_on_disk = |world: &mut World| {
        disk = std::mem::take(&mut disk).then(world.client.take_changes(group).unwrap());
        let mut parts = disk.parts.values().flatten();
        parts.any(|it| String::from_utf8_lossy(it).contains("in doubt"))
    };
    world.host.post("ann", 0, "in doubt");
    world.run(10_000);
    assert!(is_on_disk(&mut world));
    world.meddler = Box::new(|it| !matches!(it, ServerMessage::Head(_) | ServerMessage::Heads(_)));
    world.swamped = true;
    world.run(29_000);
    assert!(!is_on_disk(&mut world));
    assert_eq!(world.count(|it| matches!(it, Event::Bodies { .. })), 1);

    world.meddler = Box::new(|_| true);
    world.client.attend(group);
    world.until(|it| {
        it.client
            .posts(group, 0, None, 1)
            .is_some_and(|it| it.settled)
    });
    assert!(is_on_disk(&mut world));
}

/// The same, once it holds the text of the newest post.
fn holding_a_text() -> World {
    let mut world = unwatched(Unattended::Rationed);
    world.host.post("ann", 0, "in doubt");
    world.read(0, None, 1);
    world.run(30_000);
    assert!(has_text(&world));
    world
}

fn has_text(world: &World) -> bool {
    world.view().posts(0, None, 1)[0].body.is_some()
}

#[test]
fn servers_that_talk_and_hold_a_retraction_back_without_a_word_keep_no_text_alive() {
    let lost: [fn(&ServerMessage) -> bool; 2] = [
        |it| matches!(it, ServerMessage::Frame(_)),
        |it| {
            use ServerMessage::{Frame, Head, Heads};
            matches!(it, Frame(_) | Head(_) | Heads(_))
        },
    ];
    for is_lost in lost {
        let mut world = holding_a_text();
        let post = world.view().posts(0, None, 1)[0].uri.post;
        world.meddler = Box::new(move |it| !is_lost(it));
        world.host.write("ann", Action::Retract { post });
        world.run(29_000);
        assert!(!has_text(&world));
    }
}

#[test]
fn a_question_that_is_never_answered_keeps_no_text_alive() {
    let mut world = holding_a_text();
    world.meddler = Box::new(|it| !matches!(it, ServerMessage::Head(_) | ServerMessage::Heads(_)));
    world.client.sync(world.host.group);
    world.run(29_000);
    assert!(!has_text(&world));
}

#[test]
fn a_server_that_has_confirmed_news_cannot_plead_an_outage_for_keeping_it_back() {
    let mut world = holding_a_text();
    let (group, post) = (world.host.group, world.view().posts(0, None, 1)[0].uri.post);
    let mut has_confirmed = false;
    world.meddler = Box::new(move |it| match it {
        ServerMessage::Heads(answer) => {
            if std::mem::replace(&mut has_confirmed, true) {
                (answer.heads, answer.unconfirmed) = (Vec::new(), vec![group]);
            }
            true
        }
        _ => !matches!(it, ServerMessage::Frame(_) | ServerMessage::Head(_)),
    });
    world.host.write("ann", Action::Retract { post });
    world.run(29_000);
    assert!(!has_text(&world));
}

#[test]
fn servers_too_starved_to_speak_keep_no_text_alive() {
    for after_ms in (0..8_000).step_by(500) {
        let mut world = holding_a_text();
        world.run(after_ms);
        world.health = [Health::Frozen; 3];
        world.run(27_000);
        assert!(!has_text(&world), "{after_ms}");
    }
}

#[test]
fn servers_too_starved_to_greet_keep_no_text_alive() {
    let mut world = holding_a_text();
    world.client.disconnect();
    world.run(60_000);
    world.health = [Health::Frozen; 3];
    world.client.connect();
    world.run(10_000);
    assert!(has_text(&world));
    world.run(18_000);
    assert!(!has_text(&world));
}

#[test]
fn servers_too_starved_to_say_why_they_confirm_nothing_keep_no_text_alive() {
    let mut world = holding_a_text();
    world.health = [Health::Late; 3];
    world.meddler = Box::new(|it| !matches!(it, ServerMessage::Late(_)));
    world.run(27_000);
    assert!(!has_text(&world));
}

/// So does a hotel's network, until its terms are accepted.
#[test]
fn texts_outlast_machines_that_accept_a_connection_and_are_no_servers() {
    let mut world = holding_a_text();
    world.client.disconnect();
    world.delay_ms = 300;
    world.meddler = Box::new(|it| {
        *it = ServerMessage::Error(ProblemCode::Unavailable.because("this is no server"));
        true
    });
    world.client.connect();
    world.run(3_600_000);
    assert!(has_text(&world) && world.dials > 1_000);
}

#[test]
fn texts_outlast_an_outage_a_dead_line_and_time_offline() {
    for health in [Health::CutOff, Health::OutOfReach, Health::Dead] {
        let mut world = holding_a_text();
        world.health = [health; 3];
        world.run(600_000);
        world.health = [Health::Up; 3];
        world.until(is_current);
        assert!(has_text(&world), "{health:?}");
    }
}

#[test]
fn texts_outlast_an_outage_of_their_own_group_while_a_question_is_open() {
    let mut world = holding_a_text();
    let group = world.host.group;
    world.health = [Health::CutOff; 3];
    world.meddler = Box::new(move |it| {
        if matches!(it, ServerMessage::CutOff(_)) {
            *it = ServerMessage::Unserved(hearth_core::wire::Unserved { group });
        }
        true
    });
    world.client.sync(group);
    world.run(600_000);
    assert!(has_text(&world));
}

#[test]
fn a_resting_group_seldom_asks_for_a_missing_body_until_someone_looks() {
    let mut world = unwatched(Unattended::Rationed);
    world.host.post("ann", 0, "late");
    let bodies = std::mem::take(&mut world.host.bodies);
    world.run(29_000);
    world
        .sent
        .retain(|it| !matches!(it, ClientMessage::Poll(_)));
    assert!(
        matches!(world.sent[..], [ClientMessage::Call(_)]),
        "{:?}",
        world.sent
    );
    world.host.bodies = bodies;
    world.client.attend(world.host.group);
    let has_come = |it: &Event| matches!(it, Event::Bodies { bodies, .. } if !bodies.is_empty());
    assert!(world.until(|it| it.count(has_come) == 1) < 100);
}

#[test]
fn a_server_that_only_confirms_nothing_is_left_in_time_to_hear_of_a_retraction() {
    for unattended in [Unattended::Rationed, Unattended::Busy] {
        for next in [Health::Up, Health::Dead] {
            let mut world = unwatched(unattended);
            world.health[1] = next;
            world.meddler =
                Box::new(|it| !matches!(it, ServerMessage::Head(_) | ServerMessage::Heads(_)));
            world.run(27_000);
            assert_eq!(moves(&world), 1, "it may be withholding a retraction");
        }
    }
}

#[test]
fn a_group_that_wakes_rests_until_what_was_held_back_has_come() {
    let mut world = unwatched(Unattended::Rationed);
    world.delay_ms = 500;
    world.client.attend(world.host.group);
    assert!(world.until(|it| !it.client.is_resting(it.host.group)) >= 500);
}

#[test]
fn a_server_that_says_that_it_has_no_such_group_is_not_late() {
    let mut world = unwatched(Unattended::Rationed);
    let group = world.host.group;
    world.meddler = Box::new(move |it| {
        if matches!(it, ServerMessage::Head(_) | ServerMessage::Heads(_)) {
            let problem = ProblemCode::NotFound.because("there is no such group");
            *it = ServerMessage::Ended(Ended { group, problem });
        }
        true
    });
    world.run(300_000);
    assert_eq!(world.dials, 1);
}

#[test]
fn a_busy_group_whose_every_entry_is_needed_keeps_no_text_alive_either() {
    let mut world = unwatched(Unattended::Busy);
    world.client.require(world.host.group, true);
    world.host.post("ann", 0, "in doubt");
    world.read(0, None, 1);
    world.run(30_000);
    assert!(has_text(&world));
    world.meddler = Box::new(|it| !matches!(it, ServerMessage::Head(_) | ServerMessage::Heads(_)));
    world.run(29_000);
    assert!(!has_text(&world));
}

#[test]
fn a_server_that_returns_with_texts_is_not_put_off_until_it_is_too_late_to_erase_them() {
    let mut world = holding_a_text();
    world.client.disconnect();
    world.post("ann", "a backlog, for which nobody waits");
    world.run(60_000);
    world.puts_off = true;
    let post = world.view().posts(0, None, 1)[0].uri.post;
    world.host.write("ann", Action::Retract { post });
    world.client.connect();
    let is_kept = |it: &World| {
        it.view()
            .posts(0, None, 2)
            .iter()
            .any(|it| it.uri.post == post && it.body.is_some())
    };
    assert!(is_kept(&world));
    let took_ms = world.until(|it| !is_kept(it));
    assert!((5_000..15_000).contains(&took_ms), "{took_ms}");
}
