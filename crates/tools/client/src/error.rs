//! What can go wrong, at each layer.

use std::{io, path::PathBuf};

use thiserror::Error;
use tollgate_payment::{RejectReason, Rejection, Retry};
use tollgate_proto::BadMessage;
use tonic::{Code, Status};

#[derive(Debug, Error)]
pub enum ConfigError {
    #[error("no endpoint was given")]
    NoEndpoints,
    #[error("{0:?} is not an endpoint: expected http://host:port or https://host:port")]
    Url(String),
    #[error("a token holds only visible ASCII characters")]
    Token,
    #[error("cannot read {}", .0.display())]
    Read(PathBuf, #[source] io::Error),
    #[error("{} holds no PEM certificate", .0.display())]
    NoCertificate(PathBuf),
}

/// The end of a connection or stream. The outcome of any submission still unanswered is open.
#[derive(Debug, Clone, PartialEq, Eq, Error)]
pub enum ConnectionError {
    /// Trying again will not help.
    #[error("access denied: {0}")]
    Denied(String),
    #[error("{0}")]
    Broken(String),
}

impl ConnectionError {
    /// The outermost transport error says little, so this reports the innermost cause.
    pub(crate) fn root_cause(error: &dyn std::error::Error) -> Self {
        error.source().map_or_else(|| Self::Broken(error.to_string()), Self::root_cause)
    }

    pub(crate) fn closed() -> Self {
        Self::Broken("the stream is closed".into())
    }

    pub(crate) fn silent() -> Self {
        Self::Broken("no answer in time".into())
    }
}

impl From<Status> for ConnectionError {
    fn from(status: Status) -> Self {
        match (status.code(), std::error::Error::source(&status)) {
            (Code::Unauthenticated | Code::PermissionDenied, _) => Self::Denied(status.message().into()),
            (_, Some(source)) => Self::root_cause(source),
            (_, None) => Self::Broken(status.message().into()),
        }
    }
}

impl From<BadMessage> for ConnectionError {
    fn from(bad: BadMessage) -> Self {
        Self::Broken(bad.to_string())
    }
}

/// Why one try failed.
#[derive(Debug, Clone, Error)]
pub enum TryError {
    #[error("{}", .0.reason)]
    Retry(Retry),
    #[error(transparent)]
    Connection(#[from] ConnectionError),
}

/// Why a [`Client`](crate::Client)'s call failed. Only `Rejected` says that a payment did not happen.
#[derive(Debug, Clone, PartialEq, Eq, Error)]
pub enum Error {
    #[error("rejected: {0}")]
    Rejected(Rejection),
    /// The deadline passed. The payment may have been accepted, or may yet be: send the same bytes again.
    /// Signing it again, with another expiry, could pay twice.
    #[error("the payment is in doubt: {0}")]
    InDoubt(String),
    /// The deadline passed on a look-up.
    #[error("the cluster is unavailable: {0}")]
    Unavailable(String),
    /// The credential was refused. An earlier try may have got through, so a payment is in doubt.
    #[error("access denied: {0}")]
    Denied(String),
}

impl Error {
    /// Whether the payment expired without being accepted, so that it is safe to sign it again with a later expiry.
    pub fn is_expired(&self) -> bool {
        matches!(self, Self::Rejected(Rejection { reason: RejectReason::Expired, .. }))
    }

    /// Whether the payment is absent for good, but may have been accepted before a restore. It is safe to sign it
    /// again, and its payee may already have delivered.
    pub fn is_maybe_lost(&self) -> bool {
        matches!(self, Self::Rejected(Rejection { reason: RejectReason::MaybeLost, .. }))
    }
}
