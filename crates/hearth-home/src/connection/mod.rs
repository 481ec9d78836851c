//! The one connection to the host, which all members share.
//!
//! Requests lock the [`Link`] for a moment, and wait on [`SharedLink::until`] for what they asked of it.

pub(crate) mod patience;

use std::time::Duration;

use hearth_core::Device;
use hearth_core::wire::call::Method;
use hearth_core::wire::{Problem, ProblemCode};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use crate::Error;
use crate::link::Link;

/// How long a call waits on a silent line.
const CALL_PATIENCE: Duration = Duration::from_secs(3);

/// The link, with the signals by which tasks wait for each other's changes to it.
pub(crate) struct SharedLink {
    link: Mutex<Link>,
    /// Told whenever the link has handled events.
    pub(crate) changed: Notify,
    /// Told when there is something to write at once.
    pub(crate) unsaved: Notify,
    /// Told whenever verdicts have reached the disk.
    pub(crate) settled: Notify,
    /// Told when a request waits for that.
    pub(crate) settling: Notify,
}

impl SharedLink {
    pub(crate) fn new(link: Link) -> Self {
        Self {
            link: Mutex::new(link),
            changed: Notify::new(),
            unsaved: Notify::new(),
            settled: Notify::new(),
            settling: Notify::new(),
        }
    }

    /// The guard is never held across a wait, nor together with the list of members.
    pub(crate) fn lock(&self) -> MutexGuard<'_, Link> {
        self.link.lock()
    }

    /// The link, unless yet another epoch has begun.
    pub(crate) fn lock_in(&self, epoch: Option<u32>) -> Result<MutexGuard<'_, Link>, Error> {
        let link = Some(self.link.lock()).filter(|link| link.host.epoch == epoch);
        link.ok_or_else(|| Error::Unavailable("the host has started a new epoch".into()))
    }

    /// Looks at the link after each change, until `look` gives something or `deadline` passes.
    pub(crate) async fn until<T>(
        &self,
        deadline: Instant,
        mut look: impl FnMut(&mut Link) -> Option<T>,
    ) -> Option<T> {
        let deadline = patience::capped(deadline);
        loop {
            let changed = self.changed.notified();
            if let Some(found) = look(&mut self.link.lock()) {
                return Some(found);
            }
            timeout_at(deadline, changed).await.ok()?;
        }
    }

    /// Waits for `work` until the line to the host has been [silent](hearth_client::silence) for
    /// `patience`.
    pub(crate) async fn unless_silent<T>(
        &self,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let (since_ms, patience_ms) = (hearth_client::now_ms(), patience.as_millis() as u64);
        let (mut work, mut wait) = (std::pin::pin!(work), patience);
        while !wait.is_zero() {
            if let Ok(done) = timeout(wait, &mut work).await {
                return Some(done);
            }
            let ends_ms = (self.link.lock().connection.peek()).wait_ends_ms(since_ms, patience_ms);
            wait = Duration::from_millis(ends_ms.saturating_sub(hearth_client::now_ms()));
        }
        None
    }

    /// Makes a call to the host, with a member's pass.
    pub(crate) async fn call<M: Method>(
        &self,
        device: &Device,
        input: M,
    ) -> Result<M::Output, Problem> {
        self.call_within(CALL_PATIENCE, device, input).await
    }

    /// The same, for a call that the host may take longer to answer.
    pub(crate) async fn call_within<M: Method>(
        &self,
        patience: Duration,
        device: &Device,
        input: M,
    ) -> Result<M::Output, Problem> {
        let (sender, reply) = oneshot::channel();
        let token = {
            let mut link = self.link.lock();
            if let Some((_, why)) = link.trouble() {
                return Err(ProblemCode::Unavailable.because(why));
            }
            let token = link.client().call(input.into_call(), Some(device));
            link.calls.insert(token, sender);
            token
        };
        let reply = self.unless_silent(patience, reply);
        let reply = match patience::deadline() {
            Some(deadline) => timeout_at(deadline, reply).await.ok().flatten(),
            None => reply.await,
        };
        self.link.lock().calls.remove(&token);
        match reply {
            Some(Ok(reply)) => M::output(reply),
            _ => Err(ProblemCode::Unavailable.because("the host did not answer")),
        }
    }
}
