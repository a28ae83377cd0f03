//! A revoked token is tried on every route of a node that is cut off, and of an index that asks that node. The routes come from the
//! routers, so a new one is tried too.

use futures::future::join_all;
use prost::Message;
use reqwest::Method;
use serde_json::{Value, json};
use tollgate_client::Endpoint;
use tollgate_local::Spec;
use tollgate_payment::{ClientRequest, Draft, SignedPayment};
use tollgate_proto::v1::{self, feed_client::FeedClient, tollgate_client::TollgateClient};

use crate::index::index_on;
use crate::old_views::issue_admin;
use crate::support::{TestCluster, eventually, to, with_token};

/// These need no token.
const OPEN: [&str; 3] = ["/livez", "/readyz", "/v1/index"];

struct Thief<'a> {
    cluster: &'a TestCluster,
    token: String,
    paid: SignedPayment,
}

async fn described_paths(at: &Endpoint) -> Vec<String> {
    let http = at.http().unwrap().build().unwrap();
    let fetch =
        async || http.get(format!("{}/v1/openapi.json", at.url())).send().await.ok()?.json().await.ok();
    let description: Value = eventually("the description", fetch).await;
    description["paths"].as_object().unwrap().keys().cloned().collect()
}

/// A router shows its paths only when it is printed.
fn operators_paths() -> Vec<String> {
    let printed = format!("{:?}", tollgate_operator::routes());
    printed
        .split('"')
        .filter(|it| it.starts_with('/') && *it != "/" && !it.contains('*'))
        .map(String::from)
        .collect()
}

fn grpc_methods() -> Vec<String> {
    let files = prost_types::FileDescriptorSet::decode(v1::DESCRIPTORS).unwrap().file;
    files.into_iter().flat_map(|it| it.service).flat_map(|it| it.method).map(|it| it.name().into()).collect()
}

impl Thief<'_> {
    /// The status of each method that the path has.
    async fn statuses(&self, at: &Endpoint, path: &str) -> Vec<u16> {
        let (id, payment) = (self.paid.id(), json!({ "encoded": hex::encode(self.paid.bytes()) }));
        let body = match path.rsplit('/').next().unwrap() {
            "batches" => json!({ "payments": [payment] }),
            "abandon" => json!({ "witnesses": [] }),
            "rebuild" => json!({ "nodes": [] }),
            _ => payment,
        };
        let path = path.replace("coins/{id}", "coins/{id}:0").replace("{id}", &id.to_string());
        let url = at.url().to_owned() + &path.replace("{address}", &self.cluster.alice.public().to_string());
        let http = at.http().unwrap().build().unwrap();
        let send = async |method| {
            let reply = http.request(method, &url).bearer_auth(&self.token).json(&body).send().await.unwrap();
            let status = reply.status().as_u16();
            // A batch has the refusal in its outcome.
            let is_retry = status == 200 && reply.text().await.unwrap().contains(r#""retry":true"#);
            if is_retry { 503 } else { status }
        };
        let replies = join_all([Method::GET, Method::POST, Method::PUT, Method::DELETE].map(send)).await;
        replies.into_iter().filter(|&it| it != 405).collect()
    }

    /// Whether the call says more than to try again.
    async fn is_told(&self, method: &str) -> bool {
        let (channel, token) = (self.cluster.grpc(2).connect_lazy(), &self.token);
        let (mut node, id) = (TollgateClient::new(channel.clone()), self.paid.id());
        let (payment, key) = (self.paid.bytes().clone(), bytes::Bytes::from(id.0.to_vec()));
        let about = v1::StatusRequest { payment_id: key.clone(), wait_ms: 0 };
        macro_rules! call {
            ($name:ident, $request:expr) => {
                node.$name(with_token(token, $request)).await.map(|it| format!("{:?}", it.into_inner()))
            };
        }
        let answer = match method {
            "GetLedger" => call!(get_ledger, v1::Empty {}),
            "GetLeaders" => call!(get_leaders, v1::Empty {}),
            "Submit" => call!(submit, v1::SubmitRequest { payment }),
            "GetStatus" => call!(get_status, about),
            "GetPayment" => call!(get_payment, about),
            "GetWatermark" => call!(get_watermark, about),
            "GetCoin" => call!(
                get_coin,
                v1::CoinRequest { coin: [&key[..], &[0, 0]].concat().into(), any_asset: false }
            ),
            "GetAccess" => call!(get_access, v1::AccessRequest { owner: key, ..Default::default() }),
            "Reserve" => call!(reserve, v1::ReserveRequest { key: key.clone(), value: key }),
            "UseLocker" => {
                call!(use_locker, v1::LockerRequest { key: key.slice(..16), ..Default::default() })
            }
            "Ask" => {
                let questions = Vec::from_iter(v1::Questions::pack([(1, ClientRequest::Submit(payment))]));
                let asking = node.ask(with_token(token, futures::stream::iter(questions)));
                let Ok(answers) = asking.await else { return false };
                let Ok(Some(answers)) = answers.into_inner().message().await else { return false };
                Ok(format!("{:?}", answers))
            }
            "Read" => {
                return FeedClient::new(channel)
                    .read(with_token(token, v1::FeedRequest::default()))
                    .await
                    .is_ok();
            }
            _ => panic!("add a sample request for {method}"),
        };
        answer.is_ok_and(|it| !it.contains("Retry"))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_token_gets_nothing_on_any_route_of_a_cut_off_node_or_its_index() {
    let cluster = TestCluster::start_as(Spec { secure: true, proxied: true, ..Spec::new(3) }).await;
    let token = issue_admin(&cluster, "leaked", None).await;
    let paid = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 1)]));
    cluster.via(2).submit(&paid).await.unwrap();
    let (node, database) =
        (cluster.endpoints[2].clone(), cluster.local.dir().join("index.db").display().to_string());
    let index = index_on(&cluster, 0, &[database], &["--endpoints", node.url()]);
    let index_door =
        Endpoint::new(&index.api.url).unwrap().with_ca(std::fs::read(cluster.local.ca_path()).unwrap());
    let thief = Thief { cluster: &cluster, token, paid };

    let of_node =
        [described_paths(&node).await, operators_paths()].concat().into_iter().map(|it| (&node, it));
    let of_index = described_paths(&index_door).await.into_iter().map(|it| (&index_door, it));
    let routes = Vec::from_iter(of_node.chain(of_index).filter(|(_, path)| !OPEN.contains(&path.as_str())));
    assert!(routes.len() >= 35, "{}", routes.len());
    for method in grpc_methods() {
        eventually(&format!("{method} to work"), async || thief.is_told(&method).await.then_some(())).await;
    }
    let balance = routes.iter().find(|(_, path)| path.ends_with("/balance")).unwrap();
    eventually("a balance", async || (thief.statuses(balance.0, &balance.1).await == [200]).then_some(()))
        .await;

    cut_off_the_last(&cluster);
    eventually("the revocation", async || cluster.admin(0).revoke("leaked").await.ok()).await;
    let mut told = Vec::new();
    for method in grpc_methods() {
        told.extend(thief.is_told(&method).await.then_some(method));
    }
    let all = join_all(routes.iter().map(|(at, path)| thief.statuses(at, path))).await;
    for ((_, path), statuses) in routes.iter().zip(all) {
        let is_refused = !statuses.is_empty() && statuses.iter().all(|it| [401, 403, 503].contains(it));
        told.extend((!is_refused).then(|| format!("{path} {statuses:?}")));
    }
    assert_eq!(told, [""; 0]);
}

/// A node cannot tell the first moment of a cut from waking up after a pause in which its clocks stood still, and the token was
/// revoked.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_holds_its_lease_shows_no_payment_unless_a_shard_answers() {
    let cluster = TestCluster::start_as(Spec { secure: true, proxied: true, ..Spec::new(3) }).await;
    let token = issue_admin(&cluster, "leaked", None).await;
    let paid = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 1)]));
    cluster.via(2).submit(&paid).await.unwrap();
    let (thief, methods) =
        (Thief { cluster: &cluster, token, paid }, ["GetPayment", "GetCoin", "GetAccess", "Read"]);
    let told = async || join_all(methods.map(|it| thief.is_told(it))).await;
    eventually("all to work", async || (told().await == [true; 4]).then_some(())).await;

    cut_off_the_last(&cluster);
    let (has_lease, told) = tokio::join!(thief.is_told("GetLedger"), told());
    assert_eq!((has_lease, told), (true, vec![false; 4]));
}

fn cut_off_the_last(cluster: &TestCluster) {
    let hosts = Vec::from_iter(cluster.local.nodes().iter().map(|it| it.peer_listen.ip()));
    for &other in &hosts[..2] {
        cluster.network.cut(other, hosts[2]);
        cluster.network.cut(hosts[2], other);
    }
}
