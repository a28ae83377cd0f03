//! What the log does to a shard that [replays the archive](crate::replay) after a loss has been accepted.
//!
//! The archive may hold a payment and lack its parent, since shards are archived up to different moments. That payment
//! is replayed like any other, and the coin that it spent is recorded as **unbacked**. If the parent is ever sent
//! again, it is accepted without that output.
//!
//! Every step may be repeated, by the same leader or by its successor.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive_rules::Split;
use tollgate_multiraft::disk::History;
use tollgate_payment::{Input, Payment};
use tollgate_probe::reached;
use tollgate_topology::Timestamp;

use super::ShardState;
use crate::StreamRead;

/// A replay that is under way. The new shard of a split inherits it.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReplayProgress {
    /// The last watermark before the replay that is known to be released. A payment whose claim this shard has forgotten has a later timestamp.
    /// It is zero if an earlier restore has come between, since that history may have granted claims at any lower watermark.
    pub since: Timestamp,
    /// The stream's next record, if that is a split. Only the Raft group can carry it out.
    pub split: Option<Split>,
    /// Set once its own stream is replayed. The shard then keeps time and uploads again.
    pub has_resumed: bool,
    /// An era began before the last one's replay had resumed, so the marks no longer show what was lost then.
    pub is_begun_again: bool,
    /// An earlier accepted loss may have given up what the spool has beyond the stream, and let rivals spend those coins.
    pub is_spool_given_up: bool,
}

/// Where a shard's stream went on after its last replay.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Resumption {
    position: u64,
    watermark: Timestamp,
}

impl Resumption {
    /// Whether a reader that has got to this position, at this watermark, must have read records that were then lost.
    pub fn disowns(self, position: u64, watermark: u64) -> bool {
        position > self.position && watermark < self.watermark.0
    }
}

/// Made by a leader from the archive. It has no effect unless a replay is under way.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReplayStep {
    /// The next payment of the shard's own stream.
    Accept { payment: Payment, serial: u64, timestamp: Timestamp },
    /// The last payment of the spool is not part of the history that goes on.
    Undo { payment: Payment, serial: u64, timestamp: Timestamp },
    /// The next record of the shard's own stream is this split.
    ExpectSplit(Split),
    /// The archive has promised this watermark for the records so far.
    RaiseWatermark(Timestamp),
    /// The shard's own stream is replayed, and goes on from this ledger time.
    Resume(Timestamp),
    /// An archived payment of another shard has spent this coin. It follows the whole of the shard's own stream.
    Spend(Input),
    /// The spends before these places are replayed, as are those of every stream that is not listed and cannot be reached
    /// from one that is.
    ReadOnFrom(Vec<StreamRead>),
    /// The shard serves again.
    End,
}

impl<H> ShardState<H> {
    pub fn begin_replay(&mut self) {
        let (since, is_begun_again) = (self.released_watermark(), self.is_replaying_own_stream());
        let first = ReplayProgress {
            since,
            split: None,
            has_resumed: false,
            is_begun_again,
            is_spool_given_up: false,
        };
        let progress = self.totals.replay.get_or_insert(first);
        (progress.has_resumed, progress.is_begun_again) = (false, is_begun_again);
        self.unread = None;
    }

    pub(crate) fn give_up_spool(&mut self) {
        let progress = self.totals.replay.as_mut().expect("an era has just begun");
        (progress.is_spool_given_up, progress.since) = (true, Timestamp::ZERO);
    }

    /// Whether the stream in the archive may be ahead of this state. The ledger time stands still, and nothing is uploaded.
    pub(crate) fn is_replaying_own_stream(&self) -> bool {
        self.totals.replay.is_some_and(|it| !it.has_resumed)
    }

    pub fn is_replaying(&self) -> bool {
        self.totals.replay.is_some()
    }

    pub(crate) fn is_made_by_replay(&self) -> bool {
        self.totals.is_made_by_replay
    }

    pub fn resumption(&self) -> Option<Resumption> {
        self.totals.resumption
    }

    pub(crate) fn unread_streams(&self) -> Option<&Vec<StreamRead>> {
        self.unread.as_ref()
    }

    pub(crate) fn replay_progress(&self) -> Option<ReplayProgress> {
        self.totals.replay
    }

    /// The record of a split at `at`. A replayed one must be just as the archive has it.
    pub(super) fn take_split_record(&mut self, at: u32) -> Split {
        let expected = self.totals.replay.as_mut().and_then(|replay| replay.split.take());
        expected.filter(|split| split.at == at).unwrap_or(Split { at, watermark: self.watermark().0 })
    }
}

impl<H: History> ShardState<H> {
    pub(super) fn replay(&mut self, step: &ReplayStep) {
        let Some(progress) = &mut self.totals.replay else { return };
        match *step {
            ReplayStep::Accept { ref payment, serial, timestamp } => {
                if serial == self.totals.accepted + 1 && self.range.contains(&payment.id()) {
                    reached("replay: a payment");
                    if timestamp <= progress.since {
                        progress.since = Timestamp::ZERO;
                    }
                    self.inputs_here(payment).for_each(|(_, input)| self.spend(&input));
                    self.create_outputs(payment, &self.output_tags(payment));
                    self.totals.time.raise_watermark(timestamp);
                    self.record_accepted(payment, timestamp);
                }
            }
            ReplayStep::Undo { ref payment, serial, timestamp } => self.undo(payment, serial, timestamp),
            ReplayStep::ExpectSplit(split) => {
                if self.range.split(split.at).is_some() {
                    progress.split = Some(split);
                    if split.watermark < progress.since.0 {
                        progress.since = Timestamp::ZERO;
                    }
                    self.totals.time.raise_watermark(Timestamp(split.watermark));
                }
            }
            ReplayStep::RaiseWatermark(watermark) => self.totals.time.raise_watermark(watermark),
            ReplayStep::Spend(input) => self.spend(&input),
            ReplayStep::ReadOnFrom(ref streams) => self.unread = Some(streams.clone()),
            ReplayStep::Resume(time) => {
                (progress.has_resumed, progress.is_spool_given_up) = (true, false);
                self.totals.time.advance(time);
                let (position, watermark) = (self.spool.end().position, self.watermark());
                self.totals.resumption = Some(Resumption { position, watermark });
            }
            ReplayStep::End => {
                reached("replay: ended");
                (self.totals.replay, self.unread) = (None, None);
            }
        }
    }

    /// A claim on the coin goes with it, whoever holds it: any other payment's must have been released since.
    fn spend(&mut self, input: &Input) {
        let parent = input.coin.payment;
        if !self.range.contains(&parent) {
            return;
        }
        self.remove_claim(&input.coin);
        let was_here = self.coins.remove(self.tag(input), input.amount);
        if !was_here && !self.is_too_old(&parent) && self.record(&parent).is_none() {
            reached("replay: a parent was lost");
            self.unbacked.insert(input.coin, input.amount);
        }
    }
}
