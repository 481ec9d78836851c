//! The thread of the write-ahead log, which scrubs that log between its jobs.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use hearth_replica::consensus::Consensus;
use hearth_store::wal::{Job, Wal};

use super::Node;
use super::driver::Input;

/// The scrub reads 1 MiB a second, in steps that hold up no job for long.
const SCRUB_PERIOD: Duration = Duration::from_millis(250);
const SCRUB_BYTES: usize = 256 << 10;

pub(super) fn run(node: &Node, mut wal: Wal, jobs: Receiver<Job>) -> anyhow::Result<()> {
    let mut scrubbed = Instant::now();
    loop {
        match jobs.recv_timeout(SCRUB_PERIOD.saturating_sub(scrubbed.elapsed())) {
            Ok(job) => {
                let started = Instant::now();
                node.tell(Input::Synced(wal.run(job)?));
                crate::metrics::LOG_WRITE.observe(started.elapsed().as_secs_f64());
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
        if scrubbed.elapsed() >= SCRUB_PERIOD {
            if wal.scrub(SCRUB_BYTES)? {
                node.tell(Input::With(Box::new(Consensus::mend_log)));
            }
            scrubbed = Instant::now();
        }
    }
}
