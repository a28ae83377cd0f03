//! Checking what a webhook delivers.

use reqwest::header::HeaderMap;
use serde::Deserialize;
use thiserror::Error;
use tollgate_payment::{Address, PaymentRequest};

use super::{Entry, Whole};

#[derive(Debug, Error)]
pub enum BadWebhook {
    #[error("the delivery is forged or too old, or the secret is wrong: {0}")]
    Signature(#[from] standardwebhooks::WebhookError),
    #[error("the delivery is not an event of the index: {0}")]
    Body(#[from] serde_json::Error),
}

/// Each comes at least once, in no order. A payment may be in any [asset](Entry::asset).
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(tag = "type", content = "data")]
pub enum Event {
    #[serde(rename = "payment.received", alias = "asset.received")]
    Received {
        owner: Address,
        #[serde(alias = "asset_payment")]
        payment: Entry,
    },
    #[serde(rename = "payment.sent", alias = "asset.sent")]
    Sent {
        owner: Address,
        #[serde(alias = "asset_payment")]
        payment: Entry,
    },
    /// Payments later than the cut may be lost.
    #[serde(rename = "ledger.restored")]
    Restored { owner: Address, cut_us: Whole },
}

impl Event {
    /// Pass the body exactly as it came.
    pub fn verify(secret: &str, headers: &HeaderMap, body: &[u8]) -> Result<Self, BadWebhook> {
        standardwebhooks::Webhook::new(secret)?.verify(body, headers)?;
        Ok(serde_json::from_slice(body)?)
    }

    /// The payment, if it settles this request.
    pub fn settling(&self, request: &PaymentRequest) -> Option<&Entry> {
        let Self::Received { owner, payment } = self else { return None };
        (*owner == request.address() && payment.settles(request)).then_some(payment)
    }
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use serde_json::json;
    use tollgate_payment::{Amount, LedgerId, SecretKey};

    use super::*;

    const SECRET: &str = "whsec_b25seSBmb3IgdGhlIHRlc3RzIG9mIHRoZSBTREs=";

    #[test]
    fn a_payment_in_another_asset_is_read_from_its_own_field() {
        let payment = json!({
            "id": "ab".repeat(32), "kind": "transfer", "time": "", "timestamp_us": "1", "received": "30", "sent": "0",
            "change": "0", "reference_hex": "", "counterparties": [], "coins": [], "asset": "EUR",
        });
        let data =
            json!({ "owner": Address(SecretKey::from_seed(&[1; 32]).public()), "asset_payment": payment });
        let event =
            serde_json::from_str(&json!({ "type": "asset.received", "data": data }).to_string()).unwrap();
        assert!(matches!(event, Event::Received { payment, .. } if payment.asset.to_string() == "EUR"));
    }

    #[test]
    fn only_a_signed_event_of_enough_income_settles_a_request() {
        let [shop, other] = [1, 2].map(|seed| Address(SecretKey::from_seed(&[seed; 32]).public()));
        let body = |change: &str| {
            let payment = json!({
                "id": "ab".repeat(32), "kind": "transfer", "time": "", "timestamp_us": "1", "received": "30", "sent": "0",
                "change": change, "reference_hex": hex::encode("order"), "counterparties": [other], "coins": [],
            });
            let data = json!({ "owner": shop, "payment": payment });
            json!({ "type": "payment.received", "timestamp": "", "data": data }).to_string()
        };
        let deliver = |signed: String, sent: String| {
            let now = UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
            let signature = standardwebhooks::Webhook::new(SECRET).unwrap().sign("1", now, signed.as_bytes());
            let mut headers = HeaderMap::new();
            headers.insert("webhook-id", 1.into());
            headers.insert("webhook-timestamp", now.into());
            headers.insert("webhook-signature", signature.unwrap().parse().unwrap());
            Event::verify(SECRET, &headers, sent.as_bytes())
        };
        let settles = |change, payee, due, reference| {
            let request =
                PaymentRequest::new(LedgerId::new(UNIX_EPOCH, [0; 12]), payee, Amount::new(due), reference);
            deliver(body(change), body(change)).unwrap().settling(&request.unwrap()).is_some()
        };
        assert!(settles("0", shop, 30, "order"));
        assert!(!settles("1", shop, 30, "order"));
        assert!(!settles("0", other, 30, "order"));
        assert!(!settles("0", shop, 31, "order"));
        assert!(!settles("0", shop, 30, "another"));
        assert!(matches!(deliver(body("1"), body("0")), Err(BadWebhook::Signature(_))));
    }
}
