//! Outlasting the moment in which no replica answers, as when one dies.

use std::time::Duration;

use hearth_core::wire::{Problem, ProblemCode};

const PAUSES_MS: [u64; 3] = [50, 150, 400];

/// Repeats a read that a follow depends on, briefly, while it finds nobody to answer.
pub(super) async fn briefly<T, F>(read: impl Fn() -> F) -> Result<T, Problem>
where
    F: Future<Output = Result<T, Problem>>,
{
    for pause_ms in PAUSES_MS {
        match read().await {
            Err(problem) if problem.error == ProblemCode::Unavailable => {}
            answer => return answer,
        }
        tokio::time::sleep(Duration::from_millis(pause_ms)).await;
    }
    read().await
}
