//! Binds each piece of a checkpoint's state to all before it.
//!
//! Two checkpoints at one index may cut the same state into different pieces, and some of each would lose coins or revive them. A
//! sender that is reverted with its memory can have both in turn, with no restart to tell its readers.

use bytes::Bytes;

const LINK_BYTES: usize = size_of::<u32>();

/// The checksum of the pieces so far. Each stored piece ends with it.
#[derive(Default)]
pub(crate) struct PieceChain(crc32fast::Hasher);

impl PieceChain {
    fn link(&mut self, contents: &[u8]) -> [u8; LINK_BYTES] {
        self.0.update(contents);
        self.0.clone().finalize().to_le_bytes()
    }

    /// The next piece, as it is stored and sent.
    pub fn append(&mut self, mut contents: Vec<u8>) -> Bytes {
        let link = self.link(&contents);
        contents.extend(link);
        contents.into()
    }

    /// Whether the piece continues those so far. If not, the chain is of no further use.
    pub fn accepts(&mut self, piece: &[u8]) -> bool {
        piece.ends_with(&self.link(contents_of(piece)))
    }
}

/// What the machine captured for a stored piece.
pub(crate) fn contents_of(piece: &[u8]) -> &[u8] {
    &piece[..piece.len().saturating_sub(LINK_BYTES)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_of_two_checkpoints_do_not_join_even_after_equal_ones() {
        let [first, second] = [["a", "x", "b"], ["b", "x", "a"]].map(|cut| {
            let mut chain = PieceChain::default();
            cut.map(|contents| chain.append(contents.into()))
        });
        let joins_after = |taken| {
            let mut chain = PieceChain::default();
            first[..taken].iter().chain(&second[taken..]).all(|piece| chain.accepts(piece))
        };
        assert_eq!([0, 1, 2, 3].map(joins_after), [true, false, false, true]);
        assert_eq!(contents_of(&first[2]), b"b");
    }
}
