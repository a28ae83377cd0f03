//! A real [`Book`] as a plain value, which a model checker can copy, compare and hash.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use tollgate_ledger::Book;
use tollgate_multiraft::disk::{History, Record};
use tollgate_payment::PaymentId;
use tollgate_topology::IdRange;

#[derive(Clone, Default)]
pub struct Rows(Rc<RefCell<BTreeMap<PaymentId, (u64, u16)>>>);

impl History for Rows {
    fn get(&self, payment: &PaymentId) -> Option<Record> {
        self.0.borrow().get(payment).map(|&(serial, outputs)| Record { serial, outputs })
    }

    fn insert(&self, payment: PaymentId, record: Record) {
        self.0.borrow_mut().insert(payment, (record.serial, record.outputs));
    }
}

/// It is kept as its own checkpoint, a coin to a piece, so that the order of the coins makes no difference.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Shard {
    pub range: IdRange,
    pieces: Vec<Vec<u8>>,
    history: BTreeMap<PaymentId, (u64, u16)>,
}

impl Shard {
    pub fn empty(range: IdRange) -> Self {
        Self { range, pieces: Vec::new(), history: BTreeMap::new() }
    }

    pub fn book(&self) -> Book<Rows> {
        self.open().0
    }

    pub fn change<T>(&mut self, change: impl FnOnce(&mut Book<Rows>) -> T) -> T {
        let (mut book, rows) = self.open();
        let result = change(&mut book);
        *self = Self::close(book, &rows);
        result
    }

    pub fn split(&mut self, at: u32) -> Self {
        let child = self.change(|book| book.split(at));
        Self::close(child, &Rows(Rc::new(self.history.clone().into())))
    }

    fn open(&self) -> (Book<Rows>, Rows) {
        let rows = Rows(Rc::new(self.history.clone().into()));
        let mut book = Book::new(self.range, rows.clone());
        self.pieces.iter().for_each(|piece| book.restore_piece(piece));
        (book, rows)
    }

    fn close(mut book: Book<Rows>, rows: &Rows) -> Self {
        book.begin_capture();
        let mut pieces: Vec<_> = std::iter::from_fn(|| book.capture_piece(1)).collect();
        pieces.sort();
        Self { range: book.range(), pieces, history: rows.0.take() }
    }
}
