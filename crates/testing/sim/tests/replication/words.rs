//! The state machine of the scripts: a set of words, sharded by their first letters.

use std::collections::BTreeSet;

use tollgate_multiraft::StateMachine;
use tollgate_topology::{IdRange, Now};

#[derive(Default)]
pub struct Words {
    pub words: BTreeSet<String>,
    /// The word that this leader is to propose next.
    pub proposal: Option<String>,
    /// Set when the words are loaded from a checkpoint or a snapshot.
    pub was_loaded: bool,
    capture: Option<Vec<u8>>,
}

/// Where the words that begin with this letter lie among the IDs.
pub fn prefix(letter: char) -> u32 {
    u32::from(letter) << 24
}

pub fn prefix_of(word: &str) -> u32 {
    prefix(word.chars().next().expect("a word is not empty"))
}

/// Names a range by its first and last letters, such as `a-m`.
pub fn letters(range: IdRange) -> String {
    let letter = |prefix: u32| char::from((prefix >> 24) as u8).clamp('a', 'z');
    format!("{}-{}", letter(range.first), letter(range.last))
}

impl StateMachine for Words {
    fn apply(&mut self, _: Now, entry: &[u8], _: bool) {
        self.words.insert(String::from_utf8(entry.to_vec()).unwrap());
    }

    fn split(&mut self, at: u32) -> Self {
        Self { words: self.words.extract_if(.., |word| prefix_of(word) >= at).collect(), ..Self::default() }
    }

    fn lead(&mut self, _: Now, _: bool) {
        self.proposal = None;
    }

    fn has_proposal(&self) -> bool {
        self.proposal.is_some()
    }

    fn take_proposal(&mut self) -> Vec<u8> {
        self.proposal.take().unwrap().into_bytes()
    }

    fn close_reads(&mut self) -> bool {
        false
    }

    fn answer_reads(&mut self, _: Now) {}

    fn begin_capture(&mut self) {
        self.capture = Some(borsh::to_vec(&self.words).unwrap());
    }

    fn capture_piece(&mut self, _: usize) -> Option<Vec<u8>> {
        self.capture.take()
    }

    fn abandon_capture(&mut self) {
        self.capture = None;
    }

    fn restore_piece(&mut self, piece: &[u8]) {
        (self.words, self.was_loaded) = (borsh::from_slice(piece).unwrap(), true);
    }

    fn size_bytes(&self) -> u64 {
        self.words.iter().map(|word| word.len() as u64).sum()
    }
}
