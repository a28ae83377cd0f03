//! PEM files in a folder.

use std::{fs, path::Path};

use tollgate_durable::Readers;

use crate::Error;

/// The authority's certificate, which nodes and clients trust.
pub const AUTHORITY_FILE: &str = "ca.pem";
pub const AUTHORITY_KEY_FILE: &str = "ca.key";
/// The certificate that a node shows to other nodes.
pub const NODE_FILE: &str = "node.pem";
pub const NODE_KEY_FILE: &str = "node.key";
/// The certificate that a node shows to clients.
pub const API_FILE: &str = "api.pem";
pub const API_KEY_FILE: &str = "api.key";

/// Replaces a file atomically. The new file is readable only by its owner from the moment that it is created.
pub fn write_private(path: &Path, text: &str) -> Result<(), Error> {
    write(path, text, Readers::Owner)
}

pub(crate) fn write_public(path: &Path, text: &str) -> Result<(), Error> {
    write(path, text, Readers::Anyone)
}

pub(crate) fn read(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).map_err(|cause| Error::File { path: path.into(), cause })
}

fn write(path: &Path, text: &str, readers: Readers) -> Result<(), Error> {
    tollgate_durable::write(path, readers, text).map_err(|cause| Error::File { path: path.into(), cause })
}
