//! The lease under which a node serves tokens. It may have been down, paused or cut off during a revocation.
//!
//! `revoke` has every shard log the token's client, and then waits for [`LEASE`]. A node reads those clients from any one shard
//! once a second, and serves tokens only for [`LEASE`] from when it asked. The shard's witnesses confirm that read, so no old
//! disk can hide a revocation. It needs no directory, and a node that reaches no shard has no payment to make anyway.
//!
//! A node that is late asks the shards that it has links to, ever less often. Dials would slow a slow cluster further.
//!
//! A machine that is paused with its clocks wakes with its lease. So whole payments are shown only after [`renew_now`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};
use tollgate_directory::View;
use tollgate_lane::{Op, Read, ShardReply, Tally};
use tollgate_mesh::Mesh;
use tollgate_payment::PaymentId;
use tollgate_process::Stopwatch;
use tollgate_topology::{ClientId, NodeId, Route};

use crate::lanes::Lanes;
use crate::tokens::Access;

pub const LEASE: Duration = Duration::from_secs(5);
const RENEW_AFTER: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(250);
/// How many other shards are asked at a time while the last one is silent. A question ends within seconds.
const OTHERS_AT_ONCE: usize = 4;
/// The pause between those rounds is a quarter of the time that the node has been late, up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// All the shards that it has links to may be down. So it also asks one other, with pauses that double within these bounds.
const DIAL_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];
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
    /// The shards as they were when the node last asked.
    shards: Mutex<Shards>,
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

    /// Whether only the wall clock has ended it. That clock has stepped, or the machine has been suspended.
    pub fn is_cut_short(&self) -> bool {
        self.last.lock().is_some_and(|(asked, _)| asked.elapsed() >= LEASE && asked.elapsed_awake() < LEASE)
    }

    pub fn was_held(&self) -> bool {
        self.last.lock().is_some()
    }
}

/// A prefix of each shard.
#[derive(Default)]
struct Shards {
    /// This node has a replica of these, or a link to their leaders.
    near: Vec<u32>,
    far: Vec<u32>,
}

impl Shards {
    fn of(view: &View, me: NodeId, mesh: &Mesh) -> Self {
        let is_near = |route: &&Route| {
            route.membership.nodes().any(|it| it == me) || route.leader.is_some_and(|it| mesh.has_link(it))
        };
        let (near, far): (Vec<_>, Vec<_>) = view.shards.routes().iter().partition(is_near);
        let [near, far] = [near, far].map(|routes| routes.iter().map(|it| it.range.first).collect());
        Self { near, far }
    }

    fn any(&self) -> Option<u32> {
        self.near.choose(&mut rand::rng()).or_else(|| self.far.choose(&mut rand::rng())).copied()
    }
}

/// The search for one renewal. Its times count from when that became due.
#[derive(Default)]
struct Search {
    next_round: Duration,
    next_dial: Duration,
}

impl Search {
    /// The shards to ask in the round that is due. The `last` one that answered has the first two rounds to itself.
    fn round(&mut self, late: Duration, last: Option<u32>, shards: &Shards) -> Vec<u32> {
        self.next_round = late + (late / 4).clamp(TICK, LONGEST_PAUSE);
        let (mut asked, random) = (Vec::from_iter(last), &mut rand::rng());
        if last.is_some() && late < 2 * TICK {
            return asked;
        }
        asked.extend(shards.near.sample(random, OTHERS_AT_ONCE));
        let [least, longest] = DIAL_PAUSES;
        if late >= self.next_dial && (late >= least || shards.near.is_empty()) {
            self.next_dial = late + late.clamp(least, longest);
            asked.extend(shards.far.choose(random));
        }
        asked
    }
}

pub async fn keep(me: NodeId, access: Arc<Access>, lanes: Lanes, mesh: Arc<Mesh>) {
    let (mut search, mut late, mut renewed) = (Search::default(), Duration::ZERO, None);
    loop {
        let last = *access.lease.last.lock();
        let is_fresh = last.is_some_and(|(asked, _)| asked.elapsed() < RENEW_AFTER);
        if std::mem::replace(&mut renewed, last) != last || is_fresh {
            (search, late) = Default::default();
        }
        if !is_fresh {
            if late >= search.next_round {
                let view = access.confirmation.view.borrow().clone();
                let shards = Shards::of(&view, me, &mesh);
                for at in search.round(late, last.map(|(_, at)| at), &shards) {
                    let (access, lanes) = (access.clone(), lanes.clone());
                    tokio::spawn(async move { renew(&access, &lanes, at).await });
                }
                *access.lease.shards.lock() = shards;
            }
            late += TICK;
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
        let any_shard = || access.lease.shards.lock().any().unwrap_or(0);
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

    /// What a node asks in each tick of a minute in which no shard answers. It has links to the first `near` of 240 shards.
    fn unanswered_minute(near: u32, last: Option<u32>) -> Vec<Vec<u32>> {
        let (shards, mut search) =
            (Shards { near: (0..near).collect(), far: (near..240).collect() }, Search::default());
        let tick =
            |late| if late >= search.next_round { search.round(late, last, &shards) } else { Vec::new() };
        (0..240).map(|it| TICK * it).map(tick).collect()
    }

    #[test]
    fn a_late_node_dials_one_shard_in_four_seconds_and_asks_the_others_ever_less_often() {
        for (near, last) in [(12, Some(0)), (12, None), (0, None)] {
            let ticks = unanswered_minute(near, last);
            let dials = |ticks: &[Vec<u32>]| ticks.iter().flatten().filter(|&&it| it >= near).count();
            assert!((14..=18).contains(&dials(&ticks)), "{} dials", dials(&ticks));
            assert!(ticks.windows(16).skip(40).all(|it| dials(it) == 1));
            assert!(ticks[40..].iter().filter(|it| !it.is_empty()).count() <= 50);
            assert!(!ticks[0].is_empty() && dials(&ticks[..4]) == usize::from(near == 0));
        }
    }

    #[test]
    fn a_node_whose_last_shard_falls_silent_asks_many_others_before_its_lease_ends() {
        let ticks = unanswered_minute(12, Some(0));
        assert_eq!(ticks[..2], [[0], [0]]);
        let in_time = ticks[..(LEASE - RENEW_AFTER).div_duration_f32(TICK) as usize].concat();
        assert!(in_time.len() > 30 && in_time.iter().filter(|&&it| it >= 12).count() == 2, "{in_time:?}");
    }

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
