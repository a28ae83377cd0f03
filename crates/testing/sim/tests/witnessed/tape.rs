//! A state machine that only lists its entries. A new shard begins with all of its source's.

use bytes::Bytes;
use tollgate_multiraft::{Bounds, Proposal, StateMachine};
use tollgate_payment::Expiry;
use tollgate_topology::Now;

/// This word raises the horizon.
pub const EXPIRING: &str = "expiring";

#[derive(Default)]
pub struct Tape {
    pub words: Vec<String>,
    pub proposal: Option<String>,
    /// For a read that is open, and for one that is closed: how many words had been applied anywhere when it arrived.
    pub open_read: Option<usize>,
    closed_read: Option<usize>,
    pub answered_reads: u32,
    /// Set when the words are loaded from a checkpoint or a snapshot.
    pub was_loaded: bool,
    pub is_stalled: bool,
    /// Unless this is set, a checkpoint is one piece.
    pub words_per_piece: Option<usize>,
    capture: Option<Vec<String>>,
}

impl StateMachine for Tape {
    fn apply(&mut self, _: Now, entry: &[u8], _: bool) {
        self.words.push(String::from_utf8(entry.to_vec()).unwrap());
    }

    fn may_have_only_copy(&self) -> bool {
        !self.words.is_empty()
    }

    fn split(&mut self, _: u32) -> Self {
        Self { words: self.words.clone(), ..Self::default() }
    }

    fn lead(&mut self, _: Now, _: bool) {
        (self.proposal, self.open_read) = (None, None);
    }

    fn set_stalled(&mut self, is_stalled: bool) {
        self.is_stalled = is_stalled;
    }

    fn bounds(&self, unapplied: &[Bytes]) -> Bounds {
        Bounds { serial: (self.words.len() + unapplied.len()) as u64, ..Bounds::default() }
    }

    fn horizon(&self) -> Expiry {
        Expiry(self.words.iter().any(|it| it == EXPIRING).into())
    }

    fn has_proposal(&self) -> bool {
        self.proposal.is_some()
    }

    fn take_proposal(&mut self) -> Proposal {
        Proposal::new(self.proposal.take().unwrap().into_bytes())
    }

    fn close_reads(&mut self) -> bool {
        self.closed_read = self.open_read.take();
        self.closed_read.is_some()
    }

    fn answer_reads(&mut self, _: Now) {
        assert!(self.closed_read.take().unwrap() <= self.words.len(), "a stale read");
        self.answered_reads += 1;
    }

    fn begin_capture(&mut self) {
        self.capture = Some(self.words.clone());
    }

    fn capture_piece(&mut self, _: usize) -> Option<Vec<u8>> {
        let mut piece = self.capture.take()?;
        self.capture = self.words_per_piece.filter(|&it| it < piece.len()).map(|it| piece.split_off(it));
        Some(borsh::to_vec(&piece).unwrap())
    }

    fn abandon_capture(&mut self) {
        self.capture = None;
    }

    fn restore_piece(&mut self, piece: &[u8]) {
        if !std::mem::replace(&mut self.was_loaded, true) {
            self.words.clear();
        }
        self.words.extend(borsh::from_slice::<Vec<String>>(piece).unwrap());
    }

    fn size_bytes(&self) -> u64 {
        0
    }
}
