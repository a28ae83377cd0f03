//! The errors from parsing identifiers and checking payments.

use thiserror::Error;

use crate::{
    Asset, InvalidPolicy, MAX_INPUTS, MAX_OUTPUTS, MAX_PROOF_BYTES, MAX_REFERENCE_BYTES, RejectReason,
    Rejection,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Error)]
pub enum ParseError {
    #[error("{what} is {digits} hexadecimal digits")]
    Hex { what: &'static str, digits: usize },
    #[error("that is not an address, or it is mistyped: an address is toll1p and 58 more characters")]
    Address,
    #[error("anybody can sign for that key")]
    WeakKey,
    #[error("a coin ID is a payment ID, a colon and an output index")]
    CoinId,
    #[error("an amount is a whole number from 1 to {}", u64::MAX)]
    Amount,
    #[error("an asset's code is 1 to 8 capital letters and digits, and begins with a letter")]
    Asset,
    #[error("a transfer key is 32 hexadecimal digits, not all zero")]
    TransferKey,
    #[error(
        "a payment request is tollgate:ADDRESS?amount=N&reference=TEXT&ledger=ID; in a shell, put it in quotes"
    )]
    Request,
    #[error("an invoice's name, which is its reference, is text of 1 to {MAX_REFERENCE_BYTES} bytes")]
    Reference,
    #[error("a P-256 key is p256: and a point of the curve, as 130 hexadecimal digits that begin with 04")]
    P256,
    #[error(
        "a policy is an address, p256:KEY, before(TIME), after(TIME), all(...), any(...) or at_least(N, ...), with times in Unix seconds"
    )]
    PolicySyntax,
    #[error(transparent)]
    Policy(#[from] InvalidPolicy),
}

/// A broken rule that shows in the payment alone. Sending the same bytes again cannot help.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Error)]
pub enum InvalidPayment {
    #[error("the payment is cut short")]
    Truncated,
    #[error("encoding version {0} is not supported")]
    Version(u8),
    #[error("{0} is not a kind of payment")]
    Kind(u8),
    #[error("{0} is not a placement")]
    Placement(u8),
    #[error("the reference is longer than {MAX_REFERENCE_BYTES} bytes")]
    ReferenceTooLong,
    #[error("there are more than {MAX_INPUTS} inputs")]
    TooManyInputs,
    #[error("there are more than {MAX_OUTPUTS} outputs")]
    TooManyOutputs,
    #[error("an asset's code is malformed")]
    BadAsset,
    #[error("a payment with no key and only the founding asset must be of version 1")]
    NeedlessVersion,
    #[error("a mint, a redemption or a seizure has only one asset")]
    MixedAssets,
    #[error("there are no inputs")]
    NoInputs,
    #[error("there are no outputs")]
    NoOutputs,
    #[error("a mint has no inputs, and scatters")]
    BadMint,
    #[error("input {0} has an amount of zero")]
    ZeroInput(u16),
    #[error("output {0} has an amount of zero")]
    ZeroOutput(u16),
    #[error("input {0} repeats an earlier one")]
    RepeatedInput(u16),
    #[error("the amounts add up to more than {}", u64::MAX)]
    Overflow,
    #[error("the inputs add up to {} and the outputs to {}", .asset.show(.inputs), .asset.show(.outputs))]
    Unbalanced { asset: Asset, inputs: u64, outputs: u64 },
    #[error("anybody could spend output {0}, since its owner is a weak key")]
    WeakOwner(u16),
    #[error("exactly {expected} signatures must follow the payment")]
    SignatureCount { expected: usize },
    #[error("the proofs are malformed")]
    MalformedProofs,
    #[error("the proofs are longer than {MAX_PROOF_BYTES} bytes")]
    ProofsTooLong,
    #[error(transparent)]
    Policy(#[from] InvalidPolicy),
    #[error("the policy that is given for input {0} is not its owner's")]
    OtherPolicy(u16),
    /// It names the owner's first input. The issuer has none.
    #[error("a policy needs more signatures, or another expiry")]
    PolicyUnmet(Option<u16>),
}

impl From<InvalidPayment> for Rejection {
    fn from(invalid: InvalidPayment) -> Self {
        use {InvalidPayment as Invalid, RejectReason as Reason};
        let (reason, input) = match invalid {
            Invalid::Truncated | Invalid::Kind(_) | Invalid::Placement(_) => (Reason::Malformed, None),
            Invalid::BadAsset | Invalid::NeedlessVersion => (Reason::Malformed, None),
            Invalid::MixedAssets => (Reason::MixedAssets, None),
            Invalid::Version(_) => (Reason::UnsupportedVersion, None),
            Invalid::ReferenceTooLong => (Reason::ReferenceTooLong, None),
            Invalid::TooManyInputs => (Reason::TooManyInputs, None),
            Invalid::TooManyOutputs => (Reason::TooManyOutputs, None),
            Invalid::NoInputs => (Reason::NoInputs, None),
            Invalid::NoOutputs => (Reason::NoOutputs, None),
            Invalid::BadMint => (Reason::BadMint, None),
            Invalid::ZeroInput(input) => (Reason::ZeroAmount, Some(input)),
            Invalid::ZeroOutput(_) => (Reason::ZeroAmount, None),
            Invalid::RepeatedInput(input) => (Reason::RepeatedInput, Some(input)),
            Invalid::Overflow => (Reason::Overflow, None),
            Invalid::Unbalanced { .. } => (Reason::Unbalanced, None),
            Invalid::WeakOwner(_) => (Reason::WeakOwner, None),
            Invalid::SignatureCount { .. } => (Reason::SignatureCount, None),
            Invalid::MalformedProofs | Invalid::ProofsTooLong | Invalid::Policy(_) => {
                (Reason::BadProof, None)
            }
            Invalid::OtherPolicy(input) => (Reason::BadProof, Some(input)),
            Invalid::PolicyUnmet(input) => (Reason::PolicyUnmet, input),
        };
        Self { reason, input }
    }
}
