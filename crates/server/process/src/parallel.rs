//! Sharing the work of a start among passing threads.

use std::panic::resume_unwind;
use std::sync::Mutex;
use std::thread::{self, Builder, ScopedJoinHandle};

/// Begins the items in order on up to `threads` threads, and returns their results in that order.
///
/// The calling thread is one of them, so it does all the work if the process may start no other. A pool would fail then.
pub fn map_in_parallel<T: Send, R: Send>(
    items: Vec<T>,
    threads: usize,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let (helpers, waiting) = (1..threads.min(items.len()), Mutex::new(items.into_iter().enumerate()));
    let next = || waiting.lock().expect("taking an item does not panic").next();
    let serve = || Vec::from_iter(std::iter::from_fn(next).map(|(number, item)| (number, work(item))));
    let mut results = thread::scope(|scope| {
        let helpers = Vec::from_iter(helpers.flat_map(|_| Builder::new().spawn_scoped(scope, serve)));
        let join = |helper: ScopedJoinHandle<_>| helper.join().unwrap_or_else(|panic| resume_unwind(panic));
        Vec::from_iter(serve().into_iter().chain(helpers.into_iter().flat_map(join)))
    });
    results.sort_unstable_by_key(|&(number, _)| number);
    results.into_iter().map(|(_, result)| result).collect()
}

#[test]
fn items_overlap_and_their_results_keep_their_order() {
    let both = std::sync::Barrier::new(2);
    let double = |number: u32| {
        both.wait();
        2 * number
    };
    assert_eq!(map_in_parallel(vec![1, 2, 3, 4], 2, double), [2, 4, 6, 8]);
}
