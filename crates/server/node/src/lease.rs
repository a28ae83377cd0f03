//! The lease under which a node serves tokens. It may have been down, paused or cut off during a revocation.
//!
//! `revoke` has every shard log the token's client, and then waits for [`LEASE`]. A node reads those clients from any one shard
//! once a second, and serves tokens only for [`LEASE`] from when it asked. The shard's witnesses confirm that read, so no old
//! disk can hide a revocation. It needs no directory, and a node that reaches no shard has no payment to make anyway.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use tollgate_directory::View;
use tollgate_lane::{Op, Read, ShardReply, Tally};
use tollgate_payment::PaymentId;
use tollgate_topology::ClientId;

use crate::lanes::Lanes;
use crate::tokens::Access;

pub const LEASE: Duration = Duration::from_secs(5);
const RENEW_AFTER: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(250);
/// How many other shards are asked at each tick while the last one is silent. A question ends within seconds.
const OTHERS_AT_ONCE: usize = 4;

#[derive(Default)]
pub struct Lease {
    /// When the last question began that a shard has answered, and a prefix of that shard.
    last: Mutex<Option<(Instant, u32)>>,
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
            tokio::spawn(renew(access.clone(), lanes.clone(), at));
        }
        tokio::time::sleep(TICK).await;
    }
}

/// Takes one question, unless the shard and this node know of different revocations.
async fn renew(access: Arc<Access>, lanes: Lanes, prefix: u32) -> Option<()> {
    let (asked, mut at, mut open) = (Instant::now(), PaymentId([0; 32]), vec![(u32::MIN, u32::MAX)]);
    at.0[..4].copy_from_slice(&prefix.to_be_bytes());
    while let Some((first, last)) = open.pop() {
        let read = Op::Read(Read::Revocations { at, first, last });
        let ShardReply::Revocations(theirs) = lanes.ask_shard(ClientId(0), read).await? else { return None };
        let own = Tally::of(access.keyring().banned(), first, last);
        match theirs.count {
            _ if theirs == own => {}
            0 => {}
            1 => access.ban_client(ClientId(theirs.sum as u32)),
            _ => open.extend([(first, first.midpoint(last)), (first.midpoint(last) + 1, last)]),
        }
    }
    let mut last = access.lease.last.lock();
    *last = (*last).max(Some((asked, prefix)));
    Some(())
}
