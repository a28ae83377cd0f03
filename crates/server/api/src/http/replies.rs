//! The JSON of successful responses.

use std::time::SystemTime;

use serde::Serialize;
use tollgate_payment::{
    Amount, Asset, AssetInfo, ClientResponse, CoinId, Expiry, Ledger, LedgerId, MAX_INPUTS, MAX_OUTPUTS,
    MAX_REFERENCE_BYTES, PaymentId, PublicKey, Verdict,
};
use tollgate_proto::{MAX_BATCH_BYTES, MAX_BATCH_REQUESTS};
use utoipa::ToSchema;

use super::text;
use crate::ApiError;

#[derive(Serialize, ToSchema)]
#[schema(as = Ledger)]
pub struct LedgerReply {
    /// Part of every signed message.
    #[schema(value_type = String, pattern = "^[0-9a-f]{32}$")]
    id: LedgerId,
    /// The founding issuer, which never changes.
    #[schema(value_type = text::Id32)]
    issuer: PublicKey,
    /// Who signs mints of the founding asset now, as far as this node has heard.
    #[schema(value_type = text::Id32)]
    current_issuer: PublicKey,
    /// The founding asset, and then those that are registered, as far as this node has heard.
    assets: Vec<AssetReply>,
    /// The latest version of payments that the cluster takes. Assets and transfer keys need 2.
    max_version: u8,
    /// The node's clock, in Unix seconds. It helps to choose an expiry, and is no promise.
    #[schema(value_type = u64)]
    time: u32,
    max_inputs: usize,
    max_outputs: usize,
    max_reference_bytes: usize,
    max_batch_questions: usize,
    max_batch_bytes: usize,
}

#[derive(Serialize, ToSchema)]
#[schema(as = AssetInfo)]
struct AssetReply {
    #[schema(value_type = text::Asset)]
    code: Asset,
    /// Amounts count minor units. A major unit is ten to this power of them.
    decimals: u8,
    /// Who signs its mints now.
    #[schema(value_type = text::Id32)]
    issuer: PublicKey,
    /// Who signs its redemptions now.
    #[schema(value_type = text::Id32)]
    redeemer: PublicKey,
    /// Who freezes and thaws its owners now. It is absent if nobody ever can.
    #[schema(value_type = Option<text::Id32>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    authority: Option<PublicKey>,
    /// Present if that authority may spend a frozen owner's coins.
    #[schema(required = false)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    may_seize: bool,
}

impl LedgerReply {
    pub fn new(Ledger { id, issuer }: Ledger, assets: Vec<AssetInfo>) -> Self {
        let reply = |AssetInfo { asset, decimals, issuer, redeemer, authority, may_seize }| AssetReply {
            code: asset,
            decimals,
            issuer,
            redeemer,
            authority,
            may_seize,
        };
        Self {
            id,
            issuer,
            current_issuer: assets[0].issuer,
            assets: assets.into_iter().map(reply).collect(),
            max_version: tollgate_payment::MAX_VERSION,
            time: Expiry::at(SystemTime::now()).0,
            max_inputs: MAX_INPUTS,
            max_outputs: MAX_OUTPUTS,
            max_reference_bytes: MAX_REFERENCE_BYTES,
            max_batch_questions: MAX_BATCH_REQUESTS,
            max_batch_bytes: MAX_BATCH_BYTES,
        }
    }
}

#[derive(Serialize, ToSchema)]
#[schema(as = Payment)]
pub struct PaymentReply {
    #[schema(value_type = text::Id32)]
    id: PaymentId,
    #[schema(inline)]
    status: PaymentStatus,
    /// With `maybe_lost`: whether the payment can no longer be accepted.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    for_good: Option<bool>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum PaymentStatus {
    Accepted,
    NotFound,
    Expired,
    MaybeLost,
}

impl PaymentReply {
    pub fn accepted(id: PaymentId) -> Self {
        Self { id, status: PaymentStatus::Accepted, for_good: None }
    }

    pub fn not_found(id: PaymentId) -> Self {
        Self { id, status: PaymentStatus::NotFound, for_good: None }
    }

    pub fn expired(id: PaymentId) -> Self {
        Self { id, status: PaymentStatus::Expired, for_good: None }
    }

    pub fn maybe_lost(id: PaymentId, for_good: bool) -> Self {
        Self { id, status: PaymentStatus::MaybeLost, for_good: Some(for_good) }
    }
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
#[schema(as = Record)]
pub enum RecordReply {
    Accepted {
        #[schema(value_type = text::Id32)]
        id: PaymentId,
        /// The body and the signatures, as they were submitted.
        #[schema(value_type = text::Hex)]
        encoded: String,
        /// Unix microseconds. It is above the timestamps of the payment's parents.
        #[schema(value_type = text::Decimal)]
        timestamp_us: String,
    },
    NotFound {
        #[schema(value_type = text::Id32)]
        id: PaymentId,
    },
    Expired {
        #[schema(value_type = text::Id32)]
        id: PaymentId,
    },
    /// The ledger lacks it, but may have accepted it before a restore.
    MaybeLost {
        #[schema(value_type = text::Id32)]
        id: PaymentId,
        /// Whether it can no longer be accepted.
        for_good: bool,
    },
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
#[schema(as = Coin)]
pub enum CoinReply {
    Unspent {
        #[schema(value_type = text::CoinId)]
        id: CoinId,
        #[schema(value_type = text::Id32)]
        owner: PublicKey,
        #[schema(value_type = text::Decimal)]
        amount: Amount,
        #[serde(skip_serializing_if = "Asset::is_founding")]
        #[schema(value_type = text::Asset, required = false)]
        asset: Asset,
    },
    /// It is spent, or there never was one with this owner, amount and asset.
    SpentOrMissing {
        #[schema(value_type = text::CoinId)]
        id: CoinId,
    },
    /// Its parent is not accepted so far.
    NotFound {
        #[schema(value_type = text::CoinId)]
        id: CoinId,
    },
    /// The ledger lacks its parent, but may have accepted that before a restore.
    MaybeLost {
        #[schema(value_type = text::CoinId)]
        id: CoinId,
        /// Whether the parent can no longer be accepted.
        for_good: bool,
    },
}

#[derive(Serialize, ToSchema)]
#[schema(as = Outcomes)]
pub struct BatchReply {
    pub outcomes: Vec<Outcome>,
}

/// The verdict on one payment of a batch.
#[derive(Serialize, ToSchema)]
pub struct Outcome {
    /// Absent if the payment breaks a rule, and so has no ID.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<text::Id32>, nullable = false)]
    id: Option<PaymentId>,
    #[schema(inline)]
    status: OutcomeStatus,
    /// Present unless the payment was accepted.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    error: Option<ApiError>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum OutcomeStatus {
    Accepted,
    Rejected,
    Retry,
}

impl Outcome {
    pub fn new(id: Option<PaymentId>, result: Result<(), ApiError>) -> Self {
        let status = match &result {
            Ok(()) => OutcomeStatus::Accepted,
            Err(error) if error.is_retry() => OutcomeStatus::Retry,
            Err(_) => OutcomeStatus::Rejected,
        };
        Self { id, status, error: result.err() }
    }
}

/// Over HTTP, any verdict but "accepted" is an error.
pub fn accepted(answer: ClientResponse) -> Result<(), ApiError> {
    match answer {
        ClientResponse::Submit(Verdict::Accepted) => Ok(()),
        ClientResponse::Submit(Verdict::Rejected(rejection)) => Err(rejection.into()),
        ClientResponse::Submit(Verdict::Retry(retry)) => Err(retry.into()),
        other => unreachable!("{other:?} answers another request"),
    }
}
