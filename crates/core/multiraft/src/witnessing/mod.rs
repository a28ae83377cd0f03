//! A replica's dealings with its witnesses.

mod contacts;
mod status;

pub(crate) use self::contacts::Contacts;
pub use self::status::{WitnessContact, WitnessWait, WitnessingStatus};
