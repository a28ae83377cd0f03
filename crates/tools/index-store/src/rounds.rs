//! Leasing a hook with some of its deliveries, and noting how they went.
//!
//! Senders lease whole hooks, so one receiver's backlog never stands before another's deliveries.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;

use crate::hooks::trouble_in;
use crate::sql::{Access, Row, Value, row};
use crate::{Database, Event, Hook, HookId, Position, Record};

pub struct Delivery {
    key: Value,
    pub event: Event,
    /// How many have failed.
    pub attempts: u32,
}

/// A leased hook, with some of its deliveries that are due.
pub struct Round {
    pub hook: Hook,
    /// Its owner may hold one of these in place of the hook's own.
    pub rival_secrets: Vec<Vec<u8>>,
    pub deliveries: Vec<Delivery>,
    /// The database's. A later restore may have undone the payments.
    pub epoch: u32,
    /// As the last round left it.
    pub health: Health,
    lease_us: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Health {
    /// Why the hook is failing, if it is.
    pub trouble: Option<String>,
    /// The times of the first and the last of a run of rounds that its receiver has failed.
    pub failures_us: Option<(u64, u64)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Retry {
    pub due_us: u64,
    pub attempts: u32,
}

/// How a round went.
#[derive(Default)]
pub struct Outcome {
    /// For each delivery, when to try it again, if ever. If the list is empty, they all stay as they were.
    pub retries: Vec<Option<Retry>>,
    pub health: Health,
    /// The next round begins no sooner.
    pub next_us: u64,
    /// All of the hook's payments up to this time are given up.
    pub give_up_until_us: Option<u64>,
}

impl Database {
    /// Leases up to `hooks` that are due, among those that are failing or those that are not, with up to `each` deliveries.
    /// A database that is from before the `stamp` of [`Self::take_pages`] may lack changes, and gives none.
    pub async fn lease(
        &self,
        is_failing: bool,
        (hooks, each): (u32, u32),
        stamp: u64,
        now_us: u64,
        lease_us: u64,
    ) -> Result<Vec<Round>> {
        let due =
            "SELECT id FROM hooks WHERE failing = $1 AND due <= $2 AND (SELECT stamp FROM hook_log) >= $4
            ORDER BY due LIMIT $3";
        let parameters = row![u32::from(is_failing), now_us, hooks, stamp];
        // Mostly nothing is due, and finding that out need not wait for SQLite's writer.
        let mut look = self.pool.begin(Access::Read).await?;
        let is_idle = look.run(due, parameters.clone()).await?.is_empty();
        look.commit().await?;
        if is_idle {
            return Ok(Vec::new());
        }
        let (mut transaction, state) = self.begin(Access::Write).await?;
        let ids = transaction.run(&format!("{due} {{for update}} {{skip locked}}"), parameters).await?;
        let leases = Vec::from_iter(ids.iter().map(|id| row![id[0].clone(), lease_us]));
        transaction
            .run_on("UPDATE hooks SET due = c2, free = c2 FROM {given} WHERE id = c1", &leases)
            .await?;
        // A dump's row has no subscription until it is imported.
        let sql = "SELECT record, trouble, first_failure, last_failure FROM subscriptions, hooks
            WHERE subscriptions.id = $1 AND hooks.id = $1";
        let hooks = transaction.run_each(sql, &ids).await?;
        let queues = Vec::from_iter(ids.iter().map(|id| row![id[0].clone(), now_us, each]));
        let sql = "SELECT hook, key, event, attempts FROM deliveries WHERE hook = $1 AND due <= $2 ORDER BY due LIMIT $3";
        let mut of_hook = HashMap::<HookId, Vec<Delivery>>::new();
        for row in transaction.run_each(sql, &queues).await? {
            let delivery =
                Delivery { key: row[1].clone(), event: row[2].decode()?, attempts: row[3].number() as u32 };
            of_hook.entry(row[0].decode()?).or_default().push(delivery);
        }
        transaction.commit().await?;
        let round = |row: &Row| {
            let Record { hook, rival_secrets, .. } = row[0].decode()?;
            let failures_us = Some((row[2].number(), row[3].number())).filter(|it| *it != (0, 0));
            let health = Health { trouble: trouble_in(&row[1]), failures_us };
            let deliveries = of_hook.remove(&hook.id).unwrap_or_default();
            Ok(Round { hook, rival_secrets, deliveries, epoch: state.epoch, health, lease_us })
        };
        hooks.iter().map(round).collect()
    }

    /// Ends the leases. A round whose lease has been taken over changes nothing.
    pub async fn end_rounds(&self, mut rounds: Vec<(Round, Outcome)>) -> Result<()> {
        if rounds.is_empty() {
            return Ok(());
        }
        let mut transaction = self.pool.begin(Access::Write).await?;
        // Everybody locks hooks in the order of their IDs.
        rounds.sort_by_key(|(round, _)| round.hook.id);
        let ends = Vec::from_iter(rounds.iter().map(
            |(round, Outcome { health: Health { trouble, .. }, next_us, .. })| {
                let text = trouble.as_ref().map_or(Value::Null, |it| it.as_bytes().into());
                row![&round.hook.id[..], round.lease_us, *next_us, u32::from(trouble.is_some()), text]
            },
        ));
        // This waits for any reader that is adding to a queue, so the last statement sees what that adds.
        let sql =
            "UPDATE hooks SET free = c3, failing = c4, trouble = c5 FROM {given} WHERE id = c1 AND free = c2
            RETURNING id, free";
        let ended = BTreeSet::from_iter(transaction.run_on(sql, &ends).await?);
        let (mut ids, mut done, mut retries, mut old) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let mut failures = Vec::new();
        for (round, outcome) in rounds {
            let id = &round.hook.id[..];
            if !ended.contains(&row![id, outcome.next_us]) {
                continue;
            }
            ids.push(row![id]);
            old.extend(outcome.give_up_until_us.map(|it| row![id, Position::end_of(it).key(id)]));
            if outcome.health.failures_us != round.health.failures_us {
                let (first_us, last_us) = outcome.health.failures_us.unwrap_or_default();
                failures.push(row![id, first_us, last_us]);
            }
            for (Delivery { key, .. }, retry) in round.deliveries.into_iter().zip(outcome.retries) {
                match retry {
                    Some(Retry { due_us, attempts }) => retries.push(row![key, due_us, attempts]),
                    None => done.push(row![key]),
                }
            }
        }
        let sql = "UPDATE subscriptions SET first_failure = c2, last_failure = c3 FROM {given} WHERE id = c1";
        transaction.run_on(sql, &failures).await?;
        let sql = "UPDATE deliveries SET due = c2, attempts = c3 FROM {given} WHERE key = c1";
        transaction.run_on(sql, &retries).await?;
        transaction.delete("deliveries", &done).await?;
        transaction.run_each("DELETE FROM deliveries WHERE key > $1 AND key <= $2", &old).await?;
        let sql = "UPDATE hooks SET due = (SELECT CASE WHEN deliveries.due > free THEN deliveries.due ELSE free END
            FROM deliveries WHERE deliveries.hook = id ORDER BY deliveries.due LIMIT 1) FROM {given} WHERE id = c1";
        transaction.run_on(sql, &ids).await?;
        transaction.commit().await
    }
}
