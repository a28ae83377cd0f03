//! Credentials on disk and in use. The mesh's tests cover the peer port.

mod forged_chain;

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    sync::Arc,
    time::{Duration, SystemTime},
};

use rustix::time::{ClockId, clock_gettime};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tollgate_pki::{
    ANY_NODE, API_FILE, API_KEY_FILE, AUTHORITY_FILE, AUTHORITY_KEY_FILE, Authority, Certificate,
    Credentials, Identity, NODE_KEY_FILE, PeerRejection, Role, provider,
};
use tollgate_topology::NodeId;

const HOUR: Duration = Duration::from_secs(3_600);

fn issue(authority: &Authority, name: &str) -> Credentials {
    authority.issue(name, &["pay.example".into(), "10.0.0.1".into()], SystemTime::now() + HOUR).unwrap()
}

/// The certificate that a client with none of its own is shown at `host`.
async fn visit(api: &Arc<ServerConfig>, trusted: &Authority, host: &'static str) -> Option<Certificate> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(trusted.certificate_pem().as_bytes()).unwrap()).unwrap();
    let builder = ClientConfig::builder_with_provider(api.crypto_provider().clone());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let (near, far) = tokio::io::duplex(1 << 16);
    let (client, _server) = tokio::join!(
        TlsConnector::from(Arc::new(builder.with_no_client_auth())).connect(host.try_into().unwrap(), near),
        TlsAcceptor::from(api.clone()).accept(far),
    );
    Identity::new(&issue(trusted, "reader")).unwrap().admit(client.ok()?.get_ref().1).ok()
}

#[test]
fn a_saved_authority_goes_on_issuing_and_keys_stay_private() {
    let folder = tempfile::tempdir().unwrap();
    let folder = &folder.path().join("new");
    Authority::generate().unwrap().save(folder).unwrap();
    let credentials = issue(&Authority::load(folder).unwrap(), "n1");
    fs::write(folder.join(NODE_KEY_FILE), "an older file that anyone could read").unwrap();
    credentials.save(folder).unwrap();

    assert_eq!(Credentials::load(folder).unwrap(), credentials);
    for file in [AUTHORITY_KEY_FILE, NODE_KEY_FILE, API_KEY_FILE] {
        assert_eq!(fs::metadata(folder.join(file)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    let identity = Identity::new(&credentials).unwrap();
    let logged = format!("{credentials:?} {identity:?}");
    assert!(
        fs::read_to_string(folder.join(NODE_KEY_FILE)).unwrap().lines().all(|line| !logged.contains(line))
    );
}

#[tokio::test]
async fn the_api_shows_the_latest_certificate_for_its_own_hosts() {
    let authority = Authority::generate().unwrap();
    let identity = Identity::new(&issue(&authority, "first")).unwrap();
    let api = identity.api_server_config();
    let first = visit(&api, &authority, "pay.example").await.unwrap();
    assert_ne!(first, identity.certificate());
    assert_eq!(visit(&api, &authority, "other.example").await, None);
    assert_eq!(visit(&api, &authority, ANY_NODE).await, None, "it could pose as a peer");

    identity.replace(&issue(&authority, "first")).unwrap();
    assert_ne!(visit(&api, &authority, "10.0.0.1").await.unwrap(), first);
}

#[tokio::test]
async fn the_api_may_have_a_certificate_from_another_authority() {
    let (cluster, public) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    let (folder, bought) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    issue(&cluster, "n1").save(folder.path()).unwrap();
    let sooner = public.issue("shop", &["pay.example".into()], SystemTime::now() + HOUR / 2).unwrap();
    sooner.save(bought.path()).unwrap();
    for file in [API_FILE, API_KEY_FILE] {
        fs::copy(bought.path().join(file), folder.path().join(file)).unwrap();
    }
    let identity = Identity::new(&Credentials::load(folder.path()).unwrap()).unwrap();
    let shown = visit(&identity.api_server_config(), &public, "pay.example").await.unwrap();
    assert_eq!(identity.expires(), shown.expires);
}

#[test]
fn unusable_credentials_replace_nothing() {
    let authority = Authority::generate().unwrap();
    let identity = Identity::new(&issue(&authority, "first")).unwrap();
    let before = identity.certificate();
    let (folder, foreign) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    issue(&Authority::generate().unwrap(), "foreign").save(foreign.path()).unwrap();

    for file in [NODE_KEY_FILE, AUTHORITY_FILE, API_FILE, API_KEY_FILE] {
        for text in [fs::read_to_string(foreign.path().join(file)).unwrap(), "nonsense".into()] {
            issue(&authority, "first").save(folder.path()).unwrap();
            fs::write(folder.path().join(file), text).unwrap();
            assert!(identity.replace(&Credentials::load(folder.path()).unwrap()).is_err());
        }
    }
    assert!(identity.replace(&authority.issue("first", &[], SystemTime::now() - HOUR).unwrap()).is_err());
    assert!(identity.replace(&issue(&authority, "second")).is_err(), "peers know it by another name");
    assert_eq!(identity.certificate(), before);
}

#[tokio::test]
async fn an_admitted_peer_is_refused_once_its_certificate_expires() {
    let identity = Identity::new(&issue(&Authority::generate().unwrap(), "n1")).unwrap();
    let peer =
        Certificate { expires: SystemTime::now() + Duration::from_millis(20), ..identity.certificate() };
    assert_eq!(identity.until_refused(&peer, NodeId(1)).await, PeerRejection::Expired("n1".into()));
}

/// The processor time that both ends spend on a handshake which fails.
async fn cost_of_refusal(client: Arc<ClientConfig>, server: Arc<ServerConfig>) -> Duration {
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let ((near, far), began) = (tokio::io::duplex(1 << 20), cpu_time());
    let (client, server) = tokio::join!(
        TlsConnector::from(client).connect(ANY_NODE.try_into().unwrap(), near),
        TlsAcceptor::from(server).accept(far),
    );
    assert!(client.is_err() || server.is_err());
    cpu_time() - began
}

#[tokio::test]
async fn a_long_chain_of_forged_certificates_is_refused_without_a_search() {
    let authority = Authority::generate().unwrap();
    let (identity, chain) = (Identity::new(&issue(&authority, "n1")).unwrap(), forged_chain::forged_chain());
    let mut dialler = ClientConfig::clone(&identity.peer_client_config());
    dialler.client_auth_cert_resolver = chain.clone();
    let listener = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    let listener = listener.unwrap().with_no_client_auth().with_cert_resolver(chain);
    for (client, server) in
        [(dialler.into(), identity.peer_server_config()), (identity.peer_client_config(), listener.into())]
    {
        // It takes a millisecond or two, and the search takes seconds.
        let cost = cost_of_refusal(client, server).await;
        assert!(cost < Duration::from_millis(200), "refusing it took {cost:?}");
    }
}

#[test]
fn the_nodes_of_one_authority_share_a_pass_that_is_in_no_public_file() {
    let (authority, folder) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
    authority.save(folder.path()).unwrap();
    issue(&Authority::load(folder.path()).unwrap(), "later").save(folder.path()).unwrap();
    let identity = Identity::new(&issue(&authority, "first")).unwrap();
    let foreign = Identity::new(&issue(&Authority::generate().unwrap(), "foreign")).unwrap();
    for file in fs::read_dir(folder.path()).unwrap().map(Result::unwrap) {
        let bytes = fs::read(file.path()).unwrap();
        assert_eq!(identity.shows_pass(&bytes), file.file_name() == NODE_KEY_FILE, "{file:?}");
        assert!(!foreign.shows_pass(&bytes));
    }
}

#[tokio::test]
async fn a_witness_cannot_speak_as_a_node_nor_a_node_as_a_witness() {
    let (authority, expires) = (Authority::generate().unwrap(), SystemTime::now() + HOUR);
    let hosts = [ANY_NODE.into(), Role::Witness.server_name().to_str().into()];
    let witness_keys = authority.issue_witness("a", &hosts, expires).unwrap();
    let node = Identity::new(&authority.issue("a", &hosts, expires).unwrap()).unwrap();
    let (witness, operator) = (Identity::new(&witness_keys).unwrap(), authority.operator().unwrap());
    let connects = async |dialler: &Identity, wanted: Role, listener: Arc<ServerConfig>| {
        let (near, far) = tokio::io::duplex(1 << 16);
        let mut dialler = ClientConfig::clone(&dialler.peer_client_config());
        dialler.alpn_protocols.clear();
        let (client, server) = tokio::join!(
            TlsConnector::from(Arc::new(dialler)).connect(wanted.server_name(), near),
            TlsAcceptor::from(listener).accept(far),
        );
        client.is_ok() && server.is_ok()
    };
    for dialler in [&node, &witness, &operator] {
        for listener in [&node, &witness, &operator] {
            for wanted in [Role::Node, Role::Witness] {
                let (from, to) = (dialler.certificate().role, listener.certificate().role);
                let connected = connects(dialler, wanted, listener.peer_server_config()).await;
                assert_eq!(
                    connected,
                    from != Role::Witness && to == wanted,
                    "{from:?} to {to:?} as {wanted:?}"
                );
                assert!(!connects(dialler, wanted, listener.api_server_config()).await);
            }
        }
    }
    assert!(node.replace(&witness_keys).is_err());
}
