//! What the authority gives a node.

use std::{fmt, path::Path};

use rustls::{
    RootCertStore,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::CertifiedKey,
};

use crate::{AUTHORITY_FILE, Certificate, Error, NODE_FILE, NODE_KEY_FILE, files, provider};

/// A node's key and certificate, and the authorities that it trusts: one, or two while the first is
/// being replaced.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    pub(crate) authority_pem: String,
    pub(crate) certificate_pem: String,
    pub(crate) key_pem: String,
}

impl Credentials {
    pub fn load(folder: &Path) -> Result<Self, Error> {
        Ok(Self {
            authority_pem: files::read(&folder.join(AUTHORITY_FILE))?,
            certificate_pem: files::read(&folder.join(NODE_FILE))?,
            key_pem: files::read(&folder.join(NODE_KEY_FILE))?,
        })
    }

    pub fn save(&self, folder: &Path) -> Result<(), Error> {
        files::write_public(&folder.join(AUTHORITY_FILE), &self.authority_pem)?;
        files::write_private(&folder.join(NODE_KEY_FILE), &self.key_pem)?;
        files::write_public(&folder.join(NODE_FILE), &self.certificate_pem)
    }

    pub fn authority_pem(&self) -> &str {
        &self.authority_pem
    }

    pub fn certificate(&self) -> Result<Certificate, Error> {
        Certificate::parse(&self.der()?).ok_or(Error::Malformed("node's certificate"))
    }

    pub(crate) fn der(&self) -> Result<CertificateDer<'static>, Error> {
        CertificateDer::from_pem_slice(self.certificate_pem.as_bytes())
            .map_err(|_| Error::Malformed("node's certificate"))
    }

    /// Fails if the key is not the certificate's.
    pub(crate) fn certified_key(&self) -> Result<CertifiedKey, Error> {
        let key = PrivateKeyDer::from_pem_slice(self.key_pem.as_bytes())
            .map_err(|_| Error::Malformed("node's key"))?;
        Ok(CertifiedKey::from_der(vec![self.der()?], key, &provider())?)
    }

    pub(crate) fn roots(&self) -> Result<RootCertStore, Error> {
        let mut roots = RootCertStore::empty();
        for der in CertificateDer::pem_slice_iter(self.authority_pem.as_bytes()) {
            roots.add(der.map_err(|_| Error::Malformed("authority's certificate"))?)?;
        }
        Ok(roots)
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").field("certificate", &self.certificate().ok()).finish_non_exhaustive()
    }
}
