//! What an edit costs to seal, open and verify, by the length of its run.
//!
//!     cargo run --release -p hearth-core --example run_cost

use std::hint::black_box;
use std::time::Instant;

use hearth_core::*;

const EDITS: usize = 1 << 16;
/// Runs in one batch of signatures, each from a different device.
const BATCH: usize = 64;
const GROUP: Option<GroupId> = Some(GroupId([1; 20]));

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    let result = black_box(work());
    (result, start.elapsed().as_secs_f64() * 1e6 / EDITS as f64)
}

fn main() {
    let key = |seed: usize| SecretKey::from_seed(&Hash::of(&[&seed.to_le_bytes()]).0);
    let devices: Vec<_> = (0..BATCH)
        .map(|n| Device::granted(&key(2 * n), key(2 * n + 1)))
        .collect();
    println!("edits/run  bytes/edit  seal µs  open µs  verify µs");
    for length in [1, 2, 8, 32, 256] {
        let draft = |number: usize| {
            let action = Action::Post {
                channel: EditId([2; 28]),
                content: Content::of(&number.to_le_bytes()),
                parent: None,
            };
            let edit = Edit {
                created_us: 1 << 50,
                nonce: Nonce([3; 8]),
                after: Some(EditId([4; 28])),
                action,
            };
            devices[number / length % BATCH]
                .draft(GROUP, &edit)
                .expect("a valid edit")
        };
        let drafts: Vec<_> = (0..EDITS).map(draft).collect();
        let runs = drafts.chunks(length).zip(devices.iter().cycle());
        let (sealed, seal_us) = timed(|| {
            runs.map(|(drafts, device)| device.seal(GROUP, drafts.iter()))
                .collect::<Vec<_>>()
        });
        let (opened, open_us) = timed(|| {
            sealed
                .iter()
                .map(|run| Run::open(run).expect("a valid run"))
                .collect::<Vec<_>>()
        });
        let verify = |runs: &[OpenRun]| {
            Claim::all_hold(
                &runs.iter().flat_map(OpenRun::claims).collect::<Vec<_>>(),
                [5; 32],
            )
        };
        let (genuine, verify_us) = timed(|| opened.chunks(BATCH).all(verify));
        assert!(genuine);
        let bytes = sealed.iter().map(|run| run.len()).sum::<usize>() / EDITS;
        println!("{length:9}  {bytes:10}  {seal_us:7.2}  {open_us:7.2}  {verify_us:9.2}");
    }
}
