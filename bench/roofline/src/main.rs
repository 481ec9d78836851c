//! Prints the unit costs behind the roofline in `docs/performance.md`, as a Markdown table.
//!
//! Figures are CPU time, so other programs disturb them less than they would wall time. It uses the
//! first and the last core that it may, syncs in `TMPDIR`, and sends only on loopback.

mod crypto;
mod kernel;
mod sockets;
mod stopwatch;
mod tls;

use anyhow::Result;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<()> {
    let [home, far] = stopwatch::two_cores()?;
    stopwatch::stay_on(home)?;
    println!("| Unit | µs |\n|---|---|");
    crypto::measure()?;
    tls::measure()?;
    sockets::measure()?;
    kernel::measure(home, far)
}
