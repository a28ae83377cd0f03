//! Which build this process runs. Only the program knows that, so that a new commit rebuilds no library.

use std::sync::OnceLock;

static BUILD: OnceLock<Build> = OnceLock::new();

#[derive(Debug, Clone, Copy)]
pub struct Build {
    pub version: &'static str,
    pub commit: &'static str,
}

impl Build {
    pub fn of_process() -> Self {
        BUILD.get().copied().unwrap_or(Self { version: "unknown", commit: "unknown" })
    }

    /// The program calls it first.
    pub fn declare(self) {
        BUILD.set(self).expect("a process runs one build");
    }

    /// The labels of the metric `build_info`.
    pub fn labels(self) -> [(&'static str, String); 3] {
        let format = tollgate_topology::FORMAT.to_string();
        [("version", self.version.into()), ("commit", self.commit.into()), ("format", format)]
    }
}

impl std::fmt::Display for Build {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}+{}", self.version, self.commit)
    }
}
