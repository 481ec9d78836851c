//! A movie keeps its tracks of pictures and sound. The others, such as subtitles and timed metadata,
//! are where cameras and drones log their way.

use std::collections::BTreeMap;

use super::codecs::{self, Codec};
use super::shapes::{self, is_among};
use super::{Atom, Cleaning, Coding, number, stretch};

const PICTURES: &[u8] = b"vide pict auxv";

/// What a movie's fragments need to know of its tracks, by id.
#[derive(Default)]
pub(super) struct Tracks {
    /// The codecs of those that are kept.
    pub(super) kept: BTreeMap<usize, Vec<Codec>>,
    /// Which codec and what size a sample has, unless its fragment says.
    pub(super) defaults: BTreeMap<usize, (usize, usize)>,
}

impl Cleaning<'_> {
    /// One with no track in sight, as when its header is compressed, cannot be cleaned.
    pub(super) fn movie(&mut self, movie: &Atom) -> Option<Tracks> {
        let (children, mut tracks) = (movie.children(0)?, Tracks::default());
        let mut has_picture = false;
        self.keep_start(movie, 0)?;
        for track in children.iter().filter(|atom| &atom.kind == b"trak") {
            let handler = track
                .find(&[b"mdia", b"hdlr"])?
                .content
                .get(8..)?
                .first_chunk()?;
            has_picture |= is_among(handler, PICTURES);
            if is_among(handler, PICTURES) || handler == b"soun" {
                let header = track.find(&[b"tkhd"])?;
                let id = header.field(12 + 8 * header.version()?, 4)?;
                self.keep_parent(track, 0, shapes::TRACK)?;
                let table = track.find(&[b"mdia", b"minf", b"stbl"])?;
                tracks.kept.insert(id, self.samples(&table)?);
            } else {
                self.free(track)?;
            }
        }
        for child in children.iter().filter(|atom| &atom.kind != b"trak") {
            let is_title = &child.kind == b"udta" && !has_picture;
            let listed = if is_title {
                shapes::TITLES
            } else {
                shapes::MOVIE
            };
            self.keep_listed(child, listed)?;
        }
        let extension = movie.find(&[b"mvex"]).and_then(|it| it.children(0));
        for it in extension.iter().flatten().filter(|it| &it.kind == b"trex") {
            (tracks.defaults).insert(it.field(4, 4)?, (it.field(8, 4)?, it.field(16, 4)?));
        }
        (!tracks.kept.is_empty()).then_some(tracks)
    }

    /// Copies the samples that a track's table lists. They lie in chunks, and each run of chunks has
    /// one number of samples and one codec.
    fn samples(&mut self, table: &Atom) -> Option<Vec<Codec>> {
        let codecs = codecs::all(&table.find(&[b"stsd"])?)?;
        let (sizes, runs) = (table.find(&[b"stsz"])?, table.find(&[b"stsc"])?);
        let chunks = table.find(&[b"stco"]).or_else(|| table.find(&[b"co64"]))?;
        let width = if &chunks.kind == b"stco" { 4 } else { 8 };
        let (common_size, mut left) = (sizes.field(4, 4)?, sizes.field(8, 4)?);
        let (mut listed_sizes, mut run) = (sizes.content.get(12..)?, 0);
        let of_run = |run: usize, field: usize| runs.field(8 + 12 * run + 4 * field, 4);
        for chunk in 0..chunks.field(4, 4)? {
            while run + 1 < runs.field(4, 4)? && of_run(run + 1, 0)? <= chunk + 1 {
                run += 1;
            }
            let mut at = chunks.field(8 + width * chunk, width)?;
            let Codec { coding, packet } = *codecs.get(of_run(run, 2)?.checked_sub(1)?)?;
            let count = of_run(run, 1)?.min(left);
            left -= count;
            if common_size > 0 && coding == Coding::Closed {
                let (samples, bytes) = if common_size == 1 {
                    packet?
                } else {
                    (1, common_size)
                };
                self.keep_frame(
                    coding,
                    &[stretch(at, count.div_ceil(samples).checked_mul(bytes)?)?],
                )?;
                continue;
            }
            for _ in 0..count {
                let size = match common_size {
                    0 => number(&mut listed_sizes, 4)?,
                    size => size,
                };
                self.keep_frame(coding, &[stretch(at, size)?])?;
                at += size;
            }
        }
        Some(codecs)
    }
}
