//! What a stranger can show in a handshake, to make the search for a path to the authority as long as possible.

use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

/// So many name each other as their issuer, and can be put in order in millions of ways.
const LINKED: usize = 12;
/// The others fill most of the 64 KiB that a message of TLS may have, and are read again at each step.
const CHAIN_BYTES: usize = 60_000;

pub fn forged_chain() -> Arc<SingleCertAndKey> {
    let new_key = || KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let named = |name: &str, is_ca| {
        let mut params = CertificateParams::default();
        (params.distinguished_name, params.is_ca) = (DistinguishedName::new(), is_ca);
        params.distinguished_name.push(DnType::CommonName, name);
        params
    };
    let authority = |name| named(name, IsCa::Ca(BasicConstraints::Unconstrained));
    let (key, issuer) = (new_key(), Issuer::new(authority("a"), new_key()));
    let mut chain: Vec<CertificateDer> =
        vec![named("me", IsCa::NoCa).signed_by(&key, &issuer).unwrap().into()];
    while chain.iter().map(|it| it.len() + 5).sum::<usize>() < CHAIN_BYTES {
        let name = if chain.len() <= LINKED { "a" } else { "b" };
        chain.push(authority(name).self_signed(&new_key()).unwrap().into());
    }
    let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
    Arc::new(CertifiedKey::from_der(chain, key, &tollgate_pki::provider()).unwrap().into())
}
