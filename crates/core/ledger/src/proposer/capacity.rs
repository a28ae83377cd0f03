//! Keeping a shard from growing while one of its nodes is near its memory limit.
//!
//! Counting a payment's inputs against its outputs is not enough, since inputs on other shards free nothing here.
//! Nor can every payment that adds a coin here be refused: a sweep that frees thousands elsewhere adds one. So a
//! full shard has a ceiling, a little above the fewest coins that it has held since it became full.

use tollgate_multiraft::disk::History;
use tollgate_payment::{MAX_OUTPUTS, Payment};
use tollgate_topology::IdRange;

use crate::ShardState;

/// How far the ceiling lies above the fewest coins held. This many coins take about 120 kB.
const HEADROOM_COINS: u64 = 2 * MAX_OUTPUTS as u64;

/// The most coins that the shard may hold. It is set only while the shard is full. Followers keep it too, or each
/// new leader would allow more.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Ceiling(Option<u64>);

impl Ceiling {
    pub fn update(&mut self, is_full: bool, coin_count: u64) {
        self.0 = is_full.then(|| self.0.unwrap_or(u64::MAX).min(coin_count + HEADROOM_COINS));
    }
}

/// How many coins the payment adds to its home, which has this range.
pub(super) fn growth(range: IdRange, payment: &Payment<&[u8]>) -> u64 {
    let freed_here = payment.inputs().filter(|input| range.contains(&input.coin.payment)).count();
    u64::from(payment.output_count()).saturating_sub(freed_here as u64)
}

pub(crate) struct Capacity {
    pub ceiling: Ceiling,
    /// Outputs of the Commits that are on their way through the log. Their inputs count as freed only once
    /// they are applied, since a Commit may still fail.
    pub queued_outputs: u64,
    /// True if some voter's disk is below its reserve. No payment at all is then admitted, since each adds history.
    pub is_disk_full: bool,
    /// True if no majority can write the pages of its spools quickly enough.
    pub are_disks_slow: bool,
}

impl Capacity {
    pub fn new(ceiling: Ceiling, is_disk_full: bool) -> Self {
        Self { ceiling, queued_outputs: 0, is_disk_full, are_disks_slow: false }
    }

    #[inline]
    pub fn admits<H: History>(&self, state: &ShardState<H>, payment: &Payment<&[u8]>) -> bool {
        let Ceiling(Some(ceiling)) = self.ceiling else { return true };
        let growth = growth(state.range(), payment);
        let fits = state.coin_count() + self.queued_outputs + growth <= ceiling;
        growth == 0 || (fits && payment.output_count() <= payment.input_count())
    }

    pub fn note_queued(&mut self, outputs: u16) {
        self.queued_outputs += u64::from(outputs);
    }

    pub fn note_applied(&mut self, outputs: u16) {
        self.queued_outputs -= u64::from(outputs);
    }
}
