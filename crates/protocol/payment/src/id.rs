//! Identifiers and amounts, each a type of its own with one text form.

use std::hash::{Hash, Hasher};
use std::{fmt, num::NonZeroU64, str::FromStr, time::SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Expiry, ParseError};

/// Makes serde and `Debug` use the type's text form.
macro_rules! as_text {
    ($name:ident) => {
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as Deserialize>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

pub(crate) use as_text;

macro_rules! hex_bytes {
    ($(#[$doc:meta])* $name:ident, $length:literal, $what:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        /// The order of the bytes. Their first word nearly always decides, which saves a call of `memcmp`.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let first = |it: &Self| u64::from_be_bytes(it.0.as_chunks().0[0]);
                first(self).cmp(&first(other)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        /// Hashes the bytes as a few integers, which hashers process much faster than a slice.
        impl Hash for $name {
            #[inline]
            fn hash<H: Hasher>(&self, hasher: &mut H) {
                self.0.as_chunks().0.iter().for_each(|part| hasher.write_u128(u128::from_le_bytes(*part)));
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes)
                    .map_err(|_| ParseError::Hex { what: $what, digits: 2 * $length })?;
                Ok(Self(bytes))
            }
        }

        as_text!($name);
    };
}

hex_bytes!(
    /// A payment's digest, with its first two bytes chosen by its placement and its last four replaced by its
    /// expiry.
    PaymentId, 32, "a payment ID"
);
hex_bytes!(
    /// The owner of a coin, or an issuer: an Ed25519 public key, or the hash of a [`Policy`](crate::Policy).
    PublicKey, 32, "a public key"
);
hex_bytes!(
    /// Names one ledger, so that a signature made for it is worthless on any other. It is the time of the
    /// ledger's founding, and 12 random bytes.
    LedgerId, 16, "a ledger ID"
);

impl LedgerId {
    pub fn new(founded: SystemTime, random: [u8; 12]) -> Self {
        let mut id = [0; 16];
        id[..4].copy_from_slice(&Expiry::at(founded).0.to_be_bytes());
        id[4..].copy_from_slice(&random);
        Self(id)
    }

    /// In Unix seconds, by the clock of the machine that made the ID.
    pub fn founded(&self) -> u32 {
        u32::from_be_bytes([self.0[0], self.0[1], self.0[2], self.0[3]])
    }
}

impl PaymentId {
    /// The first two bytes. A chain of `follow` payments stays in one slot.
    pub fn slot(&self) -> u16 {
        u16::from_be_bytes([self.0[0], self.0[1]])
    }

    /// The first four bytes, by which shards divide the IDs among them.
    #[inline]
    pub fn prefix(&self) -> u32 {
        u32::from_be_bytes([self.0[0], self.0[1], self.0[2], self.0[3]])
    }

    /// The payment's expiry, which is the last four bytes of its ID. So an ID alone tells which span of the history or
    /// the archive to search.
    #[inline]
    pub fn expiry(&self) -> Expiry {
        Expiry(u32::from_be_bytes([self.0[28], self.0[29], self.0[30], self.0[31]]))
    }

    /// This ID with its last four bytes replaced by `expiry`.
    pub fn with_expiry(mut self, expiry: Expiry) -> Self {
        self.0[28..].copy_from_slice(&expiry.0.to_be_bytes());
        self
    }

    /// The coin that this payment's output number `index` creates.
    #[inline]
    pub fn coin(&self, index: u16) -> CoinId {
        CoinId { payment: *self, index }
    }
}

/// One output of one payment. Written `<payment ID>:<index>`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct CoinId {
    /// The coin's parent: the payment that created it.
    pub payment: PaymentId,
    pub index: u16,
}

impl fmt::Display for CoinId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.payment, self.index)
    }
}

impl FromStr for CoinId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let (payment, index) = text.split_once(':').ok_or(ParseError::CoinId)?;
        Ok(Self { payment: payment.parse()?, index: digits(index).ok_or(ParseError::CoinId)? })
    }
}

as_text!(CoinId);

/// A positive number of minor units. In JSON it is a string, which JavaScript cannot round.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Amount(NonZeroU64);

impl Amount {
    /// `None` for zero.
    #[inline]
    pub const fn new(minor_units: u64) -> Option<Self> {
        match NonZeroU64::new(minor_units) {
            Some(amount) => Some(Self(amount)),
            None => None,
        }
    }

    #[inline]
    pub fn get(self) -> u64 {
        self.0.get()
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for Amount {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        digits(text).map(Self).ok_or(ParseError::Amount)
    }
}

as_text!(Amount);

/// What a payer may put in a payment, to know it again by. The ledger gives it no meaning.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TransferKey([u8; 16]);

impl TransferKey {
    /// `None` for all zeros, which a payment without a key has.
    pub fn new(bytes: [u8; 16]) -> Option<Self> {
        (bytes != [0; 16]).then_some(Self(bytes))
    }

    pub fn to_bytes(self) -> [u8; 16] {
        self.0
    }
}

impl fmt::Display for TransferKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl FromStr for TransferKey {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        hex::FromHex::from_hex(text).ok().and_then(Self::new).ok_or(ParseError::TransferKey)
    }
}

as_text!(TransferKey);

/// Parses plain decimal digits. The standard parser would also take a sign.
pub(crate) fn digits<T: FromStr>(text: &str) -> Option<T> {
    text.bytes().all(|byte| byte.is_ascii_digit()).then(|| text.parse().ok())?
}
