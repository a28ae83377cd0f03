//! The lease under which a node serves tokens. It may have been down, paused or cut off during a revocation.
//!
//! `revoke` has every shard log the token's client, and then waits for [`LEASE`]. A node reads those clients from any one shard
//! once a second, and serves tokens only for [`LEASE`] from when it asked. The shard's witnesses confirm that read, so no old
//! disk can hide a revocation. It needs no directory, and a node that reaches no shard has no payment to make anyway.
//!
//! A machine that is paused with its clocks wakes with its lease. So whole payments are shown only after [`renew_now`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tollgate_directory::View;
use tollgate_lane::{Op, Read, ShardReply, Tally};
use tollgate_payment::PaymentId;
use tollgate_process::Stopwatch;
use tollgate_topology::ClientId;

use crate::lanes::Lanes;
use crate::tokens::Access;

pub const LEASE: Duration = Duration::from_secs(5);
const RENEW_AFTER: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(250);
/// How many other shards are asked at each tick while the last one is silent. A question ends within seconds.
const OTHERS_AT_ONCE: usize = 4;
/// How many questions one renewal has open, while it looks for the revocations that this node lacks.
const QUESTIONS_AT_ONCE: usize = 64;
/// While a request waits for a renewal, one more shard is asked so often, and the request gives up after so long.
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(100);
const RENEW_NOW_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Lease {
    /// When the last question began that a shard has answered, and a prefix of that shard.
    last: Mutex<Option<(Stopwatch, u32)>>,
    /// The banned clients that shards are known to have logged. The view may ban more, such as those from before an upgrade.
    logged: Mutex<BTreeSet<ClientId>>,
    /// Held by the request that is renewing. Those that queue behind it share the next renewal.
    renewing: tokio::sync::Mutex<()>,
}

impl Lease {
    pub fn is_held(&self) -> bool {
        !self.left().is_zero()
    }

    pub fn left(&self) -> Duration {
        self.last.lock().map_or(Duration::ZERO, |(asked, _)| LEASE.saturating_sub(asked.elapsed()))
    }

    pub fn was_held(&self) -> bool {
        self.last.lock().is_some()
    }
}

pub async fn keep(access: Arc<Access>, lanes: Lanes, view: watch::Receiver<Arc<View>>) {
    let mut next = rand::random::<u32>() as usize;
    loop {
        let last = *access.lease.last.lock();
        let age = last.map_or(Duration::MAX, |(asked, _)| asked.elapsed());
        let mut prefixes = Vec::from_iter(last.filter(|_| age >= RENEW_AFTER).map(|(_, at)| at));
        if age >= RENEW_AFTER + 2 * TICK {
            let view = view.borrow();
            let shards = view.shards.routes();
            let others = (0..OTHERS_AT_ONCE.min(shards.len())).map(|it| &shards[(next + it) % shards.len()]);
            prefixes.extend(others.map(|it| it.range.first));
            next += OTHERS_AT_ONCE;
        }
        for at in prefixes {
            let (access, lanes) = (access.clone(), lanes.clone());
            tokio::spawn(async move { renew(&access, &lanes, at).await });
        }
        sleep(TICK).await;
    }
}

/// Whether a shard has answered a question that began after this call. The keyring then has every revocation that was
/// acknowledged before it, whatever the clocks say.
pub async fn renew_now(access: &Access, lanes: &Lanes) -> bool {
    let called = Stopwatch::start();
    let renewal = async {
        let _turn = access.lease.renewing.lock().await;
        let last = *access.lease.last.lock();
        if last.is_some_and(|(asked, _)| asked > called) {
            return;
        }
        let any_shard = || {
            let view = access.confirmation.view.borrow();
            view.shards.routes().choose(&mut rand::rng()).map_or(0, |it| it.range.first)
        };
        let (mut renewals, mut next) = (FuturesUnordered::new(), last.map(|(_, prefix)| prefix));
        loop {
            renewals.push(renew(access, lanes, next.take().unwrap_or_else(any_shard)));
            let answer = async {
                while renewals.next().await.flatten().is_none() {
                    if renewals.is_empty() {
                        std::future::pending().await
                    }
                }
            };
            if timeout(ASK_ANOTHER_AFTER, answer).await.is_ok() {
                return;
            }
        }
    };
    timeout(RENEW_NOW_WITHIN, renewal).await.is_ok()
}

async fn renew(access: &Access, lanes: &Lanes, prefix: u32) -> Option<()> {
    let (asked, mut at) = (Stopwatch::start(), PaymentId([0; 32]));
    at.0[..4].copy_from_slice(&prefix.to_be_bytes());
    let ask = |first, last| async move {
        match lanes.ask_shard(ClientId(0), Op::Read(Read::Revocations { at, first, last })).await? {
            ShardReply::Revocations(tally) => Some(tally),
            _ => None,
        }
    };
    let banned = access.keyring().banned().clone();
    learn_revocations(&banned, &access.lease.logged, ask, |client| access.ban_client(client)).await?;
    let mut last = access.lease.last.lock();
    *last = (*last).max(Some((asked, prefix)));
    Some(())
}

/// Bans every client that a shard has logged. `ask` gives the shard's tally of a range of clients. It takes one question,
/// unless the shard has logged more since the last time.
async fn learn_revocations<F: Future<Output = Option<Tally>>>(
    banned: &BTreeSet<ClientId>,
    logged: &Mutex<BTreeSet<ClientId>>,
    ask: impl Fn(u32, u32) -> F,
    ban: impl Fn(ClientId),
) -> Option<()> {
    let mut open = vec![(u32::MIN, u32::MAX)];
    while !open.is_empty() {
        let questions = Vec::from_iter(open.iter().map(|&(first, last)| ask(first, last)));
        let mut answers = stream::iter(questions).buffered(QUESTIONS_AT_ONCE);
        for (first, last) in std::mem::take(&mut open) {
            let theirs = answers.next().await??;
            let mut logged = logged.lock();
            match theirs.count {
                0 => {}
                _ if theirs == Tally::of(&logged, first, last) => {}
                _ if theirs == Tally::of(banned, first, last) => {
                    logged.extend(banned.range(ClientId(first)..=ClientId(last)))
                }
                1 => {
                    ban(ClientId(theirs.sum as u32));
                    logged.insert(ClientId(theirs.sum as u32));
                }
                _ => open.extend([(first, first.midpoint(last)), (first.midpoint(last) + 1, last)]),
            }
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn revocations_that_no_shard_has_logged_do_not_outlast_the_lease() {
        let clients = |numbers: std::ops::Range<u32>| {
            BTreeSet::from_iter(numbers.map(|it| ClientId(it.wrapping_mul(0x9e37_79b9))))
        };
        let (banned, logged, questions) = (RefCell::new(clients(0..200)), Mutex::default(), Cell::new(0));
        let renew = async |shard: &BTreeSet<ClientId>| {
            let ask = async |first, last| {
                questions.set(questions.get() + 1);
                sleep(Duration::from_millis(40)).await;
                Some(Tally::of(shard, first, last))
            };
            let (began, before) = (tokio::time::Instant::now(), banned.borrow().clone());
            learn_revocations(&before, &logged, ask, |it| _ = banned.borrow_mut().insert(it)).await.unwrap();
            assert!(began.elapsed() < RENEW_AFTER, "a renewal took {:?}", began.elapsed());
            assert!(banned.borrow().is_superset(shard));
            questions.take()
        };
        for shard in [clients(100..200), clients(100..203)] {
            renew(&shard).await;
            assert_eq!(renew(&shard).await, 1);
        }
    }
}
