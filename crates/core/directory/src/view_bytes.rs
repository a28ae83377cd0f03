//! The encoding of a [`View`]. Format 26 has no freezes, so they follow the upper half of the version, if there are any.
//! Format 27 has no doubts, so the next bit of that half says that they come last.

use std::fmt;
use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::Extended;

use crate::{Doubts, Freezes, View};

const HAS_DOUBTS: u32 = 1 << 30;

/// Takes the fields between the version and the freezes, in order.
macro_rules! encode_view {
    ($($field:ident),*) => {
        impl BorshSerialize for View {
            fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
                let freezes = Some(&self.freezes).filter(|it| !it.is_empty());
                let doubts = Some(&self.doubts).filter(|it| !it.is_empty());
                let high = (self.version >> 32) as u32 | doubts.map_or(0, |_| HAS_DOUBTS);
                (self.version as u32, Extended(high, freezes)).serialize(writer)?;
                $(self.$field.serialize(writer)?;)*
                doubts.map_or(Ok(()), |it| it.serialize(writer))
            }
        }

        impl BorshDeserialize for View {
            fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
                let (low, Extended(high, freezes)) = <(u32, Extended<Freezes>)>::deserialize_reader(reader)?;
                $(let $field = BorshDeserialize::deserialize_reader(reader)?;)*
                let doubts = if high & HAS_DOUBTS == 0 { Doubts::default() } else { Doubts::deserialize_reader(reader)? };
                let version = u64::from(high & !HAS_DOUBTS) << 32 | u64::from(low);
                Ok(Self { version, $($field,)* freezes: freezes.unwrap_or_default(), doubts })
            }
        }

        /// The golden bytes are compared by this text, so it has the new field only if the bytes do.
        impl fmt::Debug for View {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut text = f.debug_struct("View");
                text.field("version", &self.version)$(.field(stringify!($field), &self.$field))*;
                if !self.freezes.is_empty() {
                    text.field("freezes", &self.freezes);
                }
                if !self.doubts.is_empty() {
                    text.field("doubts", &self.doubts);
                }
                text.finish()
            }
        }
    };
}

encode_view!(nodes, shards, directory, credentials, revoked, settings, witnesses, rotations, format);
