//! Open-loop traffic, and what is measured of it. Every delay counts from the scheduled time.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use hdrhistogram::Histogram;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::{Exp, Zipf};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use crate::{Entry, HOT_GROUP, Options, Peer};

/// Less than one of Hearth's edits with its body.
const ENTRY_BYTES: usize = 300;
const GROUPS: u32 = 3000;
const STORM_AFTER: Duration = Duration::from_secs(5);
/// How long readers get to catch up at the end.
const SETTLE: Duration = Duration::from_secs(20);
/// Readers whose delays are recorded. All count their entries.
const TIMED_READERS: usize = 200;

type Delays = Arc<Mutex<Histogram<u64>>>;

fn delays() -> Delays {
    Arc::new(Mutex::new(Histogram::new(3).expect("3 digits are allowed")))
}

/// An entry that begins with its scheduled time in microseconds, or with zeros if it is not timed.
fn entry(group: u32, seq: u64, due: Duration, rng: &mut SmallRng) -> Entry {
    let mut bytes = vec![0; ENTRY_BYTES];
    rng.fill(&mut bytes[8..]);
    bytes[..8].copy_from_slice(&(due.as_micros() as u64).to_le_bytes());
    Entry {
        group,
        seq,
        bytes: bytes.into(),
    }
}

fn record(delays: &Delays, start: Instant, bytes: &[u8]) {
    let due_us = u64::from_le_bytes(*bytes.first_chunk().expect("an entry of ours"));
    if due_us > 0 {
        let delay_us = (start.elapsed().as_micros() as u64).saturating_sub(due_us);
        delays
            .lock()
            .expect("no holder panics")
            .record(delay_us)
            .expect("it grows");
    }
}

fn p99_ms(all: &[Delays]) -> f64 {
    let mut sum = Histogram::<u64>::new(3).expect("3 digits are allowed");
    all.iter()
        .for_each(|one| sum += &*one.lock().expect("no holder panics"));
    sum.value_at_quantile(0.99) as f64 / 1000.0
}

pub async fn run<P: Peer>(peer: P, options: &Options) -> Result<String> {
    let (peer, start) = (Arc::new(peer), Instant::now());
    let mut rng = SmallRng::seed_from_u64(options.seed);
    let storm = plan_storm(options, &mut rng)?;

    let (mut readers, mut visible, mut counts) = (JoinSet::new(), Vec::new(), Vec::new());
    for reader in 0..options.readers {
        let (peer, delays, count) = (peer.clone(), delays(), Arc::new(AtomicU64::new(0)));
        visible.push(delays.clone());
        counts.push(count.clone());
        let got = move |bytes: &[u8]| {
            count.fetch_add(1, Relaxed);
            if reader < TIMED_READERS {
                record(&delays, start, bytes);
            }
        };
        let (ready, following) = oneshot::channel();
        readers.spawn(async move {
            peer.follow(reader, || ready.send(()).unwrap_or(()), got)
                .await
        });
        if following.await.is_err() {
            readers.join_next().await.expect("it has ended")??;
        }
    }

    let (live, due) = mpsc::unbounded_channel();
    let (due, saved) = (Arc::new(tokio::sync::Mutex::new(due)), delays());
    let mut writers = JoinSet::new();
    for _ in 0..P::PIPELINE {
        let (mut writer, due, saved, limit) = (
            peer.writer(0).await?,
            due.clone(),
            saved.clone(),
            options.batch,
        );
        writers.spawn(async move {
            let mut batch = Vec::new();
            while due.lock().await.recv_many(&mut batch, limit).await > 0 {
                P::append(&mut writer, &batch).await?;
                batch
                    .drain(..)
                    .for_each(|entry: Entry| record(&saved, start, &entry.bytes));
            }
            anyhow::Ok(())
        });
    }

    let is_storm = options.storm > 0;
    let timed_from = start.elapsed()
        + if is_storm {
            STORM_AFTER
        } else {
            Duration::ZERO
        };
    let until = timed_from + Duration::from_secs(options.duration_s);
    let (stop, stopped) = std::sync::mpsc::channel::<()>();
    let gaps = Exp::new(options.rate)?;
    let schedule = std::thread::spawn(move || {
        let (mut at, mut sent) = (start.elapsed(), 0);
        while if is_storm {
            stopped.try_recv().is_err()
        } else {
            at < until
        } {
            at += Duration::from_secs_f64(rng.sample(gaps));
            std::thread::sleep(at.saturating_sub(start.elapsed()));
            sent += 1;
            let due = if at < timed_from { Duration::ZERO } else { at };
            live.send(entry(HOT_GROUP, sent, due, &mut rng)).ok();
        }
        sent
    });

    let mut figures = String::new();
    if is_storm {
        tokio::time::sleep(STORM_AFTER).await;
        let drain_s = drain(&*peer, storm, options.batch).await?.as_secs_f64();
        stop.send(())?;
        figures = format!(
            "drain {drain_s:.1} s ({:.0}/s), ",
            options.storm as f64 / drain_s
        );
    }
    writers
        .join_all()
        .await
        .into_iter()
        .collect::<Result<()>>()?;
    let sent = schedule.join().expect("the schedule does not panic");
    let (behind, settling) = (
        || {
            counts
                .iter()
                .filter(|count| count.load(Relaxed) < sent)
                .count()
        },
        Instant::now(),
    );
    while behind() > 0 && settling.elapsed() < SETTLE {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let (saved_ms, visible_ms) = (p99_ms(&[saved]), p99_ms(&visible));
    Ok(format!(
        "{figures}saved p99 {saved_ms:.1} ms, visible p99 {visible_ms:.1} ms, {} readers unfinished",
        behind()
    ))
}

/// Each writer's entries. A group has one writer, so that its order holds. The hot group gets none,
/// so the live traffic and its readers never queue behind the storm in the same log.
fn plan_storm(options: &Options, rng: &mut SmallRng) -> Result<Vec<Vec<Entry>>> {
    let mut shares: Vec<Vec<Entry>> = (0..options.storm_writers).map(|_| Vec::new()).collect();
    let (groups, mut heads) = (
        Zipf::new(f64::from(GROUPS), 1.0)?,
        vec![0; GROUPS as usize + 1],
    );
    for _ in 0..options.storm {
        heads[rng.sample(groups) as usize] += 1;
    }
    for (group, count) in (HOT_GROUP..).zip(heads) {
        let lightest = shares
            .iter_mut()
            .min_by_key(|share| share.len())
            .expect("there is a writer");
        lightest.extend((1..=count).map(|seq| entry(group, seq, Duration::ZERO, rng)));
    }
    Ok(shares)
}

async fn drain<P: Peer>(peer: &P, shares: Vec<Vec<Entry>>, batch: usize) -> Result<Duration> {
    let (mut writers, start) = (JoinSet::new(), Instant::now());
    for (number, share) in (1..).zip(shares) {
        let mut writer = peer.writer(number).await?;
        writers.spawn(async move {
            for batch in share.chunks(batch) {
                P::append(&mut writer, batch).await?;
            }
            anyhow::Ok(())
        });
    }
    writers
        .join_all()
        .await
        .into_iter()
        .collect::<Result<()>>()?;
    Ok(start.elapsed())
}
