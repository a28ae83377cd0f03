//! A log with at most one payment. Every payment spends the same coin.

/// A term and an index.
pub type Position = (u8, u8);

/// A term in the high four bits. The rest is a payment, numbered from 1, or [`EMPTY`], or [`FIRST`] plus the name of a
/// new leader.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry(u8);

pub const EMPTY: u8 = 3;
const FIRST: u8 = 4;

impl Entry {
    fn term(self) -> u8 {
        self.0 >> 4
    }

    fn payment(self) -> Option<u8> {
        Some(self.0 & 15).filter(|&it| it < EMPTY)
    }
}

/// It begins after the first entry of term 1, which every voter has. A whole log stands for its own hash.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log([Entry; 8]);

impl Log {
    fn entries(self) -> impl Iterator<Item = Entry> {
        self.0.into_iter().take_while(|entry| entry.term() > 0)
    }

    pub fn len(self) -> u8 {
        self.entries().count() as u8
    }

    pub fn last(self) -> Position {
        (self.entries().last().map_or(1, Entry::term), self.len())
    }

    pub fn payment(self) -> Option<u8> {
        self.entries().find_map(Entry::payment)
    }

    pub fn push(&mut self, term: u8, payment: u8) {
        self.0[usize::from(self.len())] = Entry(term << 4 | payment);
    }

    pub fn begin_term(&mut self, term: u8, leader: u8) {
        assert!(FIRST + leader < 16, "the name must fit");
        self.push(term, FIRST + leader);
    }

    pub fn prefix(mut self, len: u8) -> Self {
        self.0[usize::from(len)..].fill(Entry::default());
        self
    }

    /// Without a hash, two entries are the same if they have one term and index.
    pub fn contains(self, other: Self, is_hashed: bool) -> bool {
        let own = self.prefix(other.len());
        if is_hashed { own == other } else { own.last() == other.last() }
    }

    /// Raft's append. An entry stays if the leader's at that index has the same term.
    pub fn follow(&mut self, leader: Self) {
        let differs = |&index: &usize| self.0[index].term() != leader.0[index].term();
        if let Some(first) = (0..usize::from(leader.len())).find(differs) {
            self.0[first..].copy_from_slice(&leader.0[first..]);
        }
    }
}
