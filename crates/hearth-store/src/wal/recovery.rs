//! Reading the segments back, and telling a torn tail from damage.
//!
//! A frame is written only after the one before it is synced. So a crash can spoil just one frame,
//! the last, and nothing is promised on the strength of it until the mark names it.
//!
//! A bad or missing frame is taken for that one only if nothing shows that it was synced: not the
//! mark, not a later frame header, and not a later segment. Everything else is damage.
//!
//! The last segment's file may have been an older segment's. What is left of that has lower frame
//! numbers, and counts as a torn tail.
//!
//! After damage, reading starts afresh at the next sound frame. That is of use only if an anchor
//! follows, since only then are the values whole.

use std::collections::VecDeque;
use std::io;

use bytes::Buf;

use super::contents::Contents;
use super::frame::Frame;
use super::mark::{self, Mark};
use super::{ANCHOR, Error, Gap, Segment, fitted};
use crate::disk::{Disk, File};
use crate::file::is_unreadable;

const SET_ASIDE_PREFIX: &str = "damaged-";
const SECTOR_BYTES: usize = 4096;

/// Whether a file of the log's folder belongs to a log that was set aside.
pub fn is_set_aside(name: &str) -> bool {
    let was = name
        .strip_prefix(SET_ASIDE_PREFIX)
        .and_then(|it| it.rsplit('-').next());
    was.is_some_and(|was| was == mark::NAME || Segment::number_of(was).is_some())
}

/// The files of a log, open and checked.
pub(super) struct Files {
    pub(super) mark: Mark,
    /// The first write makes it, so that a log can be opened on a full disk.
    pub(super) mark_file: Option<Box<dyn File>>,
    /// Oldest first, and numbered without gaps from the mark's first.
    pub(super) segments: VecDeque<Segment>,
    pub(super) contents: Contents,
    /// The last segment that was found damaged.
    pub(super) damaged: Option<u64>,
    pub(super) gap: Option<Gap>,
    /// The end of the last segment, while it is not known to be durable. No job is done meanwhile.
    pub(super) unsure_end: Option<Vec<u8>>,
}

impl Files {
    /// An empty log, which has no file yet.
    pub(super) fn new(salt: u32) -> Self {
        let mark = Mark {
            salt,
            fingerprint: 0,
            first_segment: 1,
            frame: 0,
        };
        Self {
            mark,
            mark_file: None,
            segments: VecDeque::new(),
            contents: Contents::default(),
            damaged: None,
            gap: None,
            unsure_end: None,
        }
    }

    /// Makes the mark's file, which must come before any segment, or puts a new one in its place.
    /// That of a copy goes on showing that it is one.
    pub(super) fn create(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let (draft, mut mark) = (format!("{}.new", mark::NAME), self.mark);
        let old = (self.mark_file.as_ref()).map(|it| it.fingerprint());
        let file = disk.create(&draft)?;
        if old.transpose()?.is_none_or(|it| it == mark.fingerprint) {
            mark.fingerprint = file.fingerprint()?;
        }
        mark.write_durably(&*file)?;
        disk.rename(&draft, mark::NAME)?;
        (self.mark, self.mark_file) = (mark, Some(file));
        // The name must not be in doubt once the file is in use, so no failure here passes for a full disk.
        disk.sync().map_err(io::Error::other)
    }

    /// Makes the last segment durable as it was read, and cuts off what follows its frames.
    pub(super) fn secure_end(&mut self) -> io::Result<()> {
        if let Some((end, last)) = self.unsure_end.as_ref().zip(self.segments.back()) {
            if !end.is_empty() {
                last.file
                    .write_at(last.size_bytes - end.len() as u64, end)?;
            }
            last.file.truncate(last.size_bytes)?;
            last.file.sync()?;
        }
        self.unsure_end = None;
        Ok(())
    }

    /// Forgets all that was read before some damage in `segment`.
    fn start_afresh(&mut self, segment: u64, what: String, damage: &mut Option<Damage>) {
        (self.contents, self.damaged) = (Contents::default(), Some(segment));
        let next_frame = None;
        *damage = Some(Damage { what, next_frame });
    }

    /// The mark and its file, in a log that has segments.
    #[expect(clippy::expect_used, reason = "it is made before any segment")]
    pub(super) fn mark(&mut self) -> (&mut Mark, &dyn File) {
        let file = self.mark_file.as_deref();
        (&mut self.mark, file.expect("it is made before any segment"))
    }
}

/// The last damage that reading has met.
struct Damage {
    what: String,
    /// The first sound frame after it.
    next_frame: Option<u64>,
}

impl Damage {
    fn into_gap(self, contents: &Contents) -> Result<Gap, Error> {
        let Self { what, next_frame } = self;
        let mut anchor = contents.values.get(&ANCHOR).cloned().unwrap_or_default();
        match next_frame.zip(anchor.try_get_u64_le().ok()) {
            Some((next, anchored)) if next <= anchored => Ok(Gap { what, anchor }),
            _ => Err(Error::Damaged(what)),
        }
    }
}

/// Opens the log on `disk`, if there is one, and makes all that it holds durable.
pub(super) fn recover(disk: &dyn Disk) -> Result<Option<Files>, Error> {
    let damaged = |what: String| Err(Error::Damaged(what));
    let names = disk.list()?;
    let numbers: Vec<u64> = names.iter().filter_map(|n| Segment::number_of(n)).collect();
    if !names.iter().any(|name| name == mark::NAME) {
        if numbers.is_empty() {
            return Ok(None);
        }
        return damaged(format!("the file {} is missing", mark::NAME));
    }
    let mark_file = disk.open(mark::NAME)?;
    let Some((mark, is_mark_whole)) = Mark::read(&*mark_file)? else {
        return damaged(format!("the file {} is cut or altered", mark::NAME));
    };
    let mut files = Files {
        mark,
        ..Files::new(mark.salt)
    };
    let (reclaimed, live) = numbers.split_at(numbers.partition_point(|n| *n < mark.first_segment));
    let (mut last_frame, mut damage) = (None, None);
    for (&number, expected) in live.iter().zip(mark.first_segment..) {
        if number != expected {
            return damaged(format!("the file {} is missing", Segment::name(expected)));
        }
        let is_last = Some(&number) == live.last();
        let tail = match (is_last, is_mark_whole) {
            (false, _) => Tail::Whole,
            (true, true) => Tail::MayBeTorn,
            (true, false) => Tail::MayBeOld,
        };
        replay(disk, &mut files, number, tail, &mut last_frame, &mut damage)?;
    }
    let last_frame = last_frame.unwrap_or(0);
    if last_frame < mark.frame {
        let synced = mark.frame;
        return damaged(format!("it ends at frame {last_frame} of {synced} synced"));
    }
    files.mark.frame = last_frame;
    files.gap = damage.map(|it| it.into_gap(&files.contents)).transpose()?;
    files.mark_file = Some(mark_file);
    // A copy-on-write file system needs room even for this.
    if fitted(files.secure_end())?.is_none() {
        disk.sync()?;
        return Ok(Some(files));
    }
    if !is_mark_whole {
        // Its sector may take no more writes.
        fitted(files.create(disk))?;
    }
    let (mark, mark_file) = files.mark();
    fitted(mark.write(mark_file))?;
    for number in reclaimed {
        // The mark that gave this segment up may not have been synced. With no room for that, the
        // file is left for a later start.
        if fitted(mark.write_durably(mark_file))?.is_some() {
            disk.remove(&Segment::name(*number))?;
        }
    }
    disk.sync()?;
    Ok(Some(files))
}

/// What may follow a segment's last good frame.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Tail {
    /// Nothing, as there is a later segment.
    Whole,
    /// What an older segment left, but no part of the next frame. A slot of the mark is lost, and
    /// may have named that.
    MayBeOld,
    /// Also part of the next frame.
    MayBeTorn,
}

/// Adds one segment to `files`.
#[expect(
    clippy::indexing_slicing,
    reason = "the bound was counted on the same bytes"
)]
fn replay(
    disk: &dyn Disk,
    files: &mut Files,
    number: u64,
    tail: Tail,
    last_frame: &mut Option<u64>,
    damage: &mut Option<Damage>,
) -> Result<(), Error> {
    let (name, mark) = (Segment::name(number), files.mark);
    let file = disk.open(&name)?;
    let (bytes, unread_end) = read_around_bad_sectors(&*file)?;
    let wrong_at = |offset| format!("the file {name} is wrong at byte {offset}");

    let (mut last_start, mut end) = (0, 0);
    loop {
        let last = last_frame.unwrap_or(0);
        let frame_at = |at| Frame::decode(&bytes[at..], mark.salt).filter(|it| it.number > last);
        let is_later = |at: &usize| Frame::starts_after(&bytes[*at..], mark.salt, last);
        let mut starts = [end].into_iter().chain((end..bytes.len()).filter(is_later));
        let Some((start, frame)) = starts.find_map(|at| Some((at, frame_at(at)?))) else {
            break;
        };
        if start > end || last_frame.is_some_and(|last| frame.number - 1 != last) {
            files.start_afresh(number, wrong_at(end), damage);
        }
        if (files.contents.apply(frame, number, start as u64)).is_none() {
            return Err(Error::Damaged(wrong_at(start)));
        }
        if let Some(damage) = damage {
            damage.next_frame.get_or_insert(frame.number);
        }
        *last_frame = Some(frame.number);
        (last_start, end) = (start, start + frame.size_bytes());
    }
    if end < bytes.len() || end == 0 {
        let bad_frame = last_frame.unwrap_or(0) + 1;
        let is_later = |at| Frame::starts_after(&bytes[at..], mark.salt, bad_frame);
        let may_be_synced = tail == Tail::MayBeOld
            && (unread_end > end || Frame::resembles(&bytes[end..], mark.salt, bad_frame));
        if tail == Tail::Whole {
            files.start_afresh(number, wrong_at(end), damage);
        } else if may_be_synced || bad_frame <= mark.frame || (end..bytes.len()).any(is_later) {
            return Err(Error::Damaged(wrong_at(end)));
        }
    }
    if tail != Tail::Whole {
        if end == 0 {
            return Ok(disk.remove(&name)?);
        }
        // The last frame may be only in the page cache, and after a failed sync the cache may
        // even take it for written. So it is written again.
        let start = if *last_frame > Some(mark.frame) {
            last_start
        } else {
            end
        };
        files.unsure_end = Some(bytes[start..end].to_vec());
    }
    files.segments.push_back(Segment {
        number,
        file,
        size_bytes: end as u64,
    });
    Ok(())
}

/// A file's bytes, with zeros for the sectors that cannot be read, and where the last of those ends.
fn read_around_bad_sectors(file: &dyn File) -> io::Result<(Vec<u8>, usize)> {
    let mut bytes = vec![0; file.size_bytes()? as usize];
    let mut unread_end = 0;
    if file.read_at(0, &mut bytes).is_err() {
        for (sector, at) in (bytes.chunks_mut(SECTOR_BYTES)).zip((0..).step_by(SECTOR_BYTES)) {
            match file.read_at(at as u64, sector) {
                Err(error) if is_unreadable(&error) => {
                    sector.fill(0);
                    unread_end = at + sector.len();
                }
                read => read?,
            }
        }
    }
    Ok((bytes, unread_end))
}

/// Renames a damaged log's files, and only the operator removes them. The mark goes
/// first: segments without it are damage again, should this be cut short.
pub(super) fn set_aside(disk: &dyn Disk) -> Result<(), Error> {
    let names = disk.list()?;
    let marks = names.iter().filter(|name| *name == mark::NAME);
    let segments = names.iter().filter(|n| Segment::number_of(n).is_some());
    let (files, mut prefix) = (marks.chain(segments), SET_ASIDE_PREFIX.to_string());
    for number in 2.. {
        if !(files.clone()).any(|name| names.contains(&format!("{prefix}{name}"))) {
            break;
        }
        prefix = format!("{SET_ASIDE_PREFIX}{number}-");
    }
    for name in files {
        disk.rename(name, &format!("{prefix}{name}"))?;
        disk.sync()?;
    }
    Ok(())
}
