//! Certificates: who may reach the peer port, and how a client knows that it has reached a node.
//!
//! A cluster has one [`Authority`], which stays with the operator and signs [last resorts](Challenge) and
//! [`Credentials`], each for one [`Role`]. Clients and admins use tokens instead, so nothing of theirs can open the peer port.
//! The public API has a key of its own, which cannot open it either.
//! A running node holds an [`Identity`]: TLS configurations whose certificate can be replaced, and a
//! list of revoked certificates that can change, without closing a listener. It also knows which
//! certificate name each node ID belongs to.

mod authority;
mod bundle;
mod certificate;
mod credentials;
mod error;
mod files;
mod identity;
mod leaf_only;
mod pass;
mod proof;
mod renewable;
mod replacement;
mod role;

use std::sync::Arc;

pub use authority::Authority;
pub use bundle::trusted_in;
pub use certificate::Certificate;
pub use credentials::Credentials;
pub use error::{Error, PeerRejection};
pub use files::{
    API_FILE, API_KEY_FILE, AUTHORITY_FILE, AUTHORITY_KEY_FILE, NODE_FILE, NODE_KEY_FILE, write_private,
};
pub use identity::Identity;
pub use proof::Challenge;
pub use renewable::RenewableCertificate;
pub use replacement::{Replacement, Stage};
pub use role::{ANY_NODE, Role};
use rustls::crypto::{CryptoProvider, ring};

/// The cryptography behind every TLS connection. Its first choice of key exchange would be P-384, which takes most of a handshake.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with only a C compiler")]
pub fn provider() -> Arc<CryptoProvider> {
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1, ring::kx_group::SECP384R1];
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}
