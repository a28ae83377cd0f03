//! The cold restore, step by step as docs/deployment.md has it.

use std::{fs, time::Duration};

use tollgate_admin::{Audit, ClusterStatus, ShardStatus, VouchHere};
use tollgate_archive::Depth;
use tollgate_bench::endpoints_of;
use tollgate_client::feed::{FeedCursor, FeedError, FeedReader, OwnerFilter};
use tollgate_client::{Client, PaymentState};
use tollgate_known_bug::known_bug_async;
use tollgate_local::Spec;
use tollgate_payment::{Draft, Expiry, Input, SignedPayment};

use crate::archive::{copy, spec, tables};
use crate::feed::{assert_exactly, read_to_now};
use crate::support::*;

impl TestCluster {
    pub async fn back_up(&mut self) {
        self.local.stop().await;
        self.local.nodes().iter().for_each(|node| copy(&node.data_dir(), &node.dir().join("backup")));
        self.local.start().await.unwrap();
    }

    pub fn put_backups_in_place(&mut self) {
        self.local.kill_all();
        for node in self.local.nodes() {
            fs::remove_dir_all(node.data_dir()).unwrap();
            copy(&node.dir().join("backup"), &node.data_dir());
        }
    }

    pub async fn start_and_accept_loss(&mut self) {
        self.local.nodes_mut().iter_mut().for_each(|node| node.start().unwrap());
        self.accept_loss(&self.local.endpoints().join(",")).await;
    }

    /// The command fails while a node is loading, and is then repeated.
    pub async fn accept_loss(&self, endpoints: &str) {
        let vouch = async || {
            let arguments = ["vouch", "--here", "--accept-risk", "--accept-loss", "--endpoints", endpoints];
            self.local.command().args(arguments).output().unwrap().status.success().then_some(())
        };
        eventually("the vouch", vouch).await;
    }

    /// Accepts the loss of each of these shards by name, at one node that has a replica of them all.
    async fn accept_loss_of(&self, node: usize, shards: impl Iterator<Item = &ShardStatus>) {
        for shard in shards {
            let vouch = VouchHere { shard: Some(shard.group.to_string()), seconds: 600, accept_loss: true };
            eventually("the vouch", async || self.admin(node).vouch_here(&vouch).await.ok()).await;
        }
    }

    pub async fn restore(&mut self) {
        self.put_backups_in_place();
        self.start_and_accept_loss().await;
    }

    /// Puts a broken link in the place of the shard's stream in each store, so that it looks empty and takes no upload. Returns
    /// the links.
    pub async fn block_empty_stream(&self, shard: &ShardStatus) -> [std::path::PathBuf; 2] {
        let links =
            self.local.archive_dirs().map(|it| it.join(format!("epochs/000000/streams/{}", shard.group)));
        for link in &links {
            // An upload may make the folder again in between.
            let block = async || {
                _ = fs::remove_dir_all(link);
                std::os::unix::fs::symlink("nowhere/at/all", link).ok()
            };
            eventually("the stream to be blocked", block).await;
        }
        links
    }

    pub fn reader(&self, cursor: FeedCursor) -> FeedReader {
        FeedReader::new(self.endpoints.clone(), cursor, OwnerFilter::default()).unwrap()
    }

    pub async fn assert_accepted(&self, payments: &[SignedPayment]) {
        for payment in payments {
            assert_eq!(self.via(0).status(payment.id()).await.unwrap(), PaymentState::Accepted);
        }
    }
}

#[tokio::test]
async fn a_restored_cluster_replays_payments_and_splits_through_crashes_and_archives_on() {
    let mut cluster = TestCluster::unwitnessed_as(spec(&[])).await;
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

/// Returns the restored cluster, a parent that is lost, its child that is not, and a reader that was given both.
async fn restore_without_a_parent() -> (TestCluster, [SignedPayment; 2], FeedReader) {
    let mut cluster = TestCluster::unwitnessed_as(spec(&[])).await;
    let shards = cluster.shards().await;
    cluster.back_up().await;
    let parent = cluster.sign(&with_home(&shards[0], Draft::mint(0, vec![to(&cluster.alice, 10); 2])));
    let child = cluster.sign(&with_home(&shards[1], cluster.draft(&[parent.payment().spend(0)])));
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
    (cluster, [parent, child], reader)
}

/// The audit of a ledger whose replicas have all replayed the archive.
pub async fn audit_after_the_replay(cluster: &TestCluster) -> Audit {
    let is_whole = |it: &Audit| it.absent.is_empty() && it.claims == 0 && it.problems.len() <= 1;
    cluster.admin(0).audit_until(PATIENCE, is_whole).await.unwrap()
}

#[tokio::test]
async fn an_archived_payment_outlives_a_parent_that_was_not_archived() {
    let (cluster, [parent, child], mut reader) = restore_without_a_parent().await;
    let [spent, unspent]: [Input; 2] = [0, 1].map(|index| parent.payment().spend(index));
    cluster.assert_accepted(std::slice::from_ref(&child)).await;
    cluster.assert_spent(&[spent]).await;
    let audit = audit_after_the_replay(&cluster).await;
    assert_eq!((audit.minted, audit.unbacked, audit.unspent), (0, 10, 10));
    assert!(matches!(&audit.problems[..], [only] if only.contains("10 more than was minted")), "{audit:?}");
    for format in [&[][..], &["--json"]] {
        let arguments = ["audit", "--wait", "0s", "--endpoints", &cluster.local.node(0).endpoint()];
        let output = cluster.local.command().args(arguments).args(format).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(!output.status.success() && !text.contains("The books balance"), "{text}");
    }

    cluster.accept_all(&[parent, child]).await;
    cluster.assert_spent(&[spent]).await;
    cluster.assert_spendable(&[unspent]).await;
    let audit = cluster.audit().await;
    assert_eq!((audit.minted, audit.unbacked, audit.unspent), (20, 0, 20));
    // This reader was given a payment that has been lost, and would pass over the one that has taken its place.
    let read = read_to_now(&mut reader).await;
    assert!(matches!(read, Err(FeedError::RolledBack(_))), "{read:?}");
}

#[tokio::test]
async fn a_restore_creates_no_money() {
    let (cluster, ..) = restore_without_a_parent().await;
    let audit = audit_after_the_replay(&cluster).await;
    known_bug_async("restore-creates-money", "more than was minted", async {
        assert!(audit.unspent <= audit.minted, "the ledger holds more than was minted");
    })
    .await;
}

#[tokio::test]
async fn a_shard_that_goes_back_alone_waits_for_payments_that_other_shards_have_yet_to_archive() {
    let mut cluster =
        TestCluster::unwitnessed_as(Spec { settings: spec(&[]).settings, ..Spec::new(2) }).await;
    let status = eventually("a status", async || cluster.admin(0).status().await.ok()).await;
    let kept = status.nodes.iter().position(|it| status.directory.voters == [it.id]).unwrap();
    let restored = 1 - kept;
    let [home, of_coin] = [kept, restored]
        .map(|node| status.shards.iter().find(|it| it.voters == [status.nodes[node].id]).unwrap());
    let coin = cluster.coin_on(of_coin, &cluster.alice).await;
    cluster.local.node_mut(kept).set("archive_interval_s", 3600);
    cluster.back_up().await;

    // The long interval is not enough, since a fence makes an upload due at once.
    let streams = cluster.block_empty_stream(home).await;
    let [first, rival] = [home, of_coin].map(|it| cluster.sign(&with_home(it, cluster.draft(&[coin]))));
    cluster.via(kept).submit(&first).await.unwrap();

    let node = cluster.local.node_mut(restored);
    node.kill();
    fs::remove_dir_all(node.data_dir()).unwrap();
    copy(&node.dir().join("backup"), &node.data_dir());
    node.start().unwrap();
    cluster.accept_loss(&cluster.local.node(restored).endpoint()).await;
    let has_begun =
        async || cluster.local.node(restored).log_tail(1_000).contains("replaying the archive").then_some(());
    eventually("a replay", has_begun).await;
    let answer = cluster.via(restored).with_deadline(Duration::from_secs(5)).submit(&rival).await;
    assert!(answer.is_err(), "the coin was spent twice");

    streams.iter().for_each(|link| fs::remove_file(link).unwrap());
    cluster.local.node_mut(kept).set("archive_interval_s", 0.2);
    cluster.local.node_mut(kept).restart().unwrap();
    cluster.assert_spent(&[coin]).await;
    cluster.assert_accepted(&[first]).await;
    cluster.audit().await;
}

/// A node's shards split, and one of the new shards moves away. The backup is from before the splits.
/// Returns the coins, the shard that has moved, the numbers of the other founder and of that node, and the backup's status.
async fn move_a_new_shard_away() -> (TestCluster, Vec<Input>, ShardStatus, [usize; 2], ClusterStatus) {
    let spec = Spec { settings: spec(&[]).settings, validators: 1, proxied: true, ..Spec::new(2) };
    let mut cluster = TestCluster::unwitnessed_as(spec).await;
    let status = eventually("a status", async || cluster.admin(0).status().await.ok()).await;
    let kept = status.nodes.iter().position(|it| status.directory.voters == [it.id]).unwrap();
    let (restored, mut coins) = (1 - kept, Vec::new());
    let on_restored = [status.nodes[restored].id];
    // Each source keeps only a sliver of its range, so that the planner would rather move the new shard.
    let sources = Vec::from_iter(status.shards.iter().filter(|it| it.voters == on_restored));
    for (source, slice) in sources.iter().flat_map(|it| (0..4).map(move |slice| (it, slice << 24))) {
        let mut sliver = (*source).clone();
        sliver.range.first += slice;
        sliver.range.last = sliver.range.first + (1 << 24) - 1;
        coins.push(cluster.coin_on(&sliver, &cluster.alice).await);
    }
    cluster.wait_until_archived().await;
    cluster.back_up().await;

    let mut settings = status.settings;
    settings.split_coins = 3;
    eventually("the setting", async || cluster.admin(kept).configure(&settings).await.ok()).await;
    let has_split = async || cluster.shards().await.len() >= status.shards.len() + sources.len();
    eventually("the splits", async || has_split().await.then_some(())).await;
    settings.split_coins = status.settings.split_coins;
    cluster.admin(kept).configure(&settings).await.unwrap();
    let added = cluster.local.add_node().unwrap();
    let node = cluster.local.node(added);
    cluster.network.proxy(node.peer_address, node.peer_listen).await.unwrap();
    cluster.local.start().await.unwrap();
    let moved = eventually("a new shard to move", async || {
        let now = cluster.admin(kept).status().await.ok().filter(|it| it.settled)?;
        let is_new = |group| status.shards.iter().all(|old| old.group != group);
        now.shards.into_iter().find(|it| is_new(it.group) && !it.voters.contains(&on_restored[0]))
    })
    .await;
    coins.push(cluster.coin_on(&moved, &cluster.alice).await);
    cluster.wait_until_archived().await;
    (cluster, coins, moved, [kept, restored], status)
}

/// The node whose shards have split then goes back to the backup, and so does a validator. Behind a cut the other founder does
/// too, since a replay must reach every shard. The first of the two nodes that it returns has stayed up.
async fn go_back_to_before_a_split(is_cut_off: bool) -> (TestCluster, Vec<Input>, ShardStatus, [usize; 2]) {
    let (mut cluster, coins, moved, [kept, restored], before) = move_a_new_shard_away().await;
    let (validator, added) = (2, 3);
    let (gone_back, stayed) = match is_cut_off {
        true => (vec![restored, validator, kept], added),
        false => (vec![restored, validator], kept),
    };
    let endpoint = endpoints_of(&cluster.local).unwrap().remove(added);
    cluster.clients.push(Client::new([endpoint]).unwrap().with_deadline(PATIENCE));
    for &number in &gone_back {
        cluster.local.node_mut(number).kill();
        if is_cut_off {
            let [one, other] = [number, added].map(|it| cluster.local.node(it).peer_listen.ip());
            cluster.network.cut(one, other);
            cluster.network.cut(other, one);
        }
    }
    for &number in &gone_back {
        let node = cluster.local.node_mut(number);
        fs::remove_dir_all(node.data_dir()).unwrap();
        copy(&node.dir().join("backup"), &node.data_dir());
        node.start().unwrap();
    }
    for number in gone_back.into_iter().filter(|&it| it != validator) {
        cluster.accept_loss(&cluster.local.node(number).endpoint()).await;
        // Some of the shards from before the backup have moved behind the cut too, and a replay waits for them all.
        let id = before.nodes[number].id;
        cluster
            .accept_loss_of(number, before.shards.iter().filter(|it| is_cut_off && it.voters == [id]))
            .await;
    }
    (cluster, coins, moved, [stayed, restored])
}

#[tokio::test]
async fn a_shard_that_replays_its_split_does_not_disturb_the_new_shard_that_has_moved_away() {
    let (cluster, coins, moved, _) = go_back_to_before_a_split(false).await;
    cluster.assert_spendable(&coins).await;
    cluster.audit().await;
    let stop = format!("and stops group={}", moved.group);
    let has_stopped = cluster.local.nodes().iter().any(|it| it.log_tail(1_000).contains(&stop));
    assert!(!has_stopped, "a replica of the shard that had moved was stopped");
}

#[tokio::test]
async fn a_shard_that_replays_its_split_behind_a_cut_makes_no_second_new_shard() {
    let (cluster, coins, moved, sides) = go_back_to_before_a_split(true).await;
    let (coin, done) = (*coins.last().unwrap(), format!("every stream has been read group={}", moved.group));
    // A shard that releases nothing cannot answer its own fence, so its replay does not end.
    let has_replayed = async || {
        let alarms = cluster.admin(sides[1]).own_alarms().await.unwrap_or_default();
        let is_held = alarms.iter().any(|it| it.message.contains("may still serve on"));
        (is_held || cluster.local.node(sides[1]).log_tail(1_000).contains(&done)).then_some(())
    };
    eventually("the replay", has_replayed).await;
    // The first upload of a payment would stop the other side, so the stream takes none.
    for store in cluster.local.archive_dirs() {
        let stream = store.join(format!("epochs/000000/streams/{}", moved.group));
        // An upload may make the folder again in between.
        let block = async || {
            _ = fs::remove_dir_all(&stream);
            fs::write(&stream, "").ok()
        };
        eventually("the stream to be blocked", block).await;
    }
    let mut accepted = 0;
    for side in sides {
        let payment = cluster.sign(&with_home(&moved, cluster.draft(&[coin])));
        accepted += usize::from(cluster.via(side).submit(&payment).await.is_ok());
    }
    assert!(accepted < 2, "the coin was spent twice");
}

/// The restored side's range maps have heard of the second shard meanwhile, and its term would begin an era in the first.
#[tokio::test]
async fn a_new_shard_that_has_moved_away_goes_on_undisturbed_when_the_cut_heals() {
    let (cluster, coins, moved, [_, restored]) = go_back_to_before_a_split(true).await;
    let has_logged = |node: usize, words: &str| {
        let group = format!("group={}", moved.group);
        cluster.local.node(node).log_tail(10_000).lines().any(|it| it.contains(words) && it.contains(&group))
    };
    eventually("the second shard", async || has_logged(restored, "replaying the archive").then_some(()))
        .await;
    let mint = coins.last().unwrap().coin.payment;
    for node in 0..3 {
        _ = cluster.via(node).with_deadline(Duration::from_secs(2)).status(mint).await;
    }
    cluster.network.heal(&Vec::from_iter(cluster.local.nodes().iter().map(|it| it.peer_listen.ip())));
    cluster.assert_spendable(&coins).await;
    for node in (0..cluster.local.nodes().len()).filter(|&it| it != restored) {
        assert!(
            !has_logged(node, "replaying the archive") && !has_logged(node, "and stops"),
            "it was disturbed"
        );
    }
}

/// The node that was added is gone, and the new shard with it. Every other goes back to the backup.
#[tokio::test]
async fn after_a_whole_restore_a_new_shard_that_had_moved_away_waits_for_a_vouch_by_name() {
    let (mut cluster, coins, moved, ..) = move_a_new_shard_away().await;
    for store in cluster.local.archive_dirs() {
        let has_all = async || (cluster.payments_in(&store).await? == coins.len() as u64).then_some(());
        eventually("the added node to archive its mint", has_all).await;
    }
    cluster.local.kill_all();
    let endpoints = cluster.local.endpoints()[..3].join(",");
    for node in &mut cluster.local.nodes_mut()[..3] {
        fs::remove_dir_all(node.data_dir()).unwrap();
        copy(&node.dir().join("backup"), &node.data_dir());
        node.start().unwrap();
    }
    cluster.accept_loss(&endpoints).await;

    // Several new shards may have moved. Those whose holder has been restored go on by themselves.
    let vouch_for_held = async || {
        for node in 0..2 {
            for alarm in cluster.admin(node).own_alarms().await.ok()? {
                if alarm.message.contains("may still serve on") {
                    let shard = alarm.group.map(|group| group.to_string());
                    let vouch = VouchHere { shard, seconds: 600, accept_loss: true };
                    cluster.admin(node).vouch_here(&vouch).await.ok()?;
                }
            }
        }
        let client = cluster.via(0).with_deadline(Duration::from_secs(1));
        client.status(coins.last().unwrap().coin.payment).await.ok()
    };
    assert_eq!(
        eventually("the new shard to serve", vouch_for_held).await,
        PaymentState::Accepted,
        "{moved:?}"
    );
}

#[tokio::test]
async fn a_restored_shard_refuses_a_spent_coin_although_the_marks_are_lost_too() {
    let mut cluster = TestCluster::unwitnessed_as(spec(&[])).await;
    let shards = cluster.shards().await;
    let coin = cluster.coin_on(&shards[0], &cluster.alice).await;
    cluster.wait_until_archived().await;
    cluster.back_up().await;
    let [first, rival] = [1, 0].map(|home| cluster.sign(&with_home(&shards[home], cluster.draft(&[coin]))));
    cluster.via(0).submit(&first).await.unwrap();
    cluster.wait_until_archived().await;
    cluster.put_backups_in_place();
    for store in cluster.local.archive_dirs() {
        fs::remove_dir_all(store.join("epochs/000000/marks")).unwrap();
    }
    cluster.local.nodes_mut().iter_mut().for_each(|node| node.start().unwrap());
    let answer = cluster.via(0).submit(&rival).await;
    assert!(answer.is_err(), "the coin was spent twice");
}
