//! The boxes that may pass, in each place, and how much of each.

use self::Shape::{Counted, Dated, Fields, Parent, Rows, Special, Whole};
use super::{Atom, Cleaning, Kind, codecs};

#[derive(Clone, Copy)]
pub(super) enum Shape {
    /// All of it, since only its decoder knows where it ends.
    Whole,
    /// Its first so many bytes.
    Fields(usize),
    /// As many bytes as its own fields say.
    Counted(fn(&Atom) -> Option<usize>),
    /// A count, and that many rows of so many bytes.
    Rows(usize),
    /// So many bytes that follow the dates of its making, which are left out.
    Dated(usize),
    /// So many bytes of fields, and then boxes.
    Parent(usize, List),
    Special(fn(&mut Cleaning, &Atom) -> Option<()>),
}

/// Kinds, written one after another with spaces between them, and the shape that they have.
pub(super) type List = &'static [(&'static [u8], Shape)];

pub(super) fn is_among(kind: &Kind, kinds: &[u8]) -> bool {
    kinds.chunks(5).any(|listed| listed.starts_with(kind))
}

pub(super) fn of(kind: &Kind, listed: List) -> Option<Shape> {
    let found = listed.iter().find(|(kinds, _)| is_among(kind, kinds));
    found.map(|&(_, shape)| shape)
}

pub(super) const FILE: List = &[(b"ftyp styp sidx", Whole)];

pub(super) const MOVIE: List = &[
    (b"mvhd", Dated(88)),
    (b"mvex", Parent(0, &[(b"mehd trex", Fields(24))])),
];

pub(super) const TRACK: List = &[
    (b"tkhd", Dated(72)),
    (b"tapt", Parent(0, &[(b"clef prof enof", Fields(12))])),
    (b"edts", Parent(0, &[(b"elst", Counted(edits))])),
    (b"tref", Special(references)),
    (b"mdia", Parent(0, MEDIA)),
];

/// A handler's name, which follows its kind, is free text.
const HANDLER: (&[u8], Shape) = (b"hdlr", Fields(12));
const SOURCES: (&[u8], Shape) = (b"dinf", Parent(0, &[(b"dref", Special(sources))]));

const MEDIA: List = &[
    (b"mdhd", Dated(12)),
    HANDLER,
    (b"minf", Parent(0, INFORMATION)),
];

const INFORMATION: List = &[
    (b"vmhd smhd", Fields(12)),
    HANDLER,
    SOURCES,
    (b"stbl", Parent(0, SAMPLES)),
];

const SAMPLES: List = &[
    (b"stsd", Special(codecs::keep_all)),
    (b"stco stss stps", Rows(4)),
    (b"co64 stts ctts", Rows(8)),
    (b"stsc", Rows(12)),
    (b"stsz", Counted(sizes)),
    (b"cslg", Fields(44)),
    (b"sdtp sgpd sbgp", Whole),
];

pub(super) const FRAGMENT: List = &[(b"mfhd", Fields(8))];

/// Its runs are copied as they are read.
pub(super) const TRACK_FRAGMENT: List = &[
    (b"tfhd", Fields(32)),
    (b"tfdt", Fields(12)),
    (b"sdtp sgpd sbgp", Whole),
];

/// What says how a track's or an image's pictures are decoded and shown: the decoder's settings, the
/// colours, the shape, the way up, and the layers.
pub(super) const PICTURE: List = &[
    (
        b"avcC hvcC av1C vpcC esds d263 dvcC dvvC dvwC lhvC hvcE",
        Whole,
    ),
    (
        b"colr mdcv clli cclv amve reve ndwt SmDm CoLL gama chrm",
        Whole,
    ),
    (
        b"ispe pixi pasp clap fiel irot imir iscl rloc btrt",
        Fields(32),
    ),
    (
        b"auxC auxi ccst almo a1op a1lx lsel oinf tols st3d sv3d vexu hfov",
        Whole,
    ),
];

pub(super) const SOUND: List = &[
    (
        b"esds dOps dfLa dac3 dec3 dac4 dapa damr alac pcmC wave",
        Whole,
    ),
    (b"chan chnl srat btrt SA3D", Whole),
];

pub(super) const TABLE: List = &[
    HANDLER,
    SOURCES,
    (b"pitm", Fields(8)),
    (
        b"iref",
        Parent(4, &[(b"dimg thmb auxl prem base cdsc", Whole)]),
    ),
    (
        b"iprp",
        Parent(0, &[(b"ipco", Parent(0, PICTURE)), (b"ipma", Whole)]),
    ),
    (b"grpl", Parent(0, &[(b"altr ster", Whole)])),
];

/// What sound alone keeps: its title, artists, album, composer, genre, year and numbers.
pub(super) const TITLES: List = &[(b"udta", Parent(0, &[(b"meta", Special(titles))]))];
const TITLE: &[u8] = b"\xa9nam \xa9ART aART \xa9alb \xa9wrt \xa9gen gnre \xa9day trkn disk";

fn titles(file: &mut Cleaning, meta: &Atom) -> Option<()> {
    const LISTED: List = &[
        (b"hdlr", Fields(16)),
        (b"ilst", Parent(0, &[(TITLE, Whole)])),
    ];
    match meta.field(0, 4)? {
        0 => file.keep_parent(meta, 4, LISTED),
        _ => file.free(meta),
    }
}

fn edits(list: &Atom) -> Option<usize> {
    Some(8 + list.field(4, 4)? * if list.version()? == 0 { 12 } else { 20 })
}

/// One size for all samples, or else one for each.
fn sizes(table: &Atom) -> Option<usize> {
    Some(12 + 4 * table.field(8, 4)? * usize::from(table.field(4, 4)? == 0))
}

/// Only the references that join layers of one picture, or versions of one sound, are needed.
fn references(file: &mut Cleaning, all: &Atom) -> Option<()> {
    const NEEDED: List = &[(b"auxl prem vdep sbas scal fall", Whole)];
    match (all.children(0)?.iter()).any(|it| of(&it.kind, NEEDED).is_some()) {
        true => file.keep_parent(all, 0, NEEDED),
        false => file.free(all),
    }
}

/// Each source must have the flag that says that its data are in this file.
fn sources(file: &mut Cleaning, all: &Atom) -> Option<()> {
    file.keep_start(all, 8)?;
    for source in all.children(8)? {
        source.field(0, 4).filter(|flags| flags & 1 == 1)?;
        file.keep_start(&source, 4)?;
    }
    Some(())
}
