//! What the index answers.

use std::num::ParseIntError;

use serde::{Deserialize, Serialize};
use tollgate_payment::{
    Address, Amount, Asset, CoinId, Input, PaymentId, PaymentKind, PaymentRequest, PublicKey,
};

/// A number that JSON carries as a string. Unlike an [`Amount`], it may be zero, or exceed 2^64.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Whole(pub u128);

impl TryFrom<String> for Whole {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, ParseIntError> {
        text.parse().map(Self)
    }
}

impl From<Whole> for String {
    fn from(whole: Whole) -> Self {
        whole.0.to_string()
    }
}

#[derive(Debug, Clone, Deserialize)]
pub struct Balance {
    pub balance: Whole,
    /// How many unspent coins make it up.
    pub coins: u64,
    /// It counts every payment up to this timestamp, and none later.
    pub complete_until_us: Whole,
}

/// What one payment means to one owner.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: PaymentId,
    pub kind: PaymentKind,
    /// Of all its amounts. An exchange is one entry in each asset.
    #[serde(default, skip_serializing_if = "Asset::is_founding")]
    pub asset: Asset,
    /// Whether the owner also paid in another asset.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_exchange: bool,
    /// In RFC 3339.
    pub time: String,
    pub timestamp_us: Whole,
    pub received: Whole,
    pub sent: Whole,
    /// The owner's own money that came back.
    pub change: Whole,
    #[serde(rename = "reference_hex", with = "hex")]
    pub reference: Vec<u8>,
    /// The first four payers if the owner received money, and otherwise the first four payees.
    pub counterparties: Vec<Address>,
    /// The owner's coins that the payment made. They may have been spent since.
    pub coins: Vec<OwnCoin>,
    /// The owner's coins that it spent, if they were asked for.
    #[serde(default, skip_serializing)]
    pub(crate) spent: Vec<OwnCoin>,
    /// The owner's balance after it. A webhook has none.
    pub balance: Option<Whole>,
}

impl Entry {
    /// The reference, if it is a public key in hexadecimal.
    pub(crate) fn named_key(&self) -> Option<PublicKey> {
        str::from_utf8(&self.reference).ok()?.parse().ok()
    }

    /// [`PaymentRequest::is_settled_by`], for an entry of the request's address.
    pub(super) fn settles(&self, request: &PaymentRequest) -> bool {
        self.reference == request.reference().as_bytes()
            && (self.asset, self.change.0, self.is_exchange) == (request.asset(), 0, false)
            && self.received.0 >= request.amount().map_or(1, Amount::get).into()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnCoin {
    pub coin: CoinId,
    pub amount: Amount,
}

#[derive(Clone, Deserialize)]
pub struct Webhook {
    pub id: String,
    pub secret: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct ListedWebhook {
    pub id: String,
    pub url: String,
    /// Why its latest deliveries have failed, if they have.
    pub trouble: Option<String>,
}

#[derive(Deserialize)]
pub(crate) struct EntryPage {
    pub payments: Vec<Entry>,
    pub start_us: Whole,
    /// An index of 1.2.0 does not know it.
    pub start_clock_us: Option<Whole>,
    #[serde(flatten)]
    pub extent: Extent,
}

/// How far a list of payments reaches, and what restores may have taken from it.
#[derive(Debug, Clone, Copy, Default, Deserialize)]
pub(crate) struct Extent {
    pub epoch: u32,
    pub complete_until_us: Whole,
    #[serde(default)]
    lost_until_us: Whole,
    #[serde(default)]
    pub last_loss_us: Whole,
    #[serde(default)]
    pub covered_until_us: Whole,
}

impl Extent {
    pub fn may_have_lost(&self, id: PaymentId) -> bool {
        u128::from(id.expiry().0) * 1_000_000 < self.lost_until_us.0
    }

    pub fn may_lost_payments_return(&self) -> bool {
        self.complete_until_us < self.lost_until_us
    }
}

#[derive(Deserialize)]
pub(super) struct CoinPage {
    pub coins: Vec<OwnCoin>,
}

impl CoinPage {
    pub fn inputs(self, Address(owner): Address, asset: Asset) -> Vec<Input> {
        self.coins.iter().map(|it| Input::new(it.coin, owner, it.amount).of(asset)).collect()
    }
}

#[derive(Deserialize)]
pub(super) struct InAsset<T> {
    #[serde(default)]
    pub asset: Asset,
    #[serde(flatten)]
    pub reply: T,
}

#[derive(Deserialize)]
pub(super) struct BalanceList {
    pub balances: Vec<InAsset<ListedBalance>>,
}

#[derive(Deserialize)]
pub(super) struct ListedBalance {
    pub balance: Whole,
}

#[derive(Deserialize)]
pub(super) struct Paged<T> {
    #[serde(flatten)]
    pub page: T,
    pub next_cursor: Option<String>,
}

#[derive(Deserialize)]
pub(super) struct WebhookList {
    pub webhooks: Vec<ListedWebhook>,
    #[serde(default)]
    pub revision: u64,
}
