//! What a caller asks of the index's `POST /v1/transfers`, what comes back, and the check of that.
//!
//! The index holds no key, so a body is safe to sign only once it is known to pay what was asked, and nobody else.

use std::collections::HashSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tollgate_payment::{
    Address, Amount, Asset, MAX_REFERENCE_BYTES, Output, Payment, PaymentId, PaymentKind,
};

use super::TransferError;
use crate::index::refund_reference;

pub(super) const MAX_PAYEES: usize = 100_000;
const MAX_KEY_BYTES: usize = 255;

/// Names a transfer, and says what it is in and for. A key alone converts into it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Details {
    /// Text of 1 to 255 bytes. It belongs to the payer.
    pub key: String,
    pub asset: Asset,
    /// It is no secret. A refund has its own.
    pub reference: Vec<u8>,
}

impl<T: Into<String>> From<T> for Details {
    fn from(key: T) -> Self {
        Self { key: key.into(), ..Self::default() }
    }
}

/// Pays back all or part of a payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Refund {
    #[serde(rename = "payment")]
    pub sale: PaymentId,
    /// By default all that is left.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount: Option<Amount>,
    /// By default the sale's payer, which must then be one plain key.
    #[serde(rename = "address", skip_serializing_if = "Option::is_none")]
    pub to: Option<Address>,
}

#[derive(Debug, Clone, Copy, Serialize)]
struct Payee {
    address: Address,
    amount: Amount,
}

#[derive(Debug, Clone, Serialize)]
#[serde(untagged)]
enum Terms {
    Payout {
        to: Vec<Payee>,
        #[serde(rename = "reference_hex", with = "hex")]
        reference: Vec<u8>,
    },
    Refund {
        refund: Refund,
    },
}

/// An item of the request.
#[derive(Debug, Clone, Serialize)]
pub(crate) struct Order {
    from: Address,
    key: String,
    #[serde(skip_serializing_if = "Asset::is_founding")]
    pub(super) asset: Asset,
    #[serde(flatten)]
    terms: Terms,
    /// What the index has last said to this call.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) after: Option<String>,
}

/// The index's answer to an [`Order`].
#[derive(Debug, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub(super) enum Answer {
    Paid { payments: Vec<PaymentId> },
    Sign { bodies: Vec<Offer> },
    Wait { reason: String, retry_after_ms: u64, after: Option<String> },
    Refused { error: Refusal, payees_paid: usize },
}

#[derive(Debug, Deserialize)]
pub(super) struct Refusal {
    pub code: String,
    pub message: String,
}

/// A body that pays `count` payees, or that only merges the payer's coins.
#[derive(Debug, Deserialize)]
pub(super) struct Offer {
    #[serde(with = "hex")]
    body: Vec<u8>,
    first: u32,
    count: u16,
}

/// A body that has passed the check.
#[derive(Debug)]
pub(crate) struct Body {
    pub payment: Payment,
    /// The positions of those whom it pays. A merge pays nobody.
    pub payees: Range<usize>,
}

impl Order {
    pub fn payout(
        from: Address,
        payees: &[(Address, Amount)],
        details: Details,
    ) -> Result<Self, TransferError> {
        if !(1..=MAX_PAYEES).contains(&payees.len()) || details.reference.len() > MAX_REFERENCE_BYTES {
            return Err(TransferError::Invalid(
                "a transfer has 1 to 100,000 payees, and a reference of up to 64 bytes",
            ));
        }
        let to = payees.iter().map(|&(address, amount)| Payee { address, amount }).collect();
        Self::new(from, details.key, details.asset, Terms::Payout { to, reference: details.reference })
    }

    pub fn refund(from: Address, refund: Refund, details: Details) -> Result<Self, TransferError> {
        if !details.reference.is_empty() {
            return Err(TransferError::Invalid("a refund has its own reference"));
        }
        Self::new(from, details.key, details.asset, Terms::Refund { refund })
    }

    fn new(from: Address, key: String, asset: Asset, terms: Terms) -> Result<Self, TransferError> {
        if !(1..=MAX_KEY_BYTES).contains(&key.len()) {
            return Err(TransferError::Invalid("a transfer's key has 1 to 255 bytes"));
        }
        // The index would refuse the whole request, which has other callers' orders too.
        let pays_anybody = match &terms {
            Terms::Payout { to, .. } => to.iter().any(|it| it.address.0.is_weak()),
            Terms::Refund { refund } => refund.to.is_some_and(|it| it.0.is_weak()),
        };
        if pays_anybody {
            return Err(TransferError::Invalid("anybody can sign for a payee's key"));
        }
        Ok(Self { from, key, asset, terms, after: None })
    }

    pub(super) fn payees(&self) -> usize {
        match &self.terms {
            Terms::Payout { to, .. } => to.len(),
            Terms::Refund { .. } => 1,
        }
    }

    /// Takes the bodies of one answer, no two of which may pay the same payee.
    pub(super) fn check_all(&self, offers: Vec<Offer>) -> Result<Vec<Body>, TransferError> {
        let mut paid = HashSet::new();
        let check = |offer: Offer| {
            let body = self.check(offer)?;
            body.payees.clone().all(|it| paid.insert(it)).then_some(body).ok_or(TransferError::WrongBody)
        };
        offers.into_iter().map(check).collect()
    }

    fn check(&self, Offer { body, first, count }: Offer) -> Result<Body, TransferError> {
        let payment = Payment::from_body(body.into()).map_err(|_| TransferError::WrongBody)?;
        let (Address(payer), count) = (self.from, usize::from(count));
        let key = Sha256::new_with_prefix("tollgate/transfer/v1").chain_update(first.to_be_bytes());
        let key = key.chain_update(&self.key).finalize();
        let is_right = payment.kind() == PaymentKind::Transfer
            && payment.inputs().all(|it| (it.owner, it.asset) == (payer, self.asset))
            && payment.outputs().skip(count).all(|change| change.owner == payer)
            && match count {
                0 => payment.outputs().count() < payment.inputs().count(),
                _ => {
                    payment.key().is_some_and(|it| it.to_bytes() == key[..16])
                        && self.is_paid_by(&payment, first as usize, count)
                }
            };
        let payees = first as usize..first as usize + count;
        is_right.then_some(Body { payment, payees }).ok_or(TransferError::WrongBody)
    }

    fn is_paid_by(&self, payment: &Payment, first: usize, count: usize) -> bool {
        let paid =
            || payment.outputs().take(count).map(|Output { owner, amount, .. }| (Address(owner), amount));
        match &self.terms {
            Terms::Payout { to, reference } => {
                let wanted = to.get(first..first + count);
                payment.reference() == reference
                    && wanted.is_some_and(|it| it.iter().map(|it| (it.address, it.amount)).eq(paid()))
            }
            Terms::Refund { refund, .. } => {
                (first, count) == (0, 1)
                    && payment.reference() == refund_reference(refund.sale).as_bytes()
                    && paid().all(|it| it == (refund.to.unwrap_or(it.0), refund.amount.unwrap_or(it.1)))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    /// The other SDKs read the same cases.
    #[test]
    fn only_the_body_that_was_asked_for_is_signed() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../sdk/transfer-vectors.json");
        let cases: Vec<Value> = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        fn read<T: serde::de::DeserializeOwned>(value: &Value) -> T {
            T::deserialize(value).unwrap()
        }
        for case in &cases {
            let (item, refund) = (&case["item"], &case["item"]["refund"]);
            let reference = hex::decode(item["reference_hex"].as_str().unwrap_or_default()).unwrap();
            let asset = read::<Option<Asset>>(&item["asset"]).unwrap_or_default();
            let (from, details) =
                (read(&item["from"]), Details { key: read(&item["key"]), asset, reference });
            let order = match item["to"].as_array() {
                Some(to) => {
                    let payees =
                        Vec::from_iter(to.iter().map(|it| (read(&it["address"]), read(&it["amount"]))));
                    Order::payout(from, &payees, details)
                }
                None => {
                    let (amount, to) = (read(&refund["amount"]), read(&refund["address"]));
                    Order::refund(from, Refund { sale: read(&refund["payment"]), amount, to }, details)
                }
            };
            let order = order.unwrap();
            assert_eq!(serde_json::to_value(&order).unwrap(), *item);
            let passes =
                |copies| order.check_all(Vec::from_iter((0..copies).map(|_| read(&case["offer"])))).is_ok();
            assert_eq!(passes(1), case["is_right"], "{}", case["name"]);
            assert_eq!(passes(2), passes(1) && case["offer"]["count"] == 0, "{}, twice", case["name"]);
        }
    }
}
