//! Checks many Ed25519 signatures at once.
//!
//! Validity is ZIP-215, under which a batch passes exactly when each of its signatures does. So a failed batch can be
//! halved until the forgeries are isolated, and they cause no other signature to fail.
//!
//! Batches use our own vector arithmetic, since signatures are a payment's largest cost and the libraries take over twice
//! as long (journal/decisions/vector-signatures.md). It handles no secret key, and **it never rejects**: whatever it
//! cannot show to be valid is judged alone by `ed25519-zebra`.

// Other processors have only the library.
#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]

mod digits;
mod equation;
mod field;
mod point;

use std::ops::Range;

use rand::{SeedableRng, rngs::StdRng};

use crate::equation::Equation;

/// Below this many signatures, checking each alone is as cheap as another batch.
const SMALLEST_BATCH: usize = 3;

/// What does the arithmetic of a batch. All accept exactly the same signatures.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Backend {
    /// Eight points at once, with AVX-512 IFMA.
    Ifma,
    /// Four points at once.
    Avx2,
    /// Only `ed25519-zebra`, which runs anywhere.
    Fallback,
}

impl Backend {
    /// The fastest comes first.
    pub const ALL: [Self; 3] = [Self::Ifma, Self::Avx2, Self::Fallback];

    pub fn fastest() -> Self {
        Self::Ifma.or_slower()
    }

    /// This one, or else the next that the processor can run.
    pub fn or_slower(self) -> Self {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Ifma if is_x86_feature_detected!("avx512ifma") => Self::Ifma,
            #[cfg(target_arch = "x86_64")]
            Self::Ifma | Self::Avx2 if is_x86_feature_detected!("avx2") => Self::Avx2,
            _ => Self::Fallback,
        }
    }

    /// Larger batches save little more, and lose it again once one signature in a thousand is forged.
    fn largest_batch(self) -> usize {
        match self {
            Self::Ifma | Self::Avx2 => 160,
            Self::Fallback => 48,
        }
    }
}

/// The statement that a key has signed a message.
#[derive(Debug, Clone, Copy)]
pub struct SignatureCheck<'a> {
    pub key: [u8; 32],
    pub signature: &'a [u8; 64],
    /// What follows the checker's prefix.
    pub message: &'a [u8],
}

pub struct BatchChecker {
    backend: Backend,
    prefix: Vec<u8>,
    random: StdRng,
    equation: Equation,
}

impl BatchChecker {
    /// Every message begins with `prefix`. Signers must not be able to guess `seed`, or they could make forgeries that
    /// cancel out in a batch.
    pub fn new(backend: Backend, prefix: Vec<u8>, seed: [u8; 32]) -> Self {
        let (backend, random) = (backend.or_slower(), StdRng::from_seed(seed));
        Self { backend, prefix, random, equation: Equation::default() }
    }

    /// Checks one signature alone.
    pub fn is_valid(&self, check: &SignatureCheck) -> bool {
        self.item(check).verify_single().is_ok()
    }

    /// The positions of the signatures that must be [checked alone](Self::is_valid), in order. All others are valid.
    pub fn doubtful(&mut self, checks: &[SignatureCheck]) -> Vec<usize> {
        if checks.len() < SMALLEST_BATCH {
            return (0..checks.len()).collect();
        }
        let batches = checks.len().div_ceil(self.backend.largest_batch());
        let (size, mut doubtful) =
            (checks.len().div_ceil(batches).next_multiple_of(field::MAX_WIDTH), Vec::new());
        for (number, batch) in checks.chunks(size).enumerate() {
            doubtful.extend(self.doubtful_in_batch(batch).into_iter().map(|it| number * size + it));
        }
        doubtful.sort_unstable();
        doubtful
    }

    #[allow(unsafe_code)]
    fn doubtful_in_batch(&mut self, checks: &[SignatureCheck]) -> Vec<usize> {
        // SAFETY: `new` chose a backend whose instructions the processor has.
        match self.backend {
            #[cfg(target_arch = "x86_64")]
            Backend::Ifma => unsafe { self.with_ifma(checks) },
            #[cfg(target_arch = "x86_64")]
            Backend::Avx2 => unsafe { self.with_avx2(checks) },
            _ => self.with_library(checks, 0..checks.len(), false),
        }
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512ifma")]
    fn with_ifma(&mut self, checks: &[SignatureCheck]) -> Vec<usize> {
        self.equation.doubtful::<field::Ifma>(&self.prefix, checks, &mut self.random)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn with_avx2(&mut self, checks: &[SignatureCheck]) -> Vec<usize> {
        self.equation.doubtful::<field::Avx2>(&self.prefix, checks, &mut self.random)
    }

    /// `is_known_bad` skips checking one half of a failed batch when the other half has passed.
    fn with_library(
        &mut self,
        checks: &[SignatureCheck],
        part: Range<usize>,
        is_known_bad: bool,
    ) -> Vec<usize> {
        if part.len() <= SMALLEST_BATCH {
            return part.collect();
        }
        if !is_known_bad {
            let mut batch = ed25519_zebra::batch::Verifier::new();
            checks[part.clone()].iter().for_each(|check| batch.queue(self.item(check)));
            if batch.verify(&mut self.random).is_ok() {
                return Vec::new();
            }
        }
        let middle = part.start.midpoint(part.end);
        let mut doubtful = self.with_library(checks, part.start..middle, false);
        doubtful.extend(self.with_library(checks, middle..part.end, doubtful.is_empty()));
        doubtful
    }

    fn item(&self, check: &SignatureCheck) -> ed25519_zebra::batch::Item {
        (check.key.into(), check.signature.into(), &[&self.prefix, check.message].concat()).into()
    }
}

#[cfg(test)]
mod tests;
