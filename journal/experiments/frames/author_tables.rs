//! Ways to name authors in compact frames, in bytes on the worst day's traffic. Copy this file into
//! `crates/hearth-client/examples` and run it as an example. See `journal/compact-frames.md`.

#![allow(dead_code)]

#[path = "frames/traffic.rs"]
mod traffic;

use std::collections::HashSet;

use hearth_core::Frame;
use hearth_core::log::compact::{AuthorTable, Packed, Told};

const SEND_BYTES: usize = 26;
const DEFINITION_BYTES: usize = 35;
/// A table for each frame needs no slot in a definition, and one byte to name an author.
const SPARED_BYTES: usize = 3;

struct Sent {
    time_ms: u64,
    entries: usize,
    authors: usize,
    /// The authors that the feed has had before this frame.
    table: usize,
    shared: Packed,
    alone: Packed,
    steady_bytes: usize,
}

fn main() {
    for (what, storms, join_s) in [("calm", false, 20), ("storm", true, 40)] {
        let log = traffic::entries(120, storms);
        let feed = feed(&traffic::frames(&log, 10));
        for (join_s, stay_s) in [(0, 120), (join_s, 1), (join_s, 5), (join_s, 30)] {
            let start_ms = feed[0].time_ms + join_s * 1000;
            let stay = start_ms..start_ms + stay_s * 1000;
            let frames = Vec::from_iter(feed.iter().filter(|it| stay.contains(&it.time_ms)));
            let entries: usize = frames.iter().map(|it| it.entries).sum();
            let each = |mut size: Box<dyn FnMut(&Sent) -> usize>| {
                frames.iter().map(|it| size(it) + SEND_BYTES).sum::<usize>() as f64 / entries as f64
            };
            let [mut a, mut b, mut c, mut d] = [(); 4].map(|()| Told::default());
            let own = each(Box::new(move |it| {
                it.alone.message(&mut a).len() - it.authors * SPARED_BYTES
            }));
            let lump = frames[0].table * DEFINITION_BYTES;
            let snapshot = each(Box::new(|it| it.steady_bytes)) + lump as f64 / entries as f64;
            let two_forms = each(Box::new(move |it| {
                let whole = it.alone.message(&mut b).len();
                if it.shared.message(&mut c).len() > it.steady_bytes {
                    whole
                } else {
                    it.steady_bytes
                }
            }));
            let prefix = each(Box::new(move |it| it.shared.message(&mut d).len()));
            println!(
                "{what}, from {join_s} s for {stay_s} s: a table for each frame {own:.1}; the table on joining \
                 {snapshot:.1} ({} KB first); two forms {two_forms:.1}; a prefix {prefix:.1}",
                lump / 1000
            );
        }
    }
}

fn feed(frames: &[Frame]) -> Vec<Sent> {
    let (mut table, mut steady, mut seen) =
        (AuthorTable::default(), Told::default(), HashSet::new());
    let sent = |frame: &Frame| {
        let entries = frame
            .entries(&frame.header.unverified().unwrap(), None)
            .unwrap();
        let shared = Packed::new(frame, table.cast(&entries).as_ref(), None, true).unwrap();
        let authors: HashSet<_> = entries.iter().map(|it| it.entry.author).collect();
        let before = seen.len();
        seen.extend(authors.iter().copied());
        Sent {
            time_ms: entries[0].entry.time_ms,
            entries: entries.len(),
            authors: authors.len(),
            table: before,
            steady_bytes: shared.message(&mut steady).len(),
            shared,
            alone: Packed::new(frame, None, None, true).unwrap(),
        }
    };
    frames.iter().map(sent).collect()
}
