//! Catching up with the host for members who were [restored](crate::store::restored), or who have come with only
//! their phrase. The list is on disk, and a member stays on it until all is done.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hearth_client::home::SWEEPS_AT_ONCE;
use hearth_core::backoff::Backoff;
use hearth_core::{Did, GroupId, PublicKey};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::Owning;
use crate::Error;
use crate::api::FetchRecords;
use crate::link::Link;
use crate::members::Member;
use crate::store::{gaps, restored, rooms};

const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// The pause after a member's try has failed.
const PAUSE: Backoff = Backoff::new(1_000, 600_000);

/// How long a backup waits for a server that has just started to reach its host.
const CONNECT_PATIENCE: Duration = Duration::from_secs(30);

/// Held during a pass through the list.
static TURN: Mutex<()> = Mutex::const_new(());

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

    /// Gives everyone on the list a try now, if the host is in reach. Until then only the host's cache has what
    /// they have posted elsewhere, and no backup of the host holds texts.
    pub(crate) async fn catch_up_now(&self) -> Result<(), Error> {
        if self.db.read(restored::count_behind).await? == 0 {
            return Ok(());
        }
        let is_in_reach = |link: &mut Link| match link.trouble() {
            None => Some(true),
            Some(_) => link.has_failed_to_connect().then_some(false),
        };
        let deadline = Instant::now() + CONNECT_PATIENCE;
        match self.link.until(deadline, is_in_reach).await {
            Some(true) => self.catch_up_all(&mut Setbacks::new()).await,
            _ => Ok(()),
        }
    }

    /// Everyone's retractions come before anyone's fetch, which can take long.
    async fn catch_up_all(&self, setbacks: &mut Setbacks) -> Result<(), Error> {
        let _turn = TURN.lock().await;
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
        let did = member.did;
        let groups = self.db.read(move |db| restored::groups_of(db, &did));
        for group in groups.await? {
            if let Err(error) = self.check_posts(member, group).await {
                tracing::debug!("the restored posts in {group} stay held back: {error}");
            }
        }
        self.members.hear_revocations(member).await?;
        self.db
            .write(move |db| restored::trust_devices(db, &did))
            .await
    }

    /// Erases those of a member's restored posts in a group that are retracted. It releases the others, unless
    /// the member has revoked this server's key.
    pub(super) async fn check_posts(&self, member: &Member, group: GroupId) -> Result<(), Error> {
        let did = member.did;
        self.sweep_held(group, did).await?;
        self.members.hear_revocations(member).await?;
        self.db
            .write(move |db| restored::release(db, group, &did))
            .await?;
        self.link.lock().has_new_offers = true;
        self.link.settled.notify_waiters();
        self.link.changed.notify_waiters();
        Ok(())
    }

    /// Takes up a member's groups, and fetches those of their posts that are not here, as far as their room goes.
    async fn fetch_everything(&self, member: &Member) -> Result<(), Error> {
        let did = member.did;
        let groups = self.groups_at_host(member, usize::MAX).await;
        let unlisted = || Error::Unavailable("the host cannot list their groups now".into());
        let (mut groups, mut outcome) = (groups.ok_or_else(unlisted)?, Ok(()));
        if let Some(logs) = self.link.lock().forgetful.get_mut(&did) {
            logs.get_or_insert_with(|| groups.iter().copied().collect());
        }
        self.link.changed.notify_waiters();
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
        let unchecked = self.db.read(move |db| restored::groups_of(db, &did));
        if let Some(group) = unchecked.await?.pop() {
            return Err(Error::Unavailable(format!(
                "{group} has yet to say which of their posts are retracted"
            )));
        }
        let epoch = self.link.lock().client().epoch();
        let end = move |db: &_| {
            gaps::close(db, &did, epoch)?;
            restored::end_catching_up(db, &did)
        };
        self.db.write(end).await?;
        self.link.lock().forgetful.remove(&did);
        self.link.changed.notify_waiters();
        Ok(())
    }

    async fn fetch_group(&self, member: &Member, group: GroupId) -> Result<(), Error> {
        let (mut next, mut withheld) = (Some(0), 0);
        while let Some(after) = next {
            let some = self
                .fetch_records(member, FetchRecords { group, after })
                .await?;
            (next, withheld) = (some.next, withheld + some.withheld);
        }
        if let Some(Some(logs)) = self.link.lock().forgetful.get_mut(&member.did) {
            logs.remove(&group);
        }
        self.link.changed.notify_waiters();
        match withheld {
            0 => Ok(()),
            _ => Err(Error::Unavailable(format!(
                "{group} withholds some of their texts"
            ))),
        }
    }
}
