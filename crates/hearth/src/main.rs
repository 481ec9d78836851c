//! The `hearth` binary. Each role runs as its own process, and every other command is a request to
//! a personal server.

mod audit;
mod dev;
mod host;
mod logging;
mod member;
mod memory;
mod new_file;
mod output;
mod process;

use std::io::{ErrorKind, Write};
use std::process::ExitCode;

use anyhow::Context;
use clap::{CommandFactory, Parser, Subcommand};

use crate::logging::Log;
use crate::member::Options;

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
    /// Host a community: run a node and a personal server that takes sign-ups, behind one HTTPS port
    Host(host::HostArgs),
    /// Run a personal server in the --home folder
    Home(hearth_home::HomeArgs),
    /// Run one node of a group server
    Server(hearth_server::ops::commands::ServerArgs),
    /// Set up a cluster of nodes
    Cluster(hearth_server::ops::commands::ClusterArgs),
    /// Run a relay, which takes readers off the nodes
    Relay(hearth_server::ops::commands::RelayArgs),
    /// Print the script that completes commands in a shell
    Completions { shell: clap_complete::Shell },
    #[command(flatten)]
    Member(member::Command),
    #[command(flatten)]
    Backups(member::backups::Command),
    #[command(flatten)]
    Log(audit::Command),
}

fn main() -> ExitCode {
    let Cli { command, options } = Cli::parse();
    // Tests start hundreds of small nodes.
    let is_large = matches!(command, Command::Server(_) | Command::Relay(_));
    memory::allow_huge_pages(is_large && !cfg!(debug_assertions));
    let log = match command.is_server() {
        true => Log::queued(),
        false => Log::direct(),
    };
    let result = command.run(&options);
    let code = *result.as_ref().unwrap_or(&ExitCode::FAILURE);
    log.end(move || {
        let Err(error) = result else { return };
        let cause = error.downcast_ref::<std::io::Error>();
        if cause.is_none_or(|cause| cause.kind() != ErrorKind::BrokenPipe) {
            output::failure(&error, options.json);
        }
    });
    code
}

impl Command {
    fn is_server(&self) -> bool {
        match self {
            Self::Host(_) | Self::Home(_) | Self::Server(_) | Self::Relay(_) => true,
            Self::Cluster(args) => args.is_lasting(),
            _ => false,
        }
    }

    fn run(self, options: &Options) -> anyhow::Result<ExitCode> {
        process::forbid_core_dumps().context("cannot turn core dumps off")?;
        if self.is_server() {
            process::outlive_signals()?;
            host::end_with_parent();
        }
        let done = |()| ExitCode::SUCCESS;
        match self {
            Self::Dev(args) => args.run().map(done),
            Self::Host(args) => args.run(Cli::command()).map(done),
            Self::Home(args) => {
                hearth_server::raise_descriptor_limit();
                args.run(&options.home()?, host::read_directives).map(done)
            }
            Self::Server(args) => args.run().map(done),
            Self::Cluster(args) => args.run().map(done),
            Self::Relay(args) => args.run().map(done),
            Self::Completions { shell } => complete(shell).map(done),
            Self::Member(command) => command.run(options),
            Self::Backups(command) => command.run(options),
            Self::Log(command) => command.run(options),
        }
    }
}

fn complete(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "hearth", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}

#[test]
fn the_commands_are_well_formed() {
    Cli::command().debug_assert();
}
