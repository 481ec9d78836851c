//! Bringing back other members' retractions, after the host has lost them.
//!
//! The device that retracted a post may be away, while another of its owner's missed the retraction and
//! gives the host the text again. So some of a group's members are *witnesses*: they keep the signed run of
//! each retraction that they see, and carry it back. The host decides it like any carrier's copy.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use hearth_client::Applied;
use hearth_core::backoff::Backoff;
use hearth_core::wire::Submission;
use hearth_core::wire::call::{GetLog, GetVerdicts};
use hearth_core::{
    Action, Blob, Device, EditId, Effect, GroupId, PageKey, Run, Seq, Standing, Verdict, limits,
};
use tokio::time::{Instant, sleep};

use super::Link;
use crate::Error;
use crate::home::Home;
use crate::store::witnessed;

/// How many of a group's members witness a retraction, on average, beside the owner. Each costs the host a call.
const WITNESSES: u32 = 16;
/// How many retractions of one group wait for their runs to be fetched.
const UNFETCHED: usize = 10_000;
/// Entries that are no further apart than this are fetched in one call.
const GAP: Seq = 16;
/// How often there is a look for something to do.
const PERIOD: Duration = Duration::from_millis(500);
/// The pause before a group is tried again.
const PAUSE: Backoff = Backoff::new(500, 30_000);

/// For each group, the entries whose runs are to be fetched.
pub(super) type Unfetched = BTreeMap<GroupId, BTreeSet<Seq>>;

impl Link {
    /// Notes the retractions among `entries`, if this server is to witness them.
    pub(super) fn witness(&mut self, group: GroupId, entries: &[Applied]) -> Option<()> {
        let others = entries.iter().map(|it| &it.entry).filter(|it| {
            matches!(it.effect, Effect::Retract { at: Some(_), .. }) && !self.is_home_of(&it.author)
        });
        let seqs = Vec::from_iter(others.map(|it| it.seq));
        seqs.first()?;
        self.member_in(group)?;
        let view = self.connection.peek().view(group)?;
        let core = view.core()?;
        let owner = (view.page(PageKey::member(core.owner))).and_then(|it| it.member(core.owner));
        let is_owner = owner.is_some_and(|it| self.is_home_of(&it.did));
        if is_owner || rand::random_range(0..core.active.max(1)) < WITNESSES {
            let waiting = self.unfetched.entry(group).or_default();
            waiting.extend(
                seqs.into_iter()
                    .take(UNFETCHED.saturating_sub(waiting.len())),
            );
        }
        Some(())
    }

    /// The device of some member of `group` who lives here.
    fn member_in(&self, group: GroupId) -> Option<Device> {
        let mut seats = self.groups.get(&group)?.seats.iter();
        let (did, _) = seats.find(|(_, it)| it.standing == Some(Standing::Active))?;
        self.devices.get(did).cloned()
    }
}

/// Each retraction in a run with its post, unless it has any other edit. That may have been rejected,
/// and a carrier's copy could be saved.
fn retractions_in(run: &Blob) -> Option<Vec<[EditId; 2]>> {
    let edits = Run::open(run).ok()?.edits.into_iter();
    let each = edits.map(|(id, edit)| match edit.action {
        Action::Retract { post } => Some([id, post]),
        _ => None,
    });
    each.collect()
}

impl Home {
    /// Fetches the runs of retractions, and carries back those that the host has lost, for ever.
    pub(crate) async fn keep_witnessing(self: Arc<Self>) {
        let mut rests = HashMap::<(GroupId, u32), (u32, Instant)>::new();
        loop {
            sleep(PERIOD).await;
            let (mut groups, epoch) = {
                let link = self.link.lock();
                let epoch = link.host.epoch.filter(|_| link.trouble().is_none());
                (BTreeSet::from_iter(link.unfetched.keys().copied()), epoch)
            };
            let Some(epoch) = epoch else { continue };
            if epoch > 1 {
                let doubted = self.db.read(move |db| witnessed::groups_before(db, epoch));
                groups.extend(doubted.await.unwrap_or_default());
            }
            rests.retain(|(group, of), _| *of == epoch && groups.contains(group));
            for group in groups {
                let (tries, due) = rests.remove(&(group, epoch)).unwrap_or((0, Instant::now()));
                // What is new to fetch does not wait for what rests.
                let fetched = self.fetch_runs(group, epoch).await;
                fetched.unwrap_or_else(|error| tracing::debug!("no runs of {group}: {error}"));
                if due > Instant::now() {
                    rests.insert((group, epoch), (tries, due));
                } else if !matches!(self.carry_back(group, epoch).await, Ok(true)) {
                    let due = Instant::now() + Duration::from_millis(PAUSE.ms(tries));
                    rests.insert((group, epoch), (tries + 1, due));
                }
            }
        }
    }

    async fn fetch_runs(&self, group: GroupId, epoch: u32) -> Result<(), Error> {
        loop {
            let (device, first, last) = {
                let mut link = self.link.lock();
                let seqs = link.unfetched.get(&group).into_iter().flatten().copied();
                let seqs = Vec::from_iter(seqs.take(limits::CALL_ITEMS));
                let near = seqs.chunk_by(|a, b| b - a <= GAP).next();
                let Some((device, near)) = link.member_in(group).zip(near) else {
                    link.unfetched.remove(&group);
                    return Ok(());
                };
                (device, near[0], near[near.len() - 1])
            };
            let question = GetLog {
                group,
                after: first - 1,
                limit: Some((last - first + 1) as u32),
                evidence: true,
            };
            let log = self.call(&device, question).await;
            let log = log.map_err(|problem| Error::Unavailable(problem.to_string()))?;
            let reached = match &log.frame {
                Some(frame) => frame.header.unverified()?.last.max(first),
                // The server is behind, or the entries were those of an earlier epoch.
                None if log.stale => return Ok(()),
                None => last,
            };
            let named = |run| Some((retractions_in(&run)?.first()?[0], run));
            let runs = Vec::from_iter(log.evidence.into_iter().filter_map(named));
            (self
                .db
                .write(move |db| witnessed::add(db, group, epoch, &runs)))
            .await?;
            let mut link = self.link.lock();
            (link.unfetched.entry(group).or_default()).retain(|it| !(first..=reached).contains(it));
        }
    }

    /// Carries the runs from earlier epochs that the host lacks. One whose post is lost too waits for that,
    /// or the post's replies would lose their parent. Says whether none is left.
    async fn carry_back(&self, group: GroupId, epoch: u32) -> Result<bool, Error> {
        let runs = self.db.read(move |db| witnessed::before(db, group, epoch));
        let runs = runs.await?.into_iter();
        let runs = Vec::from_iter(runs.filter_map(|run| Some((retractions_in(&run)?, run))));
        let Some(device) = self.link.lock().member_in(group) else {
            return Ok(runs.is_empty());
        };
        let ids = Vec::from_iter(runs.iter().flat_map(|it| it.0.as_flattened()).copied());
        let mut verdicts = HashMap::new();
        for ids in ids.chunks(limits::CALL_ITEMS) {
            let question = GetVerdicts {
                group,
                ids: ids.to_vec(),
                runs: Vec::new(),
                signed: false,
            };
            match self.call(&device, question).await {
                Ok(found) if !found.stale => {
                    verdicts.extend(found.verdicts.iter().map(|it| (it.id, it.verdict)));
                }
                _ => return Ok(false),
            }
        }
        let (count, mut settled) = (runs.len(), Vec::new());
        for (edits, run) in runs {
            let mut open = edits.iter().filter(|[id, _]| !verdicts.contains_key(id));
            if open.clone().next().is_none() {
                settled.push(edits[0][0]);
            } else if open.any(|[_, post]| matches!(verdicts.get(post), Some(Verdict::Saved(_)))) {
                self.link_in(Some(epoch))?.client().carry(Submission {
                    token: 0,
                    run,
                    bodies: Vec::new(),
                    backlog: true,
                    grounds: None,
                })?;
            }
        }
        let is_over = settled.len() == count;
        if !settled.is_empty() {
            (self
                .db
                .write(move |db| witnessed::renew(db, &settled, epoch)))
            .await?;
        }
        Ok(is_over)
    }
}
