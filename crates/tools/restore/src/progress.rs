//! Telling the operator what a restore is busy with.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Prints what begins, and on a terminal counts `units` until the result is dropped.
pub(crate) fn step(what: &str, units: &'static str) -> ProgressBar {
    eprintln!("{what}...");
    let style = ProgressStyle::with_template("  {human_pos} {msg} in {elapsed}").expect("it is valid");
    ProgressBar::no_length().with_style(style).with_message(units).with_finish(ProgressFinish::AndClear)
}
