//! What an operator asks of the planner, and what it does about a full node.

use tollgate_admin::AlarmKind;
use tollgate_local::Spec;

use crate::commands::{json_of, refusal_of, tollgate};
use crate::support::{TestCluster, eventually};

#[tokio::test]
async fn a_leader_zone_must_exist_and_can_be_given_up() {
    let cluster = TestCluster::start().await;
    let configure = |zone| tollgate(&cluster, &format!("configure --json leader_zone={zone}"));
    assert!(refusal_of(configure("atlantis")).contains("no node that holds shards is in zone atlantis"));
    let zone = cluster.local.node(0).zone.as_str();
    assert_eq!(json_of(configure(zone))["leader_zone"], zone);
    let status = tollgate(&cluster, "status").output().unwrap().stdout;
    assert!(String::from_utf8(status).unwrap().contains(&format!("are in the leader zone, {zone}")));
    json_of(configure(""));
    assert_eq!(cluster.admin(0).status().await.unwrap().settings.leader_zone, None);
}

#[tokio::test]
async fn a_node_without_disk_sheds_its_replicas_and_its_neighbour_cannot_be_drained() {
    let mut cluster = TestCluster::start_as(Spec::new(6)).await;
    let (neighbour, full) = (0, 3);
    cluster.local.node_mut(full).set("disk_reserve", "1000TiB");
    cluster.local.node_mut(full).restart().unwrap();
    eventually("the replicas to leave, and the alarm", async || {
        let status = cluster.admin(neighbour).status().await.ok()?;
        let is_raised = status.alarms.iter().any(|it| it.kind == AlarmKind::NoRoomForRepair);
        (is_raised && status.settled && status.nodes[full].up && status.nodes[full].replicas == 0)
            .then_some(())
    })
    .await;
    let refusal =
        refusal_of(tollgate(&cluster, &format!("node drain {}", cluster.local.node(neighbour).name)));
    assert!(refusal.contains("bytes of disk"), "{refusal}");
    cluster.coins(8).await;
}
