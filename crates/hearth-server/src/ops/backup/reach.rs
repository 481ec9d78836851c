//! How far the shards had come at some moment, so that a command can tell that it would go on from less.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use hearth_core::PublicKey;
use hearth_replica::ShardId;
use serde::{Deserialize, Serialize};

use super::look::heads;
use super::take::data_shards;
use crate::files;
use crate::node::Node;
use crate::node::orders::book;
use crate::ops::admin::AdminClient;
use crate::ops::orders::trials::Origin;
use crate::ops::orders::{OrderArgs, OwnRecord, make_room};

/// The extension of the operator's note of the backups that they took.
const NOTE: &str = "backed-up";
/// The file in a restored authority that says where it was written.
const RESTORED_IN: &str = "orders.restored-in";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub(crate) epoch: u64,
    /// The checkpoint of each shard that has any state.
    pub(crate) indexes: Vec<(ShardId, u64)>,
}

impl Reach {
    /// All that has been committed, and each shard's term. One that no majority confirms may have come any way.
    pub(crate) async fn now(node: &Node) -> (Self, Vec<(ShardId, u64)>) {
        let heads = heads(node, &BTreeMap::new()).await;
        let catalog = node.catalog();
        let unknown = data_shards(&catalog).into_iter().map(|it| (it, u64::MAX));
        let mut indexes = BTreeMap::from_iter(unknown);
        indexes.extend(heads.iter().map(|(_, it, _)| (it.shard, it.committed)));
        let terms = heads.iter().map(|(_, it, term)| (it.shard, *term));
        let reach = Self {
            epoch: catalog.epoch(),
            indexes: indexes.into_iter().filter(|it| it.1 > 0).collect(),
        };
        (reach, terms.collect())
    }

    /// Whether it has come to `index` of `shard` in `epoch`, or has that shard as of a later epoch.
    fn has(&self, epoch: u64, (shard, index): (ShardId, u64)) -> bool {
        (self.indexes.iter()).any(|it| it.0 == shard && (self.epoch, it.1) >= (epoch, index))
    }

    /// Whether it is behind `other` in no shard.
    pub(super) fn covers(&self, other: &Self) -> bool {
        other.indexes.iter().all(|it| self.has(other.epoch, *it))
    }

    /// Adds it to the notes beside the operator's orders, and fails if it can nowhere.
    pub(crate) fn note(&self, record: &OrderArgs, client: &AdminClient) -> Result<()> {
        let write = |path: PathBuf| {
            (self.note_at(&path)).with_context(|| format!("cannot write {}", path.display()))
        };
        let written = record.beside_orders(client, NOTE)?.into_iter().map(write);
        (written.reduce(Result::or)).context("there is no folder for the note")?
    }

    fn note_at(&self, path: &Path) -> Result<()> {
        make_room(path)?;
        let _turn = files::lock_folder_of(path)?;
        let mut further = Self::noted_at(path)?;
        for other in &mut further {
            other.indexes.retain(|it| !self.has(other.epoch, *it));
        }
        further.retain(|it| !it.indexes.is_empty());
        let (last, place) = (self.clone(), Some(Place::of(path)?));
        let bytes = serde_json::to_vec(&Note {
            last,
            further,
            place,
        })?;
        Ok(files::write_private(path, &bytes)?)
    }

    /// All that is written down there.
    pub(crate) fn noted(record: &OrderArgs, client: &AdminClient) -> Result<Vec<Self>> {
        let load = |path: PathBuf| {
            Self::noted_at(&path).with_context(|| format!("cannot use {}", path.display()))
        };
        let notes = record.beside_orders(client, NOTE)?.into_iter().map(load);
        Ok(notes.collect::<Result<Vec<_>>>()?.concat())
    }

    fn noted_at(path: &Path) -> Result<Vec<Self>> {
        if !path.exists() {
            return Ok(Vec::new());
        }
        let Note { last, further, .. } = Note::load(path)?;
        Ok(further.into_iter().chain([last]).collect())
    }

    /// Whether this backup, or a later one, was taken with `authority` in reach, and a record that was in use then is
    /// still here: that folder, or the user's own. A safe copy has the same note, and lacks every later order.
    pub(super) fn is_noted_in_use(
        &self,
        own: &OwnRecord,
        host: PublicKey,
        authority: &Path,
    ) -> bool {
        let covers = |path: &PathBuf| {
            Self::noted_at(path).is_ok_and(|all| all.iter().any(|it| it.covers(self)))
        };
        let is_original = |path: &PathBuf| {
            let place = Note::load(path).ok().and_then(|it| it.place);
            place.is_some() && place == Place::of(path).ok()
        };
        let in_authority = authority.join(book::FILE).with_extension(NOTE);
        let first_epoch = Origin::of_authority(authority).epoch;
        let mut notes = own.paths(host, first_epoch, Some(authority)).into_iter();
        covers(&in_authority)
            && notes.any(|it| {
                let note = it.with_extension(NOTE);
                covers(&note) && is_original(&note)
            })
    }
}

/// Notes that a real restore has written `authority`, with every order that was then in reach.
pub(super) fn note_restored(authority: &Path) -> Result<()> {
    let path = authority.join(RESTORED_IN);
    let place = serde_json::to_vec(&Place::of(&path)?)?;
    Ok(files::write_private(&path, &place)?)
}

/// Whether `authority` is the very folder that a real restore wrote after `epoch`.
pub(super) fn is_restored_since(authority: &Path, epoch: u64) -> bool {
    let path = authority.join(RESTORED_IN);
    let is_original = || {
        let noted: Place = serde_json::from_slice(&fs::read(&path)?)?;
        anyhow::Ok(noted == Place::of(&path)?)
    };
    Origin::of_authority(authority).epoch > epoch && is_original().unwrap_or(false)
}

/// What tells a folder from a copy of it, though not from an image of its disk.
#[derive(PartialEq, Serialize, Deserialize)]
struct Place {
    inode: u64,
    made: Option<SystemTime>,
}

impl Place {
    /// That of the folder that has `file`.
    fn of(file: &Path) -> std::io::Result<Self> {
        let folder = fs::metadata(files::folder_of(file)?)?;
        Ok(Self {
            inode: folder.ino(),
            made: folder.created().ok(),
        })
    }
}

/// The operator's note. Each backup may be in a file of its own, so a later one strikes out only what it has too.
#[derive(Serialize, Deserialize)]
struct Note {
    #[serde(flatten)]
    last: Reach,
    /// The shards in which earlier backups had come further.
    #[serde(default)]
    further: Vec<Reach>,
    /// Where it was written. Releases up to 0.3.0 did not say.
    place: Option<Place>,
}

impl Note {
    fn load(path: &Path) -> Result<Self> {
        serde_json::from_slice(&fs::read(path)?).context("it is damaged; move it away")
    }
}

#[test]
fn a_note_keeps_the_furthest_that_any_backup_has_of_each_shard() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(NOTE);
    let note = |epoch, indexes: &[u64]| {
        let indexes = Vec::from_iter((0..).map(ShardId).zip(indexes.iter().copied()));
        Reach { epoch, indexes }.note_at(&path).unwrap();
        let all = Reach::noted_at(&path).unwrap().into_iter();
        Vec::from_iter(all.map(|it| (it.epoch, Vec::from_iter(it.indexes.iter().map(|it| it.1)))))
    };
    fs::write(&path, r#"{"epoch":1,"indexes":[[0,9],[1,5]]}"#).unwrap();
    assert_eq!(note(1, &[4, 70]), [(1, vec![9]), (1, vec![4, 70])]);
    assert_eq!(note(2, &[3]), [(1, vec![70]), (2, vec![3])]);
    assert_eq!(note(2, &[3, 1]), [(2, vec![3, 1])]);
}
