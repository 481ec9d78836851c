//! Syncing, waking a thread, and reaching memory that no cache holds.

use std::hint::black_box;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::channel;
use std::thread;
use std::time::Instant;

use anyhow::Result;
use rand::seq::SliceRandom;

use crate::stopwatch::{ROUNDS, cost, print, stay_on, timed};

const BLOCK: usize = 4 << 10;
const SYNCS: usize = 50;
const WAKES: usize = 1_000;

/// Far more than any cache holds.
const COLD_MIB: usize = 512;
const LINE_WORDS: usize = 8;

pub(crate) fn measure(home: usize, far: usize) -> Result<()> {
    sync()?;
    print("Wake a thread on another core", wake(far)?);
    print("Wake one on the same core", wake(home)?);
    memory()
}

fn sync() -> Result<()> {
    let file = tempfile::tempfile()?;
    for name in ["appended", "over old blocks"] {
        let (began, mut offsets) = (Instant::now(), (0..).step_by(BLOCK));
        let cpu_us = cost(SYNCS, |_| {
            file.write_all_at(&[1; BLOCK], offsets.next().unwrap_or_default())?;
            Ok(file.sync_data()?)
        })?;
        let wall_us = began.elapsed().as_secs_f64() * 1e6 / (SYNCS * ROUNDS) as f64;
        println!("| Sync 4 KiB, {name} | {cpu_us:.2}, in {wall_us:.0} of wall time |");
    }
    Ok(())
}

/// What both threads spend when one wakes the other, which is on `core`.
fn wake(core: usize) -> Result<f64> {
    let ((call, calls), (answer, answers)) = (channel(), channel());
    let echo = thread::spawn(move || {
        stay_on(core)?;
        let (echoed, spent_us) = timed(|| calls.into_iter().try_for_each(|()| answer.send(())));
        echoed?;
        anyhow::Ok(spent_us / (WAKES * ROUNDS) as f64)
    });
    let own_us = cost(WAKES, move |_| {
        call.send(())?;
        Ok(answers.recv()?)
    })?;
    let echo_us = echo.join().expect("the echo does not panic")?;
    Ok(own_us.midpoint(echo_us))
}

fn memory() -> Result<()> {
    // Each cache line names the next in a shuffled ring, so no load can begin before the last ends.
    let mut order: Vec<_> = (0..(COLD_MIB << 20) / 8).step_by(LINE_WORDS).collect();
    order.shuffle(&mut rand::rng());
    let mut words = vec![0; order.len() * LINE_WORDS];
    for (&line, &next) in order.iter().zip(order.iter().cycle().skip(1)) {
        words[line] = next;
    }
    let mut line = 0;
    let load_us = cost(100_000, |_| {
        line = words[line];
        Ok(line)
    })?;
    print("A load that misses the cache", load_us);

    let half = words.len() / 2;
    let copy = |_| {
        black_box(&mut words).copy_within(..half, half);
        Ok(())
    };
    let copy_us = cost(1, copy)? / (COLD_MIB / 2) as f64;
    print("Copy a MiB that no cache holds", copy_us);
    Ok(())
}
