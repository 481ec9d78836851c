//! Asking the host which of a member's posts are retracted, so that their records here are erased.
//! Only a list that the host has signed is believed.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hearth_client::View;
use hearth_core::wire::ProblemCode;
use hearth_core::{Did, GroupId, PostUri};
use tokio::time::Instant;

use crate::Error;
use crate::home::Home;
use crate::link::{Link, Note};
use crate::store::sweeps::{self, Swept};
use crate::views::CONFIRM_PATIENCE;

const SWEEPS_AT_ONCE: usize = 4;
/// The pause after each round. It doubles while rounds fail.
const PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// How often the records are swept of a group that has no view to tell of retractions.
const UNSEEN_PERIOD: Duration = Duration::from_secs(600);

impl Home {
    /// Runs the sweeps that are due, for ever.
    pub(crate) async fn keep_sweeping(self: Arc<Self>) {
        let (mut pause, mut review) = (PAUSE, Instant::now() + UNSEEN_PERIOD);
        loop {
            let take = |link: &mut Link| {
                link.sweeps.running = link.trouble().is_none() && !link.sweeps.due.is_empty();
                (link.sweeps.running).then(|| std::mem::take(&mut link.sweeps.due))
            };
            let due = self.until(review, take).await.unwrap_or_default();
            let sweeps = stream::iter(due).map(async |(group, did)| {
                let failure = self.sweep(group, did).await.err()?;
                tracing::debug!("the records in {group} are swept later: {failure}");
                Some((group, did))
            });
            let failed: Vec<_> = sweeps.buffer_unordered(SWEEPS_AT_ONCE).collect().await;
            pause = match failed.iter().any(Option::is_some) {
                true => LONGEST_PAUSE.min(pause * 2),
                false => PAUSE,
            };
            {
                let mut link = self.link.lock();
                link.sweeps.running = false;
                link.sweeps.due.extend(failed.into_iter().flatten());
                if review <= Instant::now() {
                    review = Instant::now() + UNSEEN_PERIOD;
                    for group in link.group_ids() {
                        link.doubt_all_records(group);
                    }
                }
            }
            self.changed.notify_waiters();
            tokio::time::sleep(pause).await;
        }
    }

    /// Waits a moment for the sweeps that are due, if the host is in reach.
    pub(super) async fn await_sweeps(&self) {
        let idle = |link: &mut Link| {
            let idle = link.sweeps.due.is_empty() && !link.sweeps.running;
            (idle || link.trouble().is_some()).then_some(())
        };
        self.until(Instant::now() + CONFIRM_PATIENCE, idle).await;
    }

    async fn sweep(&self, group: GroupId, owner: Did) -> Result<(), Error> {
        // A verdict that is not yet on disk may be that of the oldest post.
        self.save(false).await?;
        let oldest = (self.db).read(move |db| sweeps::oldest_post(db, group, &owner));
        let Some(oldest) = oldest.await? else {
            return Ok(());
        };
        let mut through = {
            let mut link = self.link.lock();
            if link.is_swept(group, &owner, oldest) {
                return Ok(());
            }
            link.client().view(group).and_then(View::place)
        };
        let member = self.member(Some(owner.as_str())).await?;
        let after = oldest.saturating_sub(1);
        let mut cursor = Some(after);
        while let Some(from) = cursor {
            let list = match self.own_posts(&member, group, from).await {
                Ok(list) => list,
                Err(problem) if problem.error == ProblemCode::NotFound => return Ok(()),
                Err(problem) => return Err(Error::Unavailable(problem.message)),
            };
            through.take_if(|place| place.epoch != list.epoch);
            cursor = list.more.then_some(list.last);
            let mut link = self.link.lock();
            for post in list.posts.iter().filter(|it| it.retracted).map(|it| it.id) {
                link.note(Note::Retracted(group, PostUri { owner, post }));
            }
        }
        if let Some(through) = through {
            (self.link.lock()).note_sweep(group, owner, Swept { after, through });
        }
        self.save(false).await
    }
}
