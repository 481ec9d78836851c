//! The one SQLite connection, on a thread of its own.
//!
//! Writes that queue up while the disk is busy share a transaction, and so a sync. None is reported
//! done before that sync, nor before what it erased has left the [journal](super::journal). A
//! write-ahead log would keep the old bytes of an erased body, so there is none.
//!
//! With a rollback journal any other program's read would hold up every commit. So the connection
//! keeps the file locked for as long as it is open.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;

use rusqlite::Connection;
use tokio::sync::{mpsc, oneshot};

use super::committing::{commit_counted, roll_back};
use super::journal::{self, Journal};
use super::{ballast, copies, schema, slots};
use crate::Error;

const QUEUED_JOBS: usize = 1024;
const SETTINGS: &str = "
    PRAGMA journal_mode = PERSIST;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    PRAGMA secure_delete = ON;
    PRAGMA temp_store = MEMORY;
    PRAGMA cache_size = -8192;
";

/// Tells a writer whether its transaction was committed.
type Reply = Box<dyn FnOnce(Result<(), Error>) + Send>;
type Write = Box<dyn FnOnce(&Connection) -> Reply + Send>;

enum Job {
    Read(Box<dyn FnOnce(&Connection) + Send>),
    Write(Write),
    /// A write that may use the [ballast]'s pages, in a transaction of its own.
    Urgent(Write),
    /// The same, with only those of the pages that are for views.
    Shown(Write),
    Copy(Copy),
}

/// Where to copy the database, and whom to tell.
type Copy = (PathBuf, oneshot::Sender<Result<(), Error>>);

/// A handle on the database. Its thread ends with the last handle.
#[derive(Clone)]
pub(crate) struct Database {
    jobs: mpsc::Sender<Job>,
}

impl Database {
    /// Opens the database at `path`, or makes it.
    pub(crate) fn open(path: &Path) -> Result<Self, Error> {
        let (mut db, format) = connect(path)?;
        db.execute_batch("BEGIN EXCLUSIVE; COMMIT")?;
        db.set_prepared_statement_cache_capacity(128);
        schema::upgrade(&mut db, format)?;
        db.execute_batch(&super::records::watch())?;
        db.execute_batch(super::stamps::WATCH)?;
        db.execute_batch(super::searching::WATCH)?;
        db.execute_batch(super::web::PASSING)?;
        db.execute_batch(journal::WATCH)?;
        let (journal, (jobs, queue)) = (Journal::of(path), mpsc::channel(QUEUED_JOBS));
        let (started, is_started) = std::sync::mpsc::channel::<()>();
        let run = move || {
            let mut writer = Writer {
                db: db.into(),
                journal,
                replies: Vec::new(),
                copies: Vec::new(),
                changes_before: 0,
                lacks_ballast: false,
                owes_wipe: false,
            };
            writer.tend_journal();
            writer.lacks_ballast = ballast::restore(&writer.db).is_err();
            drop(started);
            writer.serve(queue);
        };
        std::thread::Builder::new()
            .name("database".into())
            .spawn(run)?;
        is_started.recv().ok();
        Ok(Self { jobs })
    }

    /// Reads what a server that has stopped left in the database at `path`, which is not upgraded.
    pub(crate) fn peek<T>(
        path: &Path,
        read: impl FnOnce(&Connection) -> Result<T, Error>,
    ) -> Result<T, Error> {
        read(&connect(path)?.0)
    }

    /// Runs `read` on what is committed, after every write that was queued before it.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Connection) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (reply, result) = oneshot::channel();
        let job = Job::Read(Box::new(move |db| drop(reply.send(read(db)))));
        self.run(job, result).await
    }

    /// Copies the database to `path`, while reads and writes go on. The copy has all that is committed by its end.
    pub(crate) async fn copy_to(&self, path: PathBuf) -> Result<(), Error> {
        let (reply, result) = oneshot::channel();
        self.run(Job::Copy((path, reply)), result).await
    }

    /// Finishes what is queued, and does nothing from then on. The process can then end with no
    /// transaction or wipe half done.
    pub(crate) async fn halt(&self) {
        let (halted, is_halted) = oneshot::channel();
        let job = Job::Read(Box::new(move |_| {
            drop(halted.send(Ok(())));
            loop {
                std::thread::park();
            }
        }));
        drop(self.run(job, is_halted).await);
    }

    /// Runs `write` whole or not at all, and returns once it is synced.
    pub(crate) async fn write<T: Send + 'static>(
        &self,
        write: impl FnOnce(&Connection) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        self.write_as(Job::Write, write).await
    }

    /// The same, for a small write that a full disk must not hold up, such as a retraction.
    pub(crate) async fn write_urgently<T: Send + 'static>(
        &self,
        write: impl Fn(&Connection) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<T, Error> {
        let write = Arc::new(write);
        let again = write.clone();
        match self.write(move |db| write(db)).await {
            Err(Error::Storage(_)) => self.write_as(Job::Urgent, move |db| again(db)).await,
            written => written,
        }
    }

    /// The same, for views that a member is shown, once a plain write of them has failed.
    pub(crate) async fn write_shown<T: Send + 'static>(
        &self,
        write: impl FnOnce(&Connection) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        self.write_as(Job::Shown, |db| {
            let before = ballast::pages_in_use(db)?;
            let written = write(db)?;
            match ballast::pages_in_use(db)? <= before || ballast::suffices(db)? {
                true => Ok(written),
                false => Err(Error::Storage("the disk is full".into())),
            }
        })
        .await
    }

    async fn write_as<T: Send + 'static>(
        &self,
        kind: fn(Write) -> Job,
        write: impl FnOnce(&Connection) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (reply, result) = oneshot::channel();
        let job = kind(Box::new(move |db| {
            let written = in_savepoint(db, write);
            Box::new(|committed| {
                drop(reply.send(written.and_then(|value| committed.map(|()| value))));
            })
        }));
        self.run(job, result).await
    }

    async fn run<T>(
        &self,
        job: Job,
        result: oneshot::Receiver<Result<T, Error>>,
    ) -> Result<T, Error> {
        let stopped = || Error::Storage("the database's thread has stopped".into());
        self.jobs.send(job).await.map_err(|_| stopped())?;
        result.await.map_err(|_| stopped())?
    }
}

/// Opens the file as it is, and gives its format.
fn connect(path: &Path) -> Result<(Connection, u32), Error> {
    let db = Connection::open(path)?;
    // After a crash the first read plays the journal back, before its mode can be set. Only
    // under this lock does SQLite then keep the file.
    db.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
    // Nothing is changed in a database that cannot be read.
    let format = schema::format_of(&db)?;
    db.execute_batch(SETTINGS)?;
    Ok((db, format))
}

/// What the database's thread owns.
struct Writer {
    /// It is shared with a copy that is under way.
    db: Rc<Connection>,
    journal: Journal,
    /// The copies that have yet to begin.
    copies: Vec<Copy>,
    /// Those who wait for the open transaction.
    replies: Vec<Reply>,
    /// How many rows the connection had changed when that began.
    changes_before: u64,
    /// Whether the ballast was released, and has yet to be restored.
    lacks_ballast: bool,
    /// Whether the last transaction ended well, and only the wipe after it failed.
    owes_wipe: bool,
}

impl Writer {
    fn serve(mut self, mut queue: mpsc::Receiver<Job>) {
        let mut jobs = Vec::new();
        while queue.blocking_recv_many(&mut jobs, QUEUED_JOBS) > 0 {
            self.run_all(&mut jobs);
            while let Some((path, reply)) = self.copies.pop() {
                let copied = copies::make(&self.db.clone(), path, || {
                    jobs.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(QUEUED_JOBS));
                    self.run_all(&mut jobs);
                });
                drop(reply.send(copied));
            }
        }
    }

    fn run_all(&mut self, jobs: &mut Vec<Job>) {
        let mut reads = Vec::new();
        for job in jobs.drain(..) {
            match job {
                Job::Read(read) => reads.push(read),
                Job::Copy(copy) => self.copies.push(copy),
                Job::Write(write) if self.lacks_ballast => self.write_sparingly(write),
                Job::Write(write) => self.write(write),
                Job::Shown(write) => self.write_in_reserve(write, ballast::release_for_views),
                Job::Urgent(write) => self.write_in_reserve(write, ballast::release),
            }
        }
        if self.finish(Ok(())) && ballast::lack(&self.db).is_ok_and(|rows| rows > 0) {
            self.lacks_ballast = ballast::restore(&self.db).is_err();
        }
        if self.owes_wipe {
            self.tend_journal();
        }
        // Outside a transaction, each statement would lock the file and look for a journal.
        let begun = !reads.is_empty() && self.db.execute_batch("BEGIN").is_ok();
        reads.into_iter().for_each(|read| read(&self.db));
        if begun && let Err(error) = commit(&self.db) {
            tracing::error!("{error}");
        }
    }

    fn write(&mut self, write: Write) {
        if self.replies.is_empty() {
            self.changes_before = self.db.total_changes();
        }
        self.replies.push(write(&self.db));
        // A full or failing disk can make SQLite undo the whole transaction.
        if self.db.is_autocommit() {
            self.finish(Err(Error::Storage("the disk is full or failing".into())));
        }
    }

    fn write_in_reserve(&mut self, write: Write, release: fn(&Connection) -> Result<(), Error>) {
        self.finish(Ok(()));
        self.lacks_ballast = true;
        // If this fails, the write may still find room.
        drop(release(&self.db));
        self.write(write);
        self.finish(Ok(()));
    }

    /// Commits a write at once, and only if it takes none of the ballast's pages or can restore it.
    fn write_sparingly(&mut self, write: Write) {
        let before = ballast::pages_in_use(&self.db).unwrap_or(0);
        self.write(write);
        if self.replies.is_empty() || ballast::pages_in_use(&self.db).is_ok_and(|it| it <= before) {
            self.finish(Ok(()));
        } else {
            self.lacks_ballast = !self.finish(ballast::restore(&self.db));
        }
    }

    /// Ends the open transaction, tells its writers, and returns whether it was committed.
    fn finish(&mut self, so_far: Result<(), Error>) -> bool {
        if self.replies.is_empty() {
            return false;
        }
        let outcome = so_far.and_then(|()| {
            self.journal.is_tainted |= journal::take_request(&self.db)?;
            match self.db.total_changes() == self.changes_before {
                true => commit(&self.db),
                false => commit_counted(&self.db),
            }
        });
        self.owes_wipe = false;
        match &outcome {
            Err(_) => roll_back(&self.db),
            Ok(()) => self.tend_journal(),
        }
        (self.replies.drain(..)).for_each(|reply| reply(outcome.clone()));
        outcome.is_ok()
    }

    /// What was committed stands even if this fails, and it is tried again with the next job. A running
    /// server has one every second.
    fn tend_journal(&mut self) {
        self.owes_wipe = false;
        if self.journal.is_tainted
            && let Err(error) = self.finish_erasing()
        {
            roll_back(&self.db);
            return tracing::error!("could not erase all that was retracted: {error}");
        }
        if let Err(error) = self.journal.tend() {
            tracing::error!("could not wipe the database's journal: {error}");
            self.owes_wipe = self.journal.is_tainted;
        }
    }

    fn finish_erasing(&self) -> Result<(), Error> {
        while in_savepoint(&self.db, slots::wipe_more)? {
            journal::take_request(&self.db)?;
            commit(&self.db)?;
        }
        commit(&self.db)
    }
}

fn in_savepoint<T>(
    db: &Connection,
    write: impl FnOnce(&Connection) -> Result<T, Error>,
) -> Result<T, Error> {
    if db.is_autocommit() {
        db.execute_batch("BEGIN IMMEDIATE")?;
    }
    db.execute_batch("SAVEPOINT job")?;
    let written = write(db);
    let end = match written {
        Ok(_) => "RELEASE job",
        Err(_) => "ROLLBACK TO job; RELEASE job",
    };
    if let Err(error) = db.execute_batch(end) {
        roll_back(db);
        return written.and(Err(error.into()));
    }
    written
}

fn commit(db: &Connection) -> Result<(), Error> {
    Ok(db.execute_batch("COMMIT").inspect_err(|_| roll_back(db))?)
}
