//! Transparent huge pages for one large table. In a virtual machine, they shorten the address translation of each lookup.
//!
//! The allocator disables them for the whole process, because for its own memory they cost a quarter more.

use std::mem::MaybeUninit;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A failure only costs CPU time.
pub fn advise_huge_pages(memory: &mut [MaybeUninit<u8>]) {
    let offset = memory.as_ptr().align_offset(HUGE_PAGE_BYTES).min(memory.len());
    let length = (memory.len() - offset) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    // SAFETY: the range is inside `memory`, and neither call changes the contents of any memory.
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, 0_usize, 0_usize, 0_usize, 0_usize);
        libc::madvise(memory[offset..].as_mut_ptr().cast(), length, libc::MADV_HUGEPAGE);
    }
}
