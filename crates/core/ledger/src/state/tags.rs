//! Making the tags of many writes together, and fetching their coins and claims into the cache before they are needed.

use smallvec::SmallVec;
use tollgate_coins::{CoinTag, Fetches, Tagger};
use tollgate_payment::{Input, Payment};

use super::ShardState;
use crate::Write;
use crate::entry::Batch;
use crate::step::Step;

impl<H> ShardState<H> {
    /// Readies the batch to be applied.
    pub(crate) fn prepare(&self, batch: &mut Batch) {
        batch.make_tags(&self.tag_key, self.range);
        self.claims.prefetch_all(batch.settled());
        self.warm(batch.sought(), batch.created());
        if self.freezes.is_some() {
            let fetches = &mut Fetches::default();
            batch.for_each(|step| {
                if let Step::Commit(commit) = step {
                    self.prefetch_payers(&commit.payment, fetches);
                }
            });
        }
    }

    /// Readies the search for a payment's owners among the frozen.
    #[inline]
    pub(crate) fn prefetch_payers(&self, payment: &Payment<&[u8]>, fetches: &mut Fetches) {
        self.freezes.iter().for_each(|it| it.prefetch(payment, fetches));
    }

    /// Readies inputs to be judged, and replaces `tags` with theirs.
    pub(crate) fn prepare_inputs(&self, inputs: &mut Tagger, tags: &mut Vec<CoinTag>) {
        tags.clear();
        inputs.finish(&self.tag_key, tags);
        self.warm(tags, &[]);
    }

    fn warm(&self, sought: &[CoinTag], created: &[CoinTag]) {
        let mut fetches = Fetches::default();
        sought.iter().for_each(|&tag| self.claims.prefetch(tag, &mut fetches));
        fetches.flush();
        self.coins.warm(sought, created);
    }

    /// The tags of one write's inputs here.
    pub(crate) fn input_tags(&self, write: &Write) -> SmallVec<[CoinTag; 2]> {
        match write {
            Write::Claim { input, .. } => SmallVec::from_slice(&[self.tag(input)]),
            Write::Commit { payment, .. } => payment
                .inputs()
                .filter(|it| self.range.contains(&it.coin.payment))
                .map(|it| self.tag(&it))
                .collect(),
            _ => SmallVec::new(),
        }
    }

    pub(super) fn tag(&self, input: &Input) -> CoinTag {
        self.tag_key.tag(&input.coin, &input.owner, input.asset)
    }
}

/// Where a tag occurs for the second time, if any does.
#[inline]
pub(super) fn repeated(tags: &[CoinTag]) -> Option<usize> {
    if tags.len() <= 8 {
        return (1..tags.len()).find(|&at| tags[..at].contains(&tags[at]));
    }
    let mut sorted: Vec<(CoinTag, usize)> = tags.iter().copied().zip(0..).collect();
    sorted.sort_unstable();
    sorted.windows(2).find(|pair| pair[0].0 == pair[1].0).map(|pair| pair[1].1)
}
