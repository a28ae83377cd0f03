//! What a certificate says about its holder.

use std::{path::Path, time::SystemTime};

use rustls::pki_types::{CertificateDer, pem::PemObject};
use x509_parser::extensions::GeneralName;

use crate::{Error, NODE_FILE, Role, files};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Certificate {
    /// The node's name, which stays the same when its certificate is replaced.
    pub name: String,
    /// Unique to this certificate; 32 hex digits.
    pub serial: String,
    pub expires: SystemTime,
    pub role: Role,
    /// The name of the authority that signed it. A handshake proves that, since it picks the key to verify with by this name.
    pub authority: String,
}

impl Certificate {
    /// The node's certificate in a node's folder, whatever the state of the other files there.
    pub fn load(folder: &Path) -> Result<Self, Error> {
        Self::from_pem(&files::read(&folder.join(NODE_FILE))?)
    }

    pub fn check_role(&self, needed: Role) -> Result<(), Error> {
        if self.role == needed { Ok(()) } else { Err(Error::WrongRole { shown: self.role, needed }) }
    }

    pub(crate) fn from_pem(pem: &str) -> Result<Self, Error> {
        let der = CertificateDer::from_pem_slice(pem.as_bytes()).ok();
        der.and_then(|der| Self::parse(&der)).ok_or(Error::Malformed("node's certificate"))
    }

    /// Reads DER, and checks no signature.
    pub(crate) fn parse(der: &[u8]) -> Option<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
        let hosts = certificate.subject_alternative_name().ok()?;
        let role = hosts.iter().flat_map(|it| &it.value.general_names).find_map(|host| match host {
            GeneralName::DNSName(host) => Role::of_host(host),
            _ => None,
        });
        Some(Self {
            role: role.unwrap_or(Role::Node),
            name: certificate.subject().iter_common_name().next()?.as_str().ok()?.to_owned(),
            authority: certificate.issuer().to_string(),
            serial: hex::encode(certificate.raw_serial()),
            expires: certificate.validity().not_after.to_datetime().into(),
        })
    }
}

/// Reads the expiry of any certificate, including one from another authority, which may have no name.
pub(crate) fn expiry(der: &[u8]) -> Option<SystemTime> {
    Some(x509_parser::parse_x509_certificate(der).ok()?.1.validity().not_after.to_datetime().into())
}

/// The name of the authority that signed any certificate.
pub(crate) fn signer(der: &[u8]) -> Option<String> {
    Some(x509_parser::parse_x509_certificate(der).ok()?.1.issuer().to_string())
}
