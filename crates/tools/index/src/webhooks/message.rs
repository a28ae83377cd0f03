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

#[derive(Serialize, ToSchema)]
#[schema(as = WebhookData)]
struct Data {
    #[schema(value_type = String)]
    owner: Address,
    #[serde(skip_serializing_if = "Option::is_none")]
    payment: Option<Payment>,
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
            // A receiver that knows nothing of assets must not take one for another.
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
    let data = Data { owner: Address(hook.owner), payment, cut_us };
    let body = Body { r#type: kind, timestamp: show_time(time_us), data };
    let body = serde_json::to_string(&body).expect("it has only plain fields");
    let id = format!(
        "msg_{}",
        hex::encode(&Sha256::new_with_prefix(hook.id).chain_update(&body).finalize()[..16])
    );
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
