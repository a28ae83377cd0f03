//! Holds each operation to arithmetic on big integers, with limbs at the edges of what it allows.

use num_bigint::BigUint;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;
use crate::Backend;

fn p() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn integer(limbs: &Limbs) -> BigUint {
    limbs.iter().rev().fold(BigUint::ZERO, |high, &limb| (high << 51) + limb)
}

/// Mostly at an edge. Carrying may leave a limb `slack` above its mask.
fn limb(random: &mut StdRng, bits: usize, slack: u64) -> u64 {
    let mask = (1 << bits) - 1;
    *[0, 1, mask - 18, mask, mask + slack, random.random_range(0..=mask)].choose(random).unwrap()
}

fn check<F: Field>(a: F, b: F, c: F) {
    let (a_less_b, c_less_b) = (a.sub(&b), c.sub(&b));
    let stored = a_less_b.numbers();
    for place in 0..F::WIDTH {
        let [x, y, z] = [a, b, c].map(|it| integer(&it.numbers()[place]));
        let minus_y = p() * 4u8 - &y;
        let cases = [
            (a, x.clone()),
            (a.add(&b), &x + &y),
            (b.negated(), minus_y.clone()),
            (a.square(), &x * &x),
            (a_less_b.mul(&c_less_b), (&x + &minus_y) * (&z + &minus_y)),
            (
                a_less_b.mul(&c_less_b).negated().carried().square(),
                ((&x + &minus_y) * (&z + &minus_y)).pow(2),
            ),
            (c_less_b.mul(&F::load(|place| &stored[place])), (&x + &minus_y) * (&z + &minus_y)),
            (a.add(&a).add(&c).sub(&b).carried(), &x + &x + &z + &minus_y),
        ];
        for (number, (found, expected)) in cases.into_iter().enumerate() {
            assert_eq!(integer(&canonical(&found.numbers()[place])), expected % p(), "case {number}");
        }
    }
}

fn check_many<F: Field>(largest: F, mut draw: impl FnMut(&mut StdRng) -> F) {
    let (zero, mut random) = (F::splat(&ZERO), StdRng::seed_from_u64(1));
    check(largest, zero, largest);
    check(zero, largest, zero);
    (0..1000).for_each(|_| check(draw(&mut random), draw(&mut random), draw(&mut random)));
    let numbers: [Limbs; MAX_WIDTH] = std::array::from_fn(|_| from_bytes(&random.random()));
    assert_eq!(F::load(|place| &numbers[place]).numbers()[..F::WIDTH], numbers[..F::WIDTH]);
}

#[test]
fn avx2_agrees_with_big_integers() {
    if Backend::Avx2.or_slower() == Backend::Avx2 {
        let (bits, slack) = (|at: usize| 26 - at % 2, |at: usize| if at % 5 == 1 { 1 << 18 } else { 0 });
        let largest = Avx2(std::array::from_fn(|at| bytemuck::cast([(1u64 << bits(at)) - 1 + slack(at); 4])));
        check_many(largest, |random| {
            Avx2(std::array::from_fn(|at| {
                bytemuck::cast([(); 4].map(|()| limb(random, bits(at), slack(at))))
            }))
        });
    }
}

#[test]
fn ifma_agrees_with_big_integers() {
    if Backend::fastest() == Backend::Ifma {
        check_many(Ifma::splat(&[LIMB_MASK + (1 << 18); 5]), |random| {
            let numbers = [[(); 5]; 8].map(|number| number.map(|()| limb(random, 51, 1 << 18)));
            Ifma::load(|place| &numbers[place])
        });
    }
}

#[test]
fn numbers_around_p_have_one_form() {
    for low in 0xe0..=0xff {
        let mut bytes = [0xff; 32];
        bytes[0] = low;
        let number = BigUint::from_bytes_le(&bytes) - (BigUint::from(1u8) << 255);
        for times in 1..=5 {
            let limbs = from_bytes(&bytes).map(|limb| limb * times);
            assert_eq!(integer(&canonical(&limbs)), &number * times % p());
        }
    }
}
