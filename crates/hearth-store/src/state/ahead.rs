//! Reading cold posts on another thread, just before the runs that name them are admitted.
//!
//! Once a group outgrows memory, about one edit in seven names a post whose verdict and marks are
//! only on disk. This only fills the caches, so it may be late or left out, and nobody waits for it.
//!
//! Safety: a verdict never changes. A page that memory lacks is as the newest stored flush left it,
//! so one that was read ahead is used only if no flush has been stored since its rows were taken.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hearth_core::rules::{Decided, Made};
use hearth_core::{Action, EditId, GroupId, OpenRun, Page, PageKey};
use parking_lot::Mutex;

use super::group::Recalled;
use super::keys::GroupNo;
use super::shard::Shard;
use super::stored::Stored;
use crate::Error;
use crate::layers::Rows;

/// The cold posts that a row of runs names.
pub struct Ahead {
    shard: Arc<Shard>,
    rows: Arc<Rows>,
    /// How many flushes were stored when `rows` were taken.
    flushes: u64,
    /// In the order of their runs.
    posts: Vec<ColdPost>,
}

struct ColdPost {
    /// Its run's place in the row.
    run: usize,
    group: (GroupId, GroupNo),
    id: EditId,
    stage: Mutex<Stage>,
}

enum Stage {
    Wanted,
    Read(Recalled),
    /// Its run's turn has come.
    Passed,
}

impl Ahead {
    /// Finds the posts that `runs` name and that seem too old to be in memory.
    pub fn new<'a>(shard: &Arc<Shard>, runs: impl Iterator<Item = &'a OpenRun>) -> Self {
        let (live, mut posts) = (shard.live.lock(), Vec::new());
        for (place, run) in runs.enumerate() {
            let Some(group) = live.groups.get(&run.group) else {
                continue;
            };
            let named = run.edits.iter().filter_map(|it| named_post(&it.1.action));
            posts.extend(named.filter(|id| group.is_cold(id)).map(|id| ColdPost {
                run: place,
                group: (run.group, group.number),
                id,
                stage: Mutex::new(Stage::Wanted),
            }));
        }
        Self {
            shard: shard.clone(),
            rows: shard.space.rows(),
            flushes: live.flushes,
            posts,
        }
    }

    /// How many there are.
    pub fn post_count(&self) -> usize {
        self.posts.len()
    }

    /// Reads them, on any thread. A failure is left for admitting to meet again.
    pub fn read(&self) {
        for post in &self.posts {
            let mut stage = post.stage.lock();
            if let Stage::Wanted = *stage
                && let Ok(Some(recalled)) = self.recall(post)
            {
                *stage = Stage::Read(recalled);
            }
        }
    }

    fn recall(&self, post: &ColdPost) -> Result<Option<Recalled>, Error> {
        let stored = Stored::new(&self.shard.space, self.rows.clone(), post.group.1);
        let Some(decided) = stored.decided(&post.id)? else {
            return Ok(None);
        };
        let mut marks: Option<(PageKey, Arc<Page>)> = None;
        if let Decided::Saved {
            made: Made::Post(at, _),
            ..
        } = decided
        {
            marks = Some((PageKey::marks(at), stored.page(PageKey::marks(at))?));
        }
        Ok(Some(Recalled { decided, marks }))
    }

    /// Puts into memory what has been read for the run at `place`, whose turn has come.
    pub fn deliver(&self, place: usize) {
        let first = self.posts.partition_point(|post| post.run < place);
        for post in self.posts[first..].iter().take_while(|it| it.run == place) {
            let stage = post.stage.try_lock();
            let stage = stage.map(|mut stage| mem::replace(&mut *stage, Stage::Passed));
            let Some(Stage::Read(recalled)) = stage else {
                continue;
            };
            let live = &mut *self.shard.live.lock();
            if live.flushes == self.flushes
                && let Some(group) = live.groups.get_mut(&post.group.0)
            {
                let grown_bytes = group.take_in(post.id, recalled);
                let young_bytes = &self.shard.space.commons.young_bytes;
                young_bytes.fetch_add(grown_bytes as isize, Relaxed);
            }
        }
    }
}

fn named_post(action: &Action) -> Option<EditId> {
    match *action {
        Action::React { post, .. }
        | Action::Revise { post, .. }
        | Action::Retract { post }
        | Action::ClearReaction { post, .. }
        | Action::Hide { post, .. } => Some(post),
        Action::Post { parent, .. } => parent,
        Action::Found { .. }
        | Action::SetProfile { .. }
        | Action::HandOver { .. }
        | Action::Join { .. }
        | Action::RequestJoin { .. }
        | Action::Approve { .. }
        | Action::SetDoor { .. }
        | Action::Leave { .. }
        | Action::SetName { .. }
        | Action::GiveReason { .. }
        | Action::CreateInvite { .. }
        | Action::RevokeInvite { .. }
        | Action::CreateChannel { .. }
        | Action::CreatePrivateChannel { .. }
        | Action::RenameChannel { .. }
        | Action::CloseChannel { .. }
        | Action::LimitChannel { .. }
        | Action::CreateRole { .. }
        | Action::ChangeRole { .. }
        | Action::AssignRole { .. }
        | Action::Pin { .. }
        | Action::MovePin { .. }
        | Action::Unpin { .. }
        | Action::Remove { .. }
        | Action::Ban { .. }
        | Action::BanAndHide { .. }
        | Action::Timeout { .. }
        | Action::Abandon { .. }
        | Action::RevokeKey { .. }
        | Action::Recall { .. }
        | Action::Report { .. }
        | Action::Vouch { .. }
        | Action::Claim { .. }
        | Action::EndSeal { .. }
        | Action::Prove { .. } => None,
    }
}
