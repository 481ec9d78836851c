//! What a shelf has evicted, so that nobody takes it for lost and fetches it again.
//!
//! A member's bodies go oldest first, so one number for each account is enough: its *horizon*, the
//! entry of the newest that has gone. Pinned bodies go later, and have a horizon of their own.

use std::io;

use foldhash::HashMap;
use hearth_core::Seq;
use serde::{Deserialize, Serialize};

use super::label::{Account, Label};
use crate::disk::Disk;

pub(super) const NAME: &str = "evicted";
/// The file's name while it is being written.
pub(super) const NEW_NAME: &str = "evicted.new";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Evicted {
    /// How many bodies have gone.
    pub(super) count: u64,
    /// By account, and whether the bodies are pinned.
    horizons: HashMap<(Account, bool), Seq>,
    #[serde(skip)]
    is_changed: bool,
}

impl Evicted {
    /// What the file says. If it is damaged, the only cost is that bodies are fetched again.
    pub(super) fn read(disk: &dyn Disk) -> Self {
        let read = || {
            let file = disk.open(NAME).ok()?;
            let mut bytes = vec![0; file.size_bytes().ok()? as usize];
            file.read_at(0, &mut bytes).ok()?;
            let (bytes, checksum) = bytes.split_last_chunk()?;
            let is_sound = crc32fast::hash(bytes) == u32::from_le_bytes(*checksum);
            is_sound.then(|| postcard::from_bytes(bytes).ok())?
        };
        read().unwrap_or_default()
    }

    pub(super) fn covers(&self, label: Label, is_pinned: bool) -> bool {
        self.horizons.get(&(label.account, is_pinned)) >= Some(&label.seq)
    }

    pub(super) fn add(&mut self, label: Label, is_pinned: bool) {
        // What went though it was pinned is still evicted once it is unpinned.
        for is_pinned in [false, is_pinned] {
            let horizon = self.horizons.entry((label.account, is_pinned)).or_default();
            *horizon = label.seq.max(*horizon);
        }
        self.is_changed = true;
    }

    /// Counts no body as evicted any more, and says whether it did any.
    pub(super) fn forget(&mut self) -> bool {
        let any = self.horizons.iter().find(|(_, horizon)| **horizon > 0);
        let Some((&pile, _)) = any else { return false };
        // One that covers no entry stays, to show that there were some.
        (self.horizons, self.is_changed) = (HashMap::from_iter([(pile, 0)]), true);
        true
    }

    /// Whether it has ever counted a body as evicted.
    pub(super) fn has_had_any(&self) -> bool {
        self.count > 0 || !self.horizons.is_empty()
    }

    /// What to [`write`], if there is a change.
    #[expect(clippy::expect_used, reason = "plain data")]
    pub(super) fn take_change(&mut self) -> Option<Vec<u8>> {
        let encode = |this: &Self| postcard::to_allocvec(this).expect("plain data");
        std::mem::take(&mut self.is_changed).then(|| encode(self))
    }

    /// The change could not be written.
    pub(super) fn restore_change(&mut self) {
        self.is_changed = true;
    }
}

/// Replaces the file, durably.
pub(super) fn write(disk: &dyn Disk, mut bytes: Vec<u8>) -> io::Result<()> {
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    let file = disk.create(NEW_NAME)?;
    file.write_at(0, &bytes)?;
    file.sync()?;
    disk.rename(NEW_NAME, NAME)?;
    disk.sync()
}
