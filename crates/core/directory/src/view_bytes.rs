//! The encoding of a [`View`]. Format 26 has no freezes, so they follow the upper half of the version, if there are any.

use std::fmt;
use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::Extended;

use crate::{Freezes, View};

/// Takes the fields between the version and the freezes, in order.
macro_rules! encode_view {
    ($($field:ident),*) => {
        impl BorshSerialize for View {
            fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
                let freezes = Some(&self.freezes).filter(|it| !it.is_empty());
                (self.version as u32, Extended((self.version >> 32) as u32, freezes)).serialize(writer)?;
                $(self.$field.serialize(writer)?;)*
                Ok(())
            }
        }

        impl BorshDeserialize for View {
            fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
                let (low, Extended(high, freezes)) = <(u32, Extended<Freezes>)>::deserialize_reader(reader)?;
                $(let $field = BorshDeserialize::deserialize_reader(reader)?;)*
                Ok(Self { version: u64::from(high) << 32 | u64::from(low), $($field,)* freezes: freezes.unwrap_or_default() })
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
                text.finish()
            }
        }
    };
}

encode_view!(nodes, shards, directory, credentials, revoked, settings, witnesses, rotations, format);
