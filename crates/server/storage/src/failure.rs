//! Storage errors. Each of them stops the node.

use std::{
    fmt,
    io::{self, ErrorKind},
    path::Path,
};

use thiserror::Error;
use tollgate_multiraft::disk::Corrupt;

pub(crate) type Result<T> = std::result::Result<T, Failure>;

#[derive(Debug, Clone, PartialEq, Eq, Error)]
#[error("{kind}: {message}")]
pub struct Failure {
    pub kind: FailureKind,
    pub message: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FailureKind {
    /// The data is intact. Free some space and start again.
    Full,
    /// A read, write or sync failed.
    Io,
    /// The data is damaged. If a running node finds this, its next start drops the replicas that are hit. If a start
    /// fails with this, only [`crate::set_aside`] helps.
    Corrupt,
    /// The data is intact, but another version of Tollgate wrote it.
    Version,
    /// Another process has the directory open.
    InUse,
}

impl Failure {
    pub(crate) fn new(kind: FailureKind, message: impl fmt::Display) -> Self {
        Self { kind, message: message.to_string() }
    }

    pub(crate) fn corrupt(message: impl fmt::Display) -> Self {
        Self::new(FailureKind::Corrupt, message)
    }
}

/// Passes any other failure on, and keeps damage for the caller to deal with.
pub(crate) fn unless_damaged<T>(result: Result<T>) -> Result<Result<T>> {
    match result {
        Err(failure) if failure.kind != FailureKind::Corrupt => Err(failure),
        result => Ok(result),
    }
}

/// Converts an error into a [`Failure`] whose message names the file.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T, E: Into<Failure>> At<T> for std::result::Result<T, E> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|error| {
            let Failure { kind, message } = error.into();
            Failure::new(kind, format!("{}: {message}", path.display()))
        })
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        let kind = match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => FailureKind::Full,
            // One of our files is missing, truncated or cannot be parsed.
            ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData => FailureKind::Corrupt,
            _ => FailureKind::Io,
        };
        Self::new(kind, error)
    }
}

impl From<Corrupt> for Failure {
    fn from(corrupt: Corrupt) -> Self {
        Self::corrupt(corrupt.0)
    }
}

impl fmt::Display for FailureKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Full => "the disk is full",
            Self::Io => "the disk failed",
            Self::Corrupt => "stored data is damaged",
            Self::Version => "stored data has another format",
            Self::InUse => "another process is using the data directory",
        })
    }
}
