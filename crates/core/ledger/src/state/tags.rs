//! The tags that a write needs, made once, and ahead of time so that many coins can be fetched into the cache together.

use smallvec::SmallVec;
use tollgate_coins::{CoinTag, Tagger};
use tollgate_payment::{CoinId, Input, Payment};

use super::ShardState;
use crate::Write;

/// The tags of the coins in a shard's range that one write takes or creates, each in order. They hold until the range changes.
#[derive(Clone, Copy)]
pub(crate) struct WriteTags<'a> {
    pub(super) inputs: &'a [CoinTag],
    pub(super) outputs: &'a [CoinTag],
}

/// The tags of many writes, in one list.
pub(crate) struct BatchTags {
    tags: Vec<CoinTag>,
    /// For each write, how many of them are for inputs and how many for outputs.
    counts: Vec<(u16, u16)>,
}

impl BatchTags {
    pub fn iter(&self) -> impl Iterator<Item = WriteTags<'_>> {
        let mut rest = &self.tags[..];
        let mut take = move |count: u16| rest.split_off(..count.into()).expect("the tags were counted");
        self.counts
            .iter()
            .map(move |&(inputs, outputs)| WriteTags { inputs: take(inputs), outputs: take(outputs) })
    }
}

impl<H> ShardState<H> {
    /// The tags with which to apply each of these writes. It also prefetches their coins and claims.
    pub(crate) fn prepare<'a>(&self, writes: impl ExactSizeIterator<Item = &'a Write> + Clone) -> BatchTags {
        let mut tagger = Tagger::new(&self.tag_key, 3 * writes.len() + 8);
        let counts = Vec::from_iter(writes.clone().map(|write| {
            let inputs = self.push_inputs(&mut tagger, write);
            match write {
                Write::Settle { coin } | Write::Claim { input: Input { coin, .. }, .. } => {
                    self.prefetch_claim(coin)
                }
                Write::Commit { payment, .. } => {
                    payment.coins().for_each(|output| tagger.push(&output.coin, &output.owner));
                    return (inputs, payment.output_count());
                }
                _ => {}
            }
            (inputs, 0)
        }));
        let (mut batch, mut settled) =
            (BatchTags { tags: tagger.finish(), counts }, SmallVec::<[_; 64]>::new());
        for (write, tags) in writes.zip(batch.iter()) {
            match write {
                Write::Claim { .. } => self.claimed_tags.prefetch(&tags.inputs[0]),
                Write::Settle { coin } if let Some(claim) = self.claims.get(coin) => {
                    self.claimed_tags.prefetch(&claim.tag);
                    settled.push(claim.tag);
                }
                _ => {}
            }
        }
        // These follow the last write's tags, and are only there to be fetched with the rest.
        batch.tags.extend_from_slice(&settled);
        self.coins.warm(&batch.tags);
        batch
    }

    pub(crate) fn prefetch_claim(&self, coin: &CoinId) {
        self.claims.prefetch(coin);
    }

    /// Prefetches only the inputs, which is all that judging needs. A write whose parent is missing may never be applied.
    pub(crate) fn warm_inputs<'a>(&self, writes: impl IntoIterator<Item = &'a Write>) {
        let mut tagger = Tagger::new(&self.tag_key, 64);
        writes.into_iter().for_each(|write| _ = self.push_inputs(&mut tagger, write));
        self.coins.warm(&tagger.finish());
    }

    fn push_inputs(&self, tagger: &mut Tagger, write: &Write) -> u16 {
        let mut count = 0;
        self.for_each_input(write, |input| {
            tagger.push(&input.coin, &input.owner);
            count += 1;
        });
        count
    }

    pub(crate) fn input_tags(&self, write: &Write) -> SmallVec<[CoinTag; 2]> {
        let mut tags = SmallVec::new();
        self.for_each_input(write, |input| tags.push(self.tag(input)));
        tags
    }

    /// Visits the inputs that the write would take here.
    #[inline]
    fn for_each_input(&self, write: &Write, mut visit: impl FnMut(&Input)) {
        match write {
            Write::Claim { input, .. } => visit(input),
            Write::Commit { payment, .. } => self.inputs_here(payment).for_each(|(_, input)| visit(&input)),
            _ => {}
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
