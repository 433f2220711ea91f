//! Reusing large buffers while busy, and giving them back when idle.
//!
//! Left alone, the C library maps each large buffer afresh and unmaps it when freed, and touching
//! fresh memory is several times slower than encrypting it. So freed memory is kept, and [`trim`]
//! is called when the node has gone quiet.

#![expect(unsafe_code)]

/// Call it before starting any thread.
pub fn keep_freed_buffers() {
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        // The most that it allows, and more than any segment.
        (libc::M_MMAP_THRESHOLD, 32 << 20),
        (libc::M_TRIM_THRESHOLD, i32::MAX),
        // What one thread frees, another can use: buffers pass from thread to thread all the time.
        (libc::M_ARENA_MAX, 1),
    ] {
        // SAFETY: it only sets a number in the allocator.
        unsafe { libc::mallopt(setting, value) };
    }
}

/// Returns free pages to the kernel.
pub fn trim() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes the allocator's own lock, and releases only pages that are free.
    unsafe {
        libc::malloc_trim(0);
    }
}
