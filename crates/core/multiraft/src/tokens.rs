//! The numbers that pair an answer with its question.

/// A counter would repeat itself on a machine that is reverted with its memory, so this one skips ahead at random.
#[derive(Default)]
pub(crate) struct Tokens(u64);

impl Tokens {
    pub fn draw(&mut self) -> u64 {
        self.stir(1);
        self.0
    }

    pub fn stir(&mut self, entropy: u64) {
        self.0 = self.0.wrapping_add(entropy);
    }
}
