//! Replacing the authority, in folders.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rcgen::generate_simple_self_signed;
use tempfile::TempDir;
use tollgate_pki::{Authority, Challenge, Credentials, Error, Identity, PeerRejection, Replacement, Stage};
use tollgate_topology::NodeId;

fn issue(authority: &Authority) -> Result<Credentials, Error> {
    authority.issue("a", &["localhost".into()], SystemTime::now() + Duration::from_secs(3600))
}

/// The old authority, and the folders of the admin and of a node.
fn folders() -> (Authority, TempDir, TempDir) {
    let (old, admin, node) =
        (Authority::generate().unwrap(), TempDir::new().unwrap(), TempDir::new().unwrap());
    old.save(admin.path()).unwrap();
    issue(&old).unwrap().save(node.path()).unwrap();
    (old, admin, node)
}

fn identity(folder: &Path) -> Identity {
    Identity::new(&Credentials::load(folder).unwrap()).unwrap()
}

#[tokio::test]
async fn the_old_key_s_connections_and_proofs_count_until_it_is_dropped() {
    let (old, admin, node) = folders();
    let (running, peer) = (identity(node.path()), old.operator().unwrap().certificate());
    let replacement = Replacement::begin(admin.path()).unwrap();
    let takes_up = |stage| {
        assert_eq!(replacement.stage().unwrap(), stage);
        replacement.update(node.path(), issue).unwrap();
        running.replace(&Credentials::load(node.path()).unwrap()).unwrap();
    };
    let believes = |authority: &Authority| {
        let challenge = Challenge::default();
        challenge.redeem(&running, "a", &authority.prove(&challenge.current(), "a").unwrap())
    };
    takes_up(Stage::Added);
    assert_eq!(Replacement::begin(admin.path()).unwrap().new_name(), replacement.new_name());
    replacement.switch().unwrap();
    takes_up(Stage::Switched);
    let new = Authority::load(admin.path()).unwrap();
    assert!(running.check_revoked(&peer).is_ok() && believes(&old) && believes(&new));

    let drop_old = async {
        replacement.drop_old().unwrap();
        takes_up(Stage::Dropped);
    };
    let closed = tokio::time::timeout(Duration::from_secs(10), running.until_refused(&peer, NodeId(1)));
    let (refusal, ()) = tokio::join!(biased; closed, drop_old);
    assert_eq!(refusal, Ok(PeerRejection::Distrusted("operator".into())));
    assert!(!believes(&old) && believes(&new));
}

#[test]
fn a_repeat_mends_a_folder_that_was_cut_short_after_any_file() {
    let files = ["ca.pem", "node.key", "node.pem", "api.key", "api.pem"];
    for written in 0..=files.len() {
        let (_, admin, node) = folders();
        let before = files.map(|it| fs::read(node.path().join(it)).unwrap());
        fs::remove_file(admin.path().join("ca.key")).unwrap();
        let replacement = Replacement::begin(admin.path()).unwrap();
        replacement.switch().unwrap();
        replacement.update(node.path(), issue).unwrap();
        for (file, bytes) in files.iter().zip(before).skip(written) {
            fs::write(node.path().join(file), bytes).unwrap();
        }
        Replacement::open(admin.path()).unwrap().unwrap().update(node.path(), issue).unwrap();
        assert_eq!(identity(node.path()).signers(), [replacement.new_name().to_owned()].into(), "{written}");
    }
}

#[test]
fn an_api_s_certificate_from_elsewhere_is_kept() {
    let (_, admin, node) = folders();
    let own = generate_simple_self_signed(["pay.example.com".to_owned()]).unwrap();
    fs::write(node.path().join("api.pem"), own.cert.pem()).unwrap();
    fs::write(node.path().join("api.key"), own.signing_key.serialize_pem()).unwrap();
    let replacement = Replacement::begin(admin.path()).unwrap();
    replacement.switch().unwrap();
    replacement.update(node.path(), issue).unwrap();
    assert_eq!(identity(node.path()).certificate().authority, replacement.new_name());
    assert_eq!(fs::read_to_string(node.path().join("api.pem")).unwrap(), own.cert.pem());
}
