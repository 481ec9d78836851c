//! Comparing the cache with the state, for the posts that some entries touch.
//!
//! This is the one place that says what a replica should hold: the current version of each post that
//! is not retracted, and the parts that it pins, but for what was evicted.
//!
//! Safety: a body is erased only under the lock that every way in takes, by a state that was read
//! under it too. So it cannot be one that a later entry has just brought.

use hearth_core::wire::call::Body;
use hearth_core::{Blob, Content, EditId, Effect, Entry, GroupId, Record, Seq};
use hearth_replica::ShardId;
use hearth_replica::machine::Post;
use hearth_store::bodies::Label;

use super::ward::Ward;
use super::{Bodies, Shown, parts};
use crate::door::Version;

/// The entries that are compared at a time.
pub(super) const STEP_ENTRIES: usize = 512;

/// A post as the state has it.
pub(super) struct Standing {
    post: Post,
    /// Its current version and the entry that made that, if replicas may keep its bodies.
    pub(super) kept: Option<(Seq, Shown)>,
}

/// What a comparison has found.
#[derive(Default)]
pub(super) struct Findings {
    /// The posts that the entries touch.
    pub(super) posts: Vec<EditId>,
    /// The entry that made each one's current version, unless it is withdrawn.
    current: Vec<Option<Seq>>,
    /// The entries that made all their versions.
    versions: Vec<Seq>,
    /// The bodies that should be here and are not, each with its version's entry.
    pub(super) lacking: Vec<(Seq, Shown)>,
    /// The compared entries whose posts lack any of those.
    pub(super) incomplete: Vec<Seq>,
    /// The entries that could not be read, or judged by this state.
    pub(super) put_off: Vec<Seq>,
}

/// How one post's bodies differ from what they should be.
struct Difference {
    /// A record that is not the current one.
    wrong: Option<Blob>,
    /// What the parts that the current record does not pin are cached as.
    unpinned: Vec<EditId>,
    lacking: Vec<Shown>,
}

impl Standing {
    fn revisions(&self) -> &[Seq] {
        let revision = self.post.mark.as_ref().and_then(|it| it.revision.as_ref());
        revision.map_or(&[], |it| &it.history)
    }

    fn difference(&self, ward: &Ward) -> Difference {
        let (post, current) = (self.post.wrapper.id, self.kept.map(|it| it.1));
        let held = ward.records.get(&post).map(Blob);
        let (record, wrong) = match held {
            Some(held) if current.is_some_and(|it| it.matches(&held)) => (Some(held), None),
            // One that cannot be read must go all the same, if its post has.
            None if current.is_none() && ward.records.has(&post) => (None, Some(Blob::default())),
            held => (None, held),
        };
        let unpinned = match (&record, current) {
            (Some(record), _) => parts::unpinned(&ward.parts, &post, &Record::parts_of(record)),
            (None, None) => parts::unpinned(&ward.parts, &post, &[]),
            (None, Some(current)) => {
                // Without a list, the missing record may pin any of them.
                let pinned = ward.marks.lock().pins.of(&current);
                pinned.map_or(Vec::new(), |it| parts::unpinned(&ward.parts, &post, &it))
            }
        };
        let lacking = match current.zip(record) {
            None => Vec::from_iter(current),
            Some((current, bytes)) => {
                let (uri, uncached) = (current.reference.uri, false);
                let mut pinned = current.parts(&Body {
                    uri,
                    bytes,
                    uncached,
                });
                let is_here = |id| ward.parts.has(&id) && !unpinned.contains(&id);
                pinned.retain(|part| !is_here(parts::cached_as(part)));
                pinned
            }
        };
        Difference {
            wrong,
            unpinned,
            lacking,
        }
    }
}

impl Bodies {
    /// How some posts stand, and the entry that this is as of, unless the state cannot be read.
    pub(super) fn standing(
        &self,
        shard: ShardId,
        group: GroupId,
        posts: &[EditId],
    ) -> Option<(Seq, Vec<Option<Standing>>)> {
        let door = self.inward_door(shard, group).ok()?;
        let reader = self.node.machine().group(shard, group).ok()?;
        let (head, (_, posts)) = (reader.head().ok()?, reader.posts(posts).ok()?);
        let standing = |post: Post| {
            let version = Version::current(&post.wrapper, post.mark.as_ref());
            let kept = (door.may_keep(&version)).then_some((version.seq, version.shown));
            Standing { post, kept }
        };
        Some((head, posts.into_iter().map(|it| it.map(standing)).collect()))
    }

    /// Erases what these entries' posts should no longer have, and notes in the marks what they lack.
    /// The numbers are sorted. It gives `None` if `round` is over.
    pub(super) fn compare(
        &self,
        ward: &Ward,
        round: u64,
        group: GroupId,
        seqs: &[Seq],
    ) -> Option<Findings> {
        let mut found = Findings::default();
        self.compare_readable(ward, group, seqs, &mut found);
        let mut marks = ward.marks_in(round)?;
        for (post, current) in found.posts.iter().zip(&found.current) {
            marks.pins.outdate(post, *current);
        }
        let mark = marks.of(group);
        for seq in &found.versions {
            mark.holes.remove(*seq);
        }
        mark.holes.extend(found.lacking.iter().map(|it| it.0));
        mark.unswept.extend(&found.put_off);
        mark.put_off.extend(&found.put_off);
        Some(found)
    }

    /// What cannot be read holds up no other entry.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    fn compare_readable(&self, ward: &Ward, group: GroupId, seqs: &[Seq], found: &mut Findings) {
        let Some(posts) = self.touched_by(ward.shard, group, seqs) else {
            return match seqs.split_at(seqs.len() / 2) {
                ([], last) => found.put_off.extend(last),
                (first, second) => {
                    self.compare_readable(ward, group, first, found);
                    self.compare_readable(ward, group, second, found);
                }
            };
        };
        let pinned = self.pinned_in(ward.shard, group).unwrap_or_default();
        for (seq, standing) in posts {
            let (wrapper, difference) = (&standing.post.wrapper, standing.difference(ward));
            found.posts.push(wrapper.id);
            found.current.push(standing.kept.map(|it| it.0));
            let has_outdated = difference.wrong.is_some() || !difference.unpinned.is_empty();
            if has_outdated && self.erase_outdated(ward, group, wrapper.id).is_none() {
                found.put_off.push(seq);
                continue;
            }
            (found.versions).extend(standing.revisions().iter().chain([&wrapper.seq]));
            if let Some((made, current)) = standing.kept {
                let label = Label::new(&group, &current.reference.uri.owner, made);
                let shelf = |it: &Shown| ward.shelves()[usize::from(it.part.is_some())];
                let lacking = difference.lacking.into_iter();
                let lacking =
                    lacking.filter(|it| !shelf(it).is_evicted(label, pinned.contains(&wrapper.id)));
                let before = found.lacking.len();
                found.lacking.extend(lacking.map(|shown| (made, shown)));
                (found.incomplete).extend((found.lacking.len() > before).then_some(seq));
            }
        }
    }

    /// The post that each of these entries touches, if any.
    fn touched_by(
        &self,
        shard: ShardId,
        group: GroupId,
        seqs: &[Seq],
    ) -> Option<Vec<(Seq, Standing)>> {
        let reader = self.node.machine().group(shard, group).ok()?;
        let entries = reader
            .entries(seqs)
            .ok()
            .filter(|it| it.len() == seqs.len())?;
        let touched = entries.iter().filter_map(|it| Some((it.seq, touched(it)?)));
        let (seqs, posts): (Vec<_>, Vec<_>) = touched.unzip();
        let posts = self.standing(shard, group, &posts)?.1;
        (seqs
            .into_iter()
            .zip(posts)
            .map(|(seq, post)| Some((seq, post?))))
        .collect()
    }

    /// Gives `None` if this state cannot tell whether what is cached is outdated, or newer than itself.
    fn erase_outdated(&self, ward: &Ward, group: GroupId, post: EditId) -> Option<()> {
        let look = || {
            let standing = self.standing(ward.shard, group, &[post])?.1.pop()??;
            let held = [
                ward.records.inventory_of([post]),
                ward.parts.inventory_of(parts::ids(&post)),
            ];
            Some(((standing.kept.map(|it| it.0), held), standing))
        };
        // Applying waits for the lock, so the cache's disks are not read under it.
        let (
            marks,
            standing,
            Difference {
                wrong, unpinned, ..
            },
        ) = loop {
            let (before, standing) = look()?;
            let (difference, marks) = (standing.difference(ward), ward.marks.lock());
            if look()?.0 == before {
                break (marks, standing, difference);
            }
        };
        if !marks.is_level && standing.kept.is_some() {
            let reader = self.node.machine().group(ward.shard, group).ok()?;
            let revisions = reader.entries(standing.revisions()).ok()?;
            let known = revisions.iter().filter_map(Entry::content);
            let mut known = known.chain([standing.post.wrapper.current(None)]);
            let record = wrong.as_ref()?;
            known.find(|(_, content): &(_, Content)| content.matches(record))?;
        }
        ward.records.erase_as(&post, wrong.map(|_| post));
        ward.parts.erase_as(&post, unpinned);
        Some(())
    }
}

/// The post whose bodies an entry may bring, outdate or bring back.
pub(super) fn touched(entry: &Entry) -> Option<EditId> {
    match entry.effect {
        Effect::Hide { post, .. } => Some(post),
        _ => entry.withdraws().or(entry.content().map(|(post, _)| post)),
    }
}
