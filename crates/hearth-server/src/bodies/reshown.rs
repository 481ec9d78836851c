//! Getting back what the caches lack, if the post's owner has gone from the group.
//!
//! Earlier releases erased a hidden post, so a member's server offers one again when its view shows the
//! unhiding. A former member may have no view, but asks for the list of their posts at each start and every
//! ten minutes. The replica then fetches those of its [holes](super::marks) that are theirs, however old.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use hearth_core::wire::Pass;
use hearth_core::wire::call::Body;
use hearth_core::{Did, Entry, GroupId, Seq, Standing};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::compare::STEP_ENTRIES;
use super::marks::Seqs;
use super::ward::Ward;
use super::{Bodies, Origin, Shown, TEND_PERIOD};
use crate::door::access;
use crate::pass::Asker;
use crate::turns::Line;

/// What a sweep has not found by then waits for the next call.
const SWEEP_WAIT: Duration = Duration::from_secs(30);
/// The parts that are asked for at once.
const BATCH: usize = 4;
/// Past this many recalls at once, a further one waits for its owner's next call.
const AT_ONCE: usize = 64;

/// The owners whose posts are being recalled.
#[derive(Default)]
pub(super) struct Recalls(Mutex<HashSet<(GroupId, Did)>>);

/// Whose a group's holes are, as far as that has been looked up. So a hole is read once, however many ask.
#[derive(Default)]
pub(super) struct HoleOwners {
    known: Seqs,
    by_owner: HashMap<Did, Seqs>,
}

impl Bodies {
    /// Begins to fetch what is missing of the asker's posts, if they have gone. Nothing waits for it.
    pub(crate) fn recall(self: &Arc<Self>, origin: Origin, asker: &Asker) {
        let Asker::Member(pass) = asker else { return };
        let (key, mut recalls) = ((origin.group, pass.author), self.recalls.0.lock());
        if recalls.len() >= AT_ONCE || !recalls.insert(key) {
            return;
        }
        let (this, pass) = (self.clone(), Pass::clone(pass));
        tokio::spawn(async move {
            this.recall_holes(origin, pass).await;
            this.recalls.0.lock().remove(&key);
        });
    }

    async fn recall_holes(self: &Arc<Self>, origin: Origin, pass: Pass) -> Option<()> {
        let (ward, owner) = (self.ward(origin.shard), pass.author);
        let has_gone = move |this: &Self| {
            let group = this.node.machine().group(origin.shard, origin.group).ok()?;
            let (_, member) = access::own_row(&group, &pass).ok()??;
            (member.standing != Standing::Active).then_some(())
        };
        self.read(Line::Bodies, has_gone).await.ok()??;
        // An unhiding makes its hole only once it is swept.
        let head = [(origin.group, ward.marks.lock().of(origin.group).seq)];
        let swept = async {
            while !ward.marks.lock().is_swept_to(&head) {
                sleep(TEND_PERIOD).await;
            }
        };
        timeout(SWEEP_WAIT, swept).await.ok();
        let holes = ward.marks.lock().of(origin.group).holes.clone();
        let own = Vec::from_iter(self.holes_of(&ward, origin, owner, holes).await?);
        for seqs in own.chunks(STEP_ENTRIES) {
            let entries = self.entries(origin, seqs.to_vec()).await?;
            let posts = Vec::from_iter(entries.iter().filter_map(|it| Some(it.content()?.0)));
            let judge = move |this: &Self| {
                Some(this.door(origin.shard, origin.group).ok()?.current(&posts))
            };
            let versions = self.read(Line::Bodies, judge).await.ok()??;
            for post in versions.into_iter().flatten() {
                self.recall_post(origin, post).await;
            }
        }
        Some(())
    }

    /// Those of `holes` that are one owner's.
    async fn holes_of(
        self: &Arc<Self>,
        ward: &Ward,
        origin: Origin,
        owner: Did,
        holes: Seqs,
    ) -> Option<Seqs> {
        let (round, mut entries) = (ward.marks.lock().round, Vec::<Entry>::new());
        loop {
            let unknown = {
                let mut marks = ward.marks_in(round)?;
                let owners = marks.hole_owners.entry(origin.group).or_default();
                for entry in &entries {
                    owners.known.insert(entry.seq);
                    owners
                        .by_owner
                        .entry(entry.author)
                        .or_default()
                        .insert(entry.seq);
                }
                let unknown = &holes - &owners.known;
                if unknown.is_empty() {
                    return owners.by_owner.get(&owner).map(|own| own & &holes);
                }
                Vec::from_iter(unknown.iter().take(STEP_ENTRIES))
            };
            entries = self
                .entries(origin, unknown)
                .await
                .filter(|it| !it.is_empty())?;
        }
    }

    async fn entries(self: &Arc<Self>, origin: Origin, seqs: Vec<Seq>) -> Option<Vec<Entry>> {
        let read = move |this: &Self| {
            let group = this.node.machine().group(origin.shard, origin.group).ok()?;
            group.entries(&seqs).ok()
        };
        self.read(Line::Upkeep, read).await.ok()?
    }

    async fn recall_post(self: &Arc<Self>, origin: Origin, post: Shown) -> Option<()> {
        let (_, record) = self.obtain(origin, vec![post]).await?.pop()?;
        for parts in post.parts(&record).chunks(BATCH) {
            self.obtain(origin, parts.to_vec()).await?;
        }
        Some(())
    }

    /// Some records, or some parts, unless any cannot be had or cached. The replicas are given those
    /// that were not here.
    async fn obtain(
        self: &Arc<Self>,
        origin: Origin,
        mut wanted: Vec<Shown>,
    ) -> Option<Vec<(Shown, Body)>> {
        let all = wanted.clone();
        let held = self.read(Line::Bodies, move |this| this.held(origin, &all));
        let mut found = held.await.ok()??;
        wanted.retain(|it| found.iter().all(|(held, _)| held.reference != it.reference));
        // On a thin line, one flight brings only some.
        while !wanted.is_empty() {
            let (mut fetched, mut new) = (self.fetch(origin, wanted.clone()).await, Vec::new());
            wanted.retain(|shown| {
                let Some(body) = fetched.remove(&shown.reference).filter(|it| !it.uncached) else {
                    return true;
                };
                new.push((*shown, body.bytes.clone()));
                found.push((*shown, body));
                false
            });
            let group = self.node.machine().group(origin.shard, origin.group);
            let head = group.ok()?.head().ok()?;
            (!new.is_empty() && self.share(origin, head, new).await).then_some(())?;
        }
        Some(found)
    }
}
