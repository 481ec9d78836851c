//! The `hearth` binary. Each role runs as its own process, and the other commands talk to a
//! personal server.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replicated group server, and the personal server that talks to it.
#[derive(Parser)]
#[command(name = "hearth", version)]
struct Cli {
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {}

fn main() -> anyhow::Result<ExitCode> {
    match Cli::parse().command {
        Some(command) => match command {},
        None => Ok(ExitCode::SUCCESS),
    }
}
