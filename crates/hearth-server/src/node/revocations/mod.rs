//! The devices that are revoked anywhere on this host.
//!
//! A revocation is an entry of one group, but the root key's signature on it holds in all. So a node
//! lists each one that it applies or is told of. It then takes that key for a
//! stranger's in every read, and marks the key's runs, which the rules reject. No verdict depends on
//! which replica has heard, and nothing here needs the catalog.
//!
//! Only a saved revocation is listed, so strangers add nothing. The list only grows. It is stored
//! before any checkpoint, so a crash loses none that the write-ahead log would not bring again. State
//! that came without the list, from a backup or an earlier release, is searched before the node serves.

mod lease;
mod list;
mod retelling;
mod screening;
mod sharing;

use std::collections::HashSet;
use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use hearth_core::rules::{ClosingAt, LastClosing};
use hearth_core::{Did, Effect, Entry, Hash, PublicKey};
use hearth_replica::ShardId;
use hearth_replica::machine::{Applied, Machine};
use hearth_store::state::GroupReader;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::list::PART_DEVICES;
pub(crate) use self::list::{Revoked, RevokedList};
pub(crate) use self::screening::Screened;
use self::sharing::Hearing;
use super::{Node, Observer};

/// The file in the data folder. Each line is a DID, a key and a checksum of those. Formats up to 6 had none.
const FILE: &str = "revoked-devices";
/// A line that says that those before it hold all that the node's state had. It counts only while
/// every other line is sound.
const WHOLE: &str = "whole";
/// How many entries of a log are searched at a time.
const READ_ENTRIES: usize = 8192;

/// How often the file is held against the list in memory.
const SCRUB_PERIOD: Duration = Duration::from_secs(30);

/// One node's list.
pub(crate) struct Revocations {
    path: PathBuf,
    /// Names this process's order of the list.
    order: u64,
    pub(crate) list: Arc<RevokedList>,
    /// How many of the list the file has. It is locked while that is written.
    stored: Mutex<usize>,
    /// Whether the file was known to hold all that the node's state has.
    was_whole: bool,
    hearing: Hearing,
}

impl Revocations {
    /// Reads the list in the folder `data`. A torn or damaged line is passed over, and comes again.
    pub(super) fn open(data: &Path, secret: Hash) -> io::Result<Self> {
        let path = data.join(FILE);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            Err(error) if hearth_store::is_unreadable(&error) => {
                tracing::error!(
                    "{FILE} cannot be read ({error}); rebuilding it from the groups and peers"
                );
                fs::remove_file(&path)?;
                Vec::new()
            }
            read => read?,
        };
        let text = String::from_utf8_lossy(&bytes);
        let is_other = |line: &&str| !line.is_empty() && parse(line).is_none();
        let others = HashSet::<_>::from_iter(text.lines().filter(is_other));
        if others
            .iter()
            .any(|it| *it != WHOLE && parse_unchecked(it).is_none())
        {
            tracing::warn!("{FILE} has a torn or damaged line; searching the groups again");
        }
        let this = Self {
            was_whole: others == HashSet::from([WHOLE]),
            path,
            order: rand::random(),
            list: Arc::new(RevokedList::new(secret)),
            hearing: Hearing::default(),
            stored: 0.into(),
        };
        let read = this.list.add(
            text.lines()
                .filter_map(|it| parse(it).or_else(|| parse_unchecked(it))),
        );
        *this.stored.lock() = read.len();
        Ok(this)
    }

    /// Lists what the groups in `machine` have revoked, unless that has been done. A shard that cannot
    /// be read is rebuilt from peers, who send their lists too.
    pub(super) fn make_whole(&self, machine: &Machine) {
        if self.was_whole {
            return;
        }
        let mut is_whole = true;
        for shard in machine.flushed().into_keys() {
            let groups = machine.groups(shard);
            is_whole &= groups.is_ok();
            for group in groups.unwrap_or_default() {
                let found = machine
                    .unagreed_group(shard, group)
                    .and_then(|it| revoked_in(&it));
                is_whole &= found.map(|devices| self.list.add(devices)).is_ok();
            }
        }
        // On a full disk the list holds from memory, and the next start searches again.
        self.rewrite(is_whole).ok();
    }

    /// Puts a file with all of the list in the place of the one there is.
    fn rewrite(&self, is_whole: bool) -> io::Result<()> {
        let (mut stored, mut count) = (self.stored.lock(), 0);
        let mut draft = crate::files::sole_draft_of(&self.path).map_err(io::Error::other)?;
        while count < self.list.count() {
            let part = self.list.part_after(count);
            draft.write_all(lines_of(&part).as_bytes())?;
            count += part.len();
        }
        if is_whole {
            write!(draft, "\n{WHOLE}")?;
        }
        crate::files::keep(draft, &self.path)?;
        *stored = count;
        Ok(())
    }

    /// Whether `did` is known to have revoked `key`.
    pub(crate) fn has(&self, did: &Did, key: PublicKey) -> bool {
        self.list.has(did, key)
    }

    fn is_stored(&self) -> bool {
        (self.stored.try_lock()).is_some_and(|stored| *stored == self.list.count())
    }

    fn store(&self) -> io::Result<()> {
        let mut stored = self.stored.lock();
        while *stored < self.list.count() {
            let new = self.list.part_after(*stored);
            self.append(&lines_of(&new))?;
            *stored += new.len();
        }
        Ok(())
    }

    /// Writes the file anew if it no longer has all that was stored in it.
    fn scrub(&self) -> io::Result<()> {
        let stored = self.stored.lock();
        let bytes = match fs::read(&self.path) {
            Err(error) if hearth_store::is_unreadable(&error) => None,
            read => Some(read?),
        };
        let has_all = |bytes: Vec<u8>| {
            let text = String::from_utf8_lossy(&bytes);
            let found: HashSet<_> = text.lines().filter_map(parse).collect();
            let parts = (0..*stored).step_by(PART_DEVICES);
            let listed = parts.flat_map(|count| self.list.part_after(count));
            listed.take(*stored).all(|it| found.contains(&it))
        };
        if bytes.is_some_and(has_all) {
            return Ok(());
        }
        tracing::error!("{FILE} is damaged; writing it again");
        drop(stored);
        self.rewrite(false)
    }

    fn append(&self, lines: &str) -> io::Result<()> {
        let mut file = (OpenOptions::new().create(true).append(true)).open(&self.path)?;
        file.write_all(lines.as_bytes())?;
        file.sync_all()?;
        crate::files::sync_name(&self.path)
    }

    /// The next part of the list, and the place after it, for a node whose own list has `digest`.
    fn after(&self, place: Place, digest: Hash) -> (Vec<Revoked>, Place) {
        let order = self.order;
        let skipped = if place.order == order { place.count } else { 0 };
        let skipped = skipped.max(self.list.shared_with(digest));
        let part = self.list.part_after(skipped);
        let count = skipped + part.len();
        (part, Place { order, count })
    }
}

/// Each begins its own line, since the file's last one may be torn.
fn lines_of(devices: &[Revoked]) -> String {
    let texts = devices.iter().map(|(did, key)| format!("{did} {key}"));
    String::from_iter(texts.map(|text| format!("\n{text} {}", checksum(&text))))
}

fn checksum(text: &str) -> String {
    let [a, b, c, d, ..] = Hash::of(&[text.as_bytes()]).0;
    format!("{:08x}", u32::from_be_bytes([a, b, c, d]))
}

fn parse(line: &str) -> Option<Revoked> {
    let (text, sum) = line.rsplit_once(' ')?;
    parse_unchecked(text).filter(|_| sum == checksum(text))
}

fn parse_unchecked(line: &str) -> Option<Revoked> {
    let (did, key) = line.split_once(' ')?;
    Some((did.parse().ok()?, key.parse().ok()?))
}

fn revoked_by(entry: &Entry) -> Option<Revoked> {
    match entry.effect {
        Effect::RevokeKey { key } => Some((entry.author, key)),
        _ => None,
    }
}

/// The devices that a group's log has revoked. They are among its closings, which version 1 of the
/// rules did not chain, so its part of the log is read whole.
fn revoked_in(group: &GroupReader) -> Result<Vec<Revoked>, hearth_store::Error> {
    let Some(checkpoint) = group.checkpoint(0)? else {
        return Ok(Vec::new());
    };
    let (mut closings, mut next) = (Vec::new(), group.memo(&LastClosing)?);
    while let Some(seq) = next {
        closings.push(seq);
        next = group.memo(&ClosingAt(seq))?.and_then(|it| it.1);
    }
    closings.reverse();
    let mut found = Vec::from_iter(group.entries(&closings)?.iter().filter_map(revoked_by));
    let mut read = 0;
    while read < checkpoint.seq && checkpoint.upgrades.rules_at(read + 1) == 1 {
        let (_, part) = group.log(read, READ_ENTRIES)?;
        found.extend(part.entries().iter().filter_map(revoked_by));
        read = part.entries().last().map_or(checkpoint.seq, |it| it.seq);
    }
    Ok(found)
}

/// How much of a peer's list a node has.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Place {
    order: u64,
    count: usize,
}

/// Fills the list from what the node applies.
struct Lister(Arc<Node>);

impl Observer for Lister {
    fn applied(&self, _: ShardId, applied: &Applied) {
        let entries = applied.groups.iter().flat_map(|(_, it)| it.entries());
        (self.0.revocations.list).add(entries.filter_map(revoked_by));
    }

    fn replayed(&self, shard: ShardId, applied: &Applied) {
        self.applied(shard, applied);
    }

    fn before_flush(&self, _: ShardId) -> io::Result<()> {
        self.0.revocations.store()
    }
}

/// Has the node share its list, and gives the observer that fills it.
pub(super) fn start(node: &Arc<Node>) -> Arc<dyn Observer> {
    sharing::start(node);
    let this = node.revocations.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(SCRUB_PERIOD).await;
            let this = this.clone();
            // What cannot be written now is written before the next checkpoint.
            drop(tokio::task::spawn_blocking(move || this.scrub()).await);
        }
    });
    Arc::new(Lister(node.clone()))
}

#[cfg(test)]
mod tests {
    use hearth_core::SecretKey;

    use super::list::MEMBER_KEYS;
    use super::*;

    const SECRET: Hash = Hash([7; 32]);

    fn device(member: u8, number: usize) -> Revoked {
        let did = Did::of(&SecretKey::from_seed(&[member; 32]).public());
        (
            did,
            PublicKey(hearth_core::Hash::of(&[&number.to_be_bytes()]).0),
        )
    }

    #[test]
    fn the_list_outlasts_a_restart_and_a_torn_line() {
        let folder = tempfile::tempdir().unwrap();
        let [first, torn, last] = [1, 2, 3].map(|member| device(member, 0));
        let list = Revocations::open(folder.path(), SECRET).unwrap();
        list.list.add([first, torn]);
        list.store().unwrap();
        let bytes = fs::read(&list.path).unwrap();
        fs::write(&list.path, &bytes[..bytes.len() - 5]).unwrap();

        let list = Revocations::open(folder.path(), SECRET).unwrap();
        list.list.add([last]);
        list.store().unwrap();
        let list = Revocations::open(folder.path(), SECRET).unwrap();
        assert_eq!(list.list.part_after(0), [first, last]);
    }

    #[test]
    fn no_flipped_bit_leaves_a_file_that_passes_for_whole_and_lacks_a_device() {
        let folder = tempfile::tempdir().unwrap();
        let devices = [1, 2].map(|member| device(member, 0));
        let open = || Revocations::open(folder.path(), SECRET).unwrap();
        let list = open();
        list.list.add([devices[0]]);
        list.rewrite(true).unwrap();
        list.list.add([devices[1]]);
        list.store().unwrap();
        assert!(open().was_whole);
        let sound = fs::read(&list.path).unwrap();
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let file = OpenOptions::new().write(true).open(&list.path);
            file.unwrap().write_all(&bytes).unwrap();
            let read = open();
            assert!(
                !read.was_whole || read.list.part_after(0) == devices,
                "{bit}"
            );
        }
    }

    #[test]
    fn a_file_that_is_damaged_while_the_node_runs_is_written_again() {
        let folder = tempfile::tempdir().unwrap();
        let devices = [1, 2].map(|member| device(member, 0));
        let list = Revocations::open(folder.path(), SECRET).unwrap();
        list.list.add(devices);
        list.store().unwrap();
        let mut bytes = fs::read(&list.path).unwrap();
        bytes[20] ^= 1;
        fs::write(&list.path, bytes).unwrap();
        list.scrub().unwrap();
        let list = Revocations::open(folder.path(), SECRET).unwrap();
        assert_eq!(list.list.part_after(0), devices);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_list_that_cannot_be_read_is_begun_anew() {
        let folder = tempfile::tempdir().unwrap();
        // Reading this from its start fails as a bad sector does.
        std::os::unix::fs::symlink("/proc/self/mem", folder.path().join(FILE)).unwrap();
        let list = Revocations::open(folder.path(), SECRET).unwrap();
        assert!(!list.was_whole && !list.path.is_symlink());
    }

    #[test]
    fn lists_are_alike_only_if_they_hold_the_same_devices() {
        let [first, second] = [1, 2].map(|member| device(member, 0));
        let [ours, theirs] = [SECRET; 2].map(RevokedList::new);
        ours.add([first, second]);
        theirs.add([second, second]);
        assert_eq!(ours.shared_with(theirs.digest()), 0);
        theirs.add([first]);
        assert_eq!(ours.shared_with(theirs.digest()), 2);
    }

    #[test]
    fn one_members_revocations_are_bounded_and_crowd_out_nobody_elses() {
        let list = RevokedList::new(SECRET);
        let added = list.add((0..2 * MEMBER_KEYS).map(|number| device(1, number)));
        assert_eq!(added.len(), MEMBER_KEYS);
        let (did, key) = device(2, 0);
        assert!(!list.has(&did, key));
        list.add([(did, key)]);
        assert!(list.has(&did, key));
    }
}
