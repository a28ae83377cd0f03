//! The look-ups that take several steps: a status query that waits, and those that read a whole payment.
//!
//! A read is charged as one status query, and makes one unless this node knows
//! the payment to be accepted. So an invented ID causes no read of a record.
//!
//! `look_up_payment` is the only way from a route to a payment's record, so it is where a
//! token that is limited to some owners is refused the payments of others.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};
use tollgate_payment::{
    ClientRequest, ClientResponse, CoinId, CoinStatus, Input, PaymentId, PaymentLookup, PaymentStatus, Retry,
    RetryReason, SignedPayment, owners_in,
};

use crate::{Caller, Denied, RecordRead, Scope, Service};

/// A client that knows nothing of assets would take such a coin for one of the founding asset.
pub(crate) const OF_ANOTHER_ASSET: &str = "the coin is of a registered asset. Upgrade this program, which must say that it knows of assets with `any_asset=true`";
const UNREADABLE: Retry = Retry::new(RetryReason::ArchiveUnavailable, 200);
const UNCONFIRMED: Retry = Retry::new(RetryReason::NoMajority, 200);

/// Well within the time that a request may take.
const LONGEST_WAIT: Duration = Duration::from_secs(15);
/// A waiting status query asks again after half of the time that it has waited, within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(500));

impl dyn Service {
    /// A payment's status. One that may still change is held back until `wait_ms` have passed.
    pub(crate) async fn await_status(
        &self,
        token: Option<&str>,
        id: PaymentId,
        wait_ms: u32,
    ) -> Result<PaymentStatus, Denied> {
        let (began, wait) = (Instant::now(), LONGEST_WAIT.min(Duration::from_millis(wait_ms.into())));
        loop {
            let status = self.ask_status(self.authorize(token, Scope::Pay)?, id).await;
            let may_change =
                matches!(status, PaymentStatus::NotFound | PaymentStatus::MaybeLost { for_good: false });
            let waited = began.elapsed();
            if !may_change || waited >= wait {
                return Ok(status);
            }
            sleep((waited / 2).clamp(PAUSES.0, PAUSES.1).min(wait - waited)).await;
        }
    }

    async fn ask_status(&self, caller: Caller, id: PaymentId) -> PaymentStatus {
        match self.ask_one(caller, ClientRequest::Status(id)).await {
            ClientResponse::Status(status) => status,
            other => unreachable!("{other:?} answers another request"),
        }
    }

    pub(crate) async fn look_up_payment(
        self: &Arc<Self>,
        token: Option<&str>,
        id: PaymentId,
    ) -> Result<PaymentLookup, Denied> {
        let caller = match self.confirm_reader(token, Scope::Pay).await {
            Err(Denied::Unconfirmed) => return Ok(PaymentLookup::Unavailable(UNCONFIRMED)),
            caller => caller?,
        };
        let read = match self.find_accepted(caller, id).await {
            Ok(read) => read,
            Err(answer) => return Ok(answer),
        };
        let record = match read.await {
            Ok(record) => record,
            Err(reason) => return Ok(PaymentLookup::Unavailable(Retry::new(reason, 200))),
        };
        let visible = self.visible_owners(token)?;
        let may_see = visible.is_empty() || owners_in(&record.signed).any(|owner| visible.contains(&owner));
        if may_see { Ok(PaymentLookup::Accepted(record)) } else { Err(Denied::OtherOwner) }
    }

    /// The read of an accepted payment, or else the answer.
    async fn find_accepted(
        self: &Arc<Self>,
        caller: Caller,
        id: PaymentId,
    ) -> Result<RecordRead, PaymentLookup> {
        if let Some(read) = self.accepted_here(caller, id).await {
            return Ok(read);
        }
        match self.ask_status(caller, id).await {
            PaymentStatus::Accepted => Ok(self.clone().record(caller.client, id)),
            PaymentStatus::NotFound => Err(PaymentLookup::NotFound),
            PaymentStatus::Expired => Err(PaymentLookup::Expired),
            PaymentStatus::MaybeLost { for_good } => Err(PaymentLookup::MaybeLost { for_good }),
            PaymentStatus::Unavailable(retry) => Err(PaymentLookup::Unavailable(retry)),
        }
    }

    /// Looks up a coin by its ID alone. Shards keep no owners, so the owner and the amount are first read from the
    /// coin's parent.
    pub(crate) async fn look_up_coin(
        self: &Arc<Self>,
        token: Option<&str>,
        coin: CoinId,
    ) -> Result<CoinStatus, Denied> {
        let parent = match self.look_up_payment(token, coin.payment).await? {
            PaymentLookup::Accepted(record) => SignedPayment::decode(record.signed),
            PaymentLookup::NotFound => return Ok(CoinStatus::NotFound),
            PaymentLookup::Expired => return Ok(CoinStatus::SpentOrMissing),
            PaymentLookup::MaybeLost { for_good } => return Ok(CoinStatus::MaybeLost { for_good }),
            PaymentLookup::Unavailable(retry) => return Ok(CoinStatus::Unavailable(retry)),
        };
        // The parent is dropped before the next wait, since no quota counts it.
        let output = parent
            .map(SignedPayment::into_payment)
            .map(|parent| (coin.index < parent.output_count()).then(|| parent.spend(coin.index)));
        Ok(match output {
            Ok(Some(coin)) => self.ask_coin(self.authorize(token, Scope::Pay)?, coin).await,
            Ok(None) => CoinStatus::SpentOrMissing,
            Err(_) => CoinStatus::Unavailable(UNREADABLE),
        })
    }

    pub(crate) async fn ask_coin(&self, caller: Caller, coin: Input) -> CoinStatus {
        match self.ask_one(caller, ClientRequest::Coin(coin)).await {
            ClientResponse::Coin(status) => status,
            other => unreachable!("{other:?} answers another request"),
        }
    }
}
