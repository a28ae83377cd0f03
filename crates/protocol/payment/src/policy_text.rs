//! Policies as people write them, such as `any(all(SHOP, before(1893456000)), all(BUYER, after(1893456000)))`.

use std::{fmt, str::FromStr};

use p256::elliptic_curve::sec1::ToSec1Point;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::id::{as_text, digits};
use crate::{Address, Condition, InvalidPolicy, MAX_POLICY_PARTS, ParseError, Policy, Signer};

const P256_PREFIX: &str = "p256:";

impl Signer {
    /// From a point in either form of SEC 1, which must be on the curve.
    pub fn p256(sec1: &[u8]) -> Result<Self, ParseError> {
        let key = p256::PublicKey::from_sec1_bytes(sec1).map_err(|_| ParseError::P256)?;
        Ok(Self::P256(key.to_sec1_point(false).as_bytes()[1..].try_into().expect("x and y follow the tag")))
    }
}

impl fmt::Display for Signer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ed25519(key) => Address(*key).fmt(f),
            Self::P256(point) => write!(f, "{P256_PREFIX}04{}", hex::encode(point)),
        }
    }
}

impl FromStr for Signer {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        match text.strip_prefix(P256_PREFIX) {
            // Half of all mistyped compressed points are on the curve, so text has both coordinates.
            Some(point) if point.starts_with("04") => {
                Self::p256(&hex::decode(point).map_err(|_| ParseError::P256)?)
            }
            Some(_) => Err(ParseError::P256),
            None => Ok(Self::Ed25519(text.parse::<Address>()?.0)),
        }
    }
}

as_text!(Signer);

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Signed(signer) => signer.fmt(f),
            Self::Before(time) => write!(f, "before({time})"),
            Self::After(time) => write!(f, "after({time})"),
            Self::AtLeast(needed, parts) => {
                let list = Vec::from_iter(parts.iter().map(Self::to_string)).join(", ");
                match usize::from(*needed) {
                    1 => write!(f, "any({list})"),
                    needed if needed == parts.len() => write!(f, "all({list})"),
                    needed => write!(f, "at_least({needed}, {list})"),
                }
            }
        }
    }
}

impl fmt::Display for Policy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.condition().fmt(f)
    }
}

impl FromStr for Policy {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let mut parser = Parser { rest: text, parts_left: MAX_POLICY_PARTS };
        let condition = parser.condition()?;
        if parser.rest.trim().is_empty() { Ok(Self::new(condition)?) } else { Err(ParseError::PolicySyntax) }
    }
}

as_text!(Policy);

struct Parser<'a> {
    rest: &'a str,
    parts_left: usize,
}

impl<'a> Parser<'a> {
    fn condition(&mut self) -> Result<Condition, ParseError> {
        self.parts_left = self.parts_left.checked_sub(1).ok_or(InvalidPolicy::TooLarge)?;
        let word = self.word()?;
        if self.expect('(').is_err() {
            return Ok(Condition::Signed(word.parse()?));
        }
        let condition = match word {
            "before" => Condition::Before(self.number()?),
            "after" => Condition::After(self.number()?),
            "any" => Condition::AtLeast(1, self.list()?),
            "all" => self.list().map(|parts| Condition::AtLeast(parts.len() as u8, parts))?,
            "at_least" => {
                let needed = self.number()?;
                self.expect(',')?;
                Condition::AtLeast(needed, self.list()?)
            }
            _ => return Err(ParseError::PolicySyntax),
        };
        self.expect(')').map(|()| condition)
    }

    fn list(&mut self) -> Result<Vec<Condition>, ParseError> {
        let mut parts = vec![self.condition()?];
        while self.expect(',').is_ok() {
            parts.push(self.condition()?);
        }
        Ok(parts)
    }

    fn number<T: FromStr>(&mut self) -> Result<T, ParseError> {
        digits(self.word()?).ok_or(ParseError::PolicySyntax)
    }

    fn word(&mut self) -> Result<&'a str, ParseError> {
        let text = self.rest.trim_start();
        let end = text.find(|it: char| it.is_whitespace() || "(),".contains(it)).unwrap_or(text.len());
        self.rest = &text[end..];
        Some(&text[..end]).filter(|word| !word.is_empty()).ok_or(ParseError::PolicySyntax)
    }

    fn expect(&mut self, mark: char) -> Result<(), ParseError> {
        self.rest = self.rest.trim_start().strip_prefix(mark).ok_or(ParseError::PolicySyntax)?;
        Ok(())
    }
}
