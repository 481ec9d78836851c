//! What becomes of timeouts and invites when a group's time is set back.

use hearth_core::rules::reset;
use hearth_core::{Action, PageKey};

use crate::stage::*;

const HOUR_MS: u64 = 3_600_000;
const YEAR_MS: u64 = 365 * 24 * HOUR_MS;
const NOW_MS: u64 = 50 * YEAR_MS;

fn set_back(s: &mut Stage, now_ms: u64) {
    let Ok(plan) = reset::plan(&mut s.ledger, s.now_ms, now_ms);
    for entry in plan {
        let Ok(()) = reset::enter(&mut s.ledger, entry);
    }
    s.now_ms = now_ms;
}

/// Makes an invite and a timeout that end at `end_ms`.
fn set_both(s: &mut Stage, end_ms: u64) {
    let invite = Action::CreateInvite {
        key: key("secret").public(),
        uses: 1,
        expires: end_ms,
        lasts: None,
    };
    let timeout = Action::Timeout {
        member: did("ann"),
        until: end_ms,
        lasts: None,
        saw: None,
    };
    s.save("mod", invite);
    s.save("mod", timeout);
}

fn ends(s: &Stage) -> [u64; 2] {
    let ann = s.ledger.pages[&PageKey::member(2)].member(2).unwrap();
    [s.core().invites[0].expires, ann.timeout.unwrap().until_ms]
}

#[test]
fn only_an_end_that_the_wrong_clock_reckoned_is_moved() {
    const AHEAD_MS: u64 = NOW_MS + YEAR_MS;
    for (set_at_ms, end_ms, moved_to_ms) in [
        // Before the leap.
        (NOW_MS - 1, NOW_MS + HOUR_MS, NOW_MS + HOUR_MS),
        (NOW_MS - 1, NOW_MS + 2 * YEAR_MS, NOW_MS + 2 * YEAR_MS),
        // By an author whose clock was right.
        (AHEAD_MS, NOW_MS + HOUR_MS, NOW_MS + HOUR_MS),
        // By the wrong clock, with two hours left, with none, and over when it arrived.
        (AHEAD_MS, AHEAD_MS + 3 * HOUR_MS, NOW_MS + 2 * HOUR_MS),
        (AHEAD_MS, AHEAD_MS + 1, NOW_MS),
        (AHEAD_MS, AHEAD_MS - HOUR_MS, NOW_MS),
    ] {
        let mut s = Stage::new();
        s.now_ms = set_at_ms;
        set_both(&mut s, end_ms);
        s.now_ms = AHEAD_MS + HOUR_MS;
        // Enough to put them on an earlier page of the audit log.
        (0..300).for_each(|_| _ = s.save("bob", s.post()));
        set_back(&mut s, NOW_MS);
        assert_eq!(ends(&s), [moved_to_ms; 2], "{set_at_ms} to {end_ms}");
    }
}

#[test]
fn a_second_reset_moves_an_end_once_more_and_no_further() {
    let mut s = Stage::new();
    s.now_ms = NOW_MS + 2 * YEAR_MS;
    set_both(&mut s, NOW_MS + 2 * YEAR_MS + HOUR_MS);
    set_back(&mut s, NOW_MS + YEAR_MS);
    set_back(&mut s, NOW_MS);
    assert_eq!(ends(&s), [NOW_MS + HOUR_MS; 2]);
}
