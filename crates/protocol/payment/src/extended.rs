//! Adding to a stored type without changing the bytes of the values that it had before.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

const FLAG: u32 = 1 << 31;

/// A number below 2^31, and perhaps more. The number's top bit says whether that follows, so without it these are the bytes of the
/// number alone.
pub struct Extended<T>(pub u32, pub Option<T>);

impl<T: BorshSerialize> BorshSerialize for Extended<T> {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        match self {
            Self(FLAG.., _) => Err(io::ErrorKind::InvalidInput.into()),
            Self(number, None) => number.serialize(to),
            Self(number, Some(more)) => (number | FLAG, more).serialize(to),
        }
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Extended<T> {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let number = u32::deserialize_reader(from)?;
        Ok(Self(number & !FLAG, (number >= FLAG).then(|| T::deserialize_reader(from)).transpose()?))
    }
}
