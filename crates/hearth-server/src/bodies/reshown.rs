//! Getting back what a hiding took from the caches, if the post's owner has gone from the group.
//!
//! A member's server offers a post again when its view shows the unhiding. A former member may have no
//! view, but asks for the list of their posts at each start and every ten minutes. The replica then
//! looks for unhidings, and fetches what it lacks of their posts. One from before they went counts
//! too, since their server may have been away then.

use std::sync::Arc;

use foldhash::HashSet;
use hearth_core::wire::Pass;
use hearth_core::wire::call::Body;
use hearth_core::{Did, EditId, Effect, GroupId, Page, PageKey, Seq, Standing};
use hearth_replica::machine::GroupReader;
use parking_lot::Mutex;

use super::{Bodies, Origin, Shown};
use crate::door::access;
use crate::pass::Asker;
use crate::turns::Line;

/// How many of the newest pages with acts of moderation are searched.
const AUDIT_PAGES: usize = 256;
/// The parts that are asked for at once.
const BATCH: usize = 4;
/// Past this many recalls at once, a further one waits for its owner's next call.
const AT_ONCE: usize = 64;

/// The owners whose posts are being recalled.
#[derive(Default)]
pub(super) struct Recalls(Mutex<HashSet<(GroupId, Did)>>);

impl Bodies {
    /// Begins to fetch the asker's posts that were shown again, if they have gone. Nothing waits for it.
    pub(crate) fn recall(self: &Arc<Self>, origin: Origin, asker: &Asker) {
        let Asker::Member(pass) = asker else { return };
        let (key, mut recalls) = ((origin.group, pass.author), self.recalls.0.lock());
        if recalls.len() >= AT_ONCE || !recalls.insert(key) {
            return;
        }
        let (this, pass) = (self.clone(), pass.clone());
        tokio::spawn(async move {
            let find = move |this: &Self| this.reshown(origin, &pass);
            let posts = this.read(Line::Bodies, find).await.ok().flatten();
            for post in posts.unwrap_or_default() {
                this.recall_post(origin, post).await;
            }
            this.recalls.0.lock().remove(&key);
        });
    }

    /// The current versions of those posts, if they may be shown.
    fn reshown(&self, origin: Origin, pass: &Pass) -> Option<Vec<Shown>> {
        let group = self.node.machine().group(origin.shard, origin.group).ok()?;
        let (head, member) = access::own_row(&group, pass).ok()??;
        (member.standing != Standing::Active).then_some(())?;
        let posts = Vec::from_iter(unhidden(&group, head)?);
        let versions = self.door(origin.shard, origin.group).ok()?.current(&posts);
        let versions = versions.into_iter().flatten();
        Some(
            versions
                .filter(|it| it.reference.uri.owner == pass.author)
                .collect(),
        )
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

/// The posts that the newest acts of moderation have shown again.
#[expect(clippy::indexing_slicing, reason = "the start is within the length")]
fn unhidden(group: &GroupReader, head: Seq) -> Option<HashSet<EditId>> {
    let (_, last_index) = PageKey::audit_numbers(head);
    let indexes = Vec::from_iter((0..=last_index).map(PageKey::AuditIndex));
    let mut keys = Vec::new();
    for index in group.pages(&indexes).ok()?.1 {
        if let Page::AuditIndex(pages) = &*index {
            keys.extend(pages.iter().map(|it| PageKey::Audit(*it)));
        }
    }
    let (newest, mut posts) = (
        &keys[keys.len().saturating_sub(AUDIT_PAGES)..],
        HashSet::default(),
    );
    for page in group.pages(newest).ok()?.1 {
        let Page::Audit(acts) = &*page else { continue };
        for act in acts.iter() {
            if let Effect::Hide {
                post,
                on: false,
                clears: None,
                ..
            } = act.effect
            {
                posts.insert(post);
            }
        }
    }
    Some(posts)
}
