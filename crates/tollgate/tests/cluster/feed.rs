//! The feed on real clusters, with no faults. The scenario `feed` has those.

use std::collections::BTreeSet;
use std::fs;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;
use tollgate_admin::{CredentialInfo, Scope};
use tollgate_client::Endpoint;
use tollgate_client::feed::{FeedCursor, FeedError, FeedReader, IdRange, OwnerFilter};
use tollgate_local::Spec;
use tollgate_payment::{Draft, MAX_OUTPUTS, PaymentId, PublicKey, SecretKey};

use crate::support::{PATIENCE, TestCluster, eventually, new_key, to};

pub async fn mint_to(cluster: &TestCluster, owner: &SecretKey, count: usize) -> BTreeSet<PaymentId> {
    let mints =
        Vec::from_iter((0..count).map(|_| cluster.sign(&Draft::mint(rand::random(), vec![to(owner, 10)]))));
    cluster.accept_all(&mints).await;
    mints.iter().map(|mint| mint.id()).collect()
}

fn now_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

impl TestCluster {
    pub fn reader(&self, cursor: FeedCursor) -> FeedReader {
        FeedReader::new(self.endpoints.clone(), cursor, OwnerFilter::default()).unwrap()
    }
}

/// Everything that the reader has yet to give, with its timestamps.
pub async fn read_to_now(reader: &mut FeedReader) -> Result<Vec<(PaymentId, u64)>, FeedError> {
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
pub fn assert_exactly(read: &[(PaymentId, u64)], expected: impl IntoIterator<Item = PaymentId>) {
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
    // However 300 coins fall on eight shards, one of them has at least 38.
    settings.split_coins = 37;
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

    let command = Command::new(env!("CARGO_BIN_EXE_tollgate"))
        .args(["feed", "--until", "now", "--json", "--endpoint", cluster.endpoints[4].url()])
        .output();
    let printed = String::from_utf8(timeout(PATIENCE, command).await.unwrap().unwrap().stdout).unwrap();
    let lines = printed.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let ids = lines.filter_map(|line| Some((line["id"].as_str()?.parse().unwrap(), 0)));
    assert_exactly(&Vec::from_iter(ids), all());
}

/// A replica that lags gives a reader at the present some earlier payments. The audit shows that every replica has applied them.
async fn wait_until_no_replica_lags(cluster: &TestCluster) {
    cluster.audit().await;
}

/// The variables that give a process such a clock.
pub fn clock_an_hour_ahead(folder: &std::path::Path) -> [(&'static str, std::path::PathBuf); 2] {
    fs::write(folder.join("clock.c"), include_str!("../../../testing/chaos/src/faults/clock.c")).unwrap();
    let arguments = ["-shared", "-fPIC", "-o", "clock.so", "clock.c", "-ldl"];
    assert!(std::process::Command::new("cc").current_dir(folder).args(arguments).status().unwrap().success());
    fs::write(folder.join("offset"), 3600i64.to_ne_bytes()).unwrap();
    [("LD_PRELOAD", folder.join("clock.so")), ("FAULT_SIZE_FILE", folder.join("offset"))]
}

/// A reader's clock that is ahead stands for a ledger time that is behind, as it is after an outage.
#[tokio::test]
async fn since_now_gives_every_later_payment_to_a_reader_whose_clock_is_ahead() {
    let cluster = TestCluster::start().await;
    mint_to(&cluster, &cluster.alice, 20).await;
    wait_until_no_replica_lags(&cluster).await;

    let mut feed = Command::from(cluster.local.command());
    feed.args(["feed", "--since", "now", "--json", "--endpoint", cluster.endpoints[0].url()]);
    feed.envs(clock_an_hour_ahead(cluster.local.dir()));
    let mut feed = feed.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(feed.stdout.take().unwrap()).lines();
    let mut read = Vec::new();
    let mut read_until = async |time| loop {
        let line = timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
        let line: serde_json::Value = serde_json::from_str(&line).unwrap();
        read.extend(line["id"].as_str().map(|id| (id.parse().unwrap(), 0)));
        if line["complete_until"].as_u64() > Some(time) {
            break;
        }
    };
    read_until(0).await;
    let later = mint_to(&cluster, &cluster.alice, 20).await;
    read_until(now_us()).await;
    assert_exactly(&read, later);
}

#[tokio::test]
async fn a_time_ago_counts_from_the_ledgers_present_and_not_from_the_readers_clock() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let minted = mint_to(&cluster, &cluster.alice, 6).await;
    let mut feed = Command::from(cluster.local.command());
    feed.args(["feed", "--since", "10min", "--until", "now", "--json"]);
    let output = feed.envs(clock_an_hour_ahead(cluster.local.dir())).output().await.unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(minted.iter().all(|id| printed.contains(&id.to_string())), "{output:?}");
}

/// The history takes several batches, and the reader starts again from its cursor after each.
#[tokio::test]
async fn a_reader_at_the_present_has_no_complete_time_until_it_has_left_out_all_that_it_will() {
    // A reader would pass over an archived history in one step.
    let settings = vec![("archive_interval_s".into(), "3600".into())];
    let cluster = TestCluster::start_as(Spec { settings, ..Spec::new(3) }).await;
    let wide = |_| cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 1); MAX_OUTPUTS]));
    for _ in 0..10 {
        cluster.accept_all(&Vec::from_iter((0..10).map(wide))).await;
    }
    wait_until_no_replica_lags(&cluster).await;

    let reader = |cursor| FeedReader::new([cluster.endpoints[0].clone()], cursor, OwnerFilter::default());
    let mut cursor = FeedCursor::at_present(IdRange::ALL, now_us() + 3_600_000_000);
    let opening = async {
        while cursor.complete_until() == 0 {
            let mut reader = reader(cursor.clone()).unwrap();
            while *reader.cursor() == cursor {
                assert_eq!(reader.next().await.unwrap().len(), 0, "payments from before it began");
            }
            cursor = reader.cursor().clone();
        }
    };
    timeout(PATIENCE, opening).await.unwrap();
    assert_eq!(cursor.places().map(|place| place.serial).sum::<u64>(), 100);
    let later = mint_to(&cluster, &cluster.alice, 20).await;
    assert_exactly(&read_to_now(&mut reader(cursor).unwrap()).await.unwrap(), later);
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
    let spend = cluster.sign(&Draft::repeatable_transfer(vec![coins[0]], vec![to(&bob, 10)]));
    cluster.via(0).submit(&spend).await.unwrap();

    let (mut of_shop, mut of_bob) = (reader(&shop, &[alice]), reader(&auditor, &[bob.public()]));
    let (shop_read, bob_read) = tokio::join!(read_to_now(&mut of_shop), read_to_now(&mut of_bob));
    assert_exactly(&shop_read.unwrap(), coins.iter().map(|coin| coin.coin.payment).chain([spend.id()]));
    assert_exactly(&bob_read.unwrap(), to_bob.into_iter().chain([spend.id()]));

    for mut refused in [reader(&payer, &[]), reader(&shop, &[]), reader(&shop, &[alice, bob.public()])] {
        assert!(matches!(read_to_now(&mut refused).await, Err(FeedError::Denied(_))));
    }
    cluster.admin(0).revoke("shop").await.unwrap();
    let until_refused = async { while of_shop.next().await.is_ok() {} };
    timeout(PATIENCE, until_refused).await.expect("the open call ends");
}

#[tokio::test]
async fn a_reader_that_stops_reading_holds_up_neither_payments_nor_trims_and_loses_nothing() {
    let settings = vec![("archive_interval_s".into(), "1".into())];
    let cluster = TestCluster::start_as(Spec { settings, ..Spec::new(3) }).await;
    let mut reader =
        FeedReader::new([cluster.endpoints[0].clone()], FeedCursor::default(), OwnerFilter::default())
            .unwrap();
    read_to_now(&mut reader).await.unwrap();

    // 16 MB, which is more than every buffer on the way holds.
    let wide = |_| cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 1); MAX_OUTPUTS]));
    let mints = Vec::from_iter((0..200).map(wide));
    for some in mints.chunks(10) {
        cluster.accept_all(some).await;
    }
    let is_trimmed = async || (cluster.admin(0).stats().await.ok()?.spool_records == 0).then_some(());
    eventually("the spools to be trimmed", is_trimmed).await;
    assert_exactly(&read_to_now(&mut reader).await.unwrap(), mints.iter().map(|mint| mint.id()));
}

/// The reader's node has no replica, and for a moment it reaches none. It then looks in the archive, which hangs.
#[tokio::test]
async fn a_reader_that_is_up_to_date_does_not_wait_for_a_hung_archive_once_its_shards_are_back() {
    let mut cluster = TestCluster::start_as(Spec { validators: 1, ..Spec::new(3) }).await;
    let [library, link] = ["hung_mount.so", "hung"].map(|name| cluster.local.dir().join(name));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/hung_mount.c");
    let built = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(built.await.unwrap().success());
    let node = cluster.local.node_mut(3);
    let variables = [("LD_PRELOAD", &library), ("HUNG_MOUNT", &link)];
    node.env.extend(variables.map(|(name, path)| (name.into(), path.display().to_string())));
    node.restart().unwrap();
    cluster.local.wait_until_ready().await.unwrap();

    let endpoint = cluster.endpoints[3].clone();
    let mut reader = FeedReader::new([endpoint], FeedCursor::default(), OwnerFilter::default()).unwrap();
    read_to_now(&mut reader).await.unwrap();
    // The mirror's path begins with the first store's.
    std::os::unix::fs::symlink(cluster.local.archive_dir(), &link).unwrap();
    (0..3).for_each(|node| cluster.local.node_mut(node).pause());
    tokio::time::sleep(Duration::from_millis(2500)).await;
    (0..3).for_each(|node| cluster.local.node_mut(node).resume());

    let back = now_us();
    let reading = async {
        while reader.complete_until() < back {
            reader.next().await.unwrap();
            let trouble = reader.trouble().unwrap_or_default();
            assert!(!trouble.contains("the archive is slow"), "{trouble}");
        }
    };
    timeout(PATIENCE, reading).await.expect("the feed goes on");
}

#[tokio::test]
async fn a_reader_fails_if_no_endpoints_settings_can_work_and_goes_on_if_one_can() {
    let (secure, plain) = (Spec { secure: true, ..Spec::new(1) }, Spec::new(1));
    let (secure, plain) = tokio::join!(TestCluster::start_as(secure), TestCluster::start_as(plain));
    let good = secure.endpoints[0].clone();
    let wrong = [
        (good.url().into(), "certificate"),
        (good.url().replace("https", "http"), "write https://"),
        (plain.endpoints[0].url().replace("http", "https"), "write http://"),
    ];
    let other_ca = std::fs::read(plain.local.admin_dir().join("ca.pem")).unwrap();
    let good = good.clone().with_token(&format!("{}\n", good.token().unwrap())).unwrap();
    let minted = secure.coins(1).await[0].coin.payment;
    for (url, cause) in wrong {
        let wrong = Endpoint::new(&url).unwrap().with_ca(other_ca.clone());
        let first_payment = async |endpoints: &[Endpoint]| {
            let mut reader =
                FeedReader::new(endpoints.to_vec(), FeedCursor::default(), OwnerFilter::default()).unwrap();
            loop {
                if let Some(payment) = reader.next().await?.pop() {
                    return Ok::<_, FeedError>(payment.id);
                }
            }
        };
        let both = [wrong, good.clone()];
        let alone = timeout(PATIENCE, first_payment(&both[..1])).await.unwrap();
        assert!(matches!(&alone, Err(FeedError::Invalid(why)) if why.contains(cause)), "{alone:?}");
        assert_eq!(timeout(PATIENCE, first_payment(&both)).await.unwrap(), Ok(minted));
    }
}

/// A reader gives up on a batch that takes 3 s, in which a link of 1 Mbit/s carries 375 kB.
#[tokio::test]
async fn a_reader_that_is_behind_gets_small_batches_and_can_go_on_after_any() {
    let cluster = TestCluster::start_with_shards(1, Spec::new(1)).await;
    let wide = |owner: &SecretKey| cluster.sign(&Draft::mint(rand::random(), vec![to(owner, 1); 300]));
    let mints = Vec::from_iter((0..30).flat_map(|_| [wide(&cluster.alice), wide(&new_key())]));
    cluster.accept_all(&mints).await;
    let (mut cursor, mut read) = (FeedCursor::default(), Vec::new());
    let reading = async {
        while read.len() < 30 {
            let owners = OwnerFilter::of([cluster.alice.public()]);
            let mut reader = FeedReader::new(cluster.endpoints.clone(), cursor.clone(), owners).unwrap();
            while *reader.cursor() == cursor {
                let payments = reader.next().await.unwrap();
                assert!(payments.iter().map(|it| it.signed.len()).sum::<usize>() < 50_000);
                read.extend(payments.iter().map(|it| (it.id, it.timestamp)));
            }
            cursor = reader.cursor().clone();
        }
    };
    timeout(PATIENCE, reading).await.unwrap();
    assert_exactly(&read, mints.iter().step_by(2).map(|it| it.id()));
}
