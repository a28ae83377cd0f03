//! What a start of a lane draws from its seed.

use rand::{SeedableRng, rngs::StdRng};
use tollgate_topology::{Incarnation, LogHash};

use crate::codec::encode;
use crate::disk::Author;
use crate::tokens::Tokens;

pub(crate) struct Draws {
    incarnation: Incarnation,
    random: StdRng,
    tokens: Tokens,
    /// Authors are a chain of hashes, which begins at the seed.
    last_author: Author,
}

impl Draws {
    pub fn new(incarnation: Incarnation, seed: u64) -> Self {
        let random = StdRng::seed_from_u64(seed);
        Self { incarnation, random, tokens: Tokens::default(), last_author: Author(seed) }
    }

    pub fn random(&mut self) -> &mut StdRng {
        &mut self.random
    }

    /// A number that this start of the lane has not used before.
    pub fn token(&mut self) -> u64 {
        self.tokens.draw()
    }

    pub fn stir(&mut self, entropy: u64) {
        self.tokens.stir(entropy);
    }

    /// An author that no start of the node has used before.
    pub fn author(&mut self) -> Author {
        self.last_author = Author(LogHash(self.last_author.0).followed_by(&[&encode(&self.incarnation)]).0);
        self.last_author
    }
}

#[test]
fn two_starts_with_one_seed_share_no_author() {
    let authors = |start| {
        let mut draws = Draws::new(Incarnation(start), 7);
        [draws.author().0, draws.author().0]
    };
    assert_eq!(std::collections::BTreeSet::from_iter([authors(1), authors(2)].concat()).len(), 4);
}
