//! Four numbers at once. AVX2 multiplies 32 bits by 32, so a number has ten limbs, of 26 and 25 bits in turn.

use std::arch::x86_64::*;
use std::hint::black_box;

use bytemuck::cast;

use super::Limbs;

#[derive(Clone, Copy)]
pub(crate) struct Avx2(pub(super) [__m256i; 10]);

implement_field!(Avx2, 4);

const fn mask(limb: usize) -> i64 {
    (1 << (26 - limb % 2)) - 1
}

#[inline]
#[target_feature(enable = "avx2")]
fn load([a, b, c, d]: [&Limbs; 4]) -> Avx2 {
    let pairs = |low: &Limbs, high: &Limbs, at: usize| {
        _mm256_set_m128i(cast([high[at], high[at + 1]]), cast([low[at], low[at + 1]]))
    };
    let mut limbs = [_mm256_setzero_si256(); 10];
    unroll!(i in [0 1 2 3 4] {
        let at = [0, 0, 2, 2, 3][i];
        let (even, odd) = (pairs(a, c, at), pairs(b, d, at));
        let wide = if at == i { _mm256_unpacklo_epi64(even, odd) } else { _mm256_unpackhi_epi64(even, odd) };
        limbs[2 * i] = _mm256_and_si256(wide, _mm256_set1_epi64x(mask(0)));
        limbs[2 * i + 1] = _mm256_srli_epi64::<26>(wide);
    });
    Avx2(limbs)
}

#[inline]
#[target_feature(enable = "avx2")]
fn limbs(Avx2(a): &Avx2) -> [[u64; 4]; 5] {
    let mut wide = [[0; 4]; 5];
    unroll!(i in [0 1 2 3 4] {
        wide[i] = cast(_mm256_add_epi64(a[2 * i], _mm256_slli_epi64::<26>(a[2 * i + 1])));
    });
    wide
}

#[inline]
#[target_feature(enable = "avx2")]
fn add(&Avx2(mut a): &Avx2, Avx2(b): &Avx2) -> Avx2 {
    unroll!(i in [0 1 2 3 4 5 6 7 8 9] { a[i] = _mm256_add_epi64(a[i], b[i]) });
    Avx2(a)
}

/// Adds 2p, so that no limb is negative.
#[inline]
#[target_feature(enable = "avx2")]
fn sub(&Avx2(mut a): &Avx2, Avx2(b): &Avx2) -> Avx2 {
    unroll!(i in [0 1 2 3 4 5 6 7 8 9] {
        let twice_p = _mm256_set1_epi64x(2 * (mask(i) - if i == 0 { 18 } else { 0 }));
        a[i] = _mm256_sub_epi64(_mm256_add_epi64(a[i], twice_p), b[i]);
    });
    Avx2(a)
}

/// Two odd limbs each lie half a bit above their share of the 255, so their product counts twice. What passes the top
/// comes back at the bottom, times 19.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn mul(Avx2(a): &Avx2, Avx2(b): &Avx2) -> Avx2 {
    let (mut sums, mut wrapped) = ([_mm256_setzero_si256(); 10], [_mm256_setzero_si256(); 10]);
    unroll!(j in [1 2 3 4 5 6 7 8 9] { wrapped[j] = pinned(_mm256_mul_epu32(b[j], _mm256_set1_epi64x(19))) });
    // The sums need nearly all registers, so these must be read from memory at each use.
    let (b, wrapped) = black_box((b, &wrapped));
    unroll!(i in [0 1 2 3 4 5 6 7 8 9] {
        let (once, twice) = (a[i], _mm256_add_epi32(a[i], a[i]));
        unroll!(j in [0 1 2 3 4 5 6 7 8 9] {
            let left = if i & j & 1 == 1 { twice } else { once };
            let right = if i + j < 10 { b[j] } else { wrapped[j] };
            sums[(i + j) % 10] = pinned(_mm256_add_epi64(sums[(i + j) % 10], _mm256_mul_epu32(left, right)));
        });
    });
    carried(sums)
}

#[inline(never)]
#[target_feature(enable = "avx2")]
fn set_product(product: &mut Avx2, a: &Avx2, b: &Avx2) {
    *product = mul(a, b);
}

/// Like [`mul`], but the product of two different limbs is made once and counts twice.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn square_in_place(Avx2(a): &mut Avx2) {
    let mut sums = [_mm256_setzero_si256(); 10];
    unroll!(j in [0 1 2 3 4 5 6 7 8 9] {
        let wrapped = if j < 5 { a[j] } else { pinned(_mm256_mul_epu32(a[j], _mm256_set1_epi64x(19))) };
        unroll!(i in [0 1 2 3 4 5 6 7 8 9] {
            if i <= j {
                let right = if i + j < 10 { a[j] } else { wrapped };
                let right = if i < j { _mm256_add_epi32(right, right) } else { right };
                let right = if i & j & 1 == 1 { _mm256_add_epi32(right, right) } else { right };
                sums[(i + j) % 10] = pinned(_mm256_add_epi64(sums[(i + j) % 10], _mm256_mul_epu32(a[i], right)));
            }
        });
    });
    *a = carried(sums).0;
}

/// Keeps the compiler from regrouping the arithmetic around this value, which makes it run out of registers.
#[inline]
#[target_feature(enable = "avx2")]
#[allow(unsafe_code)]
fn pinned(mut value: __m256i) -> __m256i {
    // SAFETY: There is no instruction.
    unsafe { std::arch::asm!("/* {0} */", inout(ymm_reg) value, options(nostack, preserves_flags)) };
    value
}

/// Two chains of carries run side by side. Limbs 1 and 6 end up to a hundredth above their base.
#[inline]
#[target_feature(enable = "avx2")]
fn carried(mut a: [__m256i; 10]) -> Avx2 {
    unroll!(i in [0 5 1 6 2 7 3 8 4 9 5 0] {
        let mut carry = if i & 1 == 0 { _mm256_srli_epi64::<26>(a[i]) } else { _mm256_srli_epi64::<25>(a[i]) };
        if i == 9 {
            let thrice = _mm256_add_epi64(carry, pinned(_mm256_add_epi64(carry, carry)));
            carry = _mm256_add_epi64(thrice, _mm256_slli_epi64::<4>(carry));
        }
        a[i] = _mm256_and_si256(a[i], _mm256_set1_epi64x(mask(i)));
        a[(i + 1) % 10] = _mm256_add_epi64(a[(i + 1) % 10], carry);
    });
    Avx2(a)
}
