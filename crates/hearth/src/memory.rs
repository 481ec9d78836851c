//! The allocator. `journal/shared-rounds.md` has the figures.

/// It is built for one size of page, which only this platform fixes.
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[cfg(not(all(target_os = "linux", target_arch = "x86_64")))]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Few arenas keep huge pages full, and the thread gives memory back while the process is idle.
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
#[expect(unsafe_code, reason = "the allocator finds its settings by this name")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &u8 =
    &c"thp:always,metadata_thp:auto,narenas:4,background_thread:true,max_background_threads:1"
        .to_bytes_with_nul()[0];

/// Huge pages make a large heap cheaper to use, and quicker to free when the process dies, which its sockets
/// wait for. A small process would only be larger for them. A system that refuses costs only time or room.
pub(crate) fn allow_huge_pages(_is_large: bool) {
    #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
    rustix::thread::disable_transparent_huge_pages(!_is_large).ok();
}
