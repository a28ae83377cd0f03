//! Which replies of witnesses are worth waking a lane for.
//!
//! A lane sends the same marks to three witnesses, and only the second reply commits anything. This is a hint for speed: the
//! lane still gets every reply, at its next turn. Any reply that is out of the ordinary wakes it.

use std::collections::VecDeque;

use tollgate_witness_rules::{MarkReply, MarkRequest, Slot, Standing, WitnessId};

/// A batch is forgotten once this many have followed it.
const REMEMBERED_BATCHES: usize = 16;

#[derive(Default)]
pub struct AwaitedReplies(VecDeque<Batch>);

struct Batch {
    /// The token of its first slot.
    token: u64,
    majority: usize,
    replies: usize,
}

impl AwaitedReplies {
    /// Takes note of one turn's requests, before they are sent.
    pub fn expect(&mut self, requests: &[(WitnessId, MarkRequest)]) {
        for (_, MarkRequest { slots, .. }) in requests {
            let Some(token) = tokens(slots).next() else { continue };
            let copies = requests.iter().filter(|(_, other)| tokens(&other.slots).eq(tokens(slots))).count();
            let is_for_all =
                |slot: &Slot| slot.mark.as_ref().is_some_and(|it| it.roster.seats.len() == copies);
            self.0.retain(|batch| batch.token != token);
            if slots.iter().all(is_for_all) {
                self.0.truncate(REMEMBERED_BATCHES - 1);
                self.0.push_front(Batch { token, majority: copies / 2 + 1, replies: 0 });
            }
        }
    }

    /// Counts a reply, and returns whether it should wake the lane.
    pub fn count(&mut self, reply: &MarkReply) -> bool {
        let token = tokens(&reply.slots).next();
        let Some(place) = self.0.iter().position(|batch| Some(batch.token) == token) else { return true };
        let is_named = |slot: &Slot| slot.mark.as_ref().is_some_and(|it| it.roster.names(reply.from));
        if reply.standing == Standing::Retired || !reply.slots.iter().all(is_named) {
            self.0.remove(place);
            return true;
        }
        let batch = &mut self.0[place];
        batch.replies += 1;
        batch.replies == batch.majority
    }
}

fn tokens(slots: &[Slot]) -> impl Iterator<Item = u64> {
    slots.iter().map(|slot| slot.token)
}

#[cfg(test)]
mod tests {
    use tollgate_topology::{GroupId, IdRange, Incarnation, NodeId};
    use tollgate_witness_rules::{Asker, DiskId, Mark, Roster, WitnessStart};

    use super::*;

    /// Which replies wake the lane, if the first `asked` witnesses of a roster get its mark and reply in turn.
    fn wakes(size: u32, asked: u32, restarted: Option<u32>) -> Vec<bool> {
        let start =
            |id, run| WitnessStart { id: WitnessId(id), disk: DiskId(1), incarnation: Incarnation(run) };
        let roster = Roster { number: 1, seats: (0..size).map(|id| start(id, 0).into()).collect() };
        let (count, rank, leader, position, hash, successor, bounds) = Default::default();
        let mark =
            Mark { roster, count, rank, leader, position, hash, successor, range: IdRange::ALL, bounds };
        let asker = Asker { node: NodeId(1), lane: 0, incarnation: Incarnation(1) };
        let slots = || {
            vec![Slot {
                group: GroupId::DIRECTORY,
                token: 7,
                mark: Some(mark.clone()),
                overlap: Default::default(),
            }]
        };
        let mut awaited = AwaitedReplies::default();
        awaited.expect(&Vec::from_iter(
            (0..asked).map(|id| (WitnessId(id), MarkRequest { asker, number: 1, slots: slots() })),
        ));
        let senders = (0..asked).map(|id| start(id, (Some(id) == restarted).into()));
        senders
            .map(|from| {
                awaited.count(&MarkReply {
                    wall_clock: Default::default(),
                    asker,
                    number: 1,
                    from,
                    standing: Standing::Checked,
                    slots: slots(),
                })
            })
            .collect()
    }

    #[test]
    fn the_reply_that_makes_a_quorum_wakes_the_lane_and_usually_no_other() {
        assert_eq!(wakes(3, 3, None), [false, true, false]);
        assert_eq!(wakes(5, 5, None), [false, false, true, false, false]);
        assert_eq!(wakes(3, 3, Some(1)), [false, true, true]);
        assert_eq!(wakes(3, 1, None), [true]);
    }
}
