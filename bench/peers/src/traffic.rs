//! Open-loop traffic, and what is measured of it. Every delay counts from the scheduled time.

use std::num::NonZeroUsize;
use std::sync::{Arc, Once, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Exp;
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{sleep, sleep_until, timeout};

use crate::samples::{Arrivals, Shared, Stamp, Summary, payload};
use crate::writers::Writers;
use crate::{Peer, storm};

/// Live traffic runs this long before it is timed, since Hearth too is warm from loading.
const WARM_UP: Duration = Duration::from_secs(2);
/// Readers whose delays are recorded, as in `hearth-load`. All count their entries.
const TIMED_READERS: usize = 200;
const DIALS_AT_ONCE: usize = 16;
const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Traffic {
    /// Live entries a second, in one group.
    #[arg(long, default_value_t = 4000.0)]
    rate: f64,
    /// How long they are timed. A storm ends the run sooner, or is given up after this long.
    #[arg(long, default_value_t = 30)]
    duration_s: u64,
    /// What is not saved or read this long after the end counts as infinite.
    #[arg(long, default_value_t = 10)]
    settle_s: u64,
    /// Readers of that group, each with a connection of its own.
    #[arg(long, default_value_t = 3)]
    readers: usize,
    /// The size of an entry.
    #[arg(long, default_value_t = 273, value_parser = clap::value_parser!(u16).range(Stamp::BYTES as i64..))]
    pub entry_bytes: u16,
    /// The least time between two live batches. Longer batches cost less to send to readers.
    #[arg(long, default_value_t = 0)]
    linger_ms: u64,
    /// Entries over all groups, offered at once.
    #[arg(long, default_value_t = 0)]
    pub storm: usize,
    /// The groups of the storm.
    #[arg(long, default_value_t = 3000)]
    pub groups: u32,
    /// Batches of the storm that are under way at once.
    #[arg(long, default_value = "4")]
    pub storm_writers: NonZeroUsize,
    /// The most entries in a batch.
    #[arg(long, default_value = "1000")]
    batch: NonZeroUsize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// What one run measured.
#[derive(Debug, Serialize)]
pub struct Figures {
    /// `None` if there was no storm, or it was given up.
    drain_s: Option<f64>,
    saved_ms: Summary,
    visible_ms: Summary,
    /// Readers, timed or not, that lacked an entry at the end.
    readers_short: usize,
    /// How late the readers' threads were for their timers. If it is large, the tool was the limit.
    reader_lag_ms: Summary,
}

impl Traffic {
    /// Each live entry is handed over `held` after its scheduled time. Readers run on `threads`.
    pub async fn run<P: Peer>(&self, peer: P, held: Duration, threads: &Handle) -> Result<Figures> {
        let (peer, start) = (Arc::new(peer), Instant::now());
        let mut rng = SmallRng::seed_from_u64(self.seed);
        let mut shares = Vec::new();
        if self.storm > 0 {
            for (number, share) in (1..).zip(storm::plan(self, &mut rng)?) {
                shares.push((peer.writer(number).await?, share));
            }
        }
        let readers: Vec<_> = stream::iter(0..self.readers)
            .map(|reader| start_reader(peer.clone(), reader, start, threads))
            .buffered(DIALS_AT_ONCE)
            .try_collect()
            .await?;
        let linger = Duration::from_millis(self.linger_ms);
        let Writers {
            live,
            backlog,
            saved,
        } = Writers::start(&*peer, self.batch.get(), linger, start).await?;

        let timed_from = start.elapsed() + WARM_UP;
        let end = Arc::new(OnceLock::new());
        let schedule = {
            let (gaps, length) = (Exp::new(self.rate)?, self.entry_bytes.into());
            let end = end.clone();
            thread::spawn(move || {
                let (mut due, mut number) = (start.elapsed(), 0);
                loop {
                    due += Duration::from_secs_f64(rng.sample(gaps));
                    thread::sleep((due + held).saturating_sub(start.elapsed()));
                    if end.get().is_some_and(|&end| due > end) {
                        return number;
                    }
                    number += u64::from(due >= timed_from);
                    let stamp = (number > 0).then_some(Stamp { number, due });
                    live.send(payload(stamp, length, &mut rng)).ok();
                }
            })
        };

        sleep_until((start + timed_from).into()).await;
        let (lag, duration) = (watch_lag(threads), Duration::from_secs(self.duration_s));
        let drained = if shares.is_empty() {
            sleep(duration).await;
            None
        } else {
            let drain = storm::drain::<P>(shares, self.batch.get(), backlog);
            timeout(duration, drain).await.ok()
        };
        end.get_or_init(|| start.elapsed());
        let sent = tokio::task::spawn_blocking(|| schedule.join()).await?;
        let sent = sent.expect("the schedule does not panic");

        let is_short = |place: &&Shared| place.lock().count() < sent;
        let settled = async {
            while readers.iter().chain([&saved]).any(|it| is_short(&it)) {
                sleep(LOOK_EVERY).await;
            }
        };
        // Whatever is still missing after this is counted below.
        let _ = timeout(Duration::from_secs(self.settle_s), settled).await;
        let timed = &readers[..self.readers.min(TIMED_READERS)];
        let mut visible = Arrivals::default();
        timed.iter().for_each(|it| visible.add_delays(&it.lock()));
        Ok(Figures {
            drain_s: drained.map(|time| time.as_secs_f64()),
            readers_short: readers.iter().filter(is_short).count(),
            visible_ms: visible.summary_of(sent * timed.len() as u64),
            saved_ms: saved.lock().summary_of(sent),
            reader_lag_ms: lag.lock().summary(),
        })
    }
}

/// Returns once the reader follows. If it fails later, what it has not read stays unfinished.
async fn start_reader<P: Peer>(
    peer: Arc<P>,
    reader: usize,
    start: Instant,
    threads: &Handle,
) -> Result<Shared> {
    static SAID: Once = Once::new();
    let (arrivals, (ready, following)) = (Shared::default(), oneshot::channel());
    let its_own = arrivals.clone();
    let got = move |bytes: &[u8]| {
        let now = (reader < TIMED_READERS).then(|| start.elapsed());
        its_own.lock().note(bytes, now);
    };
    let task = threads.spawn(async move {
        let ended = peer.follow(reader, || ready.send(()).unwrap_or(()), got);
        ended.await.inspect_err(|error| {
            SAID.call_once(|| eprintln!("the first reader that failed: {error:#}"));
        })
    });
    if following.await.is_err() {
        task.await?.context("a reader could not start")?;
    }
    Ok(arrivals)
}

fn watch_lag(threads: &Handle) -> Shared {
    let lag = Shared::default();
    let its_own = lag.clone();
    threads.spawn(async move {
        loop {
            let due = Instant::now() + LOOK_EVERY;
            sleep_until(due.into()).await;
            its_own.lock().add_delay(due.elapsed());
        }
    });
    lag
}
