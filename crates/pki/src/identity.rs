//! A running node's side of TLS.

use std::{
    collections::BTreeSet,
    fmt,
    sync::Arc,
    time::{Duration, SystemTime},
};

use rustls::{
    ClientConfig, CommonState, ServerConfig,
    client::Resumption,
    pki_types::UnixTime,
    server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};
use tokio::sync::watch;

use crate::{Certificate, Credentials, Error, Refusal, provider};

/// Timers do not follow the wall clock, so a wait for an expiry looks at the clock this often.
const CLOCK_CHECK: Duration = Duration::from_secs(600);

/// Clones share one certificate and one list of revoked ones.
#[derive(Clone)]
pub struct Identity {
    current: watch::Sender<Configs>,
    revoked: watch::Sender<BTreeSet<String>>,
}

/// All that follows from one set of credentials.
struct Configs {
    certificate: Certificate,
    key: Arc<CertifiedKey>,
    peer_server: Arc<ServerConfig>,
    peer_client: Arc<ClientConfig>,
}

impl Identity {
    /// Refuses credentials that peers would refuse.
    pub fn new(credentials: &Credentials) -> Result<Self, Error> {
        let current = watch::Sender::new(Configs::new(credentials)?);
        Ok(Self { current, revoked: watch::Sender::default() })
    }

    /// Shows these credentials in every later handshake, and leaves connections open. An error changes
    /// nothing, so it is safe to try files that are half replaced.
    pub fn replace(&self, credentials: &Credentials) -> Result<(), Error> {
        self.current.send_replace(Configs::new(credentials)?);
        Ok(())
    }

    /// Replaces the list of revoked certificates. An entry is one certificate's serial, or a name, which
    /// revokes every certificate with that name.
    pub fn set_revoked(&self, entries: impl IntoIterator<Item = String>) {
        let entries = entries.into_iter().collect();
        if *self.revoked.borrow() != entries {
            self.revoked.send_replace(entries);
        }
    }

    pub fn certificate(&self) -> Certificate {
        self.current.borrow().certificate.clone()
    }

    /// For the public API: offers HTTP/2 and HTTP/1.1, asks no certificate of clients, and follows
    /// [`Identity::replace`] by itself.
    pub fn api_server_config(&self) -> Arc<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("ring supports the default versions")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(self.clone()));
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Arc::new(config)
    }

    /// For one handshake on the peer port, which [`Identity::admit`] must follow.
    pub fn peer_server_config(&self) -> Arc<ServerConfig> {
        self.current.borrow().peer_server.clone()
    }

    /// For one handshake with [`crate::ANY_NODE`], which [`Identity::admit`] must follow.
    pub fn peer_client_config(&self) -> Arc<ClientConfig> {
        self.current.borrow().peer_client.clone()
    }

    /// The certificate that a peer proved in a finished handshake, unless it is revoked.
    pub fn admit(&self, session: &CommonState) -> Result<Certificate, Refusal> {
        let der = session.peer_certificates().and_then(<[_]>::first);
        let peer = der.and_then(|der| Certificate::parse(der)).ok_or(Refusal::Missing)?;
        self.time_left(&peer)?;
        Ok(peer)
    }

    /// Waits until an admitted peer's certificate expires or is revoked.
    pub async fn until_refused(&self, peer: &Certificate) -> Refusal {
        let mut revoked = self.revoked.subscribe();
        loop {
            match self.time_left(peer) {
                Ok(left) => _ = tokio::time::timeout(left.min(CLOCK_CHECK), revoked.changed()).await,
                Err(refusal) => return refusal,
            }
        }
    }

    fn time_left(&self, peer: &Certificate) -> Result<Duration, Refusal> {
        let revoked = self.revoked.borrow();
        if revoked.contains(&peer.name) || revoked.contains(&peer.serial) {
            return Err(Refusal::Revoked(peer.name.clone()));
        }
        peer.expires.duration_since(SystemTime::now()).map_err(|_| Refusal::Expired(peer.name.clone()))
    }
}

impl ResolvesServerCert for Identity {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current.borrow().key.clone())
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Identity").field(&self.certificate()).finish()
    }
}

impl Configs {
    fn new(credentials: &Credentials) -> Result<Self, Error> {
        let key = Arc::new(credentials.certified_key()?);
        let roots = Arc::new(credentials.roots()?);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider())
            .build()
            .map_err(|_| Error::Malformed("authority's certificate"))?;
        verifier.verify_client_cert(&credentials.der()?, &[], UnixTime::now())?;

        // Sessions are never resumed, so that every link proves its certificate afresh.
        let shown = Arc::new(SingleCertAndKey::from(key.clone()));
        let mut server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(shown.clone());
        server.send_tls13_tickets = 0;
        let mut client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_cert_resolver(shown);
        client.resumption = Resumption::disabled();

        let certificate = credentials.certificate()?;
        Ok(Self { certificate, key, peer_server: Arc::new(server), peer_client: Arc::new(client) })
    }
}
