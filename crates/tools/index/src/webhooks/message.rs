//! A webhook's body and headers, by the Standard Webhooks specification.

use base64::{Engine, prelude::BASE64_STANDARD};
use hmac::{Hmac, KeyInit, Mac};
use reqwest::{RequestBuilder, header::CONTENT_TYPE};
use serde::Serialize;
use sha2::{Digest, Sha256};
use tollgate_export::show_time;
use tollgate_index_store::{Event, Round};
use tollgate_payment::Address;
use utoipa::ToSchema;

use crate::api::replies::{Number, Payment};
use crate::now_us;

/// The body of a webhook.
#[derive(Serialize, ToSchema)]
#[schema(as = WebhookEvent)]
pub(crate) struct Body {
    /// `payment.received` or `payment.sent` in the founding asset, `asset.received` or `asset.sent` in another, or
    /// `ledger.restored`.
    r#type: &'static str,
    /// The time of the payment, or of the cut.
    timestamp: String,
    data: Data,
}

impl Body {
    fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it has only plain fields")
    }
}

#[derive(Serialize, ToSchema)]
#[schema(as = WebhookData)]
struct Data {
    #[schema(value_type = String)]
    owner: Address,
    /// A payment in the founding asset.
    #[serde(skip_serializing_if = "Option::is_none")]
    payment: Option<Payment>,
    /// A payment in any other asset than the founding one.
    #[serde(skip_serializing_if = "Option::is_none")]
    asset_payment: Option<Payment>,
    /// Payments later than this may be lost.
    #[serde(skip_serializing_if = "Option::is_none")]
    cut_us: Option<Number>,
}

/// Every attempt has the same ID and body, and a new signature.
pub(super) fn sign(
    request: RequestBuilder,
    Round { hook, rival_secrets, .. }: &Round,
    event: &Event,
) -> RequestBuilder {
    let (kind, time_us, payment, cut_us) = match event {
        Event::Payment(it) => {
            let kind = match (it.account().asset.is_founding(), it.received() > 0) {
                (true, true) => "payment.received",
                (true, false) => "payment.sent",
                (false, true) => "asset.received",
                (false, false) => "asset.sent",
            };
            (kind, it.timestamp_us, Some(it.into()), None)
        }
        Event::Restored { cut_us } => ("ledger.restored", *cut_us, None, Some((*cut_us).into())),
    };
    let data = Data { owner: Address(hook.owner), payment, asset_payment: None, cut_us };
    let mut body = Body { r#type: kind, timestamp: show_time(time_us), data };
    // Receivers store the IDs, so these do not depend on the field that has the payment.
    let hash = Sha256::new_with_prefix(hook.id).chain_update(body.to_json()).finalize();
    let id = format!("msg_{}", hex::encode(&hash[..16]));
    // A receiver that knows nothing of assets may read `payment` whatever the type, and would take one for another.
    if matches!(event, Event::Payment(it) if !it.account().asset.is_founding()) {
        body.data.asset_payment = body.data.payment.take();
    }
    let body = body.to_json();
    let sent_s = now_us() / 1_000_000;
    let signatures = Vec::from_iter([&hook.secret].into_iter().chain(rival_secrets).map(|secret| {
        let mut signer = Hmac::<Sha256>::new_from_slice(secret).expect("HMAC takes any key");
        signer.update(format!("{id}.{sent_s}.{body}").as_bytes());
        format!("v1,{}", BASE64_STANDARD.encode(signer.finalize().into_bytes()))
    }));
    request
        .header("webhook-id", id)
        .header("webhook-timestamp", sent_s)
        .header("webhook-signature", signatures.join(" "))
        .header(CONTENT_TYPE, "application/json")
        .body(body)
}
