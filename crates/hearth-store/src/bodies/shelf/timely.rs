//! Reading bodies for someone who must not hang with the disk.
//!
//! Nothing can end a read that has begun. So the caller's own thread takes only what is in memory, the shelf's or
//! the system's, and another thread reads the rest. While such a read is overdue, no further one is begun on that
//! disk. A hang thus costs one wait, and one thread for each caller of that moment.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use hearth_core::EditId;
use parking_lot::{Condvar, Mutex};

use super::{Shelf, key};
use crate::bodies::segment::{self, Place};

/// The longest that a caller waits for the disk. One that is only busy should answer sooner.
const PATIENCE: Duration = Duration::from_secs(2);

/// Counts the reads of one disk that have outlasted their callers' patience, and have yet to end.
pub(in crate::bodies) type Overdue = Arc<AtomicUsize>;

/// A body that seems to be here, and could not be read in time. It must not be taken for missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Late;

/// What the other thread has done.
#[derive(Default)]
struct Progress {
    read: Vec<Option<Bytes>>,
    is_done: bool,
    is_overdue: bool,
}

impl Shelf {
    /// A post's body, as from [`get`](Self::get), unless the disk takes too long.
    pub fn get_soon(self: &Arc<Self>, post: &EditId) -> Result<Option<Bytes>, Late> {
        self.get_all_soon(&[post]).pop().unwrap_or(Ok(None))
    }

    /// The same for several posts, with one wait for them all.
    pub fn get_all_soon(self: &Arc<Self>, posts: &[&EditId]) -> Vec<Result<Option<Bytes>, Late>> {
        let mut bodies = self.in_memory(posts);
        let cold = posts.iter().zip(&bodies).filter(|it| it.1.is_err());
        let read = self.read_aside(cold.map(|it| **it.0).collect());
        for (body, read) in bodies.iter_mut().filter(|it| it.is_err()).zip(read) {
            *body = Ok(read);
        }
        bodies
    }

    /// Those that need no disk, with one look at the index and one buffer for all that is in files.
    fn in_memory(&self, posts: &[&EditId]) -> Vec<Result<Option<Bytes>, Late>> {
        let state = self.state.lock();
        let locate = |post: &&EditId| {
            let place = state.index.place(key(post))?;
            let segment = state.segments.get(&place.segment())?;
            let file = (segment.file.clone()).filter(|_| place.offset() < segment.written);
            let record = segment.unfiled(place).map(Bytes::copy_from_slice);
            Some((place, file, record))
        };
        let located = Vec::from_iter(posts.iter().map(locate));
        drop(state);
        let filed = located.iter().flatten().filter(|it| it.1.is_some());
        let mut room = BytesMut::zeroed(filed.map(|it| Place::len(it.0)).sum());
        let bodies = posts.iter().zip(located).map(|(post, located)| {
            let Some((place, file, record)) = located else {
                return Ok(None);
            };
            let from_file = || {
                let (file, mut record) = (file?, room.split_to(place.len()));
                (file.read_cached(place.offset() as u64, &mut record)).then(|| record.freeze())
            };
            // One that has just moved to another file is left to the other thread too.
            let record = record.or_else(from_file).ok_or(Late)?;
            let (owner, _, body) = segment::read(&record).ok_or(Late)?;
            (owner == **post)
                .then(|| Some(record.slice_ref(body)))
                .ok_or(Late)
        });
        bodies.collect()
    }

    /// The bodies of the first of `posts`, as far as another thread gets in time.
    fn read_aside(self: &Arc<Self>, posts: Vec<EditId>) -> Vec<Option<Bytes>> {
        if posts.is_empty() || self.overdue.load(Relaxed) > 0 {
            return Vec::new();
        }
        let shared = Arc::new((Mutex::new(Progress::default()), Condvar::new()));
        let (shelf, own) = (self.clone(), shared.clone());
        let read = move || {
            let (progress, ended) = &*own;
            for (count, post) in (1..).zip(&posts) {
                let body = shelf.get(post);
                let mut progress = progress.lock();
                if progress.is_overdue {
                    shelf.overdue.fetch_sub(1, Relaxed);
                    return;
                }
                progress.read.push(body);
                progress.is_done = count == posts.len();
            }
            ended.notify_one();
        };
        let thread = std::thread::Builder::new().name("read-bodies".into());
        if thread.spawn(read).is_err() {
            return Vec::new();
        }
        let mut progress = shared.0.lock();
        (shared.1).wait_while_for(&mut progress, |it| !it.is_done, PATIENCE);
        if !progress.is_done {
            progress.is_overdue = true;
            self.overdue.fetch_add(1, Relaxed);
        }
        std::mem::take(&mut progress.read)
    }
}
