//! Evidence that what this node wrote is in the archive that the other nodes use.
//!
//! A node cannot tell the archive from a copy of it. A copy that was taken a moment ago has the whole hash chain, and
//! reads back whatever is written to it. So before a leader drops anything, it asks the shard's other voters to find the
//! new file, each by its own path. It goes on once a majority has seen the file, counting itself. Records are then as
//! safe as an ack: a minority of a shard's nodes with a wrong archive loses nothing.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tollgate_archive_rules::Written;
use tollgate_probe::reached;
use tollgate_topology::{GroupId, Membership, NodeId, Now};

use crate::{LaneMessage, SealOutcome, UploadOutcome};

/// The pause before a voter is asked again. It doubles, since the voter may only be slow.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// After this long an upload counts as failed, and is made again. A late answer counts for the next attempt.
const SEGMENT_WITHIN: Duration = Duration::from_secs(4);
/// A seal may have hundreds of files, and its next attempt may cover other expiries, so it waits longer.
const SEAL_WITHIN: Duration = Duration::from_secs(20);
/// Several for each shard that a lane leads.
const MAX_ANSWERS: usize = 256;

/// A leader's request that this node look for a file in the archive.
#[derive(Debug, Clone)]
pub struct WitnessRequest {
    pub leader: NodeId,
    pub group: GroupId,
    pub written: Box<Written>,
}

/// The outcome of a write, which its shard is told only when the witnesses have answered.
pub(crate) enum HeldOutcome {
    Upload(UploadOutcome),
    Seal(SealOutcome),
}

struct Awaited {
    group: GroupId,
    written: Written,
    outcome: HeldOutcome,
    seen_by: BTreeSet<NodeId>,
    ask_at: Now,
    pause: Duration,
    give_up_at: Now,
}

/// It holds at most one upload for each shard, and one seal.
#[derive(Default)]
pub(crate) struct Witnesses {
    awaited: Vec<Awaited>,
    /// The latest answers, newest first. With a slow store, every answer may come between two attempts.
    answers: VecDeque<(NodeId, Written)>,
    /// Other leaders' requests, yet to be handed out.
    pub requests: Vec<WitnessRequest>,
}

impl Witnesses {
    pub fn hold(&mut self, now: Now, me: NodeId, group: GroupId, written: Written, outcome: HeldOutcome) {
        let patience = if matches!(outcome, HeldOutcome::Seal(_)) { SEAL_WITHIN } else { SEGMENT_WITHIN };
        let late = self.answers.iter().filter(|(_, seen)| *seen == written).map(|&(witness, _)| witness);
        let (seen_by, pause, give_up_at) = (late.chain([me]).collect(), FIRST_PAUSE, now + patience);
        self.awaited.push(Awaited { group, written, outcome, seen_by, ask_at: now, pause, give_up_at });
    }

    pub fn hear(&mut self, witness: NodeId, written: &Written) {
        for awaited in self.awaited.iter_mut().filter(|awaited| awaited.written == *written) {
            awaited.seen_by.insert(witness);
        }
        self.answers.truncate(MAX_ANSWERS - 1);
        self.answers.push_front((witness, written.clone()));
    }

    /// Asks the voters that have not answered. Returns the writes whose wait is over, and whether each was witnessed.
    pub fn poll(
        &mut self,
        now: Now,
        membership: impl Fn(GroupId) -> Membership,
        outbox: &mut Vec<(NodeId, LaneMessage)>,
    ) -> Vec<(GroupId, HeldOutcome, bool)> {
        let mut ended = Vec::new();
        for mut awaited in std::mem::take(&mut self.awaited) {
            let (group, membership) = (awaited.group, membership(awaited.group));
            if membership.has_quorum(|node| awaited.seen_by.contains(&node)) {
                ended.push((group, awaited.outcome, true));
            } else if now >= awaited.give_up_at {
                reached("archive: a write found no witnesses");
                ended.push((group, awaited.outcome, false));
            } else {
                if now >= awaited.ask_at {
                    (awaited.ask_at, awaited.pause) = (now + awaited.pause, 2 * awaited.pause);
                    let silent = membership.voters().filter(|voter| !awaited.seen_by.contains(&voter.node));
                    let request = LaneMessage::Witness(group, Box::new(awaited.written.clone()));
                    outbox.extend(silent.map(|voter| (voter.node, request.clone())));
                }
                self.awaited.push(awaited);
            }
        }
        ended
    }
}

#[cfg(test)]
mod tests {
    use tollgate_archive_rules::StreamCursor;
    use tollgate_payment::LedgerId;
    use tollgate_topology::IdRange;

    use super::*;

    const SHARD: GroupId = GroupId::shard(0, 0);

    fn segment(end: u64) -> Written {
        let start = StreamCursor::origin(LedgerId([1; 16]), 0, IdRange::ALL, 0);
        Written::Segment { start, end: StreamCursor { position: end, ..start } }
    }

    /// Whether the upload is witnessed, if nobody answers while it is held.
    fn upload(witnesses: &mut Witnesses, written: Written) -> bool {
        witnesses.hold(Now::ZERO, NodeId(1), SHARD, written, HeldOutcome::Upload(UploadOutcome::Idle));
        let voters = |_| Membership::founding([1, 2, 3].map(NodeId));
        witnesses.poll(Now::ZERO + SEGMENT_WITHIN, voters, &mut Vec::new())[0].2
    }

    #[test]
    fn an_answer_that_comes_between_two_attempts_counts_for_that_file_alone() {
        let mut witnesses = Witnesses::default();
        assert!(!upload(&mut witnesses, segment(5)));
        witnesses.hear(NodeId(2), &segment(5));
        assert!(!upload(&mut witnesses, segment(6)));
        assert!(upload(&mut witnesses, segment(5)));
    }
}
