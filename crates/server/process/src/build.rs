//! Which build this process runs. Only the program knows that, so that a new commit rebuilds no library.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU16, Ordering::SeqCst};

use tollgate_topology::Formats;

static BUILD: OnceLock<Build> = OnceLock::new();
static REQUIRED_FORMAT: AtomicU16 = AtomicU16::new(0);

#[derive(Debug, Clone, Copy)]
pub struct Build {
    pub version: &'static str,
    pub commit: &'static str,
    pub formats: Formats,
}

/// The formats that this process offers to others: its build's, from the one that its disk requires.
pub fn offered_formats() -> Formats {
    let Formats { oldest, newest } = Build::of_process().formats;
    Formats { oldest: REQUIRED_FORMAT.load(SeqCst).clamp(oldest, newest), newest }
}

/// Call it only once the disk durably shuts out every build that lacks this format.
pub fn note_required_format(format: u16) {
    REQUIRED_FORMAT.fetch_max(format, SeqCst);
}

impl Build {
    pub fn of_process() -> Self {
        BUILD.get().copied().unwrap_or(Self {
            version: "unknown",
            commit: "unknown",
            formats: Formats::OF_THIS_BUILD,
        })
    }

    /// The program calls it first.
    pub fn declare(self) {
        BUILD.set(self).expect("a process runs one build");
    }

    /// The labels of the metric `build_info`.
    pub fn labels(self) -> [(&'static str, String); 3] {
        let format = self.formats.newest.to_string();
        [("version", self.version.into()), ("commit", self.commit.into()), ("format", format)]
    }
}

impl std::fmt::Display for Build {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}+{}", self.version, self.commit)
    }
}
