//! Dividing coins and work among machines and threads.

use std::{fmt, str::FromStr};

use anyhow::{Context, Error, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};

/// A share of the work: every `count`th item, starting at `index`. Its text form counts from one, as in `1/4` to `4/4`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoadPart {
    index: u64,
    count: u64,
}

impl LoadPart {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Divides this part into `pieces` that share nothing.
    pub fn divide(self, pieces: usize) -> impl Iterator<Item = Self> {
        let count = self.count * pieces as u64;
        (0..pieces as u64).map(move |piece| Self { index: self.nth(piece), count })
    }

    /// How many parts there are.
    pub(crate) fn count(self) -> u64 {
        self.count
    }

    /// This part's item number `n`.
    pub(crate) fn nth(self, n: u64) -> u64 {
        self.index + n * self.count
    }

    /// How many of the first `items` belong to this part.
    pub(crate) fn among(self, items: u64) -> u64 {
        items.saturating_sub(self.index).div_ceil(self.count)
    }
}

impl fmt::Display for LoadPart {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index + 1, self.count)
    }
}

impl FromStr for LoadPart {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (number, count) = text.split_once('/').context("a part is written like 2/8")?;
        let (number, count): (u64, u64) = (number.parse()?, count.parse()?);
        ensure!((1..=count).contains(&number), "parts are numbered from 1 to {count}");
        Ok(Self { index: number - 1, count })
    }
}
