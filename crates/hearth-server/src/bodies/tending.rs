//! The loops that write the caches' files, and see to late texts and purges.
//!
//! Texts and attachments may be on different disks. Each cache has a loop of its own, so that one disk
//! that hangs stops no write or erasure on the other.
//!
//! Safety: neither applying nor a checkpoint waits for these disks, or the log would stop, and every erasure with it.
//! An erasure that a crash undoes is past the stored [marks](super::ward), so the next start sweeps it again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hearth_store::bodies::BodyCache;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::transit::HELD_BYTES;
use super::{Bodies, TEND_PERIOD};

/// The loops are woken early after this much has been cached, so that a burst goes at the disk's pace.
const WAKE_BYTES: usize = 4 << 20;
/// The scrub reads whole files, and pauses once those come to this much. It rests after each round.
const SCRUB_BYTES: usize = 4 << 20;
const SCRUB_PAUSE: Duration = Duration::from_secs(1);
const SCRUB_REST: Duration = Duration::from_secs(20);
/// How often erasures are synced.
const SECURE_PERIOD: Duration = Duration::from_secs(4);
/// A disk hangs if it takes this long over one shelf's.
const HANG: Duration = Duration::from_secs(20);

/// For the records and for the parts: since when one shelf's erasures are being synced.
#[derive(Default)]
pub(super) struct Secured([Mutex<Option<Instant>>; 2]);

impl Secured {
    /// How many of the two caches are on a disk that hangs.
    pub(super) fn hung(&self) -> usize {
        let hangs = |it: &&Mutex<Option<Instant>>| it.lock().is_some_and(|at| at.elapsed() > HANG);
        self.0.iter().filter(hangs).count()
    }
}

/// Counts what is put on the shelves.
#[derive(Default)]
pub(super) struct Unwritten(AtomicUsize, watch::Sender<()>);

impl Unwritten {
    pub(super) fn note(&self, body: &[u8]) {
        let size_bytes = HELD_BYTES + body.len();
        if self.0.fetch_add(size_bytes, Relaxed) % WAKE_BYTES + size_bytes >= WAKE_BYTES {
            self.wake();
        }
    }

    pub(super) fn wake(&self) {
        self.1.send_replace(());
    }
}

impl Bodies {
    pub(super) fn start_tending(self: &Arc<Self>) {
        self.repeat(|this| {
            (this.wards().iter()).try_for_each(|it| it.remove_void_file())?;
            this.tend(&this.cache)
        });
        self.repeat(Self::sync_shelved);
        self.repeat(|this| {
            this.release_erased();
            Ok(TEND_PERIOD)
        });
        self.repeat(|this| this.tend(&this.parts));
        self.repeat(|this| this.sync_erasures(false));
        self.repeat(|this| this.sync_erasures(true));
        self.repeat(|this| this.erase_purged(false).map(|()| TEND_PERIOD));
        self.repeat(|this| this.erase_purged(true).map(|()| TEND_PERIOD));
        self.repeat(|this| {
            this.cache_latecomers();
            Ok(TEND_PERIOD)
        });
        tokio::spawn(self.clone().keep_scrubbing(|this| &this.cache));
        tokio::spawn(self.clone().keep_scrubbing(|this| &this.parts));
    }

    /// Damage counts as a loss of its shelf's, so a [sweep](super::sweep) then finds what is missing.
    async fn keep_scrubbing(self: Arc<Self>, cache: fn(&Self) -> &BodyCache) {
        let mut rests_until = Instant::now() + SCRUB_REST;
        loop {
            sleep(SCRUB_PAUSE).await;
            let this = self.clone();
            let scrub = move || match Instant::now() < rests_until {
                // A deleted file lasts only as long as this process.
                true => cache(&this).replace_unfit().map(|()| false),
                false => cache(&this).scrub(SCRUB_BYTES),
            };
            match spawn_blocking(scrub).await {
                Ok(Ok(false)) => {}
                Ok(Err(error)) => self.fail(error),
                _ => rests_until = Instant::now() + SCRUB_REST,
            }
        }
    }

    /// Does `work` again after each pause that it gives.
    fn repeat(self: &Arc<Self>, work: fn(&Self) -> io::Result<Duration>) {
        let (this, mut wakes) = (self.clone(), self.unwritten.1.subscribe());
        tokio::spawn(async move {
            loop {
                let worker = this.clone();
                let done = spawn_blocking(move || work(&worker)).await.ok();
                let pause = done.and_then(|it| it.map_err(|error| this.fail(error)).ok());
                if pause != Some(Duration::ZERO) {
                    let pause = pause.unwrap_or(TEND_PERIOD);
                    timeout(pause, wakes.changed()).await.ok();
                }
            }
        });
    }

    /// Syncs the erasures of the records, or else of the parts.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    fn sync_erasures(&self, has_parts: bool) -> io::Result<Duration> {
        let number = usize::from(has_parts);
        for ward in self.wards() {
            *self.secured.0[number].lock() = Some(Instant::now());
            let secured = ward.shelves()[number].secure();
            *self.secured.0[number].lock() = None;
            secured?;
        }
        Ok(SECURE_PERIOD)
    }

    fn tend(&self, cache: &BodyCache) -> io::Result<Duration> {
        let has_more = cache.tend()?;
        for shard in cache.take_damaged() {
            self.in_memory(shard, |it| it.void());
        }
        Ok(TEND_PERIOD * u32::from(!has_more))
    }
}
