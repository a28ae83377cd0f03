//! A real [`ShardState`] as a plain value, which a model checker can copy, compare and hash.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use tollgate_archive_rules::StreamCursor;
use tollgate_ledger::{ShardState, TagKey, Write};
use tollgate_multiraft::disk::{Author, Authors, History, HistoryRecord};
use tollgate_payment::{Expiry, LedgerId, PaymentId};
use tollgate_topology::IdRange;

pub const TAG_KEY: TagKey = TagKey([7; 16]);

#[derive(Clone, Default)]
pub struct ModelHistory(Rc<RefCell<BTreeMap<PaymentId, (u64, u16)>>>);

impl History for ModelHistory {
    fn get(&self, payment: &PaymentId, _: &Authors) -> Option<HistoryRecord> {
        self.0.borrow().get(payment).map(|&(serial, outputs)| HistoryRecord { serial, outputs })
    }

    fn insert(&self, _: Author, payment: PaymentId, record: HistoryRecord) {
        self.0.borrow_mut().insert(payment, (record.serial, record.outputs));
    }
}

/// A shard, stored as its own checkpoint with one coin in each piece, so that the order of the coins makes no
/// difference.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct ModelShard {
    pub range: IdRange,
    pieces: Vec<Vec<u8>>,
    history: BTreeMap<PaymentId, (u64, u16)>,
}

impl ModelShard {
    pub fn empty(range: IdRange) -> Self {
        Self { range, pieces: Vec::new(), history: BTreeMap::new() }
    }

    pub fn state(&self) -> ShardState<ModelHistory> {
        self.open().0
    }

    pub fn change<T>(&mut self, change: impl FnOnce(&mut ShardState<ModelHistory>) -> T) -> T {
        let (mut shard_state, rows) = self.open();
        let result = change(&mut shard_state);
        *self = Self::close(shard_state, &rows);
        result
    }

    /// What the shard would report to the directory, once its spool is uploaded.
    pub fn finished_below(&self) -> Expiry {
        let mut state = self.state();
        let (front, end) = (state.spool().front().cursor(LedgerId([0; 16]), 0), state.spool().end());
        state.apply(&Write::TrimSpool(StreamCursor { position: end.position, serial: end.serial, ..front }));
        state.finished_below()
    }

    /// Raises the horizon, and at once frees the history below it.
    pub fn raise_horizon(&mut self, to: Expiry) {
        self.change(|state| state.apply(&Write::RaiseHorizon(to)));
        self.history.retain(|payment, _| payment.expiry() >= to);
    }

    pub fn split(&mut self, at: u32) -> Self {
        let new_shard = self.change(|shard_state| shard_state.split(at));
        Self::close(new_shard, &ModelHistory(Rc::new(self.history.clone().into())))
    }

    fn open(&self) -> (ShardState<ModelHistory>, ModelHistory) {
        let rows = ModelHistory(Rc::new(self.history.clone().into()));
        let mut shard_state = ShardState::new(self.range, TAG_KEY, rows.clone());
        self.pieces.iter().for_each(|piece| shard_state.restore_piece(piece));
        (shard_state, rows)
    }

    fn close(mut shard_state: ShardState<ModelHistory>, rows: &ModelHistory) -> Self {
        shard_state.begin_capture();
        let mut pieces: Vec<_> = std::iter::from_fn(|| shard_state.capture_piece(1)).collect();
        pieces.sort();
        Self { range: shard_state.range(), pieces, history: rows.0.take() }
    }
}
