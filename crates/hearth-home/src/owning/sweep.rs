//! Asking the host which of a member's posts are retracted, so that their records here are erased.
//! Only a list that the host has signed is believed.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hearth_client::home::{SWEEP_PAUSE, SWEEPS_AT_ONCE, Sweep, next_sweep_pause};
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::{GetOwnPosts, PostList};
use hearth_core::{Did, EditId, GroupId, PostUri, limits};
use tokio::time::{Instant, timeout_at};

use super::Owning;
use crate::Error;
use crate::link::{Link, Note};
use crate::store::{offers, sweeps};
use crate::views::CONFIRM_PATIENCE;

/// How often the records are swept of a group that has no view to tell of retractions.
const UNSEEN_PERIOD: Duration = Duration::from_secs(600);

impl Owning {
    /// Runs the sweeps that are due, for ever.
    pub(crate) async fn keep_sweeping(self: Arc<Self>) {
        let (mut pause, mut review) = (SWEEP_PAUSE, Instant::now() + UNSEEN_PERIOD);
        self.doubt_failed_posts().await;
        loop {
            let take = |link: &mut Link| {
                link.sweeps.running = link.trouble().is_none() && !link.sweeps.due.is_empty();
                (link.sweeps.running).then(|| std::mem::take(&mut link.sweeps.due))
            };
            let due = self.link.until(review, take).await.unwrap_or_default();
            let sweeps = stream::iter(due).map(async |(group, did)| {
                let failure = self.sweep(group, did).await.err()?;
                tracing::debug!("the records in {group} are swept later: {failure}");
                Some((group, did))
            });
            let failed: Vec<_> = sweeps.buffer_unordered(SWEEPS_AT_ONCE).collect().await;
            pause = next_sweep_pause(pause, failed.iter().any(Option::is_some));
            let is_review = review <= Instant::now();
            if is_review {
                self.doubt_failed_posts().await;
            }
            {
                let mut link = self.link.lock();
                link.sweeps.running = false;
                link.sweeps.due.extend(failed.into_iter().flatten());
                if is_review {
                    review = Instant::now() + UNSEEN_PERIOD;
                    for group in link.group_ids() {
                        link.doubt_all_records(group);
                    }
                }
            }
            self.link.changed.notify_waiters();
            tokio::time::sleep(pause).await;
        }
    }

    /// No view tells of a rejected post's retraction, which another device may have made.
    async fn doubt_failed_posts(&self) {
        match self.db.read(sweeps::with_failed_posts).await {
            Ok(pairs) => self.link.lock().sweeps.due.extend(pairs),
            Err(error) => tracing::error!("{error}"),
        }
    }

    /// Waits a moment for the sweeps that are due, if the host is in reach.
    pub(super) async fn await_sweeps(&self) {
        let idle = |link: &mut Link| {
            let idle = link.sweeps.due.is_empty() && !link.sweeps.running;
            (idle || link.trouble().is_some()).then_some(())
        };
        self.link
            .until(Instant::now() + CONFIRM_PATIENCE, idle)
            .await;
    }

    /// Sweeps a member's groups that have no view to tell of retractions, as far as can be done in a
    /// moment, so that what they are about to list or export holds no retracted text.
    pub(crate) async fn sweep_unseen(&self, owner: Did) {
        let failed = self
            .db
            .read(sweeps::with_failed_posts)
            .await
            .unwrap_or_default();
        let unseen = {
            let mut link = self.link.lock();
            let groups = link.memberships(&owner).into_iter().map(|it| it.group);
            let is_online = link.trouble().is_none();
            let is_unseen = |&it: &GroupId| {
                link.view_for(it, &owner).is_none() || failed.contains(&(it, owner))
            };
            Vec::from_iter(groups.filter(|_| is_online).filter(is_unseen))
        };
        let sweep = async |group| {
            // An earlier one has missed what was retracted since in the part that it covered.
            self.note_progress(group, &owner, None);
            _ = self.sweep(group, owner).await;
        };
        let sweeps = stream::iter(unseen).for_each_concurrent(SWEEPS_AT_ONCE, sweep);
        let told = |link: &mut Link| {
            let groups = link.memberships(&owner);
            let is_told = !groups.iter().any(|it| link.client().has_untold(it.group));
            (is_told || link.trouble().is_some()).then_some(())
        };
        let deadline = Instant::now() + CONFIRM_PATIENCE;
        timeout_at(deadline, sweeps).await.ok();
        self.link.until(deadline, told).await;
    }

    /// Asks for a list of a member's posts, and notes those that are retracted. There is none if the
    /// group does not know the member, or their key is revoked.
    async fn hear_list(&self, owner: Did, request: GetOwnPosts) -> Result<Option<PostList>, Error> {
        let (member, group) = (
            self.members.member(Some(owner.as_str())).await?,
            request.group,
        );
        let list = match self.views.own_posts(&member, request).await {
            Ok(list) => list,
            Err(problem) if problem.error == ProblemCode::NotFound => return Ok(None),
            Err(problem) => return Err(Error::Unavailable(problem.message)),
        };
        let mut link = self.link.lock();
        for post in list.posts.iter().filter(|it| it.retracted).map(|it| it.id) {
            link.note(Note::Retracted(group, PostUri { owner, post }));
        }
        Ok(Some(list))
    }

    /// Erases those of `posts` that are retracted. The host tells that to any key of their owner's.
    async fn sweep_named(&self, group: GroupId, owner: Did, posts: &[EditId]) -> Result<(), Error> {
        for some in posts.chunks(limits::CALL_ITEMS) {
            self.hear_list(owner, GetOwnPosts::named(group, some.to_vec()))
                .await?;
            self.driver.save(false).await?;
        }
        Ok(())
    }

    /// The same for all of a member's posts in a group that have records here.
    pub(super) async fn sweep_held(&self, group: GroupId, owner: Did) -> Result<(), Error> {
        let held = self
            .db
            .read(move |db| sweeps::held_posts(db, group, &owner));
        self.sweep_named(group, owner, &held.await?).await
    }

    fn note_progress(&self, group: GroupId, owner: &Did, unfinished: Option<Sweep>) {
        if let Some(seat) = self.link.lock().seat(group, owner) {
            seat.sweeping = unfinished;
        }
    }

    async fn sweep(&self, group: GroupId, owner: Did) -> Result<(), Error> {
        // A verdict that is not yet on disk may be that of the oldest post.
        self.driver.save(false).await?;
        let held = self.db.read(move |db| {
            let rejected = sweeps::unlisted_posts(db, group, &owner)?;
            Ok((sweeps::oldest_post(db, group, &owner)?, rejected))
        });
        let (oldest, rejected) = held.await?;
        // No entry tells of their retraction, so they are asked about by name.
        self.sweep_named(group, owner, &rejected).await?;
        let Some(oldest) = oldest else {
            let mut link = self.link.lock();
            let mut noted = link.seat(group, &owner).copied().unwrap_or_default();
            noted.note_no_posts(link.client(), group);
            (link.seat(group, &owner).into_iter()).for_each(|seat| *seat = noted);
            return Ok(());
        };
        let (sweep, has_skipped) = {
            let mut link = self.link.lock();
            let seat = link.seat(group, &owner).copied().unwrap_or_default();
            let view = link.client().view(group);
            let has_skipped = seat.swept.zip(view).is_some_and(|(last, view)| {
                view.epoch() == Some(last.through.epoch)
                    && !view.is_unbroken_since(Some(last.through))
            });
            (Sweep::begin(&seat, view, oldest), has_skipped)
        };
        let Some(mut sweep) = sweep else {
            return Ok(());
        };
        while let Some(from) = sweep.cursor() {
            match self
                .hear_list(owner, GetOwnPosts::after(group, from))
                .await?
            {
                Some(list) => sweep.hear(&list),
                None => return self.sweep_held(group, owner).await,
            }
            self.note_progress(group, &owner, sweep.unfinished());
        }
        // What the view skipped may have unhidden or revised a post, so that the caches lack it.
        let owe = move |db: &_| offers::add_all(db, group, &owner);
        if let Some(swept) = sweep.swept()
            && (!has_skipped || self.writes.owe_offers(owe).await.is_ok())
        {
            (self.link.lock()).note_sweep(group, owner, swept);
        }
        self.driver.save(false).await
    }
}
