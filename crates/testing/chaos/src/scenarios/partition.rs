//! The network fails around a leader in five ways. Clients still reach every node.

use anyhow::Result;

use super::Scenario;
use crate::operator::numbers;
use crate::stage::Stage;

pub const SCENARIO: Scenario =
    Scenario::new("partition", "Cut the network, both ways and one way", |stage| Box::pin(play(stage)));

#[derive(Clone, Copy)]
enum Shape {
    Alone,
    Mute,
    Deaf,
    /// It loses one other zone, and the third still talks to both.
    Bridge,
    /// No zone reaches another, so no shard has a majority.
    Zones,
}

async fn play(stage: &mut Stage) -> Result<()> {
    loop {
        for shape in [Shape::Alone, Shape::Mute, Shape::Deaf, Shape::Bridge, Shape::Zones] {
            partition(stage, shape).await?;
        }
        if !stage.goes_on() {
            return Ok(());
        }
    }
}

async fn partition(stage: &mut Stage, shape: Shape) -> Result<()> {
    let status = stage.operator.status().await?;
    let leaders = numbers(&status, status.shards.iter().filter_map(|shard| shard.leader));
    let leader = stage.any_of(&leaders);
    let (others, zone) = (stage.all_but(&[leader]), stage.zone_of(leader));
    let stranger = stage.any_of(&stage.all_but(&zone));
    let other_zone = stage.zone_of(stranger);
    match shape {
        Shape::Alone => stage.isolate(&[leader]),
        Shape::Mute => stage.cut_one_way(&[leader], &others),
        Shape::Deaf => stage.cut_one_way(&others, &[leader]),
        Shape::Bridge => stage.cut(&[leader], &other_zone),
        Shape::Zones => [zone, other_zone].iter().for_each(|zone| stage.isolate(zone)),
    }
    let cut = stage.now();
    // Every shard keeps a majority across a bridge, so claims get no more time, and the cut outlasts theirs.
    stage.wait(if let Shape::Bridge = shape { 13.0 } else { 5.0 }).await;
    if let Shape::Zones = shape {
        stage.outage_since(cut, &[tollgate_topology::IdRange::ALL]);
    }
    stage.recover().await?;
    stage.wait(1.0).await;
    Ok(())
}
