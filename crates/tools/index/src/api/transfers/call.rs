//! One transfer of a request, from its terms to the lanes' orders, and from their verdicts to its result.
//!
//! A payout has a part for each 1,000 payees, with a key of its own. Every part's nonce is a hash of the whole list, and the
//! first part is paid before any other is made. So a key cannot go on with another list.

use std::time::Duration;

use axum::http::StatusCode;
use futures::future::join_all;
use sha2::{Digest, Sha256};
use tokio::time::timeout;
use tollgate_api::{ApiError, Denied};
use tollgate_client::FoundPayment;
use tollgate_client::index::refund_reference;
use tollgate_index_store::{Account, Terms};
use tollgate_payment::{
    Amount, MAX_REFERENCE_BYTES, Output, Payment, PaymentId, PublicKey, RANDOM_NONCES, TransferKey,
};
use tollgate_proto::v1::Access;

use super::{Body, Outcome, Refund, Transfer};
use crate::api::Api;
use crate::api::caller::{covered_until_us, end_us};
use crate::transfers::{self, Order, Verdict};

const MAX_KEY_BYTES: usize = 255;
const PART_PAYEES: usize = 1_000;
const PARTS_AT_ONCE: usize = 16;
/// A refund of all that is left has other terms than one of any amount.
const NONCE_OF_THE_REST: u64 = 1;
const RETRY_AFTER_MS: u32 = 20;
const NO_CLUSTER: &str = "the index cannot ask the cluster";
/// Without a status, the caller submits the body again, and so learns it.
const STATUS_WITHIN: Duration = Duration::from_secs(1);

pub(super) struct Call {
    account: Account,
    key: String,
    /// A refund has none until its sale has been read.
    payees: Vec<Output>,
    reference: Vec<u8>,
    nonce: u64,
    refund: Option<Refund>,
    sale: Option<transfers::Refund>,
    /// The ledger lacked the sale at the last look. A restore may have lost it, and kept this key's refund.
    lacks_sale: bool,
    /// A time of the ledger from after the call began.
    after_us: Option<u64>,
    /// Of the first parts.
    paid: Vec<PaymentId>,
    /// Without one, it waits for `reason`.
    outcome: Option<Outcome>,
    reason: &'static str,
}

impl Call {
    pub fn new(transfer: Transfer) -> Self {
        let checked = transfer.checked_reference();
        let Transfer { from, key, asset, to, refund, after, .. } = transfer;
        let payees = Vec::from_iter(to.iter().map(|it| Output::new(it.address.0, it.amount).of(asset)));
        let mut call = Self {
            account: Account { owner: from.0, asset },
            key,
            nonce: match refund {
                Some(Refund { amount: None, .. }) => NONCE_OF_THE_REST,
                _ if payees.len() > PART_PAYEES => nonce_of(&payees),
                _ => 0,
            },
            payees,
            reference: Vec::new(),
            refund,
            sale: None,
            lacks_sale: false,
            after_us: after.map(|it| it.0).filter(|it| *it > 0),
            paid: Vec::new(),
            outcome: None,
            reason: "",
        };
        match checked {
            Ok(reference) => call.reference = reference,
            Err(error) => call.refuse(error),
        }
        call
    }

    pub fn owner(&self) -> PublicKey {
        self.account.owner
    }

    pub fn waits(&self) -> bool {
        self.outcome.is_none()
    }

    pub fn into_outcome(self) -> Outcome {
        let after = self.after_us.map(Into::into);
        self.outcome.unwrap_or(Outcome::Wait { reason: self.reason, retry_after_ms: RETRY_AFTER_MS, after })
    }

    /// Those of its next parts, or none if it is refused or must wait. `access` is `None` for another owner's token.
    pub async fn orders(&mut self, api: &Api, access: Option<Access>) -> Vec<Order> {
        let Some(access) = access else {
            self.refuse(Denied::OtherOwner.into());
            return Vec::new();
        };
        self.reason = NO_CLUSTER;
        let Some(opened_us) = access.opened_us.or((access.epoch == 0).then_some(0)) else {
            return Vec::new();
        };
        let mut needed_us = 0;
        if let Some(refund) = self.refund {
            if let Err(error) = self.read_sale(api, refund, &access).await {
                self.refuse(error);
            }
            // Refunds that were made without the index count too, and a restore may have lost some that can be sent again.
            needed_us = self.sale.map_or(0, |_| end_us(access.last_lost_expiry));
            if (self.sale.is_none() && !self.lacks_sale) || !self.learn_present(api).await {
                return Vec::new();
            }
        }
        let parts = self.payees.chunks(PART_PAYEES).enumerate().skip(self.paid.len());
        let order = |(part, payees): (usize, &[Output])| {
            let later = if part == 0 { &self.payees[payees.len()..] } else { &[] };
            Order {
                account: self.account,
                key: ledger_key(&self.key, part * PART_PAYEES),
                nonce: self.nonce,
                reference: self.reference.clone(),
                payees: payees.into(),
                refund: self.sale,
                later: (
                    later.iter().map(|it| it.amount.get()).sum(),
                    later.len().div_ceil(PART_PAYEES).min(PARTS_AT_ONCE),
                ),
                needed: (access.epoch, needed_us.max(self.after_us.unwrap_or(0))),
                opened_us,
            }
        };
        if self.lacks_sale {
            return vec![order((0, &[]))];
        }
        parts.take(if self.paid.is_empty() { 1 } else { PARTS_AT_ONCE }).map(order).collect()
    }

    /// Takes the verdicts on its orders. Returns whether it has further orders at once.
    pub async fn take(&mut self, api: &Api, verdicts: Vec<Verdict>) -> bool {
        if let (true, Some(refund), [verdict]) = (self.lacks_sale, self.refund, &verdicts[..]) {
            self.answer_by_key(api, refund, verdict).await;
            return false;
        }
        let (first_part, mut bodies, mut refusal) = (self.paid.len(), Vec::new(), None);
        let (mut payees_paid, mut needs_present) = (self.payees.len().min(first_part * PART_PAYEES), false);
        let count = verdicts.len();
        for (verdict, part) in
            join_all(verdicts.into_iter().map(|it| with_status(api, it))).await.into_iter().zip(first_part..)
        {
            let first = part * PART_PAYEES;
            let count = PART_PAYEES.min(self.payees.len() - first);
            let show = |body: &Payment, count| Body { body: hex::encode(body.body()), first, count };
            match verdict {
                Verdict::Paid(id) => {
                    self.paid.extend((self.paid.len() == part).then_some(id));
                    payees_paid += count;
                }
                Verdict::New(body) | Verdict::Repeat(body) => bodies.push(show(&body, count)),
                Verdict::Merge(merges) => bodies.extend(merges.iter().map(|it| show(it, 0))),
                Verdict::Wait(reason) => self.reason = reason,
                Verdict::NeedsPresent => needs_present = true,
                Verdict::Short { .. } if self.after_us.is_none() => needs_present = true,
                refused => refusal = refusal.or(Some(self.error_of(&refused))),
            }
        }
        if count == 0 {
            return false;
        } else if !bodies.is_empty() {
            self.outcome = Some(Outcome::Sign { bodies });
        } else if let Some(error) = refusal {
            self.outcome = Some(Outcome::Refused { error, payees_paid });
        } else if payees_paid == self.payees.len() {
            self.outcome = Some(Outcome::Paid { payments: std::mem::take(&mut self.paid) });
        } else {
            return self.paid.len() == first_part + count || (needs_present && self.learn_present(api).await);
        }
        false
    }

    /// Without the sale, only the key's own payment can say whom the refund paid, and how much.
    async fn answer_by_key(&mut self, api: &Api, refund: Refund, verdict: &Verdict) {
        match verdict {
            Verdict::Paid(id) => {
                let Ok(FoundPayment::Accepted { signed, .. }) = api.client.payment(*id).await else { return };
                let Account { owner, asset } = self.account;
                let wanted = signed.payment().outputs().find(|it| it.owner != owner).map(|paid| {
                    let payee = refund.address.map_or(paid.owner, |it| it.0);
                    Output::new(payee, refund.amount.unwrap_or(paid.amount)).of(asset)
                });
                if Terms::new(self.nonce, &self.reference, wanted) == Terms::of(signed.payment()) {
                    self.outcome = Some(Outcome::Paid { payments: vec![*id] });
                } else {
                    self.refuse(self.error_of(&Verdict::KeyReused));
                }
            }
            Verdict::Repeat(_) => self.reason = "this key has a body that may yet be accepted",
            Verdict::Wait(reason) => self.reason = reason,
            refused => self.refuse(self.error_of(refused)),
        }
    }

    fn error_of(&self, verdict: &Verdict) -> ApiError {
        let asset = self.account.asset;
        match verdict {
            Verdict::Short { balance } => {
                conflict("insufficient_funds", format!("the balance is only {}", asset.show(balance)))
            }
            Verdict::ExceedsSale { left } => conflict(
                "refund_exceeds_sale",
                format!("{} of that payment is left to refund", asset.show(left)),
            ),
            Verdict::Unused => {
                conflict("no_such_sale", "the ledger has no such payment to the owner, in this asset")
                    .at_field("refund.payment")
            }
            _ => conflict("key_reused", "this key has paid, or is paying, on other terms").at_field("key"),
        }
    }

    fn refuse(&mut self, error: ApiError) {
        self.outcome = Some(Outcome::Refused { error, payees_paid: 0 });
    }

    async fn learn_present(&mut self, api: &Api) -> bool {
        if self.after_us.is_none() {
            self.after_us = api.index.clock.present().await.ok().map(|it| it.1);
        }
        self.after_us.is_some()
    }

    /// It leaves the sale unknown if the cluster does not answer.
    async fn read_sale(&mut self, api: &Api, refund: Refund, access: &Access) -> Result<(), ApiError> {
        if self.sale.is_some() {
            return Ok(());
        }
        self.lacks_sale = false;
        let Ok(found) = api.client.payment(refund.payment).await else { return Ok(()) };
        let Account { owner, asset } = self.account;
        let FoundPayment::Accepted { signed, timestamp_us } = found else {
            self.lacks_sale = true;
            return Ok(());
        };
        let sale = Amount::new(signed.payment().paid_to(owner, asset))
            .ok_or_else(|| self.error_of(&Verdict::Unused))?;
        if timestamp_us <= covered_until_us(access) {
            return Err(conflict(
                "refund_unknown",
                "a coin that a restore has covered may be a refund of that payment",
            ));
        }
        let payee = refund.address.map(|it| it.0).or(signed.sole_payer()).ok_or_else(|| {
            conflict("payer_unknown", "that payment has no one plain payer, so give the address")
                .at_field("refund.address")
        })?;
        self.payees = vec![Output::new(payee, refund.amount.unwrap_or(sale)).of(asset)];
        self.sale = Some(transfers::Refund { sale: sale.get(), is_rest: refund.amount.is_none() });
        Ok(())
    }
}

impl Transfer {
    fn checked_reference(&self) -> Result<Vec<u8>, ApiError> {
        let bad = |field: &str, why: &str| Err(ApiError::bad_request(why).at_field(field));
        let payees = self.to.iter().map(|it| (Some(it.address), Some(it.amount)));
        let mut payees = payees.chain(self.refund.map(|it| (it.address, it.amount)));
        if !(1..=MAX_KEY_BYTES).contains(&self.key.len()) {
            return bad("key", "a key has 1 to 255 bytes");
        }
        if payees.clone().filter_map(|it| it.1).map(|it| u128::from(it.get())).sum::<u128>() >= 1 << 63 {
            return bad("to", "the amounts must add up to less than 2^63");
        }
        if payees.any(|it| it.0 == Some(self.from)) {
            return bad("to", "the owner cannot be a payee");
        }
        match (self.refund, self.to.is_empty(), &self.reference_hex) {
            (Some(refund), true, None) => Ok(refund_reference(refund.payment).into()),
            (Some(_), ..) => bad("refund", "a refund has no `to` or `reference_hex`"),
            (None, true, _) => bad("to", "give a payee, or a refund"),
            (None, false, digits) => match hex::decode(digits.as_deref().unwrap_or_default()) {
                Ok(bytes) if bytes.len() <= MAX_REFERENCE_BYTES => Ok(bytes),
                _ => bad("reference_hex", "a reference is up to 64 bytes, in hexadecimal"),
            },
        }
    }
}

async fn with_status(api: &Api, verdict: Verdict) -> Verdict {
    match &verdict {
        Verdict::Repeat(body) => match timeout(STATUS_WITHIN, api.client.is_accepted(body.id())).await {
            Ok(Ok(true)) => Verdict::Paid(body.id()),
            _ => verdict,
        },
        _ => verdict,
    }
}

fn conflict(code: &'static str, message: impl std::fmt::Display) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, code, message)
}

/// The key in the body that pays from this payee on.
fn ledger_key(key: &str, first: usize) -> TransferKey {
    let hash = Sha256::new_with_prefix("tollgate/transfer/v1")
        .chain_update((first as u32).to_be_bytes())
        .chain_update(key);
    hash.finalize()
        .first_chunk()
        .copied()
        .and_then(TransferKey::new)
        .expect("nobody can find a hash of zeros")
}

/// It is never zero, which is a single payment's.
fn nonce_of(payees: &[Output]) -> u64 {
    let hash = u128::from_be_bytes(Terms::new(0, &[], payees.iter().copied()).to_bytes());
    1 + hash as u64 % (RANDOM_NONCES.end - 1)
}
