//! A coin, as the payment that creates it and the one that spends it state it.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Amount, Asset, CoinId, Money, PublicKey};

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Output {
    pub owner: PublicKey,
    pub amount: Amount,
    #[serde(default, skip_serializing_if = "Asset::is_founding")]
    pub asset: Asset,
}

/// A coin, with the payer's statement of its owner, amount and asset. The coin's shard checks the statement.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Input {
    pub coin: CoinId,
    pub owner: PublicKey,
    pub amount: Amount,
    #[serde(default, skip_serializing_if = "Asset::is_founding")]
    pub asset: Asset,
}

impl Output {
    /// An output of the founding asset.
    #[inline]
    pub const fn new(owner: PublicKey, amount: Amount) -> Self {
        Self { owner, amount, asset: Asset::FOUNDING }
    }

    #[inline]
    pub const fn of(self, asset: Asset) -> Self {
        Self { asset, ..self }
    }

    #[inline]
    pub fn money(&self) -> Money {
        Money { amount: self.amount, asset: self.asset }
    }

    /// The input that spends this output, which has this ID.
    #[inline]
    pub fn at(self, coin: CoinId) -> Input {
        Input { coin, owner: self.owner, amount: self.amount, asset: self.asset }
    }

    fn debug(&self, fields: &mut fmt::DebugStruct) -> fmt::Result {
        fields.field("owner", &self.owner).field("amount", &self.amount);
        if !self.asset.is_founding() {
            fields.field("asset", &self.asset);
        }
        fields.finish()
    }
}

impl Input {
    /// A coin of the founding asset.
    #[inline]
    pub const fn new(coin: CoinId, owner: PublicKey, amount: Amount) -> Self {
        Self { coin, owner, amount, asset: Asset::FOUNDING }
    }

    #[inline]
    pub const fn of(self, asset: Asset) -> Self {
        Self { asset, ..self }
    }

    #[inline]
    pub fn money(&self) -> Money {
        Money { amount: self.amount, asset: self.asset }
    }

    /// The output that it says it spends.
    #[inline]
    pub fn output(&self) -> Output {
        Output { owner: self.owner, amount: self.amount, asset: self.asset }
    }
}

impl fmt::Debug for Output {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.debug(&mut f.debug_struct("Output"))
    }
}

impl fmt::Debug for Input {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.output().debug(f.debug_struct("Input").field("coin", &self.coin))
    }
}

/// The founding asset is left out, so its coins have the bytes that they had before there were assets. Any other follows a zero,
/// which no amount is.
impl BorshSerialize for Output {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        match self.asset.is_founding() {
            true => BorshSerialize::serialize(&(self.owner, self.amount), to),
            false => BorshSerialize::serialize(&(self.owner, 0u64, self.asset, self.amount), to),
        }
    }
}

impl BorshDeserialize for Output {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let (owner, amount) = BorshDeserialize::deserialize_reader(from)?;
        if let Some(amount) = Amount::new(amount) {
            return Ok(Self::new(owner, amount));
        }
        let (asset, amount) = BorshDeserialize::deserialize_reader(from)?;
        let asset = Asset::from_bytes(asset).filter(|it| !it.is_founding());
        Ok(Self { owner, amount, asset: asset.ok_or(io::ErrorKind::InvalidData)? })
    }
}

impl BorshSerialize for Input {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.coin, self.output()), to)
    }
}

impl BorshDeserialize for Input {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        <(CoinId, Output)>::deserialize_reader(from).map(|(coin, output)| output.at(coin))
    }
}
