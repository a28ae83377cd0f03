//! The bulk of a start: loading a checkpoint, and applying the committed entries that follow it.
//!
//! This part touches nothing but one group's state and the disk, so a node runs it for several groups at once. It stops at
//! the first entry that splits the group or changes its members. The replica applies the rest on its lane.

use tollgate_probe::reached;
use tollgate_topology::{GroupId, Now};

use crate::StateMachine;
use crate::checksum::is_for_machine;
use crate::disk::{Corrupt, Disk};
use crate::group_entry::GroupEntry;
use crate::state::AppliedState;

pub(super) const REPLAY_BYTES: usize = 1 << 20;
/// What is [foreseen](StateMachine::foresee) is read twice.
const MOST_FORESEEN_BYTES: usize = 64 << 20;

/// The work of restoring one group's state. It may be sent to another thread if the machine and the disk may.
pub struct Replay<M, D> {
    pub(super) group: GroupId,
    pub(super) disk: D,
    pub(super) now: Now,
    /// It has the checkpoint's position, but its machine is empty until [`Replay::run`].
    pub(super) state: AppliedState<M>,
    /// The last entry that the disk knows to be committed.
    pub(super) committed: u64,
    pub(super) has_run: bool,
}

impl<M: StateMachine, D: Disk> Replay<M, D> {
    /// Runs them all on the calling thread.
    pub fn run_in_turn(replays: &mut [Self]) -> Result<(), Corrupt> {
        replays.iter_mut().try_for_each(Self::run)
    }

    pub fn entries_left(&self) -> u64 {
        self.committed.saturating_sub(self.state.applied.index)
    }

    pub fn run(&mut self) -> Result<(), Corrupt> {
        assert!(!std::mem::replace(&mut self.has_run, true), "a state is restored once");
        let Self { group, now, committed, ref disk, ref mut state, .. } = *self;
        disk.load_checkpoint(group, &mut |piece| state.load_piece(piece))?;
        let mut bytes = 0;
        for index in (state.applied.index + 1..=committed).rev() {
            let entry = &disk.entries(group, index, index + 1, 0)[0];
            crate::verify_entry(entry);
            bytes += entry.data.len();
            let is_shown = is_for_machine(entry) && !entry.data.is_empty();
            if bytes > MOST_FORESEEN_BYTES || (is_shown && state.machine.foresee(&entry.data)) {
                break;
            }
        }
        while state.applied.index < committed {
            for entry in disk.entries(group, state.applied.index + 1, committed + 1, REPLAY_BYTES) {
                let change = GroupEntry::of(&entry);
                if change.as_ref().is_some_and(GroupEntry::changes_range_or_members) {
                    reached("restart: a replay left a change of the group to its lane");
                    return Ok(());
                }
                state.advance_to(&entry);
                match change {
                    Some(note) => state.apply_note(note),
                    None => state.apply_writes((group, disk), now, &entry, false),
                }
                if state.machine.has_forked() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}
