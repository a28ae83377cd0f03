//! Which rows of a node's [history](crate::disk::History) belong to a state.
//!
//! A node stores rows apart from its states, and they outlive them: in a crash, when a fetch is abandoned, when a snapshot
//! replaces a state, and when a replica is deleted or dropped. A state that then applies those entries again must not find their
//! rows, or it would take a mint for a repeat and create no coins. A row therefore proves nothing by being there.
//!
//! **A state counts only the rows that it has written itself, and those that came with the checkpoint or the split that it began
//! from.** To tell them from the rest, each row is stored under an [`Author`], and each state keeps a list of its [`Authors`].
//! So a state's rows are of the same entries as its coins. The other rows are freed with their
//! range, or by the horizon.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::{Expiry, PaymentId};
use tollgate_probe::{Bug, planted};

/// What a shard remembers of an accepted payment, until its horizon has passed the expiry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryRecord {
    /// The payment's number among those that its shard accepted, counting on from the shards that it was split from. It
    /// is below 2^48.
    pub serial: u64,
    pub outputs: u16,
}

/// Names one writer of rows: a state from when it is restored or founded, or one fetch of a snapshot. It is never used again, and
/// means nothing on another node. The two sides of a split share theirs, since their ranges are apart.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Author(pub u64);

/// The rows that are part of one state. It lists one author for each start or snapshot whose rows are not all below the horizon.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Authors(Vec<Contribution>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Contribution {
    author: Author,
    /// The author may have gone on writing after this list was saved.
    last_serial: u64,
    latest_expiry: Expiry,
}

impl Authors {
    /// Whether a row that is stored under `author` is part of the state.
    pub fn count(&self, author: Author, record: HistoryRecord) -> bool {
        let mut own = self.0.iter().rev().filter(|it| it.author == author || planted(Bug::CountAnyAuthor));
        own.any(|it| record.serial <= it.last_serial) || planted(Bug::HistoryAhead)
    }

    /// Takes note of the state's next row.
    pub fn add(&mut self, author: Author, payment: &PaymentId, record: HistoryRecord) {
        let earlier = self.0.pop_if(|last| last.author == author);
        let latest_expiry = earlier.map_or(payment.expiry(), |it| it.latest_expiry.max(payment.expiry()));
        self.0.push(Contribution { author, last_serial: record.serial, latest_expiry });
    }

    /// No row of the state expires later than this, unless it is below the horizon.
    pub fn latest_expiry(&self) -> Expiry {
        self.0.iter().map(|it| it.latest_expiry).max().unwrap_or_default()
    }

    /// Leaves out the authors whose rows all expire below `horizon`.
    pub fn forget_below(&mut self, horizon: Expiry) {
        self.0.retain(|it| it.latest_expiry >= horizon);
    }

    /// The same rows, once they have all been copied under one author.
    pub(crate) fn copied_by(&self, author: Author) -> Self {
        let last_serial = self.0.iter().map(|it| it.last_serial).max();
        let latest_expiry = self.0.iter().map(|it| it.latest_expiry).max();
        let copy = |(last_serial, latest_expiry)| Contribution { author, last_serial, latest_expiry };
        Self(last_serial.zip(latest_expiry).map(copy).into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(serial: u64) -> HistoryRecord {
        HistoryRecord { serial, outputs: 1 }
    }

    /// Each row is an author and an expiry. Serials count from one.
    fn authors_of(rows: &[(u64, u32)]) -> Authors {
        let mut authors = Authors::default();
        for (serial, &(author, expiry)) in (1..).zip(rows) {
            authors.add(Author(author), &PaymentId([0; 32]).with_expiry(Expiry(expiry)), record(serial));
        }
        authors
    }

    #[test]
    fn what_an_author_wrote_beyond_the_state_never_counts() {
        let authors = authors_of(&[(7, 0), (7, 0), (8, 0), (8, 0)]);
        assert!(authors.count(Author(7), record(2)) && authors.count(Author(8), record(3)));
        assert!(!authors.count(Author(7), record(3)));
        assert!(!authors.count(Author(9), record(1)));
    }

    #[test]
    fn an_author_stays_until_the_horizon_has_passed_all_its_rows_and_their_copies() {
        let mut authors = authors_of(&[(7, 50), (7, 10), (8, 49)]);
        let mut copy = authors.copied_by(Author(9));
        [&mut authors, &mut copy].into_iter().for_each(|it| it.forget_below(Expiry(50)));
        assert_eq!(authors, authors_of(&[(7, 50), (7, 10)]));
        assert!(copy.count(Author(9), record(3)) && !copy.count(Author(7), record(1)));
        copy.forget_below(Expiry(51));
        assert_eq!(copy, Authors::default());
    }
}
