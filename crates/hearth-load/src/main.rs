//! The `hearth-load` command.

use std::ffi::OsString;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use hearth_load::Options;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs workloads against real Hearth servers, measures them and checks the promises.
#[derive(Parser)]
#[command(version)]
enum Command {
    Run(Box<Options>),
    Peers(hearth_load::peers::Options),
    #[command(subcommand)]
    Fleet(hearth_load::fleet::Fleet),
    /// Hosts simulated clients for a run that was started with --listen. Set HEARTH_LOAD_TOKEN as it is set there.
    Worker {
        /// Where the run listens.
        #[arg(long, value_name = "HOST:PORT")]
        coordinator: String,
    },
    /// Keeps a core busy until it is killed.
    #[command(hide = true)]
    Spin,
    /// Becomes another program, pinned to cores and bound to end with its parent.
    #[command(hide = true)]
    Launch {
        #[arg(long = "core")]
        cores: Vec<usize>,
        program: PathBuf,
        arguments: Vec<OsString>,
    },
}

fn main() -> ExitCode {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // macOS reports no maximum, but refuses more than this. A shortage shows as failed connections.
    let current = maximum.or(Some(10_240));
    let _ = setrlimit(Resource::Nofile, Rlimit { current, maximum });

    let result = match Command::parse() {
        Command::Run(options) => run(&options),
        Command::Peers(options) => options.run().map(|outcome| {
            println!("{outcome}");
            outcome.passed()
        }),
        Command::Fleet(fleet) => stop_on_signal().and_then(|stop| fleet.run(&stop)),
        Command::Worker { coordinator } => hearth_load::work(&coordinator).map(|()| true),
        Command::Spin => loop {
            std::hint::black_box(());
        },
        Command::Launch {
            cores,
            program,
            arguments,
        } => hearth_load::cluster::launch(&cores, &program, &arguments).map(|()| true),
    };
    match result {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// A flag that the first signal sets.
fn stop_on_signal() -> Result<Arc<AtomicBool>> {
    let abandoned = Arc::new(AtomicBool::new(false));
    let (mut signals, stop) = (Signals::new([SIGINT, SIGTERM])?, Arc::clone(&abandoned));
    std::thread::spawn(move || {
        signals.forever().next();
        stop.store(true, Ordering::Relaxed);
        eprintln!("stopping, and reporting what there is; another signal ends the run at once");
        // `timeout` sends its signal twice, to the process and to its group.
        std::thread::sleep(Duration::from_secs(1));
        signals.pending().for_each(drop);
        signals.forever().next();
        std::process::exit(2);
    });
    Ok(abandoned)
}

/// Returns whether the run passed.
fn run(options: &Options) -> Result<bool> {
    let report = hearth_load::run(options, &*stop_on_signal()?)?;
    // Whoever read the output may have been stopped too.
    let printed = writeln!(std::io::stdout(), "{report}");
    if let Some(path) = &options.report {
        report.save(path)?;
    }
    printed.context("cannot print the report")?;
    Ok(report.passed)
}
