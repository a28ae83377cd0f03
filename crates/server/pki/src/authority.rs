//! The cluster's certificate authority.

use std::{
    path::Path,
    time::{Duration, SystemTime},
};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SerialNumber, SigningKey,
};

use crate::{
    AUTHORITY_FILE, AUTHORITY_KEY_FILE, Credentials, Error, Identity, Role, bundle, credentials::Pair, files,
    pass, proof,
};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const NAME_PREFIX: &str = "Tollgate cluster ";
const AUTHORITY_DAYS: u32 = 20 * 365;

/// Whoever holds this can add a node to the cluster. No node needs it.
pub struct Authority {
    /// Its own certificate, and that of any other authority that the cluster trusts.
    certificate_pem: String,
    name: String,
    issuer: Issuer<'static, KeyPair>,
    /// The names that its [operators](Self::operator) refuse.
    revoked: Vec<String>,
}

impl Authority {
    pub fn generate() -> Result<Self, Error> {
        // Each cluster's authority has its own name, so that a certificate from another cluster is reported as having
        // an unknown issuer.
        let name = format!("{NAME_PREFIX}{:08x}", rand::random::<u32>());
        let mut params = params(&name, Vec::new(), SystemTime::now() + DAY * AUTHORITY_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = new_key()?;
        Self::from_pem(params.self_signed(&key)?.pem(), &key.serialize_pem())
    }

    pub fn load(folder: &Path) -> Result<Self, Error> {
        Self::from_pem(
            files::read(&folder.join(AUTHORITY_FILE))?,
            &files::read(&folder.join(AUTHORITY_KEY_FILE))?,
        )
    }

    pub(crate) fn from_pem(certificate_pem: String, key_pem: &str) -> Result<Self, Error> {
        let key = KeyPair::from_pem(key_pem).map_err(|_| Error::Malformed("authority's key"))?;
        let own = bundle::roots(&certificate_pem).find(|root| root.public_key == key.public_key_raw());
        let bundle::Root { pem, name, .. } = own.ok_or(Error::UntrustedKey)?;
        let issuer =
            Issuer::from_ca_cert_pem(pem, key).map_err(|_| Error::Malformed("authority's certificate"))?;
        Ok(Self { certificate_pem, name, issuer, revoked: Vec::new() })
    }

    /// As in [`Certificate::authority`](crate::Certificate::authority).
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Whether this is the name of some cluster's authority. The public API may have a certificate from another kind.
    pub fn is_of_a_cluster(name: &str) -> bool {
        name.strip_prefix("CN=").is_some_and(|it| it.starts_with(NAME_PREFIX))
    }

    pub(crate) fn key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    pub fn save(&self, folder: &Path) -> Result<(), Error> {
        files::write_private(&folder.join(AUTHORITY_KEY_FILE), &self.key_pem())?;
        files::write_public(&folder.join(AUTHORITY_FILE), &self.certificate_pem)
    }

    /// What a client of the public API must trust.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Makes the keys and certificates of the node called `name`, by which it can later be revoked.
    /// `hosts` are the host names and IP addresses at which clients reach its public API.
    pub fn issue(&self, name: &str, hosts: &[String], expires: SystemTime) -> Result<Credentials, Error> {
        self.issue_as(Role::Node, name, hosts, expires)
    }

    /// The same for a witness, whose `hosts` serve its metrics and probes. No node takes these keys for a node's.
    pub fn issue_witness(
        &self,
        name: &str,
        hosts: &[String],
        expires: SystemTime,
    ) -> Result<Credentials, Error> {
        self.issue_as(Role::Witness, name, hosts, expires)
    }

    /// An identity with which a command calls witnesses. It lasts a day, and is never saved.
    pub fn operator(&self) -> Result<Identity, Error> {
        let identity =
            Identity::new(&self.issue_as(Role::Operator, "operator", &[], SystemTime::now() + DAY)?)?;
        identity.revoke(self.revoked.clone());
        Ok(identity)
    }

    /// Has every later [operator](Self::operator) refuse the certificates with these names.
    pub fn refuse(&mut self, names: impl IntoIterator<Item = String>) {
        self.revoked.extend(names);
    }

    /// Signs a statement for the node that has set this [challenge](crate::Challenge).
    pub fn prove(&self, challenge: &str, statement: &str) -> Result<String, Error> {
        Ok(hex::encode(self.issuer.key().sign(&proof::message(challenge, statement))?))
    }

    fn issue_as(
        &self,
        role: Role,
        name: &str,
        hosts: &[String],
        expires: SystemTime,
    ) -> Result<Credentials, Error> {
        // Without `ClientAuth` the API's key cannot dial a peer, and without a role's name it cannot answer one.
        let hosts = hosts.iter().filter(|host| Role::of_host(host).is_none()).cloned().collect();
        let mut node = self.sign(params(name, vec![role.host().into()], expires)?, role.key_uses())?;
        node.key_pem += &pass::section(self.issuer.key());
        Ok(Credentials {
            authority_pem: self.certificate_pem.clone(),
            node,
            api: self.sign(params(name, hosts, expires)?, vec![ExtendedKeyUsagePurpose::ServerAuth])?,
        })
    }

    fn sign(&self, mut params: CertificateParams, uses: Vec<ExtendedKeyUsagePurpose>) -> Result<Pair, Error> {
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = uses;
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        Ok(Pair { chain_pem: params.signed_by(&key, &self.issuer)?.pem(), key_pem: key.serialize_pem() })
    }
}

fn params(name: &str, hosts: Vec<String>, expires: SystemTime) -> Result<CertificateParams, Error> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    // These two top bits keep the number positive and its printed length fixed.
    let serial = rand::random::<u128>() >> 2 | 1 << 126;
    params.serial_number = Some(SerialNumber::from_slice(&serial.to_be_bytes()));
    // A machine whose clock is behind must not refuse a new certificate.
    params.not_before = (SystemTime::now() - DAY).into();
    params.not_after = expires.into();
    Ok(params)
}

/// Avoids rcgen's default, P-384, which makes a handshake many times slower, and Ed25519, which browsers
/// refuse.
fn new_key() -> Result<KeyPair, Error> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}
