//! An accepted loss that leaves the lead to a replica whose log ends in entries that were never committed, or that
//! leaves a replica with payments that were given up.

use std::fs;

use tollgate_client::PaymentState;
use tollgate_client::feed::{FeedCursor, FeedReader, OwnerFilter};
use tollgate_local::Spec;
use tollgate_payment::{ClientRequest, SignedPayment};

use crate::archive::{copy, spec};
use crate::feed::{assert_exactly, read_to_now};
use crate::support::*;

#[tokio::test]
async fn payments_that_a_deposed_leader_never_committed_do_not_outlive_their_archived_rivals() {
    let mut cluster = TestCluster::unwitnessed_as(Spec { proxied: true, ..spec(&[]) }).await;
    cluster.back_up().await;
    let leader_of_two = async || {
        let mut status = cluster.admin(0).status().await.ok()?;
        let led_by = |id| status.shards.iter().filter(|it| it.leader == Some(id)).count();
        let leader = status.nodes.iter().find(|it| led_by(it.id) >= 2)?;
        let number = cluster.local.nodes().iter().position(|it| it.name == leader.name)?;
        status.shards.sort_by_key(|it| it.leader != Some(leader.id));
        Some((number, status.shards))
    };
    let (deposed, shards) = eventually("the leaders", leader_of_two).await;
    let [restored, lost] = [1, 2].map(|offset| (deposed + offset) % 3);
    // The first rival is archived in the place of its stale payment. The second has another home, so that the stream of
    // its coin's shard contradicts nothing.
    let (mut coins, mut stale, mut rivals) = (Vec::new(), Vec::new(), Vec::new());
    for (shard, home_of_rival) in [(&shards[0], &shards[0]), (&shards[1], &shards[5])] {
        let coin = cluster.coin_on(shard, &cluster.alice).await;
        stale.push(cluster.spend_at(shard, coin));
        rivals.push(cluster.spend_at(home_of_rival, coin));
        coins.push(coin);
    }
    cluster.wait_until_archived().await;

    let hosts = Vec::from_iter(cluster.local.nodes().iter().map(|it| it.peer_listen.ip()));
    for other in [lost, restored] {
        cluster.network.cut(hosts[deposed], hosts[other]);
        cluster.network.cut(hosts[other], hosts[deposed]);
    }
    let ask = |it: &SignedPayment| cluster.via(deposed).ask_once(ClientRequest::Submit(it.bytes().clone()));
    futures::future::join_all(stale.iter().map(ask)).await;
    for rival in &rivals {
        cluster.via(restored).submit(rival).await.unwrap();
    }
    for store in cluster.local.archive_dirs() {
        eventually("the uploads", async || (cluster.payments_in(&store).await? == 4).then_some(())).await;
    }

    [lost, restored].into_iter().for_each(|number| cluster.local.node_mut(number).kill());
    let node = cluster.local.node_mut(restored);
    fs::remove_dir_all(node.data_dir()).unwrap();
    copy(&node.dir().join("backup"), &node.data_dir());
    node.start().unwrap();
    cluster.network.heal(&hosts);
    // That news would end a vouch.
    let is_told =
        async || cluster.local.node(restored).log_tail(100).contains("this disk is old").then_some(());
    eventually("the old disk to be noticed", is_told).await;
    cluster.clients.remove(lost);
    cluster.accept_loss(&[restored, deposed].map(|it| cluster.local.node(it).endpoint()).join(",")).await;

    // Nothing waits for the replay to end, so a record or a status that came too early would be seen.
    let feed = async || read_to_now(&mut cluster.reader(FeedCursor::default())).await.ok();
    let statuses = async {
        for payment in &stale {
            assert_eq!(cluster.via(0).status(payment.id()).await.unwrap(), PaymentState::NotFound);
        }
    };
    let (fed, ()) = tokio::join!(eventually("the feed", feed), statuses);
    assert_exactly(&fed, coins.iter().map(|it| it.coin.payment).chain(rivals.iter().map(|it| it.id())));
    cluster.assert_spent(&coins).await;
    cluster.assert_spendable(&Vec::from_iter(rivals.iter().map(|it| it.payment().spend(0)))).await;
}

#[tokio::test]
async fn a_replica_that_has_stopped_for_a_fork_gives_the_feed_none_of_its_payments() {
    let mut cluster = TestCluster::unwitnessed().await;
    let shard = cluster.shards().await.remove(0);
    let links = cluster.block_empty_stream(&shard).await;
    // After a restart the third node would know of later starts than the backups do, and could supersede the restored nodes.
    cluster.local.nodes_mut().iter_mut().for_each(|node| node.pause());
    cluster.local.nodes().iter().for_each(|node| copy(&node.data_dir(), &node.dir().join("backup")));
    cluster.local.nodes_mut().iter_mut().for_each(|node| node.resume());
    for _ in 0..10 {
        cluster.coin_on(&shard, &cluster.alice).await;
    }
    // It keeps its memory, and so knows that those payments are released.
    cluster.local.node_mut(2).pause();
    (0..2).for_each(|number| cluster.local.node_mut(number).kill());
    links.iter().for_each(|link| fs::remove_file(link).unwrap());
    for node in &mut cluster.local.nodes_mut()[..2] {
        fs::remove_dir_all(node.data_dir()).unwrap();
        copy(&node.dir().join("backup"), &node.data_dir());
        node.start().unwrap();
    }
    cluster.accept_loss(&cluster.local.endpoints()[..2].join(",")).await;
    let accepted = cluster.coin_on(&shard, &cluster.alice).await.coin.payment;

    cluster.local.node_mut(2).resume();
    let stopped = format!("another history than its group, and stops group={}", shard.group);
    let has_stopped = async || cluster.local.node(2).log_tail(1_000).contains(&stopped).then_some(());
    eventually("the fork to be noticed", has_stopped).await;
    let only_there = [cluster.endpoints[2].clone()];
    let mut reader = FeedReader::new(only_there, FeedCursor::default(), OwnerFilter::default()).unwrap();
    let mut fed = Vec::new();
    let reading = async {
        while fed.is_empty() {
            fed.extend(reader.next().await.unwrap().iter().map(|it| it.id));
        }
    };
    tokio::time::timeout(PATIENCE, reading).await.expect("the feed gave nothing");
    assert_eq!(fed, [accepted], "the feed gave a payment that is lost");
}
