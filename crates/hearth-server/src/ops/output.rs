//! What the operator's commands print.
//!
//! A closed pipe or a full disk must not stop a command half way. So in all of [`ops`](super) these macros
//! take the place of the standard ones, which panic. The command fails once its work is done.

use std::io::{self, Write};

use anyhow::{Context, Result};
use parking_lot::Mutex;

/// Why the standard output first could not be written.
static FAILURE: Mutex<Option<io::Error>> = Mutex::new(None);

/// The standard output, which keeps its errors for [`finish`].
pub(super) struct Output;

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Err(error) = io::stdout().write_all(bytes) {
            FAILURE.lock().get_or_insert(error);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush()
    }
}

/// Fails if anything could not be printed.
pub(super) fn finish() -> Result<()> {
    let printed = FAILURE.lock().take().map_or(Ok(()), Err);
    printed.context("the command has done its work, but could not print all of its output")
}

macro_rules! print {
    ($($words:tt)*) => {{
        std::io::Write::write_fmt(&mut $crate::ops::output::Output, format_args!($($words)*)).ok();
    }};
}

macro_rules! println {
    ($($words:tt)*) => { print!("{}\n", format_args!($($words)*)) };
}

macro_rules! eprintln {
    ($($words:tt)*) => {{
        let line = format!($($words)*) + "\n";
        std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes()).ok();
    }};
}
