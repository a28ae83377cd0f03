//! Witnesses as an operator meets them: in the status and the alarms, before a restart, and coming and going.

use std::cell::Cell;
use std::process::Output;

use tollgate_admin::{AlarmKind, ClusterStatus, WitnessLifecycle};
use tollgate_local::Spec;

use crate::support::{TestCluster, eventually};

async fn start() -> TestCluster {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    restartable(&cluster).await;
    cluster
}

async fn restartable(cluster: &TestCluster) {
    eventually("a restart to be allowed", async || cluster.admin(0).check_restartable().await.ok()).await;
}

async fn status_where(
    cluster: &TestCluster,
    what: &str,
    holds: impl Fn(&ClusterStatus) -> bool,
) -> ClusterStatus {
    eventually(what, async || cluster.admin(0).status().await.ok().filter(&holds)).await
}

async fn command(cluster: &TestCluster, args: &str) -> Result<String, String> {
    let mut command = tokio::process::Command::from(cluster.local.command());
    let running = command.args(args.split(' ')).kill_on_drop(true).output();
    let Output { status, stdout, stderr } =
        tokio::time::timeout(crate::support::PATIENCE, running).await.unwrap().unwrap();
    let [stdout, stderr] = [stdout, stderr].map(|text| String::from_utf8(text).unwrap());
    if status.success() { Ok(stdout) } else { Err(stderr) }
}

#[tokio::test]
async fn one_witness_down_raises_an_alarm_and_two_stop_payments_until_they_are_back() {
    let mut cluster = start().await;
    cluster.local.witness_mut(2).kill();
    let coins = cluster.coins(12).await;
    let status = status_where(&cluster, "one alarm", |it| it.alarms.len() == 1).await;
    assert_eq!(status.alarms[0].kind, AlarmKind::WitnessDown);
    assert_eq!(Vec::from_iter(status.witnesses.iter().map(|it| it.up)), [true, true, false]);
    let text = command(&cluster, "status").await.unwrap();
    assert!(text.contains("trio 1, DOWN") && text.contains("ALARM witness_down: witness-3"), "{text}");
    let refusal = async || command(&cluster, "status --restartable").await.unwrap_err();
    eventually("the reason", async || refusal().await.contains("witness-3, which is down").then_some(()))
        .await;

    cluster.local.witness_mut(1).pause();
    let says_why = async || {
        let text = command(&cluster, "status").await.ok()?;
        let words =
            ["no_witness_quorum: trio 1", "awaiting_witnesses", "no quorum without witness-2, witness-3"];
        words.iter().all(|it| text.contains(it)).then_some(())
    };
    let payment = cluster.spend(&coins[..1]);
    tokio::select! {
        () = eventually("the alarms", says_why) => {}
        answer = cluster.via(0).submit(&payment) => panic!("one witness was enough for {answer:?}"),
    }

    cluster.local.witness_mut(1).resume();
    cluster.local.start().await.unwrap();
    cluster.accept_all(&[payment]).await;
    status_where(&cluster, "no alarm", |it| it.alarms.is_empty()).await;
}

/// If the answer came before the rosters named a new start, the next witness's death would stop payments.
#[tokio::test]
async fn zones_can_be_restarted_in_turn_as_soon_as_that_is_allowed() {
    let mut cluster = start().await;
    for zone in [0, 1, 2] {
        cluster.local.witness_mut(zone).kill();
        cluster.local.node_mut(zone).kill();
        for shard in
            eventually("a status", async || cluster.admin((zone + 1) % 3).status().await.ok()).await.shards
        {
            let mint = tollgate_payment::Draft::mint(0, vec![crate::support::to(&cluster.alice, 1)]);
            cluster
                .via(zone + 1)
                .submit(&cluster.sign(&crate::support::with_home(&shard, mint)))
                .await
                .unwrap();
        }
        cluster.local.node_mut(zone).start().unwrap();
        cluster.local.wait_until_ready().await.unwrap();
        cluster.local.witness_mut(zone).start().unwrap();
        restartable(&cluster).await;
    }
    cluster.audit().await;
}

#[tokio::test]
async fn a_dead_witness_is_replaced_and_then_a_second_may_die() {
    let mut cluster = start().await;
    let coins = cluster.coins(24).await;
    cluster.local.witness_mut(0).kill();
    cluster.assert_spendable(&coins[..12]).await;
    assert!(command(&cluster, "witness remove witness-1").await.unwrap_err().contains("has no spare"));

    cluster.local.add_witness(Some(0)).unwrap();
    cluster.local.witness_mut(3).start().unwrap();
    assert!(command(&cluster, "witness remove witness-1").await.unwrap().contains("is removed"));
    cluster.local.witness_mut(1).kill();
    cluster.assert_spent(&coins[..12]).await;
    cluster.assert_spendable(&coins[12..]).await;
}

#[tokio::test]
async fn a_spare_takes_a_dead_witness_s_place_and_then_a_second_may_die() {
    let mut cluster = TestCluster::start_as(Spec { witnesses: 4, ..Spec::new(3) }).await;
    restartable(&cluster).await;
    let coins = cluster.coins(12).await;
    let witnesses = cluster.admin(0).witnesses().await.unwrap().witnesses;
    let [first, second] = [0, 1]
        .map(|nth| (0..4).filter(|&it| witnesses[it].lifecycle != WitnessLifecycle::Spare).nth(nth).unwrap());
    let uses_first = |status: &ClusterStatus| status.groups_of(witnesses[first].id);

    cluster.local.witness_mut(first).kill();
    let has_changed =
        |it: &ClusterStatus| uses_first(it) == 0 && it.groups_of(witnesses[second].id) > it.shards.len();
    status_where(&cluster, "the spare to be in", has_changed).await;
    cluster.local.witness_mut(second).kill();
    cluster.assert_spendable(&coins).await;

    cluster.local.start().await.unwrap();
    status_where(&cluster, "the first witness to be back", |it| uses_first(it) > it.shards.len()).await;
}

#[tokio::test]
async fn two_lost_witnesses_are_abandoned_and_replaced() {
    let mut cluster = start().await;
    let coins = cluster.coins(24).await;
    cluster.assert_spendable(&coins[..12]).await;
    let abandon = "witness abandon witness-1 witness-2";
    let confirmed = format!("{abandon} --yes");
    cluster.local.witness_mut(0).kill();
    assert!(command(&cluster, &confirmed).await.unwrap_err().contains("witness-2 is running"));

    cluster.local.cut_power();
    (0..3).for_each(|node| cluster.local.node_mut(node).start().unwrap());
    cluster.local.witness_mut(2).start().unwrap();
    let shows =
        async || command(&cluster, abandon).await.unwrap_err().contains("nothing was done").then_some(());
    eventually("the evidence", shows).await;
    let reaches_all =
        async || command(&cluster, &confirmed).await.ok().filter(|it| !it.contains("No answer"));
    eventually("every node to take the statement", reaches_all).await;
    cluster.local.wait_until_ready().await.unwrap();
    cluster.assert_spent(&coins[..12]).await;

    for lost in [0, 1] {
        cluster.local.add_witness(Some(lost)).unwrap();
        cluster.local.witness_mut(3 + lost).start().unwrap();
    }
    // It cannot succeed before the other lost witness has left too.
    let removal = async || command(&cluster, "witness remove witness-2").await.ok();
    assert!(eventually("the removal", removal).await.contains("is removed"));
    cluster.local.witness_mut(2).kill();
    cluster.assert_spendable(&coins[12..]).await;
    cluster.audit().await;
}

#[tokio::test]
async fn a_whole_trio_is_abandoned_only_with_one_of_it_started_empty() {
    let mut cluster = TestCluster::start_as(Spec { witnesses: 6, ..Spec::new(3) }).await;
    restartable(&cluster).await;
    let coins = cluster.coins(24).await;
    let witnesses = cluster.admin(0).witnesses().await.unwrap().witnesses;
    let lost = Vec::from_iter((0..6).filter(|&it| witnesses[it].lifecycle == witnesses[5].lifecycle));
    let abandon = |lost: &[usize]| {
        lost.iter()
            .fold("witness abandon --yes".to_owned(), |text, &it| text + " " + &witnesses[it].profile.name)
    };
    lost.iter().for_each(|&it| cluster.local.witness_mut(it).kill());
    let says_why = async || command(&cluster, &abandon(&lost)).await.unwrap_err().contains("a whole trio");
    eventually("the reason", async || says_why().await.then_some(())).await;

    std::fs::remove_dir_all(cluster.local.witness(lost[0]).data_dir()).unwrap();
    cluster.local.witness_mut(lost[0]).start().unwrap();
    let is_up = async || cluster.admin(0).witnesses().await.ok()?.witnesses[lost[0]].process.clone();
    eventually("the empty witness", is_up).await;
    let reaches_all =
        async || command(&cluster, &abandon(&lost[1..])).await.ok().filter(|it| !it.contains("No answer"));
    eventually("every node to take the statement", reaches_all).await;
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_rebuild_reports_its_success_although_no_shard_can_confirm_a_token() {
    let mut cluster = start().await;
    // Nothing is marked from here on, so the survivor soon has all that is.
    (0..3).for_each(|witness| cluster.local.witness_mut(witness).pause());
    let is_stalled =
        async || command(&cluster, "status").await.ok().filter(|it| it.contains("awaiting_witnesses"));
    eventually("the shards to stall", is_stalled).await;
    cluster.local.kill_all();
    (0..3).for_each(|witness| cluster.local.witness_mut(witness).resume());
    cluster.local.node_mut(0).start().unwrap();
    eventually("the survivor", async || command(&cluster, "status").await.ok()).await;
    assert!(command(&cluster, "node rebuild node-2 node-3").await.unwrap().contains("no payment is lost"));
}

#[tokio::test]
async fn every_group_moves_to_a_new_trio_under_load_and_outlasts_a_power_cut_there() {
    let mut cluster = start().await;
    for _ in 0..3 {
        cluster.local.add_witness(None).unwrap();
    }
    cluster.local.start().await.unwrap();

    let (is_done, mut spent) = (Cell::new(false), Vec::new());
    let paying = async {
        while !is_done.get() {
            let coins = cluster.coins(3).await;
            cluster.assert_spendable(&coins).await;
            spent.extend(coins);
        }
    };
    let moving = async {
        let is_spread = |it: &ClusterStatus| it.witnesses.iter().all(|witness| it.groups_of(witness.id) >= 3);
        assert_eq!(status_where(&cluster, "two trios in use", is_spread).await.witnesses.len(), 6);
        for args in ["witness-1 --no-wait", "witness-2 --no-wait", "witness-3"] {
            command(&cluster, &format!("witness remove {args}")).await.unwrap();
        }
        is_done.set(true);
    };
    tokio::join!(paying, moving);

    cluster.local.cut_power();
    cluster.local.add_node().unwrap();
    cluster.local.processes().skip(3).for_each(|process| process.start().unwrap());
    cluster.local.wait_until_ready().await.unwrap();
    cluster.assert_spent(&spent).await;
    cluster.coins(12).await;
    cluster.audit().await;
}
