//! Keeping what it will take to bring members' edits back, should the host lose them.
//!
//! An attestation comes with each verdict. The host is asked only for the rest: edits that a carrier
//! or another device delivered, and all of them once it has a new epoch or a new signing key.
//!
//! A revoked device's edit that has failed here may still be saved, by that device or a witness. No sync
//! tells of that, and a view need not show it, so the host is asked about those edits again and again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::wire::call::{EditVerdict, GetAttestations, GetVerdicts};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{Device, Did, EditId, GroupId, Verdict, limits};
use tokio::time::{Instant, sleep, timeout};

use super::Returner;
use crate::Error;
use crate::clock::now_us;
use crate::link::{Link, Note};
use crate::store::edits::Fate;
use crate::store::{attestations, closings, edits, false_epochs};

/// How long to leave a group whose call failed, and how often to look for one.
pub(crate) const PAUSE: Duration = Duration::from_secs(2);

/// The longest pause between two looks for revoked devices' edits. A new connection begins with [`PAUSE`].
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// How many runs of one edit each are sure to fit in a call.
const SHOWN_RUNS: usize = limits::CLIENT_MESSAGE_BYTES / (2 * limits::EDIT_BYTES);

impl Returner {
    /// Asks for the attestations that are missing, for ever.
    pub(crate) async fn keep_attesting(self: Arc<Self>) {
        let mut failed = HashMap::<(GroupId, Did), Instant>::new();
        loop {
            let settled = self.link.settled.notified();
            failed.retain(|_, at| at.elapsed() < PAUSE);
            let mut due = Vec::new();
            if self.link.lock().trouble().is_none() {
                let found = self
                    .db
                    .read(|db| Ok((attestations::due(db)?, closings::due(db, now_us() / 1000)?)));
                let found = found.await.inspect_err(|error| tracing::error!("{error}"));
                let ((pairs, groups), link) = (found.unwrap_or_default(), self.link.lock());
                let with_asker = |group| Some((group, link.member_in(group)?.author));
                due = pairs;
                if link.lacked_room.is_none_or(|it| it.elapsed() > PAUSE) {
                    due.extend(groups.into_iter().filter_map(with_asker));
                }
            }
            due.retain(|pair| !failed.contains_key(pair));
            if due.is_empty() {
                timeout(PAUSE, settled).await.ok();
            }
            for (group, author) in due {
                if let Err(error) = self.attest_some(group, author).await {
                    tracing::debug!("no attestations of {group} for now: {error}");
                    failed.insert((group, author), Instant::now());
                }
            }
        }
    }

    async fn attest_some(&self, group: GroupId, author: Did) -> Result<(), Error> {
        let ids = self
            .db
            .read(move |db| attestations::unchecked(db, group, &author));
        self.attest(group, author, ids.await?).await
    }

    /// Looks for the revoked devices' edits that were saved after all, and for the groups that take a
    /// member's pass again, for ever.
    pub(crate) async fn keep_asking_again(self: Arc<Self>) {
        let mut connected = Instant::now();
        loop {
            let pause = (connected.elapsed() / 8).clamp(PAUSE, LONGEST_PAUSE);
            let is_offline = |link: &mut Link| link.trouble().map(drop);
            if (self.link.until(Instant::now() + pause, is_offline).await).is_some() {
                sleep(PAUSE).await;
                connected = Instant::now();
                continue;
            }
            self.link.lock().try_refused_again();
            self.ask_after_seals().await;
            self.link.changed.notify_waiters();
            if let Err(error) = self.ask_after_disowned().await {
                tracing::debug!("no word of revoked devices' edits for now: {error}");
            }
        }
    }

    async fn ask_after_disowned(&self) -> Result<(), Error> {
        let mut pairs = HashMap::<_, Vec<_>>::new();
        let has_lost = self.link.lock().host.epoch > Some(1);
        let failed = self.db.read(move |db| attestations::disowned(db, has_lost));
        for (group, author, id) in failed.await? {
            pairs.entry((group, author)).or_default().push(id);
        }
        for ((group, author), ids) in pairs {
            let device = self.link.lock().devices.get(&author).cloned();
            let Some(device) = device else {
                continue;
            };
            for ids in ids.chunks(limits::CALL_ITEMS) {
                // This call needs no right to read. Its attestations of rejections are not kept again.
                let question = GetAttestations {
                    group,
                    ids: ids.to_vec(),
                    closings_after: 0,
                };
                let found = self.link.call(&device, question).await;
                if (found.as_ref()).is_err_and(|it| it.error == ProblemCode::NotFound) {
                    self.ask_by_runs(&device, group, ids).await?;
                }
                let found = found.into_iter().flat_map(|it| it.verdicts);
                let saved = found.filter(|it| matches!(it.verdict, Verdict::Saved(_)));
                let saved = Vec::from_iter(saved.map(|it| it.id));
                if !saved.is_empty() {
                    self.attest(group, author, saved).await?;
                    self.link.lock().doubt_records(group, author, 0);
                }
            }
            if self.link.lock().host.epoch > Some(1) {
                self.sign_again(author, ids).await?;
            }
        }
        Ok(())
    }

    /// The host attests nothing to a revoked device, but gives anyone the receipt for a run that they show.
    async fn ask_by_runs(
        &self,
        device: &Device,
        group: GroupId,
        ids: &[EditId],
    ) -> Result<(), Error> {
        for ids in ids.chunks(SHOWN_RUNS).map(<[_]>::to_vec) {
            let runs = self.db.read(move |db| {
                let stored = ids.iter().filter_map(|id| edits::get(db, *id).transpose());
                stored.map(|it| Ok(it?.run)).collect()
            });
            let question = GetVerdicts {
                group,
                ids: Vec::new(),
                runs: runs.await?,
                signed: true,
            };
            let found = self.link.call(device, question).await.into_iter();
            let receipts = found
                .flat_map(|it| it.receipts)
                .flat_map(|it| it.unverified());
            for receipt in receipts.filter(|it| matches!(it.verdict, Verdict::Saved(_))) {
                self.link.lock().receive(device.author, &receipt);
                self.link.unsaved.notify_one();
            }
        }
        Ok(())
    }

    async fn attest(&self, group: GroupId, author: Did, ids: Vec<EditId>) -> Result<(), Error> {
        let asked = ids.clone();
        let suspects = self.db.read(move |db| false_epochs::suspects(db, &asked));
        let mut suspects = suspects.await?;
        let asking = self.ask_about(group, author, ids.clone(), |link, found| {
            for it in &found {
                let seq = suspects.get(&it.id).and_then(|it| it.seq);
                if seq.is_none_or(|seq| it.verdict == Verdict::Saved(seq)) {
                    suspects.remove(&it.id);
                }
            }
            // What was refused here, or rejected before a loss, may have been saved by another way.
            let saved = found
                .iter()
                .filter(|it| matches!(it.verdict, Verdict::Saved(_)));
            for it in saved {
                link.guarding.stopped.remove(&it.id);
                (link.notes).push(Note::Settled(it.id, Fate::Decided(it.verdict)));
            }
            link.notes.push(Note::Checked(ids));
        });
        let ((), report) = asking.await?;
        {
            let link = &mut *self.link.lock();
            // Without a `report`, the host may only have declined to answer. A proof by the present key
            // shows that it has gone back in time.
            let present = link.client().greeted_serial();
            suspects.retain(|_, it| report.is_some() && it.serial < present);
            let forged = suspects.into_keys();
            (link.notes).extend(forged.map(|id| Note::FalseVerdict(group, author, id)));
            // A peer's frame may have overtaken the reply.
            link.notes.extend(link.shown.drain(..).map(Note::Shown));
        }
        self.driver.save(false).await
    }

    /// Asks the host for the verdicts on up to a call's worth of edits, gives them to `take`, and
    /// then keeps their attestations. It fails unless the answer is confirmed, and of this epoch.
    pub(crate) async fn look_up<T>(
        &self,
        group: GroupId,
        author: Did,
        ids: Vec<EditId>,
        take: impl FnOnce(&mut Link, Vec<EditVerdict>) -> T,
    ) -> Result<T, Error> {
        Ok(self.ask_about(group, author, ids, take).await?.0)
    }

    /// The same, and also whether the host wants this device's report, if it says.
    pub(crate) async fn ask_about<T>(
        &self,
        group: GroupId,
        author: Did,
        ids: Vec<EditId>,
        take: impl FnOnce(&mut Link, Vec<EditVerdict>) -> T,
    ) -> Result<(T, Option<bool>), Error> {
        let (device, epoch) = {
            let link = self.link.lock();
            (link.devices.get(&author).cloned(), link.host.epoch)
        };
        let device =
            device.ok_or_else(|| Error::NotFound(format!("{author} does not live here")))?;
        let log = (group, epoch.unwrap_or(0));
        let (listed, seen) = self.db.read(move |db| closings::listing(db, log)).await?;
        let question = GetAttestations {
            group,
            ids,
            closings_after: listed,
        };
        let reply = self.link.call(&device, question).await;
        let mut link = self.link.lock();
        let epoch = link.learn_from_reply(epoch, reply.as_ref().ok().map(|found| found.epoch));
        let (is_current, log) = (link.host.epoch == epoch, (group, epoch.unwrap_or(0)));
        // The host tells of closings only to a pass that it takes.
        let mut is_told = link.acting_in(group).any(|it| it == author);
        let taken = match reply {
            Ok(found) if is_current && !found.stale && Some(found.epoch) == epoch => {
                let taken = take(&mut link, found.verdicts);
                if is_told && found.readers.is_none() && link.acting_in(group).nth(1).is_some() {
                    link.refuse(group, author);
                    is_told = false;
                }
                let readers = found.readers.map(|it| Note::Readers(log, it, true));
                let attested = found.attestations.into_iter().map(Note::Attested);
                link.notes.extend(readers.into_iter().chain(attested));
                Ok((taken, found.report))
            }
            Err(Problem {
                error: ProblemCode::NotFound,
                ..
            }) if is_current => Ok((take(&mut link, Vec::new()), None)),
            Ok(_) => Err(Error::Unavailable(
                "the host could not confirm its answer".into(),
            )),
            Err(problem) => Err(Error::Unavailable(problem.to_string())),
        };
        link.notes
            .extend((taken.is_ok() && is_told && seen > 0).then_some(Note::Listed(log, seen)));
        self.link.unsaved.notify_one();
        taken
    }
}
