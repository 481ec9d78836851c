//! Seeing to the texts in [`transit`](super::transit) that no entry has taken.
//!
//! Such a text came behind its entry, did not fit on its shelf, was found at a start, or is of an edit that
//! was rejected or has yet to be decided. This replica's own verdicts say which. One that is undecided goes
//! all the same once its post is retracted.

use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use hearth_core::rules::Decided;
use hearth_core::{Blob, Content, EditId, GroupId, PostUri};
use hearth_replica::ShardId;

use super::retracted::OwnedPost;
use super::transit::Held;
use super::{Bodies, Shown};

/// The looks at one text are half its age apart, and at most this far.
const LOOK_PERIOD: Duration = Duration::from_secs(2);

/// Edits whose texts wait, with their posts, by group.
type Due = HashMap<(ShardId, GroupId), Vec<(EditId, OwnedPost)>>;

fn add(due: &mut Due, edit: EditId, held: &Held) {
    let edits = due.entry((held.address.shard, held.address.group));
    edits.or_default().push((edit, held.owned_post()));
}

impl Bodies {
    /// Lets go of the late texts whose edits have verdicts, caching those that are current.
    pub(super) fn cache_latecomers(&self) {
        let (mut due, mut lags, now) = (Due::default(), HashMap::default(), Instant::now());
        self.transit.lock().forget_all(|edit, held| {
            let (shard, age) = (held.address.shard, now - held.came);
            if now >= held.look_at {
                held.look_at = now + LOOK_PERIOD.min(age / 2);
                let is_first = !std::mem::replace(&mut held.is_late, true);
                if is_first {
                    // It must not keep the texts that came with it in memory.
                    held.body = Bytes::copy_from_slice(&held.body);
                }
                // A replica that lags will come to most of them by itself.
                let lags = *(lags.entry(shard)).or_insert_with(|| self.node.route(shard).lags);
                if held.kind.is_cached() && (is_first || !lags) {
                    add(&mut due, *edit, held);
                }
            }
            held.has_passed(now)
        });
        self.transit.lock().forget_retracted();
        self.cache_decided(due);
        self.transit.lock().forget_retracted();
    }

    /// The same for a node that is stopping, and so cannot wait for them to be late. Says whether all the
    /// current ones are cached.
    pub(super) fn cache_waiting(&self) -> bool {
        let mut due = Due::default();
        for (edit, held) in &self.transit.lock().by_edit {
            if held.kind.is_cached() {
                add(&mut due, *edit, held);
            }
        }
        self.cache_decided(due)
    }

    fn cache_decided(&self, due: Due) -> bool {
        let cache = |((shard, group), due): (_, Vec<_>)| self.cache_group(shard, group, &due);
        due.into_iter()
            .map(cache)
            .filter(|it| *it == Some(false))
            .count()
            == 0
    }

    /// A saved text stops waiting only once it is on the shelf, so that it is always found in one of the two.
    /// Gives `None` if the group cannot be read.
    fn cache_group(
        &self,
        shard: ShardId,
        group: GroupId,
        due: &[(EditId, OwnedPost)],
    ) -> Option<bool> {
        let origin = self.origin(shard, group);
        let reader = self.node.machine().group(shard, group).ok()?;
        let verdicts = reader.decided(&Vec::from_iter(due.iter().map(|it| it.0)));
        let (verdicts, mut edits, mut posts) = (verdicts.ok()?.1, Vec::new(), Vec::new());
        for (&(edit, post), verdict) in due.iter().zip(verdicts) {
            match verdict {
                Some(Decided::Saved { .. }) => {
                    edits.push(edit);
                    posts.push(post.2);
                }
                Some(_) => self.transit.lock().forget(edit, |_| true),
                None if self.is_retracted(shard, post) == Some(true) => {
                    self.transit.lock().retracted.add(post);
                }
                None => {}
            }
        }
        if edits.is_empty() {
            return Some(true);
        }
        let (mut current, mut texts) = (Vec::new(), Vec::new());
        for (edit, post) in edits
            .into_iter()
            .zip(self.standing(shard, group, &posts)?.1)
        {
            match post
                .and_then(|it| it.kept)
                .filter(|it| it.1.version == edit)
            {
                Some((seq, _)) => {
                    let text = self.waiting_text(edit);
                    current.extend(text.is_some().then_some((edit, seq)));
                    texts.extend(text);
                }
                None => self.transit.lock().forget(edit, |_| true),
            }
        }
        let losses = self.ward(shard).records.losses();
        let is_cached = texts.is_empty() || self.refill(origin, &texts);
        if is_cached {
            let mut waiting = self.transit.lock();
            (current.into_iter()).for_each(|it| _ = waiting.shelve(it, losses, |_| true));
        }
        Some(is_cached)
    }

    fn waiting_text(&self, edit: EditId) -> Option<(Shown, Blob)> {
        let copy = |it: &Held| (it.address.owner, it.post, it.body.clone());
        let (owner, post, body) = self.transit.lock().by_edit.get(&edit).map(copy)?;
        let shown = Shown::record(PostUri { owner, post }, edit, Content::of(&body));
        Some((shown, Blob(body)))
    }
}
