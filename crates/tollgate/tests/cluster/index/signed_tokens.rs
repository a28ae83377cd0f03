//! Tokens that a registered key has signed, at the nodes and at the index.

use std::path::PathBuf;
use std::time::SystemTime;

use jsonwebtoken::{Algorithm, EncodingKey, Header};
use serde_json::json;
use tollgate_client::feed::{FeedCursor, FeedError, FeedReader, OwnerFilter};
use tollgate_client::wallet::read_seed;
use tollgate_client::{Client, Connection, ConnectionError};
use tollgate_index_rig::{Behaviour, Receiver};
use tollgate_node::{Audience, Claims};
use tollgate_payment::{Address, ClientRequest, ClientResponse, LedgerId, RetryReason, Verdict};
use tollgate_proto::v1::{FeedRequest, feed_client::FeedClient};

use super::*;
use crate::feed::{clock_an_hour_ahead, read_to_now};
use crate::scattered_expiries::{prepare_machines, shift_clock};
use crate::support::with_token;

async fn secure_cluster(nodes: usize) -> TestCluster {
    TestCluster::start_as(Spec { secure: true, ..Spec::new(nodes) }).await
}

/// What `tollgate credential` prints, or its complaint.
fn credential(cluster: &TestCluster, arguments: &str) -> Result<String, String> {
    let output = cluster.local.command().arg("credential").args(arguments.split(' ')).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap().trim().to_string();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

/// A request to the last node, on a connection of its own.
fn to_node(cluster: &TestCluster, method: Method, route: &str, token: &str) -> reqwest::RequestBuilder {
    let node = cluster.endpoints.last().unwrap().url().trim_end_matches('/');
    http(cluster).request(method, format!("{node}/v1/{route}")).bearer_auth(token)
}

fn http(cluster: &TestCluster) -> reqwest::Client {
    let ca = reqwest::Certificate::from_pem(&std::fs::read(cluster.local.ca_path()).unwrap()).unwrap();
    let _already_installed = std::sync::Arc::unwrap_or_clone(tollgate_pki::provider()).install_default();
    reqwest::Client::builder().no_proxy().tls_certs_only([ca]).build().unwrap()
}

/// Unlike the calls below, it does not retry. It reads the body, so that the connection is used again.
async fn first_status(request: reqwest::RequestBuilder) -> u16 {
    let response = request.send().await.unwrap();
    let status = response.status().as_u16();
    response.bytes().await.map(|_| status).unwrap()
}

async fn at_node(cluster: &TestCluster, route: &str, token: &str) -> String {
    describe(IndexApi::answer(to_node(cluster, Method::GET, route, token)).await.unwrap())
}

async fn at_index(cluster: &TestCluster, index: &IndexProcess, owner: PublicKey, token: &str) -> String {
    let url = format!("{}/v1/owners/{}/balance?wait_for=now", index.api.url, Address(owner));
    describe(IndexApi::answer(http(cluster).get(url).bearer_auth(token)).await.unwrap())
}

struct Signer {
    file: PathBuf,
    key: String,
    ledger: LedgerId,
}

impl Signer {
    fn unregistered(cluster: &TestCluster, name: &str) -> Self {
        let file = cluster.local.dir().join(name).with_extension("key");
        let key = credential(cluster, &format!("new-key {}", file.display())).unwrap();
        Self { file, key, ledger: cluster.ledger.id }
    }

    /// Returns once every node knows it.
    async fn new(cluster: &TestCluster, name: &str, flags: &str) -> Self {
        let signer = Self::unregistered(cluster, name);
        credential(cluster, &format!("register {name} --key {} {flags}", signer.key)).unwrap();
        for node in 0..cluster.endpoints.len() {
            let listed =
                async || cluster.admin(node).credentials().await.ok()?.into_iter().find(|it| it.name == name);
            eventually("the key to be listed", listed).await;
        }
        let token = signer.token(cluster.alice.public(), |_| ());
        let is_known =
            async || (at_node(cluster, "ledger", &token).await != "401 credential_unknown").then_some(());
        eventually("the key to be known", is_known).await;
        signer
    }

    fn claims(&self, owner: PublicKey) -> Claims {
        Claims {
            aud: Audience::One(self.ledger),
            exp: now_s() + 3600,
            nbf: None,
            owners: vec![Address(owner).to_string()],
            scope: None,
        }
    }

    fn token(&self, owner: PublicKey, change: impl FnOnce(&mut Claims)) -> String {
        let mut claims = self.claims(owner);
        change(&mut claims);
        claims.sign(&read_seed(&self.file).unwrap())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_wrong_clock_sends_the_tokens_that_it_would_misjudge_elsewhere() {
    let mut cluster = secure_cluster(3).await;
    prepare_machines(&mut cluster).await;
    cluster.local.start().await.unwrap();
    let signer = Signer::new(&cluster, "platform", "--scope pay,feed").await;
    let sign = |exp| signer.token(cluster.alice.public(), |it| it.exp = exp);
    let (ended, live) = (sign(now_s() - 60), sign(now_s() + 900));
    let stored = crate::access::issue(&cluster, "ended", Some(now_s() - 60), None).await;
    let route = format!("payments/{}/record", mint(&cluster, &cluster.alice, &[5], b"").await.id());
    let answers_are = async |node: usize, wanted: [u16; 2]| {
        let url = format!("{}/v1/{route}", cluster.endpoints[node].url().trim_end_matches('/'));
        let ask = |token| first_status(http(&cluster).get(&url).bearer_auth(token));
        let are_right = async || {
            ([ask(&ended).await, ask(&live).await] == wanted && ask(&stored).await == wanted[0]).then_some(())
        };
        eventually(&format!("{wanted:?} at node {node}"), are_right).await;
    };
    for (shift_s, wanted) in [(-600, [503, 200]), (1200, [401, 503]), (0, [401, 200])] {
        shift_clock(&cluster, 2, shift_s);
        answers_are(2, wanted).await;
        answers_are(0, [401, 200]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_with_a_wrong_clock_gives_no_verdict_that_depends_on_it() {
    let cluster = secure_cluster(3).await;
    let (folder, mut command) = (cluster.local.dir(), cluster.local.command());
    command.envs(clock_an_hour_ahead(folder));
    let index = IndexProcess::for_wallets(command, &cluster.local).unwrap();
    let (signer, owner) = (Signer::new(&cluster, "platform", "--scope feed").await, cluster.alice.public());
    balance(&index, owner).await;
    let url = format!("{}/v1/owners/{}/balance", index.api.url, Address(owner));
    let offset = std::fs::File::options().write(true).open(folder.join("offset")).unwrap();
    let tokens = [now_s() - 60, now_s() + 900].map(|exp| signer.token(owner, |it| it.exp = exp));
    for (shift_s, wanted) in [(3600i64, [401, 503]), (-600, [503, 200]), (0, [401, 200])] {
        std::os::unix::fs::FileExt::write_all_at(&offset, &shift_s.to_ne_bytes(), 0).unwrap();
        let ask = |token| first_status(http(&cluster).get(&url).bearer_auth(token));
        let are_right = async || ([ask(&tokens[0]).await, ask(&tokens[1]).await] == wanted).then_some(());
        eventually(&format!("{wanted:?}"), are_right).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_signed_token_sees_its_owners_until_its_key_is_revoked() {
    let cluster = secure_cluster(3).await;
    let index = index_on(&cluster, 0, &sqlite(&cluster, "index"), &LOOPBACK);
    let signer = Signer::new(&cluster, "platform", "--scope pay,feed").await;
    let (shop, rival) = (new_key(), new_key());
    let sign = format!("sign --key-file {} --ledger {} --valid-for 1h", signer.file.display(), signer.ledger);
    let token = credential(&cluster, &format!("{sign} --owner {}", Address(shop.public()))).unwrap();
    let own = format!("payments/{}/record", mint(&cluster, &shop, &[5], b"").await.id());
    let other = format!("payments/{}/record", mint(&cluster, &rival, &[6], b"").await.id());
    let answers = async |token: &str| {
        [
            at_node(&cluster, &own, token).await,
            at_node(&cluster, &other, token).await,
            at_index(&cluster, &index, shop.public(), token).await,
            at_index(&cluster, &index, rival.public(), token).await,
        ]
    };
    let (yes, no) = ("200", "403 other_owner");
    assert_eq!(answers(&token).await, [yes, no, yes, no]);
    assert_eq!(answers(&signer.token(rival.public(), |_| ())).await, [no, yes, no, yes]);

    let feed = |owners: &[PublicKey]| {
        let door = cluster.endpoints[2].clone().with_token(&token).unwrap();
        FeedReader::new([door], FeedCursor::default(), OwnerFilter::of(owners.iter().copied())).unwrap()
    };
    assert_eq!(read_to_now(&mut feed(&[shop.public()])).await.unwrap().len(), 1);
    for owners in [&[][..], &[rival.public()]] {
        assert!(matches!(read_to_now(&mut feed(owners)).await, Err(FeedError::Denied(_))));
    }

    // A key for some owners signs for no others.
    let narrow =
        Signer::new(&cluster, "narrow", &format!("--scope pay,feed --owner {}", shop.public())).await;
    let both = narrow.token(shop.public(), |it| it.owners.push(rival.public().to_string()));
    assert_eq!(answers(&both).await, [yes, no, yes, no]);
    assert_eq!(answers(&narrow.token(rival.public(), |_| ())).await, [no; 4]);

    // A token has only the scopes that both it and its key name.
    let (reader, missing) = (Signer::new(&cluster, "reader", "--scope feed").await, "403 scope_missing");
    let greedy = reader.token(shop.public(), |it| it.scope = Some("admin sign view pay feed".into()));
    let scoped = |scope: &str| signer.token(shop.public(), |it| it.scope = Some(scope.into()));
    assert_eq!(answers(&scoped("pay")).await, [yes, no, missing, missing]);
    let transfer = |from: &SecretKey| json!({ "from": Address(from.public()), "key": "k", "refund": { "payment": "07".repeat(32) } });
    let transfer_with = async |token: &str, from| {
        let request = index.api.with_token(Some(token)).request(Method::POST, "/v1/transfers");
        IndexApi::answer(request.json(&json!({ "transfers": [transfer(from)] }))).await.unwrap()
    };
    for token in [&greedy, &scoped("feed")] {
        assert_eq!(answers(token).await, [missing, missing, yes, no]);
        assert_eq!(at_node(&cluster, "admin/credentials", token).await, missing);
        assert_eq!(describe(transfer_with(token, &shop).await), missing);
    }
    assert_eq!(transfer_with(&token, &rival).await.1["results"][0]["error"]["code"], "other_owner");

    // A webhook outlasts the token that set it.
    let receiver = Receiver::start(Behaviour::Accept).await.unwrap();
    let set_briefly = async || {
        let brief = signer.token(shop.public(), |it| it.exp = now_s() + 4);
        let api = index.api.with_token(Some(&brief));
        api.set_webhook(shop.public(), &receiver.url, Receiver::SECRET).await.ok().map(|_| brief)
    };
    let brief = eventually("a webhook to be set", set_briefly).await;
    eventually("its expiry", async || (answers(&brief).await == ["401 credential_expired"; 4]).then_some(()))
        .await;
    mint(&cluster, &shop, &[7], b"").await;
    eventually("a delivery", async || receiver.accepted().pop()).await;

    let door = cluster.endpoints[1].clone().with_token(&token).unwrap();
    let connection = Connection::open(&door).await.unwrap();
    let (_questions, mut stream) = connection.stream().await.unwrap();
    credential(&cluster, "revoke platform").unwrap();
    for token in [token, signer.token(shop.public(), |it| it.exp -= 100)] {
        assert_eq!(answers(&token).await, ["401 credential_revoked"; 4]);
    }
    assert!(matches!(stream.next().await, Err(ConnectionError::Denied(_))), "an open stream ends too");
    assert_eq!(answers(&both).await, [yes, no, yes, no]);
    mint(&cluster, &shop, &[8], b"").await;
    let is_held = async || {
        index
            .api
            .get(shop.public(), "webhooks")
            .await
            .unwrap()
            .to_string()
            .contains("no longer valid")
            .then_some(())
    };
    eventually("the revoked key's webhook to be held", is_held).await;
    let again = credential(&cluster, &format!("register again --key {}", signer.key));
    assert!(again.unwrap_err().contains("was in use"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_token_or_a_bad_key_is_refused() {
    let cluster = secure_cluster(1).await;
    let (index, shop) = (index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]), new_key().public());
    let signer = Signer::new(&cluster, "platform", "--scope pay,feed").await;
    let (good, stranger) = (signer.token(shop, |_| ()), Signer::unregistered(&cluster, "stranger"));
    let strangers = stranger.token(shop, |_| ());
    let unsigned = good.rsplit_once('.').unwrap().0;
    let forged = format!("{unsigned}.{}", strangers.rsplit_once('.').unwrap().1);
    let header = Header { kid: Some(signer.key.clone()), ..Header::new(Algorithm::HS256) };
    let public = EncodingKey::from_secret(&signer.key.parse::<PublicKey>().unwrap().0).unwrap();
    let (invalid, unknown) = ("401 credential_invalid", "401 credential_unknown");
    for (token, expected) in [
        (good.clone(), "200"),
        (signer.token(shop, |it| it.exp = now_s()), "401 credential_expired"),
        (signer.token(shop, |it| it.exp += 3600), invalid),
        (signer.token(shop, |it| it.nbf = Some(it.exp)), invalid),
        (signer.token(shop, |it| it.aud = Audience::One(LedgerId([7; 16]))), invalid),
        (signer.token(shop, |it| it.owners.clear()), invalid),
        (signer.token(shop, |it| it.owners = vec![shop.to_string(); 17]), invalid),
        (signer.token(shop, |it| it.owners.push("everybody".into())), invalid),
        (jsonwebtoken::encode(&header, &signer.claims(shop), &public).unwrap(), invalid),
        (format!("{unsigned}."), invalid),
        (forged.clone(), invalid),
        (strangers, unknown),
        (signer.key.clone(), unknown),
    ] {
        let answers =
            [at_node(&cluster, "ledger", &token).await, at_index(&cluster, &index, shop, &token).await];
        assert_eq!(answers, [expected; 2], "{token}");
    }

    // A proxy's connection carries everybody's tokens, so a forgery must not keep the others out.
    let node = format!("{}/v1/ledger", cluster.endpoints[0].url().trim_end_matches('/'));
    for url in [node, format!("{}/v1/owners/{}/balance", index.api.url, Address(shop))] {
        let (proxy, new) = (http(&cluster), signer.token(shop, |it| it.exp -= 100));
        for (token, expected) in [(&good, 200), (&forged, 401), (&good, 200), (&new, 200)] {
            assert_eq!(first_status(proxy.get(&url).bearer_auth(token)).await, expected);
        }
    }

    for (arguments, complaint) in [
        (format!("register root --key {} --scope admin", stranger.key), "only `pay` and `feed`"),
        (format!("register free --key {} --no-rate-limit", stranger.key), "needs a rate limit"),
        (format!("register weak --key {}", "0".repeat(64)), "anybody can sign"),
        (format!("register twin --key {}", signer.key), "in use"),
        (format!("register platform --key {}", stranger.key), "is taken"),
        ("issue keyless --scope sign".into(), "only a registered key"),
    ] {
        let said = credential(&cluster, &arguments).unwrap_err();
        assert!(said.contains(complaint), "{arguments}: {said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_forgeries_pauses_new_tokens_on_its_connections_at_a_node_and_at_the_index() {
    let cluster = secure_cluster(1).await;
    let (index, shop) = (index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]), new_key().public());
    let signer = Signer::new(&cluster, "platform", "--scope pay,feed").await;
    let new = || signer.token(shop, |it| it.owners.push(new_key().public().to_string()));
    let good = new();
    let forged = format!("{}.{}", new().rsplit_once('.').unwrap().0, good.rsplit_once('.').unwrap().1);
    assert_eq!(at_index(&cluster, &index, shop, &good).await, "200");
    let node = format!("{}/v1/ledger", cluster.endpoints[0].url().trim_end_matches('/'));
    for url in [node, format!("{}/v1/owners/{}/balance", index.api.url, Address(shop))] {
        let status =
            async |http: &reqwest::Client, token: &str| first_status(http.get(&url).bearer_auth(token)).await;
        let flood = async || {
            let (forger, other) = (http(&cluster), http(&cluster));
            assert_eq!(status(&forger, &good).await, 200);
            loop {
                match status(&forger, &forged).await {
                    401 => continue,
                    refusal => assert_eq!(refusal, 429),
                }
                assert_eq!([status(&forger, &good).await, status(&other, &new()).await], [200; 2]);
                // If so, the pause has lasted through those two.
                if status(&forger, &new()).await == 429 {
                    return forger;
                }
            }
        };
        // On a busy machine, one connection may be too slow for a flood.
        let floods = futures::future::select_all((0..16).map(|_| Box::pin(flood())));
        let paused = tokio::time::timeout(std::time::Duration::from_secs(60), floods).await;
        let (forger, ..) = paused.expect("a forger is paused");
        eventually("the pause to end", async || (status(&forger, &new()).await == 200).then_some(())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_cut_off_tells_a_signed_token_nothing_once_its_key_is_revoked() {
    let cluster = TestCluster::start_as(Spec { secure: true, proxied: true, ..Spec::new(3) }).await;
    let (signer, shop) = (Signer::new(&cluster, "platform", "--scope pay,feed").await, new_key());
    let paid = mint(&cluster, &shop, &[5], b"").await.id();
    let (seen, record) = (signer.token(shop.public(), |_| ()), format!("payments/{paid}/record"));
    eventually("the record", async || (at_node(&cluster, &record, &seen).await == "200").then_some(())).await;
    let door = cluster.endpoints[2].clone().with_token(&seen).unwrap();
    let mut feed = FeedClient::new(cluster.grpc(2).connect_lazy());
    let wanted = FeedRequest { token_owners: true, ..FeedRequest::default() };
    let mut batches = feed.read(with_token(&seen, wanted)).await.unwrap().into_inner();

    let hosts = Vec::from_iter(cluster.local.nodes().iter().map(|it| it.peer_listen.ip()));
    for &other in &hosts[..2] {
        cluster.network.cut(other, hosts[2]);
        cluster.network.cut(hosts[2], other);
    }
    eventually("the revocation", async || cluster.admin(0).revoke("platform").await.ok()).await;
    for token in [&seen, &signer.token(shop.public(), |it| it.exp -= 100)] {
        for route in ["ledger", &record, &format!("payments/{paid}")] {
            assert_eq!(first_status(to_node(&cluster, Method::GET, route, token)).await, 503, "{route}");
        }
    }
    let late = cluster.sign(&Draft::mint(0, vec![to(&shop, 1)]));
    let answer = Client::new([door]).unwrap().ask_once(ClientRequest::Submit(late.bytes().clone())).await;
    assert!(matches!(answer, Ok(ClientResponse::Submit(Verdict::Retry(_)))), "{answer:?}");
    let to_its_end = async { while batches.message().await.is_ok_and(|it| it.is_some()) {} };
    tokio::time::timeout(std::time::Duration::from_secs(30), to_its_end).await.expect("the feed ends");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_tokens_of_a_key_share_its_rate_limit() {
    let cluster = secure_cluster(1).await;
    let first = Signer::new(&cluster, "first", "--rate-limit 1").await;
    let second = Signer::new(&cluster, "second", "--rate-limit 1").await;
    // A bucket starts with 18,425.
    let batch = json!({ "payments": vec![json!({ "encoded": "0100" }); 10_000] });
    let refused = async |signer: &Signer| {
        let request = to_node(&cluster, Method::POST, "batches", &signer.token(new_key().public(), |_| ()));
        let (status, body) = IndexApi::answer(request.json(&batch)).await.unwrap();
        assert_eq!(status, 200);
        body.to_string().matches(r#""rate_limited""#).count()
    };
    assert_eq!(refused(&first).await, 0);
    assert!(refused(&first).await > 1000);
    assert_eq!(refused(&second).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_tokens_of_a_key_share_its_quota_of_coins() {
    let mut cluster = secure_cluster(1).await;
    let signer = Signer::new(&cluster, "dust", &format!("--rate-limit {}", u32::MAX)).await;
    let limit_mb = 2 * resident_mb(&cluster, 0) + 32;
    cluster.local.node_mut(0).kill();
    cluster.local.node_mut(0).set("memory_limit", format!("{limit_mb}MiB"));
    cluster.local.start().await.unwrap();
    let mut coin = mint(&cluster, &cluster.alice, &[1 << 40], b"").await.payment().spend(0);
    let is_full = |answer| matches!(answer, Ok(ClientResponse::Submit(Verdict::Retry(it))) if it.reason == RetryReason::LedgerFull);
    for _ in 0..1000 {
        let door = cluster.endpoints[0].clone().with_token(&signer.token(new_key().public(), |_| ()));
        let hoarder = Client::new([door.unwrap()]).unwrap();
        for _ in 0..16 {
            let mut outputs = vec![to(&cluster.alice, 1); 2048];
            outputs[0] = to(&cluster.alice, coin.amount.get() - 2047);
            let dust = cluster.sign(&Draft::repeatable_transfer(vec![coin], outputs));
            let answer = hoarder.ask_once(ClientRequest::Submit(dust.bytes().clone())).await;
            if matches!(answer, Ok(ClientResponse::Submit(Verdict::Accepted))) {
                coin = dust.payment().spend(0);
            } else if is_full(answer) {
                // The ledger itself still has room.
                mint(&cluster, &cluster.alice, &[1], b"").await;
                return;
            }
        }
    }
    panic!("the key's tokens were never stopped");
}
