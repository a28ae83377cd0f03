//! What a certificate says about its holder.

use std::time::SystemTime;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Certificate {
    /// Stays when a node's certificate is replaced.
    pub name: String,
    /// Unique to this certificate; 32 hex digits.
    pub serial: String,
    pub expires: SystemTime,
}

impl Certificate {
    /// Reads DER, and checks no signature.
    pub(crate) fn parse(der: &[u8]) -> Option<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
        Some(Self {
            name: certificate.subject().iter_common_name().next()?.as_str().ok()?.to_owned(),
            serial: hex::encode(certificate.raw_serial()),
            expires: certificate.validity().not_after.to_datetime().into(),
        })
    }
}
