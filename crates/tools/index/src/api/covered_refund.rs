//! Whether a payment has a refund that no list shows. The cluster decides that.

use axum::Json;
use serde::{Deserialize, Serialize};
use tollgate_payment::PaymentId;
use utoipa::{IntoParams, ToSchema};

use super::caller::{Caller, cluster_failed};
use super::request::Query;
use super::{Failures, Reply};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct CoveredRefundQuery {
    /// The ID of an accepted payment to the owner.
    #[param(value_type = String)]
    payment: PaymentId,
}

#[derive(Serialize, ToSchema)]
pub(super) struct CoveredRefund {
    is_possible: bool,
}

/// Whether a restore may have lost a refund of a payment, and covered its coin
#[utoipa::path(get, path = "/v1/owners/{address}/covered-refund", tag = "money", params(("address" = String, Path), CoveredRefundQuery),
    responses((status = 200, body = CoveredRefund, description = "`payments` lacks such a refund, though its payee has had the money."), Failures))]
pub(super) async fn get_covered_refund(
    caller: Caller,
    Query(query): Query<CoveredRefundQuery>,
) -> Reply<CoveredRefund> {
    let answer = caller.api.client.may_have_covered_refund(query.payment).await;
    Ok(Json(CoveredRefund { is_possible: answer.map_err(cluster_failed)? }))
}
