//! Credentials on disk and in use. The mesh's tests cover the peer port.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    sync::Arc,
    time::{Duration, SystemTime},
};

use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tollgate_pki::{
    AUTHORITY_FILE, AUTHORITY_KEY_FILE, Authority, Certificate, Credentials, Identity, NODE_KEY_FILE, Refusal,
};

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
    for file in [AUTHORITY_KEY_FILE, NODE_KEY_FILE] {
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
    assert_eq!(visit(&api, &authority, "pay.example").await.unwrap().name, "first");
    assert_eq!(visit(&api, &authority, "other.example").await, None);

    identity.replace(&issue(&authority, "second")).unwrap();
    assert_eq!(visit(&api, &authority, "10.0.0.1").await.unwrap().name, "second");
}

#[test]
fn unusable_credentials_replace_nothing() {
    let authority = Authority::generate().unwrap();
    let identity = Identity::new(&issue(&authority, "first")).unwrap();
    let (folder, foreign) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    issue(&Authority::generate().unwrap(), "foreign").save(foreign.path()).unwrap();

    for file in [NODE_KEY_FILE, AUTHORITY_FILE] {
        for text in [fs::read_to_string(foreign.path().join(file)).unwrap(), "nonsense".into()] {
            issue(&authority, "second").save(folder.path()).unwrap();
            fs::write(folder.path().join(file), text).unwrap();
            assert!(identity.replace(&Credentials::load(folder.path()).unwrap()).is_err());
        }
    }
    assert!(identity.replace(&authority.issue("expired", &[], SystemTime::now() - HOUR).unwrap()).is_err());
    assert_eq!(identity.certificate().name, "first");
}

#[tokio::test]
async fn an_admitted_peer_is_refused_once_its_certificate_expires() {
    let identity = Identity::new(&issue(&Authority::generate().unwrap(), "n1")).unwrap();
    let peer =
        Certificate { expires: SystemTime::now() + Duration::from_millis(20), ..identity.certificate() };
    assert_eq!(identity.until_refused(&peer).await, Refusal::Expired("n1".into()));
}
