//! Merging an owner's hooks with a copy of them, either of which may be the older.
//!
//! Of two versions of a hook, the one that was changed later wins. Only a recorded removal removes a hook, so a database or a
//! copy that merely lacks one takes nothing away.
//!
//! An operator who loads a dump, or a process of 1.0.0, *edits* the table without recording a time. An edit counts as the
//! next change after the recorded one. But a dump may be of any age, so an edit yields to a first-hand copy of that change.
//! A row says when its hook was set. So an old dump can be told from a new one after a removal, whoever has copied that.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::PublicKey;

use crate::database::partition_key;
use crate::sql::{Access, Transaction, Value, row};
use crate::{Database, Hook, HookId, hooks};

/// Of each owner, so many of the latest changes are remembered, and those of the hooks that it still has.
const KEPT_CHANGES: u32 = 256;

pub type HookVersions = BTreeMap<HookId, HookVersion>;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HookVersion {
    /// Just above zero for a hook of version 1.0.0, or from a backup.
    changed_us: u64,
    /// The request that made the change has copied it too, or it is a removal that a request made. Otherwise it was found in a
    /// database, which may have been old.
    pub is_first_hand: bool,
    /// With the time after which it is sent payments. `None` if it was removed.
    hook: Option<(Hook, u64)>,
}

/// A hook as the database has it, with the time of its last recorded change.
struct OwnVersion {
    version: HookVersion,
    is_edited: bool,
}

impl OwnVersion {
    fn yields_to(&self, copy: &HookVersion) -> bool {
        let was_set_again =
            copy.hook.is_none() && self.version.hook.as_ref().is_some_and(|it| it.1 > copy.changed_us);
        (copy.changed_us, copy.is_first_hand && self.is_edited && !was_set_again)
            > (self.version.changed_us, false)
    }
}

/// The latest version of each hook. Of equals, the last one wins.
pub fn newest_versions<'a>(copies: impl IntoIterator<Item = &'a HookVersions>) -> HookVersions {
    let mut all = Vec::from_iter(copies.into_iter().flat_map(HookVersions::clone));
    all.sort_by_key(|(_, it)| (it.changed_us, it.is_first_hand));
    all.into_iter().collect()
}

impl Database {
    /// Those that have or had a hook.
    pub async fn owners_with_hooks(&self) -> Result<Vec<PublicKey>> {
        let mut look = self.pool.begin(Access::Glance).await?;
        let rows = look.run("SELECT owner FROM hooks UNION SELECT owner FROM changes", row![]).await?;
        look.commit().await?;
        rows.iter().map(|row| row[0].decode()).collect()
    }

    /// Takes over what is newer in the copy, and returns what the copy should be.
    pub async fn merge_hooks(&self, owner: PublicKey, copy: &HookVersions) -> Result<HookVersions> {
        let newer = |own: &BTreeMap<HookId, OwnVersion>| {
            Vec::from_iter(copy.iter().filter(|(id, it)| own.get(*id).is_none_or(|own| own.yields_to(it))))
        };
        let (mut look, _) = self.begin(Access::Read).await?;
        let mut own = versions(&mut look, owner).await?;
        look.commit().await?;
        if !newer(&own).is_empty() || own.values().any(|it| it.is_edited) {
            let (mut transaction, _) =
                self.begin(Access::Durable(partition_key(&owner) % self.partitions())).await?;
            for (id, version) in newer(&versions(&mut transaction, owner).await?) {
                adopt(&mut transaction, owner, *id, version).await?;
            }
            for (id, own) in versions(&mut transaction, owner).await? {
                if own.is_edited {
                    record(&mut transaction, owner, id, own.version.changed_us + 1, false).await?;
                }
            }
            own = versions(&mut transaction, owner).await?;
            transaction.commit().await?;
        }
        let own = own.into_iter().map(|(id, it)| (id, it.version)).collect();
        let mut merged = Vec::from_iter(newest_versions([copy, &own]));
        merged.sort_by_key(|(_, it)| Reverse((it.hook.is_some(), it.changed_us)));
        Ok(merged.into_iter().take(KEPT_CHANGES as usize).collect())
    }
}

/// Notes that a request has just set or removed the hook.
pub(crate) async fn note_change(
    transaction: &mut Transaction<'_>,
    owner: PublicKey,
    id: HookId,
) -> Result<()> {
    let sql = "SELECT max(time) FROM changes WHERE owner = $1";
    let last_us = transaction.run(sql, row![&owner.0[..]]).await?[0][0].number();
    let now_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    record(transaction, owner, id, now_us.max(last_us + 1), true).await?;
    let sql = "DELETE FROM changes WHERE owner = $1 AND hook IS NULL
        AND id NOT IN (SELECT id FROM changes WHERE owner = $1 ORDER BY time DESC LIMIT $2)";
    transaction.run(sql, row![&owner.0[..], KEPT_CHANGES]).await.map(drop)
}

/// Gives this time to the hook as it is now, or to its absence.
async fn record(
    transaction: &mut Transaction<'_>,
    owner: PublicKey,
    id: HookId,
    time_us: u64,
    is_requested: bool,
) -> Result<()> {
    let sql = "INSERT INTO changes VALUES ($1, $2, $3, (SELECT hook FROM hooks WHERE id = $1), $4)
        ON CONFLICT (id) DO UPDATE SET time = excluded.time, hook = excluded.hook, requested = excluded.requested";
    transaction.run(sql, row![&id[..], &owner.0[..], time_us, u32::from(is_requested)]).await.map(drop)
}

async fn versions(
    transaction: &mut Transaction<'_>,
    owner: PublicKey,
) -> Result<BTreeMap<HookId, OwnVersion>> {
    let sql = "SELECT hooks.id, time, hooks.hook, since, changes.hook, requested
        FROM hooks LEFT JOIN changes ON changes.id = hooks.id WHERE hooks.owner = $1
        UNION ALL SELECT id, time, NULL, 0, hook, requested FROM changes
        WHERE owner = $1 AND NOT EXISTS (SELECT 1 FROM hooks WHERE hooks.id = changes.id)";
    let mut versions = BTreeMap::new();
    for row in transaction.run(sql, row![&owner.0[..]]).await? {
        let hook = if row[2] == Value::Null { None } else { Some((row[2].decode()?, row[3].number())) };
        let is_edited = row[2] != row[4];
        let is_first_hand = hook.is_none() && !is_edited && row[5].number() == 1;
        let version = HookVersion { changed_us: row[1].number(), is_first_hand, hook };
        versions.insert(row[0].decode()?, OwnVersion { version, is_edited });
    }
    Ok(versions)
}

/// A hook that is new here has no queue, and so is [refilled](crate::refill) like one from a backup.
async fn adopt(
    transaction: &mut Transaction<'_>,
    owner: PublicKey,
    id: HookId,
    version: &HookVersion,
) -> Result<()> {
    if let Some((hook, since_us)) = &version.hook {
        let sql = "DELETE FROM queues WHERE id = $1 AND NOT EXISTS (SELECT 1 FROM hooks WHERE id = $1)";
        transaction.run(sql, row![&id[..]]).await?;
        let sql =
            "INSERT INTO hooks (id, owner, hook, since, due, free, failing) VALUES ($1, $2, $3, $4, 0, 0, 0)";
        transaction.run(sql, row![&id[..], &owner.0[..], Value::encode(hook), *since_us]).await?;
        // The table's trigger keeps a row that was there. Its secret may be the newer, if a process of 1.0.0 set it.
        let old: Hook =
            transaction.run("SELECT hook FROM hooks WHERE id = $1", row![&id[..]]).await?[0][0].decode()?;
        if old.secret != hook.secret {
            let sql = "UPDATE queues SET rival_secrets = $2 WHERE id = $1";
            transaction.run(sql, row![&id[..], Value::encode(&vec![old.secret])]).await?;
        }
        let sql = "UPDATE hooks SET hook = $2, due = free WHERE id = $1";
        transaction.run(sql, row![&id[..], Value::encode(hook)]).await?;
    } else {
        hooks::remove(transaction, owner, id).await?;
    }
    record(transaction, owner, id, version.changed_us, version.is_first_hand).await
}
