//! The look-ups that read a whole payment. Each begins with a status query, so it is admitted and charged as one, and
//! an invented ID goes no further.

use std::sync::Arc;

use tollgate_payment::{
    ClientRequest, ClientResponse, CoinId, CoinStatus, Input, PaymentId, PaymentLookup, PaymentStatus, Retry,
    RetryReason, SignedPayment,
};

use crate::{Caller, Service};

const UNREADABLE: Retry = Retry::new(RetryReason::ArchiveUnavailable, 200);

impl dyn Service {
    pub(crate) async fn look_up_payment(self: &Arc<Self>, caller: Caller, id: PaymentId) -> PaymentLookup {
        match self.ask_one(caller, ClientRequest::Status(id)).await {
            ClientResponse::Status(PaymentStatus::Accepted) => self
                .clone()
                .record(id)
                .await
                .map_or(PaymentLookup::Unavailable(UNREADABLE), PaymentLookup::Accepted),
            ClientResponse::Status(PaymentStatus::NotFound) => PaymentLookup::NotFound,
            ClientResponse::Status(PaymentStatus::Expired) => PaymentLookup::Expired,
            ClientResponse::Status(PaymentStatus::Unavailable(retry)) => PaymentLookup::Unavailable(retry),
            other => unreachable!("{other:?} answers another request"),
        }
    }

    /// Looks up a coin by its ID alone. Shards keep no owners, so the owner and the amount are first read from the
    /// coin's parent.
    pub(crate) async fn look_up_coin(self: &Arc<Self>, caller: Caller, coin: CoinId) -> CoinStatus {
        let parent = match self.look_up_payment(caller, coin.payment).await {
            PaymentLookup::Accepted(record) => SignedPayment::decode(record.signed),
            PaymentLookup::NotFound => return CoinStatus::NotFound,
            PaymentLookup::Expired => return CoinStatus::SpentOrMissing,
            PaymentLookup::Unavailable(retry) => return CoinStatus::Unavailable(retry),
        };
        match parent.map(SignedPayment::into_payment) {
            Ok(parent) if coin.index < parent.output_count() => {
                self.ask_coin(caller, parent.spend(coin.index)).await
            }
            Ok(_) => CoinStatus::SpentOrMissing,
            Err(_) => CoinStatus::Unavailable(UNREADABLE),
        }
    }

    pub(crate) async fn ask_coin(&self, caller: Caller, coin: Input) -> CoinStatus {
        match self.ask_one(caller, ClientRequest::Coin(coin)).await {
            ClientResponse::Coin(status) => status,
            other => unreachable!("{other:?} answers another request"),
        }
    }
}
