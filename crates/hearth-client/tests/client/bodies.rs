use hearth_client::*;
use hearth_core::wire::*;
use hearth_core::*;

use crate::host::{Host, device};
use crate::views::busy_host;
use crate::world::{Health, World};

fn holds(world: &World, text: &str) -> bool {
    let saved = world.view().save();
    saved.windows(text.len()).any(|it| it == text.as_bytes())
}

#[test]
fn an_unavailable_post_keeps_its_place_and_fills_in_when_its_holder_returns() {
    let mut world = World::following(Host::new(), Following::default());
    world.read(0, None, 1);
    world.host.post("ann", 0, "at home");
    let away = std::mem::take(&mut world.host.bodies);
    world.run(90_000);
    let status = |world: &World| world.view().posts(0, None, 1)[0].status;
    assert_eq!(status(&world), PostStatus::Unavailable);
    world.host.bodies = away;
    assert!(world.until(|world| status(world) == PostStatus::Available) < 2500);
}

#[test]
fn wrong_bytes_are_not_taken_for_a_body() {
    let mut world = World::following(busy_host().0, Following::default());
    world.meddler = Box::new(|message| {
        if let ServerMessage::Reply(Response {
            reply: Reply::GetBodies(reply),
            ..
        }) = message
        {
            reply.bodies[0].bytes = b"forged".to_vec().into();
        }
        true
    });
    assert_eq!(world.read(0, None, 1)[0].status, PostStatus::Unavailable);
    assert!(!holds(&world, "forged"));
}

#[test]
fn a_retraction_erases_the_body_even_from_its_own_frame() {
    let mut world = World::following(Host::new(), Following::default());
    let earlier = world.host.post("ann", 0, "earlier regret");
    world.sync();
    assert!(holds(&world, "regret"));
    world.events.clear();
    let instant = world.host.post("ann", 0, "instant regret");
    for post in [earlier, instant] {
        world.host.write("ann", Action::Retract { post });
    }
    world.run(10);
    let [Event::Advanced { entries, .. }, Event::Erase { posts, .. }] = &world.events[..] else {
        panic!("{:?}", world.events);
    };
    assert!(entries.iter().all(|applied| applied.body.is_none()));
    assert!(posts.iter().map(|uri| uri.post).eq([earlier, instant]));
    assert!(!holds(&world, "regret"));
}

#[test]
fn a_body_that_arrives_after_its_retraction_is_dropped() {
    let (host, posts) = busy_host();
    let mut world = World::following(host, Following::default());
    world.until(|world| world.client.posts(world.host.group, 0, None, 1).is_some());
    let (owner, post) = (device("ann").author, posts[299]);
    world.host.write("ann", Action::Retract { post });
    world.sync();
    let (uri, body) = (PostUri { owner, post }, b"post 299".to_vec().into());
    assert!(!world.client.offer_body(world.host.group, uri, body));
    assert!(!holds(&world, "post 299"));
}

#[test]
fn a_body_that_is_offered_and_taken_is_told_of_so_that_the_view_is_stored_again() {
    let (host, posts) = busy_host();
    let mut world = World::following(host, Following::default());
    world.until(|world| world.client.posts(world.host.group, 0, None, 1).is_some());
    let (owner, post) = (device("ann").author, posts[299]);
    let (uri, body) = (PostUri { owner, post }, b"post 299".to_vec().into());
    assert!(world.client.offer_body(world.host.group, uri, body));
    let mut events = std::iter::from_fn(|| world.client.poll_event());
    assert!(events.any(|it| matches!(it, Event::Bodies { bodies, .. } if bodies[0].uri == uri)));
}

#[test]
fn retracting_anothers_queued_post_takes_nothing_from_it() {
    let mut world = World::following(Host::new(), Following::default());
    let (ann, writing) = (device("ann"), world.writing("mine"));
    let queued = world.client.draft(&ann, Some(world.host.group), writing);
    let queued = queued.unwrap();
    let post = queued.draft.id;
    world.write("bob", Action::Retract { post });
    world.client.push(&ann, queued).unwrap();
    world.drain();
    world.sync();
    assert!(world.seq_of(post) == 7 && holds(&world, "mine"));
}

#[test]
fn a_reader_who_loses_access_forgets_the_bodies() {
    let mut world = World::following(busy_host().0, Following::default());
    world.read(0, None, 1);
    world.meddler = Box::new(|message| {
        if let ServerMessage::Head(Head { group, .. }) = *message {
            let problem = ProblemCode::Forbidden.because("you were banned");
            *message = ServerMessage::Ended(Ended { group, problem });
        }
        true
    });
    world.run(60_000);
    assert!(!holds(&world, "post 299") && !world.status().fresh);
    assert!((1..25).contains(&world.count(|it| matches!(it, Event::Ended { .. }))));
}

#[test]
fn a_window_with_more_bodies_than_fit_is_shortened() {
    let mut host = Host::new();
    for number in 0..30 {
        host.post("ann", 0, &format!("{number:50000}"));
    }
    host.flush();
    let max_body_bytes = 500_000;
    let mut world = World::following(
        host,
        Following {
            max_body_bytes,
            ..Following::default()
        },
    );
    let posts = world.read(0, None, 30);
    assert!(posts.iter().all(|it| it.status == PostStatus::Available));
    assert!(posts.iter().map(|it| it.index).eq(26..30));
}

#[test]
fn every_body_of_a_long_stretch_that_came_without_them_is_fetched() {
    const POSTS: usize = 12_000;
    let mut world = World::following(Host::new(), Following::default());
    world.meddler = Box::new(|message| {
        if let ServerMessage::Frame(frame) = message {
            frame.sections.iter_mut().for_each(|it| it.bodies = None);
        }
        true
    });
    world.delay_ms = 200;
    for number in 0..POSTS {
        world.host.post("ann", 0, &format!("post {number}"));
    }
    world.run(5000);
    let fetched = world.events.iter().map(|event| match event {
        Event::Bodies { bodies, .. } => bodies.len(),
        _ => 0,
    });
    assert_eq!(fetched.sum::<usize>(), POSTS);
}

fn calls_for_bodies(world: &World) -> usize {
    let is_call = |message: &&ClientMessage| matches!(message, ClientMessage::Call(it) if matches!(it.call, Call::GetBodies(_)));
    world.sent.iter().filter(is_call).count()
}

#[test]
fn only_the_first_question_for_a_body_makes_a_slow_reply_suspect() {
    let pings_while_held = |answered: usize| {
        let mut world = World::following(Host::new(), Following::default());
        world.host.post("ann", 0, "at home");
        world.host.bodies.clear();
        world.until(|it| calls_for_bodies(it) == answered);
        world.health = [Health::Crowded; 3];
        world.until(|it| calls_for_bodies(it) > answered);
        world.sent.clear();
        world.run(500);
        let is_ping = |it: &&ClientMessage| matches!(it, ClientMessage::Ping(_));
        world.sent.iter().filter(is_ping).count()
    };
    assert!(pings_while_held(0) > 0);
    assert_eq!(pings_while_held(3), 0);
}

#[test]
fn a_reader_who_is_behind_does_not_ask_for_what_a_later_entry_retracts() {
    let mut world = World::following(Host::new(), Following::default());
    world.delay_ms = 200;
    let post = world.host.post("ann", 0, "regret");
    world.host.bodies.clear();
    world.run(150);
    world.host.write("ann", Action::Retract { post });
    world.run(5000);
    assert_eq!(
        (world.status().seq, calls_for_bodies(&world)),
        (world.host.head(), 0)
    );
}

#[test]
fn a_body_that_is_said_to_be_gone_is_not_polled_for() {
    let mut world = World::following(Host::new(), Following::default());
    let (owner, post) = (device("ann").author, world.host.post("ann", 0, "gone"));
    world.host.bodies.clear();
    let (uri, cid) = (PostUri { owner, post }, Cid::of(b"gone"));
    world.meddler = Box::new(move |message| {
        if let ServerMessage::Reply(Response {
            reply: Reply::GetBodies(reply),
            ..
        }) = message
        {
            let (body, why) = (call::BodyRef { uri, cid }, call::Absent::Withdrawn);
            reply.absent.push(call::Absence { body, why });
        }
        true
    });
    world.run(25_000);
    assert_eq!(calls_for_bodies(&world), 1);
}
