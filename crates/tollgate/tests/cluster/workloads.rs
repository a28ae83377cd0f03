//! The workloads with groups of clients, briefly, and `bench` on several load machines.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::Value;
use tollgate_local::Spec;

use crate::commands::{json_of, refusal_of, tollgate};
use crate::support::{EXPIRY, TestCluster};

/// The figures of each group, once every answer and the audit have been found right.
fn groups_of(workload: &str, flags: &str) -> Value {
    let mut bench = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    bench.args(["bench", "--json", "--workload", workload]).args(flags.split(' '));
    let mut figures = json_of(bench);
    assert_eq!(figures["audited"], true);
    for (name, group) in figures["groups"].as_object().unwrap() {
        assert_eq!(group["unanswered"], 0, "{name}: {group}");
    }
    figures["groups"].take()
}

fn sent(groups: &Value, group: &str, what: &str) -> u64 {
    groups[group]["mix"][what].as_u64().unwrap()
}

#[test]
fn payday_pays_out_and_sweeps() {
    let groups = groups_of("payday", "--nodes 3 --coins 60000 --rate 2000 --seconds 5 --warm-up 0 --seed 1");
    assert_eq!(sent(&groups, "main", "payments"), 10_000);
    assert_eq!(["inputs", "outputs"].map(|what| sent(&groups, "sweeps", what)), [1000, 2]);
    assert!(sent(&groups, "payroll", "outputs") > 2000, "{groups}");
}

#[test]
fn a_ticket_sale_has_a_storm_a_chain_and_a_rush_on_one_shard() {
    let groups = groups_of("ticket-sale", "--nodes 3 --coins 20000 --rate 1000 --seconds 7 --warm-up 0");
    assert_eq!(["payments", "rivals"].map(|what| sent(&groups, "storm", what)), [2, 19_999]);
    assert_eq!(["on_hot_shard", "chained"].map(|what| sent(&groups, "seller", what)), [700, 699]);
    assert_eq!(["payments", "on_hot_shard"].map(|what| sent(&groups, "buyers", what)), [250, 250]);
}

#[test]
fn after_an_outage_thousands_of_clients_poll_and_one_forges() {
    let groups = groups_of("after-outage", "--coins 20000 --rate 1000 --seconds 3 --warm-up 0");
    let [payments, polls, late] =
        ["payments", "status_queries", "late_parents"].map(|it| sent(&groups, "tills", it));
    assert!(payments > 300 && polls > 10 * payments && late > 0, "{groups}");
    assert!(sent(&groups, "forger", "forgeries") > 0 && sent(&groups, "main", "forgeries") == 0);
}

/// The flags that all load machines share.
fn at(cluster: &TestCluster) -> String {
    let (endpoints, ledger) = (cluster.local.endpoints().join(","), cluster.ledger.id);
    let coins = format!("--coins 20000 --seed 5 --import-expiry {}", *EXPIRY);
    format!("bench {coins} --endpoints {endpoints} --worthless-ledger {ledger} --warm-up 0 --json")
}

fn unix_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

#[tokio::test]
async fn a_load_machine_waits_for_the_other_parts_import() {
    let cluster = TestCluster::start().await;
    let part =
        |flags: &str| tollgate(&cluster, &format!("{} --rate 500 --seconds 2 --part {flags}", at(&cluster)));
    let refusal = refusal_of(part(&format!("1/2 --start-at {}", unix_s() + 1)));
    assert!(refusal.contains("part 2/2 was not imported by the start time"), "{refusal}");

    let mut first = part("1/2 --skip-import").stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(first.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line == "Waiting for the import of part 2/2."));
    json_of(part("2/2 --import-only"));
    let rest = Vec::from_iter(lines);
    assert!(first.wait().unwrap().success(), "{rest:?}");
}

#[tokio::test]
async fn groups_have_tokens_of_their_own_and_add_up_over_load_machines() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    let shapes = "shapes = [{ inputs = 1, outputs = 2, share = 1 }]";
    let tills = "per_s = 25\ngateways = { count = 8, spread = 1 }\ntokens = 4";
    let file = cluster.local.dir().join("two.toml");
    std::fs::write(&file, format!("{shapes}\n[groups.tills]\n{shapes}\n{tills}")).unwrap();
    let flags = format!("{} --workload two.toml --rate 100 --seconds 2", at(&cluster));
    for number in [1, 2] {
        json_of(tollgate(&cluster, &format!("{flags} --part {number}/2 --import-only")));
    }
    let flags = format!("{flags} --skip-import --start-at {}", unix_s() + 10);
    std::thread::scope(|scope| {
        for number in [1, 2] {
            let part = tollgate(&cluster, &format!("{flags} --part {number}/2 --out {number}.json"));
            scope.spawn(|| json_of(part));
        }
    });
    let groups = json_of(tollgate(&cluster, "bench merge 1.json 2.json --json"))["groups"].take();
    assert_eq!(["main", "tills"].map(|group| sent(&groups, group, "payments")), [400, 50]);
    let listed = String::from_utf8(tollgate(&cluster, "credential list").output().unwrap().stdout).unwrap();
    assert_eq!(["bench-main-", "bench-tills-"].map(|name| listed.matches(name).count()), [2, 4], "{listed}");

    std::fs::write(&file, format!("{shapes}\ngateways = {{ count = 1000, spread = 1 }}")).unwrap();
    assert!(refusal_of(tollgate(&cluster, &flags)).contains("no room for the gateways of the group main"));
}
