//! A signer that is ten times faster than a secure one. It is only for keys that protect nothing.
//!
//! Nearly all the cost of an Ed25519 signature is the point `R = r·B` for its secret nonce `r`. Here each
//! nonce is the last one plus a fixed step, so each `R` costs one addition, and many share the inversion that
//! encodes them. The signatures are ordinary and all different, and cost a verifier what any others do.
//! But anyone who sees a few can work out the key. So this signs only for a stock's owners, whose keys follow
//! from a seed anyway, and never for the issuer. For a [guarded](crate::Stock::guarded) stock it draws each nonce
//! from a hash as RFC 8032 does, and is no faster than other signers.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::{Rng, RngExt};
use sha2::{Digest, Sha512};
use tollgate_payment::Signature;

use crate::stock::Keys;

const NONCES_PER_BATCH: usize = 128;

pub(super) struct Signer {
    secret: Option<[u8; 32]>,
    last: (Scalar, EdwardsPoint),
    step: (Scalar, EdwardsPoint),
    ready: Vec<(Scalar, CompressedEdwardsY)>,
}

impl Signer {
    pub fn new(random: &mut impl Rng, secret: Option<[u8; 32]>) -> Self {
        let [last, step] = [(); 2].map(|()| {
            let scalar = Scalar::from_bytes_mod_order(random.random());
            (scalar, EdwardsPoint::mul_base(&scalar))
        });
        Self { secret, last, step, ready: Vec::new() }
    }

    /// As in section 5.1.6 of RFC 8032, but for the choice of `r`.
    pub fn sign(&mut self, keys: &Keys, message: &[u8]) -> Signature {
        let (nonce, CompressedEdwardsY(point)) = match self.secret {
            Some(secret) => {
                let hash =
                    Sha512::new().chain_update(secret).chain_update(keys.public.0).chain_update(message);
                let nonce = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
                (nonce, EdwardsPoint::mul_base(&nonce).compress())
            }
            None => self.next_nonce(),
        };
        let hash = Sha512::new().chain_update(point).chain_update(keys.public.0).chain_update(message);
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
        let halves = [point, (nonce + challenge * keys.secret).to_bytes()];
        halves.as_flattened().try_into().expect("two halves are a whole")
    }

    fn next_nonce(&mut self) -> (Scalar, CompressedEdwardsY) {
        if self.ready.is_empty() {
            let advance = |_| {
                self.last = (self.last.0 + self.step.0, self.last.1 + self.step.1);
                self.last
            };
            let (nonces, points): (Vec<_>, Vec<_>) = (0..NONCES_PER_BATCH).map(advance).unzip();
            self.ready.extend(nonces.into_iter().zip(EdwardsPoint::compress_batch_alloc(&points)));
        }
        self.ready.pop().expect("it was just filled")
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Ledger, LedgerId, SecretKey};

    use super::*;
    use crate::{Stock, Workload};

    #[test]
    fn neither_its_seed_nor_its_signatures_give_away_a_guarded_stocks_keys() {
        let issuer = SecretKey::from_seed(&[1; 32]);
        let ledger = Ledger { id: LedgerId([2; 16]), issuer: issuer.public() };
        let open = Stock::new(ledger, &Workload::retail(), 10_000, 7).unwrap();
        let guarded = Stock::guarded(ledger, &Workload::retail(), 10_000, 7, &issuer).unwrap();
        assert_ne!(guarded.public_key(0), open.public_key(0));

        let has_even_steps = |stock: &Stock| {
            let mut signer = Signer::new(&mut rand::rng(), stock.secret());
            let [a, b, c] = [0, 1, 2].map(|message| {
                let signature = signer.sign(stock.keys_of(0), &[message]);
                CompressedEdwardsY(*signature.first_chunk().unwrap()).decompress().unwrap()
            });
            b - a == c - b
        };
        assert!(has_even_steps(&open) && !has_even_steps(&guarded));
    }
}
