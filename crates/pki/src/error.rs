//! What can go wrong. No message quotes a key.

use std::{io, path::PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("the {0} is not valid PEM of that kind")]
    Malformed(&'static str),
    #[error("cannot make the certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("the node's certificate, its key and the authority do not work together: {0}")]
    Unusable(#[from] rustls::Error),
}

/// Why a peer that finished the TLS handshake is not welcome.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the peer showed no node certificate")]
    Missing,
    #[error("the certificate of {0} has expired")]
    Expired(String),
    #[error("the certificate of {0} is revoked")]
    Revoked(String),
}
