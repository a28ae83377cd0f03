//! Owners' requests about their webhooks.
//!
//! A change is first proposed, which gives it its place among the owner's others. Then the log takes its
//! [record](crate::records), and only then does the database. So a change that no store takes has no effect.

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::PublicKey;

use crate::database::partition_key;
use crate::settle::settled;
use crate::sql::{Access, Transaction, Value, row};
use crate::{Database, Reach, Record, Start};

pub type HookId = [u8; 16];

/// A proposal whose record has not come keeps its room among the owner's hooks for this long.
const PROPOSAL_LASTS_US: u64 = 60_000_000;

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

/// A request that names no revision would set a removed hook again. It may be a late copy of the one that first set it.
#[derive(Debug, thiserror::Error)]
#[error(
    "a webhook with this URL was removed; to set it again, add `?revision=` with the `revision` of the list"
)]
pub struct WasRemoved;

/// An owner's next change, in the transaction that has given it its place.
struct Turn<'a> {
    transaction: Transaction<'a>,
    version: u64,
    counts: (u64, u64),
    start: Start,
    hooks: Vec<Record>,
}

impl Database {
    /// To add the hook, or to replace the one with its URL and keep that one's ID and queue. Gives `None` if the owner
    /// would have too many.
    pub async fn propose_hook(
        &self,
        mut hook: Hook,
        most: usize,
        revision: Option<u64>,
        now_us: u64,
    ) -> Result<Option<Record>> {
        let mut turn = self.turn(hook.owner, revision, now_us).await?;
        if let Some(old) = turn.hooks.iter().find(|it| it.hook.url == hook.url) {
            (hook.id, turn.start) = (old.hook.id, old.start);
        } else {
            let first_id = u128::from_be_bytes(hook.id);
            if revision.is_none() {
                // A removal has no URL, but the IDs that one URL has had differ only by a count.
                let known = turn
                    .transaction
                    .run("SELECT id FROM records WHERE owner = $1", row![&hook.owner.0[..]])
                    .await?;
                for row in known {
                    ensure!(
                        u128::from_be_bytes(row[0].decode()?) ^ first_id > u128::from(turn.counts.1),
                        WasRemoved
                    );
                }
            }
            hook.id = (first_id ^ u128::from(turn.counts.1)).to_be_bytes();
            let sql = "SELECT id FROM subscriptions WHERE owner = $1 UNION SELECT id FROM proposals WHERE owner = $1 AND id <> $2";
            if turn.transaction.run(sql, row![&hook.owner.0[..], &hook.id[..]]).await?.len() >= most {
                return turn.transaction.commit().await.map(|()| None);
            }
        }
        let record =
            Record { is_unordered: revision.is_none(), ..Record::setting(hook, turn.version, turn.start) };
        turn.propose(record).await.map(Some)
    }

    /// Gives `None` if there is no such hook. A request that names no revision may come again late, so the ID that it
    /// removes is never used again.
    pub async fn propose_removal(
        &self,
        owner: PublicKey,
        id: HookId,
        revision: Option<u64>,
        now_us: u64,
    ) -> Result<Option<Record>> {
        let mut turn = self.turn(owner, revision, now_us).await?;
        if !turn.hooks.iter().any(|it| it.hook.id == id) {
            return turn.transaction.commit().await.map(|()| None);
        }
        turn.counts.1 += u64::from(revision.is_none());
        let removal = Record::removal(owner, id, turn.version);
        turn.propose(removal).await.map(Some)
    }

    /// Takes a proposed record before its request is answered. Only a later read of the log counts it as being in all stores.
    pub async fn take_proposed(&self, record: &Record, reach: Reach) -> Result<()> {
        let partition = partition_key(&record.hook.owner) % self.partitions();
        let mut records = self.records(Access::Durable(partition)).await?;
        // A database that was put back meanwhile lacks the proposal, and may lack the hook that this one replaces.
        let sql = "SELECT id FROM proposals WHERE owner = $1 AND version = $2";
        let proposal = records.transaction.run(sql, row![&record.hook.owner.0[..], record.version]).await?;
        records.add(record, reach.min(Reach::Some)).await?;
        records.refresh(record.hook.id, !proposal.is_empty()).await?;
        records.transaction.commit().await
    }

    /// The owner's revision, and each hook with the reason why it is failing, if it is.
    pub async fn hooks(&self, owner: PublicKey) -> Result<(u64, Vec<(Hook, Option<String>)>)> {
        let ((mut transaction, _), owner) = (self.begin(Access::Read).await?, &owner.0[..]);
        let sql = "SELECT record, (SELECT trouble FROM hooks WHERE hooks.id = subscriptions.id) FROM subscriptions WHERE owner = $1";
        let rows = transaction.run(sql, row![owner]).await?;
        let revision =
            transaction.run("SELECT revision FROM revisions WHERE owner = $1", row![owner]).await?;
        transaction.commit().await?;
        let hooks = rows.iter().map(|row| Ok((row[0].decode::<Record>()?.hook, trouble_in(&row[1]))));
        Ok((revision.first().map_or(0, |it| it[0].number()), hooks.collect::<Result<_>>()?))
    }

    /// Every request that is served raises the revision, even if it changes nothing. So a late copy of it, which names the
    /// same revision, can undo nothing.
    async fn turn(&self, owner: PublicKey, revision: Option<u64>, now_us: u64) -> Result<Turn<'_>> {
        let records = self.records(Access::Write).await?;
        let (mut transaction, state, key) = (records.transaction, records.state, || row![&owner.0[..]]);
        let sql = "INSERT INTO revisions VALUES ($1, 1, 0)
            ON CONFLICT (owner) DO UPDATE SET revision = revisions.revision + 1 RETURNING revision, unordered_removals";
        let counts = transaction.run(sql, key()).await?.remove(0);
        ensure!(revision.is_none_or(|it| it == counts[0].number() - 1), Overtaken);
        let sql = "SELECT (SELECT max(version) FROM records WHERE owner = $1), (SELECT max(version) FROM proposals WHERE owner = $1)";
        let version =
            transaction.run(sql, key()).await?[0].iter().map(|it| it.number() + 1).fold(now_us, u64::max);
        let sql = "DELETE FROM proposals WHERE owner = $1 AND version < $2";
        transaction.run(sql, row![&owner.0[..], version.saturating_sub(PROPOSAL_LASTS_US)]).await?;
        let hooks = transaction.run("SELECT record FROM subscriptions WHERE owner = $1", key()).await?;
        Ok(Turn {
            version,
            counts: (counts[0].number(), counts[1].number()),
            start: Start {
                epoch: state.epoch,
                since_us: settled(&mut transaction, state.partition_of(&owner)).await?,
            },
            hooks: hooks.iter().map(|it| it[0].decode()).collect::<Result<_>>()?,
            transaction,
        })
    }
}

impl Turn<'_> {
    async fn propose(mut self, record: Record) -> Result<Record> {
        let proposal = row![&record.hook.owner.0[..], self.version, &record.hook.id[..]];
        self.transaction.insert("proposals", &[proposal]).await?;
        self.transaction.commit().await.map(|()| Record { counts: self.counts, ..record })
    }
}

pub(crate) fn trouble_in(column: &Value) -> Option<String> {
    (*column != Value::Null).then(|| String::from_utf8_lossy(column.bytes()).into())
}
