//! Leaders' rounds in the simulated archive. The write, the read and the reply each take their own time.

use tollgate_lane::{RoundOutcome, RoundRequest};
use tollgate_topology::{Marks, NodeId};

use crate::archive_stores::true_stores;
use crate::horizon::HorizonEvent;
use crate::server::LaneAddress;
use crate::world::World;

pub struct SimRound {
    place: LaneAddress,
    node: NodeId,
    request: RoundRequest,
    /// `None` until the write is over. After that, how many of the two stores have taken part.
    stores: Option<usize>,
}

impl World {
    pub fn begin_round(&mut self, place: LaneAddress, node: NodeId, request: RoundRequest) {
        self.steps.push("begin a round");
        self.send_to_archive(HorizonEvent::Round(SimRound { place, node, request, stores: None }));
    }

    /// A copy of a store takes no part, since the other nodes would not confirm it.
    fn stores_for_rounds(&self, server: usize) -> usize {
        let is_down = |until| self.is_in_storm && self.event_queue.now() < until;
        let up = if is_down(self.archive.one_store_down_until) { 1 } else { 2 };
        if is_down(self.archive.down_until) { 0 } else { true_stores(self.mounts_of(server)).min(up) }
    }

    pub fn continue_round(&mut self, round: SimRound) {
        let SimRound { place, node, ref request, stores } = round;
        let now_up = self.stores_for_rounds(place.server);
        let next = match stores.map(|stores| stores.min(now_up)) {
            None => {
                if now_up > 0 {
                    self.archive.marks.entry(node).or_default().raise(request.marks.iter());
                    self.release_checker.written(&request.marks, now_up == 2);
                }
                HorizonEvent::Round(SimRound { stores: Some(now_up), ..round })
            }
            Some(0) => HorizonEvent::RoundOver(place, None),
            Some(stores) => {
                let mut marks = Marks::default();
                let files = request.nodes.iter().filter_map(|node| self.archive.marks.get(node));
                marks.raise(files.flat_map(Marks::iter));
                let holders =
                    if stores == 2 { request.search(&self.archive.marks) } else { Default::default() };
                HorizonEvent::RoundOver(
                    place,
                    Some(RoundOutcome { marks, is_from_every_store: stores == 2, holders }),
                )
            }
        };
        self.send_to_archive(next);
    }
}
