//! Addresses: public keys as people pass them to each other, with a checksum.
//!
//! An address is bech32m in the layout of BIP 350, which every library for it supports: the prefix
//! `toll`, version 1, and the key's 32 bytes. Payments and the API carry the bare key.

use std::{fmt, str::FromStr};

use bech32::{Hrp, segwit};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::id::as_text;
use crate::{ParseError, PublicKey};

const PREFIX: Hrp = Hrp::parse_unchecked("toll");

/// Parsing one refuses a typing mistake, and a key that anybody can sign for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Address(pub PublicKey);

impl Address {
    /// Also takes a bare key, which has no checksum. It is for files and settings that programs write.
    pub fn parse_or_key(text: &str) -> Result<Self, ParseError> {
        if text.bytes().all(|byte| byte.is_ascii_hexdigit()) { Self::of(text.parse()?) } else { text.parse() }
    }

    fn of(key: PublicKey) -> Result<Self, ParseError> {
        if key.is_weak() { Err(ParseError::WeakKey) } else { Ok(Self(key)) }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&segwit::encode_v1(PREFIX, &self.0.0).expect("version 1 takes 32 bytes"))
    }
}

impl FromStr for Address {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        match segwit::decode(text) {
            Ok((prefix, segwit::VERSION_1, key)) if prefix == PREFIX => {
                Self::of(PublicKey(key.try_into().map_err(|_| ParseError::Address)?))
            }
            _ => Err(ParseError::Address),
        }
    }
}

as_text!(Address);
