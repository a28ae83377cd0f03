//! Sending one database's webhooks.
//!
//! Each hook has one round under way at a time, in a task of its own. Hooks that are failing have their own share of the
//! tasks, and each receiver only a part of a share. So however many are dead, the others' rounds find room.

pub(crate) mod former_log;
mod guard;
mod locker;
pub(crate) mod log;
mod message;
mod retries;
mod share;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use reqwest::{Client, StatusCode, Url};
use tokio::time::{Instant, sleep, timeout};
use tollgate_index_store::{Delivery, Outcome, Round};
use tollgate_proto::v1::access::Level;

pub(crate) use self::guard::Guard;
pub(crate) use self::message::Body;
use self::share::Share;
use crate::meters::Task;
use crate::{Index, POLL_EVERY, RETRY_AFTER, name, now_us};

const CHECK_WITHIN: Duration = Duration::from_secs(3);
const ANSWER_WITHIN: Duration = Duration::from_secs(15);
/// A killed sender's hooks wait this long.
const LEASE_US: u64 = (CHECK_WITHIN.as_secs() + ANSWER_WITHIN.as_secs() + 2) * 1_000_000;
/// A sender whose turn takes longer was paused, or has lost its database.
const TURN_WITHIN: Duration = Duration::from_secs(5);

pub(crate) async fn run(index: Arc<Index>, database: usize) -> Result<()> {
    let client = index.guard.client()?;
    let (mut shares, mut in_touch_since) = ([false, true].map(Share::new), Instant::now());
    loop {
        // The database may have been put back unseen, so nothing is sent from it until it has read the log again.
        let followed = index.log.last_followed(database).filter(|it| it.began >= in_touch_since);
        let (stamp, ends_by) = (followed.map(|it| it.stamp), Instant::now() + TURN_WITHIN);
        let outcome = turn(&index, database, &client, &mut shares, (stamp, ends_by)).await;
        if let Err(error) = &outcome {
            index.meters.note_failure(Task::Webhooks);
            tracing::warn!("cannot send the webhooks of {}: {error:#}", name(database));
            sleep(RETRY_AFTER).await;
        }
        if outcome.is_err() || Instant::now() > ends_by {
            in_touch_since = Instant::now();
        }
    }
}

/// Looks for hooks that a dump has brought, that have missed payments, or whose times are from before the clock was set back.
pub(crate) async fn watch(index: Arc<Index>, number: usize) -> Result<()> {
    let (database, mut last) = (&index.databases[number], None);
    loop {
        let step = async {
            last = database.check_hooks(last, now_us() + 2 * LEASE_US).await?;
            while database.refill(now_us()).await? {}
            anyhow::Ok(())
        };
        if let Err(error) = step.await {
            index.meters.note_failure(Task::Webhooks);
            tracing::warn!("cannot check the webhooks of {}: {error:#}", name(number));
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Notes the rounds that have ended, and begins those that are due. If a round cannot be noted, it is repeated.
async fn turn(
    index: &Arc<Index>,
    database: usize,
    client: &Client,
    shares: &mut [Share; 2],
    (stamp, ends_by): (Option<u64>, Instant),
) -> Result<()> {
    let (database, mut ended) = (&index.databases[database], Vec::new());
    tokio::select! {
        Some(round) = shares[0].rounds.join_next() => ended.push(round?),
        () = sleep(POLL_EVERY) => {}
    }
    for share in shares.iter_mut() {
        ended.extend(share.take_ended()?);
    }
    database.end_rounds(ended).await?;
    let (Some(stamp), mut put_off) = (stamp, Vec::new()) else { return Ok(()) };
    for share in shares {
        let most = (share.room() as u32, share.deliveries);
        for round in database.lease(share.is_failing, most, stamp, now_us(), now_us() + LEASE_US).await? {
            let Some(seat) = share.seat(&round.hook.url).filter(|_| Instant::now() <= ends_by) else {
                let outcome = retries::put_off(&round, now_us() + rand::random_range(0..share.put_off_us));
                put_off.push((round, outcome));
                continue;
            };
            let (index, client) = (index.clone(), client.clone());
            share.rounds.spawn(async move {
                let (outcome, _seat) = (send_round(&index, &client, &round).await, seat);
                (round, outcome)
            });
        }
    }
    database.end_rounds(put_off).await
}

async fn send_round(index: &Index, client: &Client, round: &Round) -> Outcome {
    if round.deliveries.is_empty() {
        return retries::after_sending(round, Vec::new(), now_us());
    }
    let url = match destination(index, round).await {
        Ok(url) => url,
        Err(error) => return retries::without_sending(round, error.to_string(), now_us()),
    };
    let sent = join_all(round.deliveries.iter().map(|it| send(client, url.clone(), round, it))).await;
    sent.iter().for_each(|it| index.meters.note_delivery(it.is_ok()));
    let errors = sent.into_iter().map(|it| Some(it.err()?.root_cause().to_string()));
    retries::after_sending(round, errors.collect(), now_us())
}

/// The token is judged for every round, so a revoked one is told nothing more.
async fn destination(index: &Index, Round { hook, epoch, .. }: &Round) -> Result<Url> {
    let Ok(Ok(access)) =
        timeout(CHECK_WITHIN, index.client.lasting_access(hook.token_sha256, hook.owner)).await
    else {
        bail!("the cluster cannot be asked about the webhook's token");
    };
    ensure!(
        access.level() == Level::Owner,
        "the token that set this webhook is no longer valid; set it again"
    );
    ensure!(*epoch >= access.epoch, "the index has yet to read up to the ledger's last restore");
    index.guard.check(&hook.url)
}

async fn send(client: &Client, url: Url, round: &Round, delivery: &Delivery) -> Result<()> {
    let mut answer =
        message::sign(client.post(url), round, &delivery.event).timeout(ANSWER_WITHIN).send().await?;
    let status: StatusCode = answer.status();
    // A short body is read only so that the connection can be used again.
    _ = timeout(POLL_EVERY, answer.chunk()).await;
    ensure!(status.is_success(), "the receiver answered {status}");
    Ok(())
}
