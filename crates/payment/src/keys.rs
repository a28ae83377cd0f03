//! Signing keys, and the exact message that they sign.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::DecodeExt;
use commonware_cryptography_curve25519::signing::SigningKey;
use serde::{Deserialize, Serialize};

use crate::{LedgerId, PublicKey};

const DOMAIN: &[u8; 19] = b"tollgate/payment/v1";
const NAMESPACE_BYTES: usize = DOMAIN.len() + size_of::<LedgerId>();

pub type Signature = [u8; 64];

/// What one must know of a ledger to sign for it or to check signatures. It never changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    pub id: LedgerId,
    /// Signs every mint and redemption.
    pub issuer: PublicKey,
}

impl LedgerId {
    pub(crate) fn namespace(&self) -> [u8; NAMESPACE_BYTES] {
        let mut namespace = [0; NAMESPACE_BYTES];
        namespace[..DOMAIN.len()].copy_from_slice(DOMAIN);
        namespace[DOMAIN.len()..].copy_from_slice(&self.0);
        namespace
    }

    /// The bytes that plain Ed25519 signs: the length of domain and ledger ID, those two, and the digest.
    pub fn signed_message(&self, digest: &[u8; 32]) -> Vec<u8> {
        [&[NAMESPACE_BYTES as u8][..], &self.namespace(), digest].concat()
    }
}

/// An Ed25519 signing key. It never prints its secret.
#[derive(Clone)]
pub struct SecretKey {
    key: SigningKey,
    public: PublicKey,
}

impl SecretKey {
    /// From the 32 secret bytes of RFC 8032.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let key = SigningKey::decode(bytes::Bytes::copy_from_slice(seed)).expect("any 32 bytes are a seed");
        let public = PublicKey(key.verifying_key().as_ref().try_into().expect("a key has 32 bytes"));
        Self { key, public }
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    pub fn sign(&self, ledger: &LedgerId, digest: &[u8; 32]) -> Signature {
        self.key.sign(&ledger.namespace(), digest).as_ref().try_into().expect("a signature has 64 bytes")
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(of {})", self.public)
    }
}
