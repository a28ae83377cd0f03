//! The equation of a batch, and the search for the signatures that spoil it.
//!
//! A signature (R, s) by the key A is valid if R + hA − sB has small order, where h is its hash and B the base point. A batch
//! gives each signature a secret random weight z, and tests the sum of all zR + zhA − zsB. With a forgery in it, that passes for
//! at most one value of the forgery's weight.
//!
//! The sum is made by Straus's method: from the highest bit down, double the total, and add the multiples that have a digit
//! there. Any place of a vector may take any signature's multiple, since the places are added up in the end. So the vectors
//! are full although the digits are sparse.

use std::ops::Range;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use rand::rngs::StdRng;
use sha2::{Digest, Sha512};

use crate::digits::{self, Digit, SCALAR_MULTIPLES, WEIGHT_MULTIPLES};
use crate::field::{Field, MAX_WIDTH};
use crate::point::{Addends, Points, STORED_IDENTITY, StoredPoint};
use crate::{SMALLEST_BATCH, SignatureCheck};

const BASE: &[u8; 32] = &ED25519_BASEPOINT_COMPRESSED.0;
/// Where the multiples of the base point begin, and where those of the signatures' points do.
const BASE_TABLE: usize = 1;
const FIRST_TABLE: usize = BASE_TABLE + SCALAR_MULTIPLES;

/// It is kept between batches for its memory, and for the multiples of the base point.
#[derive(Default)]
pub(crate) struct Equation {
    /// The identity, and then the odd multiples of each point.
    multiples: Vec<StoredPoint>,
    /// The terms of every zR and zhA, each with its digit's position.
    terms: Vec<(u8, Term)>,
    shares: Vec<Share>,
    /// The terms of the sum that is being made.
    by_position: Vec<Vec<Term>>,
}

/// One signature's part in the equation.
struct Share {
    check: usize,
    terms: Range<usize>,
    /// zs.
    of_base: Scalar,
}

/// Twice an index into the multiples, plus one for the negative. The default is the identity.
#[derive(Clone, Copy, Default)]
struct Term(u32);

impl Term {
    fn new(table: usize, Digit { value, .. }: Digit) -> Self {
        Self(2 * (table as u32 + u32::from(value.unsigned_abs() / 2)) + u32::from(value < 0))
    }
}

impl Equation {
    /// The positions of the signatures that are malformed or forged, and perhaps of a neighbour of each, in no order.
    #[inline(always)]
    pub fn doubtful<F: Field>(
        &mut self,
        prefix: &[u8],
        checks: &[SignatureCheck],
        random: &mut StdRng,
    ) -> Vec<usize> {
        let mut doubtful = self.set_up::<F>(prefix, checks, random);
        let all = 0..self.shares.len();
        let mut parts = vec![(self.sum::<F>(all.clone()), all)];
        while let Some((mut sum, part)) = parts.pop() {
            if sum.sum_has_small_order() {
                continue;
            }
            if part.len() < SMALLEST_BATCH {
                doubtful.extend(self.shares[part].iter().map(|share| share.check));
                continue;
            }
            let middle = part.start.midpoint(part.end);
            let first_half = self.sum::<F>(part.start..middle);
            sum.add(&first_half.negated().addends());
            parts.extend([(first_half, part.start..middle), (sum, middle..part.end)]);
        }
        doubtful
    }

    /// Gives each signature a share, or else returns it as malformed.
    #[inline(always)]
    fn set_up<F: Field>(
        &mut self,
        prefix: &[u8],
        checks: &[SignatureCheck],
        random: &mut StdRng,
    ) -> Vec<usize> {
        if self.multiples.is_empty() {
            self.tabulate(&Points::<F>::decode([[BASE; _]; 2]).0[0], BASE_TABLE, SCALAR_MULTIPLES);
            self.by_position.resize(256, Vec::new());
        }
        self.terms.clear();
        self.shares.clear();
        let mut malformed = Vec::new();
        for (number, checks) in checks.chunks(F::WIDTH).enumerate() {
            let mut encodings = [[BASE; MAX_WIDTH]; 2];
            for (place, check) in checks.iter().enumerate() {
                (encodings[0][place], encodings[1][place]) = (&check.key, &check.signature.as_chunks().0[0]);
            }
            let ([keys, nonces], is_on_curve) = Points::<F>::decode(encodings);
            let key_tables = FIRST_TABLE + number * F::WIDTH * (SCALAR_MULTIPLES + WEIGHT_MULTIPLES);
            let nonce_tables = key_tables + F::WIDTH * SCALAR_MULTIPLES;
            self.tabulate(&keys, key_tables, SCALAR_MULTIPLES);
            self.tabulate(&nonces, nonce_tables, WEIGHT_MULTIPLES);

            for (place, check) in checks.iter().enumerate() {
                let position = number * F::WIDTH + place;
                let Some((hash, s)) = scalars(prefix, check).filter(|_| is_on_curve[place]) else {
                    malformed.push(position);
                    continue;
                };
                let tables = [key_tables + place * SCALAR_MULTIPLES, nonce_tables + place * WEIGHT_MULTIPLES];
                self.add_share(position, tables, hash, s, random);
            }
        }
        malformed
    }

    #[inline(always)]
    fn add_share(
        &mut self,
        check: usize,
        [key, nonce]: [usize; 2],
        hash: Scalar,
        s: Scalar,
        random: &mut StdRng,
    ) {
        let first = self.terms.len();
        let weight =
            digits::draw_weight(random, |digit| self.terms.push((digit.position, Term::new(nonce, digit))));
        digits::split(&(weight * hash), |digit| self.terms.push((digit.position, Term::new(key, digit))));
        self.shares.push(Share { check, terms: first..self.terms.len(), of_base: weight * s });
    }

    /// Stores `count` odd multiples of each point, one point after another, from index `first` on.
    #[inline(always)]
    fn tabulate<F: Field>(&mut self, points: &Points<F>, first: usize, count: usize) {
        self.multiples.resize(self.multiples.len().max(first + F::WIDTH * count), STORED_IDENTITY);
        let (mut multiple, mut twice) = (*points, *points);
        twice.double();
        let step = twice.addends();
        for index in 0..count {
            if index > 0 {
                multiple.add(&step);
            }
            multiple.addends().store(&mut self.multiples[first + index..], count);
        }
    }

    /// Points that add up to the sum of these shares.
    #[inline(always)]
    fn sum<F: Field>(&mut self, part: Range<usize>) -> Points<F> {
        self.sort_terms(part);
        let mut total = Points::identity();
        for terms in self.by_position.iter_mut().rev().skip_while(|terms| terms.is_empty()) {
            total.double();
            terms.resize(terms.len().next_multiple_of(F::WIDTH), Term::default());
            for terms in terms.chunks_exact(F::WIDTH) {
                total.add(&Addends::load(|place| {
                    let Term(term) = terms[place];
                    (&self.multiples[term as usize / 2], term % 2 == 1)
                }));
            }
        }
        total
    }

    fn sort_terms(&mut self, part: Range<usize>) {
        self.by_position.iter_mut().for_each(Vec::clear);
        let mut file = |position: u8, term| self.by_position[usize::from(position)].push(term);
        let mut of_base = Scalar::ZERO;
        for share in &self.shares[part] {
            self.terms[share.terms.clone()].iter().for_each(|&(position, term)| file(position, term));
            of_base -= share.of_base;
        }
        digits::split(&of_base, |digit| file(digit.position, Term::new(BASE_TABLE, digit)));
    }
}

/// The signature's h and s, unless s is too large.
fn scalars(prefix: &[u8], check: &SignatureCheck) -> Option<(Scalar, Scalar)> {
    let [nonce, s] = check.signature.as_chunks().0 else { unreachable!("a signature has two halves") };
    let hash = Sha512::new_with_prefix(nonce)
        .chain_update(check.key)
        .chain_update(prefix)
        .chain_update(check.message);
    Some((
        Scalar::from_bytes_mod_order_wide(&hash.finalize().into()),
        Scalar::from_canonical_bytes(*s).into_option()?,
    ))
}
