//! The condition of the node: whether it is fit to lead, and how much room its disk has.

use std::time::Duration;

use tollgate_topology::{Now, OwnSlowness, Slowness};

use crate::timeouts::SUCCESSORS_LONGEST_ROUND_TRIP;

#[derive(Default)]
pub(crate) struct NodeCondition {
    next_tick: Now,
    missed_ticks: usize,
    slowness: Option<OwnSlowness>,
    witness_round_trip: Duration,
    is_stopping: bool,
    holds_proposals: bool,
    holds_applying: bool,
}

impl NodeCondition {
    pub fn new(now: Now) -> Self {
        Self { next_tick: now, ..Self::default() }
    }

    /// Returns whether a tick is due. Ticks that were missed are only counted: after a pause, a follower first listens for its leader.
    /// A small delay is made up, or a busy lane, which polls once a round, would stretch every timeout.
    pub fn begin_tick(&mut self, now: Now, tick: Duration) -> bool {
        let is_due = now >= self.next_tick;
        if is_due {
            self.missed_ticks = (now - self.next_tick).div_duration_f32(tick) as usize;
            self.next_tick = (self.next_tick + tick).max(now + tick / 2);
        }
        is_due
    }

    pub fn next_tick(&self) -> Now {
        self.next_tick
    }

    /// How many ticks were missed before the present one.
    pub fn missed_ticks(&self) -> usize {
        self.missed_ticks
    }

    pub fn set_slowness(&mut self, slowness: Option<OwnSlowness>) {
        self.slowness = slowness;
    }

    /// `None` until the node has measured itself. Until then no slow leader hands over to it.
    pub fn slowness(&self) -> Option<OwnSlowness> {
        self.slowness
    }

    pub fn stated_slowness(&self) -> Option<Slowness> {
        self.slowness.map(|it| it.stated)
    }

    pub fn set_witness_round_trip(&mut self, time: Duration) {
        self.witness_round_trip = time;
    }

    /// What the other members are told. Witnesses that answer very slowly count, since a shard that was handed here would have no leader
    /// for seconds. Below that, distance must not pass for slowness.
    pub fn slowness_as_successor(&self) -> Option<Slowness> {
        let trip = Some(self.witness_round_trip).filter(|&it| it > SUCCESSORS_LONGEST_ROUND_TRIP);
        Some(self.stated_slowness()?.max(trip.unwrap_or_default().into()))
    }

    pub fn begin_to_stop(&mut self) {
        self.is_stopping = true;
    }

    /// Whether the node is about to stop, and wants to lead nothing.
    pub fn is_stopping(&self) -> bool {
        self.is_stopping
    }

    pub fn hold_proposals(&mut self, holds: bool) {
        self.holds_proposals = holds;
    }

    pub fn holds_proposals(&self) -> bool {
        self.holds_proposals
    }

    pub fn hold_applying(&mut self, holds: bool) {
        self.holds_applying = holds;
    }

    pub fn holds_applying(&self) -> bool {
        self.holds_applying
    }
}

/// What the disk has left for this lane's checkpoints and snapshots, until it is measured again.
#[derive(Default)]
pub(crate) struct DiskRoom {
    is_full: bool,
    /// What checkpoints that make room may write. The other lanes have shares of their own.
    checkpoint_bytes: u64,
    /// While this is unknown, snapshots may write nothing below the reserve.
    snapshot_bytes: Option<u64>,
}

impl DiskRoom {
    pub fn new(is_full: bool, checkpoint_bytes: u64, snapshot_bytes: Option<u64>) -> Self {
        Self { is_full, checkpoint_bytes, snapshot_bytes }
    }

    /// Whether the disk is below its reserve.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Whether a checkpoint of this size should be written only to make room. One that filled the disk would stop the node.
    pub fn calls_for_checkpoint(&self, bytes: u64) -> bool {
        self.is_full && bytes <= self.checkpoint_bytes
    }

    pub fn take_for_checkpoint(&mut self, bytes: u64) {
        self.checkpoint_bytes = self.checkpoint_bytes.saturating_sub(bytes);
    }

    /// How many more bytes snapshots may write.
    pub fn left(&self) -> u64 {
        self.snapshot_bytes.unwrap_or(if self.is_full { 0 } else { u64::MAX })
    }

    pub fn take(&mut self, bytes: u64) {
        self.snapshot_bytes = self.snapshot_bytes.map(|left| left.saturating_sub(bytes));
    }
}

#[test]
fn a_short_delay_is_made_up_and_a_pause_is_only_counted() {
    let (mut node, ms) = (NodeCondition::new(Now::ZERO), Duration::from_millis);
    let mut poll = |at| (node.begin_tick(ms(at), ms(10)), node.missed_ticks(), node.next_tick().as_millis());
    assert_eq!([3, 9, 75].map(&mut poll), [(true, 0, 10), (false, 0, 10), (true, 6, 80)]);
}

#[test]
fn only_a_full_disk_calls_for_a_checkpoint_and_only_for_one_that_fits() {
    let calls = |(is_full, bytes)| DiskRoom::new(is_full, 50, None).calls_for_checkpoint(bytes);
    assert_eq!([(false, 10), (true, 10), (true, 90)].map(calls), [false, true, false]);

    let mut room = DiskRoom::new(true, 50, None);
    room.take_for_checkpoint(30);
    assert_eq!([20, 30].map(|bytes| room.calls_for_checkpoint(bytes)), [true, false]);
}

#[test]
fn snapshots_use_up_only_room_that_is_known() {
    let left = [(false, None), (true, None), (true, Some(9)), (false, Some(3))].map(|(is_full, bytes)| {
        let mut room = DiskRoom::new(is_full, 0, bytes);
        room.take(4);
        room.left()
    });
    assert_eq!(left, [u64::MAX, 0, 5, 0]);
}
