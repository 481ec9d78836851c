//! A backup's bytes: a line that names the format, and then records.
//!
//! Each record is its length (4 bytes, little-endian), its encoding, and a hash of that and of the
//! hash before. So a file that is damaged, reordered or cut short is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hearth_core::{Blob, Hash, PublicKey, Warrant};
use hearth_replica::ShardId;
use hearth_replica::catalog::{Heritage, OrderBook};
use serde::{Deserialize, Serialize};

use super::Reach;
use super::folder::Index;
use super::older::Older;
use super::purpose::Sites;
use super::roster::Roster;
use crate::files;
use crate::format::{self, FORMAT};

const TITLE: &str = "hearth backup ";
const RECORD_BYTES: usize = 256 << 20;
pub(super) const DAMAGED: &str = "the backup is damaged";

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    /// The first.
    Start {
        host: PublicKey,
        serial: u32,
        shards: u16,
    },
    /// A snapshot at this index follows. It takes the place of one that did not end.
    Shard(ShardId, u64),
    /// A chunk of it.
    Chunk { bytes: Blob, last: bool },
    /// The last.
    End(Heritage),
    /// The last, if the backup could not be finished.
    Failed(String),
    /// The operator's orders, just before the end. Format 1 has none.
    Orders(OrderBook),
    /// The only one in the index of a backup's folder.
    Index(Index),
    /// From a node, in place of a shard that is given up. No file holds it.
    GivenUp(ShardId),
    /// The snapshot before it has blocks that no node could read.
    Unreadable(ShardId),
    /// The second, in formats 6 to 8.
    Sites(Sites),
    /// The second since then.
    Roster(Roster),
}

/// Encodes records, in their order.
pub(super) struct Writer {
    format: u32,
    hash: Option<Hash>,
}

impl Default for Writer {
    fn default() -> Self {
        Self::of_format(FORMAT)
    }
}

impl Writer {
    pub(super) fn of_format(format: u32) -> Self {
        Self { format, hash: None }
    }

    #[expect(clippy::expect_used, reason = "plain data")]
    pub(super) fn encode(&mut self, record: &Record) -> Vec<u8> {
        self.frame(&postcard::to_stdvec(record).expect("plain data"))
    }

    /// The same for a record that is encoded already.
    pub(super) fn frame(&mut self, record: &[u8]) -> Vec<u8> {
        let title = match self.hash {
            None => format!("{TITLE}{}\n", self.format),
            Some(_) => String::new(),
        };
        let (length, hash) = ((record.len() as u32).to_le_bytes(), self.chain(record));
        [title.as_bytes(), &length, record, &hash.0].concat()
    }

    fn chain(&mut self, record: &[u8]) -> Hash {
        let before = self.hash.map_or([0; 32], |hash| hash.0);
        *self.hash.insert(Hash::of(&[&before, record]))
    }
}

/// Reads the first line, and gives the format that it names.
pub(super) fn title_of(input: impl BufRead) -> std::io::Result<Option<u32>> {
    let mut line = Vec::new();
    input.take(32).read_until(b'\n', &mut line)?;
    let line = str::from_utf8(&line).ok();
    Ok(line.and_then(|line| line.strip_prefix(TITLE)?.trim().parse().ok()))
}

pub(super) struct Reader<R> {
    input: R,
    written: Writer,
    pub(super) format: u32,
}

impl<R: BufRead> Reader<R> {
    pub(super) fn new(mut input: R) -> Result<Self> {
        let format = title_of(&mut input)?.context("it is not a backup")?;
        format::check(format)?;
        let written = Writer::default();
        Ok(Self {
            input,
            written,
            format,
        })
    }

    /// The next record, which is never [`Record::Failed`].
    pub(super) fn next(&mut self) -> Result<Record> {
        Ok(self.next_with_bytes()?.0)
    }

    /// The same, with its encoding.
    pub(super) fn next_with_bytes(&mut self) -> Result<(Record, Vec<u8>)> {
        let mut fill = |bytes: &mut [u8]| {
            self.input.read_exact(bytes).map_err(|it| match it.kind() {
                ErrorKind::UnexpectedEof => anyhow!("the backup is cut short"),
                _ => it.into(),
            })
        };
        let (mut length, mut hash) = ([0; 4], [0; 32]);
        fill(&mut length)?;
        let length = u32::from_le_bytes(length) as usize;
        ensure!(length <= RECORD_BYTES, DAMAGED);
        let mut record = vec![0; length];
        fill(&mut record)?;
        fill(&mut hash)?;
        ensure!(self.written.chain(&record).0 == hash, DAMAGED);
        match postcard::from_bytes(&record).context(DAMAGED)? {
            Record::Failed(why) => bail!(why),
            decoded => Ok((decoded, record)),
        }
    }
}

/// What a backup holds.
pub(crate) struct Summary {
    pub(crate) groups: usize,
    pub(crate) size_bytes: u64,
    pub(crate) reach: Reach,
    /// The shards that the cluster has given up, and whether an older copy of each was kept.
    pub(crate) given_up: Vec<(ShardId, bool)>,
    /// The shards with blocks that no node could read.
    pub(crate) unreadable: BTreeSet<ShardId>,
    /// Where the older backup is kept, if this one lacks something that it had.
    pub(crate) set_aside: Option<PathBuf>,
}

/// Checks a backup as it arrives, and puts it at `path` only once it is whole and synced.
/// `older` is what is there now. The nodes' format and bytes are kept, so their release can restore it.
pub(crate) fn save(input: impl BufRead, path: &Path, mut older: Older) -> Result<Summary> {
    let mut reader = Reader::new(input)?;
    let (format, mut writer) = (reader.format, Writer::of_format(reader.format));
    let (mut draft, mut size_bytes) = (BufWriter::new(files::sole_draft_of(path)?), 0);
    let mut write = |record: &Record, bytes: &[u8]| {
        older.compare(record)?;
        let bytes = writer.frame(bytes);
        size_bytes += bytes.len() as u64;
        anyhow::Ok(draft.write_all(&bytes)?)
    };
    let (mut given_up, mut indexes) = (Vec::new(), BTreeMap::new());
    let (groups, epoch) = loop {
        let (record, bytes) = reader.next_with_bytes()?;
        match &record {
            Record::Start { host, serial, .. } => ensure_replaceable(path, *host, *serial)?,
            Record::Shard(shard, index) => drop(indexes.insert(*shard, *index)),
            Record::GivenUp(shard) => {
                given_up.push((*shard, false));
                continue;
            }
            Record::End(heritage) => {
                let why = "the older backup may have the last copy of a shard that is given up, \
                           and cannot be read; name another file";
                carry_over(path, format, &mut given_up, &mut write).context(why)?;
                write(&record, &bytes)?;
                break (heritage.group_count(), heritage.epoch);
            }
            _ => {}
        }
        write(&record, &bytes)?;
    };
    let draft = draft.into_inner().map_err(|it| it.into_error())?;
    draft.as_file().sync_all()?;
    // Runs that end at once take turns. A folder that cannot be locked must still get its backup.
    let _lock = files::lock_folder_of(path).ok();
    let set_aside = older.make_way(path, epoch)?;
    files::keep(draft, path)?;
    let indexes = indexes.into_iter().collect();
    Ok(Summary {
        reach: Reach { epoch, indexes },
        groups,
        size_bytes,
        given_up,
        unreadable: older.unreadable_now,
        set_aside,
    })
}

/// Writes the snapshots that the backup at `path` has of `shards`, and notes which those are.
fn carry_over(
    path: &Path,
    format: u32,
    shards: &mut [(ShardId, bool)],
    mut write: impl FnMut(&Record, &[u8]) -> Result<()>,
) -> Result<()> {
    if shards.is_empty() || !path.try_exists()? || fs::metadata(path)?.len() == 0 {
        return Ok(());
    }
    let (mut old, mut is_wanted) = (Reader::new(BufReader::new(File::open(path)?))?, false);
    ensure!(
        old.format <= format,
        "it is of a later format than the nodes'"
    );
    loop {
        let (record, bytes) = old.next_with_bytes()?;
        match record {
            Record::Shard(shard, _) => {
                let wanted = shards.iter_mut().find(|(it, _)| *it == shard);
                is_wanted = wanted.map(|(_, is_kept)| *is_kept = true).is_some();
            }
            Record::Chunk { .. } | Record::Unreadable(_) => {}
            Record::End(_) => return Ok(()),
            _ => is_wanted = false,
        }
        if is_wanted {
            write(&record, &bytes)?;
        }
    }
}

/// A slip of the hand must not cost some other file, or the only backup of another cluster.
fn ensure_replaceable(path: &Path, host: PublicKey, serial: u32) -> Result<()> {
    let found = match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        found => found?,
    };
    let first = || Reader::new(BufReader::new(File::open(path)?))?.next();
    let is_ours = || matches!(first(), Ok(Record::Start { host: its, .. }) if its == host);
    ensure!(
        found.is_file() && (found.len() == 0 || is_ours()),
        "it exists, and is not a backup of this cluster; name another file"
    );
    let is_real =
        || matches!(first(), Ok(Record::Start { serial, .. }) if serial != Warrant::TRIAL_SERIAL);
    ensure!(
        serial != Warrant::TRIAL_SERIAL || !is_real(),
        "it is the real host's backup, and this cluster is a trial; name another file"
    );
    Ok(())
}

#[test]
fn what_an_earlier_release_sends_is_saved_as_that_release_would_save_it() {
    let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("../hearth/tests/stored");
    for release in ["0.1.0", "56c5a26", "981eb36", "0.2.0", "9996345b"] {
        let sent = fs::read(stored.join(release).join("cluster.backup")).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("backup");
        save(&sent[..], &path, Older::default()).unwrap();
        assert!(fs::read(&path).unwrap() == sent);
    }
}

#[test]
fn a_backup_that_was_written_meanwhile_is_not_replaced() {
    let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("../hearth/tests/stored");
    let slow = fs::read(stored.join("56c5a26/cluster.backup")).unwrap();
    // The same backup, with one more order.
    let (mut reader, mut newer) = (Reader::new(&slow[..]).unwrap(), Vec::new());
    let mut writer = Writer::of_format(reader.format);
    while let Ok((record, bytes)) = reader.next_with_bytes() {
        newer.extend(match record {
            Record::Orders(mut book) => {
                book.merge([hearth_replica::catalog::Given::replacing_keys(u32::MAX)]);
                writer.encode(&Record::Orders(book))
            }
            _ => writer.frame(&bytes),
        });
    }
    for is_first in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("backup");
        if !is_first {
            fs::write(&path, &slow).unwrap();
        }
        let older = Older::read(&path).unwrap();
        save(&newer[..], &path, Older::read(&path).unwrap()).unwrap();
        let refusal = save(&slow[..], &path, older).err();
        assert!(fs::read(&path).unwrap() == newer);
        assert!(refusal.unwrap().to_string().contains("meanwhile"));
    }
}
