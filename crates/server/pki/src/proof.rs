//! Proof that a statement comes from the holder of the authority's key.
//!
//! A node cannot judge a token while no shard answers, since its own disk and its peers' may be from before a revocation.
//! The authority is in its credentials instead, so it can always check a signature. That covers a challenge from the node, so a
//! proof is good for one statement, at one process, once, and for a minute at most.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::{Identity, bundle, provider};

const LIFE: Duration = Duration::from_secs(60);

/// A node's open challenge. Everybody gets the same one, so asking fills no memory and cannot keep an operator out.
#[derive(Default)]
pub struct Challenge(Mutex<Option<(String, Instant)>>);

impl Challenge {
    pub fn current(&self) -> String {
        let mut open = self.0.lock().expect("nothing panics with the lock");
        open.take_if(|(_, made)| made.elapsed() > LIFE / 2);
        open.get_or_insert_with(|| (hex::encode(rand::random::<[u8; 16]>()), Instant::now())).0.clone()
    }

    /// Whether `proof` is what [`Authority::prove`](crate::Authority::prove) makes, for an authority that the node trusts. If so,
    /// the challenge is used up.
    pub fn redeem(&self, node: &Identity, statement: &str, proof: &str) -> bool {
        let Ok(signature) = hex::decode(proof) else { return false };
        let is_met = |(challenge, made): &mut (String, Instant)| {
            made.elapsed() < LIFE
                && is_signed(&node.authority_pem(), &message(challenge, statement), &signature)
        };
        self.0.lock().expect("nothing panics with the lock").take_if(is_met).is_some()
    }
}

/// No certificate begins like this, so a node cannot get one signed by its choice of challenge.
pub(crate) fn message(challenge: &str, statement: &str) -> Vec<u8> {
    format!("tollgate statement\n{}\n{statement}", hex::encode(challenge)).into_bytes()
}

fn is_signed(authority_pem: &str, message: &[u8], signature: &[u8]) -> bool {
    let algorithms = provider().signature_verification_algorithms.all;
    bundle::roots(authority_pem).any(|root| {
        algorithms.iter().any(|it| it.verify_signature(&root.public_key, message, signature).is_ok())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;

    #[test]
    fn a_proof_is_good_for_one_statement_at_one_process_once_and_not_for_long() {
        let [authority, stranger] = [(); 2].map(|()| Authority::generate().unwrap());
        let (node, challenge, other) =
            (authority.operator().unwrap(), Challenge::default(), Challenge::default());
        let proof = authority.prove(&challenge.current(), "a").unwrap();
        other.current();
        assert!(!other.redeem(&node, "a", &proof));
        assert!(!challenge.redeem(&node, "b", &proof));
        assert!(!challenge.redeem(&node, "a", ""));
        assert!(!challenge.redeem(&node, "a", &stranger.prove(&challenge.current(), "a").unwrap()));
        assert!(challenge.redeem(&node, "a", &proof));
        assert!(!challenge.redeem(&node, "a", &proof));

        let late = authority.prove(&challenge.current(), "a").unwrap();
        assert!(!challenge.redeem(&node, "a", &proof));
        challenge.0.lock().unwrap().as_mut().unwrap().1 -= LIFE;
        assert!(!challenge.redeem(&node, "a", &late));
    }
}
