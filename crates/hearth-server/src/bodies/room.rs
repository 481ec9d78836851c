//! How large the caches may grow, and keeping them within that.
//!
//! They may take whatever the disk has free, but for a reserve. As the logs grow into the reserve, the
//! caches shrink. On one disk, attachments give way to texts until they have a quarter of the room.
//!
//! A cache that has room looks for what was evicted, here or elsewhere: on the other replicas, and with the owners.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::{EditId, GroupId, PageKey};
use hearth_replica::ShardId;
use hearth_store::bodies::{BodyCache, Usage};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::{Bodies, memory};
use crate::Config;

/// Where the texts and the attachments are in the data folder.
pub(super) const FOLDERS: [&str; 2] = ["bodies", "bodies/parts"];
const PERIOD: Duration = Duration::from_millis(500);
/// The reserve: this much, and this part of what the caches could take.
const RESERVE_BYTES: u64 = 768 << 20;
const RESERVE_PART: u64 = 8;
/// A cache may always take this much, since giving it up would hardly help the logs.
const LEAST_BYTES: u64 = 64 << 20;
/// A cache has room again when this part of what it may take is free. Evicting frees at most an eighth.
const SPARE_PART: u64 = 4;
/// A cache's index may take a quarter of the memory, at 27 bytes for each body.
const MEMORY_BYTES_PER_BODY: u64 = 4 * 27;

/// What bounds the caches, beside the disk.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// The operator's, for texts and for attachments.
    set_mib: [Option<u32>; 2],
    bodies: u64,
}

/// One cache and its disk.
#[derive(Clone, Copy)]
struct Survey {
    usage: Usage,
    free_bytes: u64,
    device: u64,
}

impl Limits {
    pub(super) fn of(config: &Config) -> Self {
        Self {
            set_mib: [config.body_cache_mib, config.attachment_cache_mib],
            bodies: memory::limit_bytes() / MEMORY_BYTES_PER_BODY,
        }
    }

    /// The bytes that texts may take, and that attachments may.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    fn allowed(&self, both @ [texts, parts]: [Survey; 2]) -> [u64; 2] {
        let room = |bytes: u64| (bytes - bytes / RESERVE_PART).saturating_sub(RESERVE_BYTES);
        let [text_bytes, part_bytes] = both.map(|it| it.usage.size_bytes);
        let by_disk = if texts.device == parts.device {
            let room = room(text_bytes + part_bytes + texts.free_bytes);
            [
                room - part_bytes.min(room / 4),
                room - text_bytes.min(room - room / 4),
            ]
        } else {
            both.map(|it| room(it.usage.size_bytes + it.free_bytes))
        };
        std::array::from_fn(|cache| {
            let Usage {
                size_bytes, bodies, ..
            } = both[cache].usage;
            let by_memory = (bodies > self.bodies).then(|| size_bytes / bodies * self.bodies);
            let set = self.set_mib[cache].map(|mib| u64::from(mib) << 20);
            (set.into_iter().chain(by_memory)).fold(by_disk[cache].max(LEAST_BYTES), u64::min)
        })
    }
}

impl Bodies {
    pub(super) async fn keep_within(self: Arc<Self>, limits: Limits) {
        loop {
            tokio::time::sleep(PERIOD).await;
            let this = self.clone();
            if let Ok(Err(error)) = spawn_blocking(move || this.shrink(limits)).await {
                self.fail(error);
            }
        }
    }

    fn shrink(&self, limits: Limits) -> io::Result<()> {
        // Until then the caches seem smaller than they are.
        let is_indexed = self.wards().iter().all(|it| self.is_indexed(it.shard));
        let texts = self.survey(&self.cache, FOLDERS[0]);
        let Some(surveys) = texts.zip(self.survey(&self.parts, FOLDERS[1])) else {
            return Ok(());
        };
        let [text_bytes, part_bytes] = limits.allowed(surveys.into());
        let both = [(surveys.0.usage, text_bytes), (surveys.1.usage, part_bytes)];
        for (cache, (usage, allowed_bytes)) in both.into_iter().enumerate() {
            let has_room = |used, allowed: u64| used < allowed - allowed / SPARE_PART;
            if has_room(usage.size_bytes, allowed_bytes)
                && has_room(usage.bodies, limits.bodies)
                && is_indexed
            {
                self.fetch_back(cache)?;
            }
        }
        // A replica may be unable to tell its pins just because it has no room to catch up in.
        let is_urgent = surveys.0.free_bytes.min(surveys.1.free_bytes) < RESERVE_BYTES;
        let pinned =
            |shard| (is_urgent || self.node.route(shard).answers).then(|| self.pinned(shard));
        self.parts.shrink(part_bytes, |shard| {
            Some(pinned(shard)?.iter().flat_map(super::parts::ids).collect())
        })?;
        self.cache.shrink(text_bytes, pinned)
    }

    /// Makes holes of the evicted records, or else parts, and has their owners asked until those are filled.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    fn fetch_back(&self, cache: usize) -> io::Result<()> {
        for ward in self.wards() {
            let shelf = ward.shelves()[cache];
            if shelf.has_known_evictions() {
                (ward.marks.lock().asks_owners_since).get_or_insert_with(Instant::now);
                if shelf.forget_evictions() {
                    ward.seek_again()?;
                }
            }
        }
        Ok(())
    }

    fn survey(&self, cache: &BodyCache, folder: &str) -> Option<Survey> {
        let path = self.node.data_path().join(folder);
        let disk = rustix::fs::statvfs(&path).ok()?;
        Some(Survey {
            usage: cache.usage(),
            free_bytes: disk.f_bavail.saturating_mul(disk.f_frsize).min(1 << 60),
            device: path.metadata().ok()?.dev(),
        })
    }

    /// The pinned posts of a shard's groups, as far as this replica can tell.
    fn pinned(&self, shard: ShardId) -> Vec<EditId> {
        let pinned = |group| self.pinned_in(shard, group).unwrap_or_default();
        self.logs_in(shard).into_iter().flat_map(pinned).collect()
    }

    /// A shard's groups and their private channels, which the catalog does not list. This may read the disk.
    pub(super) fn logs_in(&self, shard: ShardId) -> Vec<GroupId> {
        let mut logs = self.node.machine().groups(shard).unwrap_or_default();
        logs.retain(GroupId::is_channel);
        logs.extend(self.node.catalog().groups_in(shard));
        logs
    }

    /// A group's pinned posts. This may read the disk.
    #[expect(
        clippy::indexing_slicing,
        reason = "a read gives one result for each key"
    )]
    pub(super) fn pinned_in(&self, shard: ShardId, group: GroupId) -> Option<Vec<EditId>> {
        let group = self.node.machine().unagreed_group(shard, group).ok()?;
        let (_, pages) = group.pages(&[PageKey::Core]).ok()?;
        let pins = pages[0].core()?.lists.iter().flat_map(|list| list.pinned());
        Some(pins.map(|pin| pin.post).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;
    const NONE: Limits = Limits {
        set_mib: [None; 2],
        bodies: u64::MAX,
    };

    fn survey(size_bytes: u64, free_bytes: u64, device: u64) -> Survey {
        let usage = Usage {
            size_bytes,
            bodies: size_bytes / 128,
            ..Usage::default()
        };
        Survey {
            usage,
            free_bytes,
            device,
        }
    }

    /// Whether texts and attachments of these sizes in GiB must shrink.
    fn over(texts: u64, parts: u64, free: u64) -> [bool; 2] {
        let allowed = NONE.allowed([texts, parts].map(|it| survey(it * GIB, free * GIB, 0)));
        [allowed[0] < texts * GIB, allowed[1] < parts * GIB]
    }

    #[test]
    fn the_caches_grow_with_the_disk_and_attachments_give_way_first() {
        assert_eq!(over(80, 0, 20), [false, false]);
        assert_eq!(over(0, 80, 20), [false, false]);
        assert_eq!(over(45, 45, 10), [false, true]);
        assert_eq!(over(80, 10, 10), [true, false]);
    }

    #[test]
    fn a_full_disk_leaves_a_small_cache_alone_and_costs_nothing_on_another_disk() {
        let allowed = NONE.allowed([survey(1000, 0, 0), survey(GIB, 7 * GIB, 1)]);
        assert_eq!(allowed, [LEAST_BYTES, 7 * GIB - RESERVE_BYTES]);
    }

    #[test]
    fn the_memory_and_the_operator_bound_them_too() {
        let limits = Limits {
            set_mib: [None, Some(1)],
            bodies: GIB / 256,
        };
        assert_eq!(
            limits.allowed([survey(GIB, 99 * GIB, 0); 2]),
            [GIB / 2, 1 << 20]
        );
    }
}
