//! Seeded runs in which the group, the servers and the reader all do random things.

use hearth_client::*;
use hearth_core::*;
use rand::prelude::*;

use crate::host::{Host, JOIN, react};
use crate::world::{Health, World, config};

const MEMBERS: [&str; 3] = ["owner", "ann", "bob"];

/// Someone's edit. Many are rejected, which does no harm.
pub(crate) fn act(host: &mut Host, posts: &mut Vec<(EditId, &'static str)>, rng: &mut SmallRng) {
    let (name, channel) = (*MEMBERS.choose(rng).unwrap(), rng.random_range(0..2));
    let text = rng.random::<u64>().to_string();
    let target = posts.choose(rng).copied().filter(|_| rng.random_bool(0.4));
    let Some((post, owner)) = target else {
        return posts.push((host.post(name, channel, &text), name));
    };
    let (content, channel) = (host.content(&text), host.channels[channel]);
    let (replaces, parent, on) = (post, Some(post), rng.random_bool(0.7));
    let (list, below) = ("best".into(), None);
    match rng.random_range(0..7) {
        0 => host.write(owner, Action::Retract { post }),
        1 => host.write(
            owner,
            Action::Revise {
                post,
                replaces,
                content,
            },
        ),
        2 => host.write(
            name,
            Action::Post {
                channel,
                content,
                parent,
            },
        ),
        3 => host.write("owner", Action::Hide { post, on }),
        4 => host.write("owner", Action::Pin { list, post, below }),
        5 => host.write(&text, JOIN),
        _ => host.write(name, react(post, on)),
    };
}

fn upset(world: &mut World, rng: &mut SmallRng) {
    let all = [Health::Dead, Health::Frozen, Health::CutOff, Health::Busy];
    world.health = [Health::Up; 3];
    world.health[rng.random_range(0..3)] = *all.choose(rng).unwrap();
}

#[test]
fn a_partial_view_always_equals_the_full_state_at_its_number() {
    for seed in 0..20 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let following = Following {
            jump_entries: 60,
            ..Following::default()
        };
        let mut world = World::following(Host::new(), following.clone());
        let (group, mut posts) = (world.host.group, Vec::new());
        let (mut full, mut reached) = (std::collections::HashMap::new(), 0);
        for _ in 0..250 {
            match rng.random_range(0..20) {
                0 => world.host.flush(),
                1 => upset(&mut world, rng),
                2 => {
                    let filters = [None, Some(vec![]), Some(vec![0]), Some(vec![1])];
                    (world.client).set_channels(group, filters.choose(rng).unwrap().clone());
                }
                3 => {
                    let view = View::restore(&world.view().save()).unwrap();
                    let start = Start::Saved(Box::new(view));
                    (world.client).follow(
                        group,
                        Following {
                            start,
                            ..following.clone()
                        },
                    );
                }
                4 => drop(world.client.load(group, &[PageKey::Members(0)])),
                5..10 => {
                    let before = rng.random_bool(0.7).then(|| rng.random_range(0..300));
                    world
                        .client
                        .posts(group, rng.random_range(0..2), before, 20);
                }
                _ => {
                    (0..rng.random_range(0..16)).for_each(|_| act(&mut world.host, &mut posts, rng))
                }
            }
            world.delay_ms = rng.random_range(1..30);
            let longest_ms = if rng.random_bool(0.1) { 5000 } else { 30 };
            world.run(rng.random_range(0..longest_ms));

            let seq = world.view().seq() as usize;
            assert!(seq >= reached, "seed {seed}: the number fell");
            for entry in &world.host.ledger.entries[reached..seq] {
                for key in entry.touches() {
                    full.entry(key)
                        .or_insert(Page::empty(key))
                        .apply(key, entry);
                }
            }
            reached = seq;
            for (key, page) in world.view().pages() {
                assert_eq!(
                    page,
                    full.get(&key).unwrap_or(&Page::empty(key)),
                    "seed {seed}"
                );
            }
        }
        world.sync();
        for channel in 0..2 {
            for post in world.read(channel, None, 1000) {
                let index = post.index;
                assert_eq!(
                    post,
                    world.host.shown(PostAt { channel, index }),
                    "seed {seed}"
                );
            }
        }
        let alarm = |it: &Event| {
            matches!(
                it,
                Event::Fault { .. }
                    | Event::Reset {
                        why: Reload::Drift,
                        ..
                    }
            )
        };
        assert_eq!(
            world.events.iter().find(|it| alarm(it)),
            None,
            "seed {seed}"
        );
    }
}

#[test]
fn every_edit_gets_one_verdict_whatever_the_servers_do() {
    for seed in 0..50 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (run_edits, live_edits) = (rng.random_range(1..20), rng.random_range(1..50));
        let mut world = World::with(
            Host::new(),
            Config {
                seed,
                run_edits,
                live_edits,
                ..config()
            },
        );
        let mut losses = SmallRng::seed_from_u64(seed);
        world.meddler = Box::new(move |_| losses.random_bool(0.98));
        let (mut posts, mut written) = (Vec::new(), Vec::new());
        for step in 0..300 {
            let name = *MEMBERS.choose(rng).unwrap();
            let target = posts.choose(rng).copied();
            match (rng.random_range(0..20), target) {
                (0, _) => upset(&mut world, rng),
                (1, _) => world.client.disconnect(),
                (2..5, _) => world.client.connect(),
                (5, _) => world.credit = rng.random_range(0..40),
                (6, Some(post)) => written.push(world.write(name, Action::Retract { post })),
                (7, Some(post)) => written.push(world.write(name, Action::Hide { post, on: true })),
                (8..11, Some(post)) => written.push(world.write(name, react(post, rng.random()))),
                _ => {
                    let (writing, backlog) =
                        (world.writing(&step.to_string()), rng.random_bool(0.2));
                    posts.push(world.send(name, Writing { backlog, ..writing }));
                }
            }
            let longest_ms = if rng.random_bool(0.05) { 8000 } else { 5 };
            world.run(rng.random_range(0..longest_ms));
        }
        world.health = [Health::Up; 3];
        world.client.connect();
        world.drain();
        for id in written.into_iter().chain(posts) {
            let Ok(stored) = rules::Ledger::decided(&mut world.host.ledger, &id);
            assert_eq!(
                world.verdict(id),
                Some(stored.unwrap().verdict()),
                "seed {seed}"
            );
        }
    }
}
