//! The checksum that guards a payment in the nodes' memory, from before its signatures are checked until it is in a log entry.
//!
//! The ID cannot do that, since it leaves the signatures out. The checksum is taken before anything else reads the bytes, so a
//! later change is noticed whether or not the signatures' check saw it. It is no defence against a forger.

use crate::PaymentId;

/// Covers a submission and its ID. The sum of several covers them all, in any order.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Checksum(pub u32);

impl Checksum {
    #[inline]
    pub(crate) fn of_submission(bytes: &[u8]) -> Self {
        Self(crc32fast::hash(bytes))
    }

    /// The CRC's vector code needs more bytes than an ID has. Each step here is one-to-one, so it keeps any change of one word.
    #[inline]
    pub(crate) fn with_id(self, id: &PaymentId) -> Self {
        let words = id.0.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word));
        Self(words.fold(self.0, |sum, word| (sum ^ word).wrapping_mul(0x9e37_79b1).rotate_left(15)))
    }
}

impl std::ops::AddAssign for Checksum {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}
