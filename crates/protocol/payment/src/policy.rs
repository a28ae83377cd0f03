//! Policies: who may spend a coin, and when. An owner is a policy's hash.

use sha2::{Digest, Sha256};
use thiserror::Error;

use crate::{Expiry, PublicKey};

pub const MAX_POLICY_KEYS: usize = 16;
pub const MAX_POLICY_PARTS: usize = 32;
/// Thresholds within thresholds.
pub const MAX_POLICY_DEPTH: usize = 4;

const DOMAIN: &[u8] = b"tollgate/policy/v1";
const ED25519: u8 = 1;
const P256: u8 = 2;
const BEFORE: u8 = 3;
const AFTER: u8 = 4;
const AT_LEAST: u8 = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Error)]
pub enum InvalidPolicy {
    #[error("the policy is malformed")]
    Malformed,
    #[error("a policy has at most {MAX_POLICY_KEYS} keys and {MAX_POLICY_PARTS} parts")]
    TooLarge,
    #[error("a policy's thresholds are at most {MAX_POLICY_DEPTH} deep")]
    TooDeep,
    #[error("a threshold is from 1 to the number of its parts")]
    Threshold,
    #[error("a threshold names a part twice, which would count twice")]
    Repeated,
    #[error("anybody could meet that policy, since it has a weak key or a way that needs no key")]
    Open,
}

/// A public key that a policy can name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Signer {
    Ed25519(PublicKey),
    /// The point's x and y, big-endian.
    P256([u8; 64]),
}

/// A part of a policy. Times are Unix seconds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Condition {
    Signed(Signer),
    /// The payment expires before this second, so it needs no clock.
    Before(u32),
    /// The ledger's time has reached this second.
    After(u32),
    AtLeast(u8, Vec<Condition>),
}

/// A condition that is within the limits, and that nobody can meet without a key.
#[derive(Clone, PartialEq, Eq)]
pub struct Policy {
    condition: Condition,
    signers: Vec<Signer>,
}

impl Policy {
    pub fn new(condition: Condition) -> Result<Self, InvalidPolicy> {
        let mut signers = Vec::new();
        if condition.check(0, &mut signers)? > MAX_POLICY_PARTS || signers.len() > MAX_POLICY_KEYS {
            return Err(InvalidPolicy::TooLarge);
        }
        if condition.needs_no_key() { Err(InvalidPolicy::Open) } else { Ok(Self { condition, signers }) }
    }

    /// What a bare key amounts to.
    pub fn of_key(key: PublicKey) -> Result<Self, InvalidPolicy> {
        Self::new(Condition::Signed(Signer::Ed25519(key)))
    }

    /// Takes a policy from the front of `bytes`.
    pub fn read(bytes: &mut &[u8]) -> Result<Self, InvalidPolicy> {
        Self::new(Condition::read(bytes, &mut { MAX_POLICY_PARTS })?)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.condition.write(&mut bytes);
        bytes
    }

    /// What outputs name. A lone Ed25519 key is its own owner.
    pub fn owner(&self) -> PublicKey {
        match self.condition {
            Condition::Signed(Signer::Ed25519(key)) => key,
            _ => PublicKey(Sha256::new_with_prefix(DOMAIN).chain_update(self.encode()).finalize().into()),
        }
    }

    pub fn condition(&self) -> &Condition {
        &self.condition
    }

    /// Its distinct keys, in the order in which each first appears.
    pub fn signers(&self) -> &[Signer] {
        &self.signers
    }

    /// The first second in which a payment with this expiry and these signers meets it, if there is one.
    pub fn met_from(&self, expiry: Expiry, has_signed: impl Fn(&Signer) -> bool) -> Option<u32> {
        self.condition.met_from(expiry, &has_signed)
    }
}

impl Condition {
    fn read(bytes: &mut &[u8], parts_left: &mut usize) -> Result<Self, InvalidPolicy> {
        fn field<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], InvalidPolicy> {
            take(bytes).ok_or(InvalidPolicy::Malformed)
        }
        *parts_left = parts_left.checked_sub(1).ok_or(InvalidPolicy::TooLarge)?;
        Ok(match field(bytes)? {
            [ED25519] => Self::Signed(Signer::Ed25519(PublicKey(field(bytes)?))),
            [P256] => Self::Signed(Signer::P256(field(bytes)?)),
            [BEFORE] => Self::Before(u32::from_be_bytes(field(bytes)?)),
            [AFTER] => Self::After(u32::from_be_bytes(field(bytes)?)),
            [AT_LEAST] => {
                let [needed, count] = field(bytes)?;
                let parts = (0..count).map(|_| Self::read(bytes, parts_left));
                Self::AtLeast(needed, parts.collect::<Result<_, _>>()?)
            }
            _ => return Err(InvalidPolicy::Malformed),
        })
    }

    fn write(&self, bytes: &mut Vec<u8>) {
        let mut put = |tag, field: &[u8]| bytes.extend([tag].iter().chain(field));
        match self {
            Self::Signed(Signer::Ed25519(key)) => put(ED25519, &key.0),
            Self::Signed(Signer::P256(point)) => put(P256, point),
            Self::Before(time) => put(BEFORE, &time.to_be_bytes()),
            Self::After(time) => put(AFTER, &time.to_be_bytes()),
            Self::AtLeast(needed, parts) => {
                put(AT_LEAST, &[*needed, parts.len() as u8]);
                parts.iter().for_each(|part| part.write(bytes));
            }
        }
    }

    /// Returns the number of its parts, itself included, and gathers its keys.
    fn check(&self, depth: usize, signers: &mut Vec<Signer>) -> Result<usize, InvalidPolicy> {
        match self {
            Self::Signed(Signer::Ed25519(key)) if key.is_weak() => Err(InvalidPolicy::Open),
            Self::Signed(signer) => {
                signers.extend(Some(signer).filter(|it| !signers.contains(it)));
                Ok(1)
            }
            Self::Before(_) | Self::After(_) => Ok(1),
            Self::AtLeast(..) if depth == MAX_POLICY_DEPTH => Err(InvalidPolicy::TooDeep),
            Self::AtLeast(_, parts) if parts.len() >= MAX_POLICY_PARTS => Err(InvalidPolicy::TooLarge),
            Self::AtLeast(needed, parts) if !(1..=parts.len()).contains(&usize::from(*needed)) => {
                Err(InvalidPolicy::Threshold)
            }
            Self::AtLeast(_, parts) if (1..parts.len()).any(|at| parts[..at].contains(&parts[at])) => {
                Err(InvalidPolicy::Repeated)
            }
            Self::AtLeast(_, parts) => {
                parts.iter().try_fold(1, |count, part| Ok(count + part.check(depth + 1, signers)?))
            }
        }
    }

    fn needs_no_key(&self) -> bool {
        match self {
            Self::Signed(_) => false,
            Self::Before(_) | Self::After(_) => true,
            Self::AtLeast(needed, parts) => {
                parts.iter().filter(|part| part.needs_no_key()).count() >= usize::from(*needed)
            }
        }
    }

    fn met_from(&self, expiry: Expiry, has_signed: &impl Fn(&Signer) -> bool) -> Option<u32> {
        match self {
            Self::Signed(signer) => has_signed(signer).then_some(0),
            Self::Before(time) => (expiry.0 < *time).then_some(0),
            Self::After(time) => (*time <= expiry.0).then_some(*time),
            Self::AtLeast(needed, parts) => {
                let mut times = Vec::from_iter(parts.iter().filter_map(|it| it.met_from(expiry, has_signed)));
                times.sort_unstable();
                times.get(usize::from(*needed) - 1).copied()
            }
        }
    }
}

pub(crate) fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.first_chunk().copied()
}
