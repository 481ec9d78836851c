//! The log, on standard error. A line that cannot be written is dropped, and stops nothing.

use std::io::{IsTerminal, stderr};
use std::sync::mpsc;
use std::time::Duration;

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

/// How many of a server's lines may wait for a slow reader.
const WAITING_LINES: usize = 8192;
/// How long a server that is ending waits for that reader.
const END_WAIT: Duration = Duration::from_secs(2);

/// The process's log.
pub(crate) struct Log {
    /// Dropping it writes out the lines that wait.
    queue: Option<WorkerGuard>,
}

impl Log {
    /// A command's log, whose lines keep their place among all else that it prints.
    pub(crate) fn direct() -> Self {
        install(BoxMakeWriter::new(stderr));
        Self { queue: None }
    }

    /// A server's log. A thread of its own writes it, so that a pipe which nobody reads holds up no other.
    pub(crate) fn queued() -> Self {
        let (writer, queue) = NonBlockingBuilder::default()
            .buffered_lines_limit(WAITING_LINES)
            .thread_name("log")
            .finish(stderr());
        install(BoxMakeWriter::new(writer));
        Self { queue: Some(queue) }
    }

    /// Writes what is left, and then has `last_words` printed. A server does not wait long for either.
    pub(crate) fn end(self, last_words: impl FnOnce() + Send + 'static) {
        let Some(queue) = self.queue else {
            return last_words();
        };
        let (done, is_done) = mpsc::channel();
        std::thread::spawn(move || {
            drop(queue);
            last_words();
            done.send(()).ok();
        });
        is_done.recv_timeout(END_WAIT).ok();
    }
}

fn install(writer: BoxMakeWriter) {
    let filter = EnvFilter::try_from_env("HEARTH_LOG");
    let log = tracing_subscriber::fmt()
        .with_env_filter(filter.unwrap_or_else(|_| "warn,hearth=info".into()))
        .with_ansi(stderr().is_terminal())
        // It would report a failed write on standard error, and panic when that fails too.
        .log_internal_errors(false)
        .with_writer(writer);
    match std::env::var("HEARTH_LOG_FORMAT") {
        Ok(format) if format.eq_ignore_ascii_case("json") => log.json().flatten_event(true).init(),
        _ => log.init(),
    }
}
