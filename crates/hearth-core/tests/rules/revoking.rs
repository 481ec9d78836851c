//! Who may put a revocation in the log, and what a node's mark on a run does.

use hearth_core::format::admitted::mark_revoked;
use hearth_core::*;

use crate::stage::*;

fn revoke(device: &str) -> Action {
    let key = key(device).public();
    Action::RevokeKey { key, sig: None }
}

fn ban(name: &str, on: bool) -> Action {
    let member = did(name);
    Action::Ban { member, on }
}

fn marked(written: &Written) -> Written {
    let run = mark_revoked(&written.run);
    Written { run, ..*written }
}

#[test]
fn a_ban_gives_a_stranger_no_way_into_the_log() {
    let mut s = Stage::new();
    s.save("mod", ban("eve", true));
    s.reject("eve/root", revoke("one"), Reason::NotMember, None);
    s.save("mod", ban("eve", false));
    s.reject("eve/root", revoke("two"), Reason::NotMember, None);
    s.save("eve", JOIN);
    s.save("mod", ban("eve", true));
    s.save("eve/root", revoke("three"));
}

#[test]
fn under_earlier_rules_a_banned_strangers_revocation_is_saved() {
    let mut s = Stage::new();
    s.rules = 2;
    s.save("mod", ban("eve", true));
    s.save("eve/root", revoke("one"));
}

#[test]
fn a_marked_run_is_rejected_for_good_and_keeps_any_earlier_verdict() {
    let mut s = Stage::new();
    let [saved, late] = [(); 2].map(|()| s.write("ann", s.post()));
    s.admit(&saved);
    assert_eq!(s.send(&marked(&saved)), Answer::Saved(s.head()));
    for copy in [&marked(&late), &late] {
        assert_eq!(s.send(copy), rejected(Reason::KeyRevoked, None));
    }
    assert!(Run::open(&marked(&late).run).is_err());
}
