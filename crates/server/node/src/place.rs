//! Where a data directory is: on which machine, and at which path.
//!
//! A process locks its data directory, so two can run as one node only if the directory has been copied. A directory
//! therefore records the place at which it was first opened, and a copy that is opened elsewhere joins as a new node.
//!
//! This does not catch a clone that keeps its machine's ID, or a copy of a founder's folder that had never been opened.
//! The replicas' own ordering of starts (`multiraft::starts`) still has to deal with those.

use std::io::ErrorKind;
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
        let machine = machine_name(&MACHINE_NAMES.map(Path::new))?;
        Ok(Self { machine, path: dir.canonicalize()?.display().to_string() })
    }
}

/// A read that fails must not pass for a file that is missing, or the node would take its own data for a copy.
fn machine_name(files: &[&Path]) -> io::Result<String> {
    for file in files {
        match fs::read_to_string(file) {
            Ok(name) if !name.trim().is_empty() => return Ok(name.trim().to_owned()),
            // A node that may not read the file never could.
            Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
                return Err(io::Error::other(format!("{}: {error}", file.display())));
            }
            _ => {}
        }
    }
    Ok(String::new())
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} on machine {}", self.path, self.machine)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_read_does_not_change_the_name_of_the_machine() {
        let (missing, unreadable, name) = ("/no/such/file", "/", MACHINE_NAMES[1]);
        assert!(machine_name(&[missing, name].map(Path::new)).is_ok());
        assert!(machine_name(&[unreadable, name].map(Path::new)).is_err());
    }
}
