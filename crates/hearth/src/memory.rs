//! The allocator. `journal/shared-rounds.md` has the figures.

/// It is built for one size of page, which only this platform fixes.
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
#[global_allocator]
static ALLOCATOR: Moving<tikv_jemallocator::Jemalloc> = Moving(tikv_jemallocator::Jemalloc);

#[cfg(not(all(target_os = "linux", target_arch = "x86_64")))]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Resizes a small block by moving it. `jemalloc` would first look the block up, which misses the processor's cache,
/// while taking and freeing a block of a known size touch only the thread's own lists. See `journal/cost-of-an-edit.md`.
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
struct Moving<A>(A);

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
mod moving {
    use std::alloc::{GlobalAlloc, Layout};

    /// The largest size that is moved.
    const SMALL_BYTES: usize = 16 << 10;

    // SAFETY: every block comes from the inner allocator, and goes back to it with the layout that it was made for.
    unsafe impl<A: GlobalAlloc> GlobalAlloc for super::Moving<A> {
        #[inline]
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: the caller's promises are passed on.
            unsafe { self.0.alloc(layout) }
        }

        #[inline]
        unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
            // SAFETY: the same.
            unsafe { self.0.alloc_zeroed(layout) }
        }

        #[inline]
        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            // SAFETY: the same.
            unsafe { self.0.dealloc(block, layout) }
        }

        #[inline]
        unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
            // SAFETY: the caller promises that `size` is valid at this alignment, and that `block` has `layout`.
            // The new block is apart from it, and both hold the bytes that are copied.
            unsafe {
                if size.max(layout.size()) > SMALL_BYTES {
                    return self.0.realloc(block, layout, size);
                }
                let new = (self.0).alloc(Layout::from_size_align_unchecked(size, layout.align()));
                if !new.is_null() {
                    new.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.0.dealloc(block, layout);
                }
                new
            }
        }
    }
}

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
