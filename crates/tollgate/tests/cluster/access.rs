//! Access control: tokens at the public API, and certificates at the peer port.

use std::fs;
use std::num::NonZeroU32;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::net::TcpListener;
use tollgate_admin::{Admin, CredentialInfo, NodeState, Scope};
use tollgate_client::{Client, Connection, ConnectionError, Endpoint, Error};
use tollgate_local::Spec;
use tollgate_mesh::{Handler, Mesh, MeshMessage, SendOptions};
use tollgate_payment::{ClientRequest, ClientResponse, Draft, PaymentId, RetryReason, Verdict};
use tollgate_pki::{Authority, Credentials, Identity};
use tollgate_topology::NodeId;

use crate::support::{PATIENCE, TestCluster, eventually, to};

const SOME_PAYMENT: PaymentId = PaymentId([7; 32]);

async fn secure_cluster() -> TestCluster {
    TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await
}

/// The endpoint of the second node. Credentials are issued through the first, so this also tests that they spread.
fn door(cluster: &TestCluster, token: Option<&str>) -> Endpoint {
    let endpoint = Endpoint::new(cluster.endpoints[1].url()).unwrap();
    let endpoint = endpoint.with_ca(fs::read(cluster.local.ca_path()).unwrap());
    token.map_or(endpoint.clone(), |token| endpoint.with_token(token).unwrap())
}

/// Returns the token once the node knows it.
pub async fn issue(
    cluster: &TestCluster,
    name: &str,
    expires_unix_s: Option<u64>,
    rate_limit: Option<NonZeroU32>,
) -> String {
    let wanted = CredentialInfo {
        name: name.into(),
        scopes: [Scope::Pay].into(),
        expires_unix_s,
        rate_limit,
        owners: [].into(),
    };
    let token = cluster.admin(0).issue(&wanted).await.unwrap().token;
    let is_known = async || cluster.admin(1).credentials().await.ok()?.contains(&wanted).then_some(());
    eventually("the credential to spread", is_known).await;
    token
}

pub fn code<T>(result: Result<T, tollgate_admin::Error>) -> String {
    match result {
        Ok(_) => "ok".into(),
        Err(tollgate_admin::Error::Refused { code, .. }) => code,
        Err(error) => error.to_string(),
    }
}

#[tokio::test]
async fn a_token_that_has_just_been_issued_is_not_refused_for_good() {
    let cluster = secure_cluster().await;
    for number in 0..6 {
        let (name, scopes) = (format!("new-{number}"), [Scope::Pay, Scope::Metrics].into());
        let wanted =
            CredentialInfo { name, scopes, expires_unix_s: None, rate_limit: None, owners: [].into() };
        let token = cluster.admin(number % 3).issue(&wanted).await.unwrap().token;
        let use_it = async |endpoint: &Endpoint| {
            let endpoint = endpoint.clone().with_token(&token).unwrap();
            let (admin, client) = (Admin::new(endpoint.clone()).unwrap(), Client::new([endpoint]).unwrap());
            let client = client.with_deadline(PATIENCE);
            let (stats, status) = tokio::join!(admin.stats(), client.status(SOME_PAYMENT));
            let code = code(stats);
            assert!(["ok", "credential_too_new"].contains(&&*code) && status.is_ok(), "{code}, {status:?}");
        };
        futures::future::join_all(cluster.endpoints.iter().map(use_it)).await;
    }
    let stranger = Admin::new(door(&cluster, Some("tg_guess_1700000000"))).unwrap();
    eventually("an old token to be unknown", async || {
        (code(stranger.stats().await) == "credential_unknown").then_some(())
    })
    .await;
}

#[tokio::test]
async fn each_protocol_refuses_a_missing_wrong_expired_or_revoked_token() {
    let cluster = secure_cluster().await;
    let expired = issue(&cluster, "expired", Some(1), None).await;
    let revoked = issue(&cluster, "revoked", None, None).await;

    let connection = Connection::open(&door(&cluster, Some(&revoked))).await.unwrap();
    let (_questions, mut answers) = connection.stream().await.unwrap();
    cluster.admin(0).revoke("revoked").await.unwrap();
    assert!(matches!(answers.next().await, Err(ConnectionError::Denied(_))), "an open stream ends too");

    for (token, expected) in [
        (None, "credential_missing"),
        (Some("tg_guess"), "credential_unknown"),
        (Some(&*expired), "credential_expired"),
        (Some(&*revoked), "credential_revoked"),
    ] {
        let admin = Admin::new(door(&cluster, token)).unwrap();
        assert_eq!(code(admin.status().await), expected);
        assert_eq!(code(admin.credentials().await), expected);
        assert_eq!(code(admin.metrics().await), expected);
        assert!(admin.is_ready().await);
        let client = Client::new([door(&cluster, token)]).unwrap();
        assert!(matches!(client.is_accepted(SOME_PAYMENT).await, Err(Error::Denied(_))));
    }

    let client = door(&cluster, Some(&cluster.local.client_token().unwrap()));
    assert_eq!(Client::new([client.clone()]).unwrap().is_accepted(SOME_PAYMENT).await, Ok(false));
    let client = Admin::new(client).unwrap();
    assert_eq!(code(client.drain("node-1").await), "scope_missing");
    assert_eq!(code(client.credentials().await), "scope_missing");

    let plain = Endpoint::new(&cluster.endpoints[1].url().replace("https", "http")).unwrap();
    assert!(!Admin::new(plain).unwrap().is_ready().await);

    let node = cluster.local.node(0);
    let log = fs::read_to_string(node.log_path()).unwrap();
    assert!(!log.contains("tg_") && !log.contains("PRIVATE KEY"));
    for secret in [
        node.dir().join("node.key"),
        node.dir().join("api.key"),
        cluster.local.issuer_path(),
        cluster.local.admin_dir().join("admin.token"),
    ] {
        assert_eq!(fs::metadata(secret).unwrap().permissions().mode() & 0o077, 0);
    }
}

#[tokio::test]
async fn a_name_that_cannot_be_decoded_gets_the_usual_error() {
    let cluster = TestCluster::start().await;
    let (admin, name) = (cluster.admin(0), "%ff");
    assert_eq!(code(admin.drain(name).await), "bad_request");
    assert_eq!(code(admin.undrain(name).await), "bad_request");
    assert_eq!(code(admin.remove(name).await), "bad_request");
    assert_eq!(code(admin.revoke(name).await), "bad_request");
}

#[tokio::test]
async fn a_token_does_only_what_its_scopes_allow() {
    let cluster = secure_cluster().await;
    for (scopes, may_pay, may_monitor, may_operate) in [
        ("pay", true, false, false),
        ("metrics", false, true, false),
        ("pay,metrics", true, true, false),
        ("admin", true, true, true),
    ] {
        let name = format!("for-{}", scopes.replace(',', "-"));
        let issued = cluster.local.command().args(["credential", "issue", &name, "--scope", scopes]).output();
        let endpoint = door(&cluster, Some(String::from_utf8(issued.unwrap().stdout).unwrap().trim()));
        let admin = Admin::new(endpoint.clone()).unwrap();
        let is_known = async || (code(admin.stats().await) != "credential_too_new").then_some(());
        eventually("the credential to spread", is_known).await;

        let expected = |is_allowed| if is_allowed { "ok" } else { "scope_missing" };
        assert_eq!(code(admin.metrics().await), expected(may_monitor), "{scopes}");
        assert_eq!(code(admin.stats().await), expected(may_monitor), "{scopes}");
        assert_eq!(code(admin.credentials().await), expected(may_operate), "{scopes}");
        let mint = cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 1)]));
        match Client::new([endpoint]).unwrap().submit(&mint).await {
            Ok(()) => assert!(may_pay, "{scopes}"),
            Err(error) => assert!(!may_pay && matches!(error, Error::Denied(_)), "{scopes}: {error}"),
        }
    }

    let credentials = cluster.admin(1).credentials().await.unwrap();
    assert!(credentials.iter().all(|it| it.rate_limit.is_none() == it.scopes.contains(&Scope::Admin)));
}

#[tokio::test]
async fn a_rate_limit_counts_the_coins_that_a_client_adds_on_all_its_streams() {
    let cluster = secure_cluster().await;
    let token = issue(&cluster, "modest", None, NonZeroU32::new(10)).await;
    let mint = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 2048); 3]));
    cluster.via(0).submit(&mint).await.unwrap();

    let connection = Connection::open(&door(&cluster, Some(&token))).await.unwrap();
    let mut limited = Vec::new();
    for index in 0..3 {
        let dust =
            Draft::repeatable_transfer(vec![mint.payment().spend(index)], vec![to(&cluster.alice, 1); 2048]);
        let (requests, mut answers) = connection.stream().await.unwrap();
        requests.send([(0, ClientRequest::Submit(cluster.sign(&dust).bytes().clone()))]).await.unwrap();
        let (_, answer) = answers.next().await.unwrap()[0];
        limited.push(
            matches!(answer, ClientResponse::Submit(Verdict::Retry(it)) if it.reason == RetryReason::RateLimited),
        );
        // A change of credentials must not refill the bucket.
        issue(&cluster, &format!("other-{index}"), None, None).await;
    }
    assert_eq!(limited, [false, true, true]);
    let metrics = cluster.admin(1).metrics().await.unwrap();
    assert!(
        metrics.contains(
            r#"tollgate_responses_total{request="submit",response="retry",reason="rate_limited"} 2"#
        )
    );
}

#[tokio::test]
async fn a_certificate_is_replaced_while_the_node_serves() {
    let cluster = secure_cluster().await;
    let node = cluster.local.node(1);
    let expiry = async || {
        let metrics = cluster.admin(1).metrics().await.unwrap();
        metrics.lines().find(|line| line.starts_with("tollgate_certificate_expiry")).unwrap().to_owned()
    };
    let before = expiry().await;

    let mut renew = cluster.local.command();
    assert!(
        renew
            .args(["node", "renew", "--valid-for", "30days"])
            .arg(node.dir())
            .output()
            .unwrap()
            .status
            .success()
    );
    eventually("the new certificate", async || (expiry().await != before).then_some(())).await;
    cluster.assert_spendable(&cluster.coins(6).await).await;

    // A certificate that no peer would accept is not loaded.
    let tomorrow = SystemTime::now() + std::time::Duration::from_secs(86_400);
    let stranger = Authority::generate().unwrap().issue(&node.name, &[], tomorrow).unwrap();
    let elsewhere = tempfile::tempdir().unwrap();
    stranger.save(elsewhere.path()).unwrap();
    fs::copy(elsewhere.path().join("node.pem"), node.dir().join("node.pem")).unwrap();
    eventually("a warning", async || node.log_tail(50).contains("keeping the old certificate").then_some(()))
        .await;
    assert!(cluster.admin(1).is_ready().await);
}

#[tokio::test]
async fn a_node_is_added_drained_and_removed_and_its_certificate_then_fails() {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(30).await;
    assert_eq!(code(cluster.admin(0).drain("node-1").await), "refused", "three nodes cannot spare one");

    let added = cluster.local.add_node().unwrap();
    cluster.local.start().await.unwrap();
    let admin = cluster.admin(1);
    assert_eq!(code(admin.remove("node-1").await), "refused", "it still holds replicas");
    eventually("the drain to be allowed", async || admin.drain("node-1").await.ok()).await;
    let is_drained = async || (admin.status().await.ok()?.nodes[0].state == NodeState::Drained).then_some(());
    eventually("the drain to end", is_drained).await;
    admin.remove("node-1").await.unwrap();

    let removed = Identity::new(&Credentials::load(cluster.local.node(0).dir()).unwrap()).unwrap();
    let (from, peer) =
        (cluster.local.node(0).peer_listen.ip(), cluster.local.node(added).peer_address.to_string());
    let is_refused = async || {
        let refusal = tollgate_mesh::call(&removed, from, &peer, &[]).await.err()?;
        refusal.to_string().contains("the certificate of node-1 is revoked").then_some(())
    };
    eventually("the revocation to spread", is_refused).await;

    cluster.local.node_mut(0).kill();
    cluster.clients.remove(0);
    cluster.assert_spendable(&coins).await;
}

/// What a thief has who has broken into the first node.
fn stolen_identity(cluster: &TestCluster) -> Identity {
    Identity::new(&Credentials::load(cluster.local.node(0).dir()).unwrap()).unwrap()
}

struct NoHandler;

impl Handler for NoHandler {
    fn deliver(&self, _: std::vec::Drain<'_, MeshMessage>) {}

    fn answer(&self, _: String, _: Bytes) -> BoxFuture<'_, Vec<u8>> {
        Box::pin(async { Vec::new() })
    }
}

#[tokio::test]
async fn a_certificate_cannot_be_used_to_act_as_another_node() {
    let cluster = TestCluster::start().await;
    let victim = cluster.local.node(2);
    let listener = TcpListener::bind((cluster.local.node(0).peer_listen.ip(), 0)).await.unwrap();
    let (ledger, address) = (cluster.ledger.id, listener.local_addr().unwrap().to_string());
    let config = tollgate_mesh::MeshConfig { ledger, node: NodeId(2), address, tuning: Default::default() };
    let impostor = Mesh::start(config, listener, stolen_identity(&cluster), Arc::new(NoHandler)).unwrap();
    impostor.set_addresses([(NodeId(3), victim.peer_address.to_string())]);
    let is_refused = async || {
        impostor.send(NodeId(3), 0, SendOptions { urgent: true, may_relay: false }, |_| {});
        assert_eq!(impostor.stats().links_up, 0);
        victim.log_tail(50).contains("n2 is node-2, and the certificate is that of node-1").then_some(())
    };
    eventually("the refusal", is_refused).await;
}

#[tokio::test]
async fn a_certificate_joins_only_under_its_own_name() {
    let cluster = TestCluster::start().await;
    let settings = toml::toml! { peer_listen = "127.0.0.1:1" };
    let profile = tollgate_node::config::NodeConfig::from_table(settings).unwrap().profile("alias");
    let join_call = 0u8;
    let (seed, request) =
        (cluster.local.node(1), borsh::to_vec(&(join_call, profile, 7u64, None::<u32>)).unwrap());
    let (thief, from) = (stolen_identity(&cluster), cluster.local.node(0).peer_listen.ip());
    tollgate_mesh::call(&thief, from, &seed.peer_address.to_string(), &request).await.unwrap();
    assert_eq!(cluster.admin(1).status().await.unwrap().nodes.len(), 3);
    let is_logged = async || seed.log_tail(50).contains("refused a join under another name").then_some(());
    eventually("the refusal", is_logged).await;
}
