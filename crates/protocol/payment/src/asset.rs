//! Assets, and amounts that know theirs. Nothing here adds two assets.

use std::collections::BTreeMap;
use std::{
    fmt,
    ops::{AddAssign, Deref},
    str::FromStr,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::id::as_text;
use crate::{Amount, ParseError, Payment, PaymentKind, PublicKey};

pub(crate) const ASSET_BYTES: usize = 8;

/// What a coin is money of. An asset is its code, such as `EUR`, so reading a payment needs no registry.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Asset(pub(crate) [u8; ASSET_BYTES]);

impl Asset {
    /// The asset that every ledger begins with. Its code is empty.
    pub const FOUNDING: Self = Self([0; ASSET_BYTES]);

    /// `None` unless the bytes are a code padded with zeros: a capital letter, and then capital letters and digits.
    pub fn from_bytes(bytes: [u8; ASSET_BYTES]) -> Option<Self> {
        let length = bytes.iter().take_while(|it| it.is_ascii_uppercase() || it.is_ascii_digit()).count();
        (!bytes[0].is_ascii_digit() && bytes[length..].iter().all(|&it| it == 0)).then_some(Self(bytes))
    }

    #[inline]
    pub fn to_bytes(self) -> [u8; ASSET_BYTES] {
        self.0
    }

    #[inline]
    pub fn is_founding(&self) -> bool {
        *self == Self::FOUNDING
    }

    /// The code, without its padding.
    #[inline]
    pub fn code(&self) -> &[u8] {
        &self.0[..ASSET_BYTES - u64::from_le_bytes(self.0).leading_zeros() as usize / 8]
    }

    /// An amount of this asset for a person to read: `250 EUR`, or `250` of the founding asset.
    pub fn show(self, amount: impl fmt::Display) -> String {
        if self.is_founding() { amount.to_string() } else { format!("{amount} {self}") }
    }
}

impl fmt::Display for Asset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&String::from_utf8_lossy(self.code()))
    }
}

impl FromStr for Asset {
    type Err = ParseError;

    fn from_str(code: &str) -> Result<Self, ParseError> {
        let mut bytes = [0; ASSET_BYTES];
        let room = bytes.get_mut(..code.len()).filter(|_| !code.contains('\0'));
        room.ok_or(ParseError::Asset)?.copy_from_slice(code.as_bytes());
        Self::from_bytes(bytes).ok_or(ParseError::Asset)
    }
}

as_text!(Asset);

/// An asset as clients list it, with who may mint and redeem it now.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssetInfo {
    #[serde(rename = "code")]
    pub asset: Asset,
    /// A major unit is ten to this power of the minor units that amounts count. It is zero for the founding asset.
    pub decimals: u8,
    pub issuer: PublicKey,
    pub redeemer: PublicKey,
    /// Who freezes and thaws its owners, if anybody can.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<PublicKey>,
    /// Whether that authority may spend a frozen owner's coins.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_seize: bool,
}

impl AssetInfo {
    /// The founding asset of a ledger whose issuer also redeems.
    pub fn founding(issuer: PublicKey) -> Self {
        Self {
            asset: Asset::FOUNDING,
            decimals: 0,
            issuer,
            redeemer: issuer,
            authority: None,
            may_seize: false,
        }
    }
}

/// An amount of one asset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Money {
    pub amount: Amount,
    pub asset: Asset,
}

impl fmt::Display for Money {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.asset.show(self.amount))
    }
}

/// A sum for each asset.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Sums {
    /// Kept apart so that most payments are checked without allocating.
    founding: u128,
    others: BTreeMap<Asset, u128>,
}

impl Sums {
    /// Returns the asset's new sum.
    #[inline]
    pub fn add(&mut self, Money { amount, asset }: Money) -> u128 {
        self.add_units(asset, amount.get().into())
    }

    #[inline]
    pub fn add_units(&mut self, asset: Asset, minor_units: u128) -> u128 {
        if minor_units == 0 {
            return self.get(asset);
        }
        let sum =
            if asset.is_founding() { &mut self.founding } else { self.others.entry(asset).or_default() };
        *sum += minor_units;
        *sum
    }

    #[inline]
    pub fn get(&self, asset: Asset) -> u128 {
        if asset.is_founding() { self.founding } else { self.others.get(&asset).copied().unwrap_or(0) }
    }

    /// The sums that are not zero, in the order of their codes.
    pub fn iter(&self) -> impl Iterator<Item = (Asset, u128)> {
        let founding = (self.founding > 0).then_some((Asset::FOUNDING, self.founding));
        founding.into_iter().chain(self.others.iter().map(|(&asset, &sum)| (asset, sum)))
    }

    /// An asset whose sums differ.
    pub fn difference(&self, other: &Self) -> Option<Asset> {
        let mut assets = self.iter().chain(other.iter()).map(|(asset, _)| asset);
        assets.find(|&asset| self.get(asset) != other.get(asset))
    }
}

impl AddAssign for Sums {
    fn add_assign(&mut self, other: Self) {
        other.iter().for_each(|(asset, more)| _ = self.add_units(asset, more));
    }
}

impl FromIterator<Money> for Sums {
    fn from_iter<I: IntoIterator<Item = Money>>(all: I) -> Self {
        all.into_iter().map(|it| (it.asset, u128::from(it.amount.get()))).collect()
    }
}

impl FromIterator<(Asset, u128)> for Sums {
    fn from_iter<I: IntoIterator<Item = (Asset, u128)>>(all: I) -> Self {
        let mut sums = Self::default();
        all.into_iter().for_each(|(asset, units)| _ = sums.add_units(asset, units));
        sums
    }
}

/// `70 and 250 EUR`, or `0`.
impl fmt::Display for Sums {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let each = Vec::from_iter(self.iter().map(|(asset, sum)| asset.show(sum)));
        if each.is_empty() { f.pad("0") } else { f.pad(&each.join(" and ")) }
    }
}

/// How much of one asset some payments have minted and redeemed.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Issued {
    pub minted: u128,
    pub redeemed: u128,
}

/// What some payments have minted and redeemed, for each asset that they have minted or redeemed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Supply(BTreeMap<Asset, Issued>);

impl Supply {
    #[inline]
    pub fn note<B: Deref<Target = [u8]>>(&mut self, accepted: &Payment<B>) {
        let Some(Money { amount, asset }) = accepted.issued() else { return };
        let amount = amount.get().into();
        match accepted.kind() {
            PaymentKind::Mint => self.add(asset, Issued { minted: amount, redeemed: 0 }),
            _ => self.add(asset, Issued { minted: 0, redeemed: amount }),
        }
    }

    pub fn add(&mut self, asset: Asset, more: Issued) {
        if more != Issued::default() {
            let sum = self.0.entry(asset).or_default();
            (sum.minted, sum.redeemed) = (sum.minted + more.minted, sum.redeemed + more.redeemed);
        }
    }

    pub fn get(&self, asset: Asset) -> Issued {
        self.0.get(&asset).copied().unwrap_or_default()
    }

    /// In the order of the codes.
    pub fn iter(&self) -> impl Iterator<Item = (Asset, Issued)> {
        self.0.iter().map(|(&asset, &issued)| (asset, issued))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// All but the founding asset, which older formats keep apart.
    pub fn of_registered(&self) -> Self {
        self.iter().filter(|(asset, _)| !asset.is_founding()).collect()
    }

    /// What a whole ledger's unspent coins must add up to. `None` if more of an asset was redeemed than minted.
    pub fn outstanding(&self) -> Option<Sums> {
        self.iter().map(|(asset, it)| Some((asset, it.minted.checked_sub(it.redeemed)?))).collect()
    }
}

impl AddAssign for Supply {
    fn add_assign(&mut self, other: Self) {
        other.iter().for_each(|(asset, more)| self.add(asset, more));
    }
}

impl FromIterator<(Asset, Issued)> for Supply {
    fn from_iter<I: IntoIterator<Item = (Asset, Issued)>>(all: I) -> Self {
        let mut supply = Self::default();
        all.into_iter().for_each(|(asset, more)| supply.add(asset, more));
        supply
    }
}
