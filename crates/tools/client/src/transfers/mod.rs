//! Moving money between owners, once for each key.
//!
//! The index fixes one body for each key, and two copies of a body are one payment. So a call only asks, checks, signs and
//! submits. It keeps no state between calls, and may be dropped at any point.

mod call;
mod gatherer;
mod order;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use thiserror::Error;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout_at};
use tollgate_payment::{Address, Amount, Ledger, PaymentId};

pub(crate) use self::order::{Body, Order};
pub use self::order::{Details, Refund};
use self::{call::Call, gatherer::Gatherer, order::Answer};
use crate::client::bounded;
use crate::index::{Failure, Index, IndexError};
use crate::{Account, AccountError, Client, Error};

/// It outlasts the wait of an index that has lost its database.
const DEADLINE: Duration = Duration::from_secs(60);
/// After a failed request, or a body that was rejected. The index makes another once it has heard so too.
const PAUSE: Duration = Duration::from_millis(250);

/// After any error but `Refused` and `Invalid`, the transfer may have been paid. Repeat the call with the same key.
#[derive(Debug, Error)]
pub enum TransferError {
    /// The index will not make it, as for `insufficient_funds` or `key_reused`. That does not use up the key.
    #[error("{message} ({code})")]
    Refused {
        code: String,
        message: String,
        /// So many of the first payees have their money, and nobody else. Fund such a payout, and repeat the call.
        payees_paid: usize,
    },
    #[error("{0}")]
    Invalid(&'static str),
    #[error("the transfer is in doubt, so repeat it with the same key: {0}")]
    InDoubt(String),
    #[error("the index gave a payment that is not the one asked for, so it was not signed")]
    WrongBody,
    #[error(transparent)]
    Index(#[from] IndexError),
    #[error(transparent)]
    Account(#[from] AccountError),
    #[error(transparent)]
    Cluster(#[from] Error),
}

pub(crate) enum Step {
    Paid(Vec<PaymentId>),
    Sign(Vec<Body>),
}

/// Any number of tasks and servers may repeat a call with its key, and it pays once. A call returns once the
/// payment is final. Clones share their connections, and calls made at the same time travel in one batch.
#[derive(Debug, Clone)]
pub struct Transfers {
    client: Client,
    index: Index,
    gatherer: Gatherer,
    /// Set once the index is known to be of this ledger.
    ledger: Arc<OnceCell<Ledger>>,
    deadline: Duration,
}

impl Transfers {
    /// The index's token needs the scopes `pay` and `feed`. Call it inside a Tokio runtime.
    pub fn new(client: Client, index: Index) -> Self {
        Self {
            client,
            gatherer: Gatherer::spawn(index.clone()),
            index,
            ledger: Arc::default(),
            deadline: DEADLINE,
        }
    }

    /// How long a call may go without progress, instead of a minute.
    pub fn with_deadline(self, deadline: Duration) -> Self {
        Self { deadline: bounded(deadline), ..self }
    }

    /// Pays one address.
    pub async fn transfer(
        &self,
        from: &Account,
        to: Address,
        amount: Amount,
        details: impl Into<Details>,
    ) -> Result<PaymentId, TransferError> {
        Ok(self.payout(from, &[(to, amount)], details).await?[0])
    }

    /// Pays up to 100,000 addresses. Returns one ID for each 1,000, in order.
    pub async fn payout(
        &self,
        from: &Account,
        payees: &[(Address, Amount)],
        details: impl Into<Details>,
    ) -> Result<Vec<PaymentId>, TransferError> {
        self.carry_out(from, Order::payout(from.address(), payees, details.into())?).await
    }

    /// A sale's refunds never exceed it.
    pub async fn refund(
        &self,
        from: &Account,
        refund: Refund,
        details: impl Into<Details>,
    ) -> Result<PaymentId, TransferError> {
        Ok(self.carry_out(from, Order::refund(from.address(), refund, details.into())?).await?[0])
    }

    async fn carry_out(&self, from: &Account, mut order: Order) -> Result<Vec<PaymentId>, TransferError> {
        if order.asset.is_founding() && !self.index.asset.is_founding() {
            return Err(TransferError::Invalid(
                "the index is of one asset, and the transfer's details name none",
            ));
        }
        let mut call = Call::default();
        self.advance(from, &mut order, &mut call).await.map_err(|error| call.explain(error))
    }

    async fn advance(
        &self,
        from: &Account,
        order: &mut Order,
        call: &mut Call,
    ) -> Result<Vec<PaymentId>, TransferError> {
        let mut deadline = Instant::now() + self.deadline;
        let ledger = self.ledger(deadline).await?;
        loop {
            let bodies = match self.next_step(order, deadline).await {
                Ok(Step::Paid(ids)) => return Ok(ids),
                Ok(Step::Sign(bodies)) => timeout_at(deadline, call.sign(from, ledger, bodies))
                    .await
                    .map_err(|_| in_doubt("the signer is silent"))??,
                Err(refusal @ TransferError::Refused { payees_paid, .. }) => {
                    Some(call.paying(&(payees_paid..usize::MAX)))
                        .filter(|it| !it.is_empty())
                        .ok_or(refusal)?
                }
                Err(error) => return Err(error),
            };
            let client =
                self.client.with_deadline(self.client.timeouts.deadline.min(deadline - Instant::now()));
            let outcomes = join_all(bodies.iter().map(|it| client.submit_noting(&it.signed))).await;
            let mut has_advanced = false;
            for (body, (outcome, deferral)) in bodies.iter().zip(outcomes) {
                if outcome.is_ok() && body.payees.len() == order.payees() {
                    return Ok(vec![body.signed.id()]);
                }
                has_advanced |= call.note(body, outcome, deferral)?;
            }
            match has_advanced {
                true => deadline = Instant::now() + self.deadline,
                false => pause(PAUSE, deadline, "time ran out").await?,
            }
        }
    }

    /// Asks until the order is paid, or has bodies to sign.
    pub(crate) async fn next_step(
        &self,
        order: &mut Order,
        deadline: Instant,
    ) -> Result<Step, TransferError> {
        let mut why = String::from("the index is silent");
        loop {
            let wait;
            (wait, why) =
                match timeout_at(deadline, self.gatherer.ask(order)).await.map_err(|_| in_doubt(why))? {
                    Ok(Answer::Paid { payments }) if !payments.is_empty() => return Ok(Step::Paid(payments)),
                    Ok(Answer::Sign { bodies }) if !bodies.is_empty() => {
                        return order.check_all(bodies).map(Step::Sign);
                    }
                    Ok(Answer::Paid { .. } | Answer::Sign { .. }) => {
                        (PAUSE, "the index's answer is empty".into())
                    }
                    Ok(Answer::Refused { error, payees_paid }) => {
                        return Err(TransferError::Refused {
                            code: error.code,
                            message: error.message,
                            payees_paid,
                        });
                    }
                    Ok(Answer::Wait { reason, retry_after_ms, after }) => {
                        order.after = after.or(order.after.take());
                        (Duration::from_millis(retry_after_ms), reason)
                    }
                    Err(Failure { retry: true, message, .. }) => (PAUSE, message),
                    Err(Failure { code, message, .. }) => {
                        return Err(IndexError::Refused { code, message }.into());
                    }
                };
            pause(wait, deadline, &why).await?;
        }
    }

    async fn ledger(&self, deadline: Instant) -> Result<Ledger, TransferError> {
        let fetch = || async {
            let ledger = self.client.with_deadline(self.deadline).ledger().await?;
            self.index.clone().with_deadline(self.deadline).check_ledger(ledger.id).await?;
            Ok(ledger)
        };
        let ledger = timeout_at(deadline, self.ledger.get_or_try_init(fetch)).await;
        ledger.map_err(|_| in_doubt("the nodes or the index do not answer"))?.copied()
    }
}

async fn pause(wait: Duration, deadline: Instant, why: impl ToString) -> Result<(), TransferError> {
    if deadline - Instant::now() <= wait {
        return Err(in_doubt(why));
    }
    sleep(wait).await;
    Ok(())
}

fn in_doubt(why: impl ToString) -> TransferError {
    TransferError::InDoubt(why.to_string())
}
