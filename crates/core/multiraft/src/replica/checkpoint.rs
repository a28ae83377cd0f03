//! Writing the state to disk, one piece at a time between entries, so that the log can be truncated.

use std::time::Duration;

use rand::RngExt;
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::Now;

use super::{CheckpointJob, Replica};
use crate::StateMachine;
use crate::disk::{CheckpointHeader, Disk, DiskJob, LogWrite, Piece};
use crate::io::HostContext;

pub(crate) struct Capture {
    header: CheckpointHeader,
    token: u64,
    stage: CaptureStage,
    /// When the next piece would be due at full speed, in case the checkpoint becomes urgent meanwhile.
    soonest: Now,
}

/// A lane writes one checkpoint at a time, so whoever needs any checkpoint waits for the one being written.
#[derive(Default, Clone, Copy, PartialEq)]
pub(crate) enum AwaitedBy {
    #[default]
    Nobody,
    /// Another checkpoint, which is urgent. This one goes at the highest rate.
    Checkpoint,
    /// A group that cannot commit until a pinned replica here has installed its snapshot. No limit on the rate applies.
    Payments,
}

#[derive(PartialEq)]
enum CaptureStage {
    /// The next piece is due at this time.
    Resting(Now),
    /// A piece is with the disk, and the next is due at this time.
    Writing(Now),
    Finishing,
}

impl Capture {
    pub fn deadline(&self) -> Option<Now> {
        match self.stage {
            CaptureStage::Resting(due) => Some(due),
            CaptureStage::Writing(_) | CaptureStage::Finishing => None,
        }
    }
}

/// How long `bytes` may take at the given rate.
pub(super) fn pace(bytes: usize, bytes_per_s: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64)
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// How badly a checkpoint is needed: 1 or more means that it is due.
    pub fn checkpoint_urgency(&self, io: &HostContext<D>) -> f64 {
        let idle = !self.is_removed() && self.job.fetch().is_none() && self.created <= io.logged;
        let Some(state) =
            self.state().filter(|_| idle && !self.has_forked() && io.now >= self.retain_checkpoint_until)
        else {
            return 0.0;
        };
        let log = self.raft.store();
        // Never take two checkpoints at one index. A fetch names a checkpoint by its index, and the second could be
        // divided into different pieces, so a fetch that took some of each would lose state.
        if log.checkpoint.as_ref().is_some_and(|it| it.position == state.applied) {
            return 0.0;
        }
        if log.checkpoint.is_none() || log.checkpoint_wanted.get() {
            return f64::MAX;
        }
        let allowance = state.machine.size_bytes() as f64 * io.tuning.log_to_state_ratio;
        // Obsolete pages count too, or a shard that refuses payments for lack of disk would never free them.
        let freed_bytes = state.log_bytes.max(state.machine.obsolete_page_bytes());
        let urgency = freed_bytes as f64 / allowance.max(io.tuning.min_checkpoint_log_bytes as f64);
        // A quiet shard's log grows too slowly to free its history in time, so a lagging horizon makes a checkpoint due.
        // It must not lower the urgency, or a busy neighbour would take every turn while this log grew without bound.
        let horizon_lag_s = state.machine.horizon().0.saturating_sub(state.restart_horizon.0);
        if horizon_lag_s > io.tuning.max_horizon_lag_s { urgency.max(1.0) } else { urgency }
    }

    /// The sizes of what a restart would load and replay.
    pub fn state_and_log_bytes(&self) -> (u64, u64) {
        self.state().map_or((0, 0), |state| (state.machine.size_bytes(), state.log_bytes))
    }

    pub fn begin_capture(&mut self, io: &mut HostContext<D>) {
        let state = self.lifecycle.state_mut().expect("an uninitialized replica needs no checkpoint");
        let header = state.header();
        io.disk.submit(DiskJob::BeginCheckpoint(self.group, header.clone()));
        state.machine.begin_capture();
        state.write_pages(self.group, &io.disk);
        // A random head start keeps replicas whose logs grow at the same rate from all writing checkpoints at once.
        state.log_bytes = io.random.random_range(0..=state.log_bytes / 4);
        let stage = CaptureStage::Resting(io.now);
        self.job.begin(CheckpointJob::Capturing(Capture {
            header,
            token: io.token(),
            stage,
            soonest: io.now,
        }));
    }

    /// A burst of writing slows every payment on a small machine. So unless it is urgent, a checkpoint is written at
    /// 1.5 times the rate that it needs to keep up with the logs.
    fn checkpoint_bytes_per_s(&self, io: &HostContext<D>) -> u64 {
        let (log, most) = (self.raft.store(), io.tuning.checkpoint_bytes_per_s);
        if log.checkpoint.is_none()
            || log.checkpoint_wanted.get()
            || io.checkpoint_awaited != AwaitedBy::Nobody
        {
            return most;
        }
        ((1.5 * io.recent_log_bytes / io.log_to_state_ratio) as u64).clamp(most.div_ceil(16), most)
    }

    pub(super) fn poll_capture(&mut self, io: &mut HostContext<D>) {
        let bytes_per_s = self.checkpoint_bytes_per_s(io);
        let (Some(capture), Some(state)) = (self.job.capture_mut(), self.lifecycle.state_mut()) else {
            return;
        };
        let most = io.tuning.checkpoint_bytes_per_s;
        let Some(due) = capture.deadline() else { return };
        let due = if bytes_per_s == most && !planted(Bug::FinishPause) { capture.soonest } else { due };
        if io.now < due
            && (io.checkpoint_awaited != AwaitedBy::Payments || planted(Bug::PacePinningCheckpoint))
        {
            return;
        }
        let (group, token) = (self.group, capture.token);
        match state.machine.capture_piece(io.tuning.piece_bytes) {
            Some(piece) => {
                capture.stage = CaptureStage::Writing(io.now + pace(piece.len(), bytes_per_s));
                capture.soonest = io.now + pace(piece.len(), most);
                io.disk.submit(DiskJob::WritePiece { group, piece: Piece::State(piece.into()), token });
            }
            None => {
                capture.stage = CaptureStage::Finishing;
                io.disk.submit(DiskJob::FinishCheckpoint { group, token });
            }
        }
    }

    pub fn piece_written(&mut self, io: &mut HostContext<D>, token: u64) {
        if let Some(capture) = self.job.capture_mut().filter(|capture| capture.token == token)
            && let CaptureStage::Writing(due) = capture.stage
        {
            capture.stage = CaptureStage::Resting(due);
        }
        self.fetched_piece_written(io, token);
    }

    pub fn checkpoint_finished(&mut self, io: &mut HostContext<D>, token: u64) {
        let Some(Capture { header, .. }) = self.job.end_capture_if(|capture| capture.token == token) else {
            return self.install(io, token);
        };
        reached("checkpoint: finished");
        let state = self.lifecycle.state_mut().expect("it was captured");
        (state.restart_range, state.restart_horizon) = (header.range, header.horizon);
        let outdated = header.range != state.range;

        // Keep the entries that a member still lacks, though only until the next checkpoint.
        let needed = self.copied_by_all(io);
        let log = self.raft.mut_store();
        let previous = log.checkpoint.as_ref().map_or(log.base(), |previous| previous.position);
        let cut = needed.clamp(previous.index, header.position.index);
        log.truncate(cut);
        log.checkpoint = Some(header);
        log.checkpoint_wanted.set(outdated);
        io.writes.push(LogWrite::Truncate(self.group, cut));
        self.save(io);
    }

    /// The last entry that every member has, but for those that have long been silent. A follower goes by its leader's word,
    /// since it may be the leader by the time that a member comes back for the rest.
    pub(super) fn copied_by_all(&self, io: &HostContext<D>) -> u64 {
        match self.is_serving() {
            true => self.slowest_follower(io, io.tuning.keep_log_for).unwrap_or(u64::MAX),
            false => self.copied_by_all,
        }
    }

    /// Gives up a capture, unless the disk is already putting it in place.
    pub(super) fn abandon_capture(&mut self, io: &HostContext<D>) {
        if self.job.end_capture_if(|capture| capture.stage != CaptureStage::Finishing).is_some() {
            reached("checkpoint: abandoned");
            self.lifecycle.state_mut().expect("it was captured").machine.abandon_capture();
            io.disk.submit(DiskJob::AbandonCheckpoint(self.group));
        }
    }
}
