//! The heap: small objects without a lock, and large buffers that are reused while busy and given back when idle.
//!
//! Left alone, the C library maps each large buffer afresh and unmaps it when freed, and touching
//! fresh memory is several times slower than encrypting it. So freed memory is kept, until a
//! [`Trimmer`] finds that the node has gone quiet, or the machine runs short. A heap that has
//! grown large is given huge pages, which cost a fifth as much to touch.

#![expect(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use larkfs_base::{KIB, MIB};
use mimalloc::MiMalloc;
use rustix::thread::disable_transparent_huge_pages;
use rustix::time::{ClockId, clock_gettime};

/// A node that uses less than this share of a core is quiet.
const QUIET_LOAD_MAX: f64 = 0.02;
const LOOK_INTERVAL_MIN: Duration = Duration::from_secs(2);

/// More than anything that renewing or granting a lease needs, and less than a chunk of a file.
const SMALL_BYTES_MAX: usize = 32 * KIB;

/// The C library's heap grows by this much at a time. Until it is touched, it is only addresses.
const GROWTH_BYTES: usize = 32 * MIB;
/// The start of the heap is all that an idle node uses, and keeps its small pages.
const SMALL_PAGES_BYTES: usize = 8 * MIB;

/// The addresses in the C library's heap that have been given huge pages.
static HUGE_FROM: AtomicUsize = AtomicUsize::new(usize::MAX);
static HUGE_UNTIL: AtomicUsize = AtomicUsize::new(0);

/// The C library's heap has a lock. On a full machine its holder may wait seconds for a processor, and
/// leases would run out behind it. So it gets only the large buffers, which it packs better.
pub struct Heap;

impl Heap {
    fn of(size: usize) -> &'static dyn GlobalAlloc {
        if size <= SMALL_BYTES_MAX { &MiMalloc } else { &System }
    }
}

#[expect(clippy::undocumented_unsafe_blocks, reason = "each passes its caller's promises on")]
// SAFETY: a block's size, which the caller must repeat, says which of the two allocators it came from.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = unsafe { Heap::of(layout.size()).alloc(layout) };
        if layout.size() > SMALL_BYTES_MAX && block as usize >= HUGE_FROM.load(Ordering::Relaxed) {
            extend_huge_pages();
        }
        block
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Heap::of(layout.size()).alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Heap::of(layout.size()).dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if (layout.size() <= SMALL_BYTES_MAX) == (size <= SMALL_BYTES_MAX) {
                return Heap::of(size).realloc(block, layout, size);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

/// Call it before starting any thread.
pub fn keep_freed_buffers() {
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        // The most that it allows, and more than any segment.
        (libc::M_MMAP_THRESHOLD, 32 << 20),
        (libc::M_TRIM_THRESHOLD, i32::MAX),
        (libc::M_TOP_PAD, GROWTH_BYTES as i32),
        // What one thread frees, another can use: buffers pass from thread to thread all the time.
        (libc::M_ARENA_MAX, 1),
    ] {
        // SAFETY: it only sets a number in the allocator.
        unsafe { libc::mallopt(setting, value) };
    }
    HUGE_FROM.store((heap_end() + SMALL_PAGES_BYTES).next_multiple_of(2 * MIB), Ordering::Relaxed);
}

fn heap_end() -> usize {
    // SAFETY: with zero it only reads a variable.
    unsafe { libc::sbrk(0) as usize }
}

/// A kernel that has no huge pages refuses, and nothing is lost but time.
fn extend_huge_pages() {
    let (from, end) = (HUGE_FROM.load(Ordering::Relaxed), heap_end());
    if HUGE_UNTIL.fetch_max(end, Ordering::Relaxed) < end {
        let _ = disable_transparent_huge_pages(false);
        // SAFETY: this advice changes nothing that any memory holds.
        unsafe { libc::madvise(from as *mut _, end.saturating_sub(from), libc::MADV_HUGEPAGE) };
    }
}

#[derive(Default)]
pub struct Trimmer {
    /// When it last looked, and the CPU time that the process had used by then.
    looked: Option<(Instant, Duration)>,
}

impl Trimmer {
    /// Call it every few seconds.
    pub fn trim_if_quiet(&mut self) {
        let used = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let (then, used_then) = *self.looked.get_or_insert((Instant::now(), used));
        if then.elapsed() >= LOOK_INTERVAL_MIN {
            if used.saturating_sub(used_then) < then.elapsed().mul_f64(QUIET_LOAD_MAX) {
                trim();
            }
            self.looked = Some((Instant::now(), used));
        }
    }
}

/// How much memory the machine can spare and still leave its users a tenth. Negative if it is short.
pub fn spare_bytes() -> Option<isize> {
    let table = std::fs::read_to_string("/proc/meminfo").ok()?;
    let kibibytes = |name| {
        table
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_suffix("kB")?.trim().parse::<isize>().ok())
    };
    Some((kibibytes("MemAvailable:")? - kibibytes("MemTotal:")? / 10).saturating_mul(1024))
}

/// Returns free pages to the kernel.
pub fn trim() {
    // Or the kernel would fill the gaps between the buffers that are left, to make huge pages of them again.
    let _ = disable_transparent_huge_pages(true);
    // SAFETY: both may be called from any thread, and release only pages that are free.
    unsafe {
        libmimalloc_sys::mi_collect(true);
        #[cfg(target_env = "gnu")]
        libc::malloc_trim(0);
    }
    HUGE_UNTIL.store(0, Ordering::Relaxed);
}

#[cfg(test)]
mod tests {
    #[global_allocator]
    static HEAP: super::Heap = super::Heap;

    #[test]
    fn a_buffer_keeps_its_bytes_as_it_grows_into_the_other_heap_and_shrinks_back() {
        let mut buffer = Vec::new();
        (0..100_000u32).for_each(|number| buffer.push(number));
        buffer.truncate(1000);
        buffer.shrink_to_fit();
        assert!(buffer.into_iter().eq(0..1000));
    }
}
