//! What passes between a witness and its callers.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_payment::LedgerId;

/// The cluster that a witness serves. A restore keeps the ledger and begins a new epoch of its archive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterId {
    pub ledger: LedgerId,
    pub epoch: u32,
}
