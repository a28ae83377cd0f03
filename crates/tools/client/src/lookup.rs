//! Waiting for a payment's decision, and reading whole payments back from the ledger, however old they are.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use tollgate_payment::{CoinId, PaymentId, PaymentLookup, PublicKey, SignedPayment};
use tollgate_proto::v1::{Access, AccessRequest, LockerReply, LockerRequest, access::Level};

use crate::{Client, CoinState, ConnectionError, Error, PaymentState, TryError};

/// A node of an earlier release does not wait, and must not be asked without a pause.
const ASK_AT_MOST_EVERY: Duration = Duration::from_millis(200);

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FoundPayment {
    /// The timestamp is in Unix microseconds, and is above those of the payment's parents.
    Accepted { signed: Box<SignedPayment>, timestamp_us: u64 },
    /// Not accepted so far.
    NotFound,
    /// Final: it was not accepted, and never will be.
    Expired,
    /// See [`PaymentState::MaybeLost`].
    MaybeLost { for_good: bool },
}

impl Client {
    /// Like [`Client::status`], but it returns a state that may still change only once `wait` has passed. A rejected
    /// payment is not stored, so it is decided only when it expires.
    pub async fn await_status(&self, id: PaymentId, wait: Duration) -> Result<PaymentState, Error> {
        let began = Instant::now();
        let left = || wait.saturating_sub(began.elapsed());
        let ask = |at| async move {
            let wait = left().min(self.timeouts.patience / 2);
            PaymentState::of(self.connection(at).await?.await_status(id, wait).await?)
        };
        loop {
            let may_ask_again = Instant::now() + ASK_AT_MOST_EVERY.min(left());
            let state = self.persist(ask).await?;
            if state == PaymentState::Accepted || state.is_gone() || left().is_zero() {
                return Ok(state);
            }
            sleep_until(may_ask_again).await;
        }
    }

    /// The payment itself. This costs a node far more than asking whether it is accepted.
    pub async fn payment(&self, id: PaymentId) -> Result<FoundPayment, Error> {
        let look_up = |position| async move {
            match self.connection(position).await?.payment(id).await? {
                PaymentLookup::Accepted(record) => match SignedPayment::decode(record.signed) {
                    Ok(signed) if signed.id() == id => Ok(FoundPayment::Accepted {
                        signed: Box::new(signed),
                        timestamp_us: record.timestamp_us,
                    }),
                    _ => {
                        Err(ConnectionError::Broken("a record is not of the payment asked for".into()).into())
                    }
                },
                PaymentLookup::NotFound => Ok(FoundPayment::NotFound),
                PaymentLookup::Expired => Ok(FoundPayment::Expired),
                PaymentLookup::MaybeLost { for_good } => Ok(FoundPayment::MaybeLost { for_good }),
                PaymentLookup::Unavailable(retry) => Err(TryError::Retry(retry)),
            }
        };
        self.persist(look_up).await
    }

    /// What the token with this SHA-256 hash may see of an owner. It is for a service that judges its own callers.
    pub async fn access(&self, token_sha256: Option<[u8; 32]>, owner: PublicKey) -> Result<Level, Error> {
        Ok(self.lasting_access(token_sha256, owner).await?.level())
    }

    /// Like [`Client::access`], with the time for which the answer may be reused.
    pub async fn lasting_access(
        &self,
        token_sha256: Option<[u8; 32]>,
        owner: PublicKey,
    ) -> Result<Access, Error> {
        let token_sha256 = token_sha256.map(Vec::from).unwrap_or_default().into();
        let request = &AccessRequest { token_sha256, owner: owner.0.to_vec().into() };
        self.persist(|at| async move { Ok(self.connection(at).await?.access(request.clone()).await?) }).await
    }

    /// Reads or writes the values that the archive keeps for this token.
    pub async fn use_locker(&self, request: &LockerRequest) -> Result<LockerReply, Error> {
        self.persist(|at| async move { Ok(self.connection(at).await?.use_locker(request.clone()).await?) })
            .await
    }

    /// Like [`Client::coin`], for a coin whose owner and amount are not known. It reads the coin's parent.
    pub async fn coin_by_id(&self, coin: CoinId) -> Result<CoinState, Error> {
        match self.payment(coin.payment).await? {
            FoundPayment::Accepted { signed, .. } if coin.index < signed.payment().output_count() => {
                self.coin(signed.payment().spend(coin.index)).await
            }
            FoundPayment::Accepted { .. } | FoundPayment::Expired => Ok(CoinState::SpentOrMissing),
            FoundPayment::NotFound => Ok(CoinState::NotFound),
            FoundPayment::MaybeLost { for_good } => Ok(CoinState::MaybeLost { for_good }),
        }
    }
}
