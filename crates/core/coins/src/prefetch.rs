//! Fetching memory into the CPU's cache before it is needed.

const LINE_BYTES: usize = 64;
/// The processor notices a longer sequential read by itself.
const MAX_BYTES: usize = 8 * LINE_BYTES;
const GATHERED_LINES: usize = 64;

/// Starts to fetch the cache lines of the value, and does not wait for them as a read would. So the fetches overlap
/// with the work that follows (journal/decisions/cache-misses.md).
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_at(std::ptr::from_ref(value).addr(), size_of_val(value).min(MAX_BYTES));
}

/// The same for so many bytes at an address, which need not be valid.
#[inline]
pub fn prefetch_at(address: usize, bytes: usize) {
    let start = std::ptr::without_provenance::<u8>(address);
    (0..bytes).step_by(LINE_BYTES).for_each(|at| prefetch_line(start.wrapping_add(at)));
    prefetch_line(start.wrapping_add(bytes.saturating_sub(1)));
}

/// Gathers scattered cache lines, and starts to fetch them when it is [flushed](Self::flush) or dropped.
///
/// A prefetch does not retire until its page has been looked up. Only those in a tight loop overlap: with 80 instructions
/// between them, each takes four times as long (journal/decisions/applying-in-batches.md).
pub struct Fetches {
    lines: [*const u8; GATHERED_LINES],
    count: usize,
}

impl Default for Fetches {
    #[inline]
    fn default() -> Self {
        Self { lines: [std::ptr::null(); _], count: 0 }
    }
}

impl Fetches {
    #[inline]
    pub fn add<T>(&mut self, value: &T) {
        let start = std::ptr::from_ref(value).cast::<u8>();
        (0..size_of::<T>()).step_by(LINE_BYTES).for_each(|at| self.add_line(start.wrapping_add(at)));
        if size_of::<T>() > align_of::<T>() {
            self.add_line(start.wrapping_add(size_of::<T>() - 1));
        }
    }

    #[inline]
    pub(crate) fn add_line(&mut self, address: *const u8) {
        if self.count >= GATHERED_LINES {
            self.flush();
        }
        self.lines[self.count] = address;
        self.count += 1;
    }

    #[inline(never)]
    pub fn flush(&mut self) {
        self.lines[..std::mem::take(&mut self.count)].iter().copied().for_each(prefetch_line);
    }
}

impl Drop for Fetches {
    fn drop(&mut self) {
        self.flush();
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
#[inline]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: Every x86-64 processor has this instruction. It is only a hint, and never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(target_arch = "aarch64")]
#[allow(unsafe_code)]
#[inline]
fn prefetch_line(address: *const u8) {
    // SAFETY: Every AArch64 processor has this instruction. It is only a hint, and never faults.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(readonly, nostack, preserves_flags))
    }
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
fn prefetch_line(_: *const u8) {}
