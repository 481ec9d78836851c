//! Outlasting the moment in which no replica answers, as when one dies.

use std::time::Duration;

use hearth_core::backoff::Backoff;
use hearth_core::wire::Problem;

const PAUSE: Backoff = Backoff::new(100, 400);
const RETRIES: u32 = 3;

/// Repeats a read that a follow depends on, briefly, while it finds nobody to answer.
pub(super) async fn briefly<T, F>(read: impl Fn() -> F) -> Result<T, Problem>
where
    F: Future<Output = Result<T, Problem>>,
{
    for failures in 0..RETRIES {
        match read().await {
            Err(problem) if problem.is_outage() => {}
            answer => return answer,
        }
        tokio::time::sleep(Duration::from_millis(PAUSE.ms(failures))).await;
    }
    read().await
}
