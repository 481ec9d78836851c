//! An edit that is not saved names the true cause.

use crate::harness::{Dev, Fields, eventually};

#[test]
fn all_that_waits_behind_a_slow_post_says_so() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.ok(&["channel", "limit", group, "general", "--slow", "1h"]);
    b.post(group, "first");
    let posts = ["2", "3", "4"].map(|text| b.queue(&["post", group, "general", text]));
    let leave = b.queue(&["leave", group]);
    for edit in posts.iter().chain([&leave]) {
        eventually("it names slow mode", || {
            b.edit(edit).text("message").contains("slow mode")
        });
    }
}

#[test]
fn turning_away_someone_who_was_let_in_does_not_say_that_they_are_no_member() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    a.ok(&["group", "door", group, "--approval", "true"]);
    b.fresh(&["read", group]);
    b.ok(&["join", group]);
    a.ok(&["approve", group, &b.did()]);
    let declined = a.expect(3, &["decline", group, &b.did()]);
    assert!(a.edit(&declined).text("message").contains("let them in"));
}
