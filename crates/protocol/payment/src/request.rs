//! Payment requests: what a payee hands to a payer, and the rule by which a payment settles one.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::id::as_text;
use crate::{
    Address, Amount, Asset, LedgerId, MAX_REFERENCE_BYTES, ParseError, Payment, PublicKey, RANDOM_NONCES,
};

const SCHEME: &str = "tollgate";
/// What a refund's reference begins with.
pub const REFUND_PREFIX: &str = "refund:";

/// An invoice, written `tollgate:ADDRESS?amount=250&reference=order-42&ledger=ID`.
#[derive(Clone, PartialEq, Eq)]
pub struct PaymentRequest {
    address: Address,
    query: Query,
}

/// The ledger comes last and has a fixed length, so a request that is cut short anywhere is refused.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Query {
    amount: Option<Amount>,
    /// `None` is the founding asset.
    asset: Option<Asset>,
    reference: String,
    ledger: LedgerId,
}

impl PaymentRequest {
    /// `reference` names the invoice, so never use one twice. Without an amount, the payer chooses it.
    pub fn new(
        ledger: LedgerId,
        address: Address,
        amount: Option<Amount>,
        reference: &str,
    ) -> Result<Self, ParseError> {
        // Decoders put the replacement character in place of bytes that are not UTF-8.
        let is_text = !reference.contains(char::REPLACEMENT_CHARACTER);
        if !is_text || !(1..=MAX_REFERENCE_BYTES).contains(&reference.len()) {
            return Err(ParseError::Reference);
        }
        Ok(Self { address, query: Query { amount, asset: None, reference: reference.into(), ledger } })
    }

    /// The same request for another asset. A new one is for the founding asset.
    pub fn of(mut self, asset: Asset) -> Self {
        self.query.asset = Some(asset).filter(|it| !it.is_founding());
        self
    }

    pub fn asset(&self) -> Asset {
        self.query.asset.unwrap_or_default()
    }

    /// A payer must check that this is the ledger on which it pays.
    pub fn ledger(&self) -> LedgerId {
        self.query.ledger
    }

    pub fn address(&self) -> Address {
        self.address
    }

    pub fn amount(&self) -> Option<Amount> {
        self.query.amount
    }

    pub fn reference(&self) -> &str {
        &self.query.reference
    }

    /// Whether the payment has this reference and pays enough of its asset. It must be known to be accepted on this ledger.
    pub fn is_settled_by(&self, accepted: &Payment) -> bool {
        accepted.reference() == self.reference().as_bytes()
            && accepted.paid_to(self.address.0, self.asset()) >= self.amount().map_or(1, Amount::get)
    }
}

impl Payment {
    /// What others pay to `payee` in this asset. It is zero if the payee owns an input, since its outputs are then change, or bought.
    /// It is zero for the payee's own [receipt](Self::is_receipt_of) too.
    pub fn paid_to(&self, payee: PublicKey, asset: Asset) -> u64 {
        if self.inputs().any(|input| input.owner == payee) || self.is_receipt_of(payee) {
            return 0;
        }
        self.outputs().filter(|it| (it.owner, it.asset) == (payee, asset)).map(|it| it.amount.get()).sum()
    }

    /// Whether it is the record by which the wallet with this main key has taken an invoice. Its reference is the invoice's
    /// public key, and it is paid to the main key, by that key or the invoice's. Only its nonce tells the latter from a
    /// customer's payment whose reference is her own key.
    pub fn is_receipt_of(&self, main: PublicKey) -> bool {
        let named = str::from_utf8(self.reference()).ok().and_then(|it| it.parse::<PublicKey>().ok());
        let is_marked = self.input_count() == 1 && !RANDOM_NONCES.contains(&self.nonce());
        named
            .zip(self.inputs().next())
            .is_some_and(|(named, first)| first.owner == main || (first.owner == named && is_marked))
            && self.outputs().all(|output| output.owner == main)
    }
}

impl fmt::Display for PaymentRequest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let query = serde_urlencoded::to_string(&self.query).expect("every field is text");
        write!(f, "{SCHEME}:{}?{query}", self.address)
    }
}

impl FromStr for PaymentRequest {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parts = text.trim().split_once(':').filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME));
        let (address, query) = parts.and_then(|(_, rest)| rest.split_once('?')).ok_or(ParseError::Request)?;
        let Query { amount, asset, reference, ledger } =
            serde_urlencoded::from_str(query).map_err(|_| ParseError::Request)?;
        if asset == Some(Asset::FOUNDING) {
            return Err(ParseError::Asset);
        }
        Ok(Self::new(ledger, address.parse()?, amount, &reference)?.of(asset.unwrap_or_default()))
    }
}

as_text!(PaymentRequest);

/// Either of the things that a payee hands out.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Payee {
    Address(Address),
    Request(PaymentRequest),
}

impl Payee {
    pub fn address(&self) -> Address {
        match self {
            Self::Address(address) => *address,
            Self::Request(request) => request.address,
        }
    }
}

impl FromStr for Payee {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        if text.contains(':') { text.parse().map(Self::Request) } else { text.parse().map(Self::Address) }
    }
}
