//! A reader of a private log can prove that someone was put out of it, and the group's seal then waits for that.

use hearth_core::page::Readership;
use hearth_core::rules::private::dismissals::{DismissalAt, LastDismissal};
use hearth_core::{
    Action, Blob, Closings, FORMAT_VERSION, NamedClosing, Permission, Signed, Within,
};

use super::{Scene, assign, device, host, owner, post, reason};

/// Dan and Eve read a channel and the reports. Gives those, each with its readership and a run that puts Eve out.
fn backed_up() -> (Scene, Vec<(Within, Readership, Blob)>) {
    let mut it = Scene::new();
    let (staff, mods) = (
        it.role("staff", 1, &[]),
        it.role("mods", 1, &[Permission::Hide]),
    );
    let eve = it.admit(1..3, &[staff, mods]).remove(1);
    let (channel, reports) = (it.channels(staff, 1)[0], Within::reports(it.group));
    it.attempt(&owner(), reports.log(), post(reports.channel));
    let (member, holders) = (eve.author, Readership::Holders(0));
    let ways = [
        (channel, holders, assign(staff, &eve, false)),
        (channel, holders, Action::Ban { member, on: true }),
        (reports, Readership::Moderators, assign(mods, &eve, false)),
        (reports, Readership::Moderators, it.empower(mods, &[])),
    ];
    let ways = ways.map(|(log, readers, action)| {
        let (_, run) = it.write(&owner(), Some(it.group), [action]);
        (log, readers, run)
    });
    (it, ways.into())
}

/// A restored host that has been shown a closing in this way, with that closing.
fn recalled(way: usize) -> (Scene, Within, NamedClosing) {
    let (mut lost, ways) = backed_up();
    let (log, readers, ref run) = ways[way];
    assert_eq!(reason(lost.send(run)), None);
    let group = lost.reader(lost.group);
    let seq = group.memo(&LastDismissal(readers)).unwrap().unwrap();
    let (closing, _) = group.memo(&DismissalAt(readers, seq)).unwrap().unwrap();
    let word = Closings {
        v: FORMAT_VERSION,
        group: log.log(),
        epoch: 1,
        closings: vec![closing],
    };
    let (mut it, _) = backed_up();
    it.epoch = 2;
    let closings = Signed::new(&word, &host()).into();
    it.attempt(&device(1, 0), log.log(), Action::Recall { closings });
    (it, log, closing)
}

impl Scene {
    fn owner_reports(&mut self) {
        let (epoch, devices) = (self.epoch, Vec::new());
        self.save(&owner(), [Action::Report { epoch, devices }]);
    }
}

#[test]
fn a_log_stays_sealed_until_the_edit_that_put_a_reader_out_is_back() {
    for way in 0..4 {
        let (mut it, log, closing) = recalled(way);
        it.owner_reports();
        let seal = it.core(it.group).seal.unwrap();
        assert!(seal.awaited.is_empty() && seal.missing == [closing]);
        assert!(it.core(log.log()).seal.is_some());
        // Only a proof takes a role's change past a seal.
        if way < 3 {
            assert_eq!(reason(it.send(&backed_up().1[way].2)), None);
            assert!(it.core(log.log()).seal.is_none() && it.row(log, &device(2, 0)).is_none());
        }
    }
}

#[test]
fn the_lost_taking_of_a_role_is_met_by_a_new_one_or_by_a_removal() {
    for removes in [false, true] {
        let ((mut it, log, _), eve) = (recalled(0), device(2, 0));
        it.owner_reports();
        it.now_us += 1_000_000;
        let action = match removes {
            true => Action::Remove { member: eve.author },
            false => assign(it.core(it.group).roles[0].id, &eve, false),
        };
        it.save(&owner(), [action]);
        assert!(it.core(log.log()).seal.is_none() && it.row(log, &eve).is_none());
    }
}
