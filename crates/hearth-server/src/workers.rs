//! Whose work is done next, of all that no live edit waits for.
//!
//! Heartbeats, live edits and frames have threads of their own, and the system runs those first.
//! Handshakes and reads are cut into pieces of a fraction of a millisecond, and are done here, on a few
//! threads of lower priority. So however many come at once, they wait in these lines, and never in one
//! that a live edit passes.
//!
//! Each [`Class`] has threads that only it may use, so that none waits for another's disk. A few more go to the
//! first class that has work waiting. On a node, a piece begins only while its class has [credit](crate::credit).
//! `journal/classes.md` has the designs that lost.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use hearth_credit::Class as Account;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::credit::Credit;

/// A kind of work. The first goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    /// A check of a reader's access, or the opening of a feed downstream.
    Check,
    /// A read for a feed, here or on a server that is behind, or for the body cache.
    Feed,
    /// A call of a relay or of another node.
    Server,
    /// Missing bodies.
    Bodies,
    /// A TLS handshake for which a member may be waiting.
    Handshake,
    /// A client's call, other than for a view.
    Call,
    /// Any other handshake. A member who writes before it is done has to wait for one.
    PatientHandshake,
    /// A view.
    View,
    /// A read of the log for a reader who has fallen out of a feed, or a view for one to jump to.
    Behind,
    /// A read of the few entries that a summary has named.
    Named,
    /// A personal server's question about its own posts or texts, which no reader waits for.
    Chore,
    /// Work for which nobody waits.
    Upkeep,
}

const CLASSES: usize = 12;
/// More would only take turns on the cores that live edits leave.
const CORES_PER_COMMON_THREAD: usize = 4;

/// What a class may have.
struct Share {
    class: Class,
    /// The threads that only it may use. Work that often waits for the disk has several.
    own_threads: usize,
    /// Whether it may use the common threads too. Work that may take long does not.
    uses_common: bool,
    /// What it is charged to. A feed's reads are a part of showing live edits, and an awaited handshake of saving them.
    account: Option<Account>,
}

const SHARES: [Share; CLASSES] = {
    const fn share(
        class: Class,
        own_threads: usize,
        uses_common: bool,
        account: Option<Account>,
    ) -> Share {
        Share {
            class,
            own_threads,
            uses_common,
            account,
        }
    }
    [
        share(Class::Check, 2, false, Some(Account::Checks)),
        share(Class::Feed, 3, false, None),
        share(Class::Server, 3, false, Some(Account::Reads)),
        share(Class::Bodies, 3, false, Some(Account::Reads)),
        share(Class::Handshake, 1, true, None),
        share(Class::Call, 3, false, Some(Account::Reads)),
        share(Class::PatientHandshake, 1, true, Some(Account::Greetings)),
        share(Class::View, 1, true, Some(Account::Views)),
        share(Class::Behind, 3, false, Some(Account::Checks)),
        share(Class::Named, 3, false, Some(Account::Checks)),
        share(Class::Chore, 2, false, Some(Account::Reads)),
        share(Class::Upkeep, 3, false, Some(Account::Upkeep)),
    ]
};

/// Why work was not done.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Undone {
    #[error("its turn did not come in time")]
    Late,
    #[error("the server is stopping")]
    Stopping,
}

/// The order of the work. It has no clock and no thread.
struct Lines<W> {
    waiting: [VecDeque<W>; CLASSES],
    running: [usize; CLASSES],
    common_threads: usize,
}

impl<W> Lines<W> {
    fn new(common_threads: usize) -> Self {
        Self {
            waiting: Default::default(),
            running: [0; CLASSES],
            common_threads,
        }
    }

    /// The next work that has a thread, which then counts as running. A class with no credit
    /// keeps to its own, on which it waits.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    fn begin(&mut self, has_credit: impl Fn(Account) -> bool) -> Option<(Class, W)> {
        let running = SHARES.iter().zip(self.running);
        let in_common = running
            .clone()
            .map(|(it, running)| running.saturating_sub(it.own_threads));
        let has_common = in_common.sum::<usize>() < self.common_threads;
        let mut allowed = running.filter(|(it, running)| {
            let may_borrow = || has_common && it.uses_common && it.account.is_none_or(&has_credit);
            !self.waiting[it.class as usize].is_empty()
                && (*running < it.own_threads || may_borrow())
        });
        let class = allowed.next()?.0.class;
        let work = self.waiting[class as usize].pop_front()?;
        self.running[class as usize] += 1;
        Some((class, work))
    }
}

/// Empty once it has begun, or its asker has taken it back.
type Piece = Arc<Mutex<Option<Box<dyn FnOnce() + Send>>>>;

/// A process's lines. Each connection has a bounded number of pieces in them.
pub(crate) struct Workers {
    lines: Mutex<Lines<Piece>>,
    threads: Handle,
    /// Absent on a relay, which has no replicas to be late.
    pub(crate) credit: Option<Arc<Credit>>,
}

impl Workers {
    /// The work will be done on the blocking threads of this runtime.
    pub(crate) fn new(threads: Handle, credit: Option<Arc<Credit>>) -> Arc<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Arc::new(Self {
            lines: Mutex::new(Lines::new(cores / CORES_PER_COMMON_THREAD)),
            threads,
            credit,
        })
    }

    /// Further lines on these threads, which draw on the same credit.
    pub(crate) fn beside(&self, threads: Handle) -> Arc<Self> {
        Self::new(threads, self.credit.clone())
    }

    /// Does `work` in its turn, if that comes within `patience`. Work that has begun is always finished.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(crate) async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        class: Class,
        patience: Duration,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Undone> {
        struct TakeBack(Piece);
        impl Drop for TakeBack {
            fn drop(&mut self) {
                take(&self.0);
            }
        }

        let (sender, mut done) = oneshot::channel();
        let piece: Piece = Arc::new(Mutex::new(Some(Box::new(|| drop(sender.send(work()))))));
        self.lines.lock().waiting[class as usize].push_back(piece.clone());
        let piece = TakeBack(piece);
        while let Some(first) = self.begin() {
            let this = self.clone();
            self.threads.spawn_blocking(move || this.work_from(first));
        }
        let done = match timeout(patience, &mut done).await {
            Ok(done) => done,
            Err(_) if take(&piece.0).is_some() => return Err(Undone::Late),
            Err(_) => done.await,
        };
        done.map_err(|_| Undone::Stopping)
    }

    fn begin(&self) -> Option<(Class, Piece)> {
        let has_credit = |account| self.credit.as_ref().is_none_or(|it| it.allows(account));
        self.lines.lock().begin(has_credit)
    }

    /// A thread goes straight on to the next piece, so a long line costs no wake-ups.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    fn work_from(&self, first: (Class, Piece)) {
        let mut next = Some(first);
        while let Some((class, piece)) = next {
            // Its asker hears of a panic, and the thread must still be given back.
            let finish = |work| drop(catch_unwind(AssertUnwindSafe(work)));
            match self.credit.as_ref().zip(SHARES[class as usize].account) {
                Some((credit, account)) => {
                    credit.wait_for(account);
                    if let Some(work) = take(&piece) {
                        credit.spend(account, || finish(work));
                    }
                }
                None => take(&piece).into_iter().for_each(finish),
            }
            self.lines.lock().running[class as usize] -= 1;
            next = self.begin();
        }
    }
}

fn take(piece: &Piece) -> Option<Box<dyn FnOnce() + Send>> {
    piece.lock().take()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// What runs, when every class has more waiting than there are threads.
    fn crowded(common_threads: usize) -> Lines<()> {
        let mut lines = Lines::new(common_threads);
        lines.waiting.iter_mut().for_each(|it| it.extend([(); 100]));
        while lines.begin(|_| true).is_some() {}
        lines
    }

    #[test]
    fn every_class_keeps_its_least_share_and_the_first_gets_the_rest() {
        let lines = crowded(4);
        for (place, share) in SHARES.iter().enumerate() {
            let common = if share.class == Class::Handshake {
                4
            } else {
                0
            };
            assert_eq!(share.class as usize, place);
            assert_eq!(lines.running[place], share.own_threads + common);
        }
    }

    #[test]
    fn a_common_thread_goes_to_the_first_class_that_waits_and_has_credit() {
        for (has_credit, next) in [(true, Some(Class::PatientHandshake)), (false, None)] {
            let mut lines = crowded(1);
            lines.waiting[Class::Handshake as usize].clear();
            lines.running[Class::Handshake as usize] -= 1;
            assert_eq!(lines.begin(|_| has_credit).map(|(class, ())| class), next);
        }
    }

    #[tokio::test]
    async fn work_whose_turn_comes_too_late_is_never_done_and_work_that_has_begun_is_awaited() {
        let workers = Workers::new(Handle::current(), None);
        workers.lines.lock().common_threads = 0;
        let ((begin, begun), (release, held)) = (oneshot::channel(), mpsc::channel::<()>());
        let patience = Duration::from_millis(20);
        let first = workers.run(Class::View, Duration::MAX, move || {
            begin.send(()).ok();
            held.recv().is_err()
        });
        let second = async {
            begun.await.unwrap();
            let late = workers.run(Class::View, patience, || unreachable!());
            assert_eq!(late.await, Err(Undone::Late));
            assert_eq!(
                workers.run(Class::Handshake, Duration::MAX, || 7).await,
                Ok(7)
            );
            drop(release);
        };
        assert_eq!(tokio::join!(first, second).0, Ok(true));
    }
}
