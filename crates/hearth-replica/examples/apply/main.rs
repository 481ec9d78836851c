//! Measures what applying and flushing cost one replica, on a real disk.
//!
//!     cargo run --release -p hearth-replica --example apply -- --groups 3000 --edits 10000000
//!
//! A child process makes the traffic, so the CPU time and memory shown are the replica's alone,
//! merges included. Both are read from `/proc`.

mod read;
#[path = "../../tests/machine/traffic.rs"]
mod traffic;

use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Command as Process, Stdio};
use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::time::Instant;
use std::{env, fs, thread};

use anyhow::{Context, Result};
use clap::Parser;
use hearth_core::{Blob, GroupId};
use hearth_replica::ShardId;
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::{Budget, Command, Listener, Machine, Outcome};
use hearth_store::disk::RealDisk;
use parking_lot::Mutex;
use rand::Rng;
use traffic::Traffic;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARDS: usize = 64;
/// The edits in one round of commands.
const ROUND_EDITS: usize = 2000;

#[derive(Parser)]
struct Args {
    /// Groups, chosen with a skew of 1. The largest has 60,000 members.
    #[arg(long, default_value_t = 3000)]
    groups: usize,
    /// Edits, after the groups are founded and joined.
    #[arg(long, default_value_t = 5_000_000)]
    edits: usize,
    /// Edits under each signature.
    #[arg(long, default_value_t = 64)]
    run_edits: usize,
    /// Edits between checkpoints.
    #[arg(long, default_value_t = 300_000)]
    checkpoint_edits: usize,
    /// Each run claims a time up to this many seconds ago, as a backlog does.
    #[arg(long, default_value_t = 0)]
    age_s: u64,
    /// Where to put the data, which is removed afterwards.
    #[arg(long, default_value_os_t = env::temp_dir())]
    dir: PathBuf,
    /// Also copy the largest group's shard to a second store.
    #[arg(long)]
    rebuild: bool,
    #[arg(long, hide = true)]
    generate: bool,
}

/// The newest report.
#[derive(Default)]
struct Reports(Mutex<Option<Report>>);

impl Listener for Reports {
    fn report(&self, _: ShardId, report: Report) {
        assert_ne!(report, Report::Damaged);
        *self.0.lock() = Some(report);
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    if args.generate {
        let generator = thread::Builder::new().name("generate".into());
        let generator = generator.spawn(move || generate(&args))?;
        return Ok(generator.join().expect("the generator does not panic")?);
    }
    let folder = tempfile::tempdir_in(&args.dir)?;
    let mut child = Process::new(env::current_exe()?);
    let mut child = child
        .args(env::args().skip(1))
        .arg("--generate")
        .stdout(Stdio::piped())
        .spawn()?;
    let (machine, _) = open(folder.path())?;
    let (entries, largest) = apply(&args, &machine, child.stdout.take().context("no pipe")?)?;
    child.wait()?;
    drop(machine);

    let start = Instant::now();
    let (machine, reports) = open(folder.path())?;
    println!("restart: {:.2} s", start.elapsed().as_secs_f64());
    let each = |kind| anyhow::Ok(disk_bytes(folder.path(), kind)? as f64 / entries as f64);
    let (log, rows) = (each("blocks")?, each("layer")?);
    println!(
        "disk: {:.0} bytes for each of {entries} entries ({log:.0} log, {rows:.0} rows)",
        log + rows
    );
    read::browse(&machine, largest)?;
    read::replay(&machine, largest)?;
    if args.rebuild {
        read::rebuild(&machine, &reports, open(&folder.path().join("other"))?)?;
    }
    Ok(())
}

fn open(folder: &Path) -> Result<(Machine, Arc<Reports>)> {
    let disk = Arc::new(RealDisk::new(folder)?);
    let reports = Arc::<Reports>::default();
    Ok((
        Machine::open(disk, Budget::default(), reports.clone())?,
        reports,
    ))
}

/// Writes commands, each behind its shard and length. An empty one asks for checkpoints.
fn generate(args: &Args) -> io::Result<()> {
    let mut out = BufWriter::with_capacity(1 << 20, io::stdout().lock());
    let mut send = |runs: &[(usize, Blob)], checkpoint: bool| {
        for shard in 0..SHARDS {
            let own = || runs.iter().filter(|run| run.0 % SHARDS == shard);
            if own().next().is_some() {
                let command =
                    Command::encode(1_800_000_000_000, 0, true, own().map(|run| &run.1[..]));
                out.write_all(
                    &[shard as u32, command.len() as u32]
                        .map(u32::to_le_bytes)
                        .concat(),
                )?;
                out.write_all(&command)?;
            }
        }
        out.write_all(if checkpoint { &[0; 8] } else { &[] })
    };
    let (mut traffic, founding) = Traffic::new(1, args.groups, 60_000);
    for (round, runs) in founding.chunks(ROUND_EDITS).enumerate() {
        send(runs, round % 50 == 49)?;
    }
    send(&[], true)?;
    let round_runs = ROUND_EDITS.div_ceil(args.run_edits);
    let round_edits = round_runs * args.run_edits;
    for round in 1..=args.edits.div_ceil(round_edits) {
        let run = |_| {
            let age_us = traffic.rng.random_range(0..=args.age_s * 1_000_000);
            traffic.now_us -= age_us;
            let run = traffic.run(args.run_edits);
            traffic.now_us += age_us;
            run
        };
        let runs: Vec<_> = (0..round_runs).map(run).collect();
        send(
            &runs,
            round * round_edits % args.checkpoint_edits < round_edits,
        )?;
    }
    send(&[], true)
}

/// Applies the commands, reports on each tenth of them, and returns the number of entries and the
/// largest group.
fn apply(args: &Args, machine: &Machine, mut commands: impl Read) -> Result<(usize, GroupId)> {
    thread::scope(|scope| {
        // Applying stays at most one checkpoint ahead of flushing.
        let (wake, woken) = sync_channel::<()>(0);
        let flusher =
            thread::Builder::new()
                .name("flush".into())
                .spawn_scoped(scope, move || {
                    for () in woken {
                        while machine.work()? {}
                    }
                    anyhow::Ok(())
                })?;
        let (mut index, mut edits, mut entries, mut has_posts) = (0, 0, 0, false);
        let (mut first, mut last, mut largest) = (None, None, None);
        let mut header = [0; 8];
        while commands.read_exact(&mut header).is_ok() {
            let header = u64::from_le_bytes(header);
            let (shard, mut command) = (ShardId(header as u16), vec![0; (header >> 32) as usize]);
            commands.read_exact(&mut command)?;
            index += 1;
            if !command.is_empty() {
                let (command, token, is_agreed) = (command.into(), None, true);
                machine.run(shard, Task::Apply { index, command })?;
                if let Outcome::Applied(applied) = machine.run(
                    shard,
                    Task::Show {
                        index,
                        token,
                        is_agreed,
                    },
                )? {
                    largest = largest.or(applied.groups.first().map(|group| group.0));
                    has_posts |= applied
                        .groups
                        .iter()
                        .any(|group| group.1.entries()[0].content().is_some());
                    edits += applied.answers.iter().map(Vec::len).sum::<usize>();
                    entries += applied
                        .groups
                        .iter()
                        .map(|group| group.1.entries().len())
                        .sum::<usize>();
                }
                continue;
            }
            for shard in 0..SHARDS.min(args.groups) {
                machine.run(ShardId(shard as u16), Task::Checkpoint { index, term: 0 })?;
            }
            wake.send(())?;
            if !has_posts {
                wake.send(())?;
                first = Some(Sample::now(edits)?);
            }
            if let Some(since) = last
                .or(first)
                .filter(|since| edits - since.edits >= args.edits / 10)
            {
                last = Some(Sample::now(edits)?.report("so far", since)?);
            }
        }
        drop(wake);
        flusher.join().expect("the flusher does not panic")?;
        Sample::now(edits)?.report("in all", first.context("no commands")?)?;
        Ok((entries, largest.context("no groups")?))
    })
}

#[derive(Clone, Copy)]
struct Sample {
    edits: usize,
    time: Instant,
    cpu_us: f64,
    applying_cpu_us: f64,
}

impl Sample {
    fn now(edits: usize) -> Result<Self> {
        let cpu_us = |path| -> Result<f64> {
            let stat = fs::read_to_string(path)?;
            let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>);
            Ok(ticks.sum::<Result<f64, _>>()? * 10_000.0)
        };
        Ok(Self {
            edits,
            time: Instant::now(),
            cpu_us: cpu_us("/proc/self/stat")?,
            applying_cpu_us: cpu_us("/proc/thread-self/stat")?,
        })
    }

    fn report(self, label: &str, since: Self) -> Result<Self> {
        let edits = (self.edits - since.edits) as f64;
        let status = fs::read_to_string("/proc/self/status")?;
        let peak = status
            .lines()
            .find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        println!(
            "{:>9} edits {label}: {:>7.0}/s, {:.2} µs of CPU each ({:.2} applying), peak {} MiB",
            self.edits,
            edits / (self.time - since.time).as_secs_f64(),
            (self.cpu_us - since.cpu_us) / edits,
            (self.applying_cpu_us - since.applying_cpu_us) / edits,
            peak.context("no peak")?.trim().parse::<u64>()? >> 10,
        );
        Ok(self)
    }
}

/// The size of the files in `folder` with this extension.
fn disk_bytes(folder: &Path, kind: &str) -> io::Result<u64> {
    let size_bytes = |item: io::Result<fs::DirEntry>| match item?.path() {
        path if path.extension().is_some_and(|end| end == kind) => Ok(path.metadata()?.len()),
        _ => Ok(0),
    };
    fs::read_dir(folder)?.map(size_bytes).sum()
}
