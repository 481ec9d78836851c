//! Bringing back other members' retractions and hand-overs, after the host has lost them.
//!
//! The device that retracted a post may be away, while another of its owner's missed the retraction and
//! gives the host the text again. So some of a group's members are *witnesses*: they keep the signed run of
//! each retraction that they see, with the host's attestation, and carry it back. The host takes it as it
//! would from its author, so also if the device has been revoked since. An attestation counts only until its
//! key is replaced, so a witness has its runs attested again under each new key.
//!
//! A hand-over is witnessed in the same way, since its author gains by keeping it back. So is the revocation of a device,
//! which a thief can use until it is back.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use hearth_core::backoff::Backoff;
use hearth_core::wire::call::{
    GetAttestations, GetLog, GetWitnessed, Log, WitnessedEdit, WitnessedRun,
};
use hearth_core::wire::{ProblemCode, Submission};
use hearth_core::{
    Attestation, Blob, Device, EditId, Grounds, GroupId, Reason, Run, Seq, Signed, Verdict, limits,
};
use tokio::time::{Instant, sleep};

use super::Returner;
use crate::Error;
use crate::link::Link;
use crate::store::returning;
use crate::store::witnessed::{self, Testimony};

/// Entries that are no further apart than this are fetched in one call.
const GAP: Seq = 16;
/// How often there is a look for something to do.
const PERIOD: Duration = Duration::from_millis(500);
/// The pause before a group is tried again.
const PAUSE: Backoff = Backoff::new(500, 30_000);

type Verdicts = HashMap<EditId, Verdict>;

fn is_saved(verdicts: &Verdicts, id: &EditId) -> bool {
    matches!(verdicts.get(id), Some(Verdict::Saved(_)))
}

/// The edits that an attestation shows as saved.
fn saved_by(attestation: &Signed<Attestation>) -> BTreeSet<EditId> {
    let rows = attestation.unverified().into_iter().flat_map(|it| it.edits);
    let saved = rows.filter(|it| matches!(it.verdict, Verdict::Saved(_)));
    saved.map(|it| it.id).collect()
}

/// Attestations, each with the edits that it shows as saved.
type Proofs = Vec<(BTreeSet<EditId>, Signed<Attestation>)>;

/// Those of `proofs` that show any of a run's `edits` as saved.
fn covering(proofs: &Proofs, edits: &[WitnessedEdit]) -> Vec<Signed<Attestation>> {
    let covers = |saved: &BTreeSet<_>| {
        edits
            .iter()
            .any(|WitnessedEdit { id, .. }| saved.contains(id))
    };
    let found = proofs.iter().filter(|it| covers(&it.0));
    found.map(|it| it.1.clone()).collect()
}

/// A run under its first edit's id, with what the host says of it, if it can be witnessed.
fn to_keep(found: WitnessedRun) -> Option<(EditId, Blob, Testimony)> {
    let edits = WitnessedEdit::all_in(&found.run)?;
    let proofs = found.attestations.into_iter().map(|it| (saved_by(&it), it));
    let testimony = Testimony {
        attestations: covering(&proofs.collect(), &edits),
        overtaken: found.overtaken,
    };
    Some((edits.first()?.id, found.run, testimony))
}

/// The grounds on which some of a run's `edits` can return now, and whether any is lost at all.
///
/// One whose post is lost too waits for that, or the post's replies would lose their parent. A copy
/// that came with no proof may have been rejected for its key, which the proof overrules.
fn next_grounds(
    edits: &[WitnessedEdit],
    testimony: Testimony,
    verdicts: &Verdicts,
) -> (Option<Grounds>, bool) {
    let is_lost = |edit: &WitnessedEdit| match verdicts.get(&edit.id) {
        Some(Verdict::Rejected(it)) => it.reason == Reason::KeyRevoked || edit.post.is_none(),
        other => other.is_none(),
    };
    let (mut places, mut attestations, mut any_lost) = (BTreeSet::new(), Vec::new(), false);
    for attestation in testimony.attestations {
        let (saved, before) = (saved_by(&attestation), places.len());
        for edit in edits {
            if saved.contains(&edit.id) && is_lost(edit) {
                any_lost = true;
                let is_ready = |it| is_saved(verdicts, &it) || testimony.overtaken.contains(&it);
                places.extend(edit.post.is_none_or(is_ready).then_some(edit.place));
            }
        }
        attestations.extend((places.len() > before).then_some(attestation));
        if attestations.len() == Grounds::WITNESSED_ATTESTATIONS {
            break;
        }
    }
    let places = Vec::from_iter(places);
    let grounds = (!places.is_empty()).then_some(Grounds::Witnessed {
        places,
        attestations,
    });
    (grounds, any_lost)
}

impl Link {
    /// Carries what can return now of a run. Says whether the host has all of it.
    fn carry_witnessed(
        &mut self,
        run: Blob,
        edits: &[WitnessedEdit],
        testimony: Testimony,
        verdicts: &Verdicts,
    ) -> Result<bool, Error> {
        let mut submission = Submission {
            token: 0,
            run,
            bodies: Vec::new(),
            backlog: true,
            owes: false,
            grounds: None,
            conditions: None,
        };
        // A host that gave no proof may be too old to decide only a part of a run.
        if testimony.attestations.is_empty() {
            let lost = edits.iter().filter(|it| !verdicts.contains_key(&it.id));
            let mut lost = lost.filter_map(|it| it.post.as_ref());
            let is_back = lost.clone().next().is_none();
            if !is_back
                && lost.all(|post| is_saved(verdicts, post) || testimony.overtaken.contains(post))
            {
                self.client().carry(submission)?;
            }
            return Ok(is_back);
        }
        let (grounds, any_lost) = next_grounds(edits, testimony, verdicts);
        let open = Run::open(&submission.run)?;
        let mut rest = BTreeSet::new();
        for (place, &(id, _)) in (0..=u8::MAX).zip(&open.edits) {
            if matches!(&grounds, Some(Grounds::Witnessed { places, .. }) if places.contains(&place))
            {
                self.returns.carried.expect(open.group, id);
            } else {
                self.returns.carried.expect_nothing(open.group, id);
                rest.insert(id);
            }
        }
        if grounds.is_some() {
            submission.grounds = grounds.map(Box::new);
            self.client().carry(submission)?;
            self.client().set_aside(open.group, &open.run.author, &rest);
        }
        Ok(!any_lost)
    }
}

/// The groups whose runs may lack an attestation by the present key.
#[derive(Default)]
struct Renewal {
    /// The epoch, and that key's serial.
    key: (u32, u32),
    /// Each with how often it has been tried, and when it is next.
    groups: BTreeMap<GroupId, (u32, Instant)>,
}

impl Renewal {
    fn add(&mut self, group: GroupId) {
        self.groups.insert(group, (0, Instant::now()));
    }
}

impl Returner {
    /// Fetches the runs of retractions, and carries back those that the host has lost, for ever.
    pub(crate) async fn keep_witnessing(self: Arc<Self>) {
        let mut rests = HashMap::<(GroupId, u32), (u32, Instant)>::new();
        let mut renewal = Renewal::default();
        loop {
            sleep(PERIOD).await;
            let (mut groups, epoch) = {
                let link = self.link.lock();
                let epoch = link.host.epoch.filter(|_| link.trouble().is_none());
                (BTreeSet::from_iter(link.unfetched.keys().copied()), epoch)
            };
            let Some(epoch) = epoch else { continue };
            self.members.find_owners().await;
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
                } else if self.carry_back(group, epoch, &mut renewal).await != Ok(true) {
                    let due = Instant::now() + Duration::from_millis(PAUSE.ms(tries));
                    rests.insert((group, epoch), (tries + 1, due));
                }
            }
            let renewed = self.renew_proofs(&mut renewal, epoch).await;
            renewed.unwrap_or_else(|error| tracing::error!("{error}"));
        }
    }

    /// Has the present key attest the runs that it has not: all are looked at after a start, and under a new key.
    async fn renew_proofs(&self, renewal: &mut Renewal, epoch: u32) -> Result<(), Error> {
        let key = (epoch, self.link.lock().host.serial);
        if renewal.key != key {
            let groups = self.db.read(move |db| witnessed::groups_in(db, epoch));
            groups.await?.into_iter().for_each(|it| renewal.add(it));
            renewal.key = key;
        }
        for (group, (tries, due)) in renewal.groups.clone() {
            if due > Instant::now() {
                continue;
            }
            renewal.groups.remove(&group);
            if let Err(error) = self.attest_again(group, key).await {
                tracing::debug!("the retractions in {group} are not attested for now: {error}");
                let due = Instant::now() + Duration::from_millis(PAUSE.ms(tries));
                renewal.groups.insert(group, (tries + 1, due));
            }
        }
        Ok(())
    }

    #[expect(clippy::indexing_slicing, reason = "an opened run has an edit")]
    async fn attest_again(&self, group: GroupId, key: (u32, u32)) -> Result<(), Error> {
        let device = self.link.lock().member_in(group);
        let device = device.ok_or_else(|| Error::NotFound("nobody here is in it".into()))?;
        let runs = self.db.read(move |db| witnessed::outdated(db, group, key));
        let opened = |(run, testimony)| Some((WitnessedEdit::all_in(&run)?, testimony));
        let runs = Vec::from_iter(runs.await?.into_iter().filter_map(opened));
        let ids = Vec::from_iter(runs.iter().flat_map(|it| &it.0).map(|it| it.id));
        let (_, proofs) = self
            .ask_for_proofs(&device, (group, key.0), 0, &ids)
            .await?;
        let mut renewed = Vec::new();
        for (edits, mut testimony) in runs {
            // A retraction that has returned void is not attested, so its old proof is all that there is.
            let new = covering(&proofs, &edits);
            let proven = BTreeSet::from_iter(new.iter().flat_map(saved_by));
            let is_needed = |old: &Signed<Attestation>| {
                let saved = saved_by(old);
                (edits.iter())
                    .any(|WitnessedEdit { id, .. }| saved.contains(id) && !proven.contains(id))
            };
            if !new.is_empty() {
                testimony.attestations.retain(is_needed);
                testimony.attestations.splice(..0, new);
                renewed.push((edits[0].id, testimony));
            }
        }
        if renewed.is_empty() {
            return Ok(());
        }
        (self.db.write(move |db| witnessed::retestify(db, &renewed))).await
    }

    async fn fetch_runs(&self, group: GroupId, epoch: u32) -> Result<(), Error> {
        loop {
            let (device, seqs) = {
                let mut link = self.link.lock();
                let seqs = link.unfetched.get(&group).into_iter().flatten().copied();
                let seqs = Vec::from_iter(seqs.take(limits::CALL_ITEMS));
                let Some(device) = link.member_in(group).filter(|_| !seqs.is_empty()) else {
                    link.unfetched.remove(&group);
                    return Ok(());
                };
                (device, seqs)
            };
            let question = GetWitnessed {
                group,
                seqs: seqs.clone(),
            };
            let found = match self.link.call(&device, question).await {
                Err(it) if it.error == ProblemCode::InvalidRequest => {
                    return self.fetch_runs_from_log(group, epoch).await;
                }
                found => found.map_err(|problem| Error::Unavailable(problem.to_string()))?,
            };
            let serial = self.link.lock().host.serial;
            let mut attestations = found.runs.iter().flat_map(|it| &it.attestations);
            let is_outdated = attestations.any(|it| it.serial() < serial);
            if found.stale || found.epoch != epoch || is_outdated || found.answered == 0 {
                return Err(unconfirmed());
            }
            let runs = Vec::from_iter(found.runs.into_iter().filter_map(to_keep));
            let seqs = BTreeSet::from_iter(seqs.into_iter().take(found.answered as usize));
            let fetched = seqs.clone();
            let store = move |db: &_| {
                witnessed::add(db, group, epoch, &runs)?;
                (fetched.iter()).try_for_each(|&seq| witnessed::fetched(db, group, seq, seq))
            };
            self.db.write(store).await?;
            let mut link = self.link.lock();
            (link.unfetched.entry(group).or_default()).retain(|it| !seqs.contains(it));
        }
    }

    /// The same, from a host that does not know that call.
    #[expect(clippy::indexing_slicing, reason = "no chunk is empty")]
    async fn fetch_runs_from_log(&self, group: GroupId, epoch: u32) -> Result<(), Error> {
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
            let log = self.link.call(&device, question).await;
            let log = log.map_err(|problem| Error::Unavailable(problem.to_string()))?;
            let reached = match &log.frame {
                Some(frame) => frame.header.unverified()?.last.max(first),
                // The server is behind, or the entries were those of an earlier epoch.
                None if log.stale => return Ok(()),
                None => last,
            };
            let runs = self.testified(&device, (group, epoch), log).await?;
            let store = move |db: &_| {
                witnessed::add(db, group, epoch, &runs)?;
                witnessed::fetched(db, group, first, reached)
            };
            self.db.write(store).await?;
            let mut link = self.link.lock();
            (link.unfetched.entry(group).or_default()).retain(|it| !(first..=reached).contains(it));
        }
    }

    /// The runs in a reply that can be witnessed, each with its first edit's id and with what
    /// the host says of it.
    #[expect(clippy::indexing_slicing, reason = "an opened run has an edit")]
    async fn testified(
        &self,
        device: &Device,
        (group, epoch): (GroupId, u32),
        Log { seq, evidence, .. }: Log,
    ) -> Result<Vec<(EditId, Blob, Testimony)>, Error> {
        let runs = evidence.into_iter();
        let runs = Vec::from_iter(runs.filter_map(|run| Some((WitnessedEdit::all_in(&run)?, run))));
        let ids = Vec::from_iter(
            runs.iter()
                .flat_map(|it| &it.0)
                .flat_map(WitnessedEdit::ids),
        );
        let (verdicts, proofs) = (self.ask_for_proofs(device, (group, epoch), seq, &ids)).await?;
        let testified = |(edits, run): (Vec<WitnessedEdit>, Blob)| {
            let posts = edits.iter().filter_map(|it| it.post);
            let testimony = Testimony {
                attestations: covering(&proofs, &edits),
                overtaken: posts.filter(|it| !is_saved(&verdicts, it)).collect(),
            };
            (edits[0].id, run, testimony)
        };
        Ok(runs.into_iter().map(testified).collect())
    }

    /// What the host confirms of some edits in `epoch`, under the newest key that is known here.
    async fn ask_for_proofs(
        &self,
        device: &Device,
        (group, epoch): (GroupId, u32),
        closings_after: Seq,
        ids: &[EditId],
    ) -> Result<(Verdicts, Proofs), Error> {
        let (mut verdicts, mut attestations) = (Verdicts::new(), Vec::new());
        for ids in ids.chunks(limits::CALL_ITEMS) {
            let question = GetAttestations {
                group,
                ids: ids.to_vec(),
                closings_after,
            };
            let found = self.link.call(device, question).await;
            let found = found.map_err(|problem| Error::Unavailable(problem.to_string()))?;
            // A stale server's verdicts are true, but it may lack some.
            let serial = self.link.lock().host.serial;
            let is_outdated = found.attestations.iter().any(|it| it.serial() < serial);
            if found.stale || found.epoch != epoch || is_outdated {
                return Err(unconfirmed());
            }
            verdicts.extend(found.verdicts.iter().map(|it| (it.id, it.verdict)));
            attestations.extend(found.attestations.into_iter().map(|it| (saved_by(&it), it)));
        }
        Ok((verdicts, attestations))
    }

    /// Carries the runs from earlier epochs that the host lacks. Says whether none is left.
    async fn carry_back(
        &self,
        group: GroupId,
        epoch: u32,
        renewal: &mut Renewal,
    ) -> Result<bool, Error> {
        let (settled, is_over) = self.carry_lost(group, epoch).await?;
        if !settled.is_empty() {
            renewal.add(group);
            let renew = move |db: &_| witnessed::renew(db, &settled, epoch);
            self.db.write(renew).await?;
        }
        Ok(is_over)
    }

    /// The same, and gives the first edit of each run that needs no more carrying.
    #[expect(clippy::indexing_slicing, reason = "an opened run has an edit")]
    pub(super) async fn carry_lost(
        &self,
        group: GroupId,
        epoch: u32,
    ) -> Result<(Vec<EditId>, bool), Error> {
        let runs = self.db.read(move |db| witnessed::before(db, group, epoch));
        let opened = |(run, testimony)| Some((WitnessedEdit::all_in(&run)?, run, testimony));
        let runs = Vec::from_iter(runs.await?.into_iter().filter_map(opened));
        let device = self.link.lock().witness_in(group);
        let Some(device) = device.filter(|_| !runs.is_empty()) else {
            return Ok((Vec::new(), runs.is_empty()));
        };
        let ids = Vec::from_iter(
            runs.iter()
                .flat_map(|it| &it.0)
                .flat_map(WitnessedEdit::ids),
        );
        let mut verdicts = HashMap::new();
        for ids in ids.chunks(limits::CALL_ITEMS) {
            // This needs no right to read, which a seal or the earlier owner may have taken.
            let question = GetAttestations {
                group,
                ids: ids.to_vec(),
                closings_after: Seq::from(u32::MAX),
            };
            match self.link.call(&device, question).await {
                Ok(found) if !found.stale => {
                    verdicts.extend(found.verdicts.iter().map(|it| (it.id, it.verdict)));
                }
                Err(it) if matches!(it.error, ProblemCode::Forbidden | ProblemCode::NotFound) => {
                    return Ok((Vec::new(), false));
                }
                _ => return Err(unconfirmed()),
            }
        }
        let (count, mut settled) = (runs.len(), Vec::new());
        for (edits, run, testimony) in runs {
            let ids = Vec::from_iter(edits.iter().map(|it| it.id));
            let returns = move |db: &_| {
                ids.into_iter()
                    .try_fold(false, |any, id| Ok(any || returning::holds(db, id)?))
            };
            // Its author's own return has it in hand.
            if self.link.lock().returns.reopening || self.db.read(returns).await? {
                continue;
            }
            let mut link = self.link.lock_in(Some(epoch))?;
            let mut open = edits.clone();
            open.retain(|it| it.post.is_none() || !link.returns.carried.is_disowned(group, it.id));
            if link.carry_witnessed(run, &open, testimony, &verdicts)? {
                settled.push(edits[0].id);
            }
        }
        let is_over = settled.len() == count;
        Ok((settled, is_over))
    }
}

fn unconfirmed() -> Error {
    Error::Unavailable("the answer is not confirmed".into())
}
