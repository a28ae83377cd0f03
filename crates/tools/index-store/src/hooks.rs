//! The webhooks that owners have set.

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::PublicKey;

use crate::Database;
use crate::database::partition_key;
use crate::settle::settled;
use crate::sql::{Access, Transaction, Value, row};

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

/// A change has named a revision, and another change has been served since.
#[derive(Debug, thiserror::Error)]
#[error("the owner's webhooks have changed since that revision; list them, and ask again with the new one")]
pub struct Overtaken;

impl Database {
    /// Adds the hook, or replaces the one with its ID and keeps that one's queue. Returns false if the owner would have too many.
    pub async fn set_hook(&self, hook: &Hook, most: usize, revision: Option<u64>) -> Result<bool> {
        let (mut transaction, partition) = self.begin_change(hook.owner, revision).await?;
        let (id, owner) = (&hook.id[..], &hook.owner.0[..]);
        let ids = transaction.run("SELECT id FROM hooks WHERE owner = $1", row![owner]).await?;
        if ids.contains(&row![id]) {
            transaction
                .run("UPDATE hooks SET hook = $2, due = free WHERE id = $1", row![id, Value::encode(hook)])
                .await?;
            transaction
                .run("UPDATE deliveries SET due = 0 WHERE hook = $1 AND attempts > 0", row![id])
                .await?;
        } else if ids.len() < most {
            let since = settled(&mut transaction, partition).await?;
            let sql = "INSERT INTO hooks (id, owner, hook, since, due, free, failing) VALUES ($1, $2, $3, $4, 0, 0, 0)";
            transaction.run(sql, row![id, owner, Value::encode(hook), since]).await?;
            transaction
                .run("INSERT INTO queues VALUES ($1, $2, 0, 0) ON CONFLICT DO NOTHING", row![id, owner])
                .await?;
        } else {
            return transaction.commit().await.map(|()| false);
        }
        transaction.commit().await.map(|()| true)
    }

    /// The owner's revision, and each hook with the reason why it is failing, if it is.
    pub async fn hooks(&self, owner: PublicKey) -> Result<(u64, Vec<(Hook, Option<String>)>)> {
        let ((mut transaction, _), owner) = (self.begin(Access::Read).await?, &owner.0[..]);
        let rows = transaction.run("SELECT hook, trouble FROM hooks WHERE owner = $1", row![owner]).await?;
        let revision =
            transaction.run("SELECT revision FROM revisions WHERE owner = $1", row![owner]).await?;
        transaction.commit().await?;
        let hooks = rows.iter().map(|row| Ok((row[0].decode()?, trouble_in(&row[1]))));
        Ok((revision.first().map_or(0, |it| it[0].number()), hooks.collect::<Result<_>>()?))
    }

    /// Returns whether there was one.
    pub async fn remove_hook(&self, owner: PublicKey, id: HookId, revision: Option<u64>) -> Result<bool> {
        let (mut transaction, _) = self.begin_change(owner, revision).await?;
        let sql = "DELETE FROM hooks WHERE id = $1 AND owner = $2 RETURNING id";
        let removed = transaction.run(sql, row![&id[..], &owner.0[..]]).await?;
        transaction.run_each("DELETE FROM deliveries WHERE hook = $1", &removed).await?;
        transaction.run_each("DELETE FROM queues WHERE id = $1", &removed).await?;
        transaction.commit().await.map(|()| !removed.is_empty())
    }

    /// Every request that is served raises the revision, even if it changes nothing. So a late copy of it, which names the
    /// same revision, can undo nothing. Also returns the owner's partition.
    async fn begin_change(&self, owner: PublicKey, revision: Option<u64>) -> Result<(Transaction<'_>, u32)> {
        let partition = partition_key(&owner) % self.partitions();
        let (mut transaction, _) = self.begin(Access::Durable(partition)).await?;
        let sql = "INSERT INTO revisions VALUES ($1, 1)
            ON CONFLICT (owner) DO UPDATE SET revision = revisions.revision + 1 RETURNING revision - 1";
        let before = transaction.run(sql, row![&owner.0[..]]).await?[0][0].number();
        ensure!(revision.is_none_or(|it| it == before), Overtaken);
        Ok((transaction, partition))
    }
}

pub(crate) fn trouble_in(column: &Value) -> Option<String> {
    (*column != Value::Null).then(|| String::from_utf8_lossy(column.bytes()).into())
}
