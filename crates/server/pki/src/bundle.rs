//! The authorities in a `ca.pem`: one, or two while the first is [being replaced](crate::Replacement).

use std::{collections::BTreeSet, path::Path};

use rustls::pki_types::{CertificateDer, pem::PemObject};

use crate::{AUTHORITY_FILE, Error, files};

const END: &str = "-----END CERTIFICATE-----";

/// An authority's certificate.
pub(crate) struct Root<'a> {
    /// With whatever text comes before it.
    pub pem: &'a str,
    pub name: String,
    pub public_key: Vec<u8>,
}

pub(crate) fn roots(bundle: &str) -> impl Iterator<Item = Root<'_>> {
    bundle.split_inclusive(END).filter_map(|pem| {
        let der = CertificateDer::from_pem_slice(pem.as_bytes()).ok()?;
        let (_, root) = x509_parser::parse_x509_certificate(&der).ok()?;
        let public_key = root.public_key().subject_public_key.data.to_vec();
        Some(Root { pem, name: root.subject().to_string(), public_key })
    })
}

pub(crate) fn names(bundle: &str) -> BTreeSet<String> {
    roots(bundle).map(|root| root.name).collect()
}

/// The names of the authorities that a folder's `ca.pem` has.
pub fn trusted_in(folder: &Path) -> Result<BTreeSet<String>, Error> {
    Ok(names(&files::read(&folder.join(AUTHORITY_FILE))?))
}
