//! The tests that stores must pass before an archive is put in them.

use bytes::Bytes;
use futures::future::join_all;
use tollgate_archive_rules::names;

use crate::{Archive, Error, Result, Store};

/// The test of a store makes this many races, each between this many creates of this size.
const RACES: usize = 4;
const RACERS: u8 = 8;
const RACE_BYTES: usize = 128 << 10;

/// How a store was seen to treat racing creates of one name. The archive is safe with either kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Creates {
    Atomic,
    /// Several were told that they had succeeded.
    MayRace,
}

impl Archive {
    /// Races creates against each other, to refuse a store that could lose a record. It leaves a few probes behind.
    pub async fn test_store(store: &Store) -> Result<Creates> {
        let unsuitable = |why: &str| Err(Error::Unsuitable(why.into()));
        let mut creates = Creates::Atomic;
        for _ in 0..RACES {
            let folder = random_probe();
            let name = format!("{folder}/race");
            let contents = Vec::from_iter((0..RACERS).map(|racer| Bytes::from(vec![racer; RACE_BYTES])));
            let outcomes = join_all(contents.iter().map(|bytes| store.create(&name, bytes.clone()))).await;
            // S3 may refuse every one of several racing creates, and a store may fail a create that it has made.
            let winners = outcomes.iter().filter(|outcome| matches!(outcome, Ok(true))).count();
            if winners == 0 {
                store.create(&name, contents[0].clone()).await?;
            }
            if store.get(&name).await?.is_none_or(|stored| !contents.contains(&stored)) {
                return unsuitable("after racing writes of one object, it holds none of them whole");
            }
            if store.create(&name, Bytes::new()).await? {
                return unsuitable("it overwrites an object that it was told only to create");
            }
            if !store.list(&folder).await?.contains(&name) {
                return unsuitable("its listings do not show at once what has been written");
            }
            if winners > 1 {
                creates = Creates::MayRace;
            }
        }
        Ok(creates)
    }

    /// Whether two stores are one place under two names, as through a link or a second name of a host.
    pub async fn is_same_place(one: &Store, other: &Store) -> Result<bool> {
        let name = random_probe();
        one.create(&name, Bytes::new()).await?;
        Ok(other.stamp(&name).await?.is_some())
    }
}

fn random_probe() -> String {
    names::probe(&format!("test-{:016x}", rand::random::<u64>()))
}
