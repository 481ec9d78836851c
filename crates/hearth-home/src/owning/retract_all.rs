//! Retracting everything that a member posted.
//!
//! This server knows the posts that were made on it. Those from other devices, lost ones included,
//! are found in the groups' logs, by the host if the member may not read them. How far each log has been searched is stored once its posts'
//! retractions are, so a search that is cut short goes on from there.

use std::collections::{BTreeSet, HashSet};
use std::pin::pin;
use std::time::Duration;

use hearth_core::wire::ProblemCode;
use hearth_core::{Action, GroupId, Own, PostUri, Reason, Verdict};
use tokio::time::timeout;

use super::Owning;
use super::search::Traces;
use crate::Error;
use crate::accepting::writing;
use crate::api::{DecideRetractions, EditState, Outbox, RetractAll, Retracting, Settle};
use crate::link::Note;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::store::{groups, records, recovered, settings};
use crate::views::CONFIRM_PATIENCE;

/// How long the posts that are known here wait for the search, which may show them retracted.
const HEAD_START: Duration = Duration::from_secs(1);
/// How long one request searches, unless a slow reply is under way.
const SEARCH_PATIENCE: Duration = Duration::from_secs(60);
/// The retractions that are stored together.
const RETRACTED_AT_ONCE: usize = 500;

impl Owning {
    /// The logs of one group or of all, as the host lists them, and whether there can be no other.
    async fn logs_to_search(
        &self,
        member: &Member,
        named: Option<GroupId>,
    ) -> (BTreeSet<GroupId>, bool) {
        if let Some(group) = named {
            let logs = self.views.logs(member, group).await;
            return (logs.all().collect(), logs.is_whole);
        }
        let listing = self.views.listed_logs(member, usize::MAX).await;
        (listing.logs, listing.is_whole && !listing.has_given_up)
    }

    pub(crate) async fn retract_all(
        &self,
        member: &Member,
        request: RetractAll,
    ) -> Result<Retracting, Error> {
        let (did, this) = (member.did, member.device.key.public());
        let memberships = self.link.lock().memberships(&did);
        let named = match &request.group {
            Some(name) => Some(self.views.group_to_change(member, name).await?),
            None => None,
        };
        let known = match named {
            Some(group) => self.link.lock().known_logs(group, &did).all().collect(),
            None => self.views.known_logs(member),
        };
        // A group that was only looked at, or whose founding is still queued, need not know them.
        let must_know = |log: GroupId| {
            let mut joined = memberships.iter().filter(|it| it.standing.is_some());
            named == Some(log) || joined.any(|it| it.group == log)
        };
        self.driver.save(false).await?;
        let marks = self.db.read(move |db| {
            let (epoch, mut marks) = (settings::host(db)?.epoch, groups::searched(db, &did)?);
            for group in edits::with_doubtful_retractions(db, &did, this)? {
                marks.remove(&group);
            }
            Ok((epoch, marks))
        });
        let (epoch, marks) = marks.await?;
        let untraced = |log| (log, Traces::after(marks.get(&log).copied().unwrap_or(0)));
        let (mut found, mut edits) = (
            Vec::from_iter(known.iter().copied().map(untraced)),
            Vec::new(),
        );
        let (mut searched, mut refused, mut is_whole) = (HashSet::new(), Vec::new(), false);
        {
            let mut search = pin!(self.link.unless_silent(SEARCH_PATIENCE, async {
                let listed;
                (listed, is_whole) = self.logs_to_search(member, named).await;
                found.extend(listed.difference(&known).copied().map(untraced));
                for (log, traces) in &mut found {
                    let outcome = self.search_posts(member, *log, traces).await;
                    match outcome.map_err(|problem| problem.error) {
                        Err(ProblemCode::NotFound) if must_know(*log) => refused.push(*log),
                        Ok(()) | Err(ProblemCode::NotFound) => _ = searched.insert(*log),
                        Err(_) => {}
                    }
                }
            }));
            if timeout(HEAD_START, &mut search).await.is_err() {
                let here = known.iter().copied().map(untraced).collect();
                let (here, _) = tokio::join!(self.retract_found(member, here), search);
                edits = here?;
            }
        }
        let mut unsearched = Vec::from_iter(found.iter().map(|it| it.0));
        if unsearched.is_empty() {
            return Err(match is_whole {
                true => Error::NotFound(
                    "the host knows you in no group, or this device is revoked".into(),
                ),
                false => Error::Unavailable(
                    "this server knows none of your groups, and the host cannot list them now; try \
                     again, or name each by its id"
                        .into(),
                ),
            });
        }
        let marks: Vec<_> = found
            .iter()
            .map(|(group, it)| (*group, it.reached))
            .collect();
        let listed: HashSet<_> = edits.iter().map(|edit| edit.id).collect();
        let rest = self.retract_found(member, found).await?;
        edits.extend(rest.into_iter().filter(|edit| !listed.contains(&edit.id)));
        // In a new epoch the same numbers may be other entries'.
        let marked = self.db.write_urgently(move |db| {
            let same = settings::host(db)?.epoch == epoch;
            for (group, seq) in marks.iter().copied().filter(|_| same) {
                groups::put_searched(db, group, &did, seq)?;
            }
            Ok(same)
        });
        if marked.await? {
            unsearched.retain(|it| !searched.contains(it));
        }
        // Without the host's whole list, no search has reached its end.
        if !is_whole && unsearched.is_empty() {
            unsearched.extend(searched);
            unsearched.sort_unstable();
        }
        Ok(Retracting {
            edits,
            unsearched,
            refused,
        })
    }

    /// Retracts the posts that were `found` in these groups, and those that this server knows of.
    /// Returns every retraction there that is under way, but for those of rejected posts. They take
    /// nothing down, and are only given a moment to reach the host.
    async fn retract_found(
        &self,
        member: &Member,
        found: Vec<(GroupId, Traces)>,
    ) -> Result<Vec<EditState>, Error> {
        let (did, this) = (member.did, member.device.key.public());
        let turn = self.intake.turn(member).await;
        let own = self.db.read(move |db| {
            Ok((
                edits::newest(db, &did, None, None)?,
                records::tombstones(db, &did)?,
                recovered::places(db, &did)?,
            ))
        });
        let (own, tombstones, recovered) = own.await?;
        let tombstones: HashSet<_> = tombstones.into_iter().collect();
        let (mut prepared, mut under_way) = (Vec::new(), Vec::new());
        for (group, mut traces) in found {
            // One that the host has lost has no number, and another device may still bring it back.
            let unseen = recovered
                .iter()
                .filter(|(log, _, seq)| *log == group && !(1..=traces.began).contains(seq));
            traces.posts.extend(unseen.map(|(_, post, _)| *post));
            for stored in own.iter().filter(|stored| stored.group == group) {
                match stored.edit.action.own() {
                    // An earlier search has seen to it.
                    Some(Own::Posts(..)) if stored.seq().is_some_and(|seq| seq <= traces.began) => {
                    }
                    // The host has never had it, or has its retraction, so only its record is left.
                    Some(Own::Posts(..))
                        if is_beyond_retracting(stored) && !traces.posts.contains(&stored.id()) =>
                    {
                        traces.retracted.insert(stored.id());
                    }
                    // Even if it is rejected. The host then tells whoever imports its record.
                    Some(Own::Posts(..)) => _ = traces.posts.insert(stored.id()),
                    Some(Own::Retracts(post)) if stored.is_reliable(this) => {
                        traces.retracted.insert(post);
                        under_way.extend((stored.fate == Fate::Pending).then(|| stored.clone()));
                    }
                    Some(
                        Own::Retracts(_) | Own::Revises(..) | Own::Abandons(_) | Own::Revokes(_),
                    )
                    | None => {}
                }
            }
            for &post in traces
                .retracted
                .iter()
                .filter(|post| !tombstones.contains(&(group, **post)))
            {
                self.link
                    .lock()
                    .note(Note::Retracted(group, PostUri { owner: did, post }));
            }
            for &post in traces.posts.difference(&traces.retracted) {
                let retraction = writing(Action::Retract { post });
                prepared.push(
                    self.intake
                        .prepare(&member.device, Some(group), retraction)?,
                );
            }
        }
        self.driver.save(false).await?;
        let mut edits = self.intake.states(&under_way).edits;
        // A full disk has room only for a small transaction.
        while !prepared.is_empty() {
            let some = prepared.drain(..prepared.len().min(RETRACTED_AT_ONCE));
            edits.extend(self.intake.accept(some.collect()).await?);
        }
        drop(turn);
        let is_rejected = |it: &&Stored| matches!(it.fate, Fate::Decided(Verdict::Rejected(_)));
        let rejected = HashSet::<_>::from_iter(own.iter().filter(is_rejected).map(Stored::id));
        let is_idle = |it: &mut EditState| it.uri.is_some_and(|uri| rejected.contains(&uri.post));
        if let Some(last) = edits.extract_if(.., is_idle).last()
            && self.link.lock().trouble().is_none()
        {
            let (edits, wait_ms) = (vec![last.id], CONFIRM_PATIENCE.as_millis() as u32);
            self.writes
                .settle(member, Settle { edits, wait_ms })
                .await?;
        }
        Ok(edits)
    }

    /// The retractions that a revoked device signed, and that no other has signed since.
    pub(crate) async fn disowned_retractions(&self, member: &Member) -> Result<Outbox, Error> {
        let did = member.did;
        Ok(self.intake.states(
            &self
                .db
                .read(move |db| edits::disowned_retractions(db, &did))
                .await?,
        ))
    }

    /// Signs those again if `sign`, and else stops offering them. They may be a thief's.
    pub(crate) async fn decide_retractions(
        &self,
        member: &Member,
        DecideRetractions { sign, only }: DecideRetractions,
    ) -> Result<Outbox, Error> {
        let (did, _turn) = (member.did, self.intake.turn(member).await);
        if !sign {
            self.db
                .write(move |db| edits::dismiss_retractions(db, &did))
                .await?;
        }
        let offered = self
            .db
            .read(move |db| edits::disowned_retractions(db, &did))
            .await?;
        let only = only.map(HashSet::<_>::from_iter);
        let is_meant = |it: &Stored| only.as_ref().is_none_or(|only| only.contains(&it.id()));
        // Those that were signed again earlier are not done until they have their verdicts.
        let unsaved = move |db: &_| edits::unsaved_retractions(db, &did);
        let (disowned, mut under_way): (Vec<_>, Vec<_>) =
            (self.db.read(unsaved).await?.into_iter()).partition(Stored::is_disowned);
        let meant = disowned.iter().filter(|it| sign && is_meant(it));
        let meant = HashSet::<_>::from_iter(meant.map(|it| (it.group, it.uri())));
        under_way.retain(|it| meant.contains(&(it.group, it.uri())));
        let mut edits = self.intake.states(&under_way).edits;
        let again = offered.into_iter().filter(is_meant).map(|it| {
            self.intake
                .prepare(&member.device, Some(it.group), writing(it.edit.action))
        });
        edits.extend(self.intake.accept(again.collect::<Result<_, _>>()?).await?);
        Ok(Outbox { edits })
    }
}

/// A lost or stopped post is not, since another device or a carrier may still deliver it.
fn is_beyond_retracting(post: &Stored) -> bool {
    match post.fate {
        Fate::Decided(Verdict::Rejected(why)) => why.reason == Reason::Retracted,
        _ => post.is_refused() && !post.is_stranded() && !post.is_stopped(),
    }
}
