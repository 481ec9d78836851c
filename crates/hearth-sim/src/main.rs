//! Runs a range of seeds, and names those that fail.

use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use clap::{Parser, ValueEnum};
use hearth_sim::{Commands, Edits, Recovery, Summary, overload, run, run_wide};
use tracing_subscriber::EnvFilter;

/// Simulates Hearth clusters under seeded faults. Set RUST_LOG=info to watch one.
#[derive(Parser)]
struct Args {
    /// What the clients do.
    workload: Kind,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many to run at once.
    #[arg(long, default_value_t = 1)]
    threads: usize,
}

#[derive(Clone, Copy, ValueEnum)]
enum Kind {
    /// Opaque commands and confirmed reads, on consensus and the write-ahead log alone.
    Commands,
    /// The same, on a cluster whose first node may go back to when it was alone.
    Grown,
    /// The same as `commands`, on 15 nodes of which most share no shard.
    Wide,
    /// The same on 300 nodes.
    Widest,
    /// Members' edits and views, on the real machine and real clients.
    Edits,
    /// A crowd of real clients, on a model of nodes that run short of CPU.
    Overload,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .without_time()
        .with_target(false)
        .init();
    let failed = match args.workload {
        Kind::Commands => try_seeds(&args, run::<Commands>, describe_clusters),
        Kind::Grown => try_seeds(&args, hearth_sim::run_grown, describe_clusters),
        Kind::Wide => try_seeds(&args, |seed| run_wide(seed, 15), describe_clusters),
        Kind::Widest => try_seeds(&args, |seed| run_wide(seed, 300), describe_clusters),
        Kind::Edits => try_seeds(&args, run::<Edits>, describe_clusters),
        Kind::Overload => try_seeds(&args, overload, describe_overloads),
    };
    ExitCode::from(u8::from(failed > 0))
}

/// Prints what the seeds that passed add up to and which failed, and returns how many did.
fn try_seeds<T: Send + 'static>(
    args: &Args,
    run: fn(u64) -> T,
    describe: fn(&[T]) -> String,
) -> usize {
    let (next, results) = (AtomicU64::new(0), Mutex::new(Vec::new()));
    let run_seeds = || {
        while let taken = next.fetch_add(1, Ordering::Relaxed)
            && taken < args.count
        {
            let seed = args.seed + taken;
            // A panic's message opens with its thread's name.
            let thread = thread::Builder::new().name(format!("seed {seed}"));
            let result = thread
                .spawn(move || run(seed))
                .expect("a thread starts")
                .join();
            results
                .lock()
                .expect("nothing panics here")
                .push((seed, result.ok()));
        }
    };
    thread::scope(|scope| (0..args.threads).for_each(|_| drop(scope.spawn(run_seeds))));

    let results = results.into_inner().expect("nothing panics here");
    let mut failed: Vec<u64> = results
        .iter()
        .filter(|(_, s)| s.is_none())
        .map(|(seed, _)| *seed)
        .collect();
    failed.sort_unstable();
    let passed: Vec<_> = results.into_iter().filter_map(|(_, it)| it).collect();
    let (seeds, sums, count) = (args.count, describe(&passed), failed.len());
    println!("{seeds} seeds, {sums}; {count} failed {failed:?}");
    count
}

fn describe_clusters(runs: &[Summary]) -> String {
    let total = |of: fn(&Summary) -> u64| runs.iter().map(of).sum::<u64>();
    format!(
        "{} simulated seconds, {} commands, {} snapshots, {} rewinds",
        total(|s| s.simulated_ms) / 1_000,
        total(|s| s.commands),
        total(|s| s.snapshots),
        total(|s| s.rewinds),
    )
}

fn describe_overloads(runs: &[Recovery]) -> String {
    let total = |of: fn(&Recovery) -> u64| runs.iter().map(of).sum::<u64>();
    let mut times_ms: Vec<_> = runs.iter().map(|run| run.slowest_ms).collect();
    times_ms.sort_unstable();
    format!(
        "{} simulated seconds, {} dials, recovered in {} ms at the median and {} at most",
        total(|run| run.simulated_ms) / 1_000,
        total(|run| run.dials),
        times_ms.get(runs.len() / 2).unwrap_or(&0),
        times_ms.last().unwrap_or(&0),
    )
}
