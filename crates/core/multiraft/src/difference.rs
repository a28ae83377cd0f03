//! Fetching a piece of a snapshot as its difference from the receiver's old state.
//!
//! The sender gives an outline of the piece, the receiver says what it lacks of that, and the sender supplies it. The receiver
//! then makes the very bytes of the piece, and checks them against the sender's hash. If they differ, it fetches the piece whole.
//! So the old state bears only on speed. The sender remembers nothing between the two steps.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollgate_probe::reached;
use tollgate_topology::LogHash;

use crate::disk::{Cursor, Piece};
use crate::piece_chain::contents_of;

/// The first format in which a replica asks for differences.
pub(crate) const DIFFERENCE_FORMAT: u16 = 26;
/// A smaller piece is not worth a second round trip.
const LEAST_PIECE_BYTES: usize = 16 << 10;
/// One large piece in this many is fetched in the way that was the slower.
const RETRY_EVERY: u32 = 16;

/// How a [`StateMachine`](crate::StateMachine) compares a piece of another's capture with its own state.
pub trait Differences {
    /// `None` if the piece is of a kind that is always sent whole.
    fn outline(&self, piece: &[u8]) -> Option<Vec<u8>>;

    /// Names what this state lacks of the outlined piece.
    fn lacked(&self, outline: &[u8]) -> Option<Vec<u8>>;

    fn supply(&self, piece: &[u8], lacked: &[u8]) -> Option<Vec<u8>>;

    /// What is most likely the outlined piece.
    fn complete(&self, outline: &[u8], supplied: &[u8]) -> Option<Vec<u8>>;
}

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum DifferenceRequest {
    Outline,
    Lacked(Vec<u8>),
}

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum DifferenceReply {
    Outline(Vec<u8>),
    /// `link` is what follows the contents of the stored piece, and `hash` covers both.
    Supplied {
        supplied: Vec<u8>,
        link: Vec<u8>,
        hash: LogHash,
        next: Option<Cursor>,
    },
}

fn hash_of(piece: &[u8]) -> LogHash {
    LogHash::default().followed_by(&[piece])
}

impl DifferenceRequest {
    /// `None` if the piece is to be sent whole.
    pub fn answer(
        &self,
        machine: &dyn Differences,
        read: &(Piece, Option<Cursor>),
    ) -> Option<DifferenceReply> {
        let (Piece::State(piece), next) = read else { return None };
        let contents = Some(contents_of(piece)).filter(|it| it.len() >= LEAST_PIECE_BYTES)?;
        Some(match self {
            Self::Outline => DifferenceReply::Outline(machine.outline(contents)?),
            Self::Lacked(lacked) => DifferenceReply::Supplied {
                supplied: machine.supply(contents, lacked)?,
                link: piece[contents.len()..].to_vec(),
                hash: hash_of(piece),
                next: *next,
            },
        })
    }
}

/// What the receiver needs next of one piece. The sender may always give the whole piece instead.
pub(crate) enum Needed {
    Whole,
    Outline,
    Lacked { outline: Vec<u8>, lacked: Vec<u8> },
}

pub(crate) enum Progress {
    /// The reply was a late copy.
    None,
    /// Something else is needed now.
    Step,
    Done(Bytes, Option<Cursor>),
}

impl Needed {
    pub fn request(&self) -> Option<DifferenceRequest> {
        match self {
            Self::Whole => None,
            Self::Outline => Some(DifferenceRequest::Outline),
            Self::Lacked { lacked, .. } => Some(DifferenceRequest::Lacked(lacked.clone())),
        }
    }

    pub fn take(&mut self, old: &dyn Differences, reply: DifferenceReply) -> Progress {
        *self = match (&*self, reply) {
            (Self::Outline, DifferenceReply::Outline(outline)) => {
                old.lacked(&outline).map_or(Self::Whole, |lacked| Self::Lacked { outline, lacked })
            }
            (Self::Lacked { outline, .. }, DifferenceReply::Supplied { supplied, link, hash, next }) => {
                let piece = old.complete(outline, &supplied).map(|contents| [contents, link].concat());
                if let Some(piece) = piece.filter(|it| hash_of(it) == hash) {
                    reached("snapshot: made a piece from its difference");
                    return Progress::Done(piece.into(), next);
                }
                Self::Whole
            }
            _ => return Progress::None,
        };
        Progress::Step
    }
}

/// Chooses between whole pieces and differences. A difference saves bytes, but takes two round trips, two reads and a search
/// for every coin. So it wins only where the link is narrow and little has changed.
#[derive(Default)]
pub(crate) struct QuickerWay {
    /// A moving average of the seconds for each byte of a large piece, or zero before the first.
    whole: f64,
    difference: f64,
    pieces: u32,
}

impl QuickerWay {
    pub fn choose(&self) -> Needed {
        let is_whole_quicker = self.whole > 0.0 && self.whole < self.difference;
        let is_retry = (self.pieces + 1).is_multiple_of(RETRY_EVERY);
        if is_whole_quicker == is_retry { Needed::Outline } else { Needed::Whole }
    }

    /// Notes a piece that has arrived, given what was last needed of it.
    pub fn note(&mut self, needed: &Needed, bytes: usize, took: Duration) {
        let way = match needed {
            Needed::Whole if bytes >= LEAST_PIECE_BYTES => &mut self.whole,
            Needed::Lacked { .. } => &mut self.difference,
            _ => return,
        };
        let last = took.as_secs_f64() / bytes as f64;
        *way = if *way > 0.0 { (3.0 * *way + last) / 4.0 } else { last };
        self.pieces += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::piece_chain::PieceChain;

    /// Takes its own bytes for any piece.
    struct Guess(Vec<u8>);

    impl Differences for Guess {
        fn outline(&self, _: &[u8]) -> Option<Vec<u8>> {
            Some(Vec::new())
        }
        fn lacked(&self, _: &[u8]) -> Option<Vec<u8>> {
            Some(Vec::new())
        }
        fn supply(&self, _: &[u8], _: &[u8]) -> Option<Vec<u8>> {
            Some(Vec::new())
        }
        fn complete(&self, _: &[u8], _: &[u8]) -> Option<Vec<u8>> {
            Some(self.0.clone())
        }
    }

    #[test]
    fn a_piece_that_comes_out_wrong_is_fetched_whole() {
        let piece = PieceChain::default().append(vec![1; LEAST_PIECE_BYTES]);
        let made = [1, 2].map(|byte| {
            let (old, mut needed) = (Guess(vec![byte; LEAST_PIECE_BYTES]), Needed::Outline);
            loop {
                let reply = needed.request()?.answer(&old, &(Piece::State(piece.clone()), None)).unwrap();
                if let Progress::Done(made, _) = needed.take(&old, reply) {
                    return Some(made);
                }
            }
        });
        assert_eq!(made, [Some(piece), None]);
    }

    #[test]
    fn nearly_all_pieces_go_the_quicker_way() {
        let whole_pieces = [10, 1_000].map(|whole_ms| {
            let mut way = QuickerWay::default();
            let is_whole = |_: &u32| {
                let is_whole = matches!(way.choose(), Needed::Whole);
                let lacked = Needed::Lacked { outline: Vec::new(), lacked: Vec::new() };
                let (last, ms) = if is_whole { (Needed::Whole, whole_ms) } else { (lacked, 100) };
                way.note(&last, LEAST_PIECE_BYTES, Duration::from_millis(ms));
                is_whole
            };
            (0..320).filter(is_whole).count()
        });
        assert_eq!(whole_pieces, [286, 20]);
    }
}
