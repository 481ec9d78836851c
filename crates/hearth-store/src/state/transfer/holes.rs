//! A mirror's note of the files that it took with blocks that no node could read.
//!
//! Such a file lacks the checksum that its shard knows it by. The note says which start of a file
//! stands for which. So the mirror goes on from the true checksum, with any replica, and any later damage
//! still shows. A wrong or missing note only makes the file count as damaged.

use std::io::{self, ErrorKind};
use std::ops::Range;

use crate::disk::{Disk, File};
use crate::file::{BlockFile, Extent};

/// The note's name in a mirror's folder.
pub(super) const NAME: &str = "holes";
const RECORD_BYTES: usize = 16;
const STEP_BYTES: u64 = 2 << 20;

/// The start of a file as it is, and as it should be. Both are of one size.
#[derive(Clone, Copy)]
pub(super) struct StandIn {
    pub(super) actual: Extent,
    pub(super) true_one: Extent,
}

impl StandIn {
    /// Adds it to the note, durably.
    pub(super) fn note(self, disk: &dyn Disk) -> io::Result<()> {
        let file = match disk.open(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => disk.create(NAME)?,
            file => file?,
        };
        let mut record = self.actual.size_bytes.to_le_bytes().to_vec();
        record.extend(
            [self.actual, self.true_one]
                .map(|it| it.checksum.to_le_bytes())
                .concat(),
        );
        let size_bytes = file.size_bytes()?;
        file.write_at(size_bytes - size_bytes % RECORD_BYTES as u64, &record)?;
        file.sync()
    }

    fn decode(record: &[u8]) -> Option<Self> {
        let (size, checksums) = record.split_first_chunk()?;
        let extent = |checksum: &[u8; 4]| Extent {
            size_bytes: u64::from_le_bytes(*size),
            checksum: u32::from_le_bytes(*checksum),
        };
        Some(Self {
            actual: extent(checksums.first_chunk()?),
            true_one: extent(checksums.last_chunk()?),
        })
    }
}

/// All that the note says, oldest first.
pub(super) struct Holes(Vec<StandIn>);

impl Holes {
    /// Reads the note, if there is one.
    pub(super) fn read(opened: io::Result<Box<dyn File>>) -> io::Result<Self> {
        let file = match opened {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Self(Vec::new())),
            file => BlockFile::of(file?),
        };
        let bytes = file.read_as_it_is(0..file.size_bytes()?)?;
        let records = bytes.chunks_exact(RECORD_BYTES);
        Ok(Self(records.filter_map(StandIn::decode).collect()))
    }

    /// What the files with holes should have been.
    pub(super) fn true_ones(&self) -> impl Iterator<Item = Extent> {
        self.0.iter().map(|it| it.true_one)
    }

    /// The newest that `file` begins with, within `limit_bytes`.
    fn start_of(&self, file: &BlockFile, limit_bytes: u64) -> io::Result<Option<StandIn>> {
        for stand_in in self.0.iter().rev() {
            let size_bytes = stand_in.actual.size_bytes;
            if size_bytes <= limit_bytes.min(file.size_bytes()?)
                && extend(Extent::default(), file, size_bytes)? == stand_in.actual
            {
                return Ok(Some(*stand_in));
            }
        }
        Ok(None)
    }

    /// The true start that `file` stands for, within `limit_bytes`. It is empty if there is none.
    pub(super) fn true_start(&self, file: &BlockFile, limit_bytes: u64) -> io::Result<Extent> {
        let start = self.start_of(file, limit_bytes)?;
        Ok(start.map_or(Extent::default(), |it| it.true_one))
    }

    /// What `file` is, if it stands for `whole` and has no other damage.
    pub(super) fn actual(&self, file: &BlockFile, whole: Extent) -> io::Result<Option<Extent>> {
        match self.start_of(file, whole.size_bytes)? {
            Some(start) if extend(start.true_one, file, whole.size_bytes)? == whole => {
                extend(start.actual, file, whole.size_bytes).map(Some)
            }
            _ => Ok(None),
        }
    }
}

/// Goes on from `start` to `size_bytes`, over unchecked bytes.
pub(super) fn extend(mut start: Extent, file: &BlockFile, size_bytes: u64) -> io::Result<Extent> {
    while start.size_bytes < size_bytes {
        let end = size_bytes.min(start.size_bytes + STEP_BYTES);
        start.extend(&file.read_as_it_is(start.size_bytes..end)?);
    }
    Ok(start)
}

/// The parts of the first `size_bytes` of `file` that are in no sound block.
pub(super) fn places(file: &BlockFile, size_bytes: u64) -> io::Result<Vec<Range<u64>>> {
    let (mut places, mut at) = (Vec::new(), 0);
    while at < size_bytes {
        match file.sound_span(at..size_bytes, STEP_BYTES)?.len() {
            0 => {
                let end = file.next_block(at..size_bytes)?;
                places.push(std::mem::replace(&mut at, end)..end);
            }
            sound_bytes => at += sound_bytes as u64,
        }
    }
    Ok(places)
}

/// Whether two files have the same first `size_bytes`, outside `holes`.
pub(super) fn agree(
    files: [&BlockFile; 2],
    size_bytes: u64,
    mut holes: Vec<Range<u64>>,
) -> io::Result<bool> {
    holes.push(size_bytes..size_bytes);
    holes.sort_by_key(|it| it.start);
    let mut at = 0;
    for hole in holes {
        while let end = hole.start.min(size_bytes).min(at + STEP_BYTES)
            && at < end
        {
            if files[0].read_as_it_is(at..end)? != files[1].read_as_it_is(at..end)? {
                return Ok(false);
            }
            at = end;
        }
        at = at.max(hole.end);
    }
    Ok(true)
}
