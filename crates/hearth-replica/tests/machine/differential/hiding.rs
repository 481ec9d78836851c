//! What a command changes stays hidden until it is shown, and goes into the sum that replicas compare.

use hearth_core::rules::{MemoryLedger, RULES_VERSION};
use hearth_core::{GroupId, Run};
use hearth_replica::consensus::Task;
use hearth_replica::machine::Budget;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::admit::admit;
use super::history::history;
use super::{command, seeds};
use crate::node::{Node, SHARD, agreed};

#[test]
fn readers_see_nothing_of_the_commands_that_are_not_shown() {
    for seed in seeds(8) {
        let (steps, mut rng) = (
            history(seed, RULES_VERSION, 2),
            SmallRng::seed_from_u64(seed),
        );
        let mut ledger = MemoryLedger::default();
        (steps.iter()).for_each(|(run, terms)| _ = admit(&mut ledger, run, *terms));
        let keys = Vec::from_iter(ledger.pages.keys().copied());
        let ids = Vec::from_iter(ledger.verdicts.keys().copied());
        let group: GroupId = Run::open_admitted(&steps[0].0).unwrap().group;
        let look = |node: &Node| {
            let reader = node.machine.group(SHARD, group).unwrap();
            let (pages, posts) = (reader.pages(&keys).unwrap(), reader.posts(&ids).unwrap());
            (pages, posts, reader.decided(&ids).unwrap())
        };
        let (ahead, level) = (Node::new(Budget::default()), Node::new(Budget::default()));
        let commands = Vec::from_iter(steps.chunks(rng.random_range(1..40)).map(command));
        let mut shown = 0;
        for (index, command) in (1..).zip(commands.clone()) {
            let task = Task::Apply { index, command };
            ahead.machine.run(SHARD, task).unwrap();
            while shown < index && rng.random_ratio(1, 2) {
                shown += 1;
                ahead.machine.run(SHARD, agreed(shown)).unwrap();
                level.apply(shown, commands[shown as usize - 1].clone());
            }
            assert!(look(&ahead) == look(&level), "seed {seed}, command {index}");
        }
    }
}

/// A node that is upgraded goes on from the sum in its own last checkpoint, which may not be its peers'.
#[test]
fn the_sum_of_results_under_released_rules_is_what_their_release_made_it() {
    let sums = [1, 7].map(|length| {
        let node = Node::new(Budget::default());
        let steps = Vec::from_iter((0..4).map(|seed| history(seed, 6, 2)));
        let commands = steps.iter().flat_map(|it| it.chunks(length)).map(command);
        for (index, command) in (1..).zip(commands) {
            node.apply(index, command);
        }
        node.last_sum()
    });
    assert_eq!(
        sums,
        [
            "3ym4isag3x3ksbhzxkiy4i5xhyg5737wuzj76r372ctojpryqoea",
            "yvi3znd6tjtlhc2vxq7owz45s2uk7oduzug5vflnbecnwqd7sm7a"
        ]
    );
}
