//! What a worker asks of the system, so that its own delays stay out of the figures.
//!
//! Only Linux offers these. A system that refuses one costs only delay. See `journal/tool-share.md`.

use std::time::Duration;

use crate::control::Seat;

/// The most that a worker sets aside. The allocator keeps a block of this size for later use.
const MOST_SET_ASIDE_BYTES: usize = 896 << 20;

/// What each of so many workers on this machine may set aside: together, a quarter of its memory.
pub(crate) fn share_of_memory(workers: usize) -> usize {
    let available_kib = || {
        let all = std::fs::read_to_string("/proc/meminfo").ok()?;
        let (_, rest) = all.split_once("MemAvailable:")?;
        rest.split_whitespace().next()?.parse::<usize>().ok()
    };
    (available_kib().unwrap_or(0) * 1024 / 4 / workers).min(MOST_SET_ASIDE_BYTES)
}

/// Leaves the allocator this much memory that is in huge pages, and has been touched.
///
/// On a virtual machine the first touch of a page takes many times as long as filling it, and a storm
/// would have every worker touch hundreds of megabytes in the same second.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps these system calls safely")]
pub(super) fn set_aside(size_bytes: usize) {
    const HUGE_PAGE_BYTES: usize = 2 << 20;
    let mut block = Vec::<u8>::with_capacity(size_bytes + HUGE_PAGE_BYTES);
    let skipped = block.as_ptr().align_offset(HUGE_PAGE_BYTES);
    let start = block.spare_capacity_mut()[skipped..].as_mut_ptr().cast();
    // SAFETY: the range is within `block`, and neither advice changes what memory holds.
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, 0_u64, 0_u64, 0_u64, 0_u64);
        libc::madvise(start, size_bytes, libc::MADV_HUGEPAGE);
        libc::madvise(start, size_bytes, libc::MADV_POPULATE_WRITE);
        libc::prctl(libc::PR_SET_THP_DISABLE, 1_u64, 0_u64, 0_u64, 0_u64);
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) fn set_aside(_: usize) {}

/// Moves the calling thread to its seat.
pub(super) fn take_seat(seat: &Seat) {
    /// Beside a busy thread, one that is this much nicer gets a seventh of the core.
    const GIVING_WAY: i32 = 8;
    let _ = crate::cluster::cores::pin(&seat.cores);
    if seat.gives_way {
        let _ = rustix::process::nice(GIVING_WAY);
    }
}

/// How long a thread keeps a core that others want. One that wakes cuts short any with a longer slice.
#[derive(Clone, Copy)]
pub(super) enum Slice {
    /// It only keeps time, or passes orders on.
    Helper,
    /// It has clients that are timed.
    Timed,
    /// It has only the crowd.
    Crowd,
}

impl Slice {
    /// Gives this slice to the calling thread, and to those that it starts.
    pub(super) fn take(self) {
        set_slice(Duration::from_micros(match self {
            Self::Helper => 100,
            Self::Timed => 1_000,
            Self::Crowd => 4_000,
        }));
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps this system call")]
fn set_slice(slice: Duration) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `attributes`, which is as long as its `size` says.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(not(target_os = "linux"))]
fn set_slice(_: Duration) {}
