//! The samples come from common encoders: see `tests/photos/make.sh`.

use std::io::Cursor;

use exif::{In, Tag};
use img_parts::{Bytes, DynImage, ImageEXIF, ImageICC};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;

const PLACE: &[u8] = b"Tidewell";
const STILLS: [&str; 6] = ["jpg", "png", "webp", "gif", "heic", "avif"];
const FILMS: [&str; 5] = ["mp4", "logged.mp4", "live.mp4", "mov", "webm"];

fn kinds() -> impl Iterator<Item = &'static str> {
    STILLS.into_iter().chain(FILMS)
}

fn sample(kind: &str) -> Vec<u8> {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/photos");
    std::fs::read(format!("{folder}/porch.{kind}")).unwrap()
}

fn clean(bytes: &[u8]) -> Option<Bytes> {
    clean_as(bytes, "image/unknown")
}

fn clean_as(bytes: &[u8], kind: &str) -> Option<Bytes> {
    let cleaner = kinds::cleaner(bytes, kind);
    (cleaner.map_or(Some(bytes.to_vec()), |clean| clean(bytes))).map(Bytes::from)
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
    for kind in kinds() {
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
    let (video, data) = (boxed(b"mpvd", &sample("mp4")), boxed(b"mdat", PLACE));
    for kind in kinds().chain(["bmp"]) {
        let alone = clean(&sample(kind)).expect(kind);
        for more in [&jpeg, &sample("mp4"), &video, &data, PLACE] {
            let long = [&sample(kind), more].concat();
            assert_eq!(clean(&long).as_ref(), Some(&alone), "{kind}");
        }
    }
    let last_scan = jpeg.windows(2).rposition(|it| it == b"\xff\xda").unwrap();
    let (head, tail) = jpeg.split_at(last_scan);
    let between = [head, b"\xff\xe1\0\x0a", PLACE, tail].concat();
    assert_eq!(clean(&between), clean(&jpeg));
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
    assert!(
        find(&clean(&memo).unwrap(), b"\xa9nam").is_some(),
        "its title"
    );
}

#[test]
fn every_frame_and_sound_stays_where_it_was_and_nothing_between_them_does() {
    for kind in FILMS {
        let (mut film, mut is_frame) = (sample(kind), vec![false; sample(kind).len()]);
        let cleaned = clean(&film).expect(kind);
        for line in String::from_utf8(sample(&format!("{kind}.csv")))
            .unwrap()
            .lines()
        {
            let fields = Vec::from_iter(line.split(','));
            let [size, at] = [1, 2].map(|field| fields[field].parse::<usize>().unwrap());
            // A frame of pictures may begin with metadata.
            let kept = at
                + if fields[0] == "video" {
                    size.saturating_sub(40)
                } else {
                    0
                }..at + size;
            match kind {
                "mov" => assert!(find(&cleaned[at..at + size], &film[kept]).is_some()),
                _ => assert_eq!(cleaned[kept.clone()], film[kept], "{kind}"),
            }
            is_frame[at..at + size].fill(true);
        }
        if kind == "logged.mp4" {
            let data = find(&film, b"mdat").unwrap() + 4;
            let gaps = (data..film.len()).filter(|&at| !is_frame[at]);
            assert!(gaps.map(|at| film[at] ^= 0x55).count() > PLACE.len());
            assert_eq!(clean(&film).unwrap(), cleaned);
        }
    }
}

/// Puts `more` at the end of a box, whose parents are before it and end with it or later.
fn grown(file: &[u8], path: &[&[u8]], more: &[u8]) -> Vec<u8> {
    let (mut file, mut end) = (file.to_vec(), 0);
    for kind in path {
        let (start, size) = (find(&file, kind).unwrap() - 4, box_in(&file, kind).len());
        file[start..][..4].copy_from_slice(&((size + more.len()) as u32).to_be_bytes());
        end = start + size;
    }
    [&file[..end], more, &file[end..]].concat()
}

#[test]
fn nothing_hides_in_a_movies_data_or_at_any_depth_of_its_header() {
    let movie = sample("mov");
    let path: [&[u8]; 6] = [b"moov", b"trak", b"mdia", b"minf", b"stbl", b"stco"];
    let old_header = boxed(b"hoov", &box_in(&sample("mp4"), b"moov")[8..]);
    let paths = (1..=path.len()).map(|depth| &path[..depth]);
    for path in paths.chain([&[&b"mdat"[..]][..]]) {
        let cleaned = clean(&grown(&movie, path, &old_header)).unwrap();
        assert_eq!(find(&cleaned, PLACE), None, "{}", path.len());
    }
}

#[test]
fn a_jpeg_keeps_its_rows_whatever_fills_it_and_however_many_scans_it_has() {
    let jpeg = clean(&sample("jpg")).unwrap();
    let last_scan = jpeg.windows(2).rposition(|it| it == b"\xff\xda").unwrap();
    let (head, scan) = jpeg[..jpeg.len() - 2].split_at(last_scan);
    let restart = find(scan, b"\xff\xd0").unwrap();
    let filled = [&scan[..restart], b"\xff\xff", &scan[restart..]].concat();
    for scans in [filled, scan.repeat(1000)] {
        let photo = [head, &scans, b"\xff\xd9"].concat();
        assert_eq!(clean(&photo).unwrap(), photo);
    }
    let endless = [head, scan, PLACE].concat();
    assert_eq!(clean(&endless), None);
}

#[test]
fn a_colour_space_that_only_exif_names_stays_in_every_kind() {
    let exif = DynImage::from_bytes(sample("mov.jpg").into()).unwrap();
    let exif = exif.unwrap().exif();
    for kind in ["jpg", "png", "webp"] {
        let mut image = DynImage::from_bytes(sample(kind).into()).unwrap().unwrap();
        image.set_exif(exif.clone());
        let cleaned = clean(&image.encoder().bytes()).unwrap();
        assert!(find(&cleaned, b"R03\0").is_some(), "{kind}");
        assert!(tags(&cleaned).iter().any(|(tag, _)| *tag == Tag::Gamma));
        assert_eq!(find(&cleaned, PLACE), None);
    }
}

#[test]
fn a_png_may_be_damaged_only_in_what_is_left_out() {
    let png = sample("png");
    let damaged = |at: usize| [&png[..at], &[!png[at]], &png[at + 1..]].concat();
    let comment = find(&png, b"tEXt").unwrap() + 5;
    assert_eq!(clean(&damaged(comment)), clean(&png));
    assert_eq!(clean(&damaged(find(&png, b"IDAT").unwrap() + 20)), None);

    let (body, end) = png.split_at(png.len() - 12);
    let sum = crc32fast::hash(b"IDATTidewell").to_be_bytes();
    let past_the_pixels = [body, b"\0\0\0\x08IDAT", PLACE, &sum, end].concat();
    assert_eq!(clean(&past_the_pixels), clean(&png));
}

#[test]
fn a_drawing_keeps_only_what_is_drawn() {
    let drawing = |more: &str, inside: &str| {
        format!("<svg{more}><text x=\"1\">a &amp; b</text>{inside}<use xlink:href='\"'/></svg>")
    };
    let hidden = "<!-- Tidewell --><metadata><a>Tidewell</a></metadata><geo:at>Tidewell</geo:at>";
    let noted = drawing(" editor:file='Tidewell'", hidden) + "Tidewell";
    assert_eq!(clean(noted.as_bytes()).unwrap(), drawing("", ""));
}

#[test]
fn a_picture_of_a_kind_that_is_not_listed_is_refused() {
    let movie = sample("mp4");
    let compressed = boxed(b"moov", &boxed(b"cmov", box_in(&movie, b"moov")));
    let renamed = |kind, old: &[u8], new: &[u8]| {
        let mut file = sample(kind);
        let at = file.windows(4).rposition(|it| it == old).unwrap();
        file[at..][..4].copy_from_slice(new);
        file
    };
    let inside = b"<svg><image href='data:image/png;base64,'/></svg>";
    for (what, file) in [
        ("a compressed header", compressed),
        ("a raw codec", renamed("mp4", b"avc1", b"CRAW")),
        ("a raw item", renamed("heic", b"hvc1", b"unci")),
        ("a needed property", renamed("heic", b"hvcC", b"what")),
        ("a codec in WebM", renamed("webm", b"_VP9", b"_ABC")),
        ("a shifted JPEG", [b"\r\n", &sample("jpg")[..]].concat()),
        ("a photo in a drawing", inside.into()),
    ] {
        assert_eq!(clean(&file), None, "{what}");
    }
    assert_eq!(clean_as(b"\0unheard of", "video/x-new"), None);
    assert_eq!(clean_as(b"RIFF\0\0\0\0AVI ", "text/plain"), None);
    for (other, kind) in [("\0data", "application/zip"), ("let a;", "video/mp2t")] {
        assert_eq!(clean_as(other.as_bytes(), kind).unwrap(), other);
    }
}

#[test]
fn a_second_table_of_an_images_items_is_left_out() {
    let photo = sample("heic");
    let doubled = [&photo, box_in(&photo, b"meta")].concat();
    assert_eq!(clean(&doubled), Some(clean(&photo).unwrap()));
}

#[test]
fn damage_causes_no_panic_and_no_growth() {
    let mut rng = SmallRng::seed_from_u64(1);
    for photo in kinds().chain(["bmp"]).map(sample) {
        // A file that has lost its end is given a new one.
        let end_bytes = if photo.starts_with(png::START) { 12 } else { 2 };
        for _ in 0..3_000 {
            let mut damaged = photo.clone();
            for _ in 0..rng.random_range(1..8) {
                let byte = [0, 1, 0xff, rng.random()][rng.random_range(0..4)];
                damaged[rng.random_range(0..photo.len())] = byte;
            }
            damaged.truncate(rng.random_range(0..4 * photo.len()));
            assert!(clean(&damaged).is_none_or(|it| it.len() <= damaged.len() + end_bytes));
        }
    }
}

#[test]
fn a_text_that_begins_with_a_drawing_stays_whole() {
    let logo = "<svg><!-- Tidewell --><g/></svg>\n";
    for rest in ["The minutes", "<p>Hi</p>", "&", "</div>"] {
        let text = format!("{logo}{rest}");
        assert_eq!(clean_as(text.as_bytes(), "text/plain").unwrap(), text);
        assert_eq!(clean(text.as_bytes()).unwrap(), "<svg><g/></svg>");
    }
    let alone = clean_as(logo.as_bytes(), "text/plain");
    assert_eq!(alone.unwrap(), "<svg><g/></svg>");
}

#[test]
fn an_ogg_file_is_refused_under_any_name_unless_it_is_sound_alone() {
    let stream = |packet: &[u8]| [b"OggS\0\x02", &[0; 20][..], &[1, 30], packet].concat();
    let sound = stream(b"\x01vorbis");
    assert_eq!(clean_as(&sound, "audio/ogg").unwrap(), sound);
    for video in [&b"\x80theora"[..], b"OVP80"] {
        let film = [sound.clone(), stream(video)].concat();
        assert_eq!(clean_as(&film, "audio/ogg"), None);
    }
}

#[test]
fn what_is_no_picture_stays_as_it_is() {
    for other in ["", "MM", "The moov is on", "%PDF-1.7 Tidewell"] {
        assert_eq!(clean(other.as_bytes()).unwrap(), other);
    }
}

#[test]
fn a_browsers_recording_keeps_its_frames_and_loses_the_messages_among_them() {
    let film = sample("browser.webm");
    let frame = find(&film, b"\0\0\0\x01\x65").unwrap();
    assert_eq!(clean(&film).unwrap()[frame..], film[frame..]);
    let message = [b"\0\0\0\x01\x06\x05\x08", PLACE, b"\x80\0\0\0\x01\x65"].concat();
    let noted = [&film[..frame], &message, &film[frame + message.len()..]].concat();
    let (cleaned, after) = (clean(&noted).unwrap(), frame + message.len() - 5);
    assert_eq!(find(&cleaned, PLACE), None);
    assert_eq!(cleaned[after..], noted[after..]);
}
