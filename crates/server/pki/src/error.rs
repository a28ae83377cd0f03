//! What can go wrong. No message quotes a key.

use std::{io, path::PathBuf};

use tollgate_topology::NodeId;

use crate::Role;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("cannot read the {0}: not valid PEM of that kind")]
    Malformed(&'static str),
    #[error("ca.key is the key of no authority in ca.pem")]
    UntrustedKey,
    #[error("cannot make the certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("the node's certificate, its key and the authority do not work together: {0}")]
    Unusable(#[from] rustls::Error),
    #[error("the {0} do not belong together: {1}")]
    Mismatch(&'static str, rustls::Error),
    #[error("this node is {old}, and the new certificate is that of {new}")]
    Renamed { old: String, new: String },
    #[error("the certificate has the role {shown:?}, where {needed:?} is needed")]
    WrongRole { shown: Role, needed: Role },
}

/// Why a peer that finished the TLS handshake is refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PeerRejection {
    #[error("the peer showed no node certificate")]
    Missing,
    #[error("the certificate of {0} has expired")]
    Expired(String),
    #[error("the certificate of {0} is revoked")]
    Revoked(String),
    #[error("the certificate of {0} is from an authority that has been dropped")]
    Distrusted(String),
    #[error("{node} is {name}, and the certificate is that of {shown}")]
    Impostor { node: NodeId, name: String, shown: String },
}
