//! Where a node keeps `last-run`, by which it tells that its data folder has gone back in time.
//!
//! That file shows nothing if it goes back with the folder. So where the credentials share the data's
//! volume, a second one is kept on another, if the node has a folder of its own on one.
//!
//! Both go back with an image of the whole machine. The live one is in memory, which that empties.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hearth_core::Hash;
use hearth_store::disk::{self, Disk, RealDisk};
use parking_lot::Mutex;
use rustix::process::geteuid;

use crate::Config;
use crate::credentials::Credentials;

/// The file system in memory that every user may write to.
const MEMORY: &str = "/dev/shm";
const TMPFS_MAGIC: i128 = 0x0102_1994;
/// The room that is taken for the live one at the start, so that no later write lacks it.
const LIVE_BYTES: usize = 4096;
/// How often the node looks whether the live one has been deleted.
const LOOK_PERIOD: Duration = Duration::from_secs(1);

pub(super) fn folders(config: &Config, node: &Credentials) -> io::Result<Vec<Arc<dyn Disk>>> {
    // What is in the temporary folder is thrown away, and should leave nothing behind.
    let is_exposed = volume(&config.credentials) == volume(&config.data)
        && !std::path::absolute(&config.data)?.starts_with(std::env::temp_dir());
    let second = is_exposed.then(|| apart_from(&config.data, node)).flatten();
    let open = |path: &PathBuf| Ok(Arc::new(RealDisk::new(path)?) as Arc<dyn Disk>);
    [&config.credentials]
        .into_iter()
        .chain(&second)
        .map(open)
        .collect()
}

fn apart_from(data: &Path, node: &Credentials) -> Option<PathBuf> {
    let name = format!("{}-{}", node.cluster(), node.id);
    let folder = crate::files::state_folder().map(|it| it.join(name));
    let folder = folder.filter(|it| volume(it) != volume(data) && is_own(it) && make(it).is_ok());
    match &folder {
        Some(path) => tracing::info!(folder = %path.display(), "keeping a second last-run"),
        None => tracing::warn!(
            "the data and last-run share a volume, so after a reboot only other nodes can tell if \
             it was rolled back; put the credentials, or XDG_STATE_HOME, on another"
        ),
    }
    folder
}

/// The live one. A node that cannot have it takes every start for a reboot.
pub(super) fn live(config: &Config, node: &Credentials) -> Option<Box<dyn disk::File>> {
    let prefix = format!("{}-{}-", node.cluster(), node.id);
    let credentials = config.credentials.clone();
    let live = Live::keep(move || open_live(&credentials, &prefix)).inspect_err(complain);
    Some(Box::new(live.ok()?))
}

/// The live one, which is written again if it is deleted, as systemd does when the user logs out.
/// No write comes between the copy and the switch to it, so the copy never lags.
struct Live {
    file: Arc<Mutex<File>>,
    /// Dropping it has the keeper look once more, and end.
    stop: Option<mpsc::Sender<()>>,
    keeper: Option<JoinHandle<()>>,
}

impl Live {
    fn keep(open: impl Fn() -> io::Result<File> + Send + 'static) -> io::Result<Self> {
        let (file, (stop, stopped)) = (Arc::new(Mutex::new(open()?)), mpsc::channel());
        let kept = file.clone();
        let restore = move || {
            let mut file = kept.lock();
            if file.metadata()?.nlink() == 0 {
                let (mut bytes, copy) = ([0; LIVE_BYTES], open()?);
                file.read_exact_at(&mut bytes, 0)?;
                copy.write_all_at(&bytes, 0)?;
                *file = copy;
                tracing::warn!("last-run was deleted from {MEMORY}, and has been written again");
            }
            io::Result::Ok(())
        };
        let keep = move || {
            let (mut runs, mut has_failed) = (true, false);
            while runs {
                runs = stopped.recv_timeout(LOOK_PERIOD) == Err(RecvTimeoutError::Timeout);
                let restored = restore();
                if let (Err(error), false) = (&restored, has_failed) {
                    complain(error);
                }
                has_failed = restored.is_err();
            }
        };
        let keeper = thread::Builder::new().name("last-run".into()).spawn(keep)?;
        Ok(Self {
            file,
            stop: Some(stop),
            keeper: Some(keeper),
        })
    }
}

impl Drop for Live {
    fn drop(&mut self) {
        self.stop = None;
        self.keeper.take().map(JoinHandle::join);
    }
}

impl disk::File for Live {
    fn size_bytes(&self) -> io::Result<u64> {
        disk::File::size_bytes(&*self.file.lock())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.lock().read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.lock().write_all_at(bytes, offset)
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.file.lock().set_len(size_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.lock().sync_data()
    }

    fn fingerprint(&self) -> io::Result<u128> {
        disk::File::fingerprint(&*self.file.lock())
    }
}

fn complain(error: &io::Error) {
    tracing::warn!(
        "cannot keep last-run in {MEMORY} ({error}), so every start counts as a reboot, and waits \
         while another node is away"
    );
}

/// Each file has a link beside it to its node's credentials, which shows when it is no longer needed.
fn open_live(credentials: &Path, prefix: &str) -> io::Result<File> {
    let folder = Path::new(MEMORY).join(format!("hearth-{}", geteuid().as_raw()));
    make(&folder)?;
    let found = fs::symlink_metadata(&folder)?;
    if !found.is_dir() || found.uid() != geteuid().as_raw() || found.mode() & 0o022 != 0 {
        let shown = folder.display();
        return Err(io::Error::other(format!(
            "{shown} is not this user's alone"
        )));
    }
    if i128::from(rustix::fs::statfs(&folder)?.f_type) != TMPFS_MAGIC {
        return Err(io::Error::other("it is not in memory"));
    }
    let credentials = credentials.canonicalize()?;
    let place = Hash::of(&[credentials.as_os_str().as_encoded_bytes()]);
    let path = folder.join(format!("{prefix}{place}"));
    let mut options = File::options();
    let file = (options.read(true).write(true).create(true).truncate(false)).open(&path)?;
    file.lock_shared()?;
    if file.metadata()?.len() == 0 {
        file.write_all_at(&[0; LIVE_BYTES], 0)?;
    }
    symlink(credentials, path.with_extension("of")).ok();
    for link in fs::read_dir(folder)?.flatten() {
        let (link, is_own) = (
            link.path(),
            link.file_name().to_string_lossy().starts_with(prefix),
        );
        // One that this node kept while its credentials were elsewhere would miss the present run.
        if link.is_symlink() && (is_own || link.try_exists().is_ok_and(|exists| !exists)) {
            remove_unless_in_use(&link);
        }
    }
    Ok(file)
}

fn remove_unless_in_use(link: &Path) {
    let path = link.with_extension("");
    if !File::open(&path).is_ok_and(|file| file.try_lock().is_err()) {
        fs::remove_file(path).ok();
        fs::remove_file(link).ok();
    }
}

fn make(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

/// The volume that `path` is on, or would be made on.
fn volume(path: &Path) -> Option<u64> {
    Some(nearest(path)?.dev())
}

/// Under `sudo` the home may be another user's, who must not be left with folders of this one.
fn is_own(path: &Path) -> bool {
    nearest(path).is_some_and(|it| it.uid() == geteuid().as_raw())
}

/// What is at `path`, or else the folder that it would be made in.
fn nearest(path: &Path) -> Option<fs::Metadata> {
    path.ancestors().find_map(|it| fs::metadata(it).ok())
}
