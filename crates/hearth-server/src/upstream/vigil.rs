//! Noticing within a third of a second that an upstream has gone silent.
//!
//! An upstream that is suspect is *shunned*. Whatever waits on it goes to another, if there is one
//! that is not shunned too, and its links stay open in case it was only slow. If it was, it is given
//! twice as long next time. That patience is for a busy server, and not for a machine that [is gone](super::Upstream::keep_knocking).

use std::time::Duration;

use hearth_client::{count, now_ms};
use hearth_core::GroupId;
use hearth_core::backoff::{Backoff, RetryBudget};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::excuses::Excuses;
use super::trials::Trials;

/// How long an upstream may be silent while something waits on it.
const SUSPICION: Backoff = Backoff::new(300, 2_400);
/// It must be on time for this long to take back one doubling.
const CALM_MS: u64 = 10_000;
/// For how long an upstream's last word shows how it stands.
const RECENT: Duration = Duration::from_secs(3);
/// How often a link on which something waits is pinged and looked at.
pub(super) const BEAT: Duration = Duration::from_millis(100);

/// What is known of one upstream's health.
pub(super) struct Vigil {
    budget: Mutex<RetryBudget>,
    /// When it last failed, or answered that it could not confirm its state.
    pub(super) faulted: Mutex<Option<Instant>>,
    pub(super) excuses: Mutex<Excuses>,
    /// When bytes last came on any of its links.
    pub(super) heard: Mutex<Instant>,
    /// When bytes last came of a message that had been arriving for many seconds.
    pub(super) crawled: Mutex<Option<Instant>>,
    /// When it last said that the whole host is late.
    pub(super) said_late: Mutex<Option<Instant>>,
    pub(super) trials: Mutex<Trials>,
    shunned_until: Mutex<Instant>,
    alarm: Notify,
}

impl Default for Vigil {
    fn default() -> Self {
        Self {
            budget: Mutex::new(RetryBudget::new(CALM_MS)),
            faulted: Mutex::new(None),
            excuses: Mutex::default(),
            heard: Mutex::new(Instant::now()),
            crawled: Mutex::new(None),
            said_late: Mutex::new(None),
            trials: Mutex::new(Trials::new()),
            shunned_until: Mutex::new(Instant::now()),
            alarm: Notify::new(),
        }
    }
}

impl Vigil {
    pub(super) fn patience(&self) -> Duration {
        Duration::from_millis(SUSPICION.ms(self.budget.lock().doublings()))
    }

    /// It was heard from after a silence of this length.
    pub(super) fn heard_after(&self, silence: Duration) {
        match silence >= self.patience() {
            true => self.budget.lock().spend(now_ms()),
            false => (self.budget.lock()).answered(now_ms(), silence <= BEAT),
        }
    }

    pub(super) fn shun(&self, span: Duration) {
        count!("upstreams_shunned", (!self.is_shunned()).into());
        let now = Instant::now();
        *self.faulted.lock() = Some(now);
        let mut until = self.shunned_until.lock();
        *until = (now + span).max(*until);
        self.alarm.notify_waiters();
    }

    /// It said that it cannot serve this group, or any.
    pub(super) fn excuse(&self, group: Option<GroupId>) {
        *self.faulted.lock() = Some(Instant::now());
        self.excuses.lock().note(group);
    }

    pub(super) fn is_shunned(&self) -> bool {
        Instant::now() < *self.shunned_until.lock()
    }

    /// Whether it answers, and is neither slow nor cut off.
    pub(super) fn is_sound(&self) -> bool {
        self.heard.lock().elapsed() < RECENT
            && !self.is_shunned()
            && !self.excuses.lock().is_cut_off()
    }

    pub(super) fn says_late(&self) -> bool {
        (self.said_late.lock()).is_some_and(|at| at.elapsed() < RECENT)
    }

    /// Waits until it is shunned while one of `others` is not.
    pub(super) async fn outdone_by(&self, others: &[&Self]) {
        loop {
            let alarm = self.alarm.notified();
            match self.is_shunned() {
                true if others.iter().any(|other| !other.is_shunned()) => return,
                true => sleep(BEAT).await,
                false => alarm.await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_silent_upstream_is_left_only_for_one_that_is_not_silent_too() {
        let (first, second) = (Vigil::default(), Vigil::default());
        let others = [&second];
        let left = || timeout(5 * BEAT, first.outdone_by(&others));
        assert!(left().await.is_err());
        first.shun(100 * BEAT);
        second.shun(7 * BEAT);
        assert!(left().await.is_err());
        assert!(left().await.is_ok());
    }

    #[test]
    fn a_false_alarm_doubles_the_patience() {
        let vigil = Vigil::default();
        let first = vigil.patience();
        vigil.heard_after(first / 2);
        assert_eq!(vigil.patience(), first);
        vigil.heard_after(first);
        assert_eq!(vigil.patience(), 2 * first);
    }
}
