//! Restores, abandonments and rebuilds that must not overlook each other. Each refusal is followed by the manual's way out.

mod any_order;

use std::fs;

use tollgate_payment::Input;

use super::*;

const ABANDON: &str = "witness abandon witness-1 witness-2 --yes";
const NOTES: &str = "epochs/000000/notes";
const ONE_STORE: [&str; 1] = ["--archive-is-replicated"];

/// A cluster that has listed its stores, and coins that both have.
async fn settled(nodes: usize) -> (TestCluster, Vec<Input>) {
    let cluster = TestCluster::start_as(spec(nodes)).await;
    let coins = cluster.coins(8).await;
    wait_until_archived(&cluster.local.archive_dirs()).await;
    let is_listed = |store: &PathBuf| {
        let mut notes = fs::read_dir(store.join(NOTES)).into_iter().flatten().flatten();
        notes.any(|it| it.path().extension().is_some_and(|end| end == "json"))
    };
    eventually("the list", async || cluster.local.archive_dirs().iter().all(is_listed).then_some(())).await;
    (cluster, coins)
}

async fn run(cluster: &TestCluster, words: &str) -> Result<String, String> {
    let mut command = tokio::process::Command::from(cluster.local.command());
    let output = command.args(words.split(' ')).kill_on_drop(true).output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

/// Repeats it while the node or the third witness is still starting.
async fn abandon(cluster: &TestCluster, flags: &str) -> Result<String, String> {
    let early = ["no witness answers", "has yet to read", "No answer came"];
    let attempt = async || {
        cluster.admin(0).witnesses().await.ok()?;
        let outcome = run(cluster, format!("{ABANDON} {flags}").trim()).await;
        let (Ok(text) | Err(text)) = &outcome;
        (!early.iter().any(|it| text.contains(it))).then_some(outcome)
    };
    eventually("a verdict on the abandonment", attempt).await
}

fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

fn kill_two_witnesses(cluster: &mut TestCluster) {
    (0..2).for_each(|number| cluster.local.witness_mut(number).kill());
}

async fn restore_and_spend(old: &TestCluster, plan: &Plan, flags: &[&str], coins: &[Input]) {
    start(plan.found(spec(1), flags).unwrap(), &old.issuer, &old.alice).await.assert_spendable(coins).await;
}

#[tokio::test]
async fn abandoning_the_retired_witnesses_does_not_revive_the_cluster() {
    let (mut old, coins) = settled(1).await;
    old.local.witness_mut(2).kill();
    let plan = Plan::make(old.local.dir(), "--retire");
    kill_two_witnesses(&mut old);
    old.local.witness_mut(2).start().unwrap();
    for flags in ["", "--nothing-else-survives"] {
        assert_says(abandon(&old, flags).await.unwrap_err(), "a restore has been planned");
    }

    // The release 9b92fcfe wrote no notes.
    old.local.archive_dirs().iter().for_each(|it| fs::remove_dir_all(it.join(NOTES)).unwrap());
    assert_says(abandon(&old, "").await.unwrap_err(), "a restore has been planned");
    restore_and_spend(&old, &plan, &[], &coins).await;
}

/// Returns the flag that names the snapshot. Hard links keep the identity of a store's files, as a snapshot of its volume does.
fn snapshot(old: &TestCluster, store: usize, name: &str) -> String {
    let paths = [old.local.archive_dirs()[store].clone(), old.local.dir().join(name)];
    // It fails if a witness replaces a temporary file meanwhile, but copies all others.
    Command::new("cp").arg("-al").args(paths).output().unwrap();
    format!("--archive {name}")
}

#[tokio::test]
async fn late_snapshots_of_every_store_give_no_second_restore() {
    let (mut old, coins) = settled(1).await;
    old.local.kill_all();
    let plan = Plan::make(old.local.dir(), "--retire");
    let stores = [snapshot(&old, 0, "late"), snapshot(&old, 1, "late-mirror")].join(" ");
    let rival = Plan::make(old.local.dir(), &stores);
    restore_and_spend(&old, &plan, &[], &coins).await;
    assert_says(try_plan(old.local.dir(), &stores).unwrap_err(), "a cluster that was founded in");
    assert_says(rival.refusal(&[]), "a cluster that was founded in");
}

#[tokio::test]
async fn a_snapshot_of_a_store_gives_no_second_restore() {
    let (mut old, coins) = settled(1).await;
    old.local.kill_all();
    let early = [snapshot(&old, 0, "early"), snapshot(&old, 1, "early-mirror")];
    let plan = Plan::make(old.local.dir(), "--retire");
    let late = snapshot(&old, 0, "late");
    // So `found` cannot tell them of its cluster.
    (0..3).for_each(|number| old.local.witness_mut(number).pause());
    restore_and_spend(&old, &plan, &[], &coins).await;
    (0..3).for_each(|number| old.local.witness_mut(number).resume());
    let folder = old.local.dir();
    for stores in [&early[0], &early.join(" "), &late, &early[0]] {
        assert_says(try_plan(folder, &format!("--retire {stores}")).unwrap_err(), "that plan's very stores");
    }
}

#[tokio::test]
async fn abandoning_needs_every_store_or_the_word_that_nothing_else_survives() {
    let (mut cluster, coins) = settled(3).await;
    kill_two_witnesses(&mut cluster);
    let manifest = cluster.local.archive_dirs()[1].join("archive.json");
    fs::rename(&manifest, manifest.with_extension("lost")).unwrap();
    let refusal = abandon(&cluster, "").await.unwrap_err();
    assert_says(&refusal, "archive-mirror");
    assert_says(&refusal, "--nothing-else-survives");
    fs::rename(manifest.with_extension("lost"), &manifest).unwrap();
    abandon(&cluster, "").await.unwrap();
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_store_that_was_replaced_may_still_hide_a_restore() {
    let (mut cluster, coins) = settled(3).await;
    let [store, mirror] = cluster.local.archive_dirs();
    cluster.local.cut_power();
    fs::rename(&mirror, mirror.with_extension("lost")).unwrap();
    copy_folder(&store, &mirror);
    cluster.local.start().await.unwrap();
    wait_until_archived(&[store, mirror]).await;
    kill_two_witnesses(&mut cluster);
    assert_says(abandon(&cluster, "").await.unwrap_err(), "--nothing-else-survives");
    abandon(&cluster, "--nothing-else-survives").await.unwrap();
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn retiring_the_abandoned_witnesses_proves_no_stop() {
    let (mut old, coins) = settled(3).await;
    (0..2).for_each(|number| old.local.witness_mut(number).pause());
    abandon(&old, "").await.unwrap();
    old.assert_spendable(&coins[..4]).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    old.local.kill_all();
    old.local.witness_mut(2).pause();
    (0..2).for_each(|number| old.local.witness_mut(number).resume());
    assert_says(try_plan(old.local.dir(), "--retire").unwrap_err(), "others were abandoned");
    assert!(!old.local.witness(0).log_tail(usize::MAX).contains("retired"));

    old.local.witness_mut(2).resume();
    restore_and_spend(&old, &Plan::make(old.local.dir(), "--retire"), &[], &coins[4..]).await;
}

#[tokio::test]
async fn a_rebuild_does_not_take_the_word_of_abandoned_witnesses() {
    let (mut cluster, coins) = settled(3).await;
    let data = cluster.local.node(2).data_dir();
    cluster.local.node_mut(2).kill();
    copy_folder(&data, &data.with_extension("early"));
    cluster.local.start().await.unwrap();
    (0..2).for_each(|number| cluster.local.witness_mut(number).pause());
    abandon(&cluster, "").await.unwrap();
    cluster.assert_spendable(&coins[..1]).await;
    cluster.local.kill_all();
    // Stopping the node would make it lag too, but any election meanwhile would need every voter.
    fs::remove_dir_all(&data).unwrap();
    fs::rename(data.with_extension("early"), &data).unwrap();
    cluster.local.witness_mut(2).pause();
    (0..2).for_each(|number| cluster.local.witness_mut(number).resume());
    cluster.local.node_mut(2).start().unwrap();
    eventually("the survivor", async || cluster.admin(2).witnesses().await.ok()).await;
    let [first, second, survivor] = [0, 1, 2].map(|number| cluster.local.node(number));
    let rebuild = format!("node rebuild {} {} --endpoints {}", first.name, second.name, survivor.endpoint());
    assert_says(run(&cluster, &rebuild).await.unwrap_err(), "put a lost disk back");

    cluster.local.witness_mut(2).resume();
    cluster.local.start().await.unwrap();
    cluster.assert_spent(&coins[..1]).await;
    cluster.assert_spendable(&coins[1..]).await;
}

#[tokio::test]
async fn a_rebuild_does_not_take_a_store_without_notes_for_a_proof() {
    let (mut cluster, coins) = settled(3).await;
    cluster.local.kill_all();
    let [store, mirror] = cluster.local.archive_dirs();
    fs::remove_dir_all(mirror.join(NOTES)).unwrap();
    fs::rename(store.join("archive.json"), store.join("away")).unwrap();
    cluster.local.node_mut(0).start().unwrap();
    let refusal = async || run(&cluster, "node rebuild node-2 node-3").await.unwrap_err();
    eventually("the reason", async || refusal().await.contains("only the archive says").then_some(())).await;
    fs::rename(store.join("away"), store.join("archive.json")).unwrap();
    cluster.local.start().await.unwrap();
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn an_abandonment_that_one_store_cannot_take_leaves_no_note_in_the_other() {
    let (mut cluster, coins) = settled(3).await;
    kill_two_witnesses(&mut cluster);
    let [store, mirror] = cluster.local.archive_dirs();
    let (count, probe) =
        (|| fs::read_dir(store.join(NOTES)).unwrap().count(), mirror.join("probes/writable"));
    _ = fs::remove_file(&probe);
    fs::create_dir(&probe).unwrap();
    let before = count();
    assert_says(abandon(&cluster, "--nothing-else-survives").await.unwrap_err(), "cannot leave a note");
    assert!(count() <= before);
    fs::remove_dir(&probe).unwrap();
    abandon(&cluster, "").await.unwrap();
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn an_abandonment_is_answered_in_time_beside_a_silent_store_and_silent_nodes() {
    let (mut cluster, _) = settled(3).await;
    cluster.local.kill_all();
    kill_two_witnesses(&mut cluster);
    fs::remove_file(cluster.local.archive_dir().join("archive.json")).unwrap();
    cluster.local.node_mut(0).start().unwrap();
    let words = format!("{ABANDON} --nothing-else-survives");
    assert_says(
        eventually("an answer", async || run(&cluster, &words).await.ok()).await,
        "No answer came from",
    );
}

#[tokio::test]
async fn the_word_that_a_running_cluster_is_stopped_is_refused_and_changes_nothing() {
    let (mut old, coins) = settled(1).await;
    assert_says(try_plan(old.local.dir(), "--old-cluster-is-stopped").unwrap_err(), "an old node is running");
    old.assert_spendable(&coins[..4]).await;
    wait_until_archived(&old.local.archive_dirs()).await;

    old.local.kill_all();
    let plan = Plan::make(old.local.dir(), "--old-cluster-is-stopped");
    let has_retired = |number| old.local.witness(number).log_tail(usize::MAX).contains("retired");
    eventually("the retirements", async || (0..3).all(has_retired).then_some(())).await;
    restore_and_spend(&old, &plan, &[], &coins[4..]).await;
}

#[tokio::test]
async fn a_cluster_that_has_started_again_since_its_plan_gets_no_successor() {
    let (mut old, coins) = settled(1).await;
    old.local.cut_power();
    let plan = Plan::make(old.local.dir(), "--old-cluster-is-stopped");
    old.local.start().await.unwrap();
    wait_until_archived(&old.local.archive_dirs()).await;
    assert_says(plan.refusal(&[]), "an old node has run since");
    restore_and_spend(&old, &Plan::make(old.local.dir(), "--retire"), &[], &coins).await;
}

#[tokio::test]
async fn a_cluster_that_is_falsely_stated_to_be_destroyed_does_not_serve_beside_its_successor() {
    let (mut old, coins) = settled(1).await;
    old.local.cut_power();
    copy_folder(&old.local.archive_dir(), &old.local.dir().join("backup"));
    let plan =
        Plan::make(old.local.dir(), "--old-cluster-is-stopped --archive backup --nothing-else-survives");
    restore_and_spend(&old, &plan, &ONE_STORE, &coins).await;
    old.local.start().await.unwrap();
    let answer = old.via(0).submit(&old.spend(&coins)).await;
    tollgate_known_bug::known_bug("a-false-last-resort", "spent twice", || {
        assert!(answer.is_err(), "the coins are spent twice")
    });
}

#[tokio::test]
async fn two_stores_at_one_path_are_not_taken_for_one() {
    let (mut old, coins) = settled(1).await;
    old.local.kill_all();
    let (folder, [store, mirror]) = (old.local.dir(), old.local.archive_dirs());
    std::os::unix::fs::symlink(store, folder.join("site")).unwrap();
    let first = Plan::make(folder, "--retire --archive site");
    fs::remove_file(folder.join("site")).unwrap();
    std::os::unix::fs::symlink(mirror, folder.join("site")).unwrap();
    assert_says(first.refusal(&ONE_STORE), "not the stores that the plan was made from");
    assert_says(try_plan(folder, "--retire --archive site").unwrap_err(), "another restore has been planned");
    restore_and_spend(&old, &Plan::make(folder, "--retire"), &[], &coins).await;
}

#[tokio::test]
async fn a_plan_that_only_the_witnesses_copies_show_bars_another_until_it_is_given_up_by_name() {
    let (mut old, coins) = settled(1).await;
    old.local.kill_all();
    let (folder, [store, mirror]) = (old.local.dir().to_owned(), old.local.archive_dirs());
    Plan::make(&folder, "--retire --archive archive");
    let copy = || fs::read(mirror.join("epochs/000000/witnesses/witness-1.marks")).unwrap();
    let is_copied = async || String::from_utf8_lossy(&copy()).contains(store.to_str().unwrap()).then_some(());
    eventually("a witness's copy", is_copied).await;
    old.local.cut_power();
    fs::remove_dir_all(&store).unwrap();

    let flags = "--old-cluster-is-stopped --archive archive-mirror";
    assert_says(try_plan(&folder, flags).unwrap_err(), "another restore has been planned");
    let flags = format!("{flags} --nothing-else-survives");
    let refusal = try_plan(&folder, &flags).unwrap_err();
    let rival = refusal.split_whitespace().skip_while(|word| *word != "--give-up-plan").nth(1).unwrap();
    let plan = Plan::make(&folder, &format!("{flags} --give-up-plan {rival}"));
    restore_and_spend(&old, &plan, &ONE_STORE, &coins).await;
}

#[tokio::test]
async fn giving_up_a_plan_hides_no_later_one() {
    let (mut old, _) = settled(1).await;
    old.local.cut_power();
    let folder = old.local.dir().to_owned();
    copy_folder(&old.local.archive_dir(), &folder.join("backup"));
    (0..3).for_each(|number| old.local.witness_mut(number).start().unwrap());
    eventually("the first plan", async || try_plan(&folder, "--retire --archive archive").ok()).await;
    let refusal = try_plan(&folder, "--retire --archive archive-mirror").unwrap_err();
    let first = refusal.split_whitespace().skip_while(|word| *word != "--give-up-plan").nth(1).unwrap();
    let flags = format!("--retire --nothing-else-survives --give-up-plan {first} --archive");
    for _ in ["the second plan", "and again"] {
        Plan::make(&folder, &format!("{flags} archive-mirror"));
    }
    for store in ["backup", "archive"] {
        assert_says(
            try_plan(&folder, &format!("{flags} {store}")).unwrap_err(),
            "archive-mirror, and may have founded",
        );
    }
}

#[tokio::test]
async fn shards_go_on_once_witnesses_are_abandoned_beside_a_lost_store() {
    let (mut cluster, coins) = settled(3).await;
    kill_two_witnesses(&mut cluster);
    let [_, lost] = cluster.local.archive_dirs();
    fs::remove_file(lost.join("archive.json")).unwrap();
    abandon(&cluster, "--nothing-else-survives").await.unwrap();
    let payment = cluster.spend(&coins[..1]);
    let answer = cluster.via(0).with_deadline(std::time::Duration::from_secs(5)).submit(&payment).await;
    tollgate_known_bug::known_bug("abandoning-needs-more-steps", "nothing commits", || {
        assert!(answer.is_ok(), "nothing commits")
    });
    let words = format!("give-up-store {} --no-disk-went-back", lost.display());
    eventually("the store to be given up", async || run(&cluster, &words).await.ok()).await;
    cluster.assert_spendable(&coins[1..]).await;
}

#[tokio::test]
async fn a_plan_with_neither_witnesses_nor_every_store_needs_the_word_that_nothing_else_survives() {
    let (mut old, coins) = settled(1).await;
    old.local.cut_power();
    let flags = "--old-cluster-is-stopped --archive archive";
    assert_says(try_plan(old.local.dir(), flags).unwrap_err(), "--nothing-else-survives");
    let plan = Plan::make(old.local.dir(), &format!("{flags} --nothing-else-survives"));
    restore_and_spend(&old, &plan, &ONE_STORE, &coins).await;
}

#[tokio::test]
async fn a_plan_that_is_refused_for_a_rival_retires_no_witness() {
    let (old, coins) = settled(1).await;
    let authority = tollgate_pki::Authority::load(&old.local.admin_dir()).unwrap();
    let cluster = tollgate_witness::ClusterId { ledger: old.ledger.id, epoch: 0 };
    let addresses = fs::read_to_string(old.local.admin_dir().join("witnesses.toml")).unwrap();
    // As a plan of the release 9b92fcfe did, which knew a store by its path.
    let stores = [old.local.archive_dir().display().to_string()];
    for address in addresses.parse::<toml::Table>().unwrap().values() {
        let address = address.as_str().unwrap();
        tollgate_witness::admit_restore(&authority, cluster, address, stores.clone().into()).await.unwrap();
    }
    let refusal = try_plan(old.local.dir(), "--retire --archive archive-mirror").unwrap_err();
    assert_says(refusal, "another restore has been planned");
    assert!(!old.local.witness(0).log_tail(usize::MAX).contains("retired"));
    old.assert_spendable(&coins[..4]).await;
    restore_and_spend(&old, &Plan::make(old.local.dir(), "--retire"), &[], &coins[4..]).await;
}

#[tokio::test]
async fn a_lone_replica_that_loses_two_witnesses_is_restored() {
    let (mut old, coins) = settled(1).await;
    old.assert_spendable(&coins[..4]).await;
    kill_two_witnesses(&mut old);
    assert_says(abandon(&old, "").await.unwrap_err(), "only one replica");
    old.local.cut_power();
    let disk = old.local.node(0).data_dir();
    let salvage = format!("salvage --admin-dir admin --data-dir {} --without-witnesses", disk.display());
    try_restore(old.local.dir(), &salvage).unwrap();
    let plan = Plan::make(old.local.dir(), "--old-cluster-is-stopped");
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    new.assert_spent(&coins[..4]).await;
    new.assert_spendable(&coins[4..]).await;
}
