//! Faults that take nothing for good: a volume that is away for a while, and a block that is bad on
//! one disk alone.

use std::io;

use hearth_replica::NodeId;
use hearth_store::disk::{Disk, MemoryDisk};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Cluster, Machine};

/// Holds the files of a volume that is not mounted.
const AWAY: &str = "away";

/// The length and the checksum that each block of a shard's log begins with.
const HEADER_BYTES: u64 = 8;

impl<M: Machine> Cluster<M> {
    /// Kills a node, and leaves it an empty `folder` until [`Cluster::mount`].
    pub fn unmount(&mut self, id: NodeId, folder: &str) {
        self.swap_disk(id, self.disk(id).clone());
        self.oracle.copies.unmount(id);
        move_files(self.disk(id), folder, AWAY, true).expect("the disk is sound");
    }

    /// Starts a node again with its volume back. That `hides` all that the node has written to the
    /// folder meanwhile, or else only adds the files that it lacks.
    pub fn mount(&mut self, id: NodeId, folder: &str, hides: bool) {
        self.swap_disk(id, self.disk(id).clone());
        move_files(self.disk(id), AWAY, folder, hides).expect("the disk is sound");
        self.start(id);
        self.oracle.copies.mount(id);
    }

    /// Flips a bit in one block of a shard's log, if the node has one and `may` allows it. That is
    /// asked with the shard's number and the block's place, which is the same on every node.
    pub fn spoil_block(&mut self, id: NodeId, may: impl FnOnce(&str, u64) -> bool) {
        let disk = self.disk(id).clone();
        let mut paths = disk.paths();
        paths.retain(|path| !path.starts_with(AWAY) && path.ends_with(".blocks"));
        let Some(path) = paths
            .choose(&mut self.rng)
            .filter(|_| !self.nodes[&id].is_failing)
        else {
            return;
        };
        let file = disk.open(path).expect("it is listed");
        let size_bytes = file.size_bytes().expect("the disk is sound");
        let (mut blocks, mut start, mut length) = (Vec::new(), 0, [0; 4]);
        while file.read_at(start, &mut length).is_ok()
            && let end = start + HEADER_BYTES + u64::from(u32::from_le_bytes(length))
            && (start + HEADER_BYTES + 1..=size_bytes).contains(&end)
        {
            blocks.push(start..end);
            start = end;
        }
        let shard = path.split('-').next().unwrap_or_default();
        if let Some(block) = blocks
            .choose(&mut self.rng)
            .filter(|it| may(shard, it.start))
        {
            let (offset, mut byte) = (self.rng.random_range(block.start + 4..block.end), [0]);
            tracing::info!("a flip at byte {offset} of {path} on node {id}");
            self.node(id).is_harmed = true;
            let flipped = (file.read_at(offset, &mut byte))
                .and_then(|()| file.write_at(offset, &[byte[0] ^ 1]))
                .and_then(|()| file.sync());
            flipped.expect("the disk is sound");
        }
    }
}

fn move_files(disk: &MemoryDisk, from: &str, to: &str, hides: bool) -> io::Result<()> {
    let inside = |folder: &str| {
        let (paths, prefix) = (disk.paths(), format!("{folder}/"));
        let names = paths.iter().filter_map(|path| path.strip_prefix(&prefix));
        names.map(String::from).collect::<Vec<_>>()
    };
    let mut folders = std::collections::BTreeSet::new();
    let mut changed = |path: String| {
        folders.extend(path.rsplit_once('/').map(|(folder, _)| folder.to_string()));
        path
    };
    for name in inside(to).into_iter().filter(|_| hides) {
        disk.remove(&changed(format!("{to}/{name}")))?;
    }
    let kept = inside(to);
    for name in inside(from) {
        let path = changed(format!("{from}/{name}"));
        match kept.contains(&name) {
            true => disk.remove(&path)?,
            false => disk.rename(&path, &changed(format!("{to}/{name}")))?,
        }
    }
    (folders.iter()).try_for_each(|folder| disk.folder(folder)?.sync())
}
