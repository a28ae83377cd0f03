//! To whom a refund goes. Only the payment's proofs tell a policy from a key, so it is read from the cluster.

use axum::Json;
use serde::{Deserialize, Serialize};
use tollgate_client::FoundPayment;
use tollgate_payment::{Address, Asset, PaymentId};
use utoipa::{IntoParams, ToSchema};

use super::caller::{Caller, cluster_failed};
use super::request::Query;
use super::{Failures, Reply};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PayerQuery {
    /// The asset's code, such as `EUR`. It is the founding asset unless given.
    #[param(value_type = Option<String>)]
    #[serde(default)]
    asset: Asset,
    /// The ID of an accepted payment to the owner.
    #[param(value_type = String)]
    payment: PaymentId,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Payer {
    /// Null for a mint, several payers or a policy, and if the ledger has no such payment to the owner.
    #[schema(value_type = Option<String>)]
    payer: Option<Address>,
}

/// The one plain key that made a payment, which can get its refund
#[utoipa::path(get, path = "/v1/owners/{address}/payer", tag = "money", params(("address" = String, Path), PayerQuery),
    responses((status = 200, body = Payer, description = "If there is none, ask the customer for an address."), Failures))]
pub(super) async fn get_payer(caller: Caller, Query(query): Query<PayerQuery>) -> Reply<Payer> {
    caller.check_asset(query.asset).await?;
    let payer = match caller.api.client.payment(query.payment).await.map_err(cluster_failed)? {
        FoundPayment::Accepted { signed, .. } if signed.payment().paid_to(caller.owner, query.asset) > 0 => {
            signed.sole_payer()
        }
        _ => None,
    };
    caller.judge().await?;
    Ok(Json(Payer { payer: payer.map(Address) }))
}
