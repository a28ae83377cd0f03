//! Payments and coins: what they are, how they are written, and who must sign them.
//!
//! A [`Draft`] is a payment being put together. Sealing it checks the rules and gives a [`Payment`]: the canonical
//! bytes and their ID. A [`SignedPayment`] adds the signatures, and is what a client sends. Everything here needs only
//! the payment itself. Only the ledger can say whether its coins exist.

mod address;
mod asset;
mod checksum;
mod coin;
mod draft;
mod error;
mod expiry;
mod extended;
mod freeze;
mod id;
mod issuer;
mod keys;
mod messages;
mod packing;
mod payment;
mod policy;
mod policy_text;
mod proof;
mod proposal;
mod records;
mod reference;
mod request;
mod rotation;
mod signed;
mod verify;

pub use address::Address;
pub use asset::{Asset, AssetInfo, Issued, Money, Sums, Supply};
pub use checksum::Checksum;
pub use coin::{Input, Output};
pub use draft::{Draft, RANDOM_NONCES};
pub use error::{InvalidPayment, ParseError};
pub use expiry::{DEFAULT_LIFETIME, Expiry};
pub use extended::Extended;
pub use freeze::{
    ArchivedCounts, FreezeAction, FreezeOrder, InvalidOrder, LastOrder, MAX_FROZEN, MAX_ORDER_OWNERS,
    MAX_ORDERS, OrderRecord, OrderSpan, OrderTally, Owners, SignedOrder,
};
pub use id::{Amount, CoinId, LedgerId, PaymentId, PublicKey, TransferKey};
pub use issuer::Issuer;
pub use keys::{Ledger, SecretKey, Signature};
pub use messages::{
    ClientRequest, ClientResponse, CoinStatus, PaymentLookup, PaymentRecord, PaymentStatus, RejectReason,
    Rejection, Retry, RetryReason, Verdict,
};
pub use packing::{Packer, Unpacker};
pub use payment::{
    Header, MAX_INPUTS, MAX_OUTPUTS, MAX_REFERENCE_BYTES, MAX_VERSION, Payment, PaymentKind, Placement,
    owners_in, slot_of,
};
pub use policy::{
    Condition, InvalidPolicy, MAX_POLICY_DEPTH, MAX_POLICY_KEYS, MAX_POLICY_PARTS, Policy, Signer,
};
pub use proof::{MAX_PROOF_BYTES, Proof, Terms};
pub use proposal::Proposal;
pub use records::{InputRecord, OutputRecord};
pub use reference::show_reference;
pub use request::{Payee, PaymentRequest, REFUND_PREFIX};
pub use rotation::{Appointment, Charter, InvalidRotation, MAX_DECIMALS, Rotation};
pub use signed::{MAX_SIGNED_BYTES, SignError, SignedPayment};
pub use verify::{Backend, Verifier};
