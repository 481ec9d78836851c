//! The `hearth-load` command.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result};
use clap::Parser;
use hearth_load::Options;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs workloads against real Hearth servers, measures them and checks the promises.
#[derive(Parser)]
#[command(version)]
enum Command {
    Run(Box<Options>),
    Peers(hearth_load::peers::Options),
    /// Hosts simulated clients for a run that was started with --listen. Set HEARTH_LOAD_TOKEN as it is set there.
    Worker {
        /// Where the run listens.
        #[arg(long, value_name = "HOST:PORT")]
        coordinator: String,
    },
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
        Command::Worker { coordinator } => hearth_load::work(&coordinator).map(|()| true),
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

/// Returns whether the run passed.
fn run(options: &Options) -> Result<bool> {
    let abandoned = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        // The first signal lets the run clean up, and a second ends it at once.
        signal_hook::flag::register_conditional_shutdown(signal, 2, Arc::clone(&abandoned))?;
        signal_hook::flag::register(signal, Arc::clone(&abandoned))?;
    }
    let report = hearth_load::run(options, &abandoned)?;
    println!("{report}");
    if let Some(path) = &options.report {
        std::fs::write(path, serde_json::to_vec_pretty(&report)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(report.passed)
}
