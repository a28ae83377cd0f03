//! Evidence that what this node wrote is in the archive that the other nodes use.
//!
//! A node cannot tell the archive from a copy of it. A copy that was taken a moment ago has the whole hash chain, and
//! reads back whatever is written to it. So before a leader drops anything, it asks the shard's other voters to find the
//! new file, each by its own path. It goes on once a majority has seen the file, counting itself. Records are then as
//! safe as an ack: a minority of a shard's nodes with a wrong archive loses nothing.

use std::collections::BTreeSet;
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
    /// Other leaders' requests, yet to be handed out.
    pub requests: Vec<WitnessRequest>,
}

impl Witnesses {
    pub fn hold(&mut self, now: Now, me: NodeId, group: GroupId, written: Written, outcome: HeldOutcome) {
        let patience = if matches!(outcome, HeldOutcome::Seal(_)) { SEAL_WITHIN } else { SEGMENT_WITHIN };
        let (seen_by, pause, give_up_at) = ([me].into(), FIRST_PAUSE, now + patience);
        self.awaited.push(Awaited { group, written, outcome, seen_by, ask_at: now, pause, give_up_at });
    }

    pub fn hear(&mut self, witness: NodeId, written: &Written) {
        for awaited in self.awaited.iter_mut().filter(|awaited| awaited.written == *written) {
            awaited.seen_by.insert(witness);
        }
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
