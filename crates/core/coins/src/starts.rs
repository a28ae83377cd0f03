//! The index that finds the part of the table in which a tag belongs.

use crate::CoinTag;

/// The *start* of each part, which is its lowest tag.
///
/// A plain binary search of the starts took a fifth of the table's time on 60 million coins. So the span from the
/// second start to the last is cut into equal intervals, called *strides*, and a search looks only at the starts within
/// one stride.
#[derive(Clone)]
pub(crate) struct Starts {
    /// The starts, ascending. The first is the lowest possible tag.
    tags: Vec<CoinTag>,
    /// Where the first stride begins, and the logarithm of each one's width.
    origin: u128,
    shift: u32,
    /// For each stride, and for the end of the last, how many starts lie in earlier strides.
    below: Vec<u32>,
}

impl Starts {
    pub fn new(tags: Vec<CoinTag>) -> Self {
        assert!(tags[0] == CoinTag::floor(0) && tags.is_sorted_by(|one, next| one < next));
        // The first start is far below the others, unless the shard is the lowest.
        let origin = tags.get(1).map_or(0, |tag| tag.0);
        let (span, strides) = (tags[tags.len() - 1].0 - origin, (4 * tags.len()).next_power_of_two());
        let shift = (u128::BITS - span.leading_zeros()).saturating_sub(strides.ilog2());
        let mut starts = Self { tags, origin, shift, below: vec![0; strides + 1] };
        for number in 0..starts.tags.len() {
            let stride = starts.stride_of(starts.tags[number]);
            starts.below[stride + 1] += 1;
        }
        (1..=strides).for_each(|stride| starts.below[stride] += starts.below[stride - 1]);
        starts
    }

    pub fn tags(&self) -> &[CoinTag] {
        &self.tags
    }

    /// Changes the starts and rebuilds the strides, which takes a few nanoseconds for each part.
    pub fn change<T>(&mut self, change: impl FnOnce(&mut Vec<CoinTag>) -> T) -> T {
        let result = change(&mut self.tags);
        *self = Self::new(std::mem::take(&mut self.tags));
        result
    }

    #[inline]
    pub fn part_of(&self, tag: CoinTag) -> usize {
        let stride = self.stride_of(tag);
        let (from, to) = (self.below[stride] as usize, self.below[stride + 1] as usize);
        from + self.tags[from..to].partition_point(|&start| start <= tag) - 1
    }

    /// The number of the tag's stride. A tag beyond either end belongs to the stride at that end.
    #[inline]
    fn stride_of(&self, tag: CoinTag) -> usize {
        (tag.0.saturating_sub(self.origin) >> self.shift).min(self.below.len() as u128 - 2) as usize
    }
}
