//! The encoding of a [`Genesis`]. Format 25 has no room for another field, so two fields that exclude each other share one place.

use std::fmt;
use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::{OrderTally, Rotation};

use crate::{Doubts, Genesis, Restored};

/// The first two are the bytes of an `Option<Restored>`.
#[derive(BorshSerialize, BorshDeserialize)]
enum Origin {
    New,
    Restored(Restored),
    NewWithRotation(Rotation),
    RestoredWithOrders(Restored, OrderTally),
    RestoredWithDoubts(Restored, OrderTally, Doubts),
}

/// Takes the fields that come before the origin, in order.
macro_rules! encode_genesis {
    ($($field:ident),*) => {
        impl BorshSerialize for Genesis {
            fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
                $(BorshSerialize::serialize(&self.$field, writer)?;)*
                let origin = match (self.restored.clone(), self.first_rotation.clone()) {
                    (None, None) => Origin::New,
                    (Some(restored), None) if !restored.doubts.is_empty() => {
                        Origin::RestoredWithDoubts(restored.clone(), restored.orders, restored.doubts)
                    }
                    (Some(restored), None) if restored.orders.is_empty() => Origin::Restored(restored),
                    (Some(restored), None) => Origin::RestoredWithOrders(restored.clone(), restored.orders),
                    (None, Some(rotation)) => Origin::NewWithRotation(rotation),
                    (Some(_), Some(_)) => unreachable!("a restored ledger has its rotations already"),
                };
                (origin, self.format).serialize(writer)
            }
        }

        /// The golden bytes are compared by this text, so it has the new field only if the bytes do.
        impl fmt::Debug for Genesis {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut text = f.debug_struct("Genesis");
                $(text.field(stringify!($field), &self.$field);)*
                if let Some(rotation) = &self.first_rotation {
                    text.field("first_rotation", rotation);
                }
                text.field("restored", &self.restored).field("format", &self.format).finish()
            }
        }

        impl BorshDeserialize for Genesis {
            fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
                $(let $field = BorshDeserialize::deserialize_reader(reader)?;)*
                let (restored, first_rotation) = match Origin::deserialize_reader(reader)? {
                    Origin::New => (None, None),
                    Origin::Restored(restored) => (Some(restored), None),
                    Origin::RestoredWithOrders(restored, orders) => (Some(Restored { orders, ..restored }), None),
                    Origin::RestoredWithDoubts(restored, orders, doubts) => {
                        (Some(Restored { orders, doubts, ..restored }), None)
                    }
                    Origin::NewWithRotation(rotation) => (None, Some(rotation)),
                };
                Ok(Self { $($field,)* restored, first_rotation, format: u16::deserialize_reader(reader)? })
            }
        }
    };
}

encode_genesis!(
    ledger,
    tag_key,
    replication,
    nodes,
    shards,
    directory,
    credentials,
    revoked,
    settings,
    epoch,
    seal_period_s,
    discards_payments,
    witnesses,
    witness_disks,
    founding_rosters
);
