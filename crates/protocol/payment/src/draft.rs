//! Putting a payment together.

use crate::payment::{HEADER_BYTES, INPUT_BYTES, OUTPUT_BYTES, tail_bytes};
use crate::{Expiry, Input, InvalidPayment, Output, Payment, PaymentKind, Placement, TransferKey};

/// A payment with more outputs than this is placed by its digest, so that one slot does not gather all the
/// coins.
const MOST_OUTPUTS_THAT_FOLLOW: usize = 8;
/// See [`Draft::mixed`].
const SCATTER_ONE_IN: u32 = 16;

/// A payment's fields, not yet checked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Draft {
    pub kind: PaymentKind,
    pub placement: Placement,
    /// Tells apart payments that are otherwise alike. Two with the same fields are one payment, which is made once.
    pub nonce: u64,
    /// Set it with [`Draft::expiring`]. It starts as [`Expiry::MAX`], which a cluster refuses as too far ahead.
    pub expiry: Expiry,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    /// What the payment is for, such as the reference of a [`PaymentRequest`](crate::PaymentRequest).
    pub reference: Vec<u8>,
    pub key: Option<TransferKey>,
}

/// What a new transfer draws its nonce from. Larger ones mark a wallet's receipts.
pub const RANDOM_NONCES: std::ops::Range<u64> = 0..1 << 40;

impl Draft {
    /// A new transfer, with a random nonce. It is placed with its first input, unless it has very many outputs
    /// or is [mixed](Self::mixed).
    pub fn transfer(inputs: Vec<Input>, outputs: Vec<Output>) -> Self {
        Self { nonce: rand::random_range(RANDOM_NONCES), ..Self::repeatable_transfer(inputs, outputs) }
    }

    /// A transfer with a nonce of zero, such as a sweep's link. The same arguments and expiry give the same payment,
    /// so two callers who each mean to pay would both hear "accepted", and pay once.
    pub fn repeatable_transfer(inputs: Vec<Input>, outputs: Vec<Output>) -> Self {
        let wide = outputs.len() > MOST_OUTPUTS_THAT_FOLLOW;
        let placement = if wide { Placement::Scatter } else { Placement::Follow };
        Self {
            kind: PaymentKind::Transfer,
            placement,
            nonce: 0,
            expiry: Expiry::MAX,
            inputs,
            outputs,
            reference: Vec::new(),
            key: None,
        }
    }

    pub fn mint(nonce: u64, outputs: Vec<Output>) -> Self {
        Self {
            kind: PaymentKind::Mint,
            placement: Placement::Scatter,
            nonce,
            ..Self::repeatable_transfer(Vec::new(), outputs)
        }
    }

    /// Removes from the ledger what `inputs` hold beyond `change`.
    pub fn redeem(inputs: Vec<Input>, change: Vec<Output>) -> Self {
        Self { kind: PaymentKind::Redeem, ..Self::transfer(inputs, change) }
    }

    /// A redemption with a nonce of zero. See [`Draft::repeatable_transfer`].
    pub fn repeatable_redeem(inputs: Vec<Input>, change: Vec<Output>) -> Self {
        Self { kind: PaymentKind::Redeem, ..Self::repeatable_transfer(inputs, change) }
    }

    /// Moves frozen owners' coins of one asset.
    pub fn seize(inputs: Vec<Input>, outputs: Vec<Output>) -> Self {
        Self { kind: PaymentKind::Seize, ..Self::transfer(inputs, outputs) }
    }

    /// Scatters one time in sixteen, at random, so it is not for a draft that must be repeatable. Without this, all the money that
    /// descends from one mint stays in one slot.
    pub fn mixed(self) -> Self {
        let scatters = rand::random_ratio(1, SCATTER_ONE_IN);
        Self { placement: if scatters { Placement::Scatter } else { self.placement }, ..self }
    }

    /// The same draft with another expiry is a different payment, and both could be accepted.
    pub fn expiring(self, expiry: Expiry) -> Self {
        Self { expiry, ..self }
    }

    /// Encodes the payment and checks the rules.
    pub fn seal(&self) -> Result<Payment, InvalidPayment> {
        Payment::read(&self.encode()?.into()).map(|(payment, _)| payment)
    }

    /// The canonical bytes, whether or not they obey the rules.
    pub fn encode(&self) -> Result<Vec<u8>, InvalidPayment> {
        let reference = u8::try_from(self.reference.len()).map_err(|_| InvalidPayment::ReferenceTooLong)?;
        let records = self.inputs.len() * INPUT_BYTES + self.outputs.len() * OUTPUT_BYTES;
        let assets = self.inputs.iter().map(|it| it.asset).chain(self.outputs.iter().map(|it| it.asset));
        let is_plain = self.kind != PaymentKind::Seize && self.key.is_none();
        let version = if is_plain && assets.clone().all(|it| it.is_founding()) { 1 } else { 2 };
        let tail = tail_bytes(version, self.inputs.len() + self.outputs.len());
        let mut body = Vec::with_capacity(HEADER_BYTES + records + self.reference.len() + tail);
        let inputs = self.inputs.len().try_into().map_err(|_| InvalidPayment::TooManyInputs)?;
        let outputs = self.outputs.len().try_into().map_err(|_| InvalidPayment::TooManyOutputs)?;
        let flags = [version, self.kind as u8, self.placement as u8, reference];
        body.extend(encode_header(flags, [inputs, outputs], self.nonce, self.expiry));
        self.inputs.iter().for_each(|input| body.extend(input.to_bytes()));
        self.outputs.iter().for_each(|output| body.extend(output.to_bytes()));
        body.extend(&self.reference);
        if tail > 0 {
            body.extend(self.key.map(TransferKey::to_bytes).unwrap_or_default());
            body.extend(assets.flat_map(|it| it.to_bytes()));
        }
        Ok(body)
    }
}

#[inline]
pub(crate) fn encode_header(
    flags: [u8; 4],
    [inputs, outputs]: [u16; 2],
    nonce: u64,
    expiry: Expiry,
) -> [u8; HEADER_BYTES] {
    joined([
        &flags,
        &inputs.to_be_bytes(),
        &outputs.to_be_bytes(),
        &nonce.to_be_bytes(),
        &expiry.0.to_be_bytes(),
    ])
}

impl Input {
    #[inline]
    pub(crate) fn to_bytes(self) -> [u8; INPUT_BYTES] {
        joined([&self.coin.payment.0, &self.coin.index.to_be_bytes(), &self.output().to_bytes()])
    }
}

impl Output {
    #[inline]
    pub(crate) fn to_bytes(self) -> [u8; OUTPUT_BYTES] {
        joined([&self.owner.0, &self.amount.get().to_be_bytes()])
    }
}

#[inline(always)]
fn joined<const BYTES: usize, const PARTS: usize>(parts: [&[u8]; PARTS]) -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    let mut rest = &mut bytes[..];
    for part in parts {
        rest.split_off_mut(..part.len()).expect("the parts fit").copy_from_slice(part);
    }
    bytes
}
