//! Replacing the cluster's authority, as far as files go.
//!
//! **Every process trusts the new authority before any shows its certificates, and all show those before any drops the old one.**
//! The caller checks that between the [stages](Stage). Each begins with one atomic write in the admin's folder, from which the
//! processes' folders follow. So any call may be cut short and repeated.

use std::path::{Path, PathBuf};
use std::{fs, io};

use rustls::pki_types::{CertificateDer, pem::PemObject};

use crate::{
    API_FILE, API_KEY_FILE, AUTHORITY_FILE, AUTHORITY_KEY_FILE, Authority, Credentials, Error, Identity,
    NODE_FILE, NODE_KEY_FILE, bundle, certificate, files,
};

/// In the admin's folder, for as long as a replacement lasts: the new authority's certificate, and then its key.
const NEXT_FILE: &str = "ca.next";
const KEY_BEGINS: &str = "-----BEGIN PRIVATE KEY-----";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// `ca.pem` has both authorities, and `ca.key` is the old one's.
    Added,
    /// `ca.key` is the new one's.
    Switched,
    /// `ca.pem` has only the new one.
    Dropped,
}

pub struct Replacement {
    admin: PathBuf,
    next: Authority,
}

impl Replacement {
    /// The one that is under way in this folder.
    pub fn open(admin: &Path) -> Result<Option<Self>, Error> {
        let text = match files::read(&admin.join(NEXT_FILE)) {
            Err(Error::File { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let (certificate, key) =
            text.split_at(text.find(KEY_BEGINS).ok_or(Error::Malformed("new authority"))?);
        let next = Authority::from_pem(certificate.into(), key)?;
        let trusted = files::read(&admin.join(AUTHORITY_FILE))?;
        if !bundle::names(&trusted).contains(next.name()) {
            files::write_public(
                &admin.join(AUTHORITY_FILE),
                &format!("{}\n{certificate}", trusted.trim_end()),
            )?;
        }
        Ok(Some(Self { admin: admin.into(), next }))
    }

    /// Makes a new authority, unless a replacement is under way. It does not need the old one's key.
    pub fn begin(admin: &Path) -> Result<Self, Error> {
        loop {
            if let Some(replacement) = Self::open(admin)? {
                return Ok(replacement);
            }
            let next = Authority::generate()?;
            files::write_private(
                &admin.join(NEXT_FILE),
                &(next.certificate_pem().to_owned() + &next.key_pem()),
            )?;
        }
    }

    pub fn new_name(&self) -> &str {
        self.next.name()
    }

    pub fn stage(&self) -> Result<Stage, Error> {
        Ok(if !Authority::load(&self.admin).is_ok_and(|it| it.name() == self.new_name()) {
            Stage::Added
        } else if bundle::trusted_in(&self.admin)?.len() > 1 {
            Stage::Switched
        } else {
            Stage::Dropped
        })
    }

    /// Overwrites the old key.
    pub fn switch(&self) -> Result<(), Error> {
        files::write_private(&self.admin.join(AUTHORITY_KEY_FILE), &self.next.key_pem())
    }

    pub fn drop_old(&self) -> Result<(), Error> {
        files::write_public(&self.admin.join(AUTHORITY_FILE), self.next.certificate_pem())
    }

    pub fn end(self) -> Result<(), Error> {
        let path = self.admin.join(NEXT_FILE);
        let removed = fs::remove_file(&path).and_then(|()| tollgate_durable::sync_name(&path));
        removed.map_err(|cause| Error::File { path, cause })
    }

    /// Brings a process's folder to the present stage. `issue` makes its new credentials. An API's certificate that no cluster has
    /// signed is kept.
    pub fn update<E: From<Error>>(
        &self,
        folder: &Path,
        issue: impl FnOnce(&Authority) -> Result<Credentials, E>,
    ) -> Result<(), E> {
        files::write_public(&folder.join(AUTHORITY_FILE), &files::read(&self.admin.join(AUTHORITY_FILE))?)?;
        let is_old = |signer: &String| Authority::is_of_a_cluster(signer) && signer != self.new_name();
        let is_up_to_date =
            |it: Identity| it.certificate().authority == self.new_name() && !it.signers().iter().any(is_old);
        if self.stage()? == Stage::Added
            || Credentials::load(folder).and_then(|it| Identity::new(&it)).is_ok_and(is_up_to_date)
        {
            return Ok(());
        }
        let Credentials { node, api, .. } = issue(&self.next)?;
        node.save(&folder.join(NODE_FILE), &folder.join(NODE_KEY_FILE))?;
        let api_signer = CertificateDer::from_pem_file(folder.join(API_FILE))
            .ok()
            .and_then(|der| certificate::signer(&der));
        if api_signer.is_none_or(|it| Authority::is_of_a_cluster(&it)) {
            api.save(&folder.join(API_FILE), &folder.join(API_KEY_FILE))?;
        }
        Ok(())
    }
}
