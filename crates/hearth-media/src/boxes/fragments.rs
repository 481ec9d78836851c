//! A movie that is recorded live lists its samples in fragments, which follow its header.

use super::movie::Tracks;
use super::{Atom, Cleaning, number, shapes, stretch};

/// The flags of a track's fragment: which fields it has, and whether offsets count from the fragment.
const HAS_BASE: usize = 1;
const HAS_CODEC: usize = 2;
const HAS_DURATION: usize = 8;
const HAS_SIZE: usize = 0x10;
const FROM_FRAGMENT: usize = 0x2_0000;
/// The flags of a run of samples: its own fields, and then those of each sample.
const HAS_OFFSET: usize = 1;
const HAS_FIRST_FLAGS: usize = 4;
const EACH_DURATION: usize = 0x100;
const EACH_SIZE: usize = 0x200;
const EACH_OTHER: [usize; 2] = [0x400, 0x800];

impl Cleaning<'_> {
    pub(super) fn fragment(&mut self, fragment: &Atom, tracks: &Tracks) -> Option<()> {
        self.keep_start(fragment, 0)?;
        // Where the last track's data end. That is not known once a track is left out.
        let mut end = Some(fragment.start);
        for part in fragment.children(0)? {
            if &part.kind != b"traf" {
                self.keep_listed(&part, shapes::FRAGMENT)?;
                continue;
            }
            let mut header = Fields::of(&part.find(&[b"tfhd"])?)?;
            let id = number(&mut header.rest, 4)?;
            let Some(codecs) = tracks.kept.get(&id) else {
                end = None;
                self.free(&part)?;
                continue;
            };
            let own_start = (header.flags & FROM_FRAGMENT != 0).then_some(fragment.start);
            let base = header.read(HAS_BASE, 8)?.or(own_start).or(end)?;
            let &(codec, size) = tracks.defaults.get(&id)?;
            let codec = header.read(HAS_CODEC, 4)?.unwrap_or(codec);
            header.read(HAS_DURATION, 4)?;
            let size = header.read(HAS_SIZE, 4)?.unwrap_or(size);
            let (coding, mut at) = (codecs.get(codec.checked_sub(1)?)?.coding, base);
            self.keep_parent(&part, 0, shapes::TRACK_FRAGMENT)?;
            for run in part.children(0)?.iter().filter(|it| &it.kind == b"trun") {
                let mut fields = Fields::of(run)?;
                let count = number(&mut fields.rest, 4)?;
                if let Some(offset) = fields.read(HAS_OFFSET, 4)? {
                    at = base.checked_add_signed(offset as i32 as isize)?;
                }
                fields.read(HAS_FIRST_FLAGS, 4)?;
                for _ in 0..count {
                    fields.read(EACH_DURATION, 4)?;
                    let sample = stretch(at, fields.read(EACH_SIZE, 4)?.unwrap_or(size))?;
                    (EACH_OTHER.iter()).try_for_each(|&flag| fields.read(flag, 4).map(drop))?;
                    at = sample.end;
                    self.keep_frame(coding, &[sample])?;
                }
                self.keep_start(run, run.content.len() - fields.rest.len())?;
            }
            end = Some(at);
        }
        Some(())
    }
}

/// The fields of a box whose flags say which of them it has.
struct Fields<'a> {
    flags: usize,
    rest: &'a [u8],
}

impl<'a> Fields<'a> {
    fn of(atom: &Atom<'a>) -> Option<Self> {
        let mut rest = atom.content;
        let flags = number(&mut rest, 4)?;
        Some(Self { flags, rest })
    }

    /// The outer `None` means that the box is cut short.
    fn read(&mut self, flag: usize, bytes: usize) -> Option<Option<usize>> {
        match self.flags & flag {
            0 => Some(None),
            _ => number(&mut self.rest, bytes).map(Some),
        }
    }
}
