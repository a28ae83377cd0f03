//! Answering `UseLocker`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tollgate_api::{LockerCall, LockerLog, LockerReply};
use tollgate_archive::{Answers, LogPage, locker_of};
use tollgate_archiver::Archiver;

const KEYS_AT_ONCE: usize = 1_000;
const KEEP_LISTING_FOR: Duration = Duration::from_secs(180);
/// So lockers take little of the stores' time from the ledger.
static TURNS: Semaphore = Semaphore::const_new(8);
/// Calls that wait for a slow store take no turn from those that need only one.
static PATIENT_TURNS: Semaphore = Semaphore::const_new(32);
/// A store may list in any order, so a page needs the whole listing, which can outlast a client's try. It is kept for the
/// client's next try, and until its last page has been given.
static LISTINGS: Mutex<BTreeMap<u128, (Instant, Listing)>> = Mutex::new(BTreeMap::new());

/// Each key's stamp, and whether a store is missing.
type Listing = Shared<BoxFuture<'static, Option<Arc<(BTreeMap<u128, u128>, bool)>>>>;

pub async fn answer(archiver: &Archiver, token: Option<&str>, call: LockerCall) -> Option<LockerReply> {
    let turns = match call {
        LockerCall::Read { waits_for_all: true, .. } | LockerCall::Append { waits_for_all: true, .. } => {
            &PATIENT_TURNS
        }
        _ => &TURNS,
    };
    let (locker, _turn) = (locker_of(token.unwrap_or_default()), turns.acquire().await.ok()?);
    let reply = |items, is_partial| LockerReply { items, is_partial, logs: Vec::new() };
    Some(match call {
        LockerCall::List { from } => {
            let page = listing(archiver, locker, from == 0).await.map(|listed| {
                let page = listed.0.range(from..).take(KEYS_AT_ONCE);
                let items = page.map(|(key, stamp)| [key.to_be_bytes(), stamp.to_be_bytes()].concat().into());
                reply(items.collect(), listed.1)
            });
            if page.as_ref().is_none_or(|it| it.items.len() < KEYS_AT_ONCE) {
                LISTINGS.lock().remove(&locker);
            }
            page?
        }
        LockerCall::Get { key } => {
            let Answers { each, is_partial } = archiver.read_locker(locker, key).await?;
            reply(each.into_iter().map(Option::unwrap_or_default).collect(), is_partial)
        }
        LockerCall::Put { key, value, seen } => {
            let Answers { each, is_partial } = archiver.write_locker(locker, key, value, seen).await?;
            let items = each.iter().filter_map(|has_it| has_it.then(Bytes::new)).collect();
            reply(items, is_partial || each.contains(&false))
        }
        LockerCall::Read { marks, waits_for_all } => {
            let Answers { each, is_partial } = archiver.read_locker_log(locker, marks, waits_for_all).await?;
            let log = |LogPage { values, end, has_more, is_unknown }| LockerLog {
                values,
                end: end.to_vec().into(),
                has_more,
                is_unknown,
            };
            LockerReply { logs: each.into_iter().map(log).collect(), ..reply(Vec::new(), is_partial) }
        }
        LockerCall::Append { marks, value, waits_for_all } => {
            let Answers { each, is_partial } =
                archiver.append_to_locker_log(locker, marks, value, waits_for_all).await?;
            reply(vec![Bytes::new(); each.len()], is_partial)
        }
    })
}

fn listing(archiver: &Archiver, locker: u128, is_first_page: bool) -> Listing {
    let begin = || {
        let stamps = archiver.locker_keys(locker).map(|listed| {
            let (Answers { each, is_partial }, mut stamps) = (listed?, BTreeMap::new());
            for (key, written) in each.iter().flatten() {
                let stamp = stamps.entry(*key).or_insert(each.len() as u128);
                *stamp += written.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
            }
            Some(Arc::new((stamps, is_partial)))
        });
        (Instant::now(), stamps.boxed().shared())
    };
    let mut listings = LISTINGS.lock();
    listings.retain(|_, (began, _)| began.elapsed() < KEEP_LISTING_FOR);
    if is_first_page && listings.get(&locker).is_some_and(|(_, it)| it.peek().is_some()) {
        listings.remove(&locker);
    }
    listings.entry(locker).or_insert_with(begin).1.clone()
}
