//! The webhooks that owners have set.
//!
//! A request that names no revision may be a late copy, whose answer nobody reads. So deliveries are still signed with the
//! secret that it replaces, and an ID that it removes is never used again.

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::PublicKey;

use crate::Database;
use crate::database::partition_key;
use crate::settle::settled;
use crate::sql::{Access, Transaction, Value, row};
use crate::versions::note_change;

pub type HookId = [u8; 16];

const MOST_RIVAL_SECRETS: usize = 8;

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
    /// Adds the hook, or replaces the one with its URL and keeps that one's ID and queue. Returns the ID that it has got, or
    /// `None` if the owner would have too many.
    pub async fn set_hook(&self, hook: &Hook, most: usize, revision: Option<u64>) -> Result<Option<HookId>> {
        let (mut transaction, partition) = self.begin_change(hook.owner, revision).await?;
        let owner = &hook.owner.0[..];
        let sql = "SELECT hook, (SELECT rival_secrets FROM queues WHERE queues.id = hooks.id) FROM hooks WHERE owner = $1";
        let rows = transaction.run(sql, row![owner]).await?;
        let old = rows.iter().map(|row| Ok((row[0].decode::<Hook>()?, secrets_in(&row[1])?)));
        let old = old.collect::<Result<Vec<_>>>()?.into_iter().find(|(old, _)| old.url == hook.url);
        let stored = |id: HookId| Value::encode(&Hook { id, ..hook.clone() });
        let id = if let Some((Hook { id, secret, .. }, mut rivals)) = old {
            rivals.insert(0, secret);
            rivals.retain(|it| revision.is_none() && *it != hook.secret);
            rivals.truncate(MOST_RIVAL_SECRETS);
            let sql = "UPDATE hooks SET hook = $2, due = free WHERE id = $1";
            transaction.run(sql, row![&id[..], stored(id)]).await?;
            let sql = "UPDATE queues SET rival_secrets = $2 WHERE id = $1";
            transaction.run(sql, row![&id[..], Value::encode(&rivals)]).await?;
            let sql = "UPDATE deliveries SET due = 0 WHERE hook = $1 AND attempts > 0";
            transaction.run(sql, row![&id[..]]).await?;
            Some(id)
        } else if rows.len() < most {
            let sql = "SELECT unordered_removals FROM revisions WHERE owner = $1";
            let removals = transaction.run(sql, row![owner]).await?[0][0].number();
            let id = (u128::from_be_bytes(hook.id) ^ u128::from(removals)).to_be_bytes();
            let since = settled(&mut transaction, partition).await?;
            let sql = "INSERT INTO hooks (id, owner, hook, since, due, free, failing) VALUES ($1, $2, $3, $4, 0, 0, 0)";
            transaction.run(sql, row![&id[..], owner, stored(id), since]).await?;
            let sql = "INSERT INTO queues VALUES ($1, $2, 0, 0, NULL) ON CONFLICT DO NOTHING";
            transaction.run(sql, row![&id[..], owner]).await?;
            Some(id)
        } else {
            None
        };
        if let Some(id) = id {
            note_change(&mut transaction, hook.owner, id).await?;
        }
        transaction.commit().await.map(|()| id)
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
        let was_there = remove(&mut transaction, owner, id).await?;
        if was_there {
            note_change(&mut transaction, owner, id).await?;
        }
        if revision.is_none() && was_there {
            let sql = "UPDATE revisions SET unordered_removals = unordered_removals + 1 WHERE owner = $1";
            transaction.run(sql, row![&owner.0[..]]).await?;
        }
        transaction.commit().await.map(|()| was_there)
    }

    /// Every request that is served raises the revision, even if it changes nothing. So a late copy of it, which names the
    /// same revision, can undo nothing. Also returns the owner's partition.
    async fn begin_change(&self, owner: PublicKey, revision: Option<u64>) -> Result<(Transaction<'_>, u32)> {
        let partition = partition_key(&owner) % self.partitions();
        let (mut transaction, _) = self.begin(Access::Durable(partition)).await?;
        let sql = "INSERT INTO revisions VALUES ($1, 1, 0)
            ON CONFLICT (owner) DO UPDATE SET revision = revisions.revision + 1 RETURNING revision - 1";
        let before = transaction.run(sql, row![&owner.0[..]]).await?[0][0].number();
        ensure!(revision.is_none_or(|it| it == before), Overtaken);
        Ok((transaction, partition))
    }
}

/// Returns whether there was one.
pub(crate) async fn remove(transaction: &mut Transaction<'_>, owner: PublicKey, id: HookId) -> Result<bool> {
    let sql = "DELETE FROM hooks WHERE id = $1 AND owner = $2 RETURNING id";
    let removed = transaction.run(sql, row![&id[..], &owner.0[..]]).await?;
    transaction.run_each("DELETE FROM deliveries WHERE hook = $1", &removed).await?;
    transaction.run_each("DELETE FROM queues WHERE id = $1", &removed).await?;
    Ok(!removed.is_empty())
}

pub(crate) fn secrets_in(column: &Value) -> Result<Vec<Vec<u8>>> {
    if *column == Value::Null { Ok(Vec::new()) } else { column.decode() }
}

pub(crate) fn trouble_in(column: &Value) -> Option<String> {
    (*column != Value::Null).then(|| String::from_utf8_lossy(column.bytes()).into())
}
