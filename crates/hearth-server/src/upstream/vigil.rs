//! What is known against an upstream, and so what leaves it.
//!
//! Only the nodes decide that a leader has failed, and lateness that the others share moves nothing. A relay acts for
//! thousands at once, so work that it moves from a busy node only makes the next one late.
//!
//! | The upstream | Means | Reads | Writers |
//! |---|---|---|---|
//! | Is *gone* | Another node has taken a lead from it, or it accepts no connection, and it has said nothing since | Leave | Leave |
//! | Is *cut off* | It says that it knows of no leader | Leave for a replica that answers | Leave |
//! | Is *suspect* | It is silent on all its links, or says that it is slower than the other nodes | Leave for a replica that answers | Stay, if it is overseen |
//! | Is *busy* | One of its links has lately been silent for a while | Stay | Stay |
//!
//! A node is *overseen* while it leads a shard whose other replicas would tell this server that they have replaced it.
//! Nothing would ever say so of another, so its writers leave it as its readers do.

use std::time::Duration;

use hearth_client::{count, now_ms};
use hearth_core::GroupId;
use hearth_core::backoff::{Backoff, RetryBudget};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::Lane;
use super::excuses::Excuses;
use super::trials::Trials;

/// How long an upstream may be silent while something waits on it. Each false alarm doubles that.
const SUSPICION: Backoff = Backoff::new(300, 2_400);
/// It must be on time for this long to take back one doubling.
const CALM_MS: u64 = 10_000;
/// For how long an upstream's last word shows how it stands.
const RECENT: Duration = Duration::from_secs(3);
/// How long its word that it is slow stands.
const SLOW: Duration = Duration::from_secs(6);
/// How long any other fault is held against it. After that it is tried again, since it may be back.
const FAULT_LASTS: Duration = Duration::from_secs(10);
/// How often a link is looked at, and an upstream on which something waits is pinged.
pub(super) const BEAT: Duration = Duration::from_millis(100);
/// One that is silent for this long is not answering.
const QUIET: Duration = BEAT.saturating_mul(2);

/// What is known of one upstream's health.
pub(super) struct Vigil {
    budget: Mutex<RetryBudget>,
    signs: Mutex<Signs>,
    /// When it last failed, or answered that it could not confirm its state.
    pub(super) faulted: Mutex<Option<Instant>>,
    pub(super) excuses: Mutex<Excuses>,
    /// When bytes last came of a message that had been arriving for many seconds.
    pub(super) crawled: Mutex<Option<Instant>>,
    /// When it last said that the whole host is late.
    pub(super) said_late: Mutex<Option<Instant>>,
    pub(super) trials: Mutex<Trials>,
    /// Rings when it may have come to be avoided.
    alarm: Notify,
}

struct Signs {
    /// When bytes last came on any of its links.
    heard: Instant,
    /// For how long it has left a ping or a dial unanswered since, and when that was noted.
    silence: Option<(Duration, Instant)>,
    /// When it was deposed or accepted no connection, if that was since.
    given_up: Option<Instant>,
    said_slow: Option<Instant>,
    /// When its link for live edits was last found to have been silent for seconds.
    stuck: Option<Instant>,
    is_overseen: bool,
    /// The link that keeps watch for all, and when it last said so.
    watcher: Option<(Lane, Instant)>,
}

fn is_within(at: Option<Instant>, span: Duration) -> bool {
    at.is_some_and(|at| at.elapsed() < span)
}

impl Default for Vigil {
    fn default() -> Self {
        Self {
            budget: Mutex::new(RetryBudget::new(CALM_MS)),
            signs: Mutex::new(Signs {
                heard: Instant::now(),
                silence: None,
                given_up: None,
                said_slow: None,
                stuck: None,
                is_overseen: false,
                watcher: None,
            }),
            faulted: Mutex::new(None),
            excuses: Mutex::default(),
            crawled: Mutex::new(None),
            said_late: Mutex::new(None),
            trials: Mutex::new(Trials::new()),
            alarm: Notify::new(),
        }
    }
}

impl Vigil {
    pub(super) fn patience(&self) -> Duration {
        Duration::from_millis(SUSPICION.ms(self.budget.lock().doublings()))
    }

    pub(super) fn heard(&self) -> Instant {
        self.signs.lock().heard
    }

    /// One of its links has brought something. That ends a silence, and whatever rested on one.
    pub(super) fn hear(&self) {
        let signs = &mut *self.signs.lock();
        (signs.heard, signs.silence, signs.given_up) = (Instant::now(), None, None);
    }

    /// Asked at each beat by each link on which something waits. The one that keeps watch has that for as long as it
    /// `is_sound`, and so is answered in time. Then all are pinged, and one dead link is not taken for a silent upstream.
    /// The link for live edits is always watched, since writers leave it for its own silence.
    pub(super) fn is_watched_by_another(&self, lane: Lane, is_sound: bool) -> bool {
        let watcher = &mut self.signs.lock().watcher;
        let is_another = |(its, at): (Lane, Instant)| its != lane && at.elapsed() < BEAT * 3 / 2;
        if lane != Lane::Live && watcher.is_some_and(is_another) {
            return true;
        }
        if is_sound && lane != Lane::Bulk {
            *watcher = Some((lane, Instant::now()));
        }
        false
    }

    /// A ping was answered after a silence of this length.
    pub(super) fn heard_after(&self, silence: Duration) {
        match silence >= self.patience() {
            true => self.budget.lock().spend(now_ms()),
            false => (self.budget.lock()).answered(now_ms(), silence <= BEAT),
        }
    }

    /// A ping or a dial has been unanswered for so long. That counts only for as long as no other link was heard.
    pub(super) fn note_silence(&self, unanswered: Duration) {
        let (before, patience) = (self.silence(), self.patience());
        let signs = &mut *self.signs.lock();
        let silence = unanswered.min(signs.heard.elapsed()).max(before);
        signs.silence = Some((silence, Instant::now()));
        if silence >= patience || signs.given_up.is_some() {
            count!("upstream_silences", (before < patience).into());
            self.alarm.notify_waiters();
        }
    }

    /// Another node has taken a lead from it, or it has accepted no connection.
    pub(super) fn give_up(&self) {
        self.signs.lock().given_up = Some(Instant::now());
        self.alarm.notify_waiters();
    }

    pub(super) fn note_slow(&self) {
        self.signs.lock().said_slow = Some(Instant::now());
        self.alarm.notify_waiters();
    }

    pub(super) fn note_stuck(&self) {
        self.signs.lock().stuck = Some(Instant::now());
    }

    pub(super) fn set_overseen(&self, is_overseen: bool) {
        self.signs.lock().is_overseen = is_overseen;
    }

    pub(super) fn fault(&self) {
        *self.faulted.lock() = Some(Instant::now());
    }

    /// It said that it cannot serve this group, or any.
    pub(super) fn excuse(&self, group: Option<GroupId>) {
        self.fault();
        self.excuses.lock().note(group);
        if group.is_none() {
            self.alarm.notify_waiters();
        }
    }

    pub(super) fn has_lately_failed(&self) -> bool {
        is_within(*self.faulted.lock(), FAULT_LASTS)
    }

    fn silence(&self) -> Duration {
        let noted = (self.signs.lock().silence).filter(|it| it.1.elapsed() < FAULT_LASTS);
        noted.map_or(Duration::ZERO, |it| it.0)
    }

    /// A node that hands a lead over goes on talking, and so is never gone.
    pub(super) fn is_gone(&self) -> bool {
        let signs = self.signs.lock();
        is_within(signs.given_up, FAULT_LASTS) && signs.heard.elapsed() >= QUIET
    }

    /// Whether it is gone, cut off or suspect.
    pub(super) fn is_avoided(&self) -> bool {
        let said_slow = self.signs.lock().said_slow;
        let is_cut_off = self.excuses.lock().is_cut_off();
        is_cut_off
            || is_within(said_slow, SLOW)
            || self.is_gone()
            || self.silence() >= self.patience()
    }

    /// Whether its writers should leave it, for an upstream that answers.
    pub(super) fn is_left(&self) -> bool {
        let Signs {
            stuck, is_overseen, ..
        } = *self.signs.lock();
        self.is_gone() || is_within(stuck, QUIET) || !is_overseen && self.is_avoided()
    }

    /// Whether work would fare better here than at one that is avoided.
    pub(super) fn answers(&self) -> bool {
        self.silence() < QUIET && !self.is_avoided()
    }

    pub(super) fn is_busy(&self) -> bool {
        self.budget.lock().doublings() > 0
    }

    /// Whether it is heard, and is not avoided.
    pub(super) fn is_sound(&self) -> bool {
        self.heard().elapsed() < RECENT && !self.is_avoided()
    }

    pub(super) fn says_late(&self) -> bool {
        is_within(*self.said_late.lock(), RECENT)
    }

    /// Waits for a beat, or until there is news against it.
    pub(super) async fn next_beat(&self) {
        timeout(BEAT, self.alarm.notified()).await.ok();
    }

    /// Waits until it is avoided while one of `others` answers. One that is gone is left for any that is not.
    pub(super) async fn outdone_by(&self, others: &[&Self]) {
        let is_better = |other: &&Self| other.answers() || self.is_gone() && !other.is_gone();
        loop {
            let alarm = self.alarm.notified();
            match self.is_avoided() {
                true if others.iter().any(is_better) => return count!("upstream_reads_moved"),
                true => self.next_beat().await,
                false => alarm.await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Leaves a ping of each unanswered for so many beats.
    async fn keep_silent(vigils: &[&Vigil], beats: u32) {
        sleep(beats * BEAT).await;
        vigils.iter().for_each(|it| it.note_silence(beats * BEAT));
    }

    async fn is_outdone(vigil: &Vigil, other: &Vigil) -> bool {
        timeout(BEAT / 2, vigil.outdone_by(&[other])).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_silence_that_the_other_shares_moves_no_read_though_that_has_more_patience_left() {
        let (first, second) = (Vigil::default(), Vigil::default());
        second.heard_after(second.patience());
        keep_silent(&[&first, &second], 3).await;
        assert!(first.is_avoided() && !second.is_avoided());
        assert!(!is_outdone(&first, &second).await);
        second.hear();
        assert!(is_outdone(&first, &second).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_stays_with_a_sound_upstream_and_one_that_waits_moves_once_the_other_is_back() {
        let (first, second) = (Vigil::default(), Vigil::default());
        assert!(!is_outdone(&first, &second).await);
        keep_silent(&[&first, &second], 3).await;
        let others = [&second];
        let mut waiting = std::pin::pin!(first.outdone_by(&others));
        assert!(timeout(BEAT / 2, &mut waiting).await.is_err());
        second.hear();
        assert!(timeout(2 * BEAT, waiting).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn one_silent_link_is_nothing_against_an_upstream_that_is_heard_on_another() {
        let vigil = Vigil::default();
        for beats in 1..30 {
            vigil.hear();
            sleep(BEAT).await;
            vigil.note_silence(beats * BEAT);
            assert!(vigil.answers() && !vigil.is_left());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn writers_leave_a_silent_leader_once_it_is_deposed_and_one_that_leads_nothing_at_once() {
        let (leader, follower) = (Vigil::default(), Vigil::default());
        leader.set_overseen(true);
        keep_silent(&[&leader, &follower], 25).await;
        assert!(leader.is_avoided() && !leader.is_left() && follower.is_left());
        leader.give_up();
        assert!(leader.is_left());
        leader.hear();
        assert!(leader.answers() && !leader.is_left());
    }

    #[tokio::test(start_paused = true)]
    async fn a_deposed_leader_is_left_however_patient_a_storm_has_made_this_server() {
        let (leader, other) = (Vigil::default(), Vigil::default());
        leader.set_overseen(true);
        leader.heard_after(leader.patience());
        // So far it may have handed the lead over.
        leader.give_up();
        assert!(!leader.is_left());
        keep_silent(&[&leader, &other], 2).await;
        assert!(leader.is_left() && is_outdone(&leader, &other).await);
    }

    #[tokio::test(start_paused = true)]
    async fn reads_leave_an_upstream_that_says_that_it_is_cut_off_unless_all_do() {
        let (first, second) = (Vigil::default(), Vigil::default());
        first.excuse(None);
        assert!(is_outdone(&first, &second).await);
        second.excuse(None);
        assert!(!is_outdone(&first, &second).await);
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
