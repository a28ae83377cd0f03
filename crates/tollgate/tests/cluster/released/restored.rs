//! The upgrade from 657d967a begins an epoch, so the first restore after it is like a second one.

use tollgate_client::PaymentState;

use super::*;
use crate::support::write_script;

#[tokio::test]
async fn a_restore_after_the_upgrade_and_beside_the_exporter_forgets_no_ack() {
    let mut old = Released::fenced().await;
    old.local.node_mut(0).start().unwrap();
    let waits = async || old.local.node(0).log_tail(5).contains("waits for `tollgate upgrade`").then_some(());
    eventually("the node to wait for the upgrade", waits).await;
    succeed(&mut old.command(UPGRADE));
    old.local.start().await.unwrap();
    let stores = "--archive archive --archive archive-mirror";
    let mut exporter = tokio::process::Command::from(old.command(&format!("export --every 30m {stores}")));
    let _exporter = exporter.kill_on_drop(true).spawn().unwrap();
    old.audit().await;

    old.local.kill_all();
    let printed = succeed(&mut old.command(&format!("restore plan --retire {stores}")));
    let hash = printed.split_whitespace().skip_while(|word| *word != "--approve").nth(1).unwrap();
    let plan = old.local.dir().join("restore-plan.json");
    let found = ["restore", "found", "--plan", plan.to_str().unwrap(), "--approve", hash];
    // The command that makes the certificates must have the old clock too.
    let binary = old.local.dir().join("in-the-past");
    let env = String::from_iter(old.local.spec().env.iter().map(|(name, value)| format!("{name}={value} ")));
    write_script(&binary, &format!(r#"{env} exec {} "$@""#, env!("CARGO_BIN_EXE_tollgate")));
    let spec = Spec { binary, cores_per_node: Some(2), ..Spec::new(1) };
    let mut new =
        LocalCluster::temporary_by(spec, |folder, spec| LocalCluster::create_by(folder, spec, &found))
            .unwrap();
    new.start().await.unwrap();

    let client = Client::new(tollgate_bench::endpoints_of(&new).unwrap()).unwrap().with_deadline(PATIENCE);
    let acked = by_id(old.recorded("feed.jsonl"));
    assert!(!acked.is_empty());
    for id in acked.keys() {
        assert_eq!(client.status(id.parse().unwrap()).await.unwrap(), PaymentState::Accepted, "{id}");
    }
}
