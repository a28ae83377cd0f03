//! A feed follower whose store is full must free it by itself.

use std::collections::BTreeSet;
use std::fs;

use tokio::process::Command;
use tollgate_archive::{Store, Tails};
use tollgate_local::Spec;

use crate::feed::mint_to;
use crate::support::{TestCluster, eventually};

#[tokio::test]
async fn it_deletes_old_files_and_gives_up_old_payments_while_it_cannot_write() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let [library, flag, folder, log] = ["full_stores.so", "full", "standby/archive", "follower.log"]
        .map(|name| cluster.local.dir().join(name));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/full_stores.c");
    let built = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(built.await.unwrap().success());
    fs::create_dir_all(&folder).unwrap();
    let mut follow = Command::from(cluster.local.command());
    follow.args(["follow", "--keep", "5s", "--to"]).arg(&folder).stderr(fs::File::create(&log).unwrap());
    let _follower =
        follow.envs([("LD_PRELOAD", &library), ("FULL_WHILE", &flag)]).kill_on_drop(true).spawn().unwrap();

    let tails = Tails::of(Store::directory(&folder).unwrap(), cluster.ledger.id, 0);
    let stored = async || {
        let mut ids = BTreeSet::new();
        for (name, _) in tails.list().await.unwrap() {
            ids.extend(
                tails.read(&name).await.unwrap().into_iter().flat_map(|it| it.payments).map(|it| it.id),
            );
        }
        ids
    };
    let has_logged = |words| fs::read_to_string(&log).unwrap().contains(words).then_some(());
    eventually("the follower", async || has_logged("is up to date")).await;
    let first = mint_to(&cluster, &cluster.alice, 5).await;
    eventually("the first payments", async || stored().await.is_superset(&first).then_some(())).await;

    fs::write(&flag, "").unwrap();
    mint_to(&cluster, &cluster.alice, 5).await;
    eventually("the old files to go", async || stored().await.is_empty().then_some(())).await;
    eventually("the old payments to be given up", async || has_logged("leaving out")).await;

    fs::remove_file(&flag).unwrap();
    let last = mint_to(&cluster, &cluster.alice, 5).await;
    eventually("the last payments", async || stored().await.is_superset(&last).then_some(())).await;
}
