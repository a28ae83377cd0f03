//! A signer for a stock's owners, and never for the issuer. It is several times faster than a general one.
//!
//! Nearly all the cost of an Ed25519 signature is the point `R = r·B` for its secret nonce `r`. Here the nonces do not
//! depend on the messages, so many share the inversion that encodes their points. The signatures are ordinary and all
//! different, and cost a verifier what any others do.

use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::{Rng, RngExt};
use sha2::{Digest, Sha512};
use tollgate_payment::Signature;

use crate::stock::Keys;

const NONCES_PER_BATCH: usize = 128;
/// A random nonce has 252 bits. The group's order is so near 2^252 that this leaves a bias of only 2^-127.
const DIGITS: usize = 21;
const DIGIT_BITS: usize = 12;

/// Every digit's multiple of the base point, at each place of a nonce. They take 14 MB.
static MULTIPLES: LazyLock<[Vec<EdwardsPoint>; DIGITS]> = LazyLock::new(|| {
    let mut unit = ED25519_BASEPOINT_POINT;
    [(); DIGITS].map(|()| {
        let sums = std::iter::successors(Some(EdwardsPoint::default()), |sum| Some(sum + unit));
        let multiples = Vec::from_iter(sums.take(1 << DIGIT_BITS));
        unit += multiples[multiples.len() - 1];
        multiples
    })
});

pub(super) struct Signer {
    nonces: Nonces,
    ready: Vec<(Scalar, CompressedEdwardsY)>,
}

type Nonce = (Scalar, EdwardsPoint);

#[expect(clippy::large_enum_variant, reason = "a thread has one")]
enum Nonces {
    /// Each is the last plus a fixed step, so its point costs one addition. Anyone who sees a few signatures can work
    /// out the key, so this is only for keys that follow from a seed anyway.
    InSteps { last: Nonce, step: Nonce },
    /// For a [guarded](crate::Stock::guarded) stock. They come from a secure generator, so signatures give nothing
    /// away. The look-ups in [`MULTIPLES`] do not take constant time, which trusts the load machine's other programs.
    Random,
}

impl Nonces {
    fn batch(&mut self) -> (Vec<Scalar>, Vec<EdwardsPoint>) {
        let Self::InSteps { last, step } = self else { return random_nonces() };
        let advance = |_| {
            *last = (last.0 + step.0, last.1 + step.1);
            *last
        };
        (0..NONCES_PER_BATCH).map(advance).unzip()
    }
}

fn random_nonces() -> (Vec<Scalar>, Vec<EdwardsPoint>) {
    let mut random = rand::rng();
    let draw = |_| {
        let mut bytes: [u8; 32] = random.random();
        bytes[31] &= 0x0f;
        // All terms are fetched before the first is added, so that their cache misses overlap.
        let terms: [EdwardsPoint; DIGITS] = std::array::from_fn(|place| {
            let bit = place * DIGIT_BITS;
            let pair = u16::from_le_bytes([bytes[bit / 8], bytes[bit / 8 + 1]]);
            MULTIPLES[place][usize::from(pair >> (bit % 8)) % (1 << DIGIT_BITS)]
        });
        (Scalar::from_bytes_mod_order(bytes), terms[1..].iter().fold(terms[0], |sum, term| sum + term))
    };
    (0..NONCES_PER_BATCH).map(draw).unzip()
}

impl Signer {
    pub fn new(random: &mut impl Rng, is_guarded: bool) -> Self {
        let [last, step] = [(); 2].map(|()| {
            let scalar = Scalar::from_bytes_mod_order(random.random());
            (scalar, EdwardsPoint::mul_base(&scalar))
        });
        let nonces = if is_guarded { Nonces::Random } else { Nonces::InSteps { last, step } };
        Self { nonces, ready: Vec::new() }
    }

    /// As in section 5.1.6 of RFC 8032, but for the choice of `r`.
    pub fn sign(&mut self, keys: &Keys, message: &[u8]) -> Signature {
        let (nonce, CompressedEdwardsY(point)) = self.next_nonce();
        let hash = Sha512::new().chain_update(point).chain_update(keys.public.0).chain_update(message);
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
        let halves = [point, (nonce + challenge * keys.secret).to_bytes()];
        halves.as_flattened().try_into().expect("two halves are a whole")
    }

    fn next_nonce(&mut self) -> (Scalar, CompressedEdwardsY) {
        if self.ready.is_empty() {
            let (nonces, points) = self.nonces.batch();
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
            let mut signer = Signer::new(&mut rand::rng(), stock.is_guarded());
            let [a, b, c] = [0, 1, 2].map(|message| {
                let signature = signer.sign(stock.keys_of(0), &[message]);
                CompressedEdwardsY(*signature.first_chunk().unwrap()).decompress().unwrap()
            });
            b - a == c - b
        };
        assert!(has_even_steps(&open) && !has_even_steps(&guarded));
    }

    #[test]
    fn both_kinds_of_nonce_make_valid_signatures() {
        let ledger = Ledger { id: LedgerId([2; 16]), issuer: SecretKey::from_seed(&[1; 32]).public() };
        let stock = Stock::new(ledger, &Workload::retail(), 100, 7).unwrap();
        let key = ed25519_dalek::VerifyingKey::from_bytes(&stock.public_key(0).0).unwrap();
        for is_guarded in [false, true] {
            let mut signer = Signer::new(&mut rand::rng(), is_guarded);
            for message in 0..=u8::MAX {
                key.verify_strict(&[message], &signer.sign(stock.keys_of(0), &[message]).into()).unwrap();
            }
        }
    }
}
