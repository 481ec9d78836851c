//! Personal servers that stay connected.

use crate::{Bench, metric, number, small};

#[test]
fn connected_servers_follow_their_groups_and_resume_after_a_storm() {
    let report = Bench::new().pass(&small("connected"), &[]);
    // Each post is noticed by many servers.
    let posts = number(&report["sent"]["steady"]["mix"]["post"]);
    assert!(number(&metric(&report, "notice_ms", "steady")["samples"]) > 5.0 * posts);
    // Seven of the 40 are in no group.
    assert_eq!(metric(&report, "join_ms", "outage")["samples"], 33);
    let idle = &report["checks"][0];
    assert!(
        number(&idle["samples"]) >= 110.0 && number(&idle["figure"]) > 1000.0,
        "{idle}"
    );
}
