//! A log of up to eight entries.

/// An entry is a byte, with its term above a tag. Logs are compared whole, which stands for the hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log(u64);

/// Lower tags are payments, and leaders' first entries. `ROSTER + n` is the `Witnesses` entry that was proposed `n`th.
pub const ROSTER: u8 = 8;
/// The two changes of members that make a move.
pub const ENTER_JOINT: u8 = 14;
pub const LEAVE_JOINT: u8 = 15;

impl Log {
    pub const CAPACITY: u8 = 8;

    pub fn len(self) -> u8 {
        (71 - self.0.leading_zeros() as u8) / 8
    }

    pub fn prefix(self, len: u8) -> Self {
        Self(self.0 & ((1u128 << (8 * len)) - 1) as u64)
    }

    pub fn extends(self, other: Self) -> bool {
        self.prefix(other.len()) == other
    }

    pub fn contradicts(self, other: Self) -> bool {
        !self.extends(other) && !other.extends(self)
    }

    pub fn shared_len(self, other: Self) -> u8 {
        ((self.0 ^ other.0).trailing_zeros() as u8 / 8).min(self.len())
    }

    fn entry(self, index: u8) -> u8 {
        if index == 0 { 0 } else { (self.0 >> (8 * (index - 1))) as u8 }
    }

    pub fn with(self, term: u8, tag: u8) -> Self {
        assert!(term < 16 && self.len() < Self::CAPACITY);
        Self(self.0 | u64::from(term << 4 | tag) << (8 * self.len()))
    }

    /// Its own first `len` entries, and then the other's.
    pub fn spliced(self, len: u8, other: Self) -> Self {
        Self(self.prefix(len).0 | (other.0 ^ other.prefix(len).0))
    }

    /// The term and index of the last entry.
    pub fn position(self) -> (u8, u8) {
        (self.entry(self.len()) >> 4, self.len())
    }

    pub fn up_to_first_of(self, term: u8) -> Self {
        self.prefix((1..=self.len()).find(|&it| self.entry(it) >> 4 == term).expect("a leader's own entry"))
    }

    /// What Raft sees without hashes.
    pub fn terms(self) -> Self {
        Self(self.0 & 0xf0f0_f0f0_f0f0_f0f0)
    }

    pub fn index_of(self, tag: u8) -> Option<u8> {
        (1..=self.len()).find(|&it| self.entry(it) & 15 == tag)
    }

    fn roster_entries(self) -> impl Iterator<Item = u8> {
        (1..=self.len()).filter(move |&it| (ROSTER..ENTER_JOINT).contains(&(self.entry(it) & 15)))
    }

    /// The roster that is in force after the last entry.
    pub fn roster(self) -> u8 {
        self.roster_entries().count() as u8
    }

    pub fn end_of(self, roster: u8) -> Option<u8> {
        self.roster_entries().nth(roster.into())
    }

    /// A bit for the entry that begins this roster, since rival logs may begin it differently.
    pub fn name_of(self, roster: u8) -> u8 {
        if roster == 0 { 1 } else { self.end_of(roster - 1).map_or(0, |it| 1 << (self.entry(it) & 7)) }
    }
}

impl std::fmt::Debug for Log {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let name = |it: u8| format!("{}{}", it >> 4, char::from(b"abcdwxyz-EFGHIJL"[usize::from(it & 15)]));
        write!(f, "[{}]", (1..=self.len()).map(|it| name(self.entry(it))).collect::<Vec<_>>().join(" "))
    }
}
