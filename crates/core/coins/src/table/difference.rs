//! Making a chunk of another table's capture from this table's coins, and from the few that it lacks.
//!
//! An outline names each coin by 32 of its keyed bits. Two coins may share those, so whoever completes a chunk must check it.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::Amount;

use super::{CoinChunk, CoinTable, pack, unpack};
use crate::CoinTag;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ChunkOutline {
    part_start: CoinTag,
    part_coins: u32,
    highest: CoinTag,
    positions: Vec<u32>,
}

impl CoinChunk {
    pub fn outline(&self) -> ChunkOutline {
        let tags = || unpack(&self.coins).map(|(tag, _)| tag);
        ChunkOutline {
            part_start: self.part_start,
            part_coins: self.part_coins,
            highest: tags().fold(self.part_start, CoinTag::max),
            positions: tags().map(CoinTag::position).collect(),
        }
    }

    /// The coins that [`CoinTable::lacked`] asks for, packed.
    pub fn supply(&self, lacked: &[u8]) -> Vec<u8> {
        let bits = lacked.iter().flat_map(|byte| (0..u8::BITS).map(move |bit| byte >> bit & 1 == 1));
        pack(unpack(&self.coins).zip(bits).filter_map(|(coin, is_lacked)| is_lacked.then_some(coin)))
    }
}

impl CoinTable {
    /// A bit for each coin of the outline, which is set unless exactly one coin here fits it.
    pub fn lacked(&self, outline: &ChunkOutline) -> Vec<u8> {
        let mut bits = vec![0; outline.positions.len().div_ceil(8)];
        for (number, coin) in self.outlined(outline).enumerate() {
            bits[number / 8] |= u8::from(coin.is_none()) << (number % 8);
        }
        bits
    }

    /// `None` if too few coins were supplied.
    pub fn complete(&self, outline: &ChunkOutline, supplied: &[u8]) -> Option<CoinChunk> {
        let mut supplied = unpack(supplied);
        let coins: Option<Vec<_>> =
            self.outlined(outline).map(|own| own.or_else(|| supplied.next())).collect();
        let ChunkOutline { part_start, part_coins, .. } = *outline;
        Some(CoinChunk { part_start, part_coins, coins: pack(coins?.into_iter()) })
    }

    fn outlined(&self, outline: &ChunkOutline) -> impl Iterator<Item = Option<(CoinTag, Amount)>> {
        let parts =
            &self.parts[self.starts.part_of(outline.part_start)..=self.starts.part_of(outline.highest)];
        outline.positions.iter().map(move |&position| {
            let mut fitting = parts.iter().flat_map(|part| part.at_position(position));
            fitting.next().filter(|_| fitting.next().is_none())
        })
    }
}
