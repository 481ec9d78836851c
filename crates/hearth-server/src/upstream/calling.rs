//! How many of a relay's clients' calls may be upstream at once.
//!
//! The rest wait here, where that costs a node nothing. In a node's own queue they would wait until their
//! replies were stale. Each kind has a line of its own, so a flood of one holds up no other.

use std::time::Duration;

use hearth_core::wire::Problem;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::turns::stopping;

const CHECKS: usize = 256;
const AWAITED_CHECKS: usize = 256;
const QUICK_CALLS: usize = 256;
const CHORES: usize = 32;
/// How long a call waits for its turn, so that its client hears why before it gives up.
const TURN_WAIT: Duration = Duration::from_secs(5);

type Turn<'a> = Result<SemaphorePermit<'a>, Problem>;

/// A relay's lines.
pub(crate) struct Calling {
    checks: Semaphore,
    awaited_checks: Semaphore,
    quick_calls: Semaphore,
    chores: Semaphore,
}

impl Calling {
    pub(super) fn new() -> Self {
        Self {
            checks: Semaphore::new(CHECKS),
            awaited_checks: Semaphore::new(AWAITED_CHECKS),
            quick_calls: Semaphore::new(QUICK_CALLS),
            chores: Semaphore::new(CHORES),
        }
    }

    /// A check of access is never refused, since it would only come back, and have lost its place. From when it
    /// is `awaited`, it also stands in a shorter line.
    pub(crate) async fn check(&self, awaited: impl Future<Output = ()>) -> Turn<'_> {
        let ahead = async {
            awaited.await;
            self.awaited_checks.acquire().await
        };
        let turn = tokio::select! {
            biased;
            turn = self.checks.acquire() => turn,
            turn = ahead => turn,
        };
        turn.map_err(stopping)
    }

    pub(crate) async fn quick_call(&self) -> Turn<'_> {
        turn_in(&self.quick_calls).await
    }

    pub(crate) async fn chore(&self) -> Turn<'_> {
        turn_in(&self.chores).await
    }
}

async fn turn_in(line: &Semaphore) -> Turn<'_> {
    let turn = timeout(TURN_WAIT, line.acquire()).await;
    turn.ok().and_then(Result::ok).ok_or_else(|| {
        hearth_client::count!("reads_waited_too_long");
        Problem::busy(
            "the host has too much to read; try again in a while",
            TURN_WAIT.as_millis() as u32,
        )
    })
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::pin::pin;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_check_keeps_its_place_however_long_the_line_is() {
        let calling = Calling::new();
        let all = calling.checks.acquire_many(CHECKS as u32).await;
        let mut check = pin!(calling.check(pending()));
        assert!(timeout(100 * TURN_WAIT, &mut check).await.is_err());
        drop(all);
        assert!(check.await.is_ok());
    }
}
