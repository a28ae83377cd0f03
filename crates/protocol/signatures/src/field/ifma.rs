//! Eight numbers at once. IFMA multiplies 52 bits by 52, which leaves a limb no room for excess, so every result is carried.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{LIMB_MASK, Limbs};

#[derive(Clone, Copy)]
pub(crate) struct Ifma([__m512i; 5]);

implement_field!(Ifma, 8);

#[inline]
#[target_feature(enable = "avx512ifma")]
fn load(numbers: [&Limbs; 8]) -> Ifma {
    let four =
        |place: usize, at: usize| cast::<[u64; 4], _>(*numbers[place][at..].first_chunk().expect("four"));
    let two =
        |place, at| _mm512_inserti64x4::<1>(_mm512_castsi256_si512(four(place, at)), four(place + 2, at));
    let mut limbs = [_mm512_setzero_si512(); 5];
    unroll!(i in [0 1 2 3 4] {
        let at = i / 4;
        let (a, b, c, d) = (two(0, at), two(1, at), two(4, at), two(5, at));
        let (low, high) = match (i - at) % 2 {
            0 => (_mm512_unpacklo_epi64(a, b), _mm512_unpacklo_epi64(c, d)),
            _ => (_mm512_unpackhi_epi64(a, b), _mm512_unpackhi_epi64(c, d)),
        };
        limbs[i] = match i {
            0 | 1 => _mm512_shuffle_i64x2::<0b10_00_10_00>(low, high),
            _ => _mm512_shuffle_i64x2::<0b11_01_11_01>(low, high),
        };
    });
    Ifma(limbs)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn limbs(a: &Ifma) -> [[u64; 8]; 5] {
    cast(a.0)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn add(&Ifma(mut a): &Ifma, Ifma(b): &Ifma) -> Ifma {
    unroll!(i in [0 1 2 3 4] { a[i] = _mm512_add_epi64(a[i], b[i]) });
    carried(a)
}

/// Adds 2p, so that no limb is negative.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn sub(&Ifma(mut a): &Ifma, Ifma(b): &Ifma) -> Ifma {
    unroll!(i in [0 1 2 3 4] {
        let twice_p = _mm512_set1_epi64(2 * (LIMB_MASK as i64 - if i == 0 { 18 } else { 0 }));
        a[i] = _mm512_sub_epi64(_mm512_add_epi64(a[i], twice_p), b[i]);
    });
    carried(a)
}

/// A product's high half begins at bit 52, and the next limb at bit 51. So high halves count twice.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn mul(Ifma(a): &Ifma, Ifma(b): &Ifma) -> Ifma {
    let mut sums = [_mm512_setzero_si512(); 10];
    unroll!(i in [0 1 2 3 4] {
        unroll!(j in [0 1 2 3 4] { sums[i + j + 1] = _mm512_madd52hi_epu64(sums[i + j + 1], a[i], b[j]) });
    });
    unroll!(k in [1 2 3 4 5 6 7 8 9] { sums[k] = _mm512_add_epi64(sums[k], sums[k]) });
    unroll!(i in [0 1 2 3 4] {
        unroll!(j in [0 1 2 3 4] { sums[i + j] = _mm512_madd52lo_epu64(sums[i + j], a[i], b[j]) });
    });
    wrapped(sums)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn set_product(product: &mut Ifma, a: &Ifma, b: &Ifma) {
    *product = mul(a, b);
}

/// Like [`mul`], but the product of two different limbs is made once. The terms that count four times come first, then
/// those that count twice, and then the rest.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn square_in_place(Ifma(a): &mut Ifma) {
    let mut sums = [_mm512_setzero_si512(); 10];
    unroll!(i in [0 1 2 3] {
        unroll!(j in [1 2 3 4] {
            if i < j {
                sums[i + j + 1] = _mm512_madd52hi_epu64(sums[i + j + 1], a[i], a[j]);
            }
        });
    });
    unroll!(k in [2 3 4 5 6 7 8] { sums[k] = _mm512_add_epi64(sums[k], sums[k]) });
    unroll!(i in [0 1 2 3 4] {
        sums[2 * i + 1] = _mm512_madd52hi_epu64(sums[2 * i + 1], a[i], a[i]);
        unroll!(j in [1 2 3 4] {
            if i < j {
                sums[i + j] = _mm512_madd52lo_epu64(sums[i + j], a[i], a[j]);
            }
        });
    });
    unroll!(k in [1 2 3 4 5 6 7 8 9] { sums[k] = _mm512_add_epi64(sums[k], sums[k]) });
    unroll!(i in [0 1 2 3 4] { sums[2 * i] = _mm512_madd52lo_epu64(sums[2 * i], a[i], a[i]) });
    *a = wrapped(sums).0;
}

/// What passes the top comes back at the bottom, times 19.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn wrapped(sums: [__m512i; 10]) -> Ifma {
    let mut limbs = [_mm512_setzero_si512(); 5];
    unroll!(i in [0 1 2 3 4] {
        // The sums are below 2⁵⁷, so rotating shifts them. The compiler would turn shifts into a slow multiplication.
        let high = sums[i + 5];
        let times_18 = _mm512_add_epi64(_mm512_rol_epi64::<4>(high), _mm512_rol_epi64::<1>(high));
        limbs[i] = _mm512_add_epi64(_mm512_add_epi64(sums[i], high), times_18);
    });
    carried(limbs)
}

/// All limbs carry at once, so each may end slightly above its base.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn carried(a: [__m512i; 5]) -> Ifma {
    let mut limbs = a;
    unroll!(i in [0 1 2 3 4] {
        let kept = _mm512_and_si512(a[i], _mm512_set1_epi64(LIMB_MASK as i64));
        let carry = _mm512_srli_epi64::<51>(a[(i + 4) % 5]);
        limbs[i] = match i {
            0 => _mm512_madd52lo_epu64(kept, carry, _mm512_set1_epi64(19)),
            _ => _mm512_add_epi64(kept, carry),
        };
    });
    Ifma(limbs)
}
