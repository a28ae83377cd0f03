//! The one number that covers all that nodes and witnesses send to each other or keep on their disks, and how it is raised.
//!
//! **Nothing of a format reaches a process, or its disk, while a build that lacks the format could still run there.**
//! So a raise has two steps. First the directory *requires* the new format. Each process notes that on its disk, which shuts older
//! builds out of the disk, and stops offering the old format in handshakes. Once all have done so, the format is *in use*.
//!
//! Asking the processes first would not be enough, since one could be rolled back just after it had answered.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The newest format of this build, with which it founds a cluster. The archive and payments have versions of their own.
///
/// Once a release has this format, no type in it may change. CONTRIBUTING.md says how to begin the next.
pub const FORMAT: u16 = 28;

/// The formats that a build, or a process, can work in. Both ends count.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Formats {
    pub oldest: u16,
    pub newest: u16,
}

impl Formats {
    pub const OF_THIS_BUILD: Self = Self { oldest: FORMAT - 1, newest: FORMAT };

    pub fn contains(self, format: u16) -> bool {
        (self.oldest..=self.newest).contains(&format)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { oldest, newest } if oldest == newest => write!(f, "format {newest}"),
            Self { oldest, newest } => write!(f, "formats {oldest} to {newest}"),
        }
    }
}

/// What the directory says of the format. Neither number ever falls.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct ClusterFormat {
    /// The format of what processes send to each other, and so of log entries.
    pub in_use: u16,
    /// No build without this format may run. It is above `in_use` only during a raise.
    pub required: u16,
}

impl ClusterFormat {
    pub const fn at(format: u16) -> Self {
        Self { in_use: format, required: format }
    }

    /// Whether what `format` has added may be sent, and so logged. Once that is true, it stays so.
    pub const fn uses(self, format: u16) -> bool {
        self.in_use >= format
    }

    /// The format in which this build works on what a cluster has stored. It reads formats 25 and 26, but goes on in 27. So a
    /// process that opens such a disk must first save this there, which shuts out the builds that lack 27.
    pub fn as_opened(self) -> Self {
        if matches!(self.in_use, 25 | 26) { self.merge(Self::at(27)) } else { self }
    }

    /// Adds a step, which may be late or repeated.
    pub fn merge(self, step: Self) -> Self {
        Self { in_use: self.in_use.max(step.in_use), required: self.required.max(step.required) }
    }

    /// The step that comes next. It may be taken once every process [is ready](Self::is_ready).
    pub fn next(self) -> Self {
        match self.in_use < self.required {
            true => Self::at(self.required),
            false => Self { required: self.required + 1, ..self },
        }
    }

    /// Whether a process that offers these formats allows the [next](Self::next) step.
    pub fn is_ready(self, offered: Formats) -> bool {
        match self.in_use < self.required {
            true => offered.oldest >= self.required,
            false => offered.newest > self.required,
        }
    }

    /// Says why a build with these formats may not run in the cluster.
    pub fn check(self, build: Formats) -> Result<(), String> {
        let Self { in_use, required } = self.as_opened();
        if required > build.newest {
            Err(format!(
                "the cluster was upgraded to format {required}, and this build has only {build}. Install the newer build again"
            ))
        } else if in_use < build.oldest {
            Err(format!(
                "the cluster is still in format {in_use}, and this build has only {build}. Put the previous build back, and \
                 run `tollgate upgrade` first"
            ))
        } else {
            Ok(())
        }
    }
}
