//! The one SQLite connection, on a thread of its own.
//!
//! Writes that queue up while the disk is busy share a transaction, and so a sync. None is reported
//! done before that sync. The rollback journal is emptied by every commit, so it never keeps the
//! old bytes of an erased body, as a write-ahead log would.

use std::path::Path;

use rusqlite::Connection;
use tokio::sync::{mpsc, oneshot};

use super::schema;
use crate::Error;

const QUEUED_JOBS: usize = 1024;
const SETTINGS: &str = "
    PRAGMA journal_mode = TRUNCATE;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    PRAGMA secure_delete = ON;
    PRAGMA temp_store = MEMORY;
    PRAGMA cache_size = -32768;
";

/// Tells a writer whether its transaction was committed.
type Reply = Box<dyn FnOnce(Result<(), Error>) + Send>;
type Write = Box<dyn FnOnce(&Connection) -> Reply + Send>;

enum Job {
    Read(Box<dyn FnOnce(&Connection) + Send>),
    Write(Write),
}

/// A handle on the database. Its thread ends with the last handle.
#[derive(Clone)]
pub(crate) struct Database {
    jobs: mpsc::Sender<Job>,
}

impl Database {
    /// Opens the database at `path`, or makes it.
    pub(crate) fn open(path: &Path) -> Result<Self, Error> {
        let mut db = Connection::open(path)?;
        // Nothing is changed in a database that cannot be read.
        let format = schema::format_of(&db)?;
        db.execute_batch(SETTINGS)?;
        db.set_prepared_statement_cache_capacity(128);
        schema::upgrade(&mut db, format)?;
        db.execute_batch(super::stamps::WATCH)?;
        let (jobs, queue) = mpsc::channel(QUEUED_JOBS);
        std::thread::Builder::new()
            .name("database".into())
            .spawn(move || serve(&db, queue))?;
        Ok(Self { jobs })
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

    /// Runs `write` whole or not at all, and returns once it is synced.
    pub(crate) async fn write<T: Send + 'static>(
        &self,
        write: impl FnOnce(&Connection) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (reply, result) = oneshot::channel();
        let job = Job::Write(Box::new(move |db| {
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

fn serve(db: &Connection, mut queue: mpsc::Receiver<Job>) {
    let mut jobs = Vec::new();
    while queue.blocking_recv_many(&mut jobs, QUEUED_JOBS) > 0 {
        let (mut reads, mut replies) = (Vec::new(), Vec::new());
        for job in jobs.drain(..) {
            match job {
                Job::Read(read) => reads.push(read),
                Job::Write(write) => {
                    replies.push(write(db));
                    // A full or failing disk can make SQLite undo the whole transaction.
                    if db.is_autocommit() {
                        let undone = Error::Storage("the disk is full or failing".into());
                        tell(&mut replies, &Err(undone));
                    }
                }
            }
        }
        if !db.is_autocommit() {
            tell(&mut replies, &commit(db));
        }
        // Outside a transaction, each statement would lock the file and look for a journal.
        let begun = !reads.is_empty() && db.execute_batch("BEGIN").is_ok();
        reads.into_iter().for_each(|read| read(db));
        if begun && let Err(error) = commit(db) {
            tracing::error!("{error}");
        }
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

fn roll_back(db: &Connection) {
    if !db.is_autocommit()
        && let Err(error) = db.execute_batch("ROLLBACK")
    {
        tracing::error!("could not roll back a failed transaction: {error}");
    }
}

fn tell(replies: &mut Vec<Reply>, outcome: &Result<(), Error>) {
    replies.drain(..).for_each(|reply| reply(outcome.clone()));
}
