//! `bench` and `audit`, as a user runs them.

use std::fs;
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::Value;
use tollgate_local::Spec;

use crate::support::{EXPIRY, TestCluster};

const FORTY_OWNERS: &str = "--coins 800 --rate 200 --seconds 2 --warm-up 1 --json";

/// A command that runs in the cluster's folder, as its admin.
pub fn tollgate(cluster: &TestCluster, args: &str) -> Command {
    let mut command = cluster.local.command();
    command.current_dir(cluster.local.dir()).args(args.split(' '));
    command
}

/// What a command says as it fails.
#[track_caller]
pub fn refusal_of(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    String::from_utf8(output.stderr).unwrap()
}

pub fn json_of(mut command: Command) -> Value {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn bench_starts_its_own_cluster_and_runs_on_after_its_starting_coins_are_spent() {
    let mut bench = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    bench.args(["bench", "--nodes", "3", "--secure"]).args(FORTY_OWNERS.split(' '));
    let figures = json_of(bench);

    assert_eq!((&figures["violations"], &figures["unanswered"]), (&0.into(), &0.into()));
    assert_eq!((&figures["mix"]["payments"], &figures["audited"]), (&600.into(), &true.into()));
    for field in ["p50_ms", "p99_ms", "reference_verify_us", "memory_bytes_per_coin"] {
        assert!(figures[field].as_f64().unwrap() > 0.0, "{field}");
    }
}

#[tokio::test]
async fn bench_mints_nothing_into_a_ledger_that_was_not_made_for_it() {
    let cluster = TestCluster::start().await;
    // The environment names the cluster, as an operator's does.
    json_of(tollgate(&cluster, &format!("bench --nodes 3 {FORTY_OWNERS}")));
    assert_eq!(cluster.audit().await.minted, 0);

    let at_the_cluster = format!("bench {FORTY_OWNERS} --endpoints {}", cluster.endpoints[0]);
    for args in [format!("{at_the_cluster} --worthless-ledger {}", "0".repeat(32)), at_the_cluster] {
        let refusal = tollgate(&cluster, &args).output().unwrap();
        let advice = format!("--worthless-ledger {}", cluster.ledger.id);
        assert!(!refusal.status.success() && String::from_utf8_lossy(&refusal.stderr).contains(&advice));
    }
    assert_eq!(cluster.audit().await.minted, 0);
}

#[tokio::test]
async fn bench_runs_in_parts_that_resume_merge_and_report() {
    let cluster = TestCluster::start().await;
    let part = |number: u32, more: &str| {
        let coins = format!("{FORTY_OWNERS} --seed 5 --import-expiry {}", *EXPIRY);
        let (endpoints, ledger) = (cluster.local.endpoints().join(","), cluster.ledger.id);
        let coins = format!("{coins} --endpoints {endpoints} --worthless-ledger {ledger}");
        let args = format!("bench {coins} --part {number}/2 --resume {number}.coins {more}");
        tollgate(&cluster, &args)
    };
    for number in [1, 2] {
        json_of(part(number, "--import-only"));
    }
    for number in [1, 2, 1] {
        json_of(part(number, "--import-only --idle-coins 5000"));
    }
    assert_eq!(cluster.audit().await.coins, 5800, "an import that is run again adds nothing");
    json_of(part(1, "--skip-import"));

    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 10;
    std::thread::scope(|scope| {
        for number in [1, 2] {
            let part = part(number, &format!("--skip-import --start-at {start} --out {number}.json"));
            scope.spawn(|| json_of(part));
        }
    });

    let sum = json_of(tollgate(&cluster, "bench merge 1.json 2.json --out sum.json --json"));
    assert_eq!((&sum["rate"], &sum["mix"]["payments"]), (&400.into(), &1200.into()));
    assert_eq!((&sum["violations"], &sum["nodes_measured"]), (&0.into(), &3.into()));
    let figure = |name: &str| sum[name].as_f64().unwrap();
    assert!(0.0 < figure("p50_from_sending_ms") && figure("p50_from_sending_ms") <= figure("p50_ms"));
    assert_eq!(figure("share_over_100_ms") > 0.0, figure("max_ms") > 100.0);
    let one = json_of(tollgate(&cluster, "bench merge 1.json --json"));
    assert!(one["server_cpu_us_per_payment"].is_null() && sum["server_cpu_us_per_payment"].is_number());
    assert!(
        tollgate(&cluster, "bench report 1.json sum.json --out report").output().unwrap().status.success()
    );
    fs::write(cluster.local.dir().join("README.md"), "precious").unwrap();
    for args in ["--out README.md", "merge 1.json 2.json --out README.md", "report 1.json --out ."] {
        assert!(refusal_of(tollgate(&cluster, &format!("bench {args}"))).contains("choose another --out"));
    }
    assert_eq!(fs::read_to_string(cluster.local.dir().join("README.md")).unwrap(), "precious");
    assert!(cluster.local.dir().join("report/latency-against-load-retail-3-nodes.svg").exists());
    cluster.audit().await;
}

#[tokio::test]
async fn an_audit_needs_only_majorities_and_names_the_nodes_that_are_missing() {
    let mut cluster = TestCluster::start().await;
    cluster.coins(6).await;
    cluster.local.node_mut(2).kill();
    let audit = cluster.admin(0).audit_when_quiet(crate::support::PATIENCE).await.unwrap();
    assert_eq!((audit.minted, audit.problems, audit.absent), (60, Vec::new(), ["node-3".to_owned()].into()));

    cluster.local.node_mut(1).kill();
    let output = cluster.local.command().args(["audit", "--wait", "0s"]).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(
        !output.status.success() && text.contains("no majority: no totals came from node-2, node-3"),
        "{text}"
    );
}

#[tokio::test]
async fn a_token_in_a_flag_overrides_those_of_the_environment() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    cluster.shards().await;
    let payer = format!("--token {}", cluster.local.client_token().unwrap());
    for flag in [&payer, "--token-file admin/client.token"] {
        let mut list = tollgate(&cluster, &format!("credential list {flag}"));
        let said = list.env("TOLLGATE_TOKEN_FILE", "admin/admin.token").output().unwrap().stderr;
        assert!(String::from_utf8_lossy(&said).contains("the `admin` scope"), "{flag} acted as the admin");
    }
}
