//! The host's doors to the witnesses.

use std::time::Duration;

use tollgate_topology::{GroupId, NodeId, Now};
use tollgate_witness_rules::{Abandonment, Asker, MarkReply, MarkRequest, Slot, StandIns, WitnessId};

use super::MultiRaft;
use crate::disk::Disk;
use crate::witnessing::Answer;
use crate::{StateMachine, WitnessContact};

impl<M: StateMachine, D: Disk> MultiRaft<M, D> {
    /// Call it after each poll. It gives at most one request for each witness.
    pub fn take_mark_requests(&mut self, lane: u8) -> impl Iterator<Item = (WitnessId, MarkRequest)> {
        let asker = Asker { node: self.node, lane, incarnation: self.io.incarnation };
        let batches = self.io.witnesses.take_batches();
        batches.map(move |(witness, number, slots)| (witness, MarkRequest { asker, number, slots }))
    }

    pub fn take_mark_reply(&mut self, now: Now, reply: MarkReply) {
        self.io.now = now;
        if reply.asker.incarnation != self.io.incarnation {
            return;
        }
        self.io.witnesses.hear(now, reply.number, reply.from, reply.standing);
        for Slot { group, token, mark, .. } in reply.slots {
            if let Some(replica) = self.replicas.get_mut(&group) {
                replica.take_mark_answer(
                    now,
                    &mut self.io.witnesses,
                    Answer { from: reply.from, standing: reply.standing, token, mark, is_lacked: false },
                );
            }
        }
    }

    /// Names the spares that may stand in for each witness, the best first.
    pub fn set_spare_witnesses(&mut self, spares: StandIns) {
        self.io.witnesses.set_spares(spares);
    }

    /// It lasts until the next one, until this process ends, or until an abandoned witness answers.
    pub fn abandon_witnesses(&mut self, now: Now, abandonment: Abandonment) {
        self.io.now = now;
        if self.io.witnesses.abandon(abandonment) {
            self.replicas
                .values_mut()
                .for_each(|replica| replica.stand_again_if_witnesses_are_few(now, &self.io.witnesses));
        }
    }

    /// Lets groups that have no majority without these nodes go on without them. It lasts until they speak, or this process ends.
    /// The caller must give every abandonment that any node has ever taken.
    pub fn rebuild_without(&mut self, lost: &[NodeId], abandonments: Vec<Abandonment>) {
        self.io.witnesses.note_earlier_abandonments(abandonments);
        self.io.lost_nodes.extend(lost.iter().filter(|&&node| node != self.node));
    }

    /// Those of the group's applied roster.
    pub fn witnesses_of(&self, group: GroupId) -> Vec<WitnessId> {
        let state = self.replicas.get(&group).and_then(|replica| replica.state());
        state.map_or_else(Vec::new, |state| state.roster.ids().collect())
    }

    /// About how long a witness's sync takes.
    pub fn witness_delay(&self) -> Duration {
        self.io.witnesses.usual_delay()
    }

    pub fn witness_contacts(&self) -> Vec<WitnessContact> {
        self.io.witnesses.statuses(self.io.now).collect()
    }
}
