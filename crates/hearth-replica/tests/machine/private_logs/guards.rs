//! A private log's texts answer to their author's failures in its group, and reports to timeouts there.

use hearth_core::format::admitted::on_conditions;
use hearth_core::{
    Action, Answer, Blob, Condition, Conditions, Device, EditId, Permission, Reason, Within,
};

use super::{Scene, assign, device, owner, post, reason};

const STOPPED: Option<Reason> = Some(Reason::DependencyRejected);

/// Eve reads `shared` and the reports, but not `apart`. The writer reads them all, and has no power over her.
struct Rooms {
    it: Scene,
    shared: Within,
    apart: Within,
    /// The ways to put her out of `shared`.
    attempts: [Action; 4],
    demotion: Action,
}

fn laptop() -> Device {
    device(1, 1)
}

fn phone() -> Device {
    device(1, 2)
}

impl Rooms {
    fn new() -> Self {
        let mut it = Scene::new();
        let (staff, few) = (it.role("staff", 1, &[]), it.role("few", 1, &[]));
        let mods = it.role("mods", 1, &[Permission::Hide]);
        it.admit(1..2, &[staff, few]);
        let eve = it.admit(2..3, &[staff, mods]).remove(0);
        let member = eve.author;
        Self {
            shared: it.channels(staff, 1)[0],
            apart: it.channels(few, 1)[0],
            attempts: [
                Action::Ban { member, on: true },
                Action::BanAndHide { member },
                Action::Remove { member },
                assign(staff, &eve, false),
            ],
            demotion: it.empower(mods, &[]),
            it,
        }
    }

    fn fail(&mut self, action: Action) -> EditId {
        let (id, answer) = self.it.attempt(&laptop(), self.it.group, action);
        assert_eq!(reason(answer), Some(Reason::NotPermitted));
        id
    }

    fn guarded(&mut self, to: Within, id: EditId) -> Blob {
        let (ids, run) = (self.it).write(&laptop(), Some(to.log()), [post(to.channel)]);
        let mut conditions = Conditions {
            guards: vec![Condition { edit: 0, id }],
            ..Conditions::default()
        };
        conditions.sign(&laptop(), ids.iter());
        on_conditions(&run, &conditions)
    }
}

#[test]
fn a_text_waits_for_its_guard_in_the_group_and_is_rejected_only_where_that_left_a_reader_in() {
    for way in 0..4 {
        let mut rooms = Rooms::new();
        let (group, action) = (rooms.it.group, rooms.attempts[way].clone());
        let (ids, guard) = rooms.it.write(&laptop(), Some(group), [action]);
        let [shared, apart] = [rooms.shared, rooms.apart].map(|to| rooms.guarded(to, ids[0]));
        assert!(matches!(rooms.it.send(&shared), Answer::Retry(it) if it.edit == Some(ids[0])));
        assert!(reason(rooms.it.send(&guard)).is_some());
        assert_eq!(reason(rooms.it.send(&shared)), STOPPED);
        assert_eq!(reason(rooms.it.send(&apart)), None);

        rooms.it.save(&owner(), [rooms.attempts[way].clone()]);
        let later = rooms.guarded(rooms.shared, ids[0]);
        assert_eq!(reason(rooms.it.send(&later)), None);
    }
}

#[test]
fn another_devices_failure_stops_a_text_even_after_one_that_was_saved_in_public() {
    for way in 0..4 {
        let mut rooms = Rooms::new();
        let (group, name) = (rooms.it.group, "general".into());
        let general = rooms.it.save(&owner(), [Action::CreateChannel { name }])[0];
        rooms.fail(rooms.attempts[way].clone());
        let it = &mut rooms.it;
        assert_eq!(reason(it.attempt(&phone(), group, post(general)).1), None);
        assert_eq!(reason(it.post(&phone(), rooms.apart)), None);
        assert_eq!(reason(it.post(&phone(), rooms.shared)), STOPPED);
        // That has told the device.
        assert_eq!(reason(it.post(&phone(), rooms.shared)), None);
    }
}

#[test]
fn a_failed_demotion_stops_a_report_and_no_post_to_a_channel() {
    let mut rooms = Rooms::new();
    let reports = Within::reports(rooms.it.group);
    let guard = rooms.fail(rooms.demotion.clone());
    let [report, text] = [reports, rooms.shared].map(|to| rooms.guarded(to, guard));
    assert_eq!(reason(rooms.it.send(&report)), STOPPED);
    assert_eq!(reason(rooms.it.send(&text)), None);
    assert_eq!(reason(rooms.it.post(&phone(), reports)), STOPPED);
}

#[test]
fn a_member_in_a_timeout_cannot_report() {
    let mut it = Scene::new();
    let (people, reports) = (it.admit(1..3, &[]), Within::reports(it.group));
    assert_eq!(reason(it.post(&people[0], reports)), None);
    let timeout = |of: &Device| Action::Timeout {
        member: of.author,
        until: 0,
        lasts: Some(60_000),
        saw: None,
    };
    it.save(&owner(), people.iter().map(timeout));
    for (after_s, outcome) in [(10, Some(Reason::TimedOut)), (60, None)] {
        it.now_us += after_s * 1_000_000;
        for by in &people {
            assert_eq!(reason(it.post(by, reports)), outcome);
        }
    }
}
