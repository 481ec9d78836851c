//! Each target feeds one kind of input to the code that reads it, which may refuse it but must not
//! panic, hang or allocate without bound. `FUZZ_TARGET` chooses the target; see `run.sh`.

#![no_main]

mod disk;
mod media;
mod packets;
mod returning;
mod sample;
mod views;
mod wire;

use std::sync::LazyLock;

use hearth_core::Hash;

struct Target {
    run: fn(&[u8]),
    /// Sound inputs to start from.
    seeds: fn() -> Vec<Vec<u8>>,
}

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = std::env::var("FUZZ_TARGET").expect("FUZZ_TARGET names a target");
    let target = match &*name {
        "runs" => wire::RUNS,
        "messages" => wire::MESSAGES,
        "frames" => wire::FRAMES,
        "entries" => wire::ENTRIES,
        "pages" => wire::PAGES,
        "views" => views::WHOLE,
        "parts" => views::PARTS,
        "summaries" => views::SUMMARIES,
        "submissions" => returning::SUBMISSIONS,
        "admitted" => returning::ADMITTED,
        "media" => media::MEDIA,
        "packets" => packets::PACKETS,
        "wal" => disk::WAL,
        "snapshots" => disk::SNAPSHOTS,
        "bodies" => disk::BODIES,
        _ => panic!("there is no target called {name}"),
    };
    for seed in (target.seeds)() {
        let path = format!("target/corpus/{name}/{}", Hash::of(&[&seed]));
        std::fs::write(path, seed).expect("run.sh makes the folder");
    }
    target
});

libfuzzer_sys::fuzz_target!(init: { LazyLock::force(&TARGET); }, |input: &[u8]| (TARGET.run)(input));

/// Reads `input` as a list of changes, three bytes each, and makes them to `bytes`.
fn damage(bytes: &mut [u8], input: &[u8]) {
    for &[high, low, byte] in input.as_chunks().0.iter().take(8) {
        let place = usize::from(u16::from_be_bytes([high, low])).checked_rem(bytes.len());
        place.into_iter().for_each(|place| bytes[place] = byte);
    }
}
