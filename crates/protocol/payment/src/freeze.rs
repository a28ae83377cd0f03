//! Orders, by which an asset's freeze authority freezes and thaws owners.
//!
//! The authority gives each of its orders a *serial*, which it signs, so that no order can be used twice. The ledger also gives
//! the orders of all assets one sequence of *numbers*, in which it carries them out and archives them.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, ops::Deref, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use thiserror::Error;

use crate::{Asset, LedgerId, MAX_REFERENCE_BYTES, Proof, PublicKey};

/// No payment's body begins like this, so no signature serves for both.
const DOMAIN: &[u8] = b"tollgate/freeze/v1";
/// In all assets together. Each takes 42 bytes of a node's memory, and 40 of each shard's checkpoint.
pub const MAX_FROZEN: u32 = 1 << 20;
/// An order is one entry in each shard's log.
pub const MAX_ORDER_OWNERS: usize = 1 << 14;
/// See [`ArchivedCounts`].
pub const MAX_ORDERS: u32 = u32::MAX >> ROTATION_BITS;
const ROTATION_BITS: u32 = 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Error)]
pub enum InvalidOrder {
    #[error("an order names 1 to {MAX_ORDER_OWNERS} owners")]
    OwnerCount,
    #[error("an order's reference has at most {MAX_REFERENCE_BYTES} bytes")]
    Reference,
    #[error("its proof is malformed, has too few signatures, or is not for this order and ledger")]
    Signature,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum FreezeAction {
    Freeze,
    Thaw,
}

/// An order's owners, in ascending order and each once. Cloning is cheap.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(try_from = "Vec<PublicKey>", into = "Vec<PublicKey>")]
pub struct Owners(Arc<[PublicKey]>);

impl TryFrom<Vec<PublicKey>> for Owners {
    type Error = InvalidOrder;

    fn try_from(mut owners: Vec<PublicKey>) -> Result<Self, InvalidOrder> {
        owners.sort_unstable();
        owners.dedup();
        (1..=MAX_ORDER_OWNERS)
            .contains(&owners.len())
            .then(|| Self(owners.into()))
            .ok_or(InvalidOrder::OwnerCount)
    }
}

impl From<Owners> for Vec<PublicKey> {
    fn from(owners: Owners) -> Self {
        owners.to_vec()
    }
}

impl Deref for Owners {
    type Target = [PublicKey];

    fn deref(&self) -> &[PublicKey] {
        &self.0
    }
}

/// Commands are logged, and an order may be very long.
impl fmt::Debug for Owners {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self[..] {
            [first, more @ ..] if more.len() > 3 => write!(f, "[{first:?} and {} more]", more.len()),
            all => all.fmt(f),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct FreezeOrder {
    #[serde(default, skip_serializing_if = "Asset::is_founding")]
    pub asset: Asset,
    /// The asset's first order has 1.
    pub serial: u32,
    pub action: FreezeAction,
    /// Why it is given, such as a case's number.
    #[serde(default)]
    pub reference: String,
    pub owners: Owners,
}

impl FreezeOrder {
    /// It is signed as a payment's digest is.
    pub fn digest(&self) -> [u8; 32] {
        let mut hash = Sha256::new_with_prefix(DOMAIN)
            .chain_update(self.asset.to_bytes())
            .chain_update(self.serial.to_be_bytes())
            .chain_update([self.action as u8])
            .chain_update((self.reference.len() as u32).to_be_bytes())
            .chain_update(&self.reference);
        self.owners.iter().for_each(|owner| hash.update(owner.0));
        hash.finalize().into()
    }

    pub fn check(&self) -> Result<(), InvalidOrder> {
        (self.reference.len() <= MAX_REFERENCE_BYTES).then_some(()).ok_or(InvalidOrder::Reference)
    }

    pub fn names(&self, (owner, asset): &(PublicKey, Asset)) -> bool {
        *asset == self.asset && self.owners.binary_search(owner).is_ok()
    }

    pub fn apply_to(&self, frozen: &mut BTreeSet<(PublicKey, Asset)>) {
        let named = self.owners.iter().map(|&owner| (owner, self.asset));
        match self.action {
            FreezeAction::Freeze => frozen.extend(named),
            FreezeAction::Thaw => named.for_each(|it| _ = frozen.remove(&it)),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedOrder {
    pub order: FreezeOrder,
    /// An encoded [`Proof`].
    #[serde(with = "hex")]
    pub proof: Vec<u8>,
}

impl SignedOrder {
    /// Who has signed it for this ledger. Whether that is the asset's authority is for the caller to judge.
    pub fn signer(&self, ledger: &LedgerId) -> Result<PublicKey, InvalidOrder> {
        self.order.check()?;
        let mut rest = &self.proof[..];
        let proof = Proof::read(&mut rest).map_err(|_| InvalidOrder::Signature)?;
        let signer = proof.policy().owner();
        let is_signed = rest.is_empty() && proof.authorizes(signer, ledger, &self.order.digest());
        is_signed.then_some(signer).ok_or(InvalidOrder::Signature)
    }
}

/// An order that the ledger has taken.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct OrderRecord {
    pub number: u32,
    /// The number of the rotation that had appointed its signer.
    pub rotation: u32,
    pub signed: SignedOrder,
    /// The cluster sets it once every shard has begun the order.
    pub span: Option<OrderSpan>,
}

impl OrderRecord {
    pub fn order(&self) -> &FreezeOrder {
        &self.signed.order
    }
}

/// Shards take an order at different timestamps.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct OrderSpan {
    /// What the order allows has a later timestamp than this.
    pub from_us: u64,
    /// What it forbids has no later timestamp than this.
    pub until_us: u64,
}

/// What a ledger's first orders add up to.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct OrderTally {
    /// The number of the last one.
    pub orders: u32,
    /// How many owners they leave frozen. One counts once for each asset.
    pub frozen: u32,
    pub last: BTreeMap<Asset, LastOrder>,
    /// The numbers of those that a restore has done without.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost: BTreeSet<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct LastOrder {
    pub serial: u32,
    #[serde(with = "hex")]
    pub digest: [u8; 32],
}

impl OrderTally {
    pub fn is_empty(&self) -> bool {
        self.orders == 0
    }

    /// Counts the next order, but not its owners.
    pub fn note(&mut self, record: &OrderRecord) {
        let order = record.order();
        self.orders = record.number;
        self.last.insert(order.asset, LastOrder { serial: order.serial, digest: order.digest() });
    }
}

/// How many rotations and orders every store has had. A witness keeps the highest that it hears of, as one number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ArchivedCounts {
    pub rotations: u32,
    pub orders: u32,
}

impl From<ArchivedCounts> for u32 {
    fn from(ArchivedCounts { rotations, orders }: ArchivedCounts) -> Self {
        assert!(rotations >> ROTATION_BITS == 0 && orders <= MAX_ORDERS, "the directory limits both");
        orders << ROTATION_BITS | rotations
    }
}

impl From<u32> for ArchivedCounts {
    fn from(number: u32) -> Self {
        Self { rotations: number % (1 << ROTATION_BITS), orders: number >> ROTATION_BITS }
    }
}
