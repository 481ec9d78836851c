//! HEIC, AVIF, MP4 and QuickTime, which are all trees of boxes.
//!
//! They find their pixels by offsets into the file, so nothing may move. The boxes that `shapes` lists
//! are copied, and the rest become empty `free` boxes. Of the boxes of data, only the stretches are
//! copied that an image (`items`) or a track of pictures or sound (`movie`, `fragments`) points to.

mod codecs;
mod fragments;
mod items;
mod movie;
mod shapes;

use std::ops::Range;

use self::shapes::Shape;
use super::frames::Coding;
use super::stencil::{Stencil, number, stretch};

type Kind = [u8; 4];

#[derive(Clone)]
struct Atom<'a> {
    kind: Kind,
    start: usize,
    /// Where its content is in the file.
    range: Range<usize>,
    content: &'a [u8],
}

struct Cleaning<'a> {
    copy: Stencil<'a>,
    /// The content of the boxes of data, in order.
    data: Vec<Range<usize>>,
}

pub(super) fn clean(bytes: &[u8]) -> Option<Vec<u8>> {
    let top = top_level(bytes);
    let data = top.iter().filter(|atom| &atom.kind == b"mdat");
    let mut file = Cleaning {
        copy: Stencil::new(bytes),
        data: data.map(|atom| atom.range.clone()).collect(),
    };
    let movie = first(&top, b"moov").map(|movie| file.movie(movie));
    let (mut has_content, tracks) = (movie.is_some(), movie.unwrap_or(Some(Default::default()))?);
    for atom in &top {
        match &atom.kind {
            b"moov" => {}
            b"mdat" => file
                .copy
                .write(atom.start, &bytes[atom.start..atom.range.start])?,
            b"moof" => file.fragment(atom, &tracks)?,
            b"meta" if items::has_items(atom) => {
                file.items(atom)?;
                has_content = true;
            }
            _ => file.keep_listed(atom, shapes::FILE)?,
        }
    }
    let last = top.iter().find(|atom| atom.range.end >= file.copy.end())?;
    has_content.then(|| file.copy.finish(last.range.end))
}

/// The file's boxes, up to anything that was appended: other bytes, or a second file.
fn top_level(file: &[u8]) -> Vec<Atom<'_>> {
    let mut unseen = vec![*b"ftyp", *b"moov", *b"meta"];
    let once = unseen.clone();
    let is_own = |atom: &Atom| {
        let seen = unseen.iter().position(|kind| *kind == atom.kind);
        seen.map(|at| unseen.remove(at)).is_some() || !once.contains(&atom.kind)
    };
    atoms(file, 0).take_while(is_own).collect()
}

/// The boxes that `bytes` begin with, which are at `at` in the file.
fn atoms(mut bytes: &[u8], mut at: usize) -> impl Iterator<Item = Atom<'_>> {
    std::iter::from_fn(move || {
        let (mut rest, start) = (bytes, at);
        let (size, kind) = (number(&mut rest, 4)?, *rest.split_off(..4)?.first_chunk()?);
        let size = match size {
            0 => bytes.len(),
            1 => number(&mut rest, 8)?,
            size => size,
        };
        let header_bytes = bytes.len() - rest.len();
        let content = bytes.get(header_bytes..size)?;
        (bytes, at) = (&bytes[size..], start + size);
        let range = start + header_bytes..at;
        Some(Atom {
            kind,
            start,
            range,
            content,
        })
    })
}

fn first<'b, 'a>(atoms: &'b [Atom<'a>], kind: &Kind) -> Option<&'b Atom<'a>> {
    atoms.iter().find(|atom| &atom.kind == kind)
}

impl<'a> Atom<'a> {
    /// The boxes that follow `skipped` bytes of fields. QuickTime may end them with four zeros.
    fn children(&self, skipped: usize) -> Option<Vec<Self>> {
        let start = self.range.start + skipped;
        let children = Vec::from_iter(atoms(self.content.get(skipped..)?, start));
        let end = children.last().map_or(start, |last| last.range.end);
        (self.range.end - end < 8).then_some(children)
    }

    /// The first box at the end of a path.
    fn find(&self, path: &[&Kind]) -> Option<Self> {
        let step = |atom: Self, kind: &&Kind| first(&atom.children(0)?, kind).cloned();
        path.iter().try_fold(self.clone(), step)
    }

    /// The number of `bytes` bytes that is at `at` in its content.
    fn field(&self, at: usize, bytes: usize) -> Option<usize> {
        number(&mut self.content.get(at..)?, bytes)
    }

    fn version(&self) -> Option<usize> {
        self.field(0, 1)
    }
}

impl Cleaning<'_> {
    /// Copies a box's header, and so many bytes of its content as it has of `bytes`.
    fn keep_start(&mut self, atom: &Atom, bytes: usize) -> Option<()> {
        let end = atom.range.start + bytes.min(atom.content.len());
        self.copy.keep(atom.start..end)
    }

    fn free(&mut self, atom: &Atom) -> Option<()> {
        let header = &self.copy.original[atom.start..atom.range.start];
        self.copy.write(atom.start, header)?;
        self.copy.write(atom.start + 4, b"free")
    }

    /// Copies a box in the shape that `listed` gives it, or frees it if it has none there.
    fn keep_listed(&mut self, atom: &Atom, listed: shapes::List) -> Option<()> {
        match shapes::of(&atom.kind, listed) {
            None => self.free(atom),
            Some(Shape::Whole) => self.keep_start(atom, usize::MAX),
            Some(Shape::Fields(bytes)) => self.keep_start(atom, bytes),
            Some(Shape::Counted(bytes)) => self.keep_start(atom, bytes(atom)?),
            Some(Shape::Rows(bytes)) => self.keep_start(atom, 8 + atom.field(4, 4)? * bytes),
            Some(Shape::Dated(bytes)) => {
                let dates_end = if atom.version()? == 0 { 12 } else { 20 };
                let rest = stretch(atom.range.start + dates_end, bytes + 4 * atom.version()?)?;
                self.keep_start(atom, 4)?;
                self.copy.keep(rest.start..rest.end.min(atom.range.end))
            }
            Some(Shape::Parent(skipped, listed)) => self.keep_parent(atom, skipped, listed),
            Some(Shape::Special(keep)) => keep(self, atom),
        }
    }

    fn keep_parent(&mut self, atom: &Atom, skipped: usize, listed: shapes::List) -> Option<()> {
        self.keep_start(atom, skipped)?;
        (atom.children(skipped)?.iter()).try_for_each(|child| self.keep_listed(child, listed))
    }

    /// Copies one frame, which must lie in boxes of data.
    fn keep_frame(&mut self, coding: Coding, pieces: &[Range<usize>]) -> Option<()> {
        for piece in pieces.iter().filter(|piece| !piece.is_empty()) {
            let holder = self.data.partition_point(|data| data.end < piece.end);
            self.data.get(holder).filter(|it| it.start <= piece.start)?;
        }
        coding.keep(&mut self.copy, pieces)
    }
}
