//! Keeping the processor free for the threads that an edit waits for.
//!
//! An edit crosses about ten threads, and on busy cores each could wait out another's time slice.
//! Linux (6.12 and later) lets a thread that wakes cut short one whose slice is longer than its own.
//! So the threads that only pass work on ask for the shortest slices, and those that nobody waits
//! for ask for long ones. Other systems keep no priority for each thread.

/// How soon a thread should get a core.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    /// It passes edits on, and never works for long.
    Relaying,
    /// It works on edits.
    Working,
    /// It sends to crowds.
    Sending,
    /// It does handshakes and reads, beside the threads that work on edits. Any nicer, and on full cores it would not get its least share.
    Answering,
    /// Nobody waits for it.
    Background,
}

impl Priority {
    /// Gives this priority to the calling thread, and to those that it starts. A system that
    /// refuses costs only delay.
    pub(crate) fn take(self) {
        let (slice_us, nice) = match self {
            Self::Relaying => (200, 0),
            Self::Working => (1000, 0),
            Self::Sending => (2000, 5),
            Self::Answering => (4000, 5),
            Self::Background => (4000, 5),
        };
        schedule(slice_us, nice);
    }
}

/// Sets the calling thread's slice, and makes it `nice` steps nicer than the process.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps this system call")]
fn schedule(slice_us: u64, nice: i32) {
    use rustix::process::{getpid, getpriority_process};

    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: getpriority_process(Some(getpid())).unwrap_or(0) + nice,
        sched_priority: 0,
        sched_runtime: slice_us * 1000,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `attributes`, which is as long as its `size` says.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(not(target_os = "linux"))]
fn schedule(_: u64, _: i32) {}
