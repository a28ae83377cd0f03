//! Backups that are older than a split or a move. Their replicas could revive a shard that now serves elsewhere.

use std::fs;

use tollgate_admin::ShardStatus;
use tollgate_payment::Input;

use super::going_back::{assert_money_is_whole, restore};
use super::*;
use crate::archive::spec as with_quick_uploads;
use crate::backups::A_WHILE;

const VALIDATOR: usize = 2;
const ADDED: usize = 3;

/// A node's shards split, and one of the new shards moves away. The backup is from before the splits.
/// Returns the coins, the shard that has moved, and the numbers of the other founder and of that node.
async fn move_a_new_shard_away() -> (TestCluster, Vec<Input>, ShardStatus, [usize; 2]) {
    let spec =
        Spec { settings: with_quick_uploads(&[]).settings, validators: 1, proxied: true, ..Spec::new(2) };
    let mut cluster = TestCluster::start_as(spec).await;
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

    let mut settings = status.settings.clone();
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
    wait_until_archived(&cluster.local.archive_dirs()).await;
    (cluster, coins, moved, [kept, restored])
}

#[tokio::test]
async fn a_node_that_goes_back_to_before_a_split_does_not_disturb_the_new_shard_that_has_moved_away() {
    let (mut cluster, coins, moved, [kept, restored]) = move_a_new_shard_away().await;
    [restored, VALIDATOR].into_iter().for_each(|node| cluster.swap_disk_of(node));
    cluster.wait_until_a_loss_is_noticed().await;
    let [first, rival] = [(); 2].map(|()| cluster.spend_at(&moved, *coins.last().unwrap()));
    cluster.via(kept).submit(&first).await.unwrap();
    for node in [restored, VALIDATOR] {
        let answer = cluster.via(node).with_deadline(A_WHILE).submit(&rival).await;
        assert!(answer.is_err(), "the coin was spent twice");
    }
    cluster.coin_on(&moved, &cluster.alice).await;
}

/// Every node that knew of the split goes back, but the one that has the new shard. Only the others reach the witnesses.
#[tokio::test]
async fn nodes_that_go_back_behind_a_cut_make_no_second_new_shard_and_the_first_goes_on_when_it_heals() {
    let (mut cluster, coins, moved, [_, restored]) = move_a_new_shard_away().await;
    let status = eventually("a status", async || cluster.admin(0).status().await.ok()).await;
    let is_on_added = moved.voters == [status.nodes[ADDED].id];
    let [first, rival] = [(); 2].map(|()| cluster.spend_at(&moved, *coins.last().unwrap()));
    cluster.via(0).submit(&first).await.unwrap();
    cluster.cut_off(ADDED, &[0, 1, VALIDATOR]);
    // The planner may instead have given the new shard to the other founder, which then stays as it is.
    let gone_back = [0, 1, VALIDATOR].into_iter().filter(|&it| is_on_added || it != 1 - restored);
    gone_back.clone().for_each(|node| cluster.local.node_mut(node).kill());
    gone_back.for_each(|node| cluster.swap_disk_of(node));
    cluster.wait_until_a_loss_is_noticed().await;
    let answer = cluster.via(restored).with_deadline(A_WHILE).submit(&rival).await;
    assert!(answer.is_err(), "the coin was spent twice");

    cluster.network.heal_all();
    let there = Client::new([endpoints_of(&cluster.local).unwrap().remove(ADDED)]).unwrap();
    cluster.clients = vec![there.with_deadline(PATIENCE)];
    assert!(matches!(cluster.via(0).submit(&rival).await, Err(tollgate_client::Error::Rejected(_))));
    cluster.via(0).submit(&cluster.spend_at(&moved, first.payment().spend(0))).await.unwrap();
}

/// The node that was added is gone, and the new shard with it. Every other goes back to the backup.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_keeps_a_new_shard_that_had_moved_to_a_lost_node() {
    let (mut old, coins, moved, _) = move_a_new_shard_away().await;
    old.local.kill_all();
    fs::remove_dir_all(old.local.node(ADDED).data_dir()).unwrap();
    (0..3).for_each(|node| old.swap_disk_of(node));
    old.wait_until_a_loss_is_noticed().await;
    let coin = *coins.last().unwrap();
    old.assert_refuses(0, coin.coin.payment, &old.spend_at(&moved, coin)).await;

    let new = restore(&mut old).await;
    assert_money_is_whole(&new, 10 * coins.len() as u128).await;
    new.assert_spendable(&coins).await;
}

#[tokio::test]
async fn founders_on_backups_from_before_every_shard_moved_refuse_and_a_restore_keeps_what_came_later() {
    let mut old = TestCluster::start_as(with_quick_uploads(&[])).await;
    let coins = old.coins(60).await;
    old.back_up().await;
    (0..3).for_each(|_| _ = old.local.add_node().unwrap());
    old.local.start().await.unwrap();
    for name in ["node-1", "node-2", "node-3"] {
        eventually("the drain to be allowed", async || old.admin(0).drain(name).await.ok()).await;
    }
    let has_moved = async || {
        let status = old.admin(0).status().await.ok()?;
        let is_new = |id| status.nodes[..3].iter().all(|old| old.id != id);
        let mut voters = status.shards.iter().chain([&status.directory]).flat_map(|it| &it.voters);
        voters.all(|&id| is_new(id)).then_some(())
    };
    eventually("the moves", has_moved).await;
    let later = Vec::from_iter(coins[..30].chunks(2).map(|it| old.spend(it)));
    old.accept_all(&later).await;
    wait_until_archived(&old.local.archive_dirs()).await;

    old.local.kill_all();
    old.local.nodes()[3..].iter().for_each(|node| fs::remove_dir_all(node.data_dir()).unwrap());
    (0..3).for_each(|node| old.swap_disk_of(node));
    old.wait_until_a_loss_is_noticed().await;
    old.assert_refuses(0, later[0].id(), &old.spend(&coins[..2])).await;

    let new = restore(&mut old).await;
    tokio::join!(new.assert_spent(&coins[..30]), new.assert_accepted(&later));
    new.assert_spendable(&coins[30..]).await;
    assert_money_is_whole(&new, 600).await;
}
