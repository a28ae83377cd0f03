//! The cold restore, step by step as docs/deployment.md has it.

use std::fs;

use tollgate_archive::Depth;
use tollgate_client::PaymentState;
use tollgate_client::feed::{FeedCursor, FeedError, FeedReader, OwnerFilter};
use tollgate_payment::{Draft, Expiry, Input, SignedPayment};

use crate::archive::{copy, spec, tables};
use crate::feed::{assert_exactly, read_to_now};
use crate::support::*;

impl TestCluster {
    async fn back_up(&mut self) {
        self.local.stop().await;
        self.local.nodes().iter().for_each(|node| copy(&node.data_dir(), &node.dir().join("backup")));
        self.local.start().await.unwrap();
    }

    fn put_backups_in_place(&mut self) {
        self.local.kill_all();
        for node in self.local.nodes() {
            fs::remove_dir_all(node.data_dir()).unwrap();
            copy(&node.dir().join("backup"), &node.data_dir());
        }
    }

    /// The command fails while a node is loading, and is then repeated.
    async fn start_and_accept_loss(&mut self) {
        self.local.nodes_mut().iter_mut().for_each(|node| node.start().unwrap());
        let endpoints = self.local.endpoints().join(",");
        let vouch = async || {
            let arguments = ["vouch", "--here", "--accept-risk", "--accept-loss", "--endpoints", &endpoints];
            self.local.command().args(arguments).output().unwrap().status.success().then_some(())
        };
        eventually("the vouch", vouch).await;
    }

    async fn restore(&mut self) {
        self.put_backups_in_place();
        self.start_and_accept_loss().await;
    }

    fn reader(&self, cursor: FeedCursor) -> FeedReader {
        FeedReader::new(self.endpoints.clone(), cursor, OwnerFilter::default()).unwrap()
    }

    async fn assert_accepted(&self, payments: &[SignedPayment]) {
        for payment in payments {
            assert_eq!(self.via(0).status(payment.id()).await.unwrap(), PaymentState::Accepted);
        }
    }
}

#[tokio::test]
async fn a_restored_cluster_replays_payments_and_splits_through_crashes_and_archives_on() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    let coins = cluster.coins(120).await;
    // A shard's first seal writes many files, which the restored shards would otherwise all write again.
    cluster.move_horizons_past(Expiry::ZERO).await;
    cluster.back_up().await;

    // Each payment has an input from before the backup and one from after, and its home is mostly a third shard.
    let (mut later, mut spent, mut last) = (Vec::new(), Vec::new(), coins[0]);
    for (round, coins) in coins[1..61].chunks(20).enumerate() {
        let shards = cluster.shards().await;
        for (&coin, shard) in coins.iter().zip(shards.iter().cycle()) {
            let payment = cluster.sign(&with_home(shard, cluster.draft(&[coin, last])));
            cluster.via(0).submit(&payment).await.unwrap();
            spent.extend([coin, std::mem::replace(&mut last, payment.payment().spend(0))]);
            later.push(payment);
        }
        if round == 0 {
            let mut settings = cluster.admin(0).status().await.unwrap().settings;
            settings.split_coins = 14;
            cluster.admin(0).configure(&settings).await.unwrap();
            eventually("splits", async || (cluster.shards().await.len() > 7).then_some(())).await;
        }
    }
    later.extend(cluster.short_lived_mints(10).await);
    cluster.wait_until_archived().await;
    let (before, mut reader) = (cluster.audit().await, cluster.reader(FeedCursor::default()));
    let fed = read_to_now(&mut reader).await.unwrap();

    cluster.restore().await;
    for words in ["overriding the marks", "replaying the archive"] {
        let has_logged = async || cluster.local.nodes().iter().find(|it| it.log_tail(1_000).contains(words));
        eventually(words, has_logged).await;
        cluster.local.kill_all();
        cluster.start_and_accept_loss().await;
    }
    // Nothing waits for the replay to end, so an answer that came too early would be seen.
    tokio::join!(cluster.assert_spent(&spent), cluster.assert_accepted(&later));
    let after = cluster.audit().await;
    assert_eq!((after.minted, after.unspent, after.coins), (before.minted, before.unspent, before.coins));
    assert!(after.unbacked == 0 && after.shards > 7, "{after:?}");

    let new = Vec::from_iter(coins[61..].iter().chain([&last]).map(|coin| cluster.spend(&[*coin])));
    cluster.accept_all(&new).await;
    assert_exactly(&read_to_now(&mut reader).await.unwrap(), new.iter().map(|it| it.id()));
    // The horizon passes what was sealed before, and the nodes' lists must agree with those files.
    cluster.move_horizons_past(later.last().unwrap().id().expiry()).await;
    cluster.wait_until_archived().await;
    for store in cluster.local.archive_dirs() {
        let survey = cluster.open_store(&store).await.survey(Depth::Everything).await.unwrap();
        assert!(!survey.has_gaps() && survey.unattached.is_empty(), "{survey:?}");
        assert_eq!(cluster.payments_in(&store).await, Some((fed.len() + new.len()) as u64));
    }

    // The same backup serves for a second restore.
    cluster.restore().await;
    tokio::join!(
        cluster.assert_spent(&coins),
        cluster.assert_accepted(&new),
        cluster.assert_accepted(&later)
    );
    assert_eq!(cluster.audit().await.unbacked, 0);
}

#[tokio::test]
async fn an_archived_payment_outlives_a_parent_that_was_not_archived() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    let shards = cluster.shards().await;
    cluster.back_up().await;
    let parent = cluster.sign(&with_home(&shards[0], Draft::mint(0, vec![to(&cluster.alice, 10); 2])));
    let [spent, unspent]: [Input; 2] = [0, 1].map(|index| parent.payment().spend(index));
    let child = cluster.sign(&with_home(&shards[1], cluster.draft(&[spent])));
    cluster.accept_all(&[parent.clone(), child.clone()]).await;
    cluster.wait_until_archived().await;
    let mut reader = cluster.reader(FeedCursor::default());
    read_to_now(&mut reader).await.unwrap();

    // This leaves the archive as it would be if the parent's shard had not uploaded it yet.
    cluster.local.kill_all();
    for store in cluster.local.archive_dirs() {
        let stream = store.join(format!("epochs/000000/streams/{}", shards[0].group));
        tables(&stream).iter().for_each(|segment| fs::remove_file(segment).unwrap());
        _ = fs::remove_file(stream.join("watermark"));
    }
    cluster.restore().await;
    cluster.assert_accepted(std::slice::from_ref(&child)).await;
    cluster.assert_spent(&[spent]).await;
    let audit = cluster.audit().await;
    assert_eq!((audit.minted, audit.unbacked, audit.unspent), (0, 10, 10));

    cluster.accept_all(&[parent, child]).await;
    cluster.assert_spent(&[spent]).await;
    cluster.assert_spendable(&[unspent]).await;
    let audit = cluster.audit().await;
    assert_eq!((audit.minted, audit.unbacked, audit.unspent), (20, 0, 20));
    // This reader was given a payment that has been lost, and would pass over the one that has taken its place.
    let read = read_to_now(&mut reader).await;
    assert!(matches!(read, Err(FeedError::RolledBack(_))), "{read:?}");
}
