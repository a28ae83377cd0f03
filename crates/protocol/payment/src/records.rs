//! A payment's inputs and outputs, read where they lie.
//!
//! Once any byte of a copied [`Input`](crate::Input) is looked at, the compiler moves it in odd pieces, and the processor then
//! stalls on reading it back whole. Replicas read each input many times, so they use these views.

use crate::payment::{INPUT_BYTES, OUTPUT_BYTES};
use crate::{Amount, Asset, CoinId, PaymentId};

#[derive(Clone, Copy)]
pub struct InputRecord<'a>(pub(crate) &'a [u8; INPUT_BYTES], pub(crate) Asset);

#[derive(Clone, Copy)]
pub struct OutputRecord<'a>(pub(crate) &'a [u8; OUTPUT_BYTES], pub(crate) Asset);

impl<'a> InputRecord<'a> {
    #[inline]
    pub fn parent(self) -> &'a [u8; 32] {
        field(self.0, 0)
    }

    /// The [prefix](PaymentId::prefix) of the parent's ID.
    #[inline]
    pub fn prefix(self) -> u32 {
        u32::from_be_bytes(*field(self.0, 0))
    }

    #[inline]
    pub fn index(self) -> u16 {
        u16::from_be_bytes(*field(self.0, 32))
    }

    #[inline]
    pub fn coin(self) -> CoinId {
        CoinId { payment: PaymentId(*self.parent()), index: self.index() }
    }

    /// The output that the payer says it spends.
    #[inline]
    pub fn spent(self) -> OutputRecord<'a> {
        OutputRecord(field(self.0, INPUT_BYTES - OUTPUT_BYTES), self.1)
    }
}

impl<'a> OutputRecord<'a> {
    #[inline]
    pub fn owner(self) -> &'a [u8; 32] {
        field(self.0, 0)
    }

    #[inline]
    pub fn amount(self) -> Amount {
        Amount::new(u64::from_be_bytes(*field(self.0, 32))).expect("the rules forbid zero")
    }

    #[inline]
    pub fn asset(self) -> Asset {
        self.1
    }
}

#[inline(always)]
fn field<const N: usize>(bytes: &[u8], offset: usize) -> &[u8; N] {
    bytes[offset..].first_chunk().expect("the record is long enough")
}
