//! Signing keys, and the exact message that they sign.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::DecodeExt;
use commonware_cryptography_curve25519::signing::SigningKey;
use hex_literal::hex;
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::{LedgerId, PublicKey};

const DOMAIN: &[u8; 19] = b"tollgate/payment/v1";
const NAMESPACE_BYTES: usize = DOMAIN.len() + size_of::<LedgerId>();
const INVOICE_DOMAIN: &[u8] = b"tollgate/invoice/v1";

/// Every way to write the y coordinate of a point of small order. The top bit, the sign of x, is left out.
const WEAK_KEYS: [[u8; 32]; 7] = [
    hex!("0000000000000000000000000000000000000000000000000000000000000000"), // 0: order 4
    hex!("0100000000000000000000000000000000000000000000000000000000000000"), // 1: order 1
    hex!("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"), // order 8
    hex!("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"), // order 8
    hex!("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"), // p - 1: order 2
    hex!("edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"), // p, which is 0 again
    hex!("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"), // p + 1, which is 1 again
];

pub type Signature = [u8; 64];

/// What one must know of a ledger to sign for it or to check signatures. It never changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    pub id: LedgerId,
    /// The founding issuer. It signs every mint and redemption, until a [`Rotation`](crate::Rotation) replaces it.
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

impl PublicKey {
    /// Whether it is a point of small order, for which anybody can make a signature that ZIP-215 accepts.
    #[inline]
    pub fn is_weak(&self) -> bool {
        let mut y = self.0;
        y[31] &= 0x7f;
        WEAK_KEYS.contains(&y)
    }
}

/// An Ed25519 signing key. It never prints its secret.
#[derive(Clone)]
pub struct SecretKey {
    seed: [u8; 32],
    key: SigningKey,
    public: PublicKey,
}

impl SecretKey {
    /// From the 32 secret bytes of RFC 8032.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let key = SigningKey::decode(bytes::Bytes::copy_from_slice(seed)).expect("any 32 bytes are a seed");
        let public = PublicKey(key.verifying_key().as_ref().try_into().expect("a key has 32 bytes"));
        Self { seed: *seed, key, public }
    }

    /// Derives a key for one invoice, which nobody else can link to this key.
    ///
    /// **The name is part of the secret:** if it is lost, so are the coins of the derived key. A token or a filter for
    /// this key does not cover them either. A [`PaymentRequest`](crate::PaymentRequest) has neither drawback.
    pub fn for_invoice(&self, invoice: &str) -> Self {
        let hmac = Hmac::<Sha256>::new_from_slice(&self.seed).expect("HMAC takes a key of any length");
        Self::from_seed(
            &hmac.chain_update(INVOICE_DOMAIN).chain_update(invoice).finalize().into_bytes().into(),
        )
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
