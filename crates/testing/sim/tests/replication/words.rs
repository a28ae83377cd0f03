//! The state machine of the scripts: a set of words, sharded by their first letters.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_multiraft::{Release, StateMachine};
use tollgate_topology::{IdRange, Now};

#[derive(Default)]
pub struct Words {
    pub words: BTreeSet<String>,
    /// The word that this leader is to propose next.
    pub proposal: Option<String>,
    /// Set when the words are loaded from a checkpoint or a snapshot.
    pub was_loaded: bool,
    pub wants_read: bool,
    /// Set while a batch of reads waits for its answer.
    pub is_reading: bool,
    pub answered_reads: u32,
    /// The words that are not known to be released, each with an index that covers it once that is known.
    unreleased: BTreeMap<String, Option<u64>>,
    capture: Option<Vec<u8>>,
}

impl Words {
    #[allow(dead_code, reason = "only some of the tests that share this file use it")]
    pub fn released(&self) -> BTreeSet<String> {
        self.words.iter().filter(|&word| !self.unreleased.contains_key(word)).cloned().collect()
    }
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
        let word = String::from_utf8(entry.to_vec()).unwrap();
        self.unreleased.insert(word.clone(), None);
        self.words.insert(word);
    }

    fn release(&mut self, _: Now, progress: Release) {
        self.unreleased.retain(|_, index| *index.get_or_insert(progress.applied) > progress.released);
    }

    fn split(&mut self, at: u32) -> Self {
        let words = self.words.extract_if(.., |word| prefix_of(word) >= at).collect();
        Self { words, unreleased: self.unreleased.clone(), ..Self::default() }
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
        self.is_reading = std::mem::take(&mut self.wants_read);
        self.is_reading
    }

    fn answer_reads(&mut self, _: Now) {
        (self.is_reading, self.answered_reads) = (false, self.answered_reads + 1);
    }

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
        self.unreleased = self.words.iter().map(|word| (word.clone(), None)).collect();
    }

    fn size_bytes(&self) -> u64 {
        self.words.iter().map(|word| word.len() as u64).sum()
    }
}
