//! Founding a group from a checkpoint, where its first state is too large to be built again at every start.

use tollgate_topology::NodeId;

use super::recover::{FOUNDED_AT, FoundingGroup};
use crate::StateMachine;
use crate::disk::{DiskJob, LogWrite, Piece, Roster};
use crate::piece_chain::PieceChain;
use crate::saved::{SavedGroup, SavedReplica};
use crate::state::AppliedState;

const PIECE_BYTES: usize = 1 << 20;

impl<M: StateMachine> FoundingGroup<M> {
    /// Stores `node`'s replica on a disk that knows nothing of the group, and on which no lane runs. `run` must finish each job
    /// before it returns. Only the last one makes the group [stored](crate::disk::Disk::stored).
    pub fn store(self, node: NodeId, roster: Roster, mut run: impl FnMut(DiskJob)) {
        let (group, token, membership) = (self.route.group, 0, self.route.membership);
        let id = membership.on(node).expect("the node is a founding member").id;
        let mut state = AppliedState::new(self.machine, self.route.range, membership, roster, FOUNDED_AT);
        run(DiskJob::BeginCheckpoint(group, state.header()));
        state.machine.begin_capture();
        let mut chain = PieceChain::default();
        while let Some(piece) = state.machine.capture_piece(PIECE_BYTES) {
            run(DiskJob::WritePiece { group, piece: Piece::State(chain.append(piece)), token });
        }
        run(DiskJob::FinishCheckpoint { group, token });
        let saved = SavedGroup::Alive(SavedReplica::at(id, FOUNDED_AT, Default::default()));
        let saved = borsh::to_vec(&saved).expect("writing to memory cannot fail");
        run(DiskJob::Log { sequence: 0, writes: vec![LogWrite::State(group, saved)] });
    }
}
