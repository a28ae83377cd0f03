//! What the authority gives a node.

use std::{fmt, path::Path};

use rustls::{
    RootCertStore,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::CertifiedKey,
};

use crate::{
    API_FILE, API_KEY_FILE, AUTHORITY_FILE, Certificate, Error, NODE_FILE, NODE_KEY_FILE, files, provider,
};

/// A node's keys and certificates, and the authorities that it trusts: one, or two while the first is
/// being replaced.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    pub(crate) authority_pem: String,
    pub(crate) node: Pair,
    pub(crate) api: Pair,
}

/// A key, and its certificate followed by those of any intermediate authorities.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Pair {
    pub chain_pem: String,
    pub key_pem: String,
}

impl Pair {
    pub fn load(chain: &Path, key: &Path) -> Result<Self, Error> {
        Ok(Self { chain_pem: files::read(chain)?, key_pem: files::read(key)? })
    }

    pub fn save(&self, chain: &Path, key: &Path) -> Result<(), Error> {
        files::write_private(key, &self.key_pem)?;
        files::write_public(chain, &self.chain_pem)
    }

    /// Fails if the key is not the certificate's.
    pub fn certified_key(&self, what: &'static str) -> Result<CertifiedKey, Error> {
        let chain = CertificateDer::pem_slice_iter(self.chain_pem.as_bytes()).collect();
        let (Ok(chain), Ok(key)) = (chain, PrivateKeyDer::from_pem_slice(self.key_pem.as_bytes())) else {
            return Err(Error::Malformed(what));
        };
        CertifiedKey::from_der(chain, key, &provider()).map_err(|cause| Error::Mismatch(what, cause))
    }
}

impl Credentials {
    pub fn load(folder: &Path) -> Result<Self, Error> {
        Ok(Self {
            authority_pem: files::read(&folder.join(AUTHORITY_FILE))?,
            node: Pair::load(&folder.join(NODE_FILE), &folder.join(NODE_KEY_FILE))?,
            api: Pair::load(&folder.join(API_FILE), &folder.join(API_KEY_FILE))?,
        })
    }

    pub fn save(&self, folder: &Path) -> Result<(), Error> {
        files::write_public(&folder.join(AUTHORITY_FILE), &self.authority_pem)?;
        self.node.save(&folder.join(NODE_FILE), &folder.join(NODE_KEY_FILE))?;
        self.api.save(&folder.join(API_FILE), &folder.join(API_KEY_FILE))
    }

    pub fn authority_pem(&self) -> &str {
        &self.authority_pem
    }

    /// The certificate that this node shows to other nodes.
    pub fn certificate(&self) -> Result<Certificate, Error> {
        Certificate::from_pem(&self.node.chain_pem)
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
