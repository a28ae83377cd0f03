//! Salvage: nothing is archived in time, and only the old disks have the acks.

use std::{fs, path::PathBuf};

use futures::future::join_all;
use tollgate_client::PaymentState;
use tollgate_multiraft::disk::{Disk, DiskJob, LogWrite};
use tollgate_payment::{Draft, Input, SignedPayment};
use tollgate_storage::{Storage, StorageOptions};
use tollgate_topology::{GroupId, Position, ReplicaId};

use super::*;
use crate::support::{new_key, to, with_home};

pub async fn unarchived(nodes: usize) -> TestCluster {
    let settings = vec![("archive_interval_s".into(), "600".into())];
    let cluster = TestCluster::start_as(Spec { settings, ..spec(nodes) }).await;
    wait_for_first_uploads(&cluster).await;
    cluster
}

/// A shard's first upload is due at once, whatever the interval. It would take any payment that came before it.
pub async fn wait_for_first_uploads(cluster: &TestCluster) {
    for shard in cluster.shards().await {
        let mark = tollgate_archive::names::idle_mark(0, shard.range.first);
        let is_stored =
            async || cluster.local.archive_dirs().iter().all(|it| it.join(&mark).exists()).then_some(());
        eventually("the first upload", is_stored).await;
    }
}

/// Salvages `data_dir` for the cluster in `folder`. Returns what it printed, or its error.
fn try_salvage(folder: &Path, data_dir: &Path, flags: &str) -> Result<String, String> {
    try_restore(folder, &format!("salvage --admin-dir admin --data-dir {} {flags}", data_dir.display()))
}

pub async fn states(cluster: &TestCluster, coins: &[Input]) -> Vec<PaymentState> {
    let states = join_all(coins.iter().map(|it| cluster.via(0).status(it.coin.payment))).await;
    states.into_iter().map(Result::unwrap).collect()
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn a_restore_keeps_an_ack_that_only_the_disks_have() {
    let mut old = unarchived(1).await;
    let (folder, disk) = (&old.local.dir().to_owned(), &old.local.node(0).data_dir());
    let coins = old.coins(8).await;
    assert_says(try_salvage(folder, disk, "").unwrap_err(), "the cluster is not retired");
    let early = Plan::make(folder, "--retire");
    assert_says(try_salvage(folder, disk, "").unwrap_err(), "another process is using");
    old.local.kill_all();

    let before = fingerprint(disk);
    let config = old.local.node(0).dir().join("node.toml");
    try_restore(folder, &format!("salvage --config {}", config.display())).unwrap();
    assert_eq!(fingerprint(disk), before);
    assert_says(early.refusal(&[]), "plan again");
    let plan = Plan::make(folder, "");
    assert_eq!((&plan.json["unarchived"], &plan.json["holes"]), (&8.into(), &serde_json::json!([])));

    // The restored cluster's own disk begins with checkpoints.
    let settings = vec![("archive_interval_s".into(), "600".into())];
    let mut new =
        start(plan.found(Spec { settings, ..spec(1) }, &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_says(try_salvage(folder, disk, "").unwrap_err(), "another cluster");
    new.assert_spendable(&coins).await;
    new.local.kill_all();
    Plan::make(new.local.dir(), "--retire");
    try_salvage(new.local.dir(), &new.local.node(0).data_dir(), "").unwrap();
    let last =
        start(Plan::make(new.local.dir(), "").found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(states(&last, &coins).await, [PaymentState::Accepted; 8]);
    last.assert_spent(&coins).await;
    assert_eq!(last.audit().await.unspent, 80);
}

#[tokio::test]
async fn no_ack_is_lost_under_load_and_splits_if_two_disks_of_three_survive() {
    let mut old = unarchived(3).await;
    let coins = old.coins(64).await;
    let (acked, _) = under_load::destroy_under_load(&mut old, coins).await;
    let folder = old.local.dir();
    Plan::make(folder, "--retire");
    (1..3).for_each(|node| drop(try_salvage(folder, &old.local.node(node).data_dir(), "").unwrap()));
    let plan = Plan::make(folder, "");
    assert_eq!(plan.json["dropped"], serde_json::json!([]));

    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(under_load::check_acks(&new, &acked).await.len(), acked.len());
    assert_eq!(new.audit().await.unspent, 640);
    let audit = new.local.command().args(["audit", "--offline"]).output().unwrap();
    assert!(audit.status.success(), "{audit:?}");
}

/// Leaves a stopped node as if it had waited for snapshots all along: each shard's entries are in an annex, and it has no log.
fn move_logs_to_annexes(data_dir: &Path) {
    /// The tag of an annex among the records that a disk keeps beside its logs.
    const ANNEX: u8 = 2;
    let storage = Storage::open(data_dir, StorageOptions::default(), |it| panic!("{it}")).unwrap();
    let (done, synced) = std::sync::mpsc::channel();
    let (disk, mut writes) = (storage.lane(0, 1, move |it| _ = done.send(it)), Vec::new());
    for stored in disk.stored().unwrap() {
        let (group, Some(last)) = (stored.group, stored.last_index) else { continue };
        if group == GroupId::DIRECTORY || group.is_annex() {
            continue;
        }
        // A replica's record begins with a tag, its ID, term, vote and commit index, and the entry before its log.
        let (_, owner, [term, ..], base): (u8, ReplicaId, [u64; 3], Position) =
            borsh::BorshDeserialize::deserialize(&mut &stored.state[..]).unwrap();
        let (first, mut entries) = (base.index + 1, Vec::new());
        while first + entries.len() as u64 <= last {
            entries.extend(disk.entries(group, first + entries.len() as u64, last + 1, 1 << 20));
        }
        let saved = borsh::to_vec(&(ANNEX, owner, first, term, first - 1)).unwrap();
        writes.extend([
            LogWrite::Clear(group),
            LogWrite::Clear(group.annex()),
            LogWrite::Append(group.annex(), entries),
            LogWrite::State(group.annex(), saved),
        ]);
    }
    disk.submit(DiskJob::Log { sequence: 1, writes });
    synced.recv().unwrap();
}

/// Gives the stopped cluster, its coins, and the disks with the old log and with the annexes.
async fn an_old_log_and_an_annex() -> (TestCluster, Vec<Input>, [PathBuf; 2]) {
    let mut old = unarchived(3).await;
    let (shards, mut coins) = (old.shards().await, old.coins(8).await);
    old.local.node_mut(1).kill();
    for shard in &shards {
        coins.push(old.coin_on(shard, &old.alice).await);
    }
    old.local.kill_all();
    let disks = [1, 2].map(|it| old.local.node(it).data_dir());
    move_logs_to_annexes(&disks[1]);
    (old, coins, disks)
}

#[tokio::test]
async fn no_ack_is_lost_if_one_surviving_disk_has_an_old_log_and_the_other_an_annex() {
    let (old, coins, [behind, annexed]) = an_old_log_and_an_annex().await;
    let folder = old.local.dir();
    Plan::make(folder, "--retire");

    assert_says(try_salvage(folder, &behind, "").unwrap(), "another disk may have more");
    let early = Plan::make(folder, "");
    assert_says(try_salvage(folder, &annexed, "").unwrap(), "stored an annex");
    let again = &format!("{} may have more to give", behind.display());
    assert_says(early.refusal(&[]), again);
    assert_says(try_plan(folder, "").unwrap(), again);
    assert_says(Plan::make(folder, "").refusal(&[]), again);
    try_salvage(folder, &behind, "").unwrap();
    let plan = Plan::make(folder, "");
    assert_eq!((&plan.json["unfinished"], &plan.json["holes"]), (&Value::Null, &serde_json::json!([])));
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(states(&new, &coins).await, [PaymentState::Accepted; 14]);
    assert_eq!(new.audit().await.unspent, 140);
}

#[tokio::test]
async fn an_annex_saves_its_acks_without_witnesses_too() {
    let (mut old, coins, [behind, annexed]) = an_old_log_and_an_annex().await;
    old.local.cut_power();
    let folder = old.local.dir();
    let salvage = |disk| try_salvage(folder, disk, "--without-witnesses").unwrap();
    salvage(&behind);
    assert_says(salvage(&annexed), "stored an annex");
    let early = Plan::make(folder, "--old-cluster-is-stopped");
    assert_eq!(early.json["unproved_shards"], 6);
    assert_says(early.refusal(&[]), &format!("{} may have more to give", behind.display()));
    salvage(&behind);
    let plan = Plan::make(folder, "--old-cluster-is-stopped");
    assert_eq!((&plan.json["unproved_shards"], &plan.json["unproved"]), (&Value::Null, &Value::Null));
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(states(&new, &coins).await, [PaymentState::Accepted; 14]);
    assert_eq!(new.audit().await.unspent, 140);
}

#[tokio::test]
async fn a_restore_goes_on_without_an_unfinished_disk_only_once_its_reading_is_deleted() {
    let (old, coins, [behind, annexed]) = an_old_log_and_an_annex().await;
    let folder = old.local.dir();
    Plan::make(folder, "--retire");
    [behind, annexed].iter().for_each(|disk| drop(try_salvage(folder, disk, "").unwrap()));
    let plan = Plan::make(folder, "");
    assert_says(plan.refusal(&[]), "salvage is not finished");
    for store in old.local.archive_dirs() {
        fs::remove_file(store.join(plan.json["unfinished"][0]["file"].as_str().unwrap())).unwrap();
    }
    let new = start(Plan::make(folder, "").found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(states(&new, &coins[8..]).await, [PaymentState::MaybeLost { for_good: false }; 6]);
}

/// Only the marks prove a lone disk's last entries.
#[tokio::test]
async fn a_disk_that_was_salvaged_before_the_witnesses_were_found_is_salvaged_again() {
    let mut old = unarchived(3).await;
    old.local.node_mut(2).kill();
    let mut coins = Vec::new();
    for shard in old.shards().await {
        coins.push(old.coin_on(&shard, &old.alice).await);
    }
    old.local.kill_all();
    let (folder, disk) = (old.local.dir(), old.local.node(1).data_dir());
    try_salvage(folder, &disk, "--without-witnesses").unwrap();
    assert_says(Plan::make(folder, "--retire").refusal(&[]), "may have more to give");
    try_salvage(folder, &disk, "").unwrap();
    let new = start(Plan::make(folder, "").found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(states(&new, &coins).await, [PaymentState::Accepted; 6]);
}

/// A leader stores a payment that reaches no other replica, and its successor accepts a rival. Returns the nodes, that
/// leader first, and the two payments.
async fn depose_a_leader() -> (TestCluster, [usize; 3], SignedPayment, SignedPayment) {
    let mut old = unarchived(3).await;
    let shard = old.shards().await.remove(0);
    let coin = old.coin_on(&shard, &old.alice).await;
    let (loser, winner) = (old.spend(&[coin]), old.spend(&[coin]));
    let status = eventually("the status", async || old.admin(0).status().await.ok()).await;
    let leader = eventually("a leader", async || old.shards().await[0].leader).await;
    let name = &status.nodes.iter().find(|it| it.id == leader).unwrap().name;
    let leader = old.local.nodes().iter().position(|it| it.name == *name).unwrap();
    let others = [(leader + 1) % 3, (leader + 2) % 3];
    others.iter().for_each(|&node| old.local.node_mut(node).kill());
    let impatient = old.via(leader).with_deadline(std::time::Duration::from_millis(500));
    assert!(impatient.submit(&loser).await.is_err());
    old.local.node_mut(leader).kill();
    others.iter().for_each(|&node| old.local.node_mut(node).start().unwrap());
    old.via(others[0]).submit(&winner).await.unwrap();
    old.local.kill_all();
    (old, [leader, others[0], others[1]], loser, winner)
}

#[tokio::test]
async fn without_witnesses_two_disks_of_three_give_the_last_ack_and_no_payment_that_lost() {
    let (mut old, [leader, other, _], loser, winner) = depose_a_leader().await;
    old.local.cut_power();
    let folder = old.local.dir();
    try_salvage(folder, &old.local.node(leader).data_dir(), "--without-witnesses").unwrap();
    assert!(Plan::make(folder, "--old-cluster-is-stopped").json["unarchived"].as_u64() <= Some(1));
    try_salvage(folder, &old.local.node(other).data_dir(), "--without-witnesses").unwrap();
    let plan = Plan::make(folder, "--old-cluster-is-stopped");
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(new.via(0).status(winner.id()).await.unwrap(), PaymentState::Accepted);
    assert_ne!(new.via(0).status(loser.id()).await.unwrap(), PaymentState::Accepted);
    assert_eq!(new.audit().await.unspent, 10);
}

#[tokio::test]
async fn without_witnesses_no_ack_is_lost_under_load_and_splits_if_two_disks_of_three_survive() {
    let mut old = unarchived(3).await;
    let coins = old.coins(64).await;
    let (acked, _) = under_load::destroy_under_load(&mut old, coins).await;
    old.local.cut_power();
    for node in 1..3 {
        try_salvage(old.local.dir(), &old.local.node(node).data_dir(), "--without-witnesses").unwrap();
    }
    let plan = Plan::make(old.local.dir(), "--old-cluster-is-stopped");
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(under_load::check_acks(&new, &acked).await.len(), acked.len());
    assert_eq!(new.audit().await.unspent, 640);
}

#[tokio::test]
async fn a_file_that_cannot_be_read_costs_no_shard_that_can_do_without_it() {
    let mut old = unarchived(1).await;
    old.coins(8).await;
    old.local.kill_all();
    let (folder, disk) = (old.local.dir(), old.local.node(0).data_dir());
    // A link to itself fails as a bad inode does.
    fs::remove_file(disk.join("view-spare")).unwrap();
    std::os::unix::fs::symlink("view-spare", disk.join("view-spare")).unwrap();
    Plan::make(folder, "--retire");
    try_salvage(folder, &disk, "").unwrap();
    assert_eq!(Plan::make(folder, "").json["unarchived"], 8);
}

#[tokio::test]
async fn a_restored_node_refuses_the_old_data_that_its_folder_was_copied_over() {
    let mut old = unarchived(1).await;
    old.local.kill_all();
    let mut new = Plan::make(old.local.dir(), "--retire").found(spec(1), &[]).unwrap();
    let disk = old.local.node(0).data_dir();
    copy(&new.node(0).data_dir().join("."), &disk);
    fs::remove_dir_all(new.node(0).data_dir()).unwrap();
    std::os::unix::fs::symlink(disk, new.node(0).data_dir()).unwrap();
    new.node_mut(0).start().unwrap();
    let refuses = async || new.node(0).log_tail(5).contains("from before the restore").then_some(());
    eventually("the node to refuse", refuses).await;
}

#[tokio::test]
async fn a_deposed_leaders_disk_gives_no_payment_that_lost() {
    let (old, [leader, others @ ..], loser, winner) = depose_a_leader().await;
    let folder = old.local.dir();
    Plan::make(folder, "--retire");
    try_salvage(folder, &old.local.node(leader).data_dir(), "").unwrap();
    assert!(Plan::make(folder, "").json["unarchived"].as_u64() <= Some(1));
    try_salvage(folder, &old.local.node(others[0]).data_dir(), "").unwrap();
    let new = start(Plan::make(folder, "").found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(new.via(0).status(winner.id()).await.unwrap(), PaymentState::Accepted);
    assert_eq!(new.via(0).status(loser.id()).await.unwrap(), PaymentState::NotFound);
    assert_eq!(new.audit().await.unspent, 10);
}

#[tokio::test]
async fn old_twin_damaged_and_foreign_disks_give_a_right_result_or_a_refusal() {
    let (mut old, mut foreign) = tokio::join!(unarchived(1), unarchived(1));
    let (folder, disk) = (&old.local.dir().to_owned(), &old.local.node(0).data_dir());
    let early = old.coins(8).await;
    old.local.node_mut(0).restart().unwrap();
    old.local.wait_until_ready().await.unwrap();
    old.audit().await;
    // A disk learns what is committed with its shard's next write.
    old.assert_spendable(&early).await;
    old.local.kill_all();
    copy(disk, &folder.join("backup"));
    old.local.start().await.unwrap();
    let late = old.coins(8).await;
    old.local.kill_all();
    foreign.local.cut_power();
    Plan::make(folder, "--retire");

    assert_says(try_salvage(folder, &foreign.local.node(0).data_dir(), "").unwrap_err(), "it is of ledger");
    assert_says(try_salvage(folder, &folder.join("admin"), "").unwrap_err(), "no node's data");
    for file in fs::read_dir(disk.join("log")).unwrap() {
        fs::remove_file(file.unwrap().path()).unwrap();
    }
    let damaged = try_salvage(folder, disk, "");
    assert_says(damaged.unwrap_or_else(|refusal| refusal), "damaged");
    copy(&folder.join("backup"), &folder.join("twin"));
    for copy in ["backup", "twin"] {
        assert_says(try_salvage(folder, &folder.join(copy), "").unwrap(), "another disk may have more");
    }

    let new = start(Plan::make(folder, "").found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(states(&new, &early).await, [PaymentState::Accepted; 8]);
    assert_eq!(states(&new, &late).await, [PaymentState::MaybeLost { for_good: false }; 8]);
    assert_eq!(new.audit().await.unspent, 80);
}

#[tokio::test]
async fn without_witnesses_a_disk_gives_what_it_knows_to_be_committed() {
    let mut old = unarchived(1).await;
    let coins = old.coins(8).await;
    old.local.node_mut(0).restart().unwrap();
    old.local.wait_until_ready().await.unwrap();
    old.audit().await;
    // A disk learns what is committed with its shard's next write, and random mints may miss a shard.
    for shard in old.shards().await {
        old.coin_on(&shard, &old.alice).await;
    }
    old.coins(16).await;
    old.local.cut_power();
    try_salvage(old.local.dir(), &old.local.node(0).data_dir(), "--without-witnesses").unwrap();
    let plan = Plan::make(old.local.dir(), "--old-cluster-is-stopped");
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(states(&new, &coins).await, [PaymentState::Accepted; 8]);
}

/// A store is down for long, so spools lie in checkpoints and pages. One page is rotten, which shows only when it is read.
#[tokio::test]
async fn spools_are_read_from_their_pages_and_a_rotten_page_costs_only_its_shard() {
    const TRANSFERS: usize = 120;
    let settings = [("archive_interval_s", "600"), ("checkpoint_after", "64KiB")];
    let settings = settings.map(|(key, value)| (key.into(), value.into())).into();
    let mut old = TestCluster::start_as(Spec { settings, ..spec(1) }).await;
    wait_for_first_uploads(&old).await;
    let (shards, disk) = (old.shards().await, old.local.node(0).data_dir());
    let mint = |number: usize| {
        let mut outputs = vec![to(&old.alice, 1); 256];
        outputs[0] = to(&old.alice, 1 + number as u64);
        old.sign(&with_home(&shards[number % 2], Draft::mint(0, outputs)))
    };
    let mints = Vec::from_iter((0..300).map(mint));
    for some in mints.chunks(20) {
        old.accept_all(some).await;
    }
    let first_page = |shard: usize| {
        let find = ["-type", "f", "-path", &format!("*/spool/{}*", shards[shard].group)];
        let found = Command::new("find").arg(&disk).args(find).output().unwrap().stdout;
        String::from_utf8(found).unwrap().lines().min().map(PathBuf::from)
    };
    // A page counts only once a checkpoint names it.
    let is_named = |shard: usize| {
        let written = |path: PathBuf| fs::metadata(path).ok()?.modified().ok();
        let page = first_page(shard)?;
        let checkpoint = disk.join("checkpoints").join(page.parent()?.file_name()?);
        (written(checkpoint)? >= written(page)?).then_some(())
    };
    // A checkpoint is due only once the log has outgrown the coins, and mints add to both.
    // Entries are packed, so it takes many owners and signatures to make them long.
    let owners = Vec::from_iter((0..255).map(|_| new_key()));
    let outputs = Vec::from_iter(owners.iter().map(|owner| to(owner, 1)));
    let signers = Vec::from_iter(owners.iter().chain([&old.alice]));
    for (shard, mint) in shards.iter().zip(&mints[..2]) {
        let mut inputs = Vec::from_iter((1..256).map(|index| mint.payment().spend(index)));
        for _ in 0..TRANSFERS {
            let transfer =
                with_home(shard, Draft::repeatable_transfer(inputs, outputs.clone())).seal().unwrap();
            let transfer = transfer.sign(&old.ledger, &signers).unwrap();
            old.via(0).submit(&transfer).await.unwrap();
            inputs = (0..255).map(|index| transfer.payment().spend(index)).collect();
        }
    }
    eventually("checkpoints with pages", async || is_named(0).and(is_named(1))).await;
    old.local.kill_all();
    let page = first_page(1).unwrap();
    let mut bytes = fs::read(&page).unwrap();
    bytes[1000] ^= 1;
    fs::write(page, bytes).unwrap();

    let folder = old.local.dir();
    Plan::make(folder, "--retire");
    let printed = try_salvage(folder, &disk, "").unwrap();
    assert_says(&printed, &format!("{}  {} payments, up to its last", shards[0].group, 150 + TRANSFERS));
    assert_says(&printed, &format!("{}  damaged", shards[1].group));
    let new = start(Plan::make(folder, "").found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    let coins = Vec::from_iter(mints.iter().map(|it| it.payment().spend(0)));
    let expected = [PaymentState::Accepted, PaymentState::MaybeLost { for_good: false }].repeat(150);
    assert_eq!(states(&new, &coins).await, expected);
}
