//! The secret by which the peer port tells a node's handshake from a stranger's, before it spends anything on either.
//!
//! All nodes of one authority have the same pass, after the key in `node.key`. A dialler shows it in its ClientHello, as
//! the name of an application protocol. It proves nothing, since it is not encrypted there: a connection with the pass only
//! goes ahead of those without, and must still prove a certificate.

use rcgen::KeyPair;
use sha2::{Digest, Sha256};

const BEGIN: &str = "-----BEGIN TOLLGATE PASS-----";
const END: &str = "-----END TOLLGATE PASS-----";
/// In hex digits.
const LENGTH: usize = 32;

/// A section of PEM, which readers of the key skip.
pub(crate) fn section(authority_key: &KeyPair) -> String {
    let hash =
        Sha256::new_with_prefix("tollgate peer port pass").chain_update(authority_key.serialized_der());
    format!("{BEGIN}\n{}\n{END}\n", &hex::encode(hash.finalize())[..LENGTH])
}

pub(crate) fn read(key_pem: &str) -> Option<Vec<u8>> {
    let pass = key_pem.split_once(BEGIN)?.1.split_once(END)?.0.trim();
    (pass.len() == LENGTH).then(|| pass.into())
}
