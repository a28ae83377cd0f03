//! Numbers modulo p = 2²⁵⁵ − 19, several to a vector.

/// Repeats the body with each of these constants, so that every index and condition in it is known at compile time.
#[cfg(target_arch = "x86_64")]
macro_rules! unroll {
    ($name:ident in [$($value:literal)*] $body:block) => { $({ let $name: usize = $value; $body })* };
}

/// Implements [`Field`] by the functions of the same names in the calling module.
#[cfg(target_arch = "x86_64")]
macro_rules! implement_field {
    ($name:ident, $width:literal) => {
        // SAFETY: The type is private to this crate, which names it only after it has detected the instructions.
        #[allow(unsafe_code)]
        impl super::Field for $name {
            const WIDTH: usize = $width;

            #[inline(always)]
            fn load<'a>(number: impl Fn(usize) -> &'a Limbs) -> Self {
                let mut numbers = [&super::ZERO; $width];
                for (place, it) in numbers.iter_mut().enumerate() {
                    *it = number(place);
                }
                unsafe { load(numbers) }
            }
            #[inline(always)]
            fn store(&self, mut take: impl FnMut(usize, Limbs)) {
                let [a, b, c, d, e] = unsafe { limbs(self) };
                for place in 0..$width {
                    take(place, [a[place], b[place], c[place], d[place], e[place]]);
                }
            }
            #[inline(always)]
            fn add(&self, other: &Self) -> Self {
                unsafe { add(self, other) }
            }
            #[inline(always)]
            fn sub(&self, other: &Self) -> Self {
                unsafe { sub(self, other) }
            }
            #[inline(always)]
            fn mul(&self, other: &Self) -> Self {
                unsafe { mul(self, other) }
            }
            #[inline(always)]
            fn set_product(&mut self, a: &Self, b: &Self) {
                unsafe { set_product(self, a, b) }
            }
            #[inline(always)]
            fn square_in_place(&mut self) {
                unsafe { square_in_place(self) }
            }
            #[inline(always)]
            fn carried(&self) -> Self {
                unsafe { carried(self.0) }
            }
        }
    };
}

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod ifma;
#[cfg(all(test, target_arch = "x86_64"))]
mod tests;

#[cfg(target_arch = "x86_64")]
pub(crate) use self::{avx2::Avx2, ifma::Ifma};

/// One number in base 2⁵¹, lowest limb first. A limb may exceed the base.
pub(crate) type Limbs = [u64; 5];

pub(crate) const MAX_WIDTH: usize = 8;
pub(crate) const ZERO: Limbs = [0; 5];
pub(crate) const ONE: Limbs = [1, 0, 0, 0, 0];
const LIMB_MASK: u64 = (1 << 51) - 1;

/// A vector of numbers, with arithmetic on each place.
///
/// Carries are put off, so callers must mind a value's **excess**: how many times its limbs may exceed their base. A product
/// and a carried value have 1, a sum has the sum of its operands', and a difference has 2 more than its first operand.
/// Storing and loading keep it. The tests try every operation at these limits.
///
/// Code that is generic over this must be `#[inline(always)]`, and keep its arithmetic out of closures. Only then is it
/// compiled with the vector instructions of its caller.
pub(crate) trait Field: Copy {
    const WIDTH: usize;

    fn load<'a>(number: impl Fn(usize) -> &'a Limbs) -> Self;
    fn store(&self, take: impl FnMut(usize, Limbs));
    fn add(&self, other: &Self) -> Self;
    /// `other` must have an excess of 1.
    fn sub(&self, other: &Self) -> Self;
    /// Each may have an excess of 3.
    fn mul(&self, other: &Self) -> Self;
    /// The same, without the copy that assigning a product would make.
    fn set_product(&mut self, a: &Self, b: &Self);
    /// It must have an excess of 1.
    fn square_in_place(&mut self);
    fn carried(&self) -> Self;

    #[inline(always)]
    fn square(mut self) -> Self {
        self.square_in_place();
        self
    }

    #[inline(always)]
    fn splat(number: &Limbs) -> Self {
        Self::load(|_| number)
    }

    #[inline(always)]
    fn negated(&self) -> Self {
        Self::splat(&ZERO).sub(self)
    }

    #[inline(always)]
    fn numbers(&self) -> [Limbs; MAX_WIDTH] {
        let mut numbers = [ZERO; MAX_WIDTH];
        self.store(|place, number| numbers[place] = number);
        numbers
    }
}

/// The low 255 bits, which may be p or more.
pub(crate) fn from_bytes(bytes: &[u8; 32]) -> Limbs {
    let word = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("eight bytes"));
    [word(0), word(6) >> 3, word(12) >> 6, word(19) >> 1, word(24) >> 12].map(|limb| limb & LIMB_MASK)
}

/// The one form of the number that is below p and has no excess.
#[inline]
pub(crate) fn canonical(number: &Limbs) -> Limbs {
    // Each 2²⁵⁵ is worth 19. With the top limb's excess folded in, the number is below 2p.
    let mut limbs = *number;
    limbs[0] += 19 * (limbs[4] >> 51);
    limbs[4] &= LIMB_MASK;
    let reaches_p = limbs.iter().fold(19, |carry, limb| (limb + carry) >> 51);
    let mut carry = 19 * reaches_p;
    for limb in &mut limbs {
        (*limb, carry) = ((*limb + carry) & LIMB_MASK, (*limb + carry) >> 51);
    }
    limbs
}
