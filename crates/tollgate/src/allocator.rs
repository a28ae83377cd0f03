//! The allocator: mimalloc, behind a small cache of the blocks that each thread has freed last.
//!
//! mimalloc hands out all the free blocks of a page before it reuses one that was just freed. A lane makes many
//! short-lived blocks, and sleeps between its turns, so nearly every one of them would be a cache miss. A block that
//! has just been freed is still in the processor's cache. `journal/message-costs.md` has the measurements.

#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

const ALIGN: usize = 16;
const LARGEST_CACHED_BYTES: usize = 16 << 10;
const CLASSES: usize = class_of(LARGEST_CACHED_BYTES).0 + 1;
/// What a thread may keep of each class. That is about a megabyte in all.
const BYTES_PER_CLASS: usize = 32 << 10;
const BLOCKS_PER_CLASS: usize = 63;

pub struct Allocator;

/// A stack of free blocks of one size. It is an array, so that neither end of a block's life has to read the block.
struct FreeList {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; BLOCKS_PER_CLASS],
}

struct Cache([FreeList; CLASSES]);

thread_local! {
    static CACHE: Cache =
        const { Cache([const { FreeList::new() }; CLASSES]) };
}

/// The number of a size's class, and the size of its blocks. There are four classes to each doubling, as in mimalloc, so
/// the rounding wastes nothing more.
const fn class_of(size: usize) -> (usize, usize) {
    let shift = ((size - 1) | 64).ilog2() as usize - 2;
    let steps = (size - 1) >> shift;
    (4 * (shift - 4) + steps, (steps + 1) << shift)
}

/// The class of a block that may be cached, and the layout under which mimalloc knows it.
fn cached(layout: Layout) -> Option<(usize, Layout)> {
    if layout.size() > LARGEST_CACHED_BYTES || layout.align() > ALIGN {
        return None;
    }
    let (class, size) = class_of(layout.size());
    Some((class, Layout::from_size_align(size, ALIGN).ok()?))
}

impl FreeList {
    const fn new() -> Self {
        Self { len: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; BLOCKS_PER_CLASS] }
    }

    fn pop(&self) -> Option<*mut u8> {
        let top = self.len.get().checked_sub(1)?;
        self.len.set(top);
        Some(self.blocks[top].get())
    }

    /// Returns whether there was room for the block, which is of this size.
    fn push(&self, block: *mut u8, size: usize) -> bool {
        let len = self.len.get();
        let has_room = len < BLOCKS_PER_CLASS && len * size < BYTES_PER_CLASS;
        if has_room {
            self.blocks[len].set(block);
            self.len.set(len + 1);
        }
        has_room
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        let mut size = 0;
        for list in &self.0 {
            let (_, layout) =
                cached(Layout::from_size_align(size + 1, 1).expect("it is small")).expect("likewise");
            size = layout.size();
            while let Some(block) = list.pop() {
                // SAFETY: mimalloc made the block with its class's layout.
                unsafe { MiMalloc.dealloc(block, layout) };
            }
        }
    }
}

// SAFETY: every block comes from mimalloc, and one that may be cached always has the whole layout of its class, so it
// serves any request of that class. A cache belongs to one thread. Once it has been dropped, mimalloc is used directly.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((class, whole)) = cached(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let recent = CACHE.try_with(|cache| cache.0[class].pop()).ok().flatten();
        recent.unwrap_or_else(|| unsafe { MiMalloc.alloc(whole) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some((class, whole)) = cached(layout) else { return unsafe { MiMalloc.dealloc(block, layout) } };
        if CACHE.try_with(|cache| cache.0[class].push(block, whole.size())) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, whole) }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if cached(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that this is a valid layout.
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (cached(layout), cached(wanted)) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, size) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(wanted);
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}
