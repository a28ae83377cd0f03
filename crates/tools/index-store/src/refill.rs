//! Taking in hooks that an operator has put back from a backup, before or after the feed was read.
//!
//! Such a hook has no row in `queues`. Nothing says what it was sent, so it is queued every payment since it was set: by the
//! readers from then on, and from its owner's entries for what they had passed.

use anyhow::Result;
use tollgate_payment::PublicKey;

use crate::posting::entry_head;
use crate::settle::settled;
use crate::sql::{Access, Row, row};
use crate::{Database, HookId, Position, Posting, queues, rewind};

const HOOKS_AT_ONCE: u32 = 2_000;
const REFILLS_AT_ONCE: u32 = 16;
const ENTRIES_AT_ONCE: u32 = 1_000;

impl Database {
    /// Looks at the next hooks after this one, and returns the last unless there are no more. It takes in those that were
    /// put back, and wakes those that would sleep over their deliveries. No lease or pause ends after `latest_us`, unless
    /// the clock has gone back.
    pub async fn check_hooks(&self, after: Option<HookId>, latest_us: u64) -> Result<Option<HookId>> {
        self.take_earlier_starts().await?;
        let sql = "SELECT id, (SELECT count(*) FROM queues WHERE queues.id = hooks.id),
            (SELECT count(*) WHERE free > $3 OR due IS NULL AND EXISTS (SELECT 1 FROM deliveries WHERE deliveries.hook = id))
            FROM hooks WHERE id > $1 ORDER BY id LIMIT $2";
        let mut look = self.pool.begin(Access::Glance).await?;
        let hooks =
            look.run(sql, row![after.map(Vec::from).unwrap_or_default(), HOOKS_AT_ONCE, latest_us]).await?;
        look.commit().await?;
        let ids_where = |column: usize, number: u64| {
            Vec::from_iter(
                hooks.iter().filter(|it| it[column].number() == number).map(|it| row![it[0].clone()]),
            )
        };
        let (put_back, asleep) = (ids_where(1, 0), ids_where(2, 1));
        if !put_back.is_empty() {
            self.take_in(&put_back).await?;
        }
        if !asleep.is_empty() {
            let mut transaction = self.pool.begin(Access::Write).await?;
            transaction.run_each("UPDATE hooks SET free = 0, due = 0 WHERE id = $1", &asleep).await?;
            transaction
                .run_each("UPDATE deliveries SET due = 0 WHERE hook = $1 AND due > time", &asleep)
                .await?;
            transaction.commit().await?;
        }
        hooks.get(HOOKS_AT_ONCE as usize - 1).map(|it| it[0].decode()).transpose()
    }

    /// A hook that a backup shows to be older loses its queue, and so counts as put back.
    async fn take_earlier_starts(&self) -> Result<()> {
        let mut look = self.pool.begin(Access::Glance).await?;
        let is_idle = look.run("SELECT id FROM earlier_starts LIMIT 1", row![]).await?.is_empty();
        look.commit().await?;
        if is_idle {
            return Ok(());
        }
        let mut transaction = self.pool.begin(Access::Exclusive).await?;
        let starts = transaction.run("DELETE FROM earlier_starts RETURNING id, since", row![]).await?;
        let sql = "UPDATE hooks SET since = $2 WHERE id = $1 AND since > $2 RETURNING id";
        let moved = transaction.run_each(sql, &starts).await?;
        transaction.run_each("DELETE FROM queues WHERE id = $1", &moved).await?;
        transaction.commit().await
    }

    /// No reader writes meanwhile, so each payment is either stored by now or will find the queue.
    async fn take_in(&self, ids: &[Row]) -> Result<()> {
        let (mut transaction, state) = self.begin(Access::Exclusive).await?;
        let sql = "SELECT (SELECT max(settled) FROM partitions), (SELECT max(latest) FROM inbox)";
        let stored_us =
            transaction.run(sql, row![]).await?[0].iter().map(|it| it.number()).max().unwrap_or(0);
        let sql = "SELECT id, owner, since FROM {given}, hooks
            WHERE id = c1 AND NOT EXISTS (SELECT 1 FROM queues WHERE queues.id = c1)";
        let hooks = transaction.run_on(sql, ids).await?;
        transaction.run_on("INSERT INTO queues SELECT c1, c2, 0, 0, NULL FROM {given}", &hooks).await?;
        let refills = Vec::from_iter(hooks.iter().map(|it| [it.clone(), row![u32::MAX, stored_us]].concat()));
        transaction.run_on("DELETE FROM refills WHERE id IN (SELECT c1 FROM {given})", &hooks).await?;
        transaction.insert("refills", &refills).await?;
        if state.epoch > 0 {
            // Only the last cut is stored, and a hook may have missed an earlier one.
            queues::tell_of_restore(
                &mut transaction,
                &hooks,
                if state.epoch == 1 { state.cut_us } else { 0 },
            )
            .await?;
        }
        transaction.run_on("UPDATE hooks SET due = free FROM {given} WHERE id = c1", &hooks).await?;
        tracing::info!(
            "{} webhooks were put back, and are sent every payment since they were set",
            hooks.len()
        );
        if hooks.iter().any(|it| it[2].number() < state.start_us) {
            tracing::warn!(
                "a webhook is older than the export from which the index began, so the whole feed is read"
            );
            rewind::go_back(&mut transaction, state, 0, None).await?;
        }
        transaction.commit().await
    }

    /// Queues some more of what the hooks that were put back have missed. Returns whether more could be queued at once.
    pub async fn refill(&self, now_us: u64) -> Result<bool> {
        let (mut transaction, state) = self.begin(Access::Write).await?;
        let sql = "SELECT * FROM refills ORDER BY id LIMIT $1 {for update} {skip locked}";
        let mut has_moved = false;
        for refill in transaction.run(sql, row![REFILLS_AT_ONCE]).await? {
            let (id, owner, last_us) =
                (refill[0].bytes(), refill[1].decode::<PublicKey>()?, refill[4].number());
            let after = Position { timestamp_us: refill[2].number(), prefix: refill[3].number() as u32 };
            let until_us = settled(&mut transaction, state.partition_of(&owner)).await?.min(last_us);
            let [from, to] = [after, Position::end_of(until_us)].map(|it| it.key(&entry_head(&owner)));
            let sql = "SELECT posting FROM keyed_entries WHERE key > $1 AND key <= $2 ORDER BY key LIMIT $3";
            let rows = transaction.run(sql, row![from, to, ENTRIES_AT_ONCE]).await?;
            let postings = rows.iter().map(|it| it[0].decode()).collect::<Result<Vec<Posting>>>()?;
            if let Some(Position { timestamp_us, prefix }) = postings.last().map(Posting::position) {
                queues::add_to(
                    &mut transaction,
                    vec![refill[..2].into()],
                    &queues::by_owner(&postings),
                    now_us,
                )
                .await?;
                let sql = "UPDATE refills SET time = $2, prefix = $3 WHERE id = $1";
                transaction.run(sql, row![id, timestamp_us, prefix]).await?;
                has_moved = true;
            } else if until_us == last_us {
                transaction.run("DELETE FROM refills WHERE id = $1", row![id]).await?;
                has_moved = true;
            }
        }
        transaction.commit().await.map(|()| has_moved)
    }
}
