//! Keeping the processor free for the threads that an edit waits for.
//!
//! An edit crosses about ten threads, and on busy cores each could wait out another's time slice.
//! Linux (6.12 and later) lets a thread that wakes cut short one whose slice is longer than its own.
//! So the threads that only pass work on ask for the shortest slices, and those that nobody waits
//! for ask for long ones.
//!
//! A short slice helps only until a thread has had its share of the core, and on full cores an equal share is less
//! than a hot group needs. So the threads that take in and apply live edits also ask for a larger one. Consensus does not,
//! since it would only make more rounds. The others are not made nicer instead, since any busy program would then
//! starve them. `journal/hot-shards.md` has the figures. Other systems keep no priority for each thread.

/// This doubles a thread's share.
const DECIDING_NICE: i32 = -3;

/// How soon a thread should get a core.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    /// It has work for each live edit, and can do no less when the cores are full.
    Deciding,
    /// It passes work on, and never works for long.
    Relaying,
    /// It serves connections and feeds.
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
            Self::Deciding => (1000, DECIDING_NICE),
            Self::Relaying => (200, 0),
            Self::Working => (1000, 0),
            Self::Sending => (2000, 5),
            Self::Answering => (4000, 5),
            Self::Background => (4000, 5),
        };
        schedule(slice_us, nice);
    }
}

/// Sets the calling thread's slice, and makes it `nice` steps nicer than the process. To be less nice
/// takes the operator's leave, so it goes as far as it may.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps this system call")]
fn schedule(slice_us: u64, nice: i32) {
    use rustix::process::{getpid, getpriority_process};

    let usual = getpriority_process(Some(getpid())).unwrap_or(0);
    for nice in nice..=nice.max(0) {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            sched_flags: 0,
            sched_nice: usual + nice,
            sched_priority: 0,
            sched_runtime: slice_us * 1000,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the call only reads `attributes`, which is as long as its `size` says.
        if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } == 0 {
            return;
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn schedule(_: u64, _: i32) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::{getpriority_process, setpriority_process};
    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

    use super::*;

    /// The nice value of a new thread after `change`. It may have lost root's leave to be less nice.
    fn nice_after(loses_leave: bool, change: impl FnOnce() + Send) -> i32 {
        let thread = || {
            if loses_leave {
                let mut own = capabilities(None).unwrap();
                own.effective.remove(CapabilitySet::SYS_NICE);
                set_capabilities(None, own).unwrap();
            }
            change();
            getpriority_process(None).unwrap()
        };
        std::thread::scope(|scope| scope.spawn(thread).join().unwrap())
    }

    #[test]
    fn deciding_threads_go_first_as_far_as_they_may_and_no_others_inherit_that() {
        let usual = nice_after(false, || {});
        for loses_leave in [false, true] {
            let least = nice_after(loses_leave, || {
                (usual + DECIDING_NICE..usual).find(|it| setpriority_process(None, *it).is_ok());
            });
            let after = |all: &'static [Priority]| {
                nice_after(loses_leave, || all.iter().for_each(|it| it.take()))
            };
            assert_eq!(after(&[Priority::Deciding]), least);
            assert_eq!(after(&[Priority::Deciding, Priority::Working]), usual);
        }
    }
}
