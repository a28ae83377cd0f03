//! Every fault scenario, for one round under a light load.

#[path = "../../../server/archive/tests/archive/programs.rs"]
#[expect(dead_code, reason = "the scenarios need no S3 server")]
mod programs;

use std::process::Command;
use std::sync::LazyLock;

use tokio::sync::Semaphore;
use tollgate_local::{LocalCluster, Spec};

const CHAOS: &str = env!("CARGO_BIN_EXE_tollgate-chaos");
const LIGHT: [&str; 4] = ["--rate", "500", "--coins", "20000"];

/// Limits how many clusters `cargo test` runs at once, as the weights in `.config/nextest.toml` do for `scripts/test`. The 10 s limit
/// on claims applies however many share the machine.
static ROOM: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from).div_ceil(6)));

/// Runs a command that must succeed, and returns its JSON.
fn report(command: &mut Command) -> serde_json::Value {
    let output = command.arg("--json").output().unwrap();
    let (out, timeline) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{timeline}{out}");
    let report: serde_json::Value = serde_json::from_str(out.lines().last().unwrap()).unwrap();
    assert_eq!(report["violations"], 0);
    assert!(report["accepted"].as_u64() > Some(0) && report["acks_probed"].as_u64() > Some(0), "{report}");
    report
}

macro_rules! scenarios {
    ($($name:ident)*) => {$(
        #[tokio::test]
        async fn $name() {
            let name = stringify!($name).replace('_', "-");
            let _room = ROOM.acquire().await;
            report(Command::new(CHAOS).args(["--scenario", &name, "--seconds", "0"]).args(LIGHT));
        }
    )*};
}

scenarios! {
    validator_crash leader_kill pause partition no_majority zone_loss kill_all
    old_disk empty_disk corrupt_disk full_disk slow_disk clock_jump mixed rolling_restart rolling_upgrade relays http
    scale_out scale_in heal reshard_faults feed index transfers archive_outage store_and_node old_ledger
    zone_and_store loss_and_restart last_second witness_faults witness_loss witness_old_disk issuer_rotation
    team_leaders regions needed_laggard outage_and_restarts
}

#[tokio::test]
async fn restore() {
    restore_by("restore").await;
}

#[tokio::test]
async fn restore_with_follower() {
    restore_by("restore-with-follower").await;
}

#[tokio::test]
async fn restore_with_disks() {
    restore_by("restore-with-disks").await;
}

#[tokio::test]
async fn lost_majority() {
    restore_by("lost-majority").await;
}

#[tokio::test]
async fn assets() {
    restore_by("assets").await;
}

#[tokio::test]
async fn freeze() {
    restore_by("freeze").await;
}

async fn restore_by(scenario: &str) {
    let (python, _room) = (&*programs::DUCKDB_PYTHON, ROOM.acquire().await);
    let mut chaos = Command::new(CHAOS);
    report(
        chaos
            .args(["--scenario", scenario, "--seconds", "0"])
            .args(LIGHT)
            .env("TOLLGATE_DUCKDB_PYTHON", python),
    );
}

#[tokio::test]
async fn thousand_at_a_small_size() {
    let _room = ROOM.acquire().await;
    let scenario = ["--scenario", "thousand", "--nodes", "12", "--seconds", "0"];
    let report = report(Command::new(CHAOS).args(scenario).args(LIGHT));
    assert!(report["idle_node_cpu_percent"].as_f64() > Some(0.0), "{report}");
}

#[tokio::test]
async fn two_load_machines_ride_out_a_dead_cluster_and_their_records_merge() {
    let _room = ROOM.acquire().await;
    let binary = tollgate_chaos::server_binary(CHAOS.as_ref()).unwrap();
    let mut cluster = LocalCluster::temporary(Spec { binary, ..Spec::new(3) }).unwrap();
    cluster.start().await.unwrap();
    let records = ["one", "two"].map(|name| cluster.dir().join(name));
    let load = |record: &std::path::Path| {
        let mut command = Command::new(CHAOS);
        command.arg("--endpoints").arg(cluster.endpoints().join(","));
        command.args(["--seconds", "10"]).args(LIGHT);
        command.arg("--issuer").arg(cluster.issuer_path()).arg("--record").arg(record);
        command
    };
    let refusal = load(&records[0]).output().unwrap();
    assert!(
        !refusal.status.success() && String::from_utf8_lossy(&refusal.stderr).contains("--worthless-ledger")
    );
    let machines = records.clone().map(|record| {
        let mut command = load(&record);
        command.args(["--worthless-ledger", &cluster.ledger().unwrap().id.to_string()]);
        tokio::task::spawn_blocking(move || report(&mut command))
    });

    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    cluster.kill_all();
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    cluster.start().await.unwrap();

    let mut accepted = 0;
    for machine in machines {
        accepted += machine.await.unwrap()["accepted"].as_u64().unwrap();
    }
    assert_eq!(report(Command::new(CHAOS).arg("check").args(records))["accepted"], accepted);
}
