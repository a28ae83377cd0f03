//! Where a data directory is: on which machine, and at which path.
//!
//! A process locks its data directory, so two can run as one node only if the directory has been copied. A directory
//! therefore records the place at which it was first opened, and a copy that is opened elsewhere joins as a new node.
//!
//! This does not catch a clone that keeps its machine's ID, or a copy of a founder's folder that had never been opened.
//! The replicas' own ordering of starts (`multiraft::starts`) still has to deal with those.

use std::path::Path;
use std::{fmt, fs, io};

use borsh::{BorshDeserialize, BorshSerialize};

/// The first of these that is not empty names the machine. A container often has only the second.
const MACHINE_NAMES: [&str; 2] = ["/etc/machine-id", "/proc/sys/kernel/hostname"];

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    machine: String,
    path: String,
}

impl Place {
    pub fn of(dir: &Path) -> io::Result<Self> {
        let mut names = MACHINE_NAMES.into_iter().flat_map(fs::read_to_string);
        let machine = names.find(|name| !name.trim().is_empty()).unwrap_or_default().trim().to_owned();
        Ok(Self { machine, path: dir.canonicalize()?.display().to_string() })
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} on machine {}", self.path, self.machine)
    }
}
