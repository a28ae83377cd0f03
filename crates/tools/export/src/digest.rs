//! A digest of a set of coins or IDs, which can be summed in any order. Spending a coin takes it out again.

use std::{hash::Hasher, iter::Sum, ops::AddAssign};

use serde::{Deserialize, Serialize};
use siphasher::sip128::{Hasher128, SipHasher24};
use tollgate_archive::exports::CoinRow;
use tollgate_payment::PaymentId;

/// Without it, nobody can choose two sets with one digest.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct DigestKey(#[serde(with = "hex")] pub [u8; 16]);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest(u128);

impl DigestKey {
    pub fn digest(self, rows: &[CoinRow]) -> Digest {
        let (hasher, mut bytes) = (SipHasher24::new_with_key(&self.0), Vec::new());
        let hash = |row: &CoinRow| {
            let (output, amount) = (row.output.to_be_bytes(), row.amount.get().to_be_bytes());
            bytes.clear();
            for field in [&row.payment.0[..], &output, &row.owner.0, &amount, &row.asset.to_bytes()] {
                bytes.extend_from_slice(field);
            }
            let hash = hasher.hash(&bytes).as_u128();
            if row.spent { hash.wrapping_neg() } else { hash }
        };
        Digest(rows.iter().map(hash).fold(0, u128::wrapping_add))
    }

    pub fn digest_of_id(self, id: &PaymentId, serial: u64) -> Digest {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        hasher.write(&id.0);
        hasher.write(&serial.to_be_bytes());
        Digest(hasher.finish128().as_u128())
    }
}

impl Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        Self(digests.map(|it| it.0).fold(0, u128::wrapping_add))
    }
}

impl AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}
