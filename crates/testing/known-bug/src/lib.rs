//! Marks a test as expected to fail, because it shows a bug that is still open.
//!
//! Such a test asserts the behaviour that is promised, and runs with all the others. It passes only while it panics with
//! the bug's own symptom. So it turns red once the bug is gone, and also if it breaks for any other reason.
//! `#[should_panic]` would do as much for one test, but it names no bug, so nothing could hold the manual to the tests.
//!
//! A bug is named by its entry in the journal: `"all-clocks-ahead"` means `journal/open-bugs/all-clocks-ahead.md`. So is a fault
//! outside the fault model, whose entry is in `journal/limits`. Simulated runs and fault
//! scenarios are marked in the Rust test that starts them. Python's tests have `known_bug`, in `tests/known_bug.py`.
//! A script in the project's `tests/open-bugs` is marked by its name.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};

use futures::FutureExt;

/// Runs `test`, which must panic with a message that contains `symptom`.
#[track_caller]
pub fn known_bug(bug: &str, symptom: &str, test: impl FnOnce()) {
    judge(bug, symptom, catch_unwind(AssertUnwindSafe(test)));
}

/// Like [`known_bug`], for a test that is asynchronous.
pub async fn known_bug_async(bug: &str, symptom: &str, test: impl Future<Output = ()>) {
    judge(bug, symptom, AssertUnwindSafe(test).catch_unwind().await);
}

#[track_caller]
fn judge(bug: &str, symptom: &str, outcome: Result<(), Box<dyn Any + Send>>) {
    assert!(
        !symptom.trim().is_empty(),
        "the known bug {bug} needs a symptom, or any failure would pass for it"
    );
    let Err(panic) = outcome else {
        panic!(
            "the known bug {bug} did not show. If it is fixed, unmark this test, and update the manual and the journal"
        );
    };
    let message =
        panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    let message = message.unwrap_or("a panic without a message");
    assert!(
        message.contains(symptom),
        "the test of the known bug {bug} failed for another reason: {message}"
    );
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    #[test]
    fn the_expected_failure_passes() {
        known_bug("example", "spent twice", || panic!("the coin was spent twice"));
        block_on(known_bug_async("example", "spent 2 times", async {
            panic!("the coin was spent {} times", 2)
        }));
    }

    #[test]
    #[should_panic(expected = "did not show")]
    fn a_test_that_passes_fails() {
        known_bug("example", "spent twice", || ());
    }

    #[test]
    #[should_panic(expected = "failed for another reason: no port is free")]
    fn another_failure_fails() {
        block_on(known_bug_async("example", "spent twice", async { panic!("no port is free") }));
    }

    #[test]
    #[should_panic(expected = "needs a symptom")]
    fn an_empty_symptom_is_refused() {
        known_bug("example", "", || panic!("no port is free"));
    }
}
