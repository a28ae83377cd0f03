//! The gRPC protocol that clients and nodes share, and its translation to and from `tollgate_payment`.
//!
//! A stream carries batches laid out as parallel arrays, so that the common requests and responses need no
//! allocation of their own. `tollgate/v1/tollgate.proto` is the definition.

mod answers;
mod questions;

use std::time::SystemTime;

use thiserror::Error;
use tollgate_payment::{
    Asset, AssetInfo, Expiry, Ledger, LedgerId, MAX_INPUTS, MAX_OUTPUTS, MAX_REFERENCE_BYTES, PublicKey,
};

pub use questions::{coin, coin_bytes, coin_id, payment_id};

/// The generated messages, client and server.
pub mod v1 {
    tonic::include_proto!("tollgate.v1");

    /// For gRPC reflection.
    pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
}

/// The client chooses it for each request, and gets it back with the response.
pub type Tag = u64;

pub const MAX_BATCH_REQUESTS: usize = 16_384;
/// The largest gRPC message or HTTP body.
pub const MAX_BATCH_BYTES: usize = 4 << 20;
/// A node that states this much slowness asks clients to use it only if no other will do.
pub const LAST_RESORT_SLOWNESS_US: u32 = 500_000;
/// A node that is catching up states this much. It comes after even a last resort, and clients keep another link in its place.
pub const CATCHING_UP_SLOWNESS_US: u32 = 10_000_000;

/// A message that is valid protobuf, but breaks the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Error)]
#[error("{0}")]
pub struct BadMessage(&'static str);

impl From<BadMessage> for tonic::Status {
    fn from(bad: BadMessage) -> Self {
        Self::invalid_argument(bad.0)
    }
}

impl From<Ledger> for v1::LedgerInfo {
    fn from(ledger: Ledger) -> Self {
        Self {
            id: ledger.id.0.to_vec().into(),
            issuer: ledger.issuer.0.to_vec().into(),
            current_issuer: ledger.issuer.0.to_vec().into(),
            max_inputs: MAX_INPUTS as u32,
            max_outputs: MAX_OUTPUTS as u32,
            max_reference_bytes: MAX_REFERENCE_BYTES as u32,
            max_batch_questions: MAX_BATCH_REQUESTS as u32,
            max_batch_bytes: MAX_BATCH_BYTES as u32,
            time: Expiry::at(SystemTime::now()).0,
            assets: vec![AssetInfo::founding(ledger.issuer).into()],
            max_version: 1,
        }
    }
}

impl v1::LedgerInfo {
    /// The founding asset, and then the registered ones.
    pub fn assets(&self) -> Result<Vec<AssetInfo>, BadMessage> {
        if self.assets.is_empty() {
            let issuer = if self.current_issuer.is_empty() { &self.issuer } else { &self.current_issuer };
            return Ok(vec![AssetInfo::founding(public_key(issuer)?)]);
        }
        let read = |it: &v1::AssetInfo| {
            Ok(AssetInfo {
                asset: asset(&it.code)?,
                decimals: it.decimals.try_into().map_err(|_| BadMessage("an asset has too many decimals"))?,
                issuer: public_key(&it.issuer)?,
                redeemer: public_key(&it.redeemer)?,
                authority: (!it.authority.is_empty()).then(|| public_key(&it.authority)).transpose()?,
                may_seize: it.may_seize,
            })
        };
        self.assets.iter().map(read).collect()
    }
}

impl From<AssetInfo> for v1::AssetInfo {
    fn from(AssetInfo { asset, decimals, issuer, redeemer, authority, may_seize }: AssetInfo) -> Self {
        let [issuer, redeemer] = [issuer, redeemer].map(|it| it.0.to_vec().into());
        let authority = authority.map(|it| it.0.to_vec().into()).unwrap_or_default();
        Self { code: asset.to_string(), decimals: decimals.into(), issuer, redeemer, authority, may_seize }
    }
}

impl TryFrom<v1::LedgerInfo> for Ledger {
    type Error = BadMessage;

    fn try_from(info: v1::LedgerInfo) -> Result<Self, BadMessage> {
        let id = info.id[..].try_into().map_err(|_| BadMessage("a ledger ID is 16 bytes"))?;
        Ok(Self { id: LedgerId(id), issuer: public_key(&info.issuer)? })
    }
}

fn public_key(bytes: &[u8]) -> Result<PublicKey, BadMessage> {
    bytes.try_into().map(PublicKey).map_err(|_| BadMessage("a public key is 32 bytes"))
}

const BAD_ASSET: BadMessage =
    BadMessage("an asset's code is up to 8 capital letters and digits, and begins with a letter");

fn asset(code: &str) -> Result<Asset, BadMessage> {
    code.parse().map_err(|_| BAD_ASSET)
}
