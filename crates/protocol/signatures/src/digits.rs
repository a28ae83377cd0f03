//! Scalars as sums of few terms, each a small odd number times a power of two. Every term costs one addition of points.

use curve25519_dalek::Scalar;
use rand::{Rng, rngs::StdRng};

/// How many odd multiples of a point the digits of any scalar need: 1, 3, … 15.
pub(crate) const SCALAR_MULTIPLES: usize = 8;
/// The same for a weight: 1, 3, 5 and 7.
pub(crate) const WEIGHT_MULTIPLES: usize = 4;
const WEIGHT_DIGITS: usize = 17;
const WEIGHT_SLOTS: u8 = 200;

/// Stands for `value` × 2^`position`. The value is odd.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Digit {
    pub position: u8,
    pub value: i8,
}

/// The scalar's non-adjacent form of width five, which has about 42 digits.
#[inline]
pub(crate) fn split(scalar: &Scalar, mut take: impl FnMut(Digit)) {
    let mut bytes = [0; 36];
    bytes[..32].copy_from_slice(scalar.as_bytes());
    let (mut position, mut carry) = (0, 0);
    while position < 256 {
        let word = u32::from_le_bytes(*bytes[position / 8..].first_chunk().expect("it is padded"));
        let window = u64::from(word >> (position % 8)) + carry;
        let zeros = window.trailing_zeros().min(16);
        position += zeros as usize;
        if zeros < 16 {
            let bits = (window >> zeros) & 31;
            carry = bits >> 4;
            take(Digit { position: position as u8, value: bits as i8 - 32 * carry as i8 });
            position += 5;
        }
    }
}

/// Draws a signature's secret weight, evenly from over 2¹³⁰ scalars, and gives its digits too.
///
/// A number of 128 bits would have 26 digits. But the equation doubles 253 times anyway, so 17 digits that are spread over
/// that length are as hard to guess. They lie at least four bits apart, which makes them the one non-adjacent form of their
/// sum. The highest is positive and the sum is below 2²⁵¹, so different draws are different scalars, and none is zero.
#[inline]
pub(crate) fn draw_weight(random: &mut StdRng, mut take: impl FnMut(Digit)) -> Scalar {
    let (mut slots, mut chosen) = ([0u64; 4], 0);
    while chosen < WEIGHT_DIGITS {
        for slot in random.next_u64().to_le_bytes() {
            let (word, bit) = (&mut slots[usize::from(slot / 64)], slot % 64);
            let is_new = (slot < WEIGHT_SLOTS) & (chosen < WEIGHT_DIGITS) & (*word >> bit & 1 == 0);
            *word |= u64::from(is_new) << bit;
            chosen += usize::from(is_new);
        }
    }
    let (values, mut sums, mut word) = (random.next_u64(), [0i64; 8], 0);
    for number in 0..WEIGHT_DIGITS {
        while slots[word] == 0 {
            word += 1;
        }
        let position = 64 * word + slots[word].trailing_zeros() as usize + 3 * number;
        slots[word] &= slots[word] - 1;
        let value = 2 * (values >> (3 * number) & 7) as i8 - 7;
        let value = if number == WEIGHT_DIGITS - 1 { value.abs() } else { value };
        sums[position / 32] += i64::from(value) << (position % 32);
        take(Digit { position: position as u8, value });
    }
    let (mut bytes, mut carry) = ([0; 32], 0);
    for (bytes, sum) in bytes.as_chunks_mut().0.iter_mut().zip(sums) {
        (*bytes, carry) = (((sum + carry) as u32).to_le_bytes(), (sum + carry) >> 32);
    }
    Scalar::from_bytes_mod_order(bytes)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    fn power_of_two(exponent: u8) -> Scalar {
        let mut bytes = [0; 32];
        bytes[usize::from(exponent / 8)] = 1 << (exponent % 8);
        Scalar::from_bytes_mod_order(bytes)
    }

    fn sum(digits: &[Digit], multiples: usize) -> Scalar {
        let term = |&Digit { position, value }: &Digit| {
            assert!(value % 2 != 0 && usize::from(value.unsigned_abs()) < 2 * multiples);
            let size = Scalar::from(value.unsigned_abs()) * power_of_two(position);
            if value < 0 { -size } else { size }
        };
        digits.iter().map(term).sum()
    }

    #[test]
    fn digits_add_up_to_their_scalar() {
        let mut random = StdRng::seed_from_u64(1);
        let edges = (0..=255).map(power_of_two).flat_map(|it| [it, -it, it - Scalar::ONE]);
        for scalar in edges.chain((0..1000).map(|_| Scalar::from_bytes_mod_order(random.random()))) {
            let mut digits = Vec::new();
            split(&scalar, |digit| digits.push(digit));
            assert_eq!(sum(&digits, SCALAR_MULTIPLES), scalar);
        }
    }

    #[test]
    fn a_weight_is_one_of_over_2_to_the_130_non_adjacent_forms() {
        let slots =
            (0..WEIGHT_DIGITS).map(|n| ((f64::from(WEIGHT_SLOTS) - n as f64) / (n + 1) as f64).log2());
        assert!(slots.sum::<f64>() + (3 * WEIGHT_DIGITS - 1) as f64 > 130.0);

        let (mut random, mut uses, mut values) =
            (StdRng::seed_from_u64(1), [0; WEIGHT_SLOTS as usize], BTreeSet::new());
        for _ in 0..10_000 {
            let mut digits = Vec::new();
            let weight = draw_weight(&mut random, |digit| digits.push(digit));
            assert_eq!((sum(&digits, WEIGHT_MULTIPLES), digits.len()), (weight, WEIGHT_DIGITS));
            assert!(weight.as_bytes()[31] < 8 && digits.is_sorted_by(|a, b| a.position + 4 <= b.position));
            for (number, digit) in digits.iter().enumerate() {
                uses[usize::from(digit.position) - 3 * number] += 1;
                values.insert((number, digit.value));
            }
        }
        assert!(uses.iter().all(|count| (720..980).contains(count)), "each slot expects 850: {uses:?}");
        assert_eq!(values.len(), 8 * WEIGHT_DIGITS - 4);
    }
}
