//! Backing up a whole server while it runs, and restoring it.
//!
//! A backup is one [file](file): the keys, and a [copy](copies) of the database that holds only the members' own
//! texts, and no way of signing in. Edits have random ids and no counter, so a restored server signs none twice, and
//! sending a queued edit again only fetches its verdict. What it cannot know is what was taken back since. It
//! [holds back](crate::store::restored) every text until it has asked the host.

mod draft;
mod file;

use std::fs::{self, DirBuilder, File};
use std::io::{self, BufReader, BufWriter, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, stream};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc};
use tokio::task::spawn_blocking;

use self::draft::Draft;
pub(crate) use self::draft::erase_draft;
pub use self::draft::wipe;
pub(crate) use self::file::copy_checked;
use crate::Error;
use crate::api::{Done, NoteBackup};
use crate::clock::now_us;
use crate::folder::{Folder, sync_folder};
use crate::keys::KeyFiles;
use crate::store::{Database, census, copies, members};

/// The room that a backup leaves free for the server's own writes.
const SPARE_BYTES: u64 = 64 << 20;
const CHUNK_BYTES: usize = 256 << 10;
/// A reader who takes nothing for this long is given up, since retractions do not reach the copy that waits for it.
const READER_PATIENCE: Duration = Duration::from_secs(30);

/// The bytes of a new backup, after the number of its members who had yet to fetch their posts from the host. It is
/// as of the moment at which the copy was complete.
pub(crate) async fn make(
    db: Database,
    folder: Folder,
) -> Result<(u64, impl Stream<Item = io::Result<Bytes>>), Error> {
    static TURN: Mutex<()> = Mutex::const_new(());
    let turn = TURN.lock().await;
    let needed = db.read(census::take).await?.bytes + SPARE_BYTES;
    if folder.free_bytes()? < needed {
        let mib = needed >> 20;
        return Err(Error::Storage(format!(
            "a backup needs {mib} MiB free there"
        )));
    }
    let path = folder.draft();
    let draft = blocking(move || Ok(Draft::create(path)?)).await?;
    db.copy_to(folder.draft()).await?;
    // A member's keys reach the disk before the member does, so those of all in the copy are there.
    let needed = Vec::from_iter(db.read(members::all).await?.iter().map(|it| it.device));
    let (draft, behind, seeds) = blocking(move || {
        let behind = copies::strip(&folder.draft())?;
        Ok((draft, behind, KeyFiles(folder.keys()).all(&needed)?))
    })
    .await?;

    let (sender, mut chunks) = mpsc::channel(4);
    spawn_blocking(move || {
        let mut out = BufWriter::with_capacity(CHUNK_BYTES, Chunks(sender));
        file::write(&mut out, &seeds, draft.file()).ok();
        // The reader's stream ends only once the copy is erased.
        drop((draft, turn));
    });
    let bytes = stream::poll_fn(move |cx| chunks.poll_recv(cx).map(|it| it.map(Ok)));
    Ok((behind, bytes))
}

/// Notes that a backup is stored. Only whoever took it can know.
pub(crate) async fn note(db: &Database, stored: NoteBackup) -> Result<Done, Error> {
    let began_ms = (now_us() / 1000).saturating_sub(stored.age_ms);
    db.write(move |db| census::note_backup(db, began_ms))
        .await?;
    Ok(Done {})
}

/// Makes a personal server in `path` from the file `backup`, and returns how many members it has. If the backup
/// `is_trusted`, its texts are shown before the host has said which of them were retracted since.
pub fn restore(backup: &Path, path: &Path, is_trusted: bool) -> Result<u64, Error> {
    let folder = Folder::at(path);
    let in_the_way = || {
        Error::Invalid(format!(
            "{} holds a personal server; stop that and move its folder away, or name another with --home",
            path.display()
        ))
    };
    if folder.has_database() {
        return Err(in_the_way());
    }
    let unreadable =
        |why: io::Error| Error::Invalid(format!("cannot read {}: {why}", backup.display()));
    let mut input = BufReader::new(File::open(backup).map_err(unreadable)?);
    (DirBuilder::new().recursive(true).mode(0o700)).create(folder.keys())?;
    let turn = File::open(folder.keys())?;
    turn.try_lock().map_err(|_| in_the_way())?;
    let draft = Draft::create(folder.draft())?;
    let seeds = file::read(&mut input, &mut draft.file()).map_err(|error| match error.kind() {
        ErrorKind::InvalidData | ErrorKind::IsADirectory => unreadable(error),
        _ => error.into(),
    })?;
    let members = copies::adopt(&folder.draft(), is_trusted)?;
    KeyFiles(folder.keys()).save_now(seeds)?;
    // The database comes last, so a restore that was cut short can be repeated.
    if folder.has_database() {
        return Err(in_the_way());
    }
    draft.keep_as(&folder.database())?;
    let whole = fs::canonicalize(path)?;
    whole.ancestors().take(2).try_for_each(sync_folder)?;
    Ok(members)
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    spawn_blocking(work).await.map_err(io::Error::other)?
}

/// Passes what is written to a stream, from a thread that may block.
struct Chunks(mpsc::Sender<Bytes>);

impl Write for Chunks {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let send = self
            .0
            .send_timeout(Bytes::copy_from_slice(bytes), READER_PATIENCE);
        (Handle::current().block_on(send)).map_err(|_| ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
