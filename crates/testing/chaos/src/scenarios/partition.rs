//! The network fails around a leader in five ways. Clients still reach every node.

use anyhow::Result;

use super::Scenario;
use crate::harness::Harness;
use crate::operator::numbers;

pub const SCENARIO: Scenario =
    Scenario::new("partition", "Cut the network, both ways and one way", |harness| Box::pin(play(harness)));

#[derive(Clone, Copy)]
enum Shape {
    Alone,
    Mute,
    Deaf,
    /// The leader's zone is cut off from one other zone, and the third zone still talks to both.
    Bridge,
    /// No zone reaches another, so no shard has a majority.
    Zones,
}

async fn play(harness: &mut Harness) -> Result<()> {
    loop {
        for shape in [Shape::Alone, Shape::Mute, Shape::Deaf, Shape::Bridge, Shape::Zones] {
            partition(harness, shape).await?;
        }
        if !harness.goes_on() {
            return Ok(());
        }
    }
}

async fn partition(harness: &mut Harness, shape: Shape) -> Result<()> {
    let status = harness.operator.status().await?;
    let leaders = numbers(&status, status.shards.iter().filter_map(|shard| shard.leader));
    let leader = harness.any_of(&leaders);
    let (others, zone) = (harness.all_but(&[leader]), harness.zone_of(leader));
    let stranger = harness.any_of(&harness.all_but(&zone));
    let other_zone = harness.zone_of(stranger);
    match shape {
        Shape::Alone => harness.isolate(&[leader]),
        Shape::Mute => harness.cut_one_way(&[leader], &others),
        Shape::Deaf => harness.cut_one_way(&others, &[leader]),
        Shape::Bridge => harness.cut(&[leader], &other_zone),
        Shape::Zones => [zone, other_zone].iter().for_each(|zone| harness.isolate(zone)),
    }
    let cut = harness.now();
    // With a bridge every shard keeps a majority, so claims get no extra time. The cut lasts longer than their 10 s.
    harness.wait(if let Shape::Bridge = shape { 13.0 } else { 5.0 }).await;
    if let Shape::Zones = shape {
        harness.outage_since(cut, &[tollgate_topology::IdRange::ALL]);
    }
    harness.recover().await?;
    harness.wait(1.0).await;
    Ok(())
}
