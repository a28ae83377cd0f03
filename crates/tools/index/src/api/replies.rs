//! The parts that several answers share.

use serde::{Serialize, Serializer};
use tollgate_export::show_time;
use tollgate_index_store::{Entry, Posting};
use tollgate_payment::{Address, Asset, CoinId, Input, PaymentId, PaymentKind};
use utoipa::ToSchema;

/// A whole number, written as a string so that JavaScript cannot round it.
#[derive(Clone, Copy, ToSchema)]
#[schema(value_type = String, pattern = "^-?[0-9]+$", example = "2500")]
pub(crate) struct Number(pub i128);

impl Serialize for Number {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl From<u64> for Number {
    fn from(number: u64) -> Self {
        Self(number.into())
    }
}

/// It would take 2^63 payments of the largest amount to overflow this.
impl From<u128> for Number {
    fn from(number: u128) -> Self {
        Self(number as i128)
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct Complete {
    /// The answer is the ledger at this time: it counts every payment up to it, and none later.
    pub complete_until: String,
    /// The same, in Unix microseconds.
    complete_until_us: Number,
    /// It rises with each restore of the ledger.
    epoch: u32,
}

impl Complete {
    pub fn new(epoch: u32, until_us: u64) -> Self {
        Self { complete_until: show_time(until_us), complete_until_us: until_us.into(), epoch }
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct Coin {
    /// The ID of the payment that made it, a colon, and the index of the output.
    #[schema(value_type = String)]
    coin: CoinId,
    amount: Number,
}

impl From<Input> for Coin {
    fn from(input: Input) -> Self {
        Self { coin: input.coin, amount: input.amount.get().into() }
    }
}

/// What one payment means to one owner, in one asset. At most one of `received` and `sent` is above zero.
#[derive(Serialize, ToSchema)]
pub(crate) struct Payment {
    /// Absent for the founding asset.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Asset::is_founding")]
    asset: Asset,
    #[schema(value_type = String)]
    id: PaymentId,
    /// `transfer`, `mint`, `redeem`, or `seize` if the freeze authority has moved a frozen owner's coins.
    #[schema(value_type = String)]
    kind: PaymentKind,
    time: String,
    timestamp_us: Number,
    /// Income: by how much the owner's outputs exceed its inputs.
    received: Number,
    /// By how much its inputs exceed its outputs.
    sent: Number,
    /// Its own money that came back. It is zero unless the owner paid.
    change: Number,
    /// Present if the owner also paid in another asset. Such a payment settles no invoice.
    #[schema(required = false)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_exchange: bool,
    /// Null if it is not UTF-8.
    reference: Option<String>,
    reference_hex: String,
    /// The first four payers if the owner received money, and otherwise the first four payees.
    #[schema(value_type = Vec<String>)]
    counterparties: Vec<Address>,
    /// The owner's coins that the payment made. They may have been spent since.
    coins: Vec<Coin>,
    /// The owner's coins that it spent, if `with_spent` was given.
    #[serde(skip_serializing_if = "Option::is_none")]
    spent: Option<Vec<Coin>>,
    /// The owner's balance after it. A webhook has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    balance: Option<Number>,
}

impl Payment {
    pub(super) fn listed(entry: &Entry, with_spent: bool) -> Self {
        Self { spent: with_spent.then(|| entry.posting.spent().map(Coin::from).collect()), ..entry.into() }
    }
}

impl From<&Posting> for Payment {
    fn from(posting: &Posting) -> Self {
        Self {
            asset: posting.account().asset,
            is_exchange: posting.is_exchange(),
            id: posting.id,
            kind: posting.kind(),
            time: show_time(posting.timestamp_us),
            timestamp_us: posting.timestamp_us.into(),
            received: posting.received().into(),
            sent: posting.sent().into(),
            change: posting.change().into(),
            reference: String::from_utf8(posting.reference.clone()).ok(),
            reference_hex: hex::encode(&posting.reference),
            counterparties: posting.counterparties.iter().copied().map(Address).collect(),
            coins: posting.made().map(Coin::from).collect(),
            spent: None,
            balance: None,
        }
    }
}

impl From<&Entry> for Payment {
    fn from(entry: &Entry) -> Self {
        Self { balance: Some(entry.after.balance.into()), ..Self::from(&entry.posting) }
    }
}
