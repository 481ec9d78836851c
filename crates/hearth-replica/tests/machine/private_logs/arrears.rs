//! No command's entries grow with a role's holders, and yet access ends with the edit that takes it.

use std::sync::Arc;

use hearth_core::rules::private::arrears::{STEP_ROWS, nudge};
use hearth_core::{Action, Answer, PageKey, Permission, Reason, Wait, Within};

use super::{Scene, assign, owner, post, reason};
use crate::node::SHARD;

impl Scene {
    /// Takes steps as a leader does, until nothing is owed. Gives their number.
    fn make_up(&mut self) -> usize {
        let mut steps = 0;
        while let [group] = self.node.machine.groups_in_arrears(SHARD).unwrap()[..] {
            self.apply(&[nudge(group)]);
            steps += 1;
        }
        steps
    }
}

#[test]
fn a_large_roles_channels_fill_in_bounded_steps_through_a_crash_and_bans_hold_at_once() {
    let mut it = Scene::new();
    let (all, few) = (it.role("all", 1, &[]), it.role("few", 1, &[]));
    let people = it.admit(1..1001, &[all]);
    let staff = it.admit(1001..1003, &[few]);
    let large = it.channels(all, 6);
    let small = it.channels(few, 1)[0];
    assert!(staff.iter().all(|by| it.row(small, by).is_some()));

    // The first two have rows in some of the logs by now.
    (0..6).for_each(|_| _ = it.apply(&[nudge(it.group)]));
    let (member, late) = (people[0].author, &people[999]);
    let out = [
        Action::Ban { member, on: true },
        assign(all, &people[1], false),
    ];
    let has_row = |it: &Scene, of| large.iter().any(|log| it.row(*log, of).is_some());
    assert!(has_row(&it, &people[0]) && has_row(&it, &people[1]));
    it.save(&owner(), out);
    assert!(!has_row(&it, &people[0]) && !has_row(&it, &people[1]));
    assert!(it.row(large[0], late).is_none());
    assert_eq!(reason(it.post(late, large[0])), None);
    assert_eq!(
        reason(it.post(&staff[0], large[0])),
        Some(Reason::NotMember)
    );

    it.node.flush().unwrap();
    it.node = it.node.crash(0);
    assert!(it.make_up() > 0);
    for log in large {
        assert_eq!(it.core(log.log()).active, 999);
        assert!(
            people[2..]
                .iter()
                .all(|by| it.row(log, by).is_some_and(|it| it.roles == [0]))
        );
    }
    assert!(it.most_entries <= 2 * STEP_ROWS, "{}", it.most_entries);
}

#[test]
fn the_roles_of_newcomers_follow_in_bounded_steps() {
    let mut it = Scene::new();
    let key = it.role("key", 1, &[]);
    let badges = Vec::from_iter((0..50).map(|n| it.role(&format!("badge {n}"), 1, &[])));
    let (people, logs) = (it.admit(1..21, &badges), it.channels(key, 8));
    it.save(&owner(), people.iter().map(|to| assign(key, to, true)));
    let roles = |it: &Scene| {
        let rows = logs
            .iter()
            .flat_map(|log| people.iter().map(|by| it.row(*log, by)));
        rows.map(|it| it.unwrap().roles.len()).sum::<usize>()
    };
    assert!(roles(&it) < 8 * 20 * 51);
    it.make_up();
    assert_eq!(roles(&it), 8 * 20 * 51);
    assert!(it.most_entries <= 3 * STEP_ROWS, "{}", it.most_entries);
}

#[test]
fn reports_wait_while_a_large_role_that_may_no_longer_hide_is_put_out() {
    let mut it = Scene::new();
    let (all, reports) = (it.role("all", 1, &[]), Within::reports(it.group));
    let people = it.admit(1..1501, &[all]);
    let (own, _) = it.attempt(&owner(), reports.log(), post(reports.channel));
    it.save(&owner(), [it.empower(all, &[Permission::Hide])]);
    assert!(it.make_up() > 0);
    assert_eq!(it.core(reports.log()).active, 1501);

    it.save(&owner(), [it.empower(all, &[])]);
    let (last, hide) = (
        &people[1499],
        Action::Hide {
            post: own,
            on: true,
        },
    );
    assert!(it.row(reports, last).is_some());
    assert!(matches!(it.post(&people[0], reports), Answer::Retry(it) if it.why == Wait::Busy));
    assert!(reason(it.attempt(last, reports.log(), hide).1).is_some());
    let retraction = it.attempt(&owner(), reports.log(), Action::Retract { post: own });
    assert_eq!(reason(retraction.1), None);
    it.make_up();
    assert_eq!(it.core(reports.log()).active, 1);
    assert_eq!(reason(it.post(&people[0], reports)), None);
    assert!(it.most_entries <= 2 * STEP_ROWS, "{}", it.most_entries);

    // Nobody's access depends on a role's other permissions.
    it.save(&owner(), [it.empower(all, &[Permission::Pin])]);
    assert_eq!(it.make_up(), 0);
}

#[test]
fn under_version_7_a_large_roles_channels_fill_at_once_and_nothing_is_kept_twice() {
    let mut it = Scene::under(7);
    let all = it.role("all", 1, &[]);
    let people = it.admit(1..1101, &[all]);
    let logs = it.channels(all, 2);
    assert_eq!(it.make_up(), 0);
    assert!(it.most_entries <= 256, "{}", it.most_entries);
    let page = |log: &Within| {
        it.reader(log.log())
            .pages(&[PageKey::Members(1)])
            .unwrap()
            .1
            .remove(0)
    };
    assert!(Arc::ptr_eq(&page(&logs[0]), &page(&logs[1])));

    it.save(&owner(), [assign(all, &people[0], false)]);
    it.node.flush().unwrap();
    it.node = it.node.crash(0);
    for log in logs {
        assert_eq!(it.core(log.log()).active, 1100);
        assert!(people[1..].iter().all(|by| it.row(log, by).is_some()));
        let (head, entries) = it.reader(log.log()).log(0, 1 << 20).unwrap();
        assert_eq!([head, entries.entries().len() as u64], [3 + 2 * 1100; 2]);
    }
}
