//! Answering `UseLocker`.

use bytes::Bytes;
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use tollgate_api::LockerCall;
use tollgate_archiver::Archiver;

const KEYS_AT_ONCE: usize = 100_000;
/// So lockers take little of the stores' time from the ledger.
static TURNS: Semaphore = Semaphore::const_new(8);

pub async fn answer(archiver: &Archiver, token: Option<&str>, call: LockerCall) -> Option<Vec<Bytes>> {
    let hash = Sha256::new_with_prefix("tollgate locker").chain_update(token.unwrap_or_default()).finalize();
    let (locker, _turn) = (u128::from_be_bytes(*hash.first_chunk()?), TURNS.acquire().await.ok()?);
    Some(match call {
        LockerCall::List { from } => {
            let keys = archiver.locker_keys(locker).await?;
            keys.range(from..).take(KEYS_AT_ONCE).map(|it| it.to_be_bytes().to_vec().into()).collect()
        }
        LockerCall::Get { key } => {
            archiver.read_locker(locker, key).await?.into_iter().map(Option::unwrap_or_default).collect()
        }
        LockerCall::Put { key, value } => {
            archiver.write_locker(locker, key, value).await.map(|()| Vec::new())?
        }
    })
}
