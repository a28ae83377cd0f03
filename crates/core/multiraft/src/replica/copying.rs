//! Joins [`Checkpoints`](super::checkpoint::Checkpoints) and the [`Fetcher`] to the rest of a replica.
//!
//! The disk has room for only one unfinished checkpoint of a group, so they take turns.

use raft::eraftpb::Message;
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{GroupId, IdRange, Now, ReplicaId};

use super::doubt::SETTLES_DOUBTS;
use super::leadership::CAUGHT_UP_ENTRIES;
use super::snapshot::{Fetcher, URGENT};
use super::{Replica, start_raft};
use crate::StateMachine;
use crate::disk::{CheckpointHeader, Cursor, Disk, LogWrite};
use crate::io::{DiskRoom, Draws, HostParts, LogWriter};
use crate::log::RaftLog;
use crate::message::Payload;
use crate::saved::SavedReplica;
use crate::state::AppliedState;

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub fn fetcher(&self) -> &Fetcher<M, D> {
        &self.fetcher
    }

    pub fn fetcher_mut(&mut self) -> &mut Fetcher<M, D> {
        &mut self.fetcher
    }

    pub fn is_capturing(&self) -> bool {
        self.checkpoints.is_capturing()
    }

    /// How badly a checkpoint is needed: 1 or more means that it is due.
    pub fn checkpoint_urgency(&self, now: Now, log: &LogWriter, room: &DiskRoom) -> f64 {
        let is_idle =
            !self.is_removed() && !self.fetcher.is_fetching() && self.writes.is_recorded(log.synced());
        let state = self.state().filter(|_| is_idle && !self.has_forked());
        state.map_or(0.0, |state| self.checkpoints.urgency(now, state, self.raft.store(), room))
    }

    /// The sizes of what a checkpoint would write, and of what it would free.
    pub fn state_and_freeable_bytes(&self) -> (u64, u64) {
        self.state().map_or((0, 0), |state| (state.machine.size_bytes(), state.freeable_bytes()))
    }

    /// Drops the entries before the checkpoint, which were kept for a member that was behind. One that is still far behind will need a
    /// snapshot, so a leader that cannot commit without it keeps them.
    pub fn drop_kept_log(&mut self, now: Now, log: &mut LogWriter) {
        let Some(checkpoint) = self.raft.store().checkpoint.as_ref().map(|it| it.position.index) else {
            return;
        };
        let needed = self.copied_by_all(now);
        let may_leave_behind = self.has_laggard(now)
            && (self.raft.leader() != Some(self.id)
                || self.leadership(now).is_some_and(|it| it.has_current_majority()));
        let cut = if may_leave_behind { checkpoint } else { checkpoint.min(needed) };
        if cut > self.raft.store().base().index && self.is_active() && !self.fetcher.is_fetching() {
            reached("checkpoint: a full disk dropped a kept log");
            self.raft.mut_store().truncate(cut);
            log.push(LogWrite::Truncate(self.group, cut));
            self.save(log);
        }
    }

    /// The size of the pages that a checkpoint would have to write now.
    pub fn unwritten_page_bytes(&self) -> u64 {
        self.state().map_or(0, |state| state.machine.unwritten_page_bytes())
    }

    pub fn begin_capture(&mut self, now: Now, draws: &mut Draws, room: &mut DiskRoom) {
        assert!(
            !self.fetcher.is_fetching() && !self.is_capturing(),
            "a replica writes one checkpoint at a time"
        );
        let state = self.lifecycle.state_mut().expect("an uninitialized replica needs no checkpoint");
        self.checkpoints.begin(now, draws, state, room);
    }

    pub(super) fn abandon_capture(&mut self) {
        if let Some(state) = self.lifecycle.state_mut() {
            self.checkpoints.abandon(&mut state.machine);
        }
    }

    pub(super) fn poll_copying(&mut self, io: &mut HostParts) {
        if let Some(state) = self.lifecycle.state_mut() {
            self.checkpoints.poll(io.now, &io.pace, &mut state.machine, self.raft.store());
        }
        if let Some((sender, index, due)) = self.fetcher.poll(io.now) {
            due.into_iter().for_each(|cursor| self.send(io, sender, Payload::Fetch { index, cursor }));
        }
    }

    pub fn piece_written(&mut self, now: Now, token: u64) {
        self.checkpoints.piece_written(token);
        self.fetcher.piece_written(now, token);
    }

    pub fn checkpoint_finished(
        &mut self,
        now: Now,
        (log, room): (&mut LogWriter, &DiskRoom),
        draws: &mut Draws,
        token: u64,
    ) {
        let needed = self.copied_by_all(now);
        if let Some(state) = self.lifecycle.state_mut()
            && self.checkpoints.finish(now, (log, room), token, (state, self.raft.mut_store()), needed)
        {
            self.save(log);
        } else if let Some((header, machine, lineage)) = self.fetcher.finish_install(token) {
            reached(if self.state().is_some() {
                "snapshot: replaced a state"
            } else {
                "snapshot: initialized a replica"
            });
            tracing::info!(group = %self.group, index = header.position.index, "installed a snapshot");
            let state = AppliedState::restored(machine, &header, draws.author());
            self.reset_to(log, AppliedState { lineage, ..state }, Some(header));
        }
    }

    /// The last entry that every member has, but for those that have long been silent. A follower goes by its leader's word,
    /// since it may be the leader by the time that a member comes back for the rest.
    pub(super) fn copied_by_all(&self, now: Now) -> u64 {
        match self.leadership(now) {
            Some(leader) => leader.slowest_follower(self.tuning.keep_log_for).unwrap_or(u64::MAX),
            None => self.leaders_word.copied_by_all,
        }
    }

    /// Whether a member for which the log is kept is far behind.
    pub fn has_laggard(&self, now: Now) -> bool {
        self.copied_by_all(now) < self.raft.commit_index().saturating_sub(CAUGHT_UP_ENTRIES)
    }

    /// Whether a leader has no majority of live voters that its log can serve, so that it waits for a voter's snapshot.
    fn waits_for_snapshot_of(&self, now: Now, receiver: ReplicaId) -> bool {
        // A leader begins to serve when it has committed an entry.
        self.membership().is_some_and(|it| it.voters().any(|id| id == receiver))
            && self.leadership(now).is_none_or(|leader| !leader.can_commit_from_log())
    }

    /// Keeps the checkpoint in place while another replica reads it. One that is being written would replace it, and
    /// so is given up if the group waits for that reader.
    pub fn retain_checkpoint(&mut self, now: Now, reader: ReplicaId) {
        self.checkpoints.retain_for(reader, now);
        if self.raft.leader() == Some(self.id) && self.waits_for_snapshot_of(now, reader) {
            self.abandon_capture();
        }
    }

    pub(super) fn prepare_offer(&mut self, now: Now, offer: &mut Message) {
        let to = ReplicaId::from_raft(offer.to);
        if !self.raft.store().checkpoint_wanted.get() {
            self.checkpoints.retain_if_reading(to, now);
        }
        let flags = [self.waits_for_snapshot_of(now, to).then_some(URGENT), Some(SETTLES_DOUBTS)];
        offer.context = flags.into_iter().flatten().collect();
    }

    /// Returns whether to give Raft the offer, which it answers by acknowledging what the log has already.
    pub(super) fn take_offer(
        &mut self,
        io: &mut HostParts,
        offer: &Message,
        may_fetch: &dyn Fn(IdRange) -> Option<M>,
    ) -> bool {
        let (header, is_urgent) = (CheckpointHeader::offered_in(offer), offer.context.contains(&URGENT));
        if offer.term > self.raft.term() {
            // Whoever learns of a commit must have reached the term that made it.
            self.raft.step_down(offer.term);
        }
        self.commit_open_split(&header);
        if !self.needs(&header) {
            return true;
        } else if self.fork != super::Fork::None {
            self.stop_for_fork(io.now, &mut io.log);
            return false;
        }
        let sender = ReplicaId::from_raft(offer.from);
        // A snapshot that could not be installed would only be fetched again and again.
        if !self.still_doubts(sender.node)
            && (is_urgent || !self.lacks_room(&io.room))
            && self.fetcher.hear_offer(io.now, &io.room, sender, &header)
            && self.writes.is_recorded(io.log.synced())
            && let Some(machine) = may_fetch(header.range)
        {
            // Our own checkpoint is of a state that the snapshot will replace, and may be paced to take minutes.
            if !planted(Bug::FinishOwnCheckpoint) {
                self.abandon_capture();
            }
            if !self.is_capturing() {
                self.fetcher.begin(io.now, &mut io.draws, &mut io.room, sender, header, machine);
            }
        }
        self.fetcher.set_urgency(io.now, is_urgent);
        false
    }

    pub fn ask_for_first_piece(&mut self, io: &mut HostParts, sender: ReplicaId, header: &CheckpointHeader) {
        let index = header.position.index;
        if self.needs(header) && self.fetcher.begin_trial(io.now, sender, index) {
            self.send(io, sender, Payload::Fetch { index, cursor: Cursor::State(0) });
        }
    }

    /// Installs a complete snapshot, if it is still needed.
    pub fn finish_fetch(&mut self, now: Now, log: &mut LogWriter) {
        let Some(header) = self.fetcher.complete().cloned() else { return };
        if !self.needs(&header) {
            return self.fetcher.abandon();
        }
        match self.state().map(|state| self.fetcher.has(state.history_end())) {
            Some((_, Some(false))) => self.stop_for_fork(now, log),
            _ if self.commit_open_split(&header) => {}
            Some((sender, None)) if !self.may_give_way_to(sender) => self.fetcher.hold(now),
            _ => {
                self.fetcher.begin_install();
                self.stop_serving(now);
            }
        }
    }

    /// Whether the checkpoint holds something that this replica's own log cannot give it.
    fn needs(&self, header: &CheckpointHeader) -> bool {
        header.position.index > self.raft.commit_index() && !self.raft.has_entry(header.position)
    }

    /// Whether a snapshot would add a shard to a disk that is nearly full. One that replaces a state may free space.
    pub(super) fn lacks_room(&self, room: &DiskRoom) -> bool {
        room.is_full() && self.state().is_none() && self.group != GroupId::DIRECTORY
    }

    /// Starts Raft on committed state, with an empty log. The term and the vote stay.
    pub(super) fn reset_to(
        &mut self,
        log: &mut LogWriter,
        state: AppliedState<M>,
        checkpoint: Option<CheckpointHeader>,
    ) {
        let saved = SavedReplica { base: state.applied, commit: state.applied.index, ..self.saved() };
        let mut empty = RaftLog::new(self.group, self.raft.store().disk().clone(), state.applied);
        empty.checkpoint = checkpoint;
        self.backlog = Default::default();
        self.raft = start_raft(&self.tuning, &saved, empty, Some(&state));
        self.lifecycle.transition(|it| it.initialize(state));
        log.push(LogWrite::Clear(self.group));
        self.save(log);
        self.writes.forget_readies();
        self.writes.add(log.next_job());
    }
}
