//! Building the state with which a shard of a restored cluster begins.

use tollgate_archive_rules::StreamCursor;
use tollgate_coins::TagKey;
use tollgate_multiraft::disk::{Author, History, HistoryRecord};
use tollgate_payment::{Expiry, Input, PaymentId, Supply};
use tollgate_topology::Timestamp;

use super::{Freezes, ShardState, Totals};
use crate::{FrozenOwners, Spool, Tenure};

/// All of that state but its coins and its accepted IDs.
pub struct OpeningTotals {
    /// The end of the payments that the restore has carried into the shard's stream.
    pub archived: StreamCursor,
    pub time: Timestamp,
    pub horizon: Expiry,
    pub supply: Supply,
    /// In any order. The latest of each asset counts.
    pub tenures: Vec<Tenure>,
}

pub struct OpeningState<H>(ShardState<H>);

impl<H: History> OpeningState<H> {
    /// `author` must be new to `history`.
    pub fn new(opening: OpeningTotals, tag_key: TagKey, history: H, author: Author) -> Self {
        let OpeningTotals { archived, time, horizon, supply, tenures } = opening;
        let mut totals = Totals { horizon, accepted: archived.serial, ..Totals::default() };
        totals.time.advance(time);
        let spool = Spool::after(archived);
        let mut state =
            ShardState { totals, supply, author, spool, ..ShardState::new(archived.range, tag_key, history) };
        tenures.into_iter().for_each(|tenure| _ = state.set_tenure(tenure));
        Self(state)
    }

    /// Takes what the ledger's orders leave frozen, up to the one with this number.
    pub fn set_frozen(&mut self, orders: u32, frozen: FrozenOwners) {
        self.0.freezes = (orders > 0).then(|| Box::new(Freezes::opening(orders, frozen)));
    }

    pub fn add_coins(&mut self, coins: &[Input]) {
        for coin in coins {
            assert!(self.0.range.contains(&coin.coin.payment), "a coin is outside the range");
            self.0.coins.insert(self.0.tag(coin), coin.amount);
        }
    }

    /// They may come in any order.
    pub fn add_accepted(&mut self, id: PaymentId, record: HistoryRecord) {
        let ShardState { range, totals, history, authors, author, .. } = &mut self.0;
        assert!(range.contains(&id) && record.serial <= totals.accepted, "{id} is not of this shard's past");
        authors.add(*author, &id, HistoryRecord { serial: totals.accepted, ..record });
        history.insert(*author, id, record);
    }

    pub fn finish(self) -> ShardState<H> {
        self.0
    }
}
