//! Runs a range of seeds, and names those that fail.

use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use clap::{Parser, ValueEnum};
use hearth_sim::{Commands, Edits, Summary, run};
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
    /// Members' edits and views, on the real machine and real clients.
    Edits,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .without_time()
        .with_target(false)
        .init();
    let run = match args.workload {
        Kind::Commands => run::<Commands>,
        Kind::Edits => run::<Edits>,
    };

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
    let total = |of: fn(&Summary) -> u64| results.iter().flat_map(|(_, s)| s).map(of).sum::<u64>();
    let mut failed: Vec<u64> = results
        .iter()
        .filter(|(_, s)| s.is_none())
        .map(|(seed, _)| *seed)
        .collect();
    failed.sort_unstable();
    println!(
        "{} seeds, {} simulated seconds, {} commands, {} snapshots; {} failed {failed:?}",
        results.len(),
        total(|s| s.simulated_ms) / 1_000,
        total(|s| s.commands),
        total(|s| s.snapshots),
        failed.len(),
    );
    ExitCode::from(u8::from(!failed.is_empty()))
}
