//! Answering `UseLocker`.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use tollgate_api::{LockerCall, LockerReply};
use tollgate_archive::Answers;
use tollgate_archiver::Archiver;

/// One request to S3 gives so many, so a page takes no longer in a large locker.
const KEYS_AT_ONCE: usize = 1_000;
/// So lockers take little of the stores' time from the ledger.
static TURNS: Semaphore = Semaphore::const_new(8);

pub async fn answer(archiver: &Archiver, token: Option<&str>, call: LockerCall) -> Option<LockerReply> {
    let hash = Sha256::new_with_prefix("tollgate locker").chain_update(token.unwrap_or_default()).finalize();
    let (locker, _turn) = (u128::from_be_bytes(*hash.first_chunk()?), TURNS.acquire().await.ok()?);
    Some(match call {
        LockerCall::List { from } => {
            let Answers { each, is_partial } = archiver.locker_keys(locker, from, KEYS_AT_ONCE).await?;
            let mut stamps = BTreeMap::new();
            for (key, written) in each.iter().flatten() {
                let stamp = stamps.entry(*key).or_insert(each.len() as u128);
                *stamp += written.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
            }
            let page = stamps.iter().take(KEYS_AT_ONCE);
            let items = page.map(|(key, stamp)| [key.to_be_bytes(), stamp.to_be_bytes()].concat().into());
            LockerReply { items: items.collect(), is_partial }
        }
        LockerCall::Get { key } => {
            let Answers { each, is_partial } = archiver.read_locker(locker, key).await?;
            LockerReply { items: each.into_iter().map(Option::unwrap_or_default).collect(), is_partial }
        }
        LockerCall::Put { key, value, seen } => {
            let Answers { each, is_partial } = archiver.write_locker(locker, key, value, seen).await?;
            let items = each.iter().filter_map(|has_it| has_it.then(Bytes::new)).collect();
            LockerReply { items, is_partial: is_partial || each.contains(&false) }
        }
    })
}
