//! Progress and figures, for people.

use std::io::{IsTerminal, stderr};

use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};

use crate::NEVER_MS;

/// A bar on stderr that goes away when it is dropped. In a log, it is one line that says what began.
pub(crate) fn bar(what: &str, length: u64) -> ProgressBar {
    if !stderr().is_terminal() {
        eprintln!("{what}");
    }
    let style = ProgressStyle::with_template("{prefix} {bar:24} {percent:>3}%, {eta} left  {wide_msg}");
    let bar = ProgressBar::new(length).with_style(style.expect("the template is valid"));
    bar.with_prefix(what.to_owned()).with_finish(ProgressFinish::AndClear)
}

/// Rounded, with commas.
pub(crate) fn whole(number: f64) -> HumanCount {
    HumanCount(number.round() as u64)
}

pub(crate) fn millis(ms: f64) -> String {
    if ms >= NEVER_MS { "never".into() } else { format!("{ms:.1} ms") }
}
