//! The machine of these scripts: [`Words`], beside a real shard's state for which a few of the words stand for payments.

use std::ops::{Deref, DerefMut};

use tollgate_ledger::{ShardState, TagKey, Ticket, Write};
use tollgate_multiraft::disk::{Author, Authors};
use tollgate_multiraft::{Release, StateMachine};
use tollgate_payment::{Amount, Draft, Expiry, Output, Payment, PublicKey};
use tollgate_sim::SimDisk;
use tollgate_topology::{IdRange, Now, Timestamp};

use crate::words::Words;

pub const PAYING_WORDS: [&str; 3] = ["melon", "olive", "peach"];
/// A new shard that begins with this word has been made by a replay of the archive.
pub const REPLAYED: &str = "replayed";
/// This word raises the horizon.
pub const EXPIRING: &str = "expiring";
/// More than fit in one piece of a snapshot.
const MINTS: u64 = 40;

fn output() -> Vec<Output> {
    vec![Output { owner: PublicKey([1; 32]), amount: Amount::new(10).unwrap() }]
}

fn funding() -> Payment {
    Draft::mint(0, output()).seal().unwrap()
}

/// The first spends the one coin that every word tries to spend. The others are mints of the word's own.
pub fn payments_of(word: &str) -> Vec<Payment> {
    let Some(number) = PAYING_WORDS.iter().position(|it| *it == word) else { return Vec::new() };
    let nonce = 1 + number as u64 * MINTS;
    let spend = Draft { nonce, ..Draft::transfer(vec![funding().spend(0)], output()) };
    let mints = (nonce..nonce + MINTS).map(|nonce| Draft::mint(nonce, output()));
    [spend].into_iter().chain(mints).map(|draft| draft.seal().unwrap()).collect()
}

pub struct PayingWords {
    words: Words,
    pub ledger: ShardState<SimDisk>,
    pub is_old_tail_contested: bool,
    /// A script sets this for as long as a shard would replay its own stream.
    pub doubts_old_tail: bool,
    /// The words of lone entries, which a shard would undo.
    pub lone: Vec<String>,
    is_next_lone: bool,
}

impl PayingWords {
    pub fn new(range: IdRange, disk: SimDisk) -> Self {
        Self {
            words: Words::default(),
            ledger: ShardState::new(range, TagKey([7; 16]), disk),
            is_old_tail_contested: true,
            doubts_old_tail: false,
            lone: Vec::new(),
            is_next_lone: false,
        }
    }
}

impl Deref for PayingWords {
    type Target = Words;

    fn deref(&self) -> &Words {
        &self.words
    }
}

impl DerefMut for PayingWords {
    fn deref_mut(&mut self) -> &mut Words {
        &mut self.words
    }
}

impl StateMachine for PayingWords {
    fn apply(&mut self, now: Now, entry: &[u8], ours: bool) {
        self.words.apply(now, entry, ours);
        if std::mem::take(&mut self.is_next_lone) {
            self.lone.push(str::from_utf8(entry).unwrap().into());
        }
        if entry == EXPIRING.as_bytes() {
            self.ledger.apply(&Write::AdvanceTime(Timestamp(1_000_000)));
            self.ledger.apply(&Write::RaiseHorizon(Expiry(1)));
        }
        let payments = payments_of(str::from_utf8(entry).unwrap());
        for payment in (!payments.is_empty()).then(funding).into_iter().chain(payments) {
            let ticket = Ticket { time_us: 1, validator: 1 };
            self.ledger.apply(&Write::Commit {
                payment,
                ticket,
                claimed: Vec::new(),
                after: Default::default(),
                token: Default::default(),
            });
        }
    }

    fn note_lone_entry(&mut self) {
        self.is_next_lone = true;
    }

    fn begin_era(&mut self) {
        self.is_next_lone = false;
    }

    fn doubts_old_tail(&self) -> bool {
        self.doubts_old_tail
    }

    fn is_made_again(&self) -> bool {
        self.words.words.contains(REPLAYED)
    }

    fn horizon(&self) -> Expiry {
        self.ledger.horizon()
    }

    fn authors(&self) -> Authors {
        self.ledger.authors().clone()
    }

    fn open_history(&mut self, inherited: Authors, own: Author) {
        self.ledger.open_history(inherited, own);
    }

    fn split(&mut self, at: u32) -> Self {
        Self {
            words: self.words.split(at),
            ledger: self.ledger.split(at),
            is_old_tail_contested: true,
            doubts_old_tail: false,
            lone: Vec::new(),
            is_next_lone: false,
        }
    }

    fn begin_capture(&mut self) {
        self.words.begin_capture();
        self.ledger.begin_capture();
    }

    /// Everything goes into one piece, as the words alone would.
    fn capture_piece(&mut self, max_bytes: usize) -> Option<Vec<u8>> {
        let words = self.words.capture_piece(max_bytes)?;
        let ledger = Vec::from_iter(std::iter::from_fn(|| self.ledger.capture_piece(max_bytes)));
        Some(borsh::to_vec(&(words, ledger)).unwrap())
    }

    fn abandon_capture(&mut self) {
        self.words.abandon_capture();
        self.ledger.abandon_capture();
    }

    fn restore_piece(&mut self, piece: &[u8]) {
        let (words, ledger): (Vec<u8>, Vec<Vec<u8>>) = borsh::from_slice(piece).unwrap();
        self.words.restore_piece(&words);
        ledger.iter().for_each(|piece| self.ledger.restore_piece(piece));
    }

    fn release(&mut self, now: Now, progress: Release) {
        self.is_old_tail_contested = progress.is_old_tail_contested;
        self.words.release(now, progress);
    }

    fn lead(&mut self, now: Now, leading: bool) {
        self.words.lead(now, leading);
    }

    fn has_proposal(&self) -> bool {
        self.words.has_proposal()
    }

    fn take_proposal(&mut self) -> Vec<u8> {
        self.words.take_proposal()
    }

    fn close_reads(&mut self) -> bool {
        self.words.close_reads()
    }

    fn answer_reads(&mut self, now: Now) {
        self.words.answer_reads(now);
    }

    fn size_bytes(&self) -> u64 {
        self.words.size_bytes()
    }
}
