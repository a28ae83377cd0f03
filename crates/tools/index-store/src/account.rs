//! One owner's money in one asset. Every entry, total and coin belongs to one account, so nothing can add two assets.

use anyhow::{Context, Result};
use tollgate_payment::{Asset, Input, PublicKey};

/// What a key is of. This byte follows the account.
pub(crate) const LABEL: u8 = 0;
pub(crate) const ENTRY: u8 = 1;
pub(crate) const COIN: u8 = 2;
/// This byte and the asset follow the owner, unless the asset is the founding one.
pub(crate) const OTHER_ASSET: u8 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Account {
    pub owner: PublicKey,
    pub asset: Asset,
}

/// The owner's account in the founding asset.
impl From<PublicKey> for Account {
    fn from(owner: PublicKey) -> Self {
        Self { owner, asset: Asset::FOUNDING }
    }
}

impl Account {
    pub fn of(coin: &Input) -> Self {
        Self { owner: coin.owner, asset: coin.asset }
    }

    /// What the account's keys of this kind begin with.
    pub(crate) fn head(self, kind: u8) -> Vec<u8> {
        let mut head = Vec::with_capacity(96);
        head.extend(self.owner.0);
        if !self.asset.is_founding() {
            head.push(OTHER_ASSET);
            head.extend(self.asset.to_bytes());
        }
        head.push(kind);
        head
    }

    /// What the labels of its entries with this reference begin with.
    pub(crate) fn label_head(self, reference: &[u8]) -> Vec<u8> {
        [&self.head(LABEL)[..], &[reference.len() as u8], reference].concat()
    }

    /// The account of a key, and what follows the key's head.
    pub(crate) fn of_key(key: &[u8]) -> Result<(Self, &[u8])> {
        let split = || {
            let (owner, rest) = key.split_first_chunk()?;
            let (asset, rest) = match rest.strip_prefix(&[OTHER_ASSET]) {
                Some(rest) => {
                    rest.split_first_chunk().and_then(|(it, rest)| Some((Asset::from_bytes(*it)?, rest)))?
                }
                None => (Asset::FOUNDING, rest),
            };
            Some((Self { owner: PublicKey(*owner), asset }, rest.get(1..)?))
        };
        split().context("a key names no account")
    }
}
