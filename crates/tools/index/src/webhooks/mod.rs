//! Sending one database's webhooks.
//!
//! Each hook has one round under way at a time, in a task of its own. Hooks that are failing have their own share of the
//! tasks, so however many receivers are dead, the others' rounds find room.

mod guard;
mod message;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use reqwest::{Client, StatusCode, Url};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tollgate_index_store::{Delivery, Hook, Outcome, Round};
use tollgate_proto::v1::access::Level;

pub(crate) use self::guard::Guard;
pub(crate) use self::message::Body;
use crate::{Index, POLL_EVERY, RETRY_AFTER, name, now_us};

const CHECK_WITHIN: Duration = Duration::from_secs(3);
const ANSWER_WITHIN: Duration = Duration::from_secs(15);
/// A killed sender's hooks wait this long.
const LEASE_US: u64 = (CHECK_WITHIN.as_secs() + ANSWER_WITHIN.as_secs() + 2) * 1_000_000;
const FIRST_RETRY_US: u64 = 1_000_000;
const LONGEST_RETRY_US: u64 = 3_600_000_000;
const GIVE_UP_AFTER_US: u64 = 3 * 24 * 3_600_000_000;
/// For hooks that work and for those that are failing: the most rounds at once, and the most deliveries in each.
const SHARES: [(usize, u32); 2] = [(2048, 64), (512, 4)];

pub(crate) async fn run(index: Arc<Index>, database: usize) -> Result<()> {
    let client = index.guard.client()?;
    let mut rounds = [JoinSet::new(), JoinSet::new()];
    loop {
        if let Err(error) = turn(&index, database, &client, &mut rounds).await {
            tracing::warn!("cannot send the webhooks of {}: {error:#}", name(database));
            sleep(RETRY_AFTER).await;
        }
    }
}

/// Notes the rounds that have ended, and begins those that are due. If a round cannot be noted, it is repeated.
async fn turn(
    index: &Arc<Index>,
    database: usize,
    client: &Client,
    rounds: &mut [JoinSet<(Round, Outcome)>; 2],
) -> Result<()> {
    let (database, mut ended) = (&index.databases[database], Vec::new());
    tokio::select! {
        Some(round) = rounds[0].join_next() => ended.push(round?),
        () = sleep(POLL_EVERY) => {}
    }
    for rounds in rounds.iter_mut() {
        while let Some(round) = rounds.try_join_next() {
            ended.push(round?);
        }
    }
    if !ended.is_empty() {
        database.end_rounds(ended).await?;
    }
    for ((rounds, (most, each)), is_failing) in rounds.iter_mut().zip(SHARES).zip([false, true]) {
        let room = (most - rounds.len()) as u32;
        for round in database.lease(is_failing, (room, each), now_us(), now_us() + LEASE_US).await? {
            rounds.spawn(send_round(index.clone(), client.clone(), round));
        }
    }
    Ok(())
}

async fn send_round(index: Arc<Index>, client: Client, round: Round) -> (Round, Outcome) {
    let Round { hook, deliveries, .. } = &round;
    let sent = match destination(&index, hook).await {
        Ok(url) => join_all(deliveries.iter().map(|it| send(&client, url.clone(), hook, it))).await,
        Err(error) => Vec::from_iter(deliveries.iter().map(|_| Err(anyhow::anyhow!("{error}")))),
    };
    let now_us = now_us();
    let retry_us = |it: &Delivery| {
        let pause_us = (FIRST_RETRY_US << it.attempts.min(20)).min(LONGEST_RETRY_US);
        now_us + rand::random_range(pause_us / 2..=pause_us)
    };
    let retries_us =
        deliveries.iter().zip(&sent).map(|(it, sent)| sent.is_err().then(|| retry_us(it))).collect();
    let error = sent.first().filter(|_| sent.iter().all(Result::is_err)).and_then(|it| it.as_ref().err());
    let trouble = error.map(|it| it.root_cause().to_string());
    let next_us = if trouble.is_some() { now_us + FIRST_RETRY_US / 2 } else { now_us };
    (round, Outcome { retries_us, trouble, next_us, oldest_us: now_us.saturating_sub(GIVE_UP_AFTER_US) })
}

/// The token is judged for every round, so a revoked one is told nothing more.
async fn destination(index: &Index, hook: &Hook) -> Result<Url> {
    let Ok(Ok(level)) = timeout(CHECK_WITHIN, index.client.access(hook.token_sha256, hook.owner)).await
    else {
        bail!("the cluster cannot be asked about the webhook's token");
    };
    ensure!(level == Level::Owner, "the token that set this webhook is no longer valid; set it again");
    index.guard.check(&hook.url)
}

async fn send(client: &Client, url: Url, hook: &Hook, delivery: &Delivery) -> Result<()> {
    let mut answer =
        message::sign(client.post(url), hook, &delivery.event).timeout(ANSWER_WITHIN).send().await?;
    let status: StatusCode = answer.status();
    // A short body is read only so that the connection can be used again.
    _ = timeout(POLL_EVERY, answer.chunk()).await;
    ensure!(status.is_success(), "the receiver answered {status}");
    Ok(())
}
