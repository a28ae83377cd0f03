//! Webhooks arrive, are retried, and go only where they may.

use std::collections::BTreeSet;

use serde_json::json;
use tollgate_client::{Endpoint, index::Index};
use tollgate_index_rig::{Behaviour, Disk, Postgres, Receiver};
use tollgate_payment::Address;

use super::*;
use crate::feed::mint_to;
use crate::feed_command::shim;

pub fn told(receiver: &Receiver) -> BTreeSet<String> {
    receiver.accepted().iter().map(|(_, it)| it["data"]["payment"]["id"].as_str().unwrap().into()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn webhooks_outlast_failures_and_a_kill_and_dead_receivers_delay_nobody() {
    let run = async |is_postgres: bool| {
        // Two indexes with one token would both send every webhook.
        let (cluster, server) = tokio::join!(small_cluster(), Postgres::new(&[]));
        let database =
            if is_postgres { vec![server.as_ref().unwrap().url()] } else { sqlite(&cluster, "index") };
        let mut index = index_on(&cluster, 0, &database, &LOOPBACK);
        let (owner, start) = (new_key(), async |it| Receiver::start(it).await.unwrap());
        let (healthy, failing, hung) =
            (start(Behaviour::Accept).await, start(Behaviour::Fail).await, start(Behaviour::Hang).await);
        for receiver in [&hung, &failing, &healthy] {
            index.api.set_webhook(owner.public(), &receiver.url, Receiver::SECRET).await.unwrap();
        }
        let mints =
            Vec::from_iter((0..200).map(|_| cluster.sign(&Draft::mint(rand::random(), vec![to(&owner, 3)]))));
        let all = BTreeSet::from_iter(mints.iter().map(|it| it.id().to_string()));
        cluster.accept_all(&mints).await;
        eventually("the healthy receiver's webhooks", async || (told(&healthy) == all).then_some(())).await;
        assert!(
            (1..=64).contains(&hung.requests()),
            "its first round is still under way: {}",
            hung.requests()
        );
        let (_, event) = &healthy.accepted()[0];
        assert_eq!(
            (&event["type"], &event["data"]["payment"]["received"]),
            (&json!("payment.received"), &json!("3"))
        );
        let says_why = async || {
            index.api.get(owner.public(), "webhooks").await.unwrap().to_string().find("answered 500")
        };
        eventually("the failure to be shown", says_why).await;

        index.kill();
        let missed = mint(&cluster, &owner, &[1], b"").await.id().to_string();
        [&failing, &hung].iter().for_each(|it| it.behave(Behaviour::Accept));
        index.start().unwrap();
        let all = &all | &BTreeSet::from([missed]);
        for receiver in [&healthy, &failing, &hung] {
            eventually("every webhook", async || (told(receiver) == all).then_some(())).await;
            let ids = BTreeSet::from_iter(receiver.accepted().iter().map(|(_, it)| it["id"].to_string()));
            assert_eq!(ids.len(), all.len(), "a repeat has the same ID");
        }

        let hook = index.api.set_webhook(owner.public(), &hung.url, Receiver::SECRET).await.unwrap();
        for status in [204, 404] {
            let remove = index.api.about(
                Method::DELETE,
                owner.public(),
                &format!("webhooks/{}", hook["id"].as_str().unwrap()),
            );
            assert_eq!(IndexApi::answer(remove).await.unwrap().0, status);
        }
        assert_eq!(
            index.api.get(owner.public(), "webhooks").await.unwrap()["webhooks"].as_array().unwrap().len(),
            2
        );
    };
    tokio::join!(run(false), run(true));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_webhook_follows_a_redirect_or_goes_to_a_private_address_by_default() {
    let (cluster, inner) = (small_cluster().await, Receiver::start(Behaviour::Accept).await.unwrap());
    let (database, alice) = (sqlite(&cluster, "index"), cluster.alice.public());
    let outer = Receiver::start(Behaviour::RedirectTo(inner.url.clone())).await.unwrap();
    let trouble = async |index: &IndexProcess, words: &str, count: usize| {
        let is_shown = async || {
            let hooks = index.api.get(alice, "webhooks").await.unwrap().to_string();
            (hooks.matches(words).count() == count).then_some(())
        };
        eventually(words, is_shown).await;
    };
    let (lenient, by_name) =
        (index_on(&cluster, 0, &database, &LOOPBACK), outer.url.replace("127.0.0.1", "localhost"));
    for url in [&outer.url, &by_name] {
        lenient.api.set_webhook(alice, url, Receiver::SECRET).await.unwrap();
    }
    mint(&cluster, &cluster.alice, &[1], b"").await;
    trouble(&lenient, "answered 307", 2).await;
    drop(lenient);

    let strict = index_on(&cluster, 0, &database, &[]);
    for url in [inner.url.clone(), inner.url.replace("127.0.0.1", "localhost")] {
        let set = strict.api.about(Method::POST, alice, "webhooks").json(&json!({ "url": url }));
        assert_eq!(describe(IndexApi::answer(set).await.unwrap()), "400 bad_request url");
    }
    trouble(&strict, "not public", 2).await;
    assert_eq!(inner.requests(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sdk_lists_and_deletes_webhooks() {
    let (cluster, receiver) = (small_cluster().await, Receiver::start(Behaviour::Accept).await.unwrap());
    let (index, shop) =
        (index_on(&cluster, 0, &sqlite(&cluster, "index"), &LOOPBACK), Address(new_key().public()));
    let set = index.api.set_webhook(shop.0, &receiver.url, Receiver::SECRET).await.unwrap();
    let sdk = Index::new(Endpoint::new(&index.api.url).unwrap()).unwrap();
    let [listed] = &sdk.webhooks(shop).await.unwrap()[..] else { panic!("there is one") };
    assert_eq!((&listed.url, &json!(listed.id)), (&receiver.url, &set["id"]));
    for _ in 0..2 {
        sdk.delete_webhook(shop, listed).await.unwrap();
        assert_eq!(sdk.webhooks(shop).await.unwrap(), []);
    }
}

/// A proxy keeps a copy of each change, as a paused process of the index would.
#[tokio::test(flavor = "multi_thread")]
async fn late_copies_of_the_sdks_requests_undo_nothing() {
    let (cluster, receiver) = (small_cluster().await, Receiver::start(Behaviour::Accept).await.unwrap());
    let (index, shop) =
        (index_on(&cluster, 0, &sqlite(&cluster, "index"), &LOOPBACK), Address(new_key().public()));
    let (api, (keep, copies)) = (index.api.clone(), std::sync::mpsc::channel());
    let forward = async move |method: Method, uri: axum::http::Uri, body: bytes::Bytes| {
        let request = api
            .request(method.clone(), &uri.to_string())
            .header("content-type", "application/json")
            .body(body);
        if method != Method::GET {
            keep.send(request.try_clone().unwrap()).unwrap();
        }
        let (status, body) = IndexApi::answer(request).await.unwrap();
        (reqwest::StatusCode::from_u16(status).unwrap(), axum::Json(body))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let sdk =
        Index::new(Endpoint::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap()).unwrap();
    let sdk = sdk.with_deadline(PATIENCE);
    tokio::spawn(async { axum::serve(listener, axum::Router::new().fallback(forward)).await });

    sdk.set_webhook(shop, &receiver.url).await.unwrap();
    sdk.delete_webhook(shop, &sdk.webhooks(shop).await.unwrap()[0]).await.unwrap();
    let urls = ["", "/a", "/b"].map(|it| format!("{}{it}", receiver.url));
    futures::future::try_join_all(urls.iter().map(|it| sdk.set_webhook(shop, it))).await.unwrap();
    for copy in Vec::from_iter(copies.try_iter()) {
        assert_eq!(describe(IndexApi::answer(copy).await.unwrap()), "409 webhooks_changed");
    }
    assert_eq!(sdk.webhooks(shop).await.unwrap().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn late_copies_of_requests_without_a_revision_stop_no_delivery() {
    let cluster = small_cluster().await;
    for is_postgres in [false, true] {
        let (disk, shop) = (tollgate_index_rig::Disk::empty(is_postgres).await.unwrap(), new_key());
        let (index, receiver) = (
            index_on(&cluster, 0, &[disk.location()], &LOOPBACK),
            Receiver::start(Behaviour::Accept).await.unwrap(),
        );
        let body = serde_json::json!({ "url": receiver.url });
        let set = || IndexApi::answer(index.api.about(Method::POST, shop.public(), "webhooks").json(&body));
        let path = format!("webhooks/{}", set().await.unwrap().1["id"].as_str().unwrap());
        let delete = || IndexApi::answer(index.api.about(Method::DELETE, shop.public(), &path));
        assert_eq!(delete().await.unwrap().0, 204);
        assert_eq!(describe(set().await.unwrap()), "409 webhook_was_removed revision");
        assert_eq!(index.api.get(shop.public(), "webhooks").await.unwrap()["webhooks"], json!([]));
        let confirmed =
            index.api.set_webhook_again(shop.public(), &receiver.url, Receiver::SECRET).await.unwrap();

        assert_eq!(set().await.unwrap().1["id"], confirmed["id"]);
        let paid = mint(&cluster, &shop, &[5], b"").await.id().to_string();
        eventually("a delivery that the shop can verify", async || told(&receiver).take(&paid)).await;
        assert_eq!(describe(delete().await.unwrap()), "404 no_such_webhook");
    }
}

/// To an index whose clock is four days ahead, it has been down for that long.
#[tokio::test(flavor = "multi_thread")]
async fn deliveries_outlast_a_failure_after_days_without_an_index_and_a_clock_that_is_set_back() {
    let (cluster, receiver) = (small_cluster().await, Receiver::start(Behaviour::Fail).await.unwrap());
    let mut index = index_on(&cluster, 0, &sqlite(&cluster, "index"), &LOOPBACK);
    let (alice, offset) = (cluster.alice.public(), cluster.local.dir().join("offset"));
    index.api.set_webhook(alice, &receiver.url, Receiver::SECRET).await.unwrap();
    index.kill();
    mint_to(&cluster, &cluster.alice, 100).await;

    std::fs::write(&offset, (4 * 86_400i64).to_ne_bytes()).unwrap();
    let clock = shim(&cluster, include_str!("../../../../testing/chaos/src/faults/clock.c"));
    index.command().env("LD_PRELOAD", clock).env("FAULT_SIZE_FILE", offset);
    index.start().unwrap();
    assert_eq!(balance(&index, alice).await, 1000);
    let says_why = async || index.api.get(alice, "webhooks").await.unwrap().to_string().find("answered 500");
    eventually("a failed round", says_why).await;

    index.kill();
    index.command().env_remove("LD_PRELOAD");
    index.start().unwrap();
    // What was signed with the wrong clock has all been read once this answers.
    assert_eq!(balance(&index, alice).await, 1000);
    receiver.reset();
    eventually("every webhook", async || (told(&receiver).len() == 100).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hung_receiver_with_thousands_of_webhooks_delays_no_other() {
    let (cluster, disk) = (small_cluster().await, Disk::empty(true).await.unwrap());
    let (hung, sound) =
        (Receiver::start(Behaviour::Hang).await.unwrap(), Receiver::start(Behaviour::Accept).await.unwrap());
    let (index, merchants) =
        (index_on(&cluster, 0, &[disk.location()], &LOOPBACK), [(); 270].map(|()| new_key()));
    for url in (0..8).map(|it| format!("{}/{it}", hung.url)) {
        for some in merchants.chunks(30) {
            let sets = some.iter().map(|it| index.api.set_webhook(it.public(), &url, Receiver::SECRET));
            futures::future::try_join_all(sets).await.unwrap();
        }
    }
    index.api.set_webhook(cluster.alice.public(), &sound.url, Receiver::SECRET).await.unwrap();
    let payout = Draft::mint(rand::random(), merchants.iter().map(|it| to(it, 1)).collect());
    cluster.accept_all(&[cluster.sign(&payout)]).await;
    eventually("the first rounds", async || (hung.requests() > 100).then_some(())).await;
    mint_to(&cluster, &cluster.alice, 1).await;
    eventually("the shop's webhook", async || told(&sound).pop_first()).await;
    assert!(hung.requests() < 2048, "it came only after the others had taken every round");
}
