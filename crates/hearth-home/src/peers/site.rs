//! This server, as one member's session with a peer sees it.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hearth_client::peer::{Archive, BATCH_BYTES, Batch, Cargo, Genuine, Index, Site, Stamp};
use hearth_client::{Client, View};
use hearth_core::rules::Exclusion;
use hearth_core::wire::Problem;
use hearth_core::wire::call::{Body, BodyRef, Method};
use hearth_core::{
    Action, Blob, Class, Device, Did, Edit, EditId, GroupId, Nonce, Receipt, Seq, Verdict,
};
use rusqlite::Connection;
use tokio::time::timeout;

use super::Peers;
use crate::Error;
use crate::clock::now_us;
use crate::following::ReadersKnown;
use crate::link::Note;
use crate::members::Member;
use crate::owning::{Checked, whole_item};
use crate::store::edits::{self, Fate, Stored};
use crate::store::recovered::Recovered;
use crate::store::retractions::{self, Known};
use crate::store::{
    attestations, closings, members, records, returning, settings, stamps, unconfirmed,
};

/// How long a sync waits for another, which may have stalled. After that both may fetch the same edits.
const INTAKE_PATIENCE: Duration = Duration::from_millis(500);

/// The most of a member's edits that one sync asks after in a new epoch.
const DOUBTED: usize = 32_000;

/// A member, at home.
pub(super) struct Resident {
    pub(super) peers: Arc<Peers>,
    pub(super) member: Arc<Member>,
}

impl Resident {
    pub(super) async fn keep_recovered(&self, record: Recovered) -> Result<(), Error> {
        let (recovered, _turn) = (vec![record], self.peers.intake.turn(&self.member).await);
        let checked = Checked {
            recovered,
            ..Checked::default()
        };
        let open = Default::default();
        self.peers
            .owning
            .take_in(self.member.did, checked, &open, false)
            .await
            .map(drop)
    }

    fn seen(&self, group: GroupId) -> Seq {
        (self.peers.link.lock().client().view(group)).map_or(0, View::seq)
    }
}

impl Site for Resident {
    fn device(&self) -> &Device {
        &self.member.device
    }

    fn groups(&self) -> Vec<GroupId> {
        self.peers.link.lock().visible(&self.member.did)
    }

    fn reads(&self, group: GroupId) -> bool {
        let mut link = self.peers.link.lock();
        link.view_for(group, &self.member.did).is_some()
    }

    fn with<T>(&self, work: impl FnOnce(&mut Client, &mut Cargo) -> T) -> T {
        self.peers.driver.lend(work)
    }

    async fn call<M: Method + Send>(&self, input: M) -> Result<M::Output, Problem> {
        self.peers.link.call(&self.member.device, input).await
    }

    async fn queued(&self, group: GroupId) -> io::Result<Vec<Stamp>> {
        let did = self.member.did;
        let queued = self
            .peers
            .db
            .read(move |db| stamps::queued(db, &did, group));
        Ok(queued.await?)
    }

    async fn queued_within(&self, group: GroupId) -> io::Result<Vec<GroupId>> {
        let did = self.member.did;
        let logs = move |db: &Connection| stamps::queued_within(db, &did, group);
        Ok(self.peers.db.read(logs).await?)
    }

    async fn unconfirmed(&self, group: GroupId) -> io::Result<Vec<EditId>> {
        let all = self.peers.db.read(unconfirmed::numbered).await?.into_iter();
        let own = all.filter(|it| group.contains_log(&it.1) && it.2 == self.member.did);
        Ok(own.map(|it| it.0).collect())
    }

    async fn changes_to_private(&self, group: GroupId) -> io::Result<Vec<EditId>> {
        let (did, seq) = (self.member.did, self.seen(group));
        let unseen = move |db: &Connection| edits::changes_to_private(db, &did, group, seq);
        Ok(self.peers.db.read(unseen).await?)
    }

    async fn shuts_out(&self, group: GroupId, peer: Did) -> io::Result<bool> {
        let (did, seq) = (self.member.did, self.seen(group));
        let unseen = (self.peers.db).read(move |db| edits::unseen_deeds(db, &did, group, seq));
        let counts = |it: &&Stored| match it.fate {
            Fate::Decided(Verdict::Rejected(rejection)) => rejection.cause > Some(seq),
            _ => true,
        };
        Ok(unseen
            .await?
            .iter()
            .filter(counts)
            .any(|it| matches!(Exclusion::of(&it.edit.action), Some(Exclusion::Banned(whom) | Exclusion::Removed(whom)) if whom == peer)))
    }

    async fn items(&self, ids: Vec<EditId>, bare: bool) -> io::Result<Batch> {
        let (did, device) = (self.member.did, self.member.device.clone());
        let groups = self.groups().into_iter();
        let trust = |group| (group, self.peers.link.lock().readers_known(group, did));
        let trust = Vec::from_iter(groups.map(trust));
        let batch = self.peers.db.read(move |db| {
            let (epoch, mut bytes) = (settings::host(db)?.epoch, 0);
            let (mut given, mut in_doubt) = (HashSet::new(), HashMap::new());
            for (group, known) in trust {
                let is_known = match known {
                    ReadersKnown::IfNoneLost => returning::reopened(db, group, &did, 1)?.is_empty(),
                    known => known == ReadersKnown::Yes,
                };
                in_doubt.insert(group, !is_known);
            }
            let mut batch = Batch {
                epoch,
                ..Batch::default()
            };
            for id in ids {
                if bytes >= BATCH_BYTES {
                    break;
                }
                batch.answered += 1;
                if let Some(stored) = edits::get(db, id)?.filter(|it| it.author == did) {
                    // Without its text it would pass for erased. It is asked for again at a later meeting.
                    if let Some(uri) = stored.uri().filter(|_| !bare)
                        && crate::store::directives::withhold(db, stored.group, &uri)?
                        && stored.record(db)?.is_some()
                    {
                        continue;
                    }
                    let stored = stored.unchainable_by(&device);
                    // A log that the member does not read goes by its group.
                    let around = || in_doubt.iter().find(|it| it.0.contains_log(&stored.group));
                    let doubt = in_doubt.get(&stored.group).or_else(|| Some(around()?.1));
                    let withheld = stored.withheld || doubt == Some(&true);
                    let mut item = whole_item(db, stored, bare)?;
                    item.withheld = withheld;
                    item.attestations = attestations::not_given(db, id, &mut given)?;
                    bytes += item.bytes();
                    batch.items.push(item);
                }
            }
            Ok(batch)
        });
        Ok(batch.await?)
    }

    async fn foreign(&self, stamps: Vec<Stamp>) -> io::Result<Vec<Stamp>> {
        let foreign = self.peers.db.read(move |db| {
            let foreign =
                |stamp: Stamp| edits::exists(db, stamp.id).map(|own| (!own).then_some(stamp));
            stamps
                .into_iter()
                .filter_map(|it| foreign(it).transpose())
                .collect()
        });
        Ok(foreign.await?)
    }

    async fn records(&self, group: GroupId, mut refs: Vec<BodyRef>) -> io::Result<Vec<Body>> {
        refs.retain(|it| self.peers.link.lock().shows_records(group, it.uri.owner));
        Ok(self
            .peers
            .db
            .read(move |db| records::get_all(db, group, &refs))
            .await?)
    }

    fn settle(&self, receipts: &[&Receipt]) {
        let mut link = self.peers.link.lock();
        for it in receipts {
            link.receive(self.member.did, it);
        }
    }

    async fn doubted(&self, group: GroupId) -> io::Result<(Vec<EditId>, Vec<EditId>)> {
        let did = self.member.did;
        let doubted = self.peers.db.read(move |db| {
            let (closings, _) = closings::unrecalled(db, group)?;
            Ok((returning::reopened(db, group, &did, DOUBTED)?, closings))
        });
        Ok(doubted.await?)
    }

    /// Only a peer has named that epoch. So a new word is for this device alone, whose thief would have the root key too.
    async fn vouch(&self, group: GroupId, epoch: u32) -> io::Result<Option<Blob>> {
        let (did, device) = (self.member.did, &self.member.device);
        let word = match self.peers.members.root(&self.member, None) {
            Ok(root) => Some(Action::vouch(&root.key(), epoch, vec![device.key.public()])),
            Err(Error::NotFound(_)) => {
                self.peers
                    .db
                    .read(move |db| settings::vouch(db, did))
                    .await?
            }
            Err(error) => return Err(error.into()),
        };
        let word = word.filter(|it| matches!(it, Action::Vouch { epoch: of, .. } if *of == epoch));
        let Some(action) = word.filter(|_| !group.is_channel()) else {
            return Ok(None);
        };
        let edit = Edit {
            created_us: now_us(),
            nonce: Nonce(rand::random()),
            after: None,
            action,
        };
        let draft = device.draft(Some(group), &edit).map_err(Error::from)?;
        Ok(Some(device.seal(Some(group), [&draft].into_iter())))
    }

    fn confirm_closings(&self, receipts: &[&Receipt]) {
        let mut link = self.peers.link.lock();
        let epoch = link.host().epoch;
        for it in receipts.iter().filter(|it| Some(it.epoch) == epoch) {
            link.note(Note::Survived(it.group, it.id));
        }
    }

    fn is_alone(&self) -> bool {
        self.peers.link.lock().has_one_member()
    }

    async fn heed(&self, retractions: &[&Genuine]) -> io::Result<()> {
        if retractions.is_empty() {
            return Ok(());
        }
        let runs = Vec::from_iter(retractions.iter().map(|it| it.item.run.clone()));
        let counting = self.peers.db.read(move |db| {
            let mut counting = Vec::new();
            for run in runs {
                let it = Stored::open(run, Fate::Pending)?;
                if !retractions::is_revoked(db, &it.author, it.key)? {
                    let (post, signer) = (it.retracts().map(|uri| (it.group, uri)), Some(it.key));
                    counting.extend(post.map(|post| Known { post, signer }));
                }
            }
            Ok(counting)
        });
        let (counting, mut link) = (counting.await?, self.peers.link.lock());
        counting.into_iter().for_each(|known| link.heed(known));
        Ok(())
    }

    async fn save(&self) -> io::Result<()> {
        // With the host in reach, a view that a crash sets back is soon made up.
        let views = self.peers.link.lock().trouble().is_some();
        Ok(self.peers.driver.save_all(views).await?)
    }
}

impl Archive for Resident {
    async fn intake(&self) -> impl Send {
        timeout(INTAKE_PATIENCE, self.member.intake.lock()).await
    }

    async fn index(&self) -> io::Result<Arc<Index>> {
        let (did, indexes) = (self.member.did, self.peers.indexes.clone());
        let index = self.peers.db.read(move |db| {
            let mut indexes = indexes.lock();
            let changed = stamps::changed(db, &did)?;
            let index = indexes.entry(did).or_default();
            if !changed.is_empty() {
                Arc::make_mut(index).update(changed);
            }
            Ok(index.clone())
        });
        Ok(index.await?)
    }

    async fn keep(
        &self,
        edits: Vec<Genuine>,
        epoch: Option<u32>,
        open: &BTreeSet<EditId>,
    ) -> io::Result<()> {
        let (did, _turn) = (self.member.did, self.peers.intake.turn(&self.member).await);
        self.peers.link.lock().assume_epoch(epoch);
        let takes_back = |it: &Genuine| it.item.erased || it.action.class() == Class::Withdrawal;
        let is_urgent = edits.iter().all(takes_back);
        let mut checked = Checked {
            epoch,
            ..Checked::default()
        };
        for edit in edits {
            let erased = edit.uri().filter(|_| edit.item.erased);
            (checked.tombstones).extend(erased.map(|uri| (edit.group, uri)));
            checked.add(edit.item).map_err(Error::from)?;
        }
        self.peers
            .owning
            .take_in(did, checked, open, is_urgent)
            .await?;
        self.peers.link.settled.notify_waiters();
        Ok(())
    }
}

impl Peers {
    /// Reads the edits of the members who have several devices, so that their first sync is as quick
    /// as any other. If that fails, that sync tries again.
    pub(super) async fn read_indexes(self: &Arc<Self>) {
        for did in self
            .db
            .read(members::with_several_devices)
            .await
            .unwrap_or_default()
        {
            if let Ok(member) = self.members.member(Some(did.as_str())).await {
                drop(
                    Resident {
                        peers: self.clone(),
                        member,
                    }
                    .index()
                    .await,
                );
            }
        }
    }
}
