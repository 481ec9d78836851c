//! Time may fall along a log, but only at a reset that keeps what each timeout had left.

use hearth_core::Effect;

use super::*;
use crate::check::Property;

const HOUR_MS: u64 = 3_600_000;

/// Bob is timed out, and an invite is made, while the time is ahead. Entries 6 to 8 reset it. Bob is
/// then rejected, and admitted an hour later.
fn world() -> World {
    let (alice, bob) = (member(1), member(2));
    let mut world = World::new(&alice);
    world.write(&bob, Action::Join { invitation: None });
    world.ahead_ms = 1000 * HOUR_MS;
    let name = "general".into();
    let channel = world.write(&alice, Action::CreateChannel { name });
    let lasts = Some(HOUR_MS);
    let timeout = Action::Timeout {
        member: bob.author,
        until: 0,
        lasts,
        saw: None,
    };
    let invite = Action::CreateInvite {
        key: key(3).public(),
        uses: 1,
        expires: 0,
        lasts,
    };
    world.write(&alice, timeout);
    world.write(&alice, invite);

    let was_ms = world.ledger.entries[4].time_ms;
    let Ok(reset) = rules::reset::plan(&mut world.ledger, was_ms, world.now_us as u64 / 1000);
    for entry in reset {
        let Ok(()) = rules::reset::enter(&mut world.ledger, entry);
    }
    for ahead_ms in [0, 2 * HOUR_MS] {
        world.ahead_ms = ahead_ms;
        let post = Action::Post {
            channel,
            content: hearth_core::Content::of(b"hello"),
            parent: None,
        };
        world.write(&bob, post);
    }
    assert_eq!(world.ledger.head(), 9);
    world
}

#[test]
fn a_true_reset_breaks_nothing() {
    let world = world();
    let report = world.check(&world.logs(), &Conditions::default());
    assert!(report.broken.is_empty(), "{report}");
}

#[test]
fn a_reset_that_does_more_than_set_the_time_back_breaks_the_rules() {
    let bends: [fn(&mut Effect); 3] = [
        |effect| {
            if let Effect::Door { approval, .. } = effect {
                *approval = true;
            }
        },
        |effect| {
            if let Effect::Timeout { until, .. } = effect {
                *until += 1;
            }
        },
        |effect| {
            if let Effect::CreateInvite { uses, .. } = effect {
                *uses += 1;
            }
        },
    ];
    for bend in bends {
        let mut world = world();
        let reset = &mut world.ledger.entries[5..8];
        reset.iter_mut().for_each(|entry| bend(&mut entry.effect));
        let report = world.check(&world.logs(), &Conditions::default());
        assert!(report.broken.contains_key(&Property::Rules), "{report}");
    }
}
