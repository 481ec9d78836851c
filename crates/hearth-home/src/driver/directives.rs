//! Obeying the operator's directives, on the personal server that `hearth host` runs.
//!
//! No entry tells of a purge or a suspension, so they are read from the file in which the operator's node keeps
//! them. A text has two homes here. Views are [barred](hearth_client::Client::obey) from it, and with them all that
//! is shown, told, indexed or carried. The members' own records have [a check of their own](crate::store::directives).

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use hearth_client::Directives;

use super::Driver;
use crate::link::{Link, News};
use crate::store::{Database, directives, settings};

const LOOK_PERIOD: Duration = Duration::from_millis(250);

/// Reads the directives that are in force from a node's file, which is none of this crate's formats.
pub type ReadDirectives = fn(&Path) -> Result<Directives>;

/// That file, and what it held when it was last read.
#[derive(Clone)]
pub(crate) struct DirectiveFile {
    path: PathBuf,
    read: ReadDirectives,
    /// Its inode, time and length, if it was there.
    version: Option<(u64, i64, i64, u64)>,
    directives: Option<Arc<Directives>>,
}

impl DirectiveFile {
    /// The one that is `given`, or else the one that was given last. So neither a start by hand nor a restore frees a
    /// server from its directives, and it does not start while they are unknown.
    pub(crate) async fn find(
        db: &Database,
        given: Option<&Path>,
        read: ReadDirectives,
    ) -> Result<Option<Self>> {
        let remembered = db.read(settings::directives).await?;
        let given = given.map(std::path::absolute).transpose()?;
        match (given.clone(), &remembered) {
            (Some(new), old) if old.as_ref() != Some(&new) => {
                (db.write_urgently(move |db| settings::set_directives(db, &new))).await?;
            }
            (None, Some(path)) => ensure!(
                path.parent().is_some_and(Path::exists),
                "this is a community's personal server, and the node whose purges and suspensions it obeys is not \
                 at {}; start it with `hearth host`, or give that file's new place with --directives",
                path.display()
            ),
            _ => {}
        }
        Ok(given.or(remembered).map(|path| Self {
            path,
            read,
            version: None,
            directives: None,
        }))
    }

    /// They are the same allocation for as long as the file stays the same.
    fn current(&mut self) -> Result<Arc<Directives>> {
        let facts = self.path.metadata().ok();
        let version = facts.map(|it| (it.ino(), it.mtime(), it.mtime_nsec(), it.len()));
        match &self.directives {
            // A node never takes its file away, so one that has gone lifts nothing.
            Some(same) if version.is_none() || version == self.version => Ok(same.clone()),
            _ => {
                let new = Arc::new((self.read)(&self.path)?);
                (self.version, self.directives) = (version, Some(new.clone()));
                Ok(new)
            }
        }
    }
}

impl Driver {
    /// Carries out what the file says, unless that is done. If it fails, nothing is lifted.
    pub(crate) async fn obey(&self, file: &mut DirectiveFile) -> Result<()> {
        let mut copy = file.clone();
        let read = tokio::task::spawn_blocking(move || copy.current().map(|it| (copy, it)));
        let (read, new) = read.await??;
        let is_stored = (file.directives.as_ref()).is_some_and(|it| Arc::ptr_eq(it, &new));
        self.link.lock().obey(&new);
        if !is_stored {
            let noted = new.clone();
            self.db.read(move |db| directives::note(db, &noted)).await?;
            self.link.changed.notify_waiters();
            if !new.purged.is_empty() {
                let erase =
                    move |db: &_| (new.purged.keys()).try_for_each(|it| directives::erase(db, *it));
                self.db.write_urgently(erase).await?;
            }
            *file = read;
        }
        Ok(())
    }

    /// Does so for ever, if there is a file.
    pub(crate) async fn keep_obeying(self: Arc<Self>, file: Option<DirectiveFile>) {
        let Some(mut file) = file else {
            return std::future::pending().await;
        };
        let mut was_failing = false;
        loop {
            tokio::time::sleep(LOOK_PERIOD).await;
            let failure = self.obey(&mut file).await.err();
            if let Some(error) = failure.as_ref().filter(|_| !was_failing) {
                tracing::error!("cannot carry out the operator's directives: {error:#}");
            }
            was_failing = failure.is_some();
        }
    }
}

impl Link {
    fn obey(&mut self, new: &Arc<Directives>) {
        let old = self.client().directives().clone();
        if Arc::ptr_eq(&old, new) {
            return;
        }
        self.client().obey(new.clone());
        self.cargo.purge(new);
        let purged = (new.purged.keys()).filter(|it| !old.purged.contains_key(it));
        let purged = Vec::from_iter(purged.copied());
        for (&log, followed) in &mut self.groups {
            if !purged.is_empty() || old.suspend(log) != new.suspend(log) {
                (followed.unindexed.iter_mut()).for_each(|it| it.purged.extend(&purged));
                self.files.forget(log);
                followed.upkeep.change();
                followed.tell(News::Changed);
            }
        }
    }
}
