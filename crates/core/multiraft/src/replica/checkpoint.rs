//! Writing the state to disk, one piece at a time between entries, so that the log can be truncated.

use std::{cmp::Ordering, sync::Arc, time::Duration};

use rand::RngExt;
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{GroupId, Now, ReplicaId};

use crate::disk::{CheckpointHeader, Disk, DiskJob, LogWrite, Piece};
use crate::io::{CheckpointPace, DiskRoom, Draws, LogWriter};
use crate::log::RaftLog;
use crate::piece_chain::PieceChain;
use crate::state::AppliedState;
use crate::timeouts::{FETCH_TIMEOUT, SLOW_FETCH_TIMEOUT};
use crate::tuning::checkpoint_due_at;
use crate::{ReplicaTuning, StateMachine};

/// A larger head start would upset the order in which a lane's replicas take turns, and the longest log sets the room for all.
const MAX_HEAD_START_BYTES: u64 = 4 << 20;
/// A shorter log is not worth a checkpoint even on a full disk, since an idle shard goes on logging the time.
const LEAST_FREED_LOG_BYTES: u64 = 256 << 10;
/// An urgency at which a checkpoint is due, whatever pages it has to write.
const OVERDUE: f64 = 2.0;

/// Writes a replica's own checkpoints, and keeps the last one while another replica fetches it.
pub(super) struct Checkpoints<D> {
    group: GroupId,
    disk: D,
    tuning: Arc<ReplicaTuning>,
    capture: Option<Capture>,
    /// The checkpoint is not replaced before this time.
    retain_until: Now,
    /// Who last asked for a piece of it, and when.
    last_reader: Option<(ReplicaId, Now)>,
    /// The index of the checkpoint before the present one, and when it was replaced.
    replaced: Option<(u64, Now)>,
}

struct Capture {
    header: CheckpointHeader,
    token: u64,
    stage: CaptureStage,
    chain: PieceChain,
    /// What goes before the machine's next piece.
    prefix: Option<Vec<u8>>,
    /// When the next piece would be due at full speed, in case the checkpoint becomes urgent meanwhile.
    soonest: Now,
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
    fn deadline(&self) -> Option<Now> {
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

impl<D: Disk> Checkpoints<D> {
    pub fn new(group: GroupId, disk: D, tuning: Arc<ReplicaTuning>) -> Self {
        Self {
            group,
            disk,
            tuning,
            capture: None,
            retain_until: Now::ZERO,
            last_reader: None,
            replaced: None,
        }
    }

    pub fn is_capturing(&self) -> bool {
        self.capture.is_some()
    }

    pub fn deadline(&self) -> Option<Now> {
        self.capture.as_ref()?.deadline()
    }

    /// How badly a checkpoint is needed: 1 or more means that it is due.
    pub fn urgency<M: StateMachine>(
        &self,
        now: Now,
        state: &AppliedState<M>,
        log: &RaftLog<D>,
        room: &DiskRoom,
    ) -> f64 {
        // Never take two checkpoints at one index. A fetch names a checkpoint by its index, and the second could be
        // divided into different pieces, so the fetch would have to begin again.
        if now < self.retain_until || log.checkpoint.as_ref().is_some_and(|it| it.position == state.applied) {
            return 0.0;
        }
        if log.checkpoint.is_none() || log.checkpoint_wanted.get() {
            return f64::MAX;
        }
        let (machine, freed_bytes) = (&state.machine, state.freeable_bytes() as f64);
        let horizon_lag_s = machine.horizon().0.saturating_sub(state.restart_horizon.0);
        // The shards of a full disk refuse payments, so nothing else would make a checkpoint due. The one that frees the most goes first.
        // Pages that it writes stay until they are archived. Only pages make up for them, since the log's files are shared, and may stay too.
        let frees_room = match machine.obsolete_page_bytes().cmp(&machine.unwritten_page_bytes()) {
            Ordering::Greater => true,
            Ordering::Equal => horizon_lag_s > 0 || state.log_bytes >= LEAST_FREED_LOG_BYTES,
            Ordering::Less => false,
        };
        if frees_room && room.calls_for_checkpoint(machine.size_bytes() + machine.unwritten_page_bytes()) {
            return OVERDUE + freed_bytes;
        }
        let allowance = machine.size_bytes() as f64 * self.tuning.log_to_state_ratio;
        let urgency = freed_bytes / allowance.max(self.tuning.min_checkpoint_log_bytes as f64);
        // A quiet shard's log grows too slowly to free its history in time, so a lagging horizon makes a checkpoint due.
        // It must not lower the urgency, or a busy neighbour would take every turn while this log grew without bound.
        let due = checkpoint_due_at(machine.unwritten_page_bytes());
        if horizon_lag_s > self.tuning.max_horizon_lag_s { urgency.max(due) } else { urgency }
    }

    pub fn begin<M: StateMachine>(
        &mut self,
        now: Now,
        draws: &mut Draws,
        state: &mut AppliedState<M>,
        room: &mut DiskRoom,
    ) {
        room.take_for_checkpoint(state.machine.size_bytes() + state.machine.unwritten_page_bytes());
        let header = state.header();
        self.disk.submit(DiskJob::BeginCheckpoint(self.group, header.clone()));
        state.machine.begin_capture();
        state.write_pages(self.group, &self.disk);
        // A random head start keeps replicas whose logs grow at the same rate from all writing checkpoints at once.
        // On a full disk it would pass for something to free.
        let most = if room.is_full() { 0 } else { MAX_HEAD_START_BYTES.min(state.log_bytes / 4) };
        state.log_bytes = draws.random().random_range(0..=most);
        let stage = CaptureStage::Resting(now);
        let prefix = Some(state.lineage.to_prefix());
        self.capture = Some(Capture {
            header,
            token: draws.token(),
            stage,
            chain: PieceChain::default(),
            prefix,
            soonest: now,
        });
    }

    pub fn poll<M: StateMachine>(
        &mut self,
        now: Now,
        pacing: &CheckpointPace,
        machine: &mut M,
        log: &RaftLog<D>,
    ) {
        let Some(capture) = &mut self.capture else { return };
        let most = self.tuning.checkpoint_bytes_per_s;
        let is_urgent = log.checkpoint.is_none() || log.checkpoint_wanted.get();
        let bytes_per_s = if is_urgent { most } else { pacing.bytes_per_s(most) };
        let Some(due) = capture.deadline() else { return };
        let due = if bytes_per_s == most && !planted(Bug::FinishPause) { capture.soonest } else { due };
        if now < due && (pacing.is_limited() || planted(Bug::PacePinningCheckpoint)) {
            return;
        }
        let (group, token) = (self.group, capture.token);
        match machine.capture_piece(self.tuning.piece_bytes) {
            Some(mut piece) => {
                capture.stage = CaptureStage::Writing(now + pace(piece.len(), bytes_per_s));
                capture.soonest = now + pace(piece.len(), most);
                piece.splice(..0, capture.prefix.take().unwrap_or_default());
                let piece = Piece::State(capture.chain.append(piece));
                self.disk.submit(DiskJob::WritePiece { group, piece, token });
            }
            None => {
                capture.stage = CaptureStage::Finishing;
                self.disk.submit(DiskJob::FinishCheckpoint { group, token });
            }
        }
    }

    pub fn piece_written(&mut self, token: u64) {
        if let Some(capture) = self.capture.as_mut().filter(|capture| capture.token == token)
            && let CaptureStage::Writing(due) = capture.stage
        {
            capture.stage = CaptureStage::Resting(due);
        }
    }

    /// Returns false if the token is not that of its capture. `needed` is the last entry that every member has.
    pub fn finish<M>(
        &mut self,
        now: Now,
        (writer, room): (&mut LogWriter, &DiskRoom),
        token: u64,
        (state, log): (&mut AppliedState<M>, &mut RaftLog<D>),
        needed: u64,
    ) -> bool {
        let Some(Capture { header, .. }) = self.capture.take_if(|it| it.token == token) else { return false };
        reached("checkpoint: finished");
        (state.restart_range, state.restart_horizon) = (header.range, header.horizon);
        // Keep the entries that a member still lacks until the next checkpoint. Under load, that may come long before the
        // member could be back, and they are then kept until the one after.
        let previous = log.checkpoint.as_ref().map_or(log.base(), |previous| previous.position);
        let earlier = self.replaced.replace((previous.index, now));
        let earlier =
            earlier.filter(|&(_, replaced)| now < replaced + self.tuning.keep_log_for && !room.is_full());
        let oldest =
            earlier.map_or(previous.index, |(index, _)| index.clamp(log.base().index, previous.index));
        let cut = needed.clamp(oldest, header.position.index);
        log.truncate(cut);
        log.checkpoint_wanted.set(header.range != state.range);
        log.checkpoint = Some(header);
        writer.push(LogWrite::Truncate(self.group, cut));
        true
    }

    /// Gives up a capture, unless the disk is already putting it in place.
    pub fn abandon(&mut self, machine: &mut impl StateMachine) {
        if self.capture.take_if(|capture| capture.stage != CaptureStage::Finishing).is_some() {
            reached("checkpoint: abandoned");
            machine.abandon_capture();
            self.disk.submit(DiskJob::AbandonCheckpoint(self.group));
        }
    }

    pub fn retain_for(&mut self, reader: ReplicaId, now: Now) {
        (self.retain_until, self.last_reader) = (now + FETCH_TIMEOUT, Some((reader, now)));
    }

    /// A receiver asks for nothing while its disk has yet to write the last piece. But it answers heartbeats, so the offers go on.
    pub fn retain_if_reading(&mut self, offered_to: ReplicaId, now: Now) {
        let is_reading =
            |(reader, asked)| reader == offered_to && now + FETCH_TIMEOUT <= asked + SLOW_FETCH_TIMEOUT;
        if self.last_reader.is_some_and(is_reading) {
            self.retain_until = now + FETCH_TIMEOUT;
        }
    }

    pub fn stop_retaining(&mut self, now: Now) {
        self.retain_until = now;
    }
}
