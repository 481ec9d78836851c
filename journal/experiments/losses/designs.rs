//! Runs four designs for bringing back lost edits on the histories of `random_losses.rs`.

use hearth_core::Answer;

use crate::losses::{Host, Kept};
use crate::random_losses::History;

const SEEDS: u64 = 1000;

fn anew(host: &mut Host, kept: &mut Kept) -> Answer {
    host.replay(kept)
}

/// The host waits, and then decides anew, in the old order, all that came in time.
fn window(late: usize) -> impl Fn(&mut History) -> usize {
    move |history| {
        let old: Vec<_> = history.lost.iter().map(|it| it.1.written.id).collect();
        history.shuffle(true);
        let mut authors: Vec<_> = history.lost.iter().map(|it| it.0).collect();
        authors.dedup();
        let in_time = &authors[..authors.len().saturating_sub(late)];
        let count = history.lost.iter().filter(|it| in_time.contains(&it.0));
        let count = count.count();
        history.lost[..count].sort_by_key(|it| old.iter().position(|id| *id == it.1.written.id));
        history.send_all(anew)
    }
}

fn as_they_come(send: fn(&mut Host, &mut Kept) -> Answer) -> impl Fn(&mut History) -> usize {
    move |history| {
        history.shuffle(true);
        history.send_all(send)
    }
}

fn measure(name: &str, bring_back: impl Fn(&mut History) -> usize) {
    let (mut same, mut lost, mut saved, mut freed) = (0, 0, 0, 0);
    for seed in 0..SEEDS {
        let mut history = History::new(seed);
        let before = history.seen();
        history.host.restore();
        lost += history.lost.len();
        saved += bring_back(&mut history);
        let after = history.seen();
        let is_out = |how: &String| how.contains("Banned") || how.contains("Removed");
        let is_in = |who| after.0.get(who).is_some_and(|how| how.contains("Active"));
        freed += u64::from(before.0.iter().any(|(who, how)| is_out(how) && is_in(who)));
        same += u64::from(before == after);
    }
    println!("{name}: {same} of {SEEDS} as before, {freed} let someone back in, {saved} of {lost} saved");
}

#[test]
fn compare() {
    measure("anew", as_they_come(anew));
    for late in 0..3 {
        measure(&format!("window, {late} late"), window(late));
    }
    measure("attested", as_they_come(Host::submit));
}
