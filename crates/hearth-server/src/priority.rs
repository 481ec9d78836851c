//! Keeping the processor free for the threads that an edit waits for.

/// Lowers the priority of this thread, and of those that it starts. Only Linux keeps a priority
/// for each thread.
pub(crate) fn give_way() {
    #[cfg(target_os = "linux")]
    rustix::process::nice(5).ok();
}

/// Runs `work` on a thread that gives way, for the sake of the threads that it starts.
pub(crate) fn giving_way<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let run = || {
        give_way();
        work()
    };
    let joined = std::thread::scope(|scope| scope.spawn(run).join());
    joined.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
