//! A running node's side of TLS.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use rustls::{
    ClientConfig, CommonState, ServerConfig,
    client::{Resumption, WebPkiServerVerifier, danger::ServerCertVerifier},
    pki_types::UnixTime,
    server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};
use tokio::sync::watch;
use tollgate_topology::NodeId;

use crate::leaf_only::LeafOnly;
use crate::{Certificate, Credentials, Error, PeerRejection, Role, bundle, certificate, pass, provider};

/// Timers do not follow the wall clock, so a wait for a certificate's expiry reads the clock again this often.
const CLOCK_CHECK: Duration = Duration::from_secs(600);
pub(crate) const READ_CREDENTIALS_EVERY: Duration = Duration::from_secs(1);

/// Clones share the credentials, and what is known of peers.
#[derive(Clone)]
pub struct Identity {
    current: watch::Sender<Configs>,
    peers: watch::Sender<Peers>,
}

#[derive(Default)]
struct Peers {
    /// The authorities' names. A connection outlasts its handshake, so it is held against these too.
    trusted: BTreeSet<String>,
    revoked: BTreeSet<String>,
    names: BTreeMap<NodeId, String>,
}

/// The TLS configurations derived from one set of credentials.
struct Configs {
    authority_pem: String,
    certificate: Certificate,
    expires: SystemTime,
    api_key: Arc<CertifiedKey>,
    peer_server: Arc<ServerConfig>,
    peer_client: Arc<ClientConfig>,
}

impl Identity {
    /// Refuses credentials that peers would refuse.
    pub fn new(credentials: &Credentials) -> Result<Self, Error> {
        let current = watch::Sender::new(Configs::new(credentials)?);
        let peers = Peers { trusted: bundle::names(&credentials.authority_pem), ..Peers::default() };
        Ok(Self { current, peers: watch::Sender::new(peers) })
    }

    /// Shows these credentials in every later handshake, and leaves connections open while their authority is trusted.
    /// An error changes nothing, so it is safe to try files that are half replaced.
    pub fn replace(&self, credentials: &Credentials) -> Result<(), Error> {
        let (old, new) = (self.certificate(), Configs::new(credentials)?);
        if old.name != new.certificate.name {
            return Err(Error::Renamed { old: old.name, new: new.certificate.name });
        }
        new.certificate.check_role(old.role)?;
        // This comes first, so that no handshake passes with an authority that is not listed yet.
        self.peers.send_modify(|peers| peers.trusted = bundle::names(&new.authority_pem));
        self.current.send_replace(new);
        Ok(())
    }

    /// Takes up the credentials in `folder` whenever they change. It never returns.
    pub async fn follow(self, folder: PathBuf, in_use: Credentials) {
        let mut last_read = Ok(in_use);
        loop {
            tokio::time::sleep(READ_CREDENTIALS_EVERY).await;
            let folder = folder.clone();
            let load = move || Credentials::load(&folder).map_err(|error| error.to_string());
            let Ok(read) = tokio::task::spawn_blocking(load).await else { continue };
            if read != last_read {
                match read.clone().and_then(|new| self.replace(&new).map_err(|error| error.to_string())) {
                    Ok(()) => tracing::info!(serial = self.certificate().serial, "using a new certificate"),
                    Err(error) => tracing::warn!(error, "keeping the old certificate"),
                }
                last_read = read;
            }
        }
    }

    /// Refuses these certificates for as long as the process runs. An entry is one certificate's serial, or a name, which
    /// revokes every certificate with that name.
    pub fn revoke(&self, entries: impl IntoIterator<Item = String>) {
        self.peers.send_if_modified(|peers| {
            let before = peers.revoked.len();
            peers.revoked.extend(entries);
            peers.revoked.len() > before
        });
    }

    /// Says which certificate name each node ID belongs to. List retired nodes too: any certificate may use
    /// an ID that is not listed, since a node with an old view must be able to hear of newer nodes.
    pub fn set_names(&self, names: impl IntoIterator<Item = (NodeId, String)>) {
        let names = names.into_iter().collect();
        self.peers.send_if_modified(|peers| std::mem::replace(&mut peers.names, names) != peers.names);
    }

    /// When the first of the node's and the API's certificates expires.
    pub fn expires(&self) -> SystemTime {
        self.current.borrow().expires
    }

    pub fn certificate(&self) -> Certificate {
        self.current.borrow().certificate.clone()
    }

    /// The names of the authorities whose certificates and proofs it takes.
    pub fn trusted(&self) -> BTreeSet<String> {
        bundle::names(&self.authority_pem())
    }

    /// The names of the authorities that signed its own two certificates.
    pub fn signers(&self) -> BTreeSet<String> {
        let current = self.current.borrow();
        let of_api = current.api_key.cert.first().and_then(|der| certificate::signer(der));
        of_api.into_iter().chain([current.certificate.authority.clone()]).collect()
    }

    pub(crate) fn authority_pem(&self) -> String {
        self.current.borrow().authority_pem.clone()
    }

    /// The configuration for the public API. It offers HTTP/2 and HTTP/1.1, asks clients for no certificate, and picks
    /// up a new certificate after [`Identity::replace`].
    pub fn api_server_config(&self) -> Arc<ServerConfig> {
        api_server_config(Arc::new(self.clone()))
    }

    /// The configuration for accepting one connection on the peer port. Call [`Identity::admit`] after the handshake.
    pub fn peer_server_config(&self) -> Arc<ServerConfig> {
        self.current.borrow().peer_server.clone()
    }

    /// The configuration for dialling one peer, under a [`Role::server_name`]. Call [`Identity::admit`] after the
    /// handshake.
    pub fn peer_client_config(&self) -> Arc<ClientConfig> {
        self.current.borrow().peer_client.clone()
    }

    /// Whether the first bytes of a connection to the peer port hold the secret that nodes put in their ClientHello. That
    /// costs next to nothing to check, and earns the connection only a place ahead of strangers.
    pub fn shows_pass(&self, first_bytes: &[u8]) -> bool {
        let is_shown = |pass: &Vec<u8>| first_bytes.windows(pass.len()).any(|bytes| bytes == pass);
        self.peer_client_config().alpn_protocols.iter().any(is_shown)
    }

    /// The certificate that a peer proved in a finished handshake, unless it is revoked.
    pub fn admit(&self, session: &CommonState) -> Result<Certificate, PeerRejection> {
        let der = session.peer_certificates().and_then(<[_]>::first);
        let peer = der.and_then(|der| Certificate::parse(der)).ok_or(PeerRejection::Missing)?;
        self.time_left(&peer)?;
        Ok(peer)
    }

    /// Refuses an admitted peer that says it is `node`, if that ID is known to belong to another certificate name.
    pub fn check_id(&self, peer: &Certificate, node: NodeId) -> Result<(), PeerRejection> {
        match self.peers.borrow().names.get(&node).filter(|name| **name != peer.name) {
            Some(name) => Err(PeerRejection::Impostor { node, name: name.clone(), shown: peer.name.clone() }),
            None => Ok(()),
        }
    }

    /// Waits until an admitted peer's certificate expires, is revoked, or proves not to be that of `node`.
    pub async fn until_refused(&self, peer: &Certificate, node: NodeId) -> PeerRejection {
        let mut peers = self.peers.subscribe();
        loop {
            match self.check_id(peer, node).and_then(|()| self.time_left(peer)) {
                Ok(left) => _ = tokio::time::timeout(left.min(CLOCK_CHECK), peers.changed()).await,
                Err(refusal) => return refusal,
            }
        }
    }

    /// Refuses an admitted peer whose certificate has been revoked since, or whose authority has been dropped.
    pub fn check_revoked(&self, peer: &Certificate) -> Result<(), PeerRejection> {
        let Peers { trusted, revoked, .. } = &*self.peers.borrow();
        if !trusted.contains(&peer.authority) {
            return Err(PeerRejection::Distrusted(peer.name.clone()));
        }
        // A command's certificate has no name of its own, and a node may have been called `operator` too.
        if peer.role != Role::Operator && revoked.contains(&peer.name) || revoked.contains(&peer.serial) {
            return Err(PeerRejection::Revoked(peer.name.clone()));
        }
        Ok(())
    }

    fn time_left(&self, peer: &Certificate) -> Result<Duration, PeerRejection> {
        self.check_revoked(peer)?;
        peer.expires.duration_since(SystemTime::now()).map_err(|_| PeerRejection::Expired(peer.name.clone()))
    }
}

pub(crate) fn api_server_config(certificate: Arc<dyn ResolvesServerCert>) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
        .with_no_client_auth()
        .with_cert_resolver(certificate);
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Arc::new(config)
}

impl ResolvesServerCert for Identity {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current.borrow().api_key.clone())
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Identity").field(&self.certificate()).finish()
    }
}

impl Configs {
    fn new(credentials: &Credentials) -> Result<Self, Error> {
        let key = credentials.node.certified_key("node's key and certificate")?;
        // Any authority may have signed this one. Which to trust is up to the clients.
        let api_key = Arc::new(credentials.api.certified_key("API's key and certificate")?);
        let api_expires =
            certificate::expiry(api_key.end_entity_cert()?).ok_or(Error::Malformed("API's certificate"))?;
        let roots = Arc::new(credentials.roots()?);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider())
            .build()
            .map_err(|_| Error::Malformed("authority's certificate"))?;
        let server_verifier: Arc<dyn ServerCertVerifier> =
            WebPkiServerVerifier::builder_with_provider(roots, provider())
                .build()
                .map_err(|_| Error::Malformed("authority's certificate"))?;
        let (certificate, own, now) = (credentials.certificate()?, key.end_entity_cert()?, UnixTime::now());
        if certificate.role == Role::Witness {
            server_verifier.verify_server_cert(own, &[], &Role::Witness.server_name(), &[], now)?;
        } else {
            verifier.verify_client_cert(own, &[], now)?;
        }

        // Sessions are never resumed, so that every link proves its certificate afresh.
        let shown = Arc::new(SingleCertAndKey::from(key));
        let mut server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(Arc::new(LeafOnly(verifier)))
            .with_cert_resolver(shown.clone());
        server.send_tls13_tickets = 0;
        let mut client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(LeafOnly(server_verifier)))
            .with_client_cert_resolver(shown);
        client.resumption = Resumption::disabled();
        client.alpn_protocols.extend(pass::read(&credentials.node.key_pem));

        let expires = certificate.expires.min(api_expires);
        Ok(Self {
            authority_pem: credentials.authority_pem.clone(),
            certificate,
            expires,
            api_key,
            peer_server: Arc::new(server),
            peer_client: Arc::new(client),
        })
    }
}
