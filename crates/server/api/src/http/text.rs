//! Values that JSON carries as strings, and how the OpenAPI description shows them.

use serde::{Deserialize, Deserializer, de};
use utoipa::ToSchema;

/// 32 bytes in hexadecimal: a payment ID or a public key.
#[derive(ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
pub struct Id32(());

/// The ID of the payment that created the coin, a colon, and the index of the output.
#[derive(ToSchema)]
#[schema(
    value_type = String,
    pattern = "^[0-9a-fA-F]{64}:0*([0-9]{1,4}|[1-5][0-9]{4}|6[0-4][0-9]{3}|65[0-4][0-9]{2}|655[0-2][0-9]|6553[0-5])$"
)]
pub struct CoinId(());

/// A whole number from 1 to 2^64 - 1.
#[derive(ToSchema)]
#[schema(
    value_type = String,
    example = "2500",
    pattern = "^0*([1-9][0-9]{0,18}|1[0-7][0-9]{18}|18[0-3][0-9]{17}|184[0-3][0-9]{16}|1844[0-5][0-9]{15}|\
        18446[0-6][0-9]{14}|184467[0-3][0-9]{13}|1844674[0-3][0-9]{12}|184467440[0-6][0-9]{10}|\
        1844674407[0-2][0-9]{9}|18446744073[0-6][0-9]{8}|1844674407370[0-8][0-9]{6}|\
        18446744073709[0-4][0-9]{5}|184467440737095[0-4][0-9]{4}|18446744073709550[0-9]{3}|\
        18446744073709551[0-5][0-9]{2}|1844674407370955160[0-9]{1}|1844674407370955161[0-4]|\
        18446744073709551615)$"
)]
pub struct Amount(());

/// An asset's code. The founding asset's is empty, and may be left out.
#[derive(ToSchema)]
#[schema(value_type = String, pattern = "^([A-Z][A-Z0-9]{0,7})?$", example = "EUR")]
pub struct Asset(());

/// 16 bytes in hexadecimal. All zeros is the same as no key.
#[derive(Default, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
pub struct TransferKey(#[serde(with = "hex")] pub [u8; 16]);

/// Bytes in hexadecimal.
#[derive(Default, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^([0-9a-fA-F]{2})*$")]
pub struct Hex(#[serde(deserialize_with = "from_hex")] pub Vec<u8>);

/// A whole payment is long enough for vector instructions to matter.
fn from_hex<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    // The library skips one `0x`, which a client may not send.
    const_hex::decode(format!("0x{}", String::deserialize(deserializer)?)).map_err(de::Error::custom)
}

/// An Ed25519 signature in hexadecimal.
#[derive(Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
pub struct Signature(#[serde(with = "hex")] pub tollgate_payment::Signature);

/// A whole number below 2^64, written as a string so that JavaScript cannot round it.
#[derive(Default, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9]{1,20}$", example = "2500")]
pub struct Decimal(pub u128);

impl<'de> Deserialize<'de> for Decimal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let plain = text.len() <= 20 && text.bytes().all(|byte| byte.is_ascii_digit());
        let number = text.parse().ok().filter(|_| plain);
        number.map(Self).ok_or_else(|| de::Error::custom("expected a string of 1 to 20 decimal digits"))
    }
}
