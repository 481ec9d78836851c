//! Every acknowledged post of a run, in a file, so that a long history need not fit in memory.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use hearth_core::EditId;

/// A post's place among all acknowledged posts, of all groups.
pub(super) type PostNumber = u32;

const ID_BYTES: usize = size_of::<EditId>();
const POST_BYTES: usize = ID_BYTES + size_of::<u32>();

/// The newest posts stay in memory, where a skewed choice mostly lands.
const TAIL_BYTES: usize = POST_BYTES << 20;

/// Each write is short, so that it never holds up the schedule.
const WRITE_BYTES: usize = POST_BYTES << 11;

/// What the planner remembers of a post.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Post {
    pub(super) id: EditId,
    /// The author's place in the group.
    pub(super) seat: u32,
}

/// An append-only table. The run cannot go on without it, so a failed read or write panics.
pub(super) struct Posts {
    file: File,
    /// The bytes that were in the file when it was opened.
    inherited: usize,
    written: usize,
    len: usize,
    /// A ring of the last `TAIL_BYTES` bytes.
    tail: Vec<u8>,
}

impl Posts {
    pub(super) fn open(path: &Path) -> std::io::Result<Self> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        let len = file.metadata()?.len() as usize;
        Ok(Self {
            file,
            inherited: len,
            written: len,
            len,
            tail: vec![0; TAIL_BYTES],
        })
    }

    pub(super) fn push(&mut self, post: Post) -> PostNumber {
        let (id, seat) = self.tail[self.len % TAIL_BYTES..][..POST_BYTES].split_at_mut(ID_BYTES);
        id.copy_from_slice(&post.id.0);
        seat.copy_from_slice(&post.seat.to_le_bytes());
        self.len += POST_BYTES;
        if self.len.is_multiple_of(WRITE_BYTES) {
            self.flush();
        }
        (self.len / POST_BYTES - 1) as PostNumber
    }

    pub(super) fn get(&self, number: PostNumber) -> Post {
        let offset = number as usize * POST_BYTES;
        let mut bytes = [0; POST_BYTES];
        if offset >= self.inherited && self.len - offset <= TAIL_BYTES {
            bytes.copy_from_slice(&self.tail[offset % TAIL_BYTES..][..POST_BYTES]);
        } else {
            self.file
                .read_exact_at(&mut bytes, offset as u64)
                .expect("the file of posts is readable");
        }
        Post {
            id: EditId(*bytes.first_chunk().expect("a post starts with its id")),
            seat: u32::from_le_bytes(*bytes.last_chunk().expect("a post ends with its seat")),
        }
    }

    /// Writes what is only in memory. That never wraps, since writes end where the ring does.
    pub(super) fn flush(&mut self) {
        let unwritten = &self.tail[self.written % TAIL_BYTES..][..self.len - self.written];
        self.file
            .write_all_at(unwritten, self.written as u64)
            .expect("the disk has room for posts");
        self.written = self.len;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn posts_are_found_in_memory_on_disk_and_after_reopening() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("posts");
        let post = |number: u32| Post {
            id: EditId([number as u8; 28]),
            seat: number,
        };
        for added in [0..1_100_001, 1_100_001..1_200_000] {
            let mut posts = Posts::open(&path).unwrap();
            added
                .clone()
                .for_each(|number| assert_eq!(posts.push(post(number)), number));
            (0..added.end)
                .step_by(97)
                .for_each(|number| assert_eq!(posts.get(number), post(number)));
            posts.flush();
        }
    }
}
