//! Webhooks, and the queue of what each has yet to be sent.
//!
//! A delivery is queued by the transaction that moves a reader's cursor past its payment, so none is lost. Senders lease
//! whole hooks, so one receiver's backlog never stands before another's deliveries.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::PublicKey;

use crate::database::partition_key;
use crate::settle::settled;
use crate::sql::{Access, Transaction, Value, row};
use crate::{Database, Position, Posting};

pub type HookId = [u8; 16];

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hook {
    pub id: HookId,
    pub owner: PublicKey,
    pub url: String,
    pub secret: Vec<u8>,
    /// Of the token that set it. Nothing is sent unless that may still see the owner.
    pub token_sha256: Option<[u8; 32]>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    Payment(Posting),
    /// Payments beyond the cut may be lost.
    Restored {
        cut_us: u64,
    },
}

pub struct Delivery {
    key: Value,
    pub event: Event,
    /// How many have failed.
    pub attempts: u32,
}

/// A leased hook, with some of its deliveries that are due.
pub struct Round {
    pub hook: Hook,
    pub deliveries: Vec<Delivery>,
    lease_us: u64,
}

/// How a round went.
#[derive(Default)]
pub struct Outcome {
    /// For each delivery, when to try it again, if ever.
    pub retries_us: Vec<Option<u64>>,
    /// Why the hook is failing, if it is.
    pub trouble: Option<String>,
    /// The next round begins no sooner.
    pub next_us: u64,
    /// Payments older than this are given up.
    pub oldest_us: u64,
}

impl Database {
    /// Adds the hook, or replaces the one with its ID and keeps that one's queue. Returns false if the owner would have too many.
    pub async fn set_hook(&self, hook: &Hook, most: usize) -> Result<bool> {
        let partition = partition_key(&hook.owner) % self.partitions();
        let (mut transaction, _) = self.begin(Access::Durable(partition)).await?;
        let (id, owner) = (&hook.id[..], &hook.owner.0[..]);
        let others =
            transaction.run("SELECT id FROM hooks WHERE owner = $1 AND id != $2", row![owner, id]).await?;
        if others.len() < most {
            let since = settled(&mut transaction, partition).await?;
            let sql =
                "INSERT INTO hooks (id, owner, hook, since, free, failing) VALUES ($1, $2, $3, $4, 0, 0)
                ON CONFLICT (id) DO UPDATE SET hook = $3";
            transaction.run(sql, row![id, owner, Value::encode(hook), since]).await?;
            transaction
                .run("UPDATE deliveries SET due = 0 WHERE hook = $1 AND attempts > 0", row![id])
                .await?;
            transaction.run("UPDATE hooks SET due = free WHERE id = $1", row![id]).await?;
        }
        transaction.commit().await.map(|()| others.len() < most)
    }

    /// Each with the reason why it is failing, if it is.
    pub async fn hooks(&self, owner: PublicKey) -> Result<Vec<(Hook, Option<String>)>> {
        let (mut transaction, _) = self.begin(Access::Read).await?;
        let rows =
            transaction.run("SELECT hook, trouble FROM hooks WHERE owner = $1", row![&owner.0[..]]).await?;
        transaction.commit().await?;
        let trouble = |it: &Value| (*it != Value::Null).then(|| String::from_utf8_lossy(it.bytes()).into());
        rows.iter().map(|row| Ok((row[0].decode()?, trouble(&row[1])))).collect()
    }

    /// Returns whether there was one.
    pub async fn remove_hook(&self, owner: PublicKey, id: HookId) -> Result<bool> {
        let (mut transaction, _) =
            self.begin(Access::Durable(partition_key(&owner) % self.partitions())).await?;
        let sql = "DELETE FROM hooks WHERE id = $1 AND owner = $2 RETURNING id";
        let removed = transaction.run(sql, row![&id[..], &owner.0[..]]).await?;
        transaction.run_on("DELETE FROM deliveries WHERE hook IN (SELECT c1 FROM {given})", &removed).await?;
        transaction.commit().await.map(|()| !removed.is_empty())
    }

    /// Leases up to `hooks` that are due, among those that are failing or those that are not, with up to `each` deliveries.
    pub async fn lease(
        &self,
        is_failing: bool,
        (hooks, each): (u32, u32),
        now_us: u64,
        lease_us: u64,
    ) -> Result<Vec<Round>> {
        let due = "SELECT id FROM hooks WHERE failing = $1 AND due <= $2 ORDER BY due LIMIT $3";
        let parameters = row![u32::from(is_failing), now_us, hooks];
        // Mostly nothing is due, and finding that out need not wait for SQLite's writer.
        let mut look = self.pool.begin(Access::Read).await?;
        let is_idle = look.run(due, parameters.clone()).await?.is_empty();
        look.commit().await?;
        if is_idle {
            return Ok(Vec::new());
        }
        let mut transaction = self.pool.begin(Access::Write).await?;
        let ids = transaction.run(&format!("{due} {{for update}} {{skip locked}}"), parameters).await?;
        let leases = Vec::from_iter(ids.iter().map(|id| row![id[0].clone(), lease_us]));
        let sql = "UPDATE hooks SET due = c2, free = c2 FROM {given} WHERE id = c1 RETURNING hook";
        let hooks = transaction.run_on(sql, &leases).await?;
        let queues = Vec::from_iter(ids.iter().map(|id| row![id[0].clone(), now_us, each]));
        let sql = "SELECT hook, key, event, attempts FROM deliveries WHERE hook = $1 AND due <= $2 ORDER BY due LIMIT $3";
        let mut of_hook = HashMap::<HookId, Vec<Delivery>>::new();
        for row in transaction.run_each(sql, &queues).await? {
            let delivery =
                Delivery { key: row[1].clone(), event: row[2].decode()?, attempts: row[3].number() as u32 };
            of_hook.entry(row[0].decode()?).or_default().push(delivery);
        }
        transaction.commit().await?;
        let round =
            |hook: Hook| Round { deliveries: of_hook.remove(&hook.id).unwrap_or_default(), hook, lease_us };
        Ok(hooks
            .iter()
            .map(|row| row[0].decode())
            .collect::<Result<Vec<_>>>()?
            .into_iter()
            .map(round)
            .collect())
    }

    /// Ends the leases. A round whose lease has been taken over changes nothing.
    pub async fn end_rounds(&self, mut rounds: Vec<(Round, Outcome)>) -> Result<()> {
        let mut transaction = self.pool.begin(Access::Write).await?;
        // Everybody locks hooks in the order of their IDs.
        rounds.sort_by_key(|(round, _)| round.hook.id);
        let ends = Vec::from_iter(rounds.iter().map(|(round, Outcome { trouble, next_us, .. })| {
            let text = trouble.as_ref().map_or(Value::Null, |it| it.as_bytes().into());
            row![&round.hook.id[..], round.lease_us, *next_us, u32::from(trouble.is_some()), text]
        }));
        // This waits for any reader that is adding to a queue, so the last statement sees what that adds.
        let sql =
            "UPDATE hooks SET free = c3, failing = c4, trouble = c5 FROM {given} WHERE id = c1 AND free = c2
            RETURNING id, free";
        let ended = BTreeSet::from_iter(transaction.run_on(sql, &ends).await?);
        let (mut ids, mut done, mut retries, mut old) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (round, outcome) in rounds {
            let id = &round.hook.id[..];
            if !ended.contains(&row![id, outcome.next_us]) {
                continue;
            }
            ids.push(row![id]);
            old.extend(outcome.trouble.map(|_| row![id, Position::end_of(outcome.oldest_us).key(id)]));
            for (Delivery { key, .. }, retry_us) in round.deliveries.into_iter().zip(outcome.retries_us) {
                match retry_us {
                    Some(due) => retries.push(row![key, due]),
                    None => done.push(row![key]),
                }
            }
        }
        let sql = "UPDATE deliveries SET due = c2, attempts = attempts + 1 FROM {given} WHERE key = c1";
        transaction.run_on(sql, &retries).await?;
        transaction.delete("deliveries", &done).await?;
        transaction.run_each("DELETE FROM deliveries WHERE key > $1 AND key <= $2", &old).await?;
        let sql = "UPDATE hooks SET due = (SELECT CASE WHEN deliveries.due > free THEN deliveries.due ELSE free END
            FROM deliveries WHERE deliveries.hook = id ORDER BY deliveries.due LIMIT 1) FROM {given} WHERE id = c1";
        transaction.run_on(sql, &ids).await?;
        transaction.commit().await
    }
}

pub(crate) async fn enqueue(
    transaction: &mut Transaction<'_>,
    postings: &[Posting],
    now_us: u64,
) -> Result<()> {
    if postings.is_empty() || transaction.run("SELECT id FROM hooks LIMIT 1", row![]).await?.is_empty() {
        return Ok(());
    }
    let mut of_owner = HashMap::<&[u8], Vec<&Posting>>::new();
    postings.iter().for_each(|it| of_owner.entry(&it.owner.0).or_default().push(it));
    let owners = Vec::from_iter(of_owner.keys().map(|owner| row![*owner]));
    let mut hooks =
        transaction.run_on("SELECT id, owner, since FROM {given}, hooks WHERE owner = c1", &owners).await?;
    hooks.sort_unstable();
    let ids = Vec::from_iter(hooks.iter().map(|hook| row![hook[0].clone()]));
    let woken =
        transaction.run_on("UPDATE hooks SET due = free FROM {given} WHERE id = c1 RETURNING id", &ids);
    let mut woken = woken.await?;
    woken.sort_unstable();
    let mut deliveries = Vec::new();
    // A hook may have been removed since it was found.
    for hook in hooks.iter().filter(|hook| woken.binary_search_by(|it| it[0].cmp(&hook[0])).is_ok()) {
        for &it in of_owner[hook[1].bytes()].iter().filter(|it| it.timestamp_us > hook[2].number()) {
            let (id, event) = (hook[0].bytes(), Value::encode(&Event::Payment(it.clone())));
            deliveries.push(row![it.position().key(id), id, it.timestamp_us, now_us, event]);
        }
    }
    let sql =
        "INSERT INTO deliveries SELECT c1, c2, c3, c4, 0, c5 FROM {given} WHERE true ON CONFLICT DO NOTHING";
    transaction.run_on(sql, &deliveries).await.map(drop)
}

/// Drops the deliveries of payments that will be read again if they are kept, and tells every hook of a cut.
pub(crate) async fn rewind(
    transaction: &mut Transaction<'_>,
    time_us: u64,
    cut_us: Option<u64>,
) -> Result<()> {
    transaction.run("DELETE FROM deliveries WHERE time > $1", row![time_us]).await?;
    // A round that is under way must not strike off a delivery that has been queued again.
    transaction.script("UPDATE hooks SET free = 0, due = 0 WHERE due IS NOT NULL").await?;
    let Some(cut_us) = cut_us else { return Ok(()) };
    let (event, mut after) = (Value::encode(&Event::Restored { cut_us }), Value::from(Vec::new()));
    loop {
        let ids = transaction
            .run("SELECT id FROM hooks WHERE id > $1 ORDER BY id LIMIT 20000", row![after])
            .await?;
        let Some(last) = ids.last() else { return transaction.script("UPDATE hooks SET due = 0").await };
        // Its key comes after those of all payments, so that it is not given up with the old ones.
        let key = |id: &Value| Position::end_of(!cut_us).key(id.bytes());
        let rows = Vec::from_iter(ids.iter().map(|id| row![key(&id[0]), id[0].clone(), event.clone()]));
        let sql = "INSERT INTO deliveries SELECT c1, c2, 0, 0, 0, c3 FROM {given} WHERE true ON CONFLICT DO NOTHING";
        transaction.run_on(sql, &rows).await?;
        after = last[0].clone();
    }
}
