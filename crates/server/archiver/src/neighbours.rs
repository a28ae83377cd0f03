//! Keeping the [panel's](crate::sharing) work the same in a cluster of any size.
//!
//! In a large cluster, a node that has passed shows only every few of its probes to the panel and the witnesses. It shows the
//! others to a *neighbour*: a node of another zone, drawn anew each minute, that believes its own store. Any other answer than
//! a plain yes sends the node to the panel at once. So nodes that have all mounted one copy soon meet a node that has not.

use std::time::{Duration, UNIX_EPOCH};

use futures::stream::{FuturesUnordered, StreamExt};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::time::sleep;
use tollgate_directory::NodeRecord;
use tollgate_topology::NodeId;

use crate::sharing::Sight;

/// The panel does about as much work as in a cluster of this many nodes.
const NODES_FOR_THE_PANEL: usize = 16;
/// So that the connections can be kept.
const SAME_NEIGHBOURS_FOR: Duration = Duration::from_secs(60);
const NEXT_NEIGHBOUR_AFTER: Duration = Duration::from_secs(1);

/// One in this many checks goes to the panel.
pub(crate) fn checks_per_turn(nodes: usize) -> u32 {
    nodes.div_ceil(NODES_FOR_THE_PANEL).max(1) as u32
}

/// Two other nodes for this minute.
pub(crate) fn neighbours(me: NodeId, members: Vec<&NodeRecord>) -> Vec<&NodeRecord> {
    draw(me, members, UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / SAME_NEIGHBOURS_FOR.as_secs())
}

/// They are from two other zones if there are any, so that one outlives the loss of a zone.
fn draw(me: NodeId, mut members: Vec<&NodeRecord>, turn: u64) -> Vec<&NodeRecord> {
    members.shuffle(&mut StdRng::seed_from_u64(turn << 32 | u64::from(me.0)));
    let mut drawn = Vec::from_iter(members.iter().copied().find(|it| it.id == me));
    for _ in 0..2 {
        let others = members.iter().filter(|it| drawn.iter().all(|earlier| earlier.id != it.id));
        let next =
            others.min_by_key(|it| drawn.iter().any(|earlier| earlier.profile.zone == it.profile.zone));
        drawn.extend(next);
    }
    drawn.retain(|it| it.id != me);
    drawn
}

/// Whether the first neighbour that answers sees the probe in a store that it believes. Each is asked once the last is late.
pub(crate) async fn is_vouched_for(asks: Vec<impl Future<Output = Option<Sight>>>) -> bool {
    let mut answers = FuturesUnordered::new();
    for (ask, place) in asks.into_iter().zip(0..) {
        answers.push(async move {
            sleep(place * NEXT_NEIGHBOUR_AFTER).await;
            ask.await
        });
    }
    while let Some(answer) = answers.next().await {
        if let Some(sight) = answer {
            return sight == Sight::SeesInConfirmedStore;
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tollgate_directory::{NodeLifecycle, NodeProfile};

    use super::*;

    fn nodes(count: u32) -> Vec<NodeRecord> {
        let node = |number: u32| {
            let (name, peer_address, api_address, role) = Default::default();
            let profile =
                NodeProfile { name, zone: (number % 3).to_string(), peer_address, api_address, role };
            NodeRecord { id: NodeId(number), profile, lifecycle: NodeLifecycle::Active }
        };
        (0..count).map(node).collect()
    }

    #[test]
    fn no_node_is_asked_by_many_however_large_the_cluster_is() {
        for count in [18, 120, 1000] {
            let (nodes, mut askers) = (nodes(count), vec![0; count as usize]);
            assert!(nodes.len() / checks_per_turn(nodes.len()) as usize <= NODES_FOR_THE_PANEL);
            for me in &nodes {
                let [first, second] = draw(me.id, nodes.iter().collect(), 7)[..] else { panic!() };
                assert_eq!(
                    [me, first, second].map(|it| 1 << (it.id.0 % 3)).iter().sum::<u32>(),
                    7,
                    "three zones"
                );
                askers[first.id.0 as usize] += 1;
            }
            assert!(askers.iter().all(|it| *it <= 8), "{askers:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_silence_passes_the_question_on_and_only_a_plain_yes_counts() {
        let yes = Some(Sight::SeesInConfirmedStore);
        let cases = [
            ([yes, Some(Sight::Blind)], true, 1),
            ([None, yes], true, 2),
            ([None, None], false, 2),
            ([Some(Sight::Blind), yes], false, 1),
            ([Some(Sight::Sees), yes], false, 1),
            ([Some(Sight::SeesInNewStore), yes], false, 1),
        ];
        for (answers, passes, asks) in cases {
            let asked = &Cell::new(0);
            let ask = |answer| async move { (asked.set(asked.get() + 1), answer).1 };
            assert_eq!((is_vouched_for(answers.map(ask).into()).await, asked.get()), (passes, asks));
        }
    }
}
