//! The tags that a write needs, made once, and ahead of time so that many coins can be fetched into the cache together.

use smallvec::SmallVec;
use tollgate_coins::CoinTag;
use tollgate_payment::{CoinId, Input, Payment};

use super::ShardState;
use crate::Write;

/// The tags of the coins in a shard's range that one write names: its inputs in order, and then its outputs.
/// They hold until the range changes.
#[derive(Clone, Default)]
pub(crate) struct WriteTags {
    pub(super) inputs: SmallVec<[CoinTag; 2]>,
    pub(super) outputs: SmallVec<[CoinTag; 2]>,
}

impl<H> ShardState<H> {
    /// The tags with which to apply each of these writes. It also prefetches their coins and claims.
    pub(crate) fn prepare<'a>(
        &self,
        writes: impl ExactSizeIterator<Item = &'a Write> + Clone,
    ) -> Vec<WriteTags> {
        for write in writes.clone() {
            if let Write::Settle { coin } | Write::Claim { input: Input { coin, .. }, .. } = write {
                self.prefetch_claim(coin);
            }
        }
        let tags: Vec<WriteTags> = writes.clone().map(|write| self.tags(write)).collect();
        for (write, tags) in writes.zip(&tags) {
            if let (Write::Settle { .. } | Write::Claim { .. }, [tag]) = (write, &tags.inputs[..]) {
                self.claimed_tags.prefetch(tag);
            }
        }
        self.coins.warm(tags.iter().flat_map(|it| it.inputs.iter().chain(&it.outputs)).copied());
        tags
    }

    pub(crate) fn prefetch_claim(&self, coin: &CoinId) {
        self.claims.prefetch(coin);
    }

    /// Prefetches only the inputs, which is all that judging needs. A write whose parent is missing may never be applied.
    pub(crate) fn warm_inputs<'a>(&self, writes: impl IntoIterator<Item = &'a Write>) {
        self.coins.warm(writes.into_iter().flat_map(|write| self.input_tags(write)));
    }

    pub(super) fn tags(&self, write: &Write) -> WriteTags {
        let outputs = match write {
            Write::Commit { payment, .. } => self.output_tags(payment),
            _ => SmallVec::new(),
        };
        WriteTags { inputs: self.input_tags(write), outputs }
    }

    pub(crate) fn input_tags(&self, write: &Write) -> SmallVec<[CoinTag; 2]> {
        match write {
            Write::Claim { input, .. } => [self.tag(input)].into_iter().collect(),
            Write::Commit { payment, .. } => {
                self.inputs_here(payment).map(|(_, input)| self.tag(&input)).collect()
            }
            Write::Settle { coin } => self.claims.get(coin).map(|claim| claim.tag).into_iter().collect(),
            _ => SmallVec::new(),
        }
    }

    pub(super) fn tag(&self, input: &Input) -> CoinTag {
        self.tag_key.tag(&input.coin, &input.owner)
    }

    /// The inputs in this shard's range, each with its position.
    pub(super) fn inputs_here<'a>(
        &self,
        payment: &'a Payment,
    ) -> impl Iterator<Item = (u16, Input)> + use<'a, H> {
        let range = self.range;
        (0..).zip(payment.inputs()).filter(move |(_, input)| range.contains(&input.coin.payment))
    }

    pub(super) fn output_tags(&self, payment: &Payment) -> SmallVec<[CoinTag; 2]> {
        (0..payment.output_count()).map(|index| self.tag(&payment.spend(index))).collect()
    }
}

/// Where a tag occurs for the second time, if any does.
pub(super) fn repeated(tags: &[CoinTag]) -> Option<usize> {
    if tags.len() < 2 {
        return None;
    }
    let mut sorted: SmallVec<[(CoinTag, usize); 8]> = tags.iter().copied().zip(0..).collect();
    sorted.sort_unstable();
    sorted.windows(2).find(|pair| pair[0].0 == pair[1].0).map(|pair| pair[1].1)
}
