//! Makes many tags at once, eight to a vector.
//!
//! Made one by one, tags were a tenth of a lane's instructions
//! (journal/decisions/batches.md). No library has SipHash for several messages, so its rounds are written out here, for messages of these
//! two lengths. A test holds them to [`TagKey::tag`].

use tollgate_payment::Asset;
use tollgate_probe::{Bug, planted};

use crate::tag::MESSAGE_BYTES;
use crate::{CoinTag, TagKey};

const LANES: usize = 8;

/// One word of each lane.
type Words = [u64; LANES];

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Block {
    message: [Words; 8],
    prefixes: [u32; LANES],
}

/// It keeps its memory, so that it can be used again and again.
#[derive(Default)]
pub struct Tagger {
    blocks: Vec<Block>,
    waiting: usize,
    /// A registered asset's message has a ninth word, which is never zero. This ends at the last block that has one.
    ninth_words: Vec<Words>,
}

impl Tagger {
    /// How many coins have been pushed since the last [`Self::finish`].
    #[inline]
    pub fn count(&self) -> usize {
        self.waiting
    }

    /// Adds the coin that is this output of this parent.
    #[inline(always)]
    pub fn push(&mut self, parent: &[u8; 32], index: u16, owner: &[u8; 32], asset: Asset) {
        if self.waiting / LANES >= self.blocks.len() {
            self.grow();
        }
        let (block, lane) = (&mut self.blocks[self.waiting / LANES], self.waiting % LANES);
        let (halves, parent_words) = (parent.as_chunks().0, parent[4..].as_chunks().0);
        for (words, bytes) in block.message.iter_mut().zip(owner.as_chunks().0.iter().chain(parent_words)) {
            words[lane] = u64::from_le_bytes(*bytes);
        }
        // SipHash ends its last word with the message's length.
        block.message[7][lane] =
            u64::from(u32::from_le_bytes(halves[7])) | u64::from(index) << 32 | (MESSAGE_BYTES as u64) << 56;
        block.prefixes[lane] = u32::from_be_bytes(halves[0]);
        if !asset.is_founding() && !planted(Bug::TagWithoutAsset) {
            self.append(asset);
        }
        self.waiting += 1;
    }

    /// Lengthens the message that is being pushed.
    #[inline(never)]
    fn append(&mut self, asset: Asset) {
        let (block, lane, code) =
            (self.waiting / LANES, self.waiting % LANES, u64::from_le_bytes(asset.to_bytes()));
        let eighth = &mut self.blocks[block].message[7][lane];
        *eighth = *eighth & u64::MAX >> 16 | code << 48;
        self.ninth_words.resize(block + 1, [0; LANES]);
        self.ninth_words[block][lane] = code >> 16 | ((MESSAGE_BYTES + size_of::<Asset>()) as u64) << 56;
    }

    /// Appends the tags, in the order in which their coins were pushed.
    pub fn finish(&mut self, key: &TagKey, tags: &mut Vec<CoinTag>) {
        self.finish_with(fastest(), key, tags);
    }

    fn finish_with(&mut self, hash: BlockHasher, key: &TagKey, tags: &mut Vec<CoinTag>) {
        let (key, end) = (u128::from_le_bytes(key.0), tags.len() + self.waiting);
        for (number, block) in self.blocks[..self.waiting.div_ceil(LANES)].iter().enumerate() {
            let [low, high] =
                hash([key as u64, (key >> 64) as u64], &block.message, self.ninth_words.get(number));
            let mac = |lane: usize| u128::from(high[lane]) << 64 | u128::from(low[lane]);
            tags.extend((0..LANES).map(|lane| CoinTag::new(block.prefixes[lane], mac(lane))));
        }
        tags.truncate(end);
        self.ninth_words.clear();
        self.waiting = 0;
    }

    #[cold]
    fn grow(&mut self) {
        self.blocks.push(Block::default());
    }
}

type BlockHasher = fn([u64; 2], &[Words; 8], Option<&Words>) -> [Words; 2];

fn fastest() -> BlockHasher {
    hashers().next().expect("the last one runs anywhere")
}

/// The same code, compiled for each set of instructions that this processor has, the widest first.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
fn hashers() -> impl Iterator<Item = BlockHasher> {
    #[target_feature(enable = "avx512f")]
    fn with_avx512(key: [u64; 2], message: &[Words; 8], ninth: Option<&Words>) -> [Words; 2] {
        hash_block(key, message, ninth)
    }
    #[target_feature(enable = "avx2")]
    fn with_avx2(key: [u64; 2], message: &[Words; 8], ninth: Option<&Words>) -> [Words; 2] {
        hash_block(key, message, ninth)
    }
    // SAFETY: Each is returned only if the processor has its instructions.
    let hashers: [(bool, BlockHasher); 3] = [
        (is_x86_feature_detected!("avx512f"), |key, message, ninth| unsafe {
            with_avx512(key, message, ninth)
        }),
        (is_x86_feature_detected!("avx2"), |key, message, ninth| unsafe { with_avx2(key, message, ninth) }),
        (true, hash_block),
    ];
    hashers.into_iter().filter_map(|(is_supported, hasher)| is_supported.then_some(hasher))
}

#[cfg(not(target_arch = "x86_64"))]
fn hashers() -> impl Iterator<Item = BlockHasher> {
    std::iter::once(hash_block as BlockHasher)
}

/// A block of the founding asset alone is spared the ninth word's rounds.
#[inline(always)]
fn hash_block(key: [u64; 2], message: &[Words; 8], ninth: Option<&Words>) -> [Words; 2] {
    match ninth {
        None => hash_lanes::<false>(key, message, &[0; LANES]),
        Some(ninth) => hash_lanes::<true>(key, message, ninth),
    }
}

/// The low and the high half of each lane's SipHash-2-4. The loop's body has no branches, so the compiler makes vectors of its lanes.
#[inline(always)]
fn hash_lanes<const HAS_NINTH: bool>([k0, k1]: [u64; 2], message: &[Words; 8], ninth: &Words) -> [Words; 2] {
    let mut halves = [[0; LANES]; 2];
    for lane in 0..LANES {
        let mut state = SipState([
            k0 ^ 0x736f_6d65_7073_6575,
            k1 ^ 0x646f_7261_6e64_6f6d ^ 0xee,
            k0 ^ 0x6c79_6765_6e65_7261,
            k1 ^ 0x7465_6462_7974_6573,
        ]);
        let [a, b, c, d, e, f, g, h] = message;
        state.absorb(a[lane]).absorb(b[lane]).absorb(c[lane]).absorb(d[lane]);
        state.absorb(e[lane]).absorb(f[lane]).absorb(g[lane]).absorb(h[lane]);
        if HAS_NINTH {
            let (short, is_short) = (state.0, u64::from(ninth[lane] == 0).wrapping_neg());
            let long = state.absorb(ninth[lane]).0;
            state.0 = [0, 1, 2, 3].map(|at| short[at] & is_short | long[at] & !is_short);
        }
        state.0[2] ^= 0xee;
        halves[0][lane] = state.squeeze();
        state.0[1] ^= 0xdd;
        halves[1][lane] = state.squeeze();
    }
    halves
}

struct SipState([u64; 4]);

impl SipState {
    #[inline(always)]
    fn absorb(&mut self, word: u64) -> &mut Self {
        self.0[3] ^= word;
        self.round().round().0[0] ^= word;
        self
    }

    #[inline(always)]
    fn squeeze(&mut self) -> u64 {
        let [a, b, c, d] = self.round().round().round().round().0;
        a ^ b ^ c ^ d
    }

    #[inline(always)]
    fn round(&mut self) -> &mut Self {
        let [a, b, c, d] = self.0;
        let (a, c) = (a.wrapping_add(b), c.wrapping_add(d));
        let (b, d) = (b.rotate_left(13) ^ a, d.rotate_left(16) ^ c);
        let (a, c) = (a.rotate_left(32).wrapping_add(d), c.wrapping_add(b));
        self.0 = [a, b.rotate_left(17) ^ c, c.rotate_left(32), d.rotate_left(21) ^ a];
        self
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};
    use tollgate_payment::{PaymentId, PublicKey};

    use super::*;

    proptest! {
        /// Replicas on different processors must agree, so every hasher is checked.
        #[test]
        fn tags_are_those_that_are_made_one_by_one(key: [u8; 16], coins in vec(any::<([u8; 32], u16, [u8; 32], u8)>(), 0..100), share: u8) {
            let codes = ["A", "EUR", "POINTS24"].map(|code| code.parse().unwrap());
            let asset = |draw: u8| if draw < share { codes[usize::from(draw % 3)] } else { Asset::FOUNDING };
            let coins = Vec::from_iter(coins.into_iter().map(|(id, index, owner, it)| (PaymentId(id).coin(index), PublicKey(owner), asset(it))));
            let expected = Vec::from_iter(coins.iter().map(|(coin, owner, asset)| TagKey(key).tag(coin, owner, *asset)));
            let mut tagger = Tagger::default();
            for hasher in hashers() {
                let mut tags = vec![CoinTag(0)];
                // What it has made before must leave no trace.
                (0..100).for_each(|index| tagger.push(&[1; 32], index, &[2; 32], codes[1]));
                tagger.finish_with(hasher, &TagKey(key), &mut Vec::new());
                coins.iter().for_each(|(coin, owner, asset)| tagger.push(&coin.payment.0, coin.index, &owner.0, *asset));
                tagger.finish_with(hasher, &TagKey(key), &mut tags);
                prop_assert_eq!(&tags[1..], &expected);
            }
        }
    }
}
