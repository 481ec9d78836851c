//! Edits that a copy could not apply, because they need a bad block of the log or of
//! [a layer](super::bad_rows).
//!
//! A command is committed before it is applied, and no replica may then pass over it. If all have
//! the same bad block, such an edit holds up the whole shard, and then ends in a
//! [page that nobody can read](super::lost_pages). So a leader must not propose it.
//! Only two things are read from the log while applying: the timeline page that a post is added to,
//! and the last entry's time in a group whose row is of format 1.
//!
//! The sender of such an edit keeps trying. So a shard with dead ends has a mark in the folder, and
//! they are found again before it is used after a start.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use hearth_core::format::admitted::{mark_revoked, on_conditions, pick};
use hearth_core::page::PAGE_ROWS;
use hearth_core::rules::{Barred, Decided, Twin};
use hearth_core::{Action, Blob, Edit, EditId, GroupId, OpenRun, PageKey, Run};

use super::bad_rows::BadRows;
use super::stored::Stored;
use super::{GroupReader, Shard, Store, folder};
use crate::{Error, ShardId};

/// What one copy cannot apply, in each group.
pub struct DeadEnds {
    in_log: BTreeSet<(GroupId, DeadEnd)>,
    rows: BadRows,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum DeadEnd {
    EveryEdit,
    PostsTo(EditId),
    /// The channel is closed. A new post is rejected, but one that the host had lost is taken back.
    ReturningPostsTo(EditId),
}

/// Those of each shard that has any.
pub(super) type AllDeadEnds = BTreeMap<ShardId, Arc<DeadEnds>>;

impl DeadEnds {
    /// Whether an encoded run has an edit that leads into one. Only for one that might are the
    /// group's rows read.
    pub fn stop(&self, run: &[u8], open: impl Fn(GroupId) -> Option<GroupReader>) -> bool {
        Run::open_admitted(run).is_ok_and(|run| {
            let has = |end| self.in_log.contains(&(run.group, end));
            let is_shut = |channel| {
                has(DeadEnd::PostsTo(channel))
                    || run.precedent.is_some() && has(DeadEnd::ReturningPostsTo(channel))
            };
            let next = self.in_log.range((run.group, DeadEnd::EveryEdit)..).next();
            let has_any = next.is_some_and(|it| it.0 == run.group);
            let twin_of = |id| open(run.group)?.memo(&Twin(id)).ok()?;
            let is_stopped = |(id, edit): &(EditId, Edit)| {
                has_any
                    && edit
                        .action
                        .posts_to()
                        .is_some_and(|it| is_shut(it) || twin_of(it).is_some_and(is_shut))
                    && !open(run.group)
                        .is_some_and(|it| is_settled(&it, &run, *id).unwrap_or(false))
            };
            has(DeadEnd::EveryEdit)
                || !self.rows.is_empty()
                    && open(run.group).is_none_or(|it| self.rows.touch(&it.shard.space, &it.id))
                || run.edits.iter().any(is_stopped)
        })
    }

    /// What to propose in place of a run that is [stopped](Self::stop): only its posts that need no
    /// page any more. If there are none it is no run at all, and so gets no answers.
    pub fn remainder(&self, run: &[u8], open: impl Fn(GroupId) -> Option<GroupReader>) -> Blob {
        let narrow = || {
            let run = Run::open_admitted(run).ok()?;
            let group = open(run.group).filter(|it| !self.rows.touch(&it.shard.space, &it.id))?;
            let is_open = !self.in_log.contains(&(run.group, DeadEnd::EveryEdit));
            (is_open && run.precedent.is_none() && run.picked.is_none()).then_some(())?;
            let may_pass = |(id, edit): &(EditId, Edit)| {
                matches!(edit.action, Action::Post { .. })
                    && is_settled(&group, &run, *id).unwrap_or(false)
            };
            let passing = (0..=u8::MAX).zip(&run.edits).filter(|it| may_pass(it.1));
            let places = Vec::from_iter(passing.map(|it| it.0));
            let picked = pick(&Blob::of(&run.run), None, &places);
            let picked = on_conditions(&picked, &run.conditions);
            (!places.is_empty()).then(|| match run.is_revoked {
                true => mark_revoked(&picked),
                false => picked,
            })
        };
        narrow().unwrap_or_default()
    }

    fn is_empty(&self) -> bool {
        self.in_log.is_empty() && self.rows.is_empty()
    }
}

/// Whether a post will never be added to a page, since it has its verdict or is barred. Neither is
/// undone, so a copy that is behind may say so.
fn is_settled(group: &GroupReader, run: &OpenRun, id: EditId) -> Result<bool, Error> {
    let is_barred = |barred| group.is_barred(&run.run.author, barred);
    let is_decided = match group.decided(&[id])?.1[0] {
        // A precedent may overrule it.
        Some(Decided::Rejected(_)) => run.precedent.is_none(),
        decided => decided.is_some(),
    };
    Ok(is_decided || is_barred(Barred::Edit(id))? || is_barred(Barred::Post(id))?)
}

impl Store {
    /// A shard's dead ends, if it is known to have any. This never waits for the disk.
    pub fn dead_ends(&self, shard: ShardId) -> Option<Arc<DeadEnds>> {
        self.commons.dead_ends.lock().get(&shard).cloned()
    }
}

impl Shard {
    /// Whether the last review has found any.
    pub(super) fn has_dead_ends(&self) -> bool {
        (self.space.commons.dead_ends.lock()).contains_key(&self.space.shard)
    }

    /// Whether the last review has found bad blocks among a group's rows.
    pub(super) fn has_bad_rows(&self, group: &GroupId) -> bool {
        let found = self
            .space
            .commons
            .dead_ends
            .lock()
            .get(&self.space.shard)
            .cloned();
        found.is_some_and(|it| it.rows.touch(&self.space, group))
    }

    /// Looks for dead ends, if this copy has a flaw or its shard had some. That reads all its layers,
    /// and the last page of every channel.
    pub fn review_dead_ends(&self) -> io::Result<()> {
        let (commons, id) = (&self.space.commons, self.space.shard);
        let (disk, mark) = (&*commons.disk, folder::dead_ends(id));
        let is_marked = match disk.open(&mark) {
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            opened => opened.map(|_| true)?,
        };
        let had_some = self.has_dead_ends();
        if !is_marked && !had_some && self.flaw().is_none() && !self.has_stopped_groups() {
            return Ok(());
        }
        let found = match self.find_dead_ends() {
            Ok(found) => Arc::new(found),
            Err(Error::Damaged(_)) => return Ok(()),
            Err(Error::Io(error)) => return Err(error),
        };
        let mut all = commons.dead_ends.lock();
        // A copy that is being replaced must not overrule the next.
        if self.damage().is_some() {
            return Ok(());
        }
        let before = match found.is_empty() {
            true => all.remove(&id),
            false => all.insert(id, found.clone()),
        };
        drop(all);
        let is_new = |end: &&_| before.as_ref().is_none_or(|it| !it.in_log.contains(end));
        for (group, what) in found.in_log.iter().filter(is_new) {
            tracing::error!(shard = %id, %group, ?what, "edits that need a bad block wait while this node leads; if no node has the block, close their channel");
        }
        if !found.rows.is_empty() && before.is_none_or(|it| it.rows.is_empty()) {
            tracing::error!(shard = %id, "groups with rows in a bad block take no edits while this node leads; if no node has those rows, restore a backup");
        }
        match (is_marked, found.is_empty()) {
            (true, true) => folder::remove(disk, &mark),
            // With no room, the next pass of mending tries again.
            (false, false) if disk.create(&mark).is_ok() => disk.sync(),
            _ => Ok(()),
        }
    }

    /// It goes by the files alone, since what is in memory here may not be on a peer, or after a start.
    fn find_dead_ends(&self) -> Result<DeadEnds, Error> {
        let (rows, mut found) = (BadRows::find(&self.space.rows())?, BTreeSet::new());
        if !rows.is_empty() {
            // Mending then looks again, and ends this if it can.
            (self.space.flaw.lock()).get_or_insert("a block of rows is bad");
        }
        let groups = match self.groups() {
            Err(Error::Damaged(_)) if !rows.is_empty() => Vec::new(),
            groups => groups?,
        };
        for group in groups {
            match self.space.read(|| self.dead_ends_of(group)) {
                Ok(ends) => found.extend(ends.into_iter().map(|it| (group, it))),
                // Its rows are among the bad ones.
                Err(Error::Damaged(_)) => self.space.check()?,
                Err(error) => return Err(error),
            }
        }
        Ok(DeadEnds {
            in_log: found,
            rows,
        })
    }

    fn dead_ends_of(&self, group: GroupId) -> Result<Vec<DeadEnd>, Error> {
        let space = &self.space;
        let Some(row) = space.group(&space.rows(), &group)? else {
            return Ok(Vec::new());
        };
        let stored = space.stored(row.number);
        if row.time_ms == 0 && self.fails(|| stored.last_time_ms(row.log.seq()).map(drop))? {
            return Ok(vec![DeadEnd::EveryEdit]);
        }
        let pages = self.unreadable_pages(&stored)?.into_iter();
        Ok(pages.map(|(_, end)| end).collect())
    }

    /// The last page of each channel in which that cannot be made.
    pub(super) fn unreadable_pages(
        &self,
        stored: &Stored,
    ) -> Result<Vec<(PageKey, DeadEnd)>, Error> {
        let (core, mut found) = (stored.page(PageKey::Core)?, Vec::new());
        let channels = (0..).zip(core.core().into_iter().flat_map(|it| &it.channels));
        for (number, channel) in channels {
            let posts = stored.page(PageKey::Count(number))?.count().unwrap_or(0);
            let key = PageKey::Timeline(number, posts / PAGE_ROWS);
            if self.fails(|| stored.check_timeline(key))? {
                let end = match channel.closed {
                    None => DeadEnd::PostsTo(channel.id),
                    Some(_) => DeadEnd::ReturningPostsTo(channel.id),
                };
                found.push((key, end));
            }
        }
        Ok(found)
    }

    fn fails(&self, read: impl FnOnce() -> Result<(), Error>) -> Result<bool, Error> {
        match self.space.read(read) {
            Err(Error::Damaged(_)) => self.space.check().map(|()| true),
            read => read.map(|()| false),
        }
    }
}
