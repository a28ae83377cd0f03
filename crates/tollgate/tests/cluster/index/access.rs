//! A token sees only its own owners, on every route.

use std::collections::HashSet;

use serde_json::json;
use tollgate_index_rig::{Behaviour, Receiver};
use tollgate_payment::Address;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_token_sees_only_its_own_owners_and_a_revoked_one_nothing() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    let (index, shop) = (index_on(&cluster, 0, &sqlite(&cluster, "index"), &LOOPBACK), new_key());
    let credential = |arguments: &str| {
        let output = cluster.local.command().arg("credential").args(arguments.split(' ')).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        index.api.with_token(Some(String::from_utf8(output.stdout).unwrap().trim()))
    };
    let own = credential(&format!("issue shop --scope feed --owner {}", Address(shop.public())));
    let auditor = credential("issue auditor --scope feed");
    let (receiver, control) =
        tokio::try_join!(Receiver::start(Behaviour::Accept), Receiver::start(Behaviour::Accept)).unwrap();
    own.set_webhook(shop.public(), &receiver.url, Receiver::SECRET).await.unwrap();
    index.api.set_webhook(shop.public(), &control.url, Receiver::SECRET).await.unwrap();
    mint(&cluster, &shop, &[5], b"").await;
    for api in [&own, &auditor] {
        assert_eq!(api.get(shop.public(), "balance?wait_for=now").await.unwrap()["balance"], "5");
    }
    assert_eq!(refusal(&auditor, shop.public(), "webhooks").await, "403 other_owner");
    eventually("a webhook", async || receiver.accepted().pop()).await;

    let description = IndexApi::answer(own.request(Method::GET, "/v1/openapi.json")).await.unwrap().1;
    let assert_refused = async |api: &IndexApi, owner: PublicKey, expected: &str| {
        let mut routes = 0;
        for (path, methods) in
            description["paths"].as_object().unwrap().iter().filter(|it| it.0 != "/v1/index")
        {
            for method in methods.as_object().unwrap().keys() {
                let path = path.replace("{address}", &owner.to_string()).replace("{id}", "0");
                let transfer =
                    json!({ "from": Address(owner), "key": "k", "refund": { "payment": "07".repeat(32) } });
                let body =
                    if path == "/v1/transfers" { json!({ "transfers": [transfer] }) } else { json!({}) };
                let request = api.request(method.to_uppercase().parse().unwrap(), &path).json(&body);
                let answer = match IndexApi::answer(request).await.unwrap() {
                    // Each transfer of a request has its own owner, and so its own refusal.
                    (200, it) if it["results"][0]["state"] == "refused" => {
                        (403, it["results"][0]["error"].clone())
                    }
                    answer => answer,
                };
                assert_eq!(describe(answer), expected, "{method} {path}");
                routes += 1;
            }
        }
        assert!(routes >= 8);
    };
    assert_refused(&own, cluster.alice.public(), "403 other_owner").await;
    assert_refused(&own.with_token(None), shop.public(), "401 credential_missing").await;
    assert_refused(&own.with_token(Some("guess")), shop.public(), "401 credential_unknown").await;
    assert_refused(
        &own.with_token(Some(&cluster.local.client_token().unwrap())),
        shop.public(),
        "403 scope_missing",
    )
    .await;

    let waiting =
        own.about(Method::GET, shop.public(), "payments?reference=late&wait_for_match=true&timeout_s=60");
    let waiting = tokio::spawn(IndexApi::answer(waiting));
    credential("revoke shop");
    assert_refused(&own, shop.public(), "401 credential_revoked").await;
    // A new webhook may be sent its first payment twice, if the index reads it from the log before it has stored it.
    let told =
        |it: &Receiver| HashSet::<_>::from_iter(it.accepted().iter().map(|it| it.1["id"].to_string())).len();
    let requests_before = receiver.requests();
    mint(&cluster, &shop, &[6], b"late").await;
    assert_eq!(describe(waiting.await.unwrap().unwrap()), "401 credential_revoked");
    let is_held = async || {
        let hooks = index.api.get(shop.public(), "webhooks").await.unwrap().to_string();
        (hooks.contains("no longer valid") && told(&control) == 2).then_some(())
    };
    eventually("the revoked token's webhook to be held", is_held).await;
    assert_eq!((receiver.requests(), told(&receiver)), (requests_before, 1));

    index.api.set_webhook(shop.public(), &receiver.url, Receiver::SECRET).await.unwrap();
    eventually("the held webhook", async || (told(&receiver) == 2).then_some(())).await;
}

/// A `POST` that follows a redirect becomes a `GET`, and may leave TLS behind.
#[tokio::test(flavor = "multi_thread")]
async fn the_sdk_follows_no_redirect() {
    let elsewhere = Receiver::start(Behaviour::Accept).await.unwrap();
    let proxy = Receiver::start(Behaviour::RedirectTo(elsewhere.url.clone())).await.unwrap();
    let endpoint = tollgate_client::Endpoint::new(proxy.url.trim_end_matches("/hook")).unwrap();
    let sdk = tollgate_client::index::Index::new(endpoint).unwrap().with_deadline(Default::default());
    assert!(sdk.balance(Address(new_key().public())).await.is_err());
    assert_eq!((proxy.requests(), elsewhere.requests()), (1, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_token_without_a_rate_limit_has_a_locker() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    for (arguments, has_one) in [("shop", false), ("index --no-rate-limit", true)] {
        let arguments = format!("credential issue {arguments} --scope pay,feed");
        let token = cluster.local.command().args(arguments.split(' ')).output().unwrap().stdout;
        let endpoint = cluster.endpoints[0].clone().with_token(String::from_utf8(token).unwrap().trim());
        let client = tollgate_client::Client::new(endpoint).unwrap().with_deadline(PATIENCE);
        let request = tollgate_proto::v1::LockerRequest { key: vec![0; 16].into(), ..Default::default() };
        assert_eq!(client.use_locker(&request).await.is_ok(), has_one);
    }
}

/// It could log no webhook.
#[tokio::test(flavor = "multi_thread")]
async fn an_index_whose_token_has_a_rate_limit_refuses_to_run() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    let issue = "credential issue index --scope pay,feed".split(' ');
    let token = String::from_utf8(cluster.local.command().args(issue).output().unwrap().stdout).unwrap();
    let log =
        exit_of(&mut index_on(&cluster, 0, &sqlite(&cluster, "index"), &["--token", token.trim()])).await;
    assert!(log.contains("--no-rate-limit"), "{log}");
}
