//! Whose read is done next.
//!
//! A read may wait for the disk, so it gets a thread, and that thread gives way to those that
//! edits wait for. Only a few run at once. Feeds, readers who are behind, relays and other clients
//! each have a line of their own, and a client stands in its line once, however much it has asked
//! for. So thousands who load their views at once take turns, and hold up neither writes nor live
//! readers.

use std::sync::Arc;
use std::time::Duration;

use hearth_core::limits;
use hearth_core::wire::{Problem, ProblemCode};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use crate::spare::{Chore, Spare};

/// Reads at once from each line.
const AT_ONCE: usize = 3;
/// One client's calls that may be upstream at once.
const CALLS_UPSTREAM: usize = 16;
/// A read that has waited this long is refused, while its client is still waiting for the reply.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// The same for a client's view. To refuse it and hear it again costs more than to keep it.
const LONGEST_VIEW_WAIT: Duration = Duration::from_secs(45);
/// A view is fresh only for a time after it was asked for, and one without frames is then asked for
/// again. If views that had waited that long were built, none would be of use, and the line would
/// never get shorter. So after this long a client is told to ask again, and keeps its turn.
const OUTDATED: Duration = Duration::from_millis(limits::FRESH_MS / 2);
const ASK_AGAIN: Duration = Duration::from_millis(5);

/// Who a read is for.
#[derive(Clone, Copy)]
pub(crate) enum Line<'a> {
    /// A feed, or the body cache.
    Feeds,
    /// A reader who has fallen out of a feed, here or downstream. It must not hold up that feed, or
    /// wait for the calls that its own lateness causes.
    Behind,
    /// A relay or another node that has. All its readers wait for it, so it does not give way to edits.
    ServerBehind,
    /// A relay or another node, which has made its own clients take turns.
    Relays,
    /// Missing bodies that one of those asks for, or that were fetched. A crowd can lack many, and
    /// no feed or check of access may wait behind them.
    Bodies,
    /// Sweeping and mending the body cache, here or for another node. No reader waits for it.
    Upkeep,
    /// A first view that one of those asks for. A storm brings so many that they must wait with
    /// the clients', or readers' bodies would wait behind them.
    Views,
    /// One client, and what it has under way.
    Client(&'a Share),
}

/// What one client may have under way.
pub(crate) struct Share {
    /// Its one place in the line. A call upstream may take seconds, so it does not hold that.
    place: Semaphore,
    calls: Semaphore,
    /// Only one of its views waits for the budget at a time.
    views: tokio::sync::Mutex<Views>,
}

/// How a client stands in the line for views.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Views {
    /// It has had none. Its first is built however late, since it may have only the one call.
    #[default]
    First,
    Further,
    /// Its turn has come, and has not been used.
    Due,
}

impl Default for Share {
    fn default() -> Self {
        Self {
            place: Semaphore::new(1),
            calls: Semaphore::new(CALLS_UPSTREAM),
            views: Default::default(),
        }
    }
}

impl<'a> Line<'a> {
    /// Waits until there is time to build a view. One that would wait long is refused at once.
    pub(crate) async fn await_view(self, spare: &Spare) -> Result<(), Problem> {
        let wait_for = async |chore, most: Duration| {
            let wait = spare.expected_wait(chore);
            if wait > most / 2 {
                hearth_client::count!("views_refused_on_arrival");
                return Err(too_much(wait));
            }
            spare.wait(chore).await;
            Ok(())
        };
        let Self::Client(share) = self else {
            return patiently(wait_for(Chore::RelayedView, LONGEST_WAIT)).await;
        };
        let asked = Instant::now();
        let wait = async {
            let mut views = share.views.lock().await;
            match *views {
                Views::First => wait_for(Chore::FirstView, LONGEST_VIEW_WAIT).await?,
                Views::Further => wait_for(Chore::View, LONGEST_VIEW_WAIT).await?,
                Views::Due => {}
            }
            if *views != Views::First && asked.elapsed() > OUTDATED {
                hearth_client::count!("views_outdated");
                *views = Views::Due;
                return Err(too_much(ASK_AGAIN));
            }
            *views = Views::Further;
            Ok(())
        };
        within(LONGEST_VIEW_WAIT, wait).await
    }

    /// Waits until the client may have one more call upstream.
    pub(crate) async fn upstream(self) -> Result<Option<SemaphorePermit<'a>>, Problem> {
        patiently(self.share(|it| &it.calls)).await
    }

    async fn share(
        self,
        part: fn(&Share) -> &Semaphore,
    ) -> Result<Option<SemaphorePermit<'a>>, Problem> {
        let Self::Client(share) = self else {
            return Ok(None);
        };
        part(share).acquire().await.map(Some).map_err(stopping)
    }
}

/// A node's lines. Clones share them.
#[derive(Clone)]
pub(crate) struct Turns {
    lines: [Arc<Semaphore>; 7],
    threads: Handle,
    urgent_threads: Handle,
}

impl Turns {
    /// Reads will run on the blocking threads of this runtime, and urgent ones on the current one's.
    pub(crate) fn new(threads: Handle) -> Self {
        let lines = std::array::from_fn(|_| Arc::new(Semaphore::new(AT_ONCE)));
        Self {
            lines,
            threads,
            urgent_threads: Handle::current(),
        }
    }

    /// Does `work` when its turn comes.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        line: Line<'_>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let (places, threads) = match line {
            Line::Feeds => (&self.lines[0], &self.threads),
            Line::Relays => (&self.lines[1], &self.threads),
            Line::Views | Line::Client(_) => (&self.lines[2], &self.threads),
            Line::Bodies => (&self.lines[5], &self.threads),
            Line::Upkeep => (&self.lines[6], &self.threads),
            Line::Behind => (&self.lines[3], &self.threads),
            Line::ServerBehind => (&self.lines[4], &self.urgent_threads),
        };
        let wait = async {
            let share = line.share(|it| &it.place).await?;
            let turn = places.clone().acquire_owned().await.map_err(stopping)?;
            Ok((share, turn))
        };
        let (_share, turn) = patiently(wait).await?;
        let done = threads.spawn_blocking(move || {
            let _turn = turn;
            work()
        });
        done.await.map_err(stopping)
    }
}

pub(crate) fn stopping(_: impl std::error::Error) -> Problem {
    ProblemCode::Unavailable.because("this server is stopping; try another")
}

pub(crate) async fn patiently<T>(
    wait: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    within(LONGEST_WAIT, wait).await
}

async fn within<T>(
    most: Duration,
    wait: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    let busy = |_| {
        hearth_client::count!("reads_waited_too_long");
        too_much(LONGEST_WAIT / 2)
    };
    timeout(most, wait).await.map_err(busy)?
}

/// Refuses a read, and says to ask again after `wait`.
fn too_much(wait: Duration) -> Problem {
    let retry_ms = wait.min(LONGEST_WAIT).as_millis() as u32;
    Problem::busy(
        "this server has too much to read; try again in a while",
        retry_ms,
    )
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::future::join_all;
    use parking_lot::Mutex;
    use tokio::time::sleep;

    use super::*;
    use crate::spare::Stage;

    /// Fills the clients' line with reads that end when the sender is dropped.
    async fn jam(turns: &Turns) -> mpsc::Sender<()> {
        let (release, held) = mpsc::channel();
        let held = Arc::new(Mutex::new(held));
        for _ in 0..AT_ONCE {
            let (turns, held) = (turns.clone(), held.clone());
            let wait = move || held.lock().recv().ok();
            tokio::spawn(async move { turns.run(Line::Client(&Share::default()), wait).await });
        }
        while turns.lines[2].available_permits() > 0 {
            tokio::task::yield_now().await;
        }
        release
    }

    #[tokio::test]
    async fn a_client_that_asks_for_much_stands_in_line_once() {
        let (turns, greedy) = (Turns::new(Handle::current()), Share::default());
        let release = jam(&turns).await;
        let mut many = Box::pin(join_all(
            (0..100).map(|_| turns.run(Line::Client(&greedy), || ())),
        ));
        assert!(futures_util::poll!(&mut many).is_pending());
        drop(release);
        // The hundred are not polled, so whatever turns they were given stay taken.
        let modest = turns.run(Line::Client(&Share::default()), || 7).await;
        assert_eq!(modest, Ok(7));
        assert!(many.await.iter().all(Result::is_ok));
    }

    #[tokio::test(start_paused = true)]
    async fn a_clients_reads_do_not_wait_for_its_calls_upstream() {
        let (turns, share) = (Turns::new(Handle::current()), Share::default());
        let _under_way = Line::Client(&share).upstream().await.unwrap();
        assert_eq!(turns.run(Line::Client(&share), || 7).await, Ok(7));
    }

    /// Asks as a client without frames does, until a view comes fresh. Returns how many were built.
    async fn views_until_fresh(share: &Share, spare: &Spare) -> usize {
        let mut built = 0;
        while built < 3 {
            let asked = Instant::now();
            match Line::Client(share).await_view(spare).await {
                Ok(()) if asked.elapsed() < Duration::from_millis(limits::FRESH_MS) => break,
                Ok(()) => built += 1,
                Err(busy) => sleep(Duration::from_millis(busy.retry_ms.unwrap().into())).await,
            }
        }
        built + 1
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_line_builds_no_further_view_that_is_stale_when_it_comes() {
        let spare = Spare::start();
        // Live work is very late, so there is time for about 33 views a second.
        let late = spare.clone();
        tokio::spawn(async move {
            loop {
                late.note(Stage::Replicating, Duration::from_secs(5));
                sleep(Duration::from_millis(10)).await;
            }
        });
        // The budget starts higher on a machine with more cores, and must have fallen first.
        spare.charge(Chore::Backlog, 1);
        sleep(Duration::from_secs(30)).await;
        let crowd = (0..500).map(|_| async {
            let (share, mut further) = (Share::default(), 0);
            Line::Client(&share).await_view(&spare).await.unwrap();
            for _ in 0..3 {
                further += views_until_fresh(&share, &spare).await;
            }
            further
        });
        assert_eq!(join_all(crowd).await.iter().sum::<usize>(), 500 * 3);
    }

    #[tokio::test]
    async fn feeds_and_relays_do_not_wait_for_clients() {
        let turns = Turns::new(Handle::current());
        let _release = jam(&turns).await;
        for line in [Line::Feeds, Line::Behind, Line::ServerBehind, Line::Relays] {
            assert_eq!(turns.run(line, || 7).await, Ok(7));
        }
    }
}
