//! The size of plain and compact frames, and their cost in CPU time on one thread, on the worst day's
//! traffic: `cargo run --release -p hearth-client --example frames`.

mod traffic;

use std::hint::black_box;

use hearth_client::{Client, Config, Following, Output, Start};
use hearth_core::log::compact::{AuthorTable, CompactFrame, Legend, Packed, ROWS, Told};
use hearth_core::wire::ServerMessage;
use hearth_core::*;
use rustix::time::{ClockId, clock_gettime};

use self::traffic::{GROUP, HISTORY};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What WebSocket and TLS add to a message that is sent by itself.
const SEND_BYTES: usize = 4 + 22;
/// So many readers take turns, so that no table stays in the processor's cache.
const READERS: usize = 50;
const ROUNDS: usize = 5;

fn main() {
    let day = traffic::entries(120, true);
    let bodies: usize = day.iter().map(|(_, body)| body.len()).sum();
    println!(
        "{} entries, with {:.1} bytes of body each",
        day.len(),
        bodies as f64 / day.len() as f64
    );
    for frame_ms in [2, 5, 10, 20, 46] {
        let frames = traffic::frames(&day, frame_ms);
        let each = |messages: Vec<Vec<u8>>| {
            let sent = messages.iter().map(|it| it.len() + SEND_BYTES);
            sent.sum::<usize>() as f64 / day.len() as f64
        };
        let (plain, compact) = (each(plain(&frames)), each(compact(&frames)));
        println!("frames of {frame_ms} ms: {plain:.1} bytes an entry plain, {compact:.1} compact");
    }
    let calm = &day[..40_000];
    for frame_ms in [5, 20] {
        let frames = traffic::frames(calm, frame_ms);
        let messages = [plain(&frames), compact(&frames)];
        println!(
            "ns an entry, in frames of {}: median (least to most)",
            calm.len() / frames.len()
        );
        let each = calm.len();
        time(
            "a server encodes, plain and compact",
            each,
            [&|| drop(plain(&frames)), &|| drop(compact(&frames))],
        );
        time(
            "a reader opens",
            each * READERS,
            [&|| open(&messages[0]), &|| open(&messages[1])],
        );
        time(
            "a light follower",
            each * READERS,
            [&|| skim(&messages[0]), &|| skim(&messages[1])],
        );
        let host = traffic::host().public();
        time(
            "the signature",
            each,
            [&|| {
                frames
                    .iter()
                    .for_each(|it| it.header.check(host).expect("signed"))
            }],
        );
    }
}

/// Runs the jobs alternately.
fn time<const N: usize>(what: &str, entries: usize, jobs: [&dyn Fn(); N]) {
    let cpu_ns = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
    };
    let mut times = [[0.0; ROUNDS]; N];
    for round in 0..ROUNDS {
        for (job, times) in jobs.iter().zip(&mut times) {
            let began_ns = cpu_ns();
            job();
            times[round] = (cpu_ns() - began_ns) / entries as f64;
        }
    }
    let figures = times.map(|mut times| {
        times.sort_by(f64::total_cmp);
        format!(
            "{:.0} ({:.0} to {:.0})",
            times[ROUNDS / 2],
            times[0],
            times[ROUNDS - 1]
        )
    });
    println!("  {what}: {}", figures.join(", "));
}

fn plain(frames: &[Frame]) -> Vec<Vec<u8>> {
    Vec::from_iter(
        frames
            .iter()
            .map(|it| ServerMessage::Frame(it.clone()).encode()),
    )
}

fn compact(frames: &[Frame]) -> Vec<Vec<u8>> {
    let (mut authors, mut told) = (AuthorTable::default(), Told::default());
    let message = |frame: &Frame| {
        let entries = frame.entries(&frame.header.unverified().ok()?, None).ok()?;
        let packed = Packed::new(frame, authors.cast(&entries).as_ref(), None, true, ROWS)?;
        Some(packed.message(&mut told).into())
    };
    frames
        .iter()
        .map(message)
        .collect::<Option<_>>()
        .expect("sound frames")
}

/// From a message to its checked entries, but for the signature, which is the same in both forms.
fn open(messages: &[Vec<u8>]) {
    let mut legends = [(); READERS].map(|()| Legend::default());
    for message in messages {
        for legend in &mut legends {
            open_one(message, legend).expect("a sound frame");
        }
    }
}

fn open_one(message: &[u8], legend: &mut Legend) -> Result<(), Invalid> {
    if let Some(compact) = CompactFrame::parse(message).transpose()? {
        compact.teach(legend)?;
        let mut buffer = Default::default();
        let it = black_box(compact.rebuild(GROUP, legend, &mut buffer)?);
        it.frame.check_rebuilt(&it.header, &it.entries, None)?;
    } else if let Some(ServerMessage::Frame(frame)) = ServerMessage::decode(message)? {
        black_box(frame.entries(&frame.header.unverified()?, None)?);
    }
    Ok(())
}

fn skim(messages: &[Vec<u8>]) {
    let hello = serde_json::json!({
        "v": FORMAT_VERSION, "host": traffic::host().public(), "challenge": Blob::default(), "credit": 1,
    });
    let hello = ServerMessage::Hello(serde_json::from_value(hello).expect("a hello")).encode();
    let mut clients = [(); READERS].map(|()| {
        let mut client = Client::new(1, Config::default());
        client.connect();
        let Some(Output::Dial { socket, .. }) = client.poll_output(true) else {
            unreachable!("a new client dials");
        };
        client.receive(socket, &hello);
        let (start, light) = (Start::After(HISTORY), true);
        client.follow(
            GROUP,
            Following {
                start,
                light,
                ..Following::default()
            },
        );
        (client, socket)
    });
    for message in messages {
        for (client, socket) in &mut clients {
            client.receive(*socket, message);
            while client.poll_event().is_some() {}
        }
    }
    assert_eq!(clients[0].0.entries_taken(GROUP), 40_000);
}
