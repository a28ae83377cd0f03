//! Applying committed entries: the machine's own, splits, and changes of membership.

use tollgate_probe::reached;
use tollgate_topology::{Membership, Now};

use super::Replica;
use crate::StateMachine;
use crate::codec::encode;
use crate::disk::{Disk, Entry};
use crate::group_entry::{GroupEntry, changed};
use crate::io::{HostParts, LogWriter, Standing};
use crate::timeouts::ALIVE_FOR;

/// A leader's debug log has the times of one entry in this many.
const LOG_ONE_IN: u64 = 8;

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// Proposes a group entry. Raft treats each as a change of membership, and so allows only one at a time.
    pub(super) fn propose_change(&mut self, change: GroupEntry) {
        tracing::info!(group = %self.group, ?change, "proposing");
        let leaves_joint =
            matches!(change, GroupEntry::Remove(_)) && self.membership().is_some_and(Membership::is_joint);
        // A refusal is like a lost order: the planner or the next tick tries again.
        let _ = self.raft.propose_conf_change(encode(&change), leaves_joint);
    }

    pub(super) fn apply(&mut self, io: &mut HostParts, entries: &[Entry]) {
        for entry in entries {
            if self.is_removed() || self.has_forked() {
                return;
            }
            let change = GroupEntry::of(entry);
            let is_ours = self.is_serving();
            let state = self.lifecycle.state_mut().expect("an uninitialized replica commits nothing");
            state.advance_to(entry);
            io.pace.note_applied(entry.data.len());
            let sync = self.sync_times.apply(entry.index);
            if let Some(sync) = sync.as_ref().filter(|_| is_ours) {
                self.slowness.note_commit(sync.start..io.now);
                if entry.index.is_multiple_of(LOG_ONE_IN) {
                    let [sync_us, commit_us] = [sync.end, io.now].map(|end| (end - sync.start).as_micros());
                    tracing::debug!(group = %self.group, sync_us, commit_us, "committed an entry");
                }
            }
            state.machine.note_sync(sync);
            match change {
                Some(GroupEntry::Split { at, starts }) => self.split(&mut io.log, at, &starts),
                Some(change) if change.changes_range_or_members() => {
                    self.change_membership(io.now, &mut io.log, &mut io.standing, change)
                }
                Some(note @ GroupEntry::Witnesses(_)) => {
                    state.apply_note(note);
                    // The earlier witnesses may be gone by the next start.
                    self.save(&mut io.log);
                }
                Some(note) => state.apply_note(note),
                None => state.apply_writes((self.group, self.raft.store().disk()), io.now, entry, is_ours),
            }
            self.raft.advance_apply_to(entry.index);
        }
        let applied = self.raft.applied_index();
        let copied = self.leadership(io.now).and_then(|it| it.slowest_follower(ALIVE_FOR)).unwrap_or(applied);
        self.raft.mut_store().evict(applied, copied, self.tuning.log_cache_bytes);
    }

    /// Applies all that the disk knows to be committed, so that new shards are initialized before anything else
    /// happens.
    pub fn replay(&mut self, io: &mut HostParts) {
        while !self.is_removed() && !self.has_forked() && self.raft.has_ready() {
            let mut ready = self.raft.ready();
            let (committed, number) = (ready.take_committed_entries(), ready.number());
            self.raft.advance_append_async(ready);
            self.raft.on_persist_ready(number);
            self.apply(io, &committed);
        }
    }

    fn change_membership(
        &mut self,
        now: Now,
        log: &mut LogWriter,
        standing: &mut Standing,
        change: GroupEntry,
    ) {
        let state = self.lifecycle.state_mut().expect("it applies entries");
        match change {
            GroupEntry::AddLearner { .. } => reached("move: a learner added"),
            GroupEntry::Promote(_) => reached("move: a learner promoted"),
            _ => {}
        }
        let is_undone = matches!(change, GroupEntry::Remove(id) if state.membership.newcomer() == Some(id));
        let staying = state.membership.leaving.filter(|_| is_undone).zip(state.membership.newcomer());
        let conf_change = changed(&mut state.membership, change, state.applied);
        let membership = state.membership.clone();
        self.learn_membership(now, log, standing, &membership);
        if !self.is_removed() {
            self.raft.apply_conf_change(&conf_change);
            // `raft` leaves a joint configuration only forwards.
            staying.into_iter().for_each(|(old, newcomer)| self.raft.swap_back(old, newcomer));
            // Save now. Otherwise a restart would bring back the old members, who may no longer have a majority.
            self.save(log);
        }
    }
}
