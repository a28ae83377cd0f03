//! One token can neither fill a node, nor hold up other clients, nor read what is not its own.

use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::sleep;
use tollgate_admin::{CredentialInfo, Scope};
use tollgate_client::feed::{FeedCursor, FeedReader, IdRange, OwnerFilter};
use tollgate_client::{Client, Endpoint, FoundPayment};
use tollgate_local::Spec;
use tollgate_payment::{
    ClientRequest, ClientResponse, Draft, MAX_OUTPUTS, PaymentId, PublicKey, RetryReason, Verdict,
};
use tollgate_proto::v1::{self, feed_client::FeedClient, tollgate_client::TollgateClient};
use tonic::transport::Channel;

use crate::support::*;

/// The token of the shop in docs/feed.md: it may see one owner's payments, and has the default rate limit.
async fn shop_token(cluster: &TestCluster, scopes: &[Scope], owner: PublicKey) -> String {
    let wanted = CredentialInfo {
        name: "shop".into(),
        scopes: scopes.iter().copied().collect(),
        expires_unix_s: None,
        rate_limit: Some(20_000.try_into().unwrap()),
        owners: [owner].into(),
    };
    let token = eventually("a token", async || cluster.admin(0).issue(&wanted).await.ok()).await.token;
    sleep(Duration::from_secs(2)).await;
    token
}

async fn connect(cluster: &TestCluster) -> FeedClient<Channel> {
    FeedClient::new(cluster.grpc(0).connect().await.unwrap())
}

fn request(token: &str, cursor: &FeedCursor) -> tonic::Request<v1::FeedRequest> {
    with_token(token, v1::FeedRequest { cursor: Some(cursor.into()), ..Default::default() })
}

/// A cursor at the start of every founding shard.
async fn first_cursor(endpoint: &Endpoint) -> FeedCursor {
    let mut reader =
        FeedReader::new([endpoint.clone()], FeedCursor::default(), OwnerFilter::default()).unwrap();
    while reader.cursor().epoch().is_none() {
        reader.next().await.unwrap();
    }
    reader.cursor().clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_with_invented_places_does_not_fill_a_node() {
    /// A token may have 32.
    const CALLS: usize = 32;
    /// As many as fit in a request of 1 MiB.
    const PLACES: u32 = 74_000;
    let settings = vec![("memory_limit".into(), "4GiB".into())];
    let cluster = TestCluster::start_as(Spec { secure: true, settings, ..Spec::new(3) }).await;
    let shop = shop_token(&cluster, &[Scope::Feed], new_key().public()).await;
    let genuine = first_cursor(&cluster.endpoints[0]).await;
    let invented = genuine.part((1..=PLACES).map(|prefix| {
        let mut place = *genuine.places().next().unwrap();
        place.range = IdRange { first: prefix, last: prefix };
        place
    }));
    let before = resident_mb(&cluster, 0);
    println!("a request has {} bytes; node-1 holds {before} MB", invented.to_bytes().len());

    let feed = connect(&cluster).await;
    let hold = |_| {
        let (mut feed, request) = (feed.clone(), request(&shop, &invented));
        tokio::spawn(async move {
            match feed.read(request).await.map(tonic::Response::into_inner) {
                Ok(mut batches) => while batches.message().await.is_ok() {},
                Err(refusal) => assert_eq!(refusal.code(), tonic::Code::ResourceExhausted),
            }
        })
    };
    let (calls, mut most) = (Vec::from_iter((0..CALLS).map(hold)), 0);
    for second in 1..=25 {
        sleep(Duration::from_secs(1)).await;
        most = most.max(resident_mb(&cluster, 0));
        // Another client pays through another node.
        let mint = cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 1)]));
        let answer = cluster.via(1).ask_once(ClientRequest::Submit(mint.bytes().clone())).await;
        println!(
            "{second:2} s: node-1 holds {} MB; a payment at node-2: {answer:?}",
            resident_mb(&cluster, 0)
        );
    }
    calls.iter().for_each(|call| call.abort());
    assert!(most < before + 1000, "one token took a node from {before} MB to {most} MB");
}

#[tokio::test(flavor = "multi_thread")]
async fn payments_that_are_asked_for_and_never_read_do_not_fill_a_node() {
    let settings = vec![("memory_limit".into(), "4GiB".into()), ("archive_interval_s".into(), "1".into())];
    let cluster = TestCluster::start_as(Spec { secure: true, settings, ..Spec::new(3) }).await;
    let token = cluster.local.client_token().unwrap();
    // The largest payment, of 364 kB.
    let owners = Vec::from_iter((0..2048).map(|_| new_key()));
    let outputs = Vec::from_iter(owners.iter().map(|owner| to(owner, 1)));
    let mint = cluster.sign(&Draft::mint(0, outputs.clone()));
    let inputs = (0..2048).map(|index| mint.payment().spend(index)).collect();
    let large = Draft::repeatable_transfer(inputs, outputs).expiring(*EXPIRY).seal().unwrap();
    let large = large.sign(&cluster.ledger, &Vec::from_iter(&owners)).unwrap();
    cluster.accept_all(&[mint, large.clone()]).await;
    sleep(Duration::from_secs(3)).await;
    let before = resident_mb(&cluster, 0);

    // 64 connections of 250 calls are within the limits of one token. With no window, no response can be sent.
    let mut calls = Vec::new();
    for connection in 1..=64 {
        let channel = cluster.grpc(0).initial_stream_window_size(0).connect().await.unwrap();
        for _ in 0..250 {
            let mut client = TollgateClient::new(channel.clone());
            let request = with_token(
                &token,
                v1::StatusRequest { payment_id: large.id().0.to_vec().into(), wait_ms: 0 },
            );
            calls.push(tokio::spawn(async move { client.get_payment(request).await }));
            if calls.len() % 10 == 0 {
                sleep(Duration::from_millis(10)).await;
            }
        }
        if connection % 8 == 0 {
            println!("{} calls: node-1 holds {} MB", calls.len(), resident_mb(&cluster, 0));
        }
    }
    sleep(Duration::from_secs(45)).await;
    let after = resident_mb(&cluster, 0);
    let mint = cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 1)]));
    let answer = cluster.via(1).ask_once(ClientRequest::Submit(mint.bytes().clone())).await;
    println!("45 s later node-1 holds {after} MB; a payment at node-2: {answer:?}");
    assert!(after < before + 1000, "one token took a node from {before} MB to {after} MB");
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_are_dropped_do_not_stop_the_feed_of_others() {
    const ATTACK: Duration = Duration::from_secs(3);
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    let shop = shop_token(&cluster, &[Scope::Feed], new_key().public()).await;
    let start = first_cursor(&cluster.endpoints[0]).await;
    // 8 MB of past payments, none of which is the shop's.
    let wide = |_| cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 1); MAX_OUTPUTS]));
    for _ in 0..10 {
        cluster.accept_all(&Vec::from_iter((0..10).map(wide))).await;
    }
    // This reader knows every endpoint, so it could turn to another.
    let mut honest =
        FeedReader::new(cluster.endpoints.clone(), FeedCursor::default(), OwnerFilter::default()).unwrap();
    let mut time_to_feed = async |limit: Duration| {
        let began = Instant::now();
        let mut awaited = Vec::from_iter(cluster.coins(60).await.iter().map(|coin| coin.coin.payment));
        while !awaited.is_empty() && began.elapsed() < limit {
            let fed: Vec<PaymentId> = honest.next().await.unwrap().iter().map(|it| it.id).collect();
            awaited.retain(|id| !fed.contains(id));
        }
        println!(
            "after {:.1?}, {} of 60 payments are not fed; trouble: {:?}",
            began.elapsed(),
            awaited.len(),
            honest.trouble()
        );
        began.elapsed()
    };
    time_to_feed(PATIENCE).await;
    time_to_feed(PATIENCE).await;

    let (feed, began) = (connect(&cluster).await, Instant::now());
    let attack = async |_| {
        let mut calls = 0;
        while began.elapsed() < ATTACK {
            let call = feed.clone().read(request(&shop, &start)).await;
            sleep(Duration::from_millis(50)).await;
            drop(call);
            calls += 1;
        }
        calls
    };
    let calls: u32 = join_all((0..24).map(attack)).await.into_iter().sum();
    cluster.admin(1).revoke("shop").await.unwrap();
    sleep(Duration::from_secs(2)).await;
    println!("{calls} calls were begun and dropped in {ATTACK:?}, and the token is now revoked");
    let took = time_to_feed(Duration::from_secs(600)).await;
    assert!(took < Duration::from_secs(10), "new payments took {took:?} to be fed");
}

#[tokio::test]
async fn a_token_for_one_owner_reads_nobody_elses_payments() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    let owner = new_key();
    let shop = shop_token(&cluster, &[Scope::Pay, Scope::Feed], owner.public()).await;
    let shop = cluster.endpoints[0].clone().with_token(&shop).unwrap();
    let mut coin = cluster.coins(1).await[0];
    for _ in 0..20 {
        let payment = cluster.spend(&[coin]);
        cluster.via(0).submit(&payment).await.unwrap();
        coin = payment.payment().spend(0);
    }
    let purchase = cluster.sign(&Draft::repeatable_transfer(vec![coin], vec![to(&owner, 10)]));
    cluster.via(0).submit(&purchase).await.unwrap();

    // The shop knows only its own payment, and follows the inputs.
    let (client, mut next, mut read) = (Client::new([shop]).unwrap(), Some(coin.coin.payment), 0);
    while let Some(id) = next
        && let Ok(FoundPayment::Accepted { signed, .. }) = client.payment(id).await
    {
        (next, read) = (signed.payment().inputs().next().map(|input| input.coin.payment), read + 1);
    }
    assert_eq!(read, 0, "the shop has read its customer's payments back to the mint");
}

/// Any rate limit allows this in the end. The test's is high, and its node is small, only to save time.
#[tokio::test]
async fn one_token_cannot_fill_the_ledger_with_small_coins() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    let (scopes, owners, rate_limit) = ([Scope::Pay].into(), [].into(), Some(std::num::NonZeroU32::MAX));
    let wanted = CredentialInfo { name: "dust".into(), scopes, expires_unix_s: None, rate_limit, owners };
    let token = eventually("a token", async || cluster.admin(0).issue(&wanted).await.ok()).await.token;
    let limit_mb = 2 * resident_mb(&cluster, 0) + 32;
    cluster.local.node_mut(0).kill();
    cluster.local.node_mut(0).set("memory_limit", format!("{limit_mb}MiB"));
    cluster.local.start().await.unwrap();
    let hoarder = Client::new([cluster.endpoints[0].clone().with_token(&token).unwrap()]).unwrap();
    let mint = |amount| cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, amount)]));
    let source = mint(1 << 40);
    cluster.via(0).submit(&source).await.unwrap();

    let is_full = |answer| matches!(answer, Ok(ClientResponse::Submit(Verdict::Retry(it))) if it.reason == RetryReason::LedgerFull);
    let (mut coin, mut was_stopped, began) = (source.payment().spend(0), false, Instant::now());
    while began.elapsed() < 2 * PATIENCE {
        let mut outputs = vec![to(&cluster.alice, 1); 2048];
        outputs[0] = to(&cluster.alice, coin.amount.get() - 2047);
        let dust = cluster.sign(&Draft::repeatable_transfer(vec![coin], outputs));
        let answer = hoarder.ask_once(ClientRequest::Submit(dust.bytes().clone())).await;
        if matches!(answer, Ok(ClientResponse::Submit(Verdict::Accepted))) {
            coin = dust.payment().spend(0);
            continue;
        }
        was_stopped |= is_full(answer);
        let answer = cluster.via(0).ask_once(ClientRequest::Submit(mint(1).bytes().clone())).await;
        assert!(!is_full(answer), "another client is told that the ledger is full");
    }
    assert!(was_stopped, "the token has not come near the limit");
}
