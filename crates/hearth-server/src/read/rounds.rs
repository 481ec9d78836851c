//! Merges many askers' questions into few, without ever giving one an answer that is too old.
//!
//! An asker never joins the round that is under way, because its question went out before they
//! came. They join the next, which starts when that one ends.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::node::Ticks;

/// Rounds of one question, whose answer is a `T`, and to which each asker may bring an `I`. Clones share the rounds.
#[derive(Clone)]
pub(crate) struct Rounds<T, I = ()> {
    state: Arc<Mutex<State<T, I>>>,
    /// Where they run, whichever thread asks.
    runtime: Handle,
    /// The period of the [`Ticks`] on which they start, unless each starts as soon as it can.
    period: Option<Duration>,
}

struct State<T, I> {
    /// Whether a task is running rounds. It ends when nobody waits.
    running: bool,
    /// Those who wait for a round that has not started.
    next: Option<watch::Sender<Option<T>>>,
    /// What they have brought.
    brought: Vec<I>,
}

impl<T: Clone + Send + Sync + 'static, I: Clone + Send + 'static> Rounds<T, I> {
    pub(crate) fn new(runtime: Handle) -> Self {
        let state = Arc::new(Mutex::new(State {
            running: false,
            next: None,
            brought: Vec::new(),
        }));
        let period = None;
        Self {
            state,
            runtime,
            period,
        }
    }

    /// Rounds that start only on the [`Ticks`] of `period`.
    pub(crate) fn on_ticks(runtime: Handle, period: Duration) -> Self {
        let period = Some(period);
        Self {
            period,
            ..Self::new(runtime)
        }
    }

    /// The answer to a round that starts after this call, if it gets one. `ask` runs one round,
    /// and says how long to rest before another. All askers must pass the same question.
    pub(crate) async fn join<F>(&self, ask: impl Fn() -> F + Send + 'static) -> Option<T>
    where
        F: Future<Output = (Option<T>, Duration)> + Send + 'static,
    {
        self.join_with(None, move |_| ask()).await
    }

    /// The same, where `ask` is given the items that its round's askers have brought.
    pub(crate) async fn join_with<F>(
        &self,
        item: Option<I>,
        ask: impl Fn(Vec<I>) -> F + Send + 'static,
    ) -> Option<T>
    where
        F: Future<Output = (Option<T>, Duration)> + Send + 'static,
    {
        let (mut answer, was_running) = {
            let mut state = self.state.lock();
            state.brought.extend(item);
            let next = state.next.get_or_insert_with(|| watch::Sender::new(None));
            (
                next.subscribe(),
                std::mem::replace(&mut state.running, true),
            )
        };
        // Not under the lock, which the woken thread needs at once.
        if !was_running {
            self.runtime.spawn(self.clone().run(ask));
        }
        let answer = answer.wait_for(Option::is_some).await.ok()?;
        answer.clone()
    }

    async fn run<F: Future<Output = (Option<T>, Duration)>>(self, ask: impl Fn(Vec<I>) -> F) {
        while let Some((askers, items)) = self.start_round().await {
            let (answer, rest) = ask(items).await;
            askers.send_replace(answer);
            drop(askers);
            if !rest.is_zero() {
                tokio::time::sleep(rest).await;
            }
        }
    }

    async fn start_round(&self) -> Option<(watch::Sender<Option<T>>, Vec<I>)> {
        let is_awaited = self.state.lock().next.is_some();
        if let Some(period) = self.period.filter(|_| is_awaited) {
            Ticks::new(period).wait().await;
        }
        let mut state = self.state.lock();
        state.running = state.next.is_some();
        Some((state.next.take()?, std::mem::take(&mut state.brought)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::SeqCst;

    use tokio::sync::Semaphore;
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn those_who_come_during_a_round_share_the_next_one() {
        let (started, gate) = (Arc::new(AtomicU32::new(0)), Arc::new(Semaphore::new(0)));
        let rounds = Rounds::<u32>::new(Handle::current());
        let ask = || {
            let (rounds, started, gate) = (rounds.clone(), started.clone(), gate.clone());
            let round = move || {
                let (number, gate) = (started.fetch_add(1, SeqCst) + 1, gate.clone());
                async move {
                    gate.acquire().await.unwrap().forget();
                    (Some(number), Duration::ZERO)
                }
            };
            tokio::spawn(async move { rounds.join(round).await })
        };
        let first = ask();
        while started.load(SeqCst) == 0 {
            yield_now().await;
        }
        let later: Vec<_> = (0..10).map(|_| ask()).collect();
        yield_now().await;
        gate.add_permits(2);
        assert_eq!(first.await.unwrap(), Some(1));
        for asker in later {
            assert_eq!(asker.await.unwrap(), Some(2));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn those_who_come_before_a_tick_share_its_round() {
        let rounds = Rounds::on_ticks(Handle::current(), Duration::from_secs(1 << 32));
        let ask = async |after_s| {
            tokio::time::sleep(Duration::from_secs(after_s)).await;
            let count = |items: Vec<()>| async move { (Some(items.len()), Duration::ZERO) };
            rounds.join_with(Some(()), count).await
        };
        assert_eq!(tokio::join!(ask(0), ask(1)), (Some(2), Some(2)));
    }

    #[tokio::test]
    async fn a_round_without_an_answer_ends_the_wait() {
        let rounds = Rounds::<u32>::new(Handle::current());
        assert_eq!(rounds.join(|| async { (None, Duration::ZERO) }).await, None);
    }
}
