//! What nodes have allowed tokens to see, for as long as they have vouched for it.
//!
//! A node vouches for what is left of its lease, which `revoke` waits out. That time is counted from before the node was asked.
//! So no grant outlasts a revocation that has been acknowledged.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tollgate_payment::PublicKey;
use tollgate_process::Stopwatch;
use tollgate_proto::v1::{Access, access::Level};

/// A token's hash, and an owner or all of them.
type Subject = (Option<[u8; 32]>, Option<PublicKey>);

/// It keeps no refusal, so the cluster's credentials bound its size.
#[derive(Default)]
pub(super) struct Grants(Mutex<HashMap<Subject, (Access, Stopwatch)>>);

impl Grants {
    pub fn get(
        &self,
        token: Option<[u8; 32]>,
        owner: PublicKey,
        age: impl Fn(&Stopwatch) -> Duration,
    ) -> Option<Access> {
        let grants = self.0.lock();
        let held = |owner| grants.get(&(token, owner)).filter(|(access, asked)| age(asked) < life(access));
        held(None).or(held(Some(owner))).map(|(access, _)| *access)
    }

    pub fn note(&self, token: Option<[u8; 32]>, owner: PublicKey, asked: Stopwatch, access: Access) {
        let (Level::Owner | Level::Reader) = access.level() else { return };
        let mut grants = self.0.lock();
        if grants.len() == grants.capacity() {
            grants.retain(|_, (access, asked)| asked.elapsed() < life(access));
        }
        grants.insert((token, (!access.is_for_every_owner).then_some(owner)), (access, asked));
    }
}

fn life(access: &Access) -> Duration {
    Duration::from_millis(access.holds_for_ms.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_grant_holds_only_for_its_token_its_owners_and_its_time() {
        let (grants, asked) = (Grants::default(), Stopwatch::start());
        let ([shop, auditor, new], [own, other]) =
            ([1, 2, 3].map(|it| Some([it; 32])), [[1; 32], [2; 32]].map(PublicKey));
        let access = |level: Level, is_for_every_owner| Access {
            level: level.into(),
            holds_for_ms: 100,
            is_for_every_owner,
            ..Access::default()
        };
        grants.note(shop, own, asked, access(Level::Owner, false));
        grants.note(auditor, own, asked, access(Level::Reader, true));
        grants.note(new, own, asked, access(Level::Unknown, false));
        let after = |ms| {
            let subjects = [(shop, own), (shop, other), (auditor, other), (new, own)];
            subjects.map(|(token, owner)| {
                grants.get(token, owner, |_| Duration::from_millis(ms)).map(|it| it.level())
            })
        };
        assert_eq!(after(99), [Some(Level::Owner), None, Some(Level::Reader), None]);
        assert_eq!(after(100), [None; 4]);
    }
}
