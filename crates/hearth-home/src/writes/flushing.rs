//! Finding the texts that a member owes the host though no view has told of that.

use super::Writes;
use crate::Error;
use crate::link::Link;
use crate::members::Member;
use crate::store::{offers, sweeps};
use futures_util::future::join_all;
use hearth_client::home::SWEEP_PAUSE;
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::GetOwnPosts;
use hearth_core::{Did, GroupId, Seq};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// The groups that `flush` asks about at once.
const GROUPS_AT_ONCE: usize = 16;

/// A `flush` that comes this soon after an unfinished one goes on with its list. If each began anew, none might ever finish.
const RESUMED_WITHIN: Duration = Duration::from_secs(60);

impl Writes {
    /// Owes a member's posts again wherever one may have been unhidden unseen: in entries that a view
    /// has skipped, or in a group that they are not in. Returns the groups that are not done by `deadline`.
    pub(crate) async fn list_unseen_debts(
        &self,
        member: &Member,
        deadline: Instant,
    ) -> Result<Vec<GroupId>, Error> {
        let owner = member.did;
        let list = async |group| {
            let held = self
                .db
                .read(move |db| sweeps::oldest_post(db, group, &owner));
            let oldest = held.await.ok()?;
            if !(self.link.lock().seat(group, &owner)).is_some_and(|it| it.seems_inside()) {
                // No view would tell of a loss either.
                timeout_at(deadline, self.reach_host(member, group))
                    .await
                    .ok()?;
                let last = self
                    .link
                    .lock()
                    .sweeps
                    .flushing
                    .get(&(group, owner))
                    .copied();
                if oldest.is_some() && last.is_none_or(|it| it.elapsed() > RESUMED_WITHIN) {
                    self.owe_offers(move |db| offers::add_all(db, group, &owner))
                        .await
                        .ok()?;
                    // That starts the uploads of recovered records.
                    self.link.settled.notify_waiters();
                }
                (self.link.lock().sweeps.flushing).insert((group, owner), deadline.into());
                return Some(());
            }
            let Some(oldest) = oldest else {
                return Some(());
            };
            self.link.lock().doubt_records(group, owner, oldest);
            self.link.changed.notify_waiters();
            let has_heard = |link: &mut Link| {
                let is_told = !link.client().has_untold(group);
                let is_idle = !(link.sweeps.running || link.sweeps.due.contains(&(group, owner)));
                (is_told && (is_idle || link.is_swept(group, &owner, oldest))).then_some(())
            };
            self.link.until(deadline, has_heard).await
        };
        let groups = self.link.lock().memberships(&owner);
        let groups = Vec::from_iter(groups.iter().map(|it| it.group));
        let mut undone = Vec::new();
        for some in groups.chunks(GROUPS_AT_ONCE) {
            let done = join_all(Vec::from_iter(some.iter().copied().map(&list))).await;
            undone.extend(
                some.iter()
                    .zip(done)
                    .filter(|it| it.1.is_none())
                    .map(|it| *it.0),
            );
        }
        self.driver.save(false).await?;
        Ok(undone)
    }

    /// A member's `flush` has seen all paid, so the next begins anew.
    pub(crate) fn end_flush(&self, owner: Did) {
        let flushing = &mut self.link.lock().sweeps.flushing;
        flushing.retain(|(_, did), _| *did != owner);
    }

    /// Waits until the host answers for a group, if only with a refusal.
    async fn reach_host(&self, member: &Member, group: GroupId) {
        let ask = || {
            self.views
                .own_posts(member, GetOwnPosts::after(group, Seq::MAX))
        };
        while (ask().await).is_err_and(|it| it.error == ProblemCode::Unavailable) {
            tokio::time::sleep(SWEEP_PAUSE).await;
        }
    }
}
