//! One deadline for all that a write asks of the host.
//!
//! A write may look up several things before it is stored, and each wait has a limit of its own. On a silent host
//! those add up, and so do the waits of the writes ahead of it. So the whole write gets one deadline, counted from
//! its arrival, which [`until`](super::SharedLink::until) and every call obey. Past it, the write goes on as
//! it would with no host in reach: it is stored on what is known here, or refused.

use std::time::Duration;

use tokio::time::Instant;

/// It outlasts an election, and leaves a second of the promised five for the disk.
const WRITE_PATIENCE: Duration = Duration::from_secs(4);

tokio::task_local! {
    static DEADLINE: Option<Instant>;
}

/// Runs a write, or other work that holds up a member's writes, under the deadline.
pub(crate) async fn bounded<T>(work: impl Future<Output = T>) -> T {
    let deadline = capped(Instant::now() + WRITE_PATIENCE);
    DEADLINE.scope(Some(deadline), Box::pin(work)).await
}

/// Runs a download that takes as long as its bytes do. It must not hold the member's turn.
pub(crate) async fn unbounded<T>(work: impl Future<Output = T>) -> T {
    DEADLINE.scope(None, work).await
}

/// The deadline of the write that is running, if one is.
pub(super) fn deadline() -> Option<Instant> {
    DEADLINE.try_with(|it| *it).ok().flatten()
}

/// When a wait ends that would otherwise last until `end`.
pub(crate) fn capped(end: Instant) -> Instant {
    deadline().map_or(end, |it| it.min(end))
}

/// Whether a write is running, and may still wait for the host.
pub(crate) fn has_time() -> bool {
    deadline().is_some_and(|it| Instant::now() < it)
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use hearth_core::Profile;

    use super::*;
    use crate::api::{Change, WriteOnce};
    use crate::home::Home;

    #[tokio::test]
    async fn writes_that_arrive_together_share_one_wait_for_a_silent_host() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::unconnected(folder.path()).await;
        let member = home.members.member(None).await.unwrap();
        let write = |group, change| {
            let once = None;
            home.writes.write(
                &member,
                WriteOnce {
                    group,
                    change,
                    once,
                    first: false,
                },
            )
        };
        let name = "Quiet".into();
        let profile = Profile {
            name,
            ..Profile::default()
        };
        let founded = write(None, Change::Found { profile }).await.unwrap();
        let group = founded.edits[0].group.to_string();
        // It now takes itself to be connected, and nothing ever answers.
        home.link.lock().offline = None;
        let change = || Change::SetDoor {
            approval: Some(true),
            joins_per_minute: None,
            saw: None,
        };
        // Alone, each would wait a second in its turn.
        let writes = join_all((0..100).map(|_| write(Some(group.clone()), change())));
        let written = tokio::time::timeout(10 * WRITE_PATIENCE, writes).await;
        assert!(written.unwrap().iter().all(Result::is_ok));
    }
}
