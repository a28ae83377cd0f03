//! One transfer of a request, from its terms to a lane's order, and from the verdict to its result.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::http::StatusCode;
use futures::future::join_all;
use tokio::time::timeout;
use tollgate_api::{ApiError, Denied};
use tollgate_client::FoundPayment;
use tollgate_client::index::refund_reference;
use tollgate_index_store::{Account, Layout, NONCE_OF_THE_REST, Terms};
use tollgate_payment::{Amount, MAX_REFERENCE_BYTES, Output, Payment, PublicKey, RANDOM_NONCES};
use tollgate_proto::v1::Access;

use super::{Body, Outcome, Refund, Transfer};
use crate::api::caller::{covered_until_us, end_us};
use crate::api::{Api, assets};
use crate::opening::{check_ledger, within_time};
use crate::present::Moment;
use crate::transfers::{self, Obstacle, Order, PART_PAYEES, Part, Verdict, payees_in};

const MAX_KEY_BYTES: usize = 255;
const RETRY_AFTER_MS: u32 = 20;
/// For a payout that waits for money.
const SLOW_RETRY_AFTER_MS: u32 = 1_000;
const NO_CLUSTER: &str = "the index cannot ask the cluster";
/// Without a status, the caller submits the body again, and so learns it.
const STATUS_WITHIN: Duration = Duration::from_secs(1);

pub(super) struct Call {
    account: Account,
    key: String,
    /// A refund has none until its sale has been read.
    payees: Arc<[Output]>,
    terms: Arc<[OnceLock<Terms>]>,
    reference: Vec<u8>,
    nonce: u64,
    refund: Option<Refund>,
    sale: Option<transfers::Refund>,
    /// The ledger lacked the sale at the last look. A restore may have lost it, and kept this key's refund.
    lacks_sale: bool,
    /// A time of the ledger from after the call began.
    after_us: Option<u64>,
    /// That of its last order.
    needed: Moment,
    /// Without one, it waits for `reason`.
    outcome: Option<Outcome>,
    reason: &'static str,
}

impl Call {
    pub fn new(transfer: Transfer) -> Self {
        let checked = transfer.checked_reference();
        let Transfer { from, key, asset, to, refund, after, .. } = transfer;
        let payees =
            Arc::<[_]>::from_iter(to.iter().map(|it| Output::new(it.address.0, it.amount).of(asset)));
        let mut call = Self {
            account: Account { owner: from.0, asset },
            key,
            nonce: match refund {
                Some(Refund { amount: None, .. }) => NONCE_OF_THE_REST,
                _ if payees.len() > PART_PAYEES => nonce_of(&payees),
                _ => 0,
            },
            terms: payees.chunks(PART_PAYEES).map(|_| OnceLock::new()).collect(),
            payees,
            reference: Vec::new(),
            refund,
            sale: None,
            lacks_sale: false,
            after_us: after.map(|it| it.0).filter(|it| *it > 0),
            needed: Moment::default(),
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
        self.outcome.unwrap_or(Outcome::Wait {
            reason: self.reason.into(),
            retry_after_ms: RETRY_AFTER_MS,
            after,
        })
    }

    /// `None` if it is refused or must wait. `access` is `None` for another owner's token.
    pub async fn order(&mut self, api: &Api, access: Option<Access>) -> Option<Order> {
        let Some(access) = access else {
            self.refuse(Denied::OtherOwner.into());
            return None;
        };
        self.reason = NO_CLUSTER;
        let opened_us = access.opened_us.or((access.epoch == 0).then_some(0))?;
        let mut needed_us = 0;
        if let Some(refund) = self.refund {
            if let Err(error) = self.read_sale(api, refund, &access).await {
                self.refuse(error);
            }
            // Refunds that were made without the index count too, and a restore may have lost some that can be sent again.
            needed_us = self.sale.map_or(0, |_| end_us(access.last_lost_expiry));
            if (self.sale.is_none() && !self.lacks_sale) || !self.learn_present(api).await {
                return None;
            }
        }
        self.needed = (access.epoch, needed_us.max(self.after_us.unwrap_or(0)));
        Some(Order {
            account: self.account,
            key: self.key.clone(),
            nonce: self.nonce,
            reference: self.reference.clone(),
            payees: self.payees.clone(),
            terms: self.terms.clone(),
            refund: self.sale,
            needed: self.needed,
            opened_us,
        })
    }

    /// Takes the verdict on its order. Returns whether it has another order at once.
    pub async fn take(&mut self, api: &Api, verdict: Verdict) -> bool {
        if let (true, Some(refund)) = (self.lacks_sale, self.refund) {
            self.answer_by_key(api, refund, &verdict).await;
            return false;
        }
        let parts = join_all(verdict.parts.into_iter().map(|it| with_status(api, it))).await;
        let verdict = Verdict { parts, ..verdict };
        let Some(first_unpaid) = verdict.parts.iter().position(|it| it.id().is_none()) else {
            self.outcome =
                Some(Outcome::Paid { payments: verdict.parts.iter().filter_map(Part::id).collect() });
            return false;
        };
        let bodies = self.bodies_in(&verdict);
        self.outcome = match &verdict.obstacle {
            _ if !bodies.is_empty() => Some(Outcome::Sign { bodies }),
            Obstacle::Wait(reason) => {
                self.reason = reason;
                None
            }
            Obstacle::NeedsPresent => return self.learn_present(api).await,
            Obstacle::NeedsWallet(main_key) => return self.count_wallet(api, *main_key).await.is_some(),
            Obstacle::Short { balance } if verdict.end_of_gaps().is_some() => {
                Some(self.wait_for_money(*balance, &verdict.parts))
            }
            refusal => {
                let payees_paid = payees_in(first_unpaid, self.payees.len()).start;
                Some(Outcome::Refused { error: self.error_of(api, refusal).await, payees_paid })
            }
        };
        false
    }

    /// None follows a part that has no body, since that might then be left as a gap.
    fn bodies_in(&self, Verdict { parts, obstacle }: &Verdict) -> Vec<Body> {
        let mut bodies = Vec::new();
        for (number, part) in parts.iter().enumerate() {
            let payees = payees_in(number, self.payees.len());
            let show =
                |body: &Payment, count| Body { body: hex::encode(body.body()), first: payees.start, count };
            match (part, obstacle) {
                (Part::Paid(_), _) => continue,
                (Part::New(body) | Part::Repeat(body), _) => {
                    bodies.push(show(body, payees.len()));
                    continue;
                }
                (Part::Unpaid, Obstacle::Merge(merges)) => bodies.extend(merges.iter().map(|it| show(it, 0))),
                (Part::Unpaid, _) => {}
            }
            break;
        }
        bodies
    }

    /// A refusal can only say that the first payees are paid, so a payout with a gap gets none.
    fn wait_for_money(&self, balance: u128, parts: &[Part]) -> Outcome {
        let (mut paid, mut first) = (Vec::new(), 0);
        for run in parts.chunk_by(|a, b| a.is_unpaid() == b.is_unpaid()) {
            let end = self.payees.len().min(first + run.len() * PART_PAYEES);
            paid.extend((!run[0].is_unpaid()).then(|| format!("{} to {end}", first + 1)));
            first = end;
        }
        let (balance, paid) = (self.account.asset.show(balance), paid.join(", "));
        let reason = format!(
            "the balance is only {balance}, and the payout has paid exactly its payees {paid}, counting from 1, so fund it"
        );
        Outcome::Wait { reason, retry_after_ms: SLOW_RETRY_AFTER_MS, after: self.after_us.map(Into::into) }
    }

    /// Without the sale, only the key's own payment can say whom the refund paid, and how much.
    async fn answer_by_key(&mut self, api: &Api, refund: Refund, verdict: &Verdict) {
        match (&verdict.parts[0], &verdict.obstacle) {
            (Part::Paid(id), _) => {
                let Ok(FoundPayment::Accepted { signed, .. }) = api.client.payment(*id).await else { return };
                let Account { owner, asset } = self.account;
                let wanted = signed.payment().outputs().find(|it| it.owner != owner).map(|paid| {
                    let payee = refund.address.map_or(paid.owner, |it| it.0);
                    Output::new(payee, refund.amount.unwrap_or(paid.amount)).of(asset)
                });
                if Terms::new(self.nonce, &self.reference, wanted) == Terms::of(signed.payment()) {
                    self.outcome = Some(Outcome::Paid { payments: vec![*id] });
                } else {
                    self.refuse(self.error_of(api, &Obstacle::KeyReused).await);
                }
            }
            (Part::Repeat(_), _) => self.reason = "this key has a body that may yet be accepted",
            (_, Obstacle::Wait(reason)) => self.reason = reason,
            (_, refused) => self.refuse(self.error_of(api, refused).await),
        }
    }

    /// An unknown asset is named only in place of another refusal, so a node that is behind cannot have a paid key refused.
    async fn error_of(&self, api: &Api, obstacle: &Obstacle) -> ApiError {
        let asset = self.account.asset;
        let found_nothing = matches!(obstacle, Obstacle::Short { balance: 0 } | Obstacle::Unused);
        if found_nothing && api.assets.has(&api.client, asset).await == Ok(false) {
            return assets::unknown(asset);
        }
        match obstacle {
            Obstacle::Short { balance } => {
                conflict("insufficient_funds", format!("the balance is only {}", asset.show(balance)))
            }
            Obstacle::ExceedsSale { left } => conflict(
                "refund_exceeds_sale",
                format!("{} of that payment is left to refund", asset.show(left)),
            ),
            Obstacle::Unused => conflict(
                "no_such_sale",
                "the ledger has no such payment from others to the owner, in this asset",
            )
            .at_field("refund.payment"),
            Obstacle::Moved => conflict(
                "sale_moved",
                "a wallet has moved that payment's coin to its main key, so refund with the wallet",
            )
            .at_field("refund.payment"),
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

    /// Takes off the sale what this key has refunded beyond its own part. That is final, since today's wallet moves the coin
    /// before it refunds more. `None` if the call must wait.
    async fn count_wallet(&mut self, api: &Api, main_key: PublicKey) -> Option<()> {
        let (sale, account) = (self.sale.as_mut()?, Account { owner: main_key, ..self.account });
        self.reason = NO_CLUSTER;
        let Ok(FoundPayment::Accepted { signed, .. }) = api.client.payment(sale.id).await else {
            return None;
        };
        self.reason = "the index has yet to read the refunds of the wallet that has this invoice's key";
        let number = Layout::database_of(&main_key, api.index.databases.len());
        let read = async {
            let mut snapshot = api.index.databases[number].snapshot(account).await?;
            check_ledger(&api.index, &snapshot.state)?;
            let has_all = (snapshot.state.epoch, snapshot.complete_until_us) >= self.needed
                && snapshot.has_every_key().await?;
            let refunded = snapshot.sent_with(account, &self.reference).await?;
            snapshot.close().await.map(|()| has_all.then_some(refunded))
        };
        let warn = |error: &anyhow::Error| tracing::warn!("cannot count a wallet's refunds: {error:#}");
        let refunded = within_time(number, read).await.inspect_err(warn).ok()??;
        let beyond = refunded.saturating_sub(signed.payment().paid_to(main_key, account.asset));
        (sale.sale, sale.counts_wallet) = (sale.sale.saturating_sub(beyond), true);
        Some(())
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
        let Some(sale) = Amount::new(signed.payment().paid_to(owner, asset)) else {
            return Err(self.error_of(api, &Obstacle::Unused).await);
        };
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
        self.payees = [Output::new(payee, refund.amount.unwrap_or(sale)).of(asset)].into();
        self.sale = Some(transfers::Refund {
            id: refund.payment,
            sale: sale.get(),
            counts_wallet: false,
            is_rest: refund.amount.is_none(),
        });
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

async fn with_status(api: &Api, part: Part) -> Part {
    match &part {
        Part::Repeat(body) => match timeout(STATUS_WITHIN, api.client.is_accepted(body.id())).await {
            Ok(Ok(true)) => Part::Paid(body.id()),
            _ => part,
        },
        _ => part,
    }
}

fn conflict(code: &'static str, message: impl std::fmt::Display) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, code, message)
}

/// It is never zero, which is a single payment's.
fn nonce_of(payees: &[Output]) -> u64 {
    let hash = u128::from_be_bytes(Terms::new(0, &[], payees.iter().copied()).to_bytes());
    1 + hash as u64 % (RANDOM_NONCES.end - 1)
}
