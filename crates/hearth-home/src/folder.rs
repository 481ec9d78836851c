//! A personal server's folder, whose files only its owner can read.
//!
//! ```text
//! home.db    members, records, the outbox and views
//! keys/      one file for each secret key
//! api.json   where the running server listens, and its credential; locked while it does
//! draft.db   a second database, during a backup or a restore
//! lock       held while a server runs
//! ```

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// A killed server's lock takes a moment to go.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);

/// How to reach the running server.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Contact {
    pub(crate) address: std::net::SocketAddr,
    /// The bearer token, new at every start.
    pub(crate) token: String,
    /// The port of `localhost` at which browsers find it.
    pub(crate) browser_port: Option<u16>,
}

/// The folder.
#[derive(Clone, Debug)]
pub(crate) struct Folder(PathBuf);

impl Folder {
    pub(crate) fn at(path: &Path) -> Self {
        Self(path.into())
    }

    pub(crate) fn database(&self) -> PathBuf {
        self.0.join("home.db")
    }

    /// Whether any part of a database is here. SQLite would play a journal that is left into any other.
    pub(crate) fn has_database(&self) -> bool {
        self.database().exists() || self.0.join("home.db-journal").exists()
    }

    pub(crate) fn draft(&self) -> PathBuf {
        self.0.join("draft.db")
    }

    /// The room on its disk.
    pub(crate) fn free_bytes(&self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.0)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    pub(crate) fn proxy_socket(&self) -> PathBuf {
        self.0.join("web.sock")
    }

    pub(crate) fn search(&self) -> PathBuf {
        self.0.join("search")
    }

    pub(crate) fn keys(&self) -> PathBuf {
        self.0.join("keys")
    }

    /// Makes the folder if need be, and holds it for as long as the returned file is open.
    pub(crate) fn claim(&self) -> io::Result<File> {
        let path = std::path::absolute(&self.0)?;
        let missing = path.ancestors().take_while(|it| !it.exists()).count();
        let mut folders = DirBuilder::new();
        folders.recursive(true).mode(0o700).create(self.keys())?;
        fs::set_permissions(self.keys(), Permissions::from_mode(0o700))?;
        let lock = private().open(self.0.join("lock"))?;
        let started = Instant::now();
        while let Err(error) = lock.try_lock() {
            match error {
                TryLockError::Error(error) => return Err(error),
                TryLockError::WouldBlock if started.elapsed() > LOCK_PATIENCE => {
                    return Err(io::Error::other(
                        "another personal server is using it; stop that one, or choose another \
                         folder with --home",
                    ));
                }
                TryLockError::WouldBlock => std::thread::sleep(Duration::from_millis(10)),
            }
        }
        // SQLite gives its journal the permissions of the database. The file is opened only while
        // SQLite has not, since closing it would drop SQLite's locks.
        private().open(self.database())?;
        // A folder that was restored or copied may have lost its files' modes.
        for name in ["home.db", "home.db-journal", "api.json", "lock"] {
            match fs::set_permissions(self.0.join(name), Permissions::from_mode(0o600)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                closed => closed?,
            }
        }
        (path.ancestors().take(1 + missing)).try_for_each(sync_folder)?;
        Ok(lock)
    }

    /// Tells the command line where the server listens. A full disk must not keep the server from
    /// starting, so the old file is written over in place, and is synced so that it keeps its block.
    /// It counts for as long as the returned file is open.
    pub(crate) fn announce(&self, contact: &Contact) -> io::Result<File> {
        let text = serde_json::to_vec(contact)?;
        let mut file = private().open(self.0.join("api.json"))?;
        file.write_all(&text)?;
        file.set_len(text.len() as u64)?;
        file.sync_all()?;
        sync_folder(&self.0)?;
        file.lock()?;
        Ok(file)
    }

    /// Whether a server has ever run here.
    pub(crate) fn exists(&self) -> bool {
        self.0.join("lock").exists()
    }

    /// Whether a server holds the folder, though it may not say where it listens.
    pub(crate) fn is_claimed(&self) -> bool {
        let lock = File::open(self.0.join("lock"));
        lock.is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// How to reach the server, if one is listening. Before and after that, its port may be anyone's.
    pub(crate) fn contact(&self) -> io::Result<Option<Contact>> {
        let file = match File::open(self.0.join("api.json")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        match file.try_lock_shared() {
            Ok(()) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => Ok(self.last_contact()),
        }
    }

    /// What was last announced, by a server that may be gone.
    pub(crate) fn last_contact(&self) -> Option<Contact> {
        serde_json::from_slice(&fs::read(self.0.join("api.json")).ok()?).ok()
    }
}

/// Opens a file for writing, and makes it readable only by its owner if it is new.
pub(crate) fn private() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.write(true).create(true).mode(0o600);
    options
}

/// Makes the creation or removal of a file in `folder` durable.
pub(crate) fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
