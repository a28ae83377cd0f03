//! Joins [`Checkpoints`](super::checkpoint::Checkpoints) and the [`Fetcher`] to the rest of a replica.
//!
//! The disk has room for only one unfinished checkpoint of a group, so they take turns.

use raft::eraftpb::Message;
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{GroupId, IdRange, ReplicaId};

use super::snapshot::{Fetcher, URGENT};
use super::{Replica, start_raft};
use crate::StateMachine;
use crate::disk::{CheckpointHeader, Cursor, Disk, LogWrite, Piece};
use crate::io::HostContext;
use crate::log::RaftLog;
use crate::message::Payload;
use crate::saved::SavedReplica;
use crate::state::AppliedState;

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub fn fetcher(&self) -> &Fetcher<M> {
        &self.fetcher
    }

    pub fn is_capturing(&self) -> bool {
        self.checkpoints.is_capturing()
    }

    /// How badly a checkpoint is needed: 1 or more means that it is due.
    pub fn checkpoint_urgency(&self, io: &HostContext<D>) -> f64 {
        let is_idle = !self.is_removed() && !self.fetcher.is_fetching() && self.writes.is_recorded(io.logged);
        let state = self.state().filter(|_| is_idle && !self.has_forked());
        state.map_or(0.0, |state| self.checkpoints.urgency(io, state, self.raft.store()))
    }

    /// The sizes of what a restart would load and replay.
    pub fn state_and_log_bytes(&self) -> (u64, u64) {
        self.state().map_or((0, 0), |state| (state.machine.size_bytes(), state.log_bytes))
    }

    /// The size of the pages that a checkpoint would have to write now.
    pub fn unwritten_page_bytes(&self) -> u64 {
        self.state().map_or(0, |state| state.machine.unwritten_page_bytes())
    }

    pub fn begin_capture(&mut self, io: &mut HostContext<D>) {
        assert!(
            !self.fetcher.is_fetching() && !self.is_capturing(),
            "a replica writes one checkpoint at a time"
        );
        let state = self.lifecycle.state_mut().expect("an uninitialized replica needs no checkpoint");
        self.checkpoints.begin(io, state);
    }

    pub(super) fn abandon_capture(&mut self, io: &HostContext<D>) {
        if let Some(state) = self.lifecycle.state_mut() {
            self.checkpoints.abandon(&io.disk, &mut state.machine);
        }
    }

    pub(super) fn poll_copying(&mut self, io: &mut HostContext<D>) {
        if let Some(state) = self.lifecycle.state_mut() {
            self.checkpoints.poll(io, &mut state.machine, self.raft.store());
        }
        if let Some((sender, index, due)) = self.fetcher.poll(io) {
            due.into_iter().for_each(|cursor| self.send(io, sender, Payload::Fetch { index, cursor }));
        }
    }

    pub(super) fn tick_fetch(&mut self, io: &HostContext<D>) {
        self.fetcher.tick(io, self.lacks_room(io));
    }

    pub fn piece_written(&mut self, io: &HostContext<D>, token: u64) {
        self.checkpoints.piece_written(token);
        self.fetcher.piece_written(io.now, token);
    }

    pub fn checkpoint_finished(&mut self, io: &mut HostContext<D>, token: u64) {
        let needed = self.copied_by_all(io);
        if let Some(state) = self.lifecycle.state_mut()
            && self.checkpoints.finish(io, token, (state, self.raft.mut_store()), needed)
        {
            self.save(io);
        } else if let Some((header, machine, lineage)) = self.fetcher.finish_install(token) {
            reached(if self.state().is_some() {
                "snapshot: replaced a state"
            } else {
                "snapshot: initialized a replica"
            });
            tracing::info!(group = %self.group, index = header.position.index, "installed a snapshot");
            let state = AppliedState::restored(machine, &header, io.new_author());
            self.reset_to(io, AppliedState { lineage, ..state }, Some(header));
        }
    }

    /// The last entry that every member has, but for those that have long been silent. A follower goes by its leader's word,
    /// since it may be the leader by the time that a member comes back for the rest.
    pub(super) fn copied_by_all(&self, io: &HostContext<D>) -> u64 {
        match self.leadership(io.now) {
            Some(leader) => leader.slowest_follower(io.tuning.keep_log_for).unwrap_or(u64::MAX),
            None => self.leaders_word.copied_by_all,
        }
    }

    /// Whether a leader has no majority of live voters that its log can serve, so that it waits for a voter's snapshot.
    fn waits_for_snapshot_of(&self, io: &HostContext<D>, receiver: ReplicaId) -> bool {
        // A leader begins to serve when it has committed an entry.
        self.membership().is_some_and(|it| it.voters().any(|id| id == receiver))
            && self.leadership(io.now).is_none_or(|leader| !leader.can_commit_from_log())
    }

    /// Keeps the checkpoint in place while another replica reads it. One that is being written would replace it, and
    /// so is given up if the group waits for that reader.
    pub fn retain_checkpoint(&mut self, io: &HostContext<D>, reader: ReplicaId) {
        self.checkpoints.retain_for(reader, io.now);
        if self.raft.leader() == Some(self.id) && self.waits_for_snapshot_of(io, reader) {
            self.abandon_capture(io);
        }
    }

    pub(super) fn prepare_offer(&mut self, io: &HostContext<D>, offer: &mut Message) {
        let to = ReplicaId::from_raft(offer.to);
        if !self.raft.store().checkpoint_wanted.get() {
            self.checkpoints.retain_if_reading(to, io.now);
        }
        if self.waits_for_snapshot_of(io, to) {
            offer.context = URGENT.into();
        }
    }

    /// Returns whether to give Raft the offer, which it answers by acknowledging what the log has already.
    pub(super) fn take_offer(
        &mut self,
        io: &mut HostContext<D>,
        offer: &Message,
        may_fetch: &dyn Fn(IdRange) -> Option<M>,
    ) -> bool {
        let (header, is_urgent) = (CheckpointHeader::offered_in(offer), offer.context == URGENT);
        if offer.term > self.raft.term() {
            // Whoever learns of a commit must have reached the term that made it.
            self.raft.step_down(offer.term);
        }
        self.commit_open_split(&header);
        if !self.needs(&header) {
            return true;
        } else if self.fork != super::Fork::None {
            self.stop_for_fork(io);
            return false;
        }
        let sender = ReplicaId::from_raft(offer.from);
        if (is_urgent || !self.lacks_room(io))
            && self.fetcher.hear_offer(io, sender, &header)
            && self.writes.is_recorded(io.logged)
            && let Some(machine) = may_fetch(header.range)
        {
            // Our own checkpoint is of a state that the snapshot will replace, and may be paced to take minutes.
            if !planted(Bug::FinishOwnCheckpoint) {
                self.abandon_capture(io);
            }
            if !self.is_capturing() {
                self.fetcher.begin(io, sender, header, machine);
            }
        }
        self.fetcher.set_urgency(io.now, is_urgent);
        false
    }

    pub fn take_piece(
        &mut self,
        io: &mut HostContext<D>,
        asked: (ReplicaId, u64, Cursor),
        read: Option<(Piece, Option<Cursor>)>,
    ) {
        self.fetcher.take_piece(io, asked, read);
    }

    pub fn ask_for_first_piece(
        &mut self,
        io: &mut HostContext<D>,
        sender: ReplicaId,
        header: &CheckpointHeader,
    ) {
        let index = header.position.index;
        if self.needs(header) && self.fetcher.begin_trial(io.now, sender, index) {
            self.send(io, sender, Payload::Fetch { index, cursor: Cursor::State(0) });
        }
    }

    pub fn yield_fetch(&mut self, io: &HostContext<D>) {
        self.fetcher.give_way(io);
    }

    /// Installs a complete snapshot, if it is still needed.
    pub fn finish_fetch(&mut self, io: &mut HostContext<D>) {
        let Some(header) = self.fetcher.complete().cloned() else { return };
        if !self.needs(&header) {
            self.fetcher.abandon(io);
        } else if self.state().is_some_and(|state| self.fetcher.lacks(state.history_end())) {
            self.stop_for_fork(io);
        } else if !self.commit_open_split(&header) {
            self.fetcher.begin_install(&io.disk);
            self.stop_serving(io);
        }
    }

    /// Whether the checkpoint holds something that this replica's own log cannot give it.
    fn needs(&self, header: &CheckpointHeader) -> bool {
        header.position.index > self.raft.commit_index() && !self.raft.has_entry(header.position)
    }

    /// Whether a snapshot would add a shard to a disk that is nearly full. One that replaces a state may free space.
    fn lacks_room(&self, io: &HostContext<D>) -> bool {
        io.is_disk_full && self.state().is_none() && self.group != GroupId::DIRECTORY
    }

    /// Starts Raft on committed state, with an empty log. The term and the vote stay.
    pub(super) fn reset_to(
        &mut self,
        io: &mut HostContext<D>,
        state: AppliedState<M>,
        checkpoint: Option<CheckpointHeader>,
    ) {
        let saved = SavedReplica { base: state.applied, commit: state.applied.index, ..self.saved() };
        let mut log = RaftLog::new(self.group, io.disk.clone(), state.applied);
        log.checkpoint = checkpoint;
        self.raft = start_raft(&io.tuning, &saved, log, Some(&state));
        self.lifecycle.transition(|it| it.initialize(state));
        io.writes.push(LogWrite::Clear(self.group));
        self.save(io);
        self.writes.forget_readies();
        self.writes.add(io.sequence);
    }
}
