//! The `hearth` binary. Each role runs as its own process, and every other command is a request to
//! a personal server.

mod audit;
mod dev;
mod member;
mod new_file;
mod output;

use std::io::{ErrorKind, IsTerminal, Write};
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use tracing_subscriber::EnvFilter;

use crate::member::Options;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXIT_CODES: &str = "\
Exit codes: 0 done or saved, 1 failed, 2 wrong usage, 3 rejected, 4 still pending.
New here? Run `hearth dev`.";

/// A replicated group server, and the personal server that talks to it.
#[derive(Parser)]
#[command(name = "hearth", version, after_help = EXIT_CODES)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: Options,
}

#[derive(Subcommand)]
enum Command {
    /// Run a cluster and two personal servers on this machine, to try Hearth
    Dev(dev::DevArgs),
    /// Run a personal server in the --home folder
    Home(hearth_home::HomeArgs),
    /// Run one node of a group server
    Server(hearth_server::cli::ServerArgs),
    /// Set up a cluster of nodes
    Cluster(hearth_server::cli::ClusterArgs),
    /// Run a relay, which takes readers off the nodes
    Relay(hearth_server::relay::RelayArgs),
    /// Print the script that completes commands in a shell
    Completions { shell: clap_complete::Shell },
    #[command(flatten)]
    Member(member::Command),
    #[command(flatten)]
    Log(audit::Command),
}

fn main() -> ExitCode {
    let Cli { command, options } = Cli::parse();
    log_to_stderr();
    let done = |()| ExitCode::SUCCESS;
    let result = match command {
        Command::Dev(args) => args.run().map(done),
        Command::Home(args) => options.home().and_then(|home| args.run(&home)).map(done),
        Command::Server(args) => args.run().map(done),
        Command::Cluster(args) => args.run().map(done),
        Command::Relay(args) => args.run().map(done),
        Command::Completions { shell } => complete(shell).map(done),
        Command::Member(command) => command.run(&options),
        Command::Log(command) => command.run(&options),
    };
    result.unwrap_or_else(|error| {
        let cause = error.downcast_ref::<std::io::Error>();
        if cause.is_none_or(|cause| cause.kind() != ErrorKind::BrokenPipe) {
            output::failure(&error, options.json);
        }
        ExitCode::FAILURE
    })
}

fn complete(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "hearth", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}

fn log_to_stderr() {
    let filter = EnvFilter::try_from_env("HEARTH_LOG");
    let log = tracing_subscriber::fmt()
        .with_env_filter(filter.unwrap_or_else(|_| "warn,hearth=info".into()))
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(std::io::stderr);
    match std::env::var("HEARTH_LOG_FORMAT") {
        Ok(format) if format.eq_ignore_ascii_case("json") => log.json().flatten_event(true).init(),
        _ => log.init(),
    }
}

#[test]
fn the_commands_are_well_formed() {
    Cli::command().debug_assert();
}
