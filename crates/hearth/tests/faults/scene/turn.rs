//! Bounds how many clusters run at once, since each has several busy processes.

use std::sync::{Condvar, Mutex};

const CORES_PER_CLUSTER: usize = 4;

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

/// Leave to run one cluster, until it is dropped.
pub(super) struct Turn(());

impl Turn {
    pub(super) fn wait() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let most = (cores / CORES_PER_CLUSTER).max(2);
        let running = RUNNING.lock().unwrap();
        *ENDED.wait_while(running, |count| *count >= most).unwrap() += 1;
        Self(())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap() -= 1;
        ENDED.notify_one();
    }
}
