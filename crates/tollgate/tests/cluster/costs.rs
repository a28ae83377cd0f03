//! A client pays for what its requests cost, whatever their shape.

use futures::future::join_all;
use serde_json::json;
use tollgate_admin::{CredentialInfo, Scope};
use tollgate_client::Client;
use tollgate_local::Spec;
use tollgate_payment::PaymentId;
use tollgate_proto::v1::{self, tollgate_client::TollgateClient};

use crate::support::*;

/// Returns a token that may incur a cost of 1 a second, once the node knows it.
async fn slow_token(cluster: &TestCluster) -> String {
    let (scopes, owners, rate_limit) = ([Scope::Pay].into(), [].into(), 1.try_into().ok());
    let wanted = CredentialInfo { name: "slow".into(), scopes, expires_unix_s: None, rate_limit, owners };
    let token = eventually("a token", async || cluster.admin(0).issue(&wanted).await.ok()).await.token;
    let client = Client::new([cluster.endpoints[0].clone().with_token(&token).unwrap()]).unwrap();
    eventually("the token to be known", async || client.status(PaymentId([7; 32])).await.ok()).await;
    token
}

#[tokio::test]
async fn malformed_requests_are_charged_on_every_kind_of_route() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    let token = slow_token(&cluster).await;
    let ca = reqwest::Certificate::from_pem(&std::fs::read(cluster.local.ca_path()).unwrap()).unwrap();
    let _already_installed = std::sync::Arc::unwrap_or_clone(tollgate_pki::provider()).install_default();
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([ca]).build().unwrap();
    let send = async |route: &str, body: Option<String>| {
        let url = format!("{}/v1/{route}", cluster.endpoints[0].url().trim_end_matches('/'));
        let request = body.map_or_else(|| http.get(&url), |body| http.post(&url).body(body));
        request.bearer_auth(&token).send().await.unwrap().text().await.unwrap()
    };
    let truncated = json!({ "encoded": "0100" });

    // The bucket starts with 18,425.
    let batch = json!({ "payments": vec![&truncated; 10_000] }).to_string();
    assert_eq!(send("batches", Some(batch.clone())).await.matches(r#""malformed""#).count(), 10_000);
    assert!(send("batches", Some(batch)).await.matches(r#""rate_limited""#).count() > 1000);

    let bad = [("payments", Some(truncated.to_string())), ("batches", Some("{".into())), ("coins/x", None)];
    for (route, body) in bad {
        let answers = join_all((0..40).map(|_| send(route, body.clone()))).await;
        assert!(answers.iter().any(|it| it.contains("rate_limited")), "{route}: {}", answers[0]);
    }
    let grpc = TollgateClient::new(cluster.grpc(0).connect().await.unwrap());
    let ask = async |_| grpc.clone().reserve(with_token(&token, v1::ReserveRequest::default())).await;
    let codes = Vec::from_iter(join_all((0..40).map(ask)).await.into_iter().map(|it| it.unwrap_err().code()));
    assert!(codes.contains(&tonic::Code::ResourceExhausted), "{codes:?}");
}
