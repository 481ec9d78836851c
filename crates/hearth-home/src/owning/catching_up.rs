//! Catching up with the host for members who were [restored](crate::store::restored), or who have come with only
//! their phrase. The list is on disk, and a member stays on it until all is done.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hearth_client::home::SWEEPS_AT_ONCE;
use hearth_core::backoff::Backoff;
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::GetVerdicts;
use hearth_core::{Did, GroupId, PublicKey, Seq, Verdict, limits};
use tokio::time::{Instant, sleep};

use super::Owning;
use crate::Error;
use crate::api::FetchRecords;
use crate::members::Member;
use crate::store::{members, restored, rooms};

const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// The pause after a member's try has failed.
const PAUSE: Backoff = Backoff::new(1_000, 600_000);

/// When each key that has had a failure is tried next, and how many it has had. A member with a new key begins anew.
type Setbacks = HashMap<PublicKey, (Instant, u32)>;

impl Owning {
    /// Works through the list, for ever.
    pub(crate) async fn keep_catching_up(self: Arc<Self>) {
        let mut setbacks = Setbacks::new();
        loop {
            if self.link.lock().trouble().is_some() {
                setbacks.clear();
            } else if let Err(error) = self.catch_up_all(&mut setbacks).await {
                tracing::error!("{error}");
            }
            sleep(LOOK_PERIOD).await;
        }
    }

    /// Everyone's retractions come before anyone's fetch, which can take long.
    async fn catch_up_all(&self, setbacks: &mut Setbacks) -> Result<(), Error> {
        let (listed, now) = (self.db.read(restored::catching_up).await?, Instant::now());
        let resident = |did: &Did| self.members.roster.read().get(did.as_str()).cloned();
        let key = |member: &Member| member.device.key.public();
        let mut due = Vec::from_iter(listed.iter().filter_map(resident));
        due.retain(|it| setbacks.get(&key(it)).is_none_or(|(next, _)| *next <= now));
        let check = async |member: Arc<Member>| (self.check_restored(&member).await, member);
        let checked = stream::iter(due)
            .map(check)
            .buffer_unordered(SWEEPS_AT_ONCE);
        let fetch = async |(checked, member): (Result<(), Error>, Arc<Member>)| match checked {
            Ok(()) => (self.fetch_everything(&member).await, member),
            failed => (failed, member),
        };
        let checked = stream::iter(checked.collect::<Vec<_>>().await);
        let outcomes = checked.map(fetch).buffer_unordered(SWEEPS_AT_ONCE);
        for (outcome, member) in outcomes.collect::<Vec<_>>().await {
            let count = setbacks.remove(&key(&member)).map_or(0, |(_, count)| count);
            if let Err(error) = outcome {
                tracing::info!(
                    "{} has yet to catch up with the host: {error}",
                    member.name()
                );
                let next = Instant::now() + Duration::from_millis(PAUSE.ms(count));
                setbacks.insert(key(&member), (next, count + 1));
            }
        }
        Ok(())
    }

    /// Learns what a member has retracted and revoked since the backup. A group that cannot tell holds up no other.
    async fn check_restored(&self, member: &Member) -> Result<(), Error> {
        let (did, mut outcome) = (member.did, Ok(()));
        for group in self
            .db
            .read(move |db| restored::groups_of(db, &did))
            .await?
        {
            outcome = outcome.and(self.check_posts(member, group).await);
        }
        outcome?;
        if self
            .db
            .read(move |db| restored::doubts_devices(db, &did))
            .await?
        {
            if self
                .db
                .read(move |db| members::devices(db, &did))
                .await?
                .len()
                > 1
            {
                self.find_devices(member).await?;
            }
            self.db
                .write(move |db| restored::trust_devices(db, &did))
                .await?;
        }
        Ok(())
    }

    /// Erases those of a member's restored posts in a group that are retracted, and releases the others.
    pub(super) async fn check_posts(&self, member: &Member, group: GroupId) -> Result<(), Error> {
        let did = member.did;
        if !self.hear_retractions_of(group, did).await? && self.is_known(member, group).await? {
            return Err(Error::Forbidden(format!(
                "{group} refuses this server's key, which they may have revoked"
            )));
        }
        self.driver.save(false).await?;
        self.db
            .write(move |db| restored::release(db, group, &did))
            .await?;
        self.link.lock().has_new_offers = true;
        self.link.settled.notify_waiters();
        self.link.changed.notify_waiters();
        Ok(())
    }

    /// Notes all of a member's retractions in a group. Returns whether the host has told them.
    async fn hear_retractions_of(&self, group: GroupId, did: Did) -> Result<bool, Error> {
        let mut next = Some(0);
        while let Some(after) = next {
            let Some(list) = self.hear_list(group, did, after, Vec::new()).await? else {
                return Ok(false);
            };
            next = list.more.then_some(list.last);
        }
        let unlisted = self.db.read(move |db| {
            let mut all = restored::unnumbered(db, group, &did)?;
            all.extend(crate::store::sweeps::unlisted_posts(db, group, &did)?);
            all.sort_unstable();
            all.dedup();
            Ok(all)
        });
        for some in unlisted.await?.chunks(limits::CALL_ITEMS) {
            if (self.hear_list(group, did, Seq::MAX, some.to_vec()).await?).is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether a group may have posts of the member's. The host gives no list to a revoked key, nor to someone whose
    /// join is still queued here, and does not say which it is. But it tells anyone who shows an edit whether that is saved.
    async fn is_known(&self, member: &Member, group: GroupId) -> Result<bool, Error> {
        let did = member.did;
        let runs = self
            .db
            .read(move |db| restored::first_runs(db, group, &did));
        let runs = Vec::from_iter(runs.await?.into_iter().map(Into::into));
        if runs.is_empty() {
            return self
                .db
                .read(move |db| restored::has_fetched(db, group, &did))
                .await;
        }
        let question = GetVerdicts {
            group,
            ids: Vec::new(),
            runs,
            signed: false,
        };
        match self.link.call(&member.device, question).await {
            Ok(found) if found.stale => {
                Err(Error::Unavailable("the group is not confirmed".into()))
            }
            Ok(found) => {
                Ok((found.verdicts.iter()).any(|it| matches!(it.verdict, Verdict::Saved(_))))
            }
            Err(problem) if problem.error == ProblemCode::NotFound => Ok(false),
            Err(problem) => Err(Error::Unavailable(problem.message)),
        }
    }

    /// Takes up a member's groups, and fetches those of their posts that are not here, as far as their room goes.
    async fn fetch_everything(&self, member: &Member) -> Result<(), Error> {
        let did = member.did;
        let groups = self.groups_at_host(member, usize::MAX).await;
        let unlisted = || Error::Unavailable("the host cannot list their groups now".into());
        let (mut groups, mut outcome) = (groups.ok_or_else(unlisted)?, Ok(()));
        let room = || self.db.read(move |db| rooms::of(db, &did));
        let free = room().await?.map(|it| it.free).unwrap_or_default();
        groups.sort_by_key(|it| !free.contains(it));
        for group in groups {
            if !free.contains(&group) && room().await?.is_some_and(|it| !it.takes_a_view()) {
                continue;
            }
            match self.fetch_group(member, group).await {
                Err(error) if error == rooms::full() => {
                    tracing::warn!("{did} has no room for all their posts")
                }
                fetched => outcome = outcome.and(fetched),
            }
        }
        outcome?;
        self.db
            .write(move |db| restored::end_catching_up(db, &did))
            .await
    }

    async fn fetch_group(&self, member: &Member, group: GroupId) -> Result<(), Error> {
        let (mut next, mut withheld) = (Some(0), 0);
        while let Some(after) = next {
            let some = self
                .fetch_records(member, FetchRecords { group, after })
                .await?;
            (next, withheld) = (some.next, withheld + some.withheld);
        }
        match withheld {
            0 => Ok(()),
            _ => Err(Error::Unavailable(format!(
                "{group} withholds some of their texts"
            ))),
        }
    }
}
