//! The samples come from common encoders: see `tests/photos/make.sh`.

use std::io::Cursor;

use exif::{In, Tag};
use img_parts::{DynImage, ImageICC};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;

const PLACE: &[u8] = b"Tidewell";
const KINDS: [&str; 7] = ["jpg", "png", "webp", "gif", "heic", "avif", "mp4"];

fn sample(kind: &str) -> Vec<u8> {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/photos");
    std::fs::read(format!("{folder}/porch.{kind}")).unwrap()
}

fn clean(bytes: &[u8]) -> Option<Bytes> {
    cleaned(Bytes::copy_from_slice(bytes), "image/unknown")
}

fn find(bytes: &[u8], part: &[u8]) -> Option<usize> {
    bytes.windows(part.len()).position(|it| it == part)
}

fn tags(bytes: &[u8]) -> Vec<(Tag, Option<u32>)> {
    let exif = exif::Reader::new().read_from_container(&mut Cursor::new(bytes));
    let fields = exif.iter().flat_map(|exif| exif.fields());
    let primary = fields.filter(|field| field.ifd_num == In::PRIMARY);
    Vec::from_iter(primary.map(|field| (field.tag, field.value.get_uint(0))))
}

#[test]
fn every_kind_loses_its_place_and_cleaning_it_again_changes_nothing() {
    for kind in KINDS {
        assert!(find(&sample(kind), PLACE).is_some(), "{kind}");
        let cleaned = clean(&sample(kind)).expect(kind);
        assert_eq!(find(&cleaned, PLACE), None, "{kind}");
        assert_eq!(clean(&cleaned).as_ref(), Some(&cleaned), "{kind}");
    }
    assert_eq!(find(&clean(&sample("mp4")).unwrap(), b"loci"), None);
    let webp_flags = clean(&sample("webp")).unwrap()[20];
    assert_eq!(webp_flags, 8, "it says that it has EXIF and nothing else");
}

#[test]
fn the_orientation_and_the_colours_stay() {
    for kind in ["jpg", "png", "webp"] {
        let mut image = DynImage::from_bytes(sample(kind).into()).unwrap().unwrap();
        let profile = Some(Bytes::from_static(b"a colour profile"));
        image.set_icc_profile(profile.clone());
        let photo = image.encoder().bytes();
        assert!(tags(&photo).iter().any(|(tag, _)| *tag == Tag::GPSLatitude));
        let cleaned = clean(&photo).unwrap();
        assert_eq!(tags(&cleaned), [(Tag::Orientation, Some(6))], "{kind}");
        let image = DynImage::from_bytes(cleaned).unwrap().unwrap();
        assert_eq!(image.icc_profile(), profile, "{kind}");
    }
}

#[test]
fn the_pixels_stay() {
    for (kind, start, skipped, length) in [
        ("jpg", &b"\xff\xda"[..], 0, usize::MAX),
        ("png", b"IDAT", 0, 40),
        ("webp", b"VP8 ", 0, 40),
        ("gif", b",\0\0\0\0@\0", 0, usize::MAX),
        ("mp4", b"mdat", 4, 700),
    ] {
        let photo = sample(kind);
        let pixels = &photo[find(&photo, start).unwrap() + skipped..];
        let pixels = &pixels[..length.min(pixels.len())];
        assert!(find(&clean(&photo).unwrap(), pixels).is_some(), "{kind}");
    }
    // Here the metadata shares a box with the pixels, which come last.
    for kind in ["heic", "avif"] {
        let (photo, cleaned) = (sample(kind), clean(&sample(kind)).unwrap());
        assert_eq!(photo.last_chunk::<40>(), cleaned.last_chunk(), "{kind}");
    }
}

#[test]
fn nothing_hides_after_an_image_or_between_its_scans() {
    let jpeg = sample("jpg");
    for kind in ["jpg", "png", "webp", "gif"] {
        let motion_photo = [sample(kind), jpeg.clone(), sample("mp4")].concat();
        assert_eq!(clean(&motion_photo), clean(&sample(kind)), "{kind}");
    }
    let boxed = [&sample("heic")[..], b"\0\0\0\x10mpvd", PLACE].concat();
    assert_eq!(find(&clean(&boxed).unwrap(), PLACE), None);
    let last_scan = jpeg.windows(2).rposition(|it| it == b"\xff\xda").unwrap();
    let (head, tail) = jpeg.split_at(last_scan);
    let between = [head, b"\xff\xe1\0\x0a", PLACE, tail].concat();
    assert_eq!(clean(&between), clean(&jpeg));
}

#[test]
fn what_cannot_be_cleaned_is_refused_by_name_unless_it_is_to_be_kept() {
    let file = |bytes: &[u8], keep_metadata| File {
        name: "notes.txt".into(),
        kind: "text/plain".into(),
        bytes: bytes.to_vec().into(),
        keep_metadata,
    };
    let cut_short = |kind| sample(kind)[..100].to_vec();
    for bytes in [sample("tiff"), cut_short("jpg"), cut_short("heic")] {
        let refusal = attach(file(&bytes, false)).unwrap_err().to_string();
        assert!(refusal.starts_with("notes.txt may hold the position"));
        let (attachment, parts) = attach(file(&bytes, true)).unwrap();
        assert_eq!(attachment.join(&parts).unwrap(), bytes);
    }
    for other in ["", "MM", "The moov is on", "%PDF-1.7 Tidewell"] {
        assert_eq!(clean(other.as_bytes()).unwrap(), other);
    }
}

fn boxed(kind: &[u8], content: &[u8]) -> Vec<u8> {
    [&(8 + content.len() as u32).to_be_bytes(), kind, content].concat()
}

/// The first box of this kind, whole.
fn box_in<'a>(file: &'a [u8], kind: &[u8]) -> &'a [u8] {
    let rest = &file[find(file, kind).unwrap() - 4..];
    &rest[..u32::from_be_bytes(*rest.first_chunk().unwrap()) as usize]
}

#[test]
fn a_movie_loses_its_place_however_it_begins_and_with_sound_alone() {
    let movie = sample("mp4");
    for first in [b"free", b"skip", b"mdat"] {
        let old = [&movie[..4], first, &movie[8..]].concat();
        assert_eq!(find(&clean(&old).unwrap(), PLACE), None);
    }
    let mut memo = movie.clone();
    memo[find(&movie, b"vide").unwrap()..][..4].copy_from_slice(b"soun");
    assert_eq!(find(&clean(&memo).unwrap(), b"loci"), None);

    let mut song = memo.clone();
    for sign in [&b"loci"[..], b"xmpmeta", b"\xa9xyz", b"ISO6709"] {
        while let Some(at) = find(&song, sign) {
            song[at] = b'_';
        }
    }
    assert_eq!(clean(&song).unwrap(), song);
}

#[test]
fn a_place_that_no_cleaner_reaches_is_refused() {
    let movie = sample("mp4");
    let logging = |line: &[u8]| [movie.clone(), boxed(b"mdat", line)].concat();
    let compressed = boxed(b"moov", &boxed(b"cmov", box_in(&movie, b"moov")));
    for (what, file) in [
        ("a camera's log", logging(b"$GPRMC,1,A,5257.07,N")),
        ("a drone's subtitles", logging(b"F/2.8, GPS (1.0, 52.9)")),
        ("a compressed header", compressed),
        ("WebM", [MATROSKA, b"LOCATION+52.9512"].concat()),
        ("a shifted JPEG", [b"\r\n", &sample("jpg")[..]].concat()),
        ("SVG", b"<svg><image href='data:image/jpeg;base64,".into()),
    ] {
        assert_eq!(clean(&file), None, "{what}");
    }
    for plain in [MATROSKA, b"<svg/>", b"BM"] {
        assert_eq!(clean(plain).unwrap(), plain);
    }
    let notes = Bytes::from_static(b"Look for GPSLatitude.");
    assert_eq!(cleaned(notes.clone(), "text/plain"), Some(notes));
}

/// Each table's items would be held against each box of data.
#[test]
fn an_image_with_several_tables_or_a_great_many_boxes_of_data_is_refused() {
    let photo = sample("heic");
    for more in [box_in(&photo, b"meta"), &boxed(b"mdat", b"").repeat(100)] {
        assert_eq!(clean(&[&photo, more].concat()), None);
    }
}

#[test]
fn damage_causes_no_panic_and_no_growth() {
    let mut rng = SmallRng::seed_from_u64(1);
    for photo in KINDS.map(sample) {
        for _ in 0..3_000 {
            let mut damaged = photo.clone();
            for _ in 0..rng.random_range(1..8) {
                let byte = [0, 1, 0xff, rng.random()][rng.random_range(0..4)];
                damaged[rng.random_range(0..photo.len())] = byte;
            }
            damaged.truncate(rng.random_range(0..4 * photo.len()));
            assert!(clean(&damaged).is_none_or(|it| it.len() <= damaged.len() + 2));
        }
    }
}

#[test]
fn any_name_is_made_to_fit() {
    let long = fitted(&format!("{}.txt", "Смета ".repeat(30)));
    assert!(long.starts_with("Смета") && long.ends_with("….txt"));
    assert_eq!(fitted(" a\nb.txt "), "a b.txt");
    for name in [
        &*long,
        "",
        "\t",
        &"😀".repeat(99),
        &format!("a.{}", "b".repeat(300)),
    ] {
        let (attachment, _) = Attachment::cut(fitted(name), "text/plain".into(), b"");
        assert_eq!(Attachment::validate(&[attachment]), Ok(()), "{name}");
    }
}
