//! The progress bar of a long command.

use std::io::{IsTerminal, stderr};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// A bar on stderr that goes away when it is dropped. In a log, it is one line that says what began.
pub fn bar(what: &str, length: u64) -> ProgressBar {
    if !stderr().is_terminal() {
        eprintln!("{what}");
    }
    let style = ProgressStyle::with_template("{prefix} {bar:24} {percent:>3}%, {eta} left  {wide_msg}");
    let bar = ProgressBar::new(length).with_style(style.expect("the template is valid"));
    bar.with_prefix(what.to_owned()).with_finish(ProgressFinish::AndClear)
}
