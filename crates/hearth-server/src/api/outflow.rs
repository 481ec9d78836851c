//! The memory that a listener gives to calls and their replies, until its clients have taken them.
//!
//! When it runs out, a connection is closed: the one whose bytes, times how long its socket has
//! taken none, are the most. Making replies wait for room would let a few clients who never read
//! stop everyone's. This way a client that reads, even slowly, outlasts any number that do not.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};
use std::time::Instant;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;

/// What all of a listener's connections may hold.
const LIMIT_BYTES: usize = 256 << 20;

#[derive(Default)]
pub(super) struct Outflow(Mutex<Ledger>);

#[derive(Default)]
struct Ledger {
    /// Each connection that holds any bytes, by the address of its tab.
    holders: HashMap<usize, (usize, Arc<Tab>)>,
    bytes: usize,
    evicted: u64,
}

struct Tab {
    outflow: Arc<Outflow>,
    /// Since when the socket has taken nothing, and the task that waits for it.
    blocked: Mutex<Option<(Instant, Waker)>>,
    is_evicted: AtomicBool,
}

/// What one connection's memory is counted under. The default counts nothing.
#[derive(Clone, Default)]
pub struct Account(Option<Arc<Tab>>);

/// Some memory, which is counted until this is dropped.
#[derive(Default)]
pub(crate) struct Charge {
    account: Account,
    bytes: usize,
}

impl Outflow {
    pub(super) fn account(self: &Arc<Self>) -> Account {
        Account(Some(Arc::new(Tab {
            outflow: self.clone(),
            blocked: Mutex::default(),
            is_evicted: AtomicBool::new(false),
        })))
    }

    /// The bytes that are held, and the connections that were closed so far.
    pub(super) fn totals(&self) -> (usize, u64) {
        let ledger = self.0.lock();
        (ledger.bytes, ledger.evicted)
    }
}

impl Ledger {
    fn add(&mut self, tab: &Arc<Tab>, bytes: usize) {
        if tab.is_evicted.load(Relaxed) {
            return;
        }
        let holder = self.holders.entry(Arc::as_ptr(tab).addr());
        holder.or_insert_with(|| (0, tab.clone())).0 += bytes;
        self.bytes += bytes;
        while self.bytes > LIMIT_BYTES {
            self.evict();
        }
    }

    fn remove(&mut self, tab: &Arc<Tab>, bytes: usize) {
        let key = Arc::as_ptr(tab).addr();
        if let Some((held, _)) = self.holders.get_mut(&key) {
            (*held, self.bytes) = (*held - bytes, self.bytes - bytes);
            if *held == 0 {
                self.holders.remove(&key);
            }
        }
    }

    #[expect(clippy::expect_used, reason = "it was just seen")]
    fn evict(&mut self) {
        let now = Instant::now();
        let cost = |(bytes, tab): &(usize, Arc<Tab>)| {
            let since = tab.blocked.lock().as_ref().map_or(now, |it| it.0);
            *bytes as u128 * (1 + (now - since).as_millis())
        };
        let worst = self.holders.iter().max_by_key(|(_, held)| cost(held));
        let worst = *worst.expect("someone holds the bytes").0;
        let (bytes, tab) = self.holders.remove(&worst).expect("just seen");
        (self.bytes, self.evicted) = (self.bytes - bytes, self.evicted + 1);
        tab.is_evicted.store(true, Relaxed);
        if let Some((_, waker)) = tab.blocked.lock().take() {
            waker.wake();
        }
    }
}

impl Account {
    /// Whether the listener is so near to closing connections that what can wait should be refused.
    pub(crate) fn is_short_of_room(&self) -> bool {
        (self.0.as_ref()).is_some_and(|tab| tab.outflow.0.lock().bytes > LIMIT_BYTES / 4 * 3)
    }

    pub(crate) fn charge(&self, bytes: usize) -> Charge {
        let account = Self(self.0.clone().filter(|_| bytes > 0));
        if let Some(tab) = &account.0 {
            tab.outflow.0.lock().add(tab, bytes);
        }
        Charge { account, bytes }
    }

    /// Fails once the connection is to be closed.
    pub(super) fn check(&self) -> io::Result<()> {
        match self
            .0
            .as_ref()
            .is_some_and(|tab| tab.is_evicted.load(Relaxed))
        {
            true => Err(io::Error::other("it left its replies unread")),
            false => Ok(()),
        }
    }

    /// Notes whether a write to the socket went anywhere, and fails it if the connection is to be closed.
    pub(super) fn watch<T>(
        &self,
        write: Poll<io::Result<T>>,
        waker: &Waker,
    ) -> Poll<io::Result<T>> {
        if let Some(tab) = &self.0 {
            let blocked = &mut *tab.blocked.lock();
            let since = blocked.take().map(|(since, _)| since);
            if write.is_pending() {
                *blocked = Some((since.unwrap_or_else(Instant::now), waker.clone()));
            }
        }
        self.check()?;
        write
    }
}

impl Charge {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if let Some(tab) = &self.account.0 {
            tab.outflow.0.lock().remove(tab, self.bytes);
        }
    }
}

/// The same bytes, which keep `guard` until the socket has taken the last of them.
pub(crate) fn guarded(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Guarded<G> {
        bytes: Bytes,
        _guard: G,
    }
    impl<G> AsRef<[u8]> for Guarded<G> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Guarded {
        bytes,
        _guard: guard,
    })
}
