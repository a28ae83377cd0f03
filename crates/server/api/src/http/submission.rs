//! A payment as JSON: either its encoded bytes, or its fields one by one.

use serde::Deserialize;
use tollgate_payment::{
    Amount, Asset, CoinId, Draft, Expiry, Input, InvalidPayment, Output, PaymentKind, Placement, PublicKey,
    RejectReason, Rejection, SignedPayment, TransferKey,
};
use utoipa::ToSchema;
use utoipa::openapi::schema::{AdditionalProperties, ObjectBuilder, OneOfBuilder, Schema};
use utoipa::openapi::{Ref, RefOr};

use super::text::{self, Decimal, Hex, Signature};
use crate::ApiError;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    #[schema(max_items = 16384)]
    pub payments: Vec<Submission>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Submission {
    Encoded(Hex),
    Fields(Fields),
}

/// A payment and its signatures. The node encodes it, and the signatures must be over that encoding.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Fields {
    #[schema(value_type = String, pattern = "^(transfer|mint|redeem|seize)$", example = "transfer")]
    #[serde(deserialize_with = "from_name")]
    kind: PaymentKind,
    #[schema(value_type = String, pattern = "^(scatter|follow)$", example = "follow")]
    #[serde(deserialize_with = "from_name")]
    placement: Placement,
    #[serde(default)]
    nonce: Decimal,
    /// The last second in which the payment may be accepted, in Unix time.
    #[schema(value_type = u64, maximum = 4_294_967_295u64, example = 1_893_456_000)]
    #[serde(deserialize_with = "whole_seconds")]
    expiry: Expiry,
    #[serde(default)]
    inputs: Vec<InputFields>,
    #[serde(default)]
    outputs: Vec<OutputFields>,
    #[serde(default)]
    reference: Hex,
    #[serde(default)]
    key: text::TransferKey,
    /// One from each distinct owner, in the order of their first inputs. Then the issuer's, unless it is a transfer.
    /// Send a payment that has proofs as `encoded`.
    signatures: Vec<Signature>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Input)]
struct InputFields {
    #[schema(value_type = text::CoinId)]
    coin: CoinId,
    #[schema(value_type = text::Id32)]
    owner: PublicKey,
    amount: Decimal,
    #[serde(default)]
    #[schema(value_type = text::Asset)]
    asset: Asset,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Output)]
struct OutputFields {
    #[schema(value_type = text::Id32)]
    owner: PublicKey,
    amount: Decimal,
    #[serde(default)]
    #[schema(value_type = text::Asset)]
    asset: Asset,
}

impl Submission {
    /// Checks every rule but the signatures.
    pub fn into_payment(self) -> Result<SignedPayment, ApiError> {
        match self {
            Self::Encoded(Hex(bytes)) => Ok(SignedPayment::decode(bytes.into())?),
            Self::Fields(fields) => fields.into_payment(),
        }
    }
}

impl Fields {
    fn into_payment(self) -> Result<SignedPayment, ApiError> {
        // An amount that breaks rule 9 fits in no draft. So another stands in for it, while the earlier rules are checked.
        let mut bad_amount = None;
        let mut checked = |amount, if_zero, side: &str, position: u16| {
            to_amount(amount, if_zero).unwrap_or_else(|error| {
                bad_amount.get_or_insert(error.at_field(format_args!("fields.{side}[{position}].amount")));
                Amount::new(1).expect("one is not zero")
            })
        };
        let inputs =
            (0..=u16::MAX).zip(self.inputs).map(|(at, InputFields { coin, owner, amount, asset })| Input {
                asset,
                coin,
                owner,
                amount: checked(amount, InvalidPayment::ZeroInput(at), "inputs", at),
            });
        let inputs = inputs.collect();
        let outputs = (0..=u16::MAX).zip(self.outputs).map(|(at, OutputFields { owner, amount, asset })| {
            Output { asset, owner, amount: checked(amount, InvalidPayment::ZeroOutput(at), "outputs", at) }
        });
        let outputs = outputs.collect();
        let malformed = || ApiError::from(Rejection { reason: RejectReason::Malformed, input: None });
        let draft = Draft {
            kind: self.kind,
            placement: self.placement,
            nonce: self.nonce.0.try_into().map_err(|_| malformed().at_field("fields.nonce"))?,
            expiry: self.expiry,
            inputs,
            outputs,
            reference: self.reference.0,
            key: TransferKey::new(self.key.0),
        };
        let signatures: Vec<_> = self.signatures.into_iter().map(|signature| signature.0).collect();
        use InvalidPayment::{Overflow, Unbalanced, WeakOwner};
        match (draft.seal(), bad_amount) {
            (Ok(_) | Err(Overflow | Unbalanced { .. } | WeakOwner(_)), Some(error)) => Err(error),
            (payment, _) => Ok(payment?.with_signatures(&signatures)?),
        }
    }
}

fn to_amount(amount: Decimal, if_zero: InvalidPayment) -> Result<Amount, ApiError> {
    let amount = amount.0.try_into().map_err(|_| InvalidPayment::Overflow)?;
    Ok(Amount::new(amount).ok_or(if_zero)?)
}

/// Takes only `"mint"`, where serde would also take `{"mint": null}`.
fn from_name<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<T, D::Error> {
    T::deserialize(serde::de::IntoDeserializer::into_deserializer(String::deserialize(deserializer)?))
}

/// Also takes `300.0`, which JSON Schema counts as an integer.
fn whole_seconds<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Expiry, D::Error> {
    let seconds = f64::deserialize(deserializer)?;
    let expiry = (f64::from(seconds as u32) == seconds).then_some(Expiry(seconds as u32));
    expiry.ok_or_else(|| serde::de::Error::custom("an expiry is a whole number of Unix seconds, below 2^32"))
}

/// Written by hand, since the derived schema would allow other properties beside `encoded` or `fields`.
impl utoipa::PartialSchema for Submission {
    fn schema() -> RefOr<Schema> {
        let only = |property, schema, description| {
            ObjectBuilder::new()
                .description(Some(description))
                .property(property, Ref::from_schema_name(schema))
                .required(property)
                .additional_properties(Some(AdditionalProperties::FreeForm(false)))
        };
        OneOfBuilder::new()
            .item(only("encoded", Hex::name(), "The payment's body, then its signatures."))
            .item(only("fields", Fields::name(), "The same, spelled out."))
            .into()
    }
}

impl ToSchema for Submission {
    fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
        schemas.push((Fields::name().into(), <Fields as utoipa::PartialSchema>::schema()));
        Fields::schemas(schemas);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::{Value, json};

    use super::*;
    use crate::http::extract::parse;

    fn transfer() -> Value {
        let (key, coin) = ("11".repeat(32), format!("{}:0", "22".repeat(32)));
        json!({ "fields": {
            "kind": "transfer",
            "placement": "follow",
            "expiry": 1_893_456_000,
            "inputs": [{ "coin": coin, "owner": key, "amount": "18446744073709551615" }],
            "outputs": [{ "owner": key, "amount": "18446744073709551614" }, { "owner": key, "amount": "1" }],
            "signatures": ["33".repeat(64)],
        }})
    }

    fn read(json: &[u8]) -> Result<SignedPayment, ApiError> {
        parse::<Submission>(json)?.into_payment()
    }

    #[test]
    fn fields_and_encoded_bytes_are_the_same_payment() {
        let payment = read(transfer().to_string().as_bytes()).unwrap();
        assert_eq!(payment.payment().input_sum(Asset::FOUNDING), u64::MAX);
        let encoded = json!({ "encoded": hex::encode(payment.bytes()) });
        assert_eq!(read(encoded.to_string().as_bytes()).unwrap(), payment);
    }

    #[test]
    fn fields_may_name_assets_and_a_key() {
        let mut json = transfer();
        json["fields"]["key"] = json!("07".repeat(16));
        json["fields"]["inputs"][0]["asset"] = json!("EUR");
        json["fields"]["outputs"][0]["asset"] = json!("EUR");
        assert_eq!(json!(read(json.to_string().as_bytes()).unwrap_err())["code"], "unbalanced");
        json["fields"]["outputs"][1]["asset"] = json!("EUR");
        let payment = read(json.to_string().as_bytes()).unwrap().into_payment();
        assert_eq!(
            (payment.output_sum("EUR".parse().unwrap()), payment.key()),
            (u64::MAX, TransferKey::new([7; 16]))
        );
    }

    #[test]
    fn errors_name_the_field_at_fault() {
        for (pointer, value, code, field) in [
            ("/fields/outputs/1/amount", json!(1), "bad_request", "fields.outputs[1].amount"),
            ("/fields/outputs/1/amount", json!("+1"), "bad_request", "fields.outputs[1].amount"),
            ("/fields/outputs/1/amount", json!("0"), "zero_amount", "fields.outputs[1].amount"),
            ("/fields/inputs/0/amount", json!("18446744073709551616"), "overflow", "fields.inputs[0].amount"),
            ("/fields/inputs/0/coin", json!("22"), "bad_request", "fields.inputs[0].coin"),
            ("/fields/signatures/0", json!("33"), "bad_request", "fields.signatures[0]"),
            ("/fields/expiry", json!(1u64 << 32), "bad_request", "fields.expiry"),
            ("/fields/expiry", json!(1.5), "bad_request", "fields.expiry"),
            ("/fields/kind", json!("gift"), "bad_request", "fields.kind"),
        ] {
            let mut json = transfer();
            *json.pointer_mut(pointer).unwrap() = value;
            let error = json!(read(json.to_string().as_bytes()).unwrap_err());
            assert_eq!((&error["code"], &error["field"]), (&json!(code), &json!(field)), "{error}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn damaged_json_is_an_error_or_a_payment(
            edits in prop::collection::vec((any::<prop::sample::Index>(), 0..3usize, r#"[0-9a-f"{}\[\],:\\-]{0,3}|."#), 1..4),
        ) {
            let mut json = transfer().to_string().into_bytes();
            for (at, removed, inserted) in edits {
                let at = at.index(json.len() - removed);
                json.splice(at..at + removed, inserted.bytes());
            }
            if let Ok(payment) = read(&json) {
                prop_assert_eq!(SignedPayment::decode(payment.bytes().clone()), Ok(payment));
            }
        }
    }
}
