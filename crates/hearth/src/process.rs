//! What the operating system may do to this process.

use std::io;
use std::sync::Arc;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGXFSZ};
use tokio::signal::unix::{SignalKind, signal};

/// A core dump would keep keys, and posts that are later retracted.
pub(crate) fn forbid_core_dumps() -> io::Result<()> {
    // Linux ignores the limit where it pipes dumps to a program, such as systemd-coredump.
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    let none = Rlimit {
        current: Some(0),
        ..getrlimit(Resource::Core)
    };
    Ok(setrlimit(Resource::Core, none)?)
}

/// Keeps a server alive through a hang-up, which log rotation and certificate renewal send, and
/// through a write past the limit on a file's size, which then fails as on a full disk.
pub(crate) fn outlive_signals() -> io::Result<()> {
    for signal in [SIGHUP, SIGXFSZ] {
        signal_hook::flag::register(signal, Arc::default())?;
    }
    Ok(())
}

/// Ends at Ctrl-C or SIGTERM, which from now on no longer end the process.
pub(crate) fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
