//! One accepted payment, as it is stored.

use tollgate_payment::PaymentId;
use tollgate_replica::disk::Record;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Row {
    pub id: PaymentId,
    /// The serial in the upper 48 bits, and the number of outputs in the rest.
    record: u64,
}

impl Row {
    pub const BYTES: usize = 40;

    pub fn new(id: PaymentId, Record { serial, outputs }: Record) -> Self {
        assert!(serial >> 48 == 0, "serial {serial} does not fit in a row");
        Self { id, record: serial << 16 | u64::from(outputs) }
    }

    pub fn record(&self) -> Record {
        Record { serial: self.record >> 16, outputs: self.record as u16 }
    }

    pub fn key(&self) -> Key {
        key(&self.id)
    }

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..32].copy_from_slice(&self.id.0);
        bytes[32..].copy_from_slice(&self.record.to_le_bytes());
        bytes
    }

    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        Self { id: PaymentId(array(&bytes[..32])), record: u64::from_le_bytes(array(&bytes[32..])) }
    }
}

/// An ID as two numbers, which sort as its bytes do, only faster.
pub type Key = (u128, u128);

pub fn key(id: &PaymentId) -> Key {
    (u128::from_be_bytes(array(&id.0[..16])), u128::from_be_bytes(array(&id.0[16..])))
}

pub fn lowest_id(prefix: u32) -> PaymentId {
    let mut id = PaymentId([0; 32]);
    id.0[..4].copy_from_slice(&prefix.to_be_bytes());
    id
}

fn array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.try_into().expect("the slice has that length")
}
