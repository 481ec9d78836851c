use hearth_client::*;
use hearth_core::wire::*;
use hearth_core::*;

use crate::host::{Host, JOIN, device, founding, react};
use crate::world::{Health, World, config};

fn lengths(world: &World) -> Vec<usize> {
    let runs = world.submissions().into_iter();
    runs.map(|it| Run::open(&it.run).unwrap().edits.len())
        .collect()
}

/// "ann" queues posts, and stays offline long enough for them to become backlog.
fn queue(world: &mut World, count: usize) -> Vec<EditId> {
    let posts = (0..count).map(|number| world.post("ann", &format!("queued {number}")));
    let posts = posts.collect();
    world.run(60_000);
    posts
}

/// The backlog is sent ten edits at a time, and has only just begun.
fn begin_slow_drain(world: &mut World) {
    (world.credit, world.delay_ms) = (10, 20);
    world.client.connect();
    world.until(|world| world.client.sent() > 0);
}

#[test]
fn a_backlog_is_saved_in_order_under_few_signatures() {
    let mut world = World::offline();
    let posts = queue(&mut world, 600);
    world.client.connect();
    world.drain();
    assert!(posts.iter().map(|id| world.seq_of(*id)).eq(6..606));
    assert_eq!(lengths(&world), [256, 256, 88]);
    for submission in world.submissions() {
        let run = Run::open(&submission.run).unwrap();
        assert_eq!(run.verify(), Ok(()));
        assert!(submission.backlog && submission.bodies.len() == run.edits.len());
    }
}

#[test]
fn the_longest_run_is_a_setting() {
    let run_edits = 1;
    let mut world = World::with(
        Host::new(),
        Config {
            run_edits,
            ..config()
        },
    );
    queue(&mut world, 3);
    world.client.connect();
    world.drain();
    assert_eq!(lengths(&world), [1, 1, 1]);
}

#[test]
fn the_backlog_keeps_within_its_credit() {
    let mut world = World::offline();
    queue(&mut world, 100);
    begin_slow_drain(&mut world);
    world.until(|world| {
        let answered = 100 - world.client.pending() as u64;
        assert!(world.client.sent() - answered <= 10);
        answered == 100
    });
}

#[test]
fn a_small_credit_is_spent_on_whole_runs_in_few_messages() {
    let mut world = World::offline();
    for member in 0..30 {
        let name = member.to_string();
        world.host.write(&name, JOIN);
        for _ in 0..1 + 2 * member {
            world.post(&name, "queued");
        }
    }
    world.run(60_000);
    world.credit = 64;
    world.client.connect();
    world.drain();
    let is_ping = |message: &&_| matches!(message, ClientMessage::Ping(_));
    let pings = world.sent.iter().filter(is_ping).count();
    assert_eq!((lengths(&world).len(), world.sent.len() - pings), (30, 18));
    assert_eq!(pings, 11);
}

#[test]
fn the_first_message_of_a_long_backlog_does_not_pass_for_a_short_one() {
    let mut world = World::offline();
    for name in ["bob", "cat", "dan"] {
        world.host.write(name, JOIN);
        for _ in 0..10 {
            world.post(name, "queued");
        }
    }
    world.run(60_000);
    world.credit = 17;
    world.client.connect();
    world.drain();
    assert_eq!(lengths(&world)[..2], [10, 7]);
}

#[test]
fn large_bodies_are_spread_over_messages_that_a_server_takes() {
    let mut world = World::online();
    for number in 0..40 {
        world.post("ann", &format!("{number:60000}"));
    }
    world.drain();
    assert_eq!(world.host.bodies.len(), 40);
}

#[test]
fn what_is_written_while_connecting_is_live_unless_connecting_has_failed() {
    for reachable in [true, false] {
        let mut world = World::offline();
        let stored = |number: usize| {
            let writing = world.writing(&number.to_string());
            let backlog = true;
            world.send("ann", Writing { backlog, ..writing })
        };
        let backlog = Vec::from_iter((0..100).map(stored));
        world.run(60_000);
        (world.credit, world.delay_ms) = (10, 20);
        world.client.connect();
        if !reachable {
            world.health = [Health::Dead; 3];
            world.run(100);
        }
        let post = world.post("ann", "just now");
        world.health = [Health::Up; 3];
        world.drain();
        assert_eq!(world.seq_of(post) < world.seq_of(backlog[99]), reachable);
    }
}

#[test]
fn a_live_edit_that_needs_a_queued_one_takes_a_short_backlog_along() {
    for (count, hurried) in [(100, true), (2100, false)] {
        let mut world = World::offline();
        let backlog = queue(&mut world, count);
        begin_slow_drain(&mut world);
        let sent_before = world.submissions().len();
        let reaction = world.write("ann", react(backlog[count - 1], true));
        world.drain();
        let numbers = backlog
            .iter()
            .chain([&reaction])
            .map(|id| world.seq_of(*id));
        assert!(numbers.eq(6..=6 + count as u64));
        let later = world.submissions().split_off(sent_before);
        assert!(later.iter().all(|run| run.backlog != hurried));
    }
}

#[test]
fn a_few_edits_stay_live_through_a_short_outage() {
    for (count, outage_ms, live) in [(3, 8_000, true), (17, 8_000, false), (3, 20_000, false)] {
        let mut world = World::offline();
        for _ in 0..count {
            world.post("ann", "waiting");
        }
        world.run(outage_ms);
        world.client.connect();
        world.drain();
        let runs = world.submissions();
        assert!(!runs.is_empty() && runs.iter().all(|run| run.backlog != live));
    }
}

#[test]
fn a_hurried_post_that_was_retracted_in_its_queue_takes_the_retraction_along() {
    let mut world = World::offline();
    let queue = |world: &mut World, writing| {
        let backlog = true;
        world.send("ann", Writing { backlog, ..writing })
    };
    let writings = ["regretted", "kept"].map(|it| world.writing(it));
    let [post, kept] = writings.map(|it| queue(&mut world, it));
    let retraction = queue(&mut world, Writing::new(Action::Retract { post }, 1));
    world.health = [Health::Queueing; 3];
    world.client.connect();
    world.run(200);
    world.sent.clear();
    let mut revision = world.writing("revised");
    let (content, replaces) = (*revision.action.content().unwrap(), kept);
    revision.action = Action::Revise {
        post: kept,
        replaces,
        content,
    };
    world.send("ann", revision);
    world.run(50);
    let live = world.submissions().into_iter().filter(|it| !it.backlog);
    let edits = live.flat_map(|it| hearth_core::Run::open(&it.run).unwrap().edits);
    assert!(edits.map(|it| it.0).take(3).eq([retraction, post, kept]));
    world.health = [Health::Up; 3];
    world.drain();
    assert!(world.seq_of(retraction) < world.seq_of(kept));
}

#[test]
fn live_writes_moderation_and_retractions_overtake_the_backlog() {
    let mut world = World::offline();
    let old = world.host.post("owner", 0, "old");
    let spam = world.host.post("bob", 0, "spam");
    let backlog: Vec<_> = (0..100).map(|_| world.post("owner", "queued")).collect();
    let retraction = world.write("owner", Action::Retract { post: old });
    let hiding = world.write(
        "owner",
        Action::Hide {
            post: spam,
            on: true,
        },
    );
    world.run(60_000);
    begin_slow_drain(&mut world);
    let live = world.post("owner", "live");
    world.drain();
    assert!(world.seq_of(retraction).max(world.seq_of(hiding)) < world.seq_of(backlog[0]));
    assert!(world.seq_of(live) < world.seq_of(backlog[30]));
}

#[test]
fn a_live_post_does_not_overtake_its_authors_queued_join() {
    let mut world = World::offline();
    queue(&mut world, 100);
    world.write("cat", JOIN);
    world.run(60_000);
    begin_slow_drain(&mut world);
    let post = world.post("cat", "hello");
    world.drain();
    assert!(matches!(world.verdict(post), Some(Verdict::Saved(_))));
}

#[test]
fn a_live_edit_that_names_a_queued_one_holds_up_no_other() {
    let mut world = World::offline();
    let backlog = queue(&mut world, 100);
    begin_slow_drain(&mut world);
    let reaction = world.write("ann", react(backlog[99], true));
    let live = world.post("ann", "live");
    world.drain();
    assert!(world.seq_of(live) < world.seq_of(backlog[30]));
    assert_eq!(world.seq_of(reaction), world.host.head());
}

#[test]
fn undoing_a_queued_reaction_or_leaving_does_not_overtake_the_backlog() {
    let mut world = World::offline();
    let post = world.host.post("bob", 0, "nice");
    queue(&mut world, 100);
    let given = world.write("ann", react(post, true));
    begin_slow_drain(&mut world);
    let taken = world.write("ann", react(post, false));
    let left = world.write("ann", Action::Leave {});
    world.drain();
    assert!([given, taken, left].map(|id| world.seq_of(id)).is_sorted());
}

#[test]
fn the_body_of_a_post_retracted_in_the_outbox_is_never_sent() {
    let mut world = World::offline();
    let (ann, group) = (device("ann"), Some(world.host.group));
    let post = world.post("ann", "regret");
    let revision = Action::Revise {
        post,
        replaces: post,
        content: Content::of(b"more regret"),
    };
    let revision = Writing {
        body: Some(b"more regret".to_vec().into()),
        ..Writing::new(revision, 1)
    };
    let revision = world.client.draft(&ann, group, revision).unwrap();
    world.write("ann", Action::Retract { post });
    world.client.push(&ann, revision).unwrap();
    world.client.connect();
    world.drain();
    assert!(world.host.bodies.is_empty());
    let verdict = world.verdict(post);
    assert!(matches!(verdict, Some(Verdict::Rejected(it)) if it.reason == Reason::Retracted));
}

#[test]
fn a_busy_server_is_left_alone_for_as_long_as_it_asks() {
    let mut world = World::online();
    world.health = [Health::Busy; 3];
    let first = world.post("ann", "first");
    world.run(50);
    let second = world.post("ann", "second");
    world.run(40);
    assert_eq!(lengths(&world), [1]);
    world.health = [Health::Up; 3];
    world.drain();
    assert_eq!(lengths(&world), [1, 2]);
    assert!(world.seq_of(first) < world.seq_of(second));
}

#[test]
fn many_retractions_get_into_a_flooded_server_that_takes_only_plain_runs() {
    let mut world = World::online();
    let posts = Vec::from_iter((0..200).map(|_| world.post("ann", "regret")));
    world.drain();
    world.health = [Health::Flooded; 3];
    let retract = |post| world.write("ann", Action::Retract { post });
    let retractions = Vec::from_iter(posts.into_iter().map(retract));
    world.drain();
    let is_saved = |id| matches!(world.verdict(id), Some(Verdict::Saved(_)));
    assert!(retractions.into_iter().all(is_saved));
}

#[test]
fn an_edit_whose_answer_is_lost_is_sent_again_and_keeps_its_number() {
    let mut world = World::online();
    world.health[1..].fill(Health::Dead);
    let mut lost = false;
    world.meddler = Box::new(move |message| {
        !matches!(message, ServerMessage::Answers(_)) || std::mem::replace(&mut lost, true)
    });
    let post = world.post("ann", "once");
    world.drain();
    assert_eq!((world.seq_of(post), world.host.head()), (6, 6));
    assert_eq!(world.client.sent(), 2);
}

#[test]
fn a_waiting_edit_is_sent_at_once_when_its_target_gets_a_verdict() {
    let mut world = World::online();
    let (bob, writing) = (device("bob"), world.writing("late"));
    let late = world.client.draft(&bob, Some(world.host.group), writing);
    let late = late.unwrap();
    let reaction = world.write("ann", react(late.draft.id, true));
    world.run(20_000);
    assert!(world.client.sent() < 20, "it is sent ever more rarely");
    world.client.push(&bob, late).unwrap();
    assert!(world.drain() < 10);
    assert_eq!(world.seq_of(reaction), 7);
}

#[test]
fn backlog_that_waits_for_minutes_is_sent_ever_more_rarely() {
    let mut world = World::online();
    let post = world.writing("late").action;
    let (late, submission) = world.host.sign("bob", post);
    let reaction = Writing {
        backlog: true,
        ..Writing::new(react(late, true), world.now_ms * 1000)
    };
    let reaction = world.send("ann", reaction);
    world.run(300_000);
    assert!(world.client.sent() < 40, "{}", world.client.sent());
    world.host.submit(&submission);
    assert!(world.drain() <= 15_100);
    assert_eq!(world.seq_of(reaction), 7);
}

#[test]
fn an_edit_that_waits_for_a_lost_one_holds_up_no_later_write_and_can_be_abandoned() {
    let mut world = World::online();
    let edit = world.write("ann", react(EditId([1; 28]), true));
    world.run(10_000);
    let later = world.post("ann", "later");
    world.run(10);
    assert_eq!((world.verdict(edit), world.seq_of(later)), (None, 6));
    world.write("ann", Action::Abandon { edit });
    world.drain();
    let verdict = world.verdict(edit);
    assert!(matches!(verdict, Some(Verdict::Rejected(it)) if it.reason == Reason::Abandoned));
}

#[test]
fn a_refused_run_is_reported() {
    let mut world = World::online();
    world.meddler = Box::new(|message| {
        if let ServerMessage::Answers(answers) = message {
            answers.runs[0].outcome = Outcome::Refused(ProblemCode::Forbidden.because("no"));
        }
        true
    });
    let post = world.post("ann", "refused");
    world.drain();
    assert!(matches!(world.events.last(), Some(Event::Refused { edits, .. }) if *edits == [post]));
}

#[test]
fn a_cancelled_edit_is_not_sent_again() {
    let mut world = World::online();
    world.health = [Health::Busy; 3];
    let post = world.post("ann", "dropped");
    world.run(10);
    assert!((world.client).cancel(world.host.group, &device("ann").author, post));
    world.health = [Health::Up; 3];
    world.run(1000);
    assert_eq!((world.client.pending(), world.client.sent()), (0, 1));
}

#[test]
fn a_carried_run_is_passed_on_unchanged_until_all_its_edits_have_verdicts() {
    let mut author = World::online();
    let (target, late) = author.host.sign("bob", author.writing("late").action);
    let ids = [
        author.post("ann", "a"),
        author.write("ann", react(target, true)),
    ];
    author.run(1);
    let submission = author.submissions()[0].clone();

    let mut world = World::online();
    assert_eq!(world.client.carry(submission.clone()).unwrap(), ids);
    world.run(200);
    world.host.submit(&late);
    world.drain();
    assert_eq!(ids.map(|id| world.seq_of(id)), [6, 8]);
    assert!(
        world
            .submissions()
            .iter()
            .all(|it| it.run == submission.run)
    );
}

#[test]
fn a_copy_that_has_long_waited_is_sent_at_once_on_word_of_what_it_waits_for() {
    let mut world = World::online();
    let (target, late) = world.host.sign("bob", world.writing("late").action);
    let (_, mut copy) = world.host.sign("ann", react(target, true));
    copy.backlog = true;
    world.client.carry(copy).unwrap();
    world.run(120_000);
    let tries = world.submissions().len();
    world.until(|world| world.submissions().len() > tries);
    world.run(200);
    world.host.submit(&late);
    let word = ServerMessage::Decided(wire::Decided {
        edits: vec![target],
    });
    world.client.receive(world.socket(), &word.encode());
    assert!(world.drain() < 200);
}

#[test]
fn a_stored_edit_is_checked_when_it_is_pushed_again() {
    let mut world = World::online();
    let (ann, writing) = (device("ann"), world.writing("stored"));
    let stored = world.client.draft(&ann, Some(world.host.group), writing);
    let stored = stored.unwrap();
    assert!(world.client.push(&device("bob"), stored.clone()).is_err());
    world.client.push(&ann, stored.clone()).unwrap();
    world.drain();
    assert_eq!(world.seq_of(stored.draft.id), 6);
}

#[test]
fn a_group_can_be_founded_and_written_to_offline() {
    let mut world = World::with(Host::empty(), config());
    let writing = Writing::new(founding(), 1);
    let found = world.client.write(&device("ann"), None, writing).unwrap();
    world.host.group = found.founded_group();
    let channel = world.write("ann", Action::CreateChannel { name: "a".into() });
    world.host.channels.push(channel);
    let post = world.post("ann", "first");
    world.client.connect();
    world.drain();
    assert_eq!([found, channel, post].map(|id| world.seq_of(id)), [1, 2, 3]);
}

#[test]
fn a_founding_is_not_held_up_by_the_backlog_that_follows_it() {
    let mut world = World::with(Host::empty(), config());
    let writing = Writing::new(founding(), 1);
    let found = world.client.write(&device("ann"), None, writing).unwrap();
    world.host.group = found.founded_group();
    let channel = world.write("ann", Action::CreateChannel { name: "a".into() });
    world.host.channels.push(channel);
    for number in 0..50 {
        let writing = Writing {
            backlog: true,
            ..world.writing(&format!("queued {number}"))
        };
        world.send("ann", writing);
    }
    world.run(60_000);
    begin_slow_drain(&mut world);
    world.drain();
    assert_eq!([found, channel].map(|id| world.seq_of(id)), [1, 2]);
}
