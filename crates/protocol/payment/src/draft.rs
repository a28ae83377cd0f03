//! Putting a payment together.

use bytes::BufMut;

use crate::payment::{HEADER_BYTES, INPUT_BYTES, OUTPUT_BYTES, VERSION};
use crate::{Expiry, Input, InvalidPayment, Output, Payment, PaymentKind, Placement};

/// A payment with more outputs than this is placed by its digest, so that one slot does not gather all the
/// coins.
const MOST_OUTPUTS_THAT_FOLLOW: usize = 8;

/// A payment's fields, not yet checked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Draft {
    pub kind: PaymentKind,
    pub placement: Placement,
    /// Tells apart payments that are otherwise alike, above all mints.
    pub nonce: u64,
    /// Set it with [`Draft::expiring`]. It starts as [`Expiry::MAX`], which a cluster refuses as too far ahead.
    pub expiry: Expiry,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    /// What the payment is for, such as the reference of a [`PaymentRequest`](crate::PaymentRequest).
    pub reference: Vec<u8>,
}

impl Draft {
    /// A transfer. It is placed with its first input, unless it has very many outputs.
    pub fn transfer(inputs: Vec<Input>, outputs: Vec<Output>) -> Self {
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
        }
    }

    pub fn mint(nonce: u64, outputs: Vec<Output>) -> Self {
        Self {
            kind: PaymentKind::Mint,
            placement: Placement::Scatter,
            nonce,
            ..Self::transfer(Vec::new(), outputs)
        }
    }

    /// Removes from the ledger what `inputs` hold beyond `change`.
    pub fn redeem(inputs: Vec<Input>, change: Vec<Output>) -> Self {
        Self { kind: PaymentKind::Redeem, ..Self::transfer(inputs, change) }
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
        let mut body = Vec::with_capacity(HEADER_BYTES + records + self.reference.len());
        body.put_slice(&[VERSION, self.kind as u8, self.placement as u8, reference]);
        body.put_u16(self.inputs.len().try_into().map_err(|_| InvalidPayment::TooManyInputs)?);
        body.put_u16(self.outputs.len().try_into().map_err(|_| InvalidPayment::TooManyOutputs)?);
        body.put_u64(self.nonce);
        body.put_u32(self.expiry.0);
        self.inputs.iter().for_each(|input| input.encode(&mut body));
        self.outputs.iter().for_each(|output| output.encode(&mut body));
        body.put_slice(&self.reference);
        Ok(body)
    }
}

impl Input {
    pub(crate) fn encode(&self, body: &mut impl BufMut) {
        body.put_slice(&self.coin.payment.0);
        body.put_u16(self.coin.index);
        Output { owner: self.owner, amount: self.amount }.encode(body);
    }
}

impl Output {
    pub(crate) fn encode(&self, body: &mut impl BufMut) {
        body.put_slice(&self.owner.0);
        body.put_u64(self.amount.get());
    }
}
