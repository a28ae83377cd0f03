//! The feed on real clusters, with no faults. The scenario `feed` has those.

use std::collections::BTreeSet;
use std::time::SystemTime;

use tokio::time::timeout;
use tollgate_admin::{CredentialInfo, Scope};
use tollgate_client::Endpoint;
use tollgate_client::feed::{FeedCursor, FeedError, FeedReader, IdRange, OwnerFilter};
use tollgate_local::Spec;
use tollgate_payment::{Draft, PaymentId, PublicKey, SecretKey};

use crate::support::{PATIENCE, TestCluster, eventually, new_key, to};

async fn mint_to(cluster: &TestCluster, owner: &SecretKey, count: usize) -> BTreeSet<PaymentId> {
    let mints =
        Vec::from_iter((0..count).map(|_| cluster.sign(&Draft::mint(rand::random(), vec![to(owner, 10)]))));
    cluster.accept_all(&mints).await;
    mints.iter().map(|mint| mint.id()).collect()
}

fn now_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

/// Everything that the reader has yet to give, with its timestamps.
async fn read_to_now(reader: &mut FeedReader) -> Result<Vec<(PaymentId, u64)>, FeedError> {
    let (now, mut read) = (now_us(), Vec::new());
    let reading = async {
        while reader.complete_until() < now {
            read.extend(reader.next().await?.into_iter().map(|payment| (payment.id, payment.timestamp)));
        }
        Ok(())
    };
    let ending = timeout(PATIENCE, reading).await;
    ending.unwrap_or_else(|_| panic!("the feed is stuck: {:?}", reader.trouble())).map(|()| read)
}

#[track_caller]
fn assert_exactly(read: &[(PaymentId, u64)], expected: impl IntoIterator<Item = PaymentId>) {
    let mut ids = Vec::from_iter(read.iter().map(|(id, _)| *id));
    ids.sort();
    assert_eq!(ids, Vec::from_iter(BTreeSet::from_iter(expected)));
}

#[tokio::test]
async fn any_endpoint_serves_the_archive_and_then_the_spools_through_splits() {
    let settings = vec![("archive_interval_s".into(), "1".into())];
    let cluster = TestCluster::start_as(Spec { settings, ..Spec::new(5) }).await;
    let reader = |node: usize, cursor| {
        FeedReader::new([cluster.endpoints[node].clone()], cursor, OwnerFilter::default()).unwrap()
    };
    let first = mint_to(&cluster, &cluster.alice, 300).await;
    let mut early = reader(0, FeedCursor::default());
    assert_exactly(&read_to_now(&mut early).await.unwrap(), first.clone());
    let saved = early.cursor().to_bytes();

    let mut settings = cluster.admin(0).status().await.unwrap().settings;
    settings.split_coins = 40;
    cluster.admin(0).configure(&settings).await.unwrap();
    eventually("a split", async || (cluster.shards().await.len() > 8).then_some(())).await;
    let second = mint_to(&cluster, &cluster.alice, 100).await;
    let read = read_to_now(&mut early).await.unwrap();
    assert_exactly(&read, second.clone());

    let third = mint_to(&cluster, &cluster.alice, 50).await;
    let all = || first.iter().chain(&second).chain(&third).copied();
    let (since, range) =
        (read.iter().map(|(_, time)| *time).max().unwrap(), IdRange { first: 1 << 30, last: 3 << 30 });
    let mut readers = [
        reader(1, FeedCursor::from_bytes(&saved).unwrap()),
        reader(2, FeedCursor::new(range, 0)),
        reader(3, FeedCursor::new(IdRange::ALL, since)),
        FeedReader::new(cluster.endpoints.clone(), FeedCursor::default(), OwnerFilter::default()).unwrap(),
    ];
    let reads = futures::future::try_join_all(readers.iter_mut().map(read_to_now)).await.unwrap();
    assert_exactly(&reads[0], second.union(&third).copied());
    assert_exactly(&reads[1], all().filter(|id| range.contains(id)));
    assert_exactly(&reads[2], third.clone());
    assert_exactly(&reads[3], all());

    let command = tokio::process::Command::new(env!("CARGO_BIN_EXE_tollgate"))
        .args(["feed", "--until", "now", "--json", "--endpoint", cluster.endpoints[4].url()])
        .output();
    let printed = String::from_utf8(timeout(PATIENCE, command).await.unwrap().unwrap().stdout).unwrap();
    let lines = printed.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let ids = lines.filter_map(|line| Some((line["id"].as_str()?.parse().unwrap(), 0)));
    assert_exactly(&Vec::from_iter(ids), all());
}

#[tokio::test]
async fn a_token_sees_only_its_own_owners_and_only_until_it_is_revoked() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    let (alice, bob) = (cluster.alice.public(), new_key());
    let issue = async |name: &str, scope, owners: &[PublicKey]| {
        let (scopes, owners) = ([scope].into(), owners.iter().copied().collect());
        let wanted =
            CredentialInfo { name: name.into(), scopes, expires_unix_s: None, rate_limit: None, owners };
        let token = cluster.admin(0).issue(&wanted).await.ok()?.token;
        let is_known = async || cluster.admin(0).credentials().await.ok()?.contains(&wanted).then_some(());
        eventually("the credential to be known", is_known).await;
        Some(cluster.endpoints[0].clone().with_token(&token).unwrap())
    };
    let reader = |endpoint: &Endpoint, owners: &[PublicKey]| {
        FeedReader::new([endpoint.clone()], FeedCursor::default(), OwnerFilter::of(owners.iter().copied()))
            .unwrap()
    };
    assert!(issue("limited-admin", Scope::Admin, &[alice]).await.is_none());
    let payer = issue("payer", Scope::Pay, &[]).await.unwrap();
    let auditor = issue("auditor", Scope::Feed, &[]).await.unwrap();
    let shop = issue("shop", Scope::Feed, &[alice]).await.unwrap();

    let to_bob = mint_to(&cluster, &bob, 10).await;
    let coins = cluster.coins(10).await;
    let spend = cluster.sign(&Draft::transfer(vec![coins[0]], vec![to(&bob, 10)]));
    cluster.via(0).submit(&spend).await.unwrap();

    let (mut of_shop, mut of_bob) = (reader(&shop, &[]), reader(&auditor, &[bob.public()]));
    let (shop_read, bob_read) = tokio::join!(read_to_now(&mut of_shop), read_to_now(&mut of_bob));
    assert_exactly(&shop_read.unwrap(), coins.iter().map(|coin| coin.coin.payment).chain([spend.id()]));
    assert_exactly(&bob_read.unwrap(), to_bob.into_iter().chain([spend.id()]));

    for mut refused in [reader(&payer, &[]), reader(&shop, &[alice, bob.public()])] {
        assert!(matches!(read_to_now(&mut refused).await, Err(FeedError::Denied(_))));
    }
    cluster.admin(0).revoke("shop").await.unwrap();
    let until_refused = async { while of_shop.next().await.is_ok() {} };
    timeout(PATIENCE, until_refused).await.expect("the open call ends");
}
