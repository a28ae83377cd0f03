//! The look-ups that read a whole payment. Each begins with a status query, so it is admitted and charged as one, and
//! an invented ID goes no further.
//!
//! `look_up_payment` is the only way from a route to a payment's record, so it is where a
//! token that is limited to some owners is refused the payments of others.

use std::sync::Arc;

use tollgate_payment::{
    ClientRequest, ClientResponse, CoinId, CoinStatus, Input, PaymentId, PaymentLookup, PaymentStatus, Retry,
    RetryReason, SignedPayment, owners_in,
};

use crate::{Caller, Denied, Scope, Service};

const UNREADABLE: Retry = Retry::new(RetryReason::ArchiveUnavailable, 200);
const UNCONFIRMED: Retry = Retry::new(RetryReason::NoMajority, 200);

impl dyn Service {
    pub(crate) async fn look_up_payment(
        self: &Arc<Self>,
        token: Option<&str>,
        id: PaymentId,
    ) -> Result<PaymentLookup, Denied> {
        let caller = match self.authorize_reader(token, Scope::Pay) {
            Err(Denied::Unconfirmed) => return Ok(PaymentLookup::Unavailable(UNCONFIRMED)),
            caller => caller?,
        };
        let record = match self.ask_one(caller, ClientRequest::Status(id)).await {
            ClientResponse::Status(PaymentStatus::Accepted) => self.clone().record(caller.client, id).await,
            ClientResponse::Status(PaymentStatus::NotFound) => return Ok(PaymentLookup::NotFound),
            ClientResponse::Status(PaymentStatus::Expired) => return Ok(PaymentLookup::Expired),
            ClientResponse::Status(PaymentStatus::MaybeLost { for_good }) => {
                return Ok(PaymentLookup::MaybeLost { for_good });
            }
            ClientResponse::Status(PaymentStatus::Unavailable(retry)) => {
                return Ok(PaymentLookup::Unavailable(retry));
            }
            other => unreachable!("{other:?} answers another request"),
        };
        let Some(record) = record else { return Ok(PaymentLookup::Unavailable(UNREADABLE)) };
        let visible = self.visible_owners(token)?;
        let may_see = visible.is_empty() || owners_in(&record.signed).any(|owner| visible.contains(&owner));
        if may_see { Ok(PaymentLookup::Accepted(record)) } else { Err(Denied::OtherOwner) }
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
