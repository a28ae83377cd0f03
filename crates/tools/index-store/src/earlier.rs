//! The keys and refunds from before the export from which a database began, since an export has only coins.
//!
//! They come from the feed, by a cursor of their own. No rewind can undo them: one that goes below the export empties the database.

use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use tollgate_feed::FeedCursor;

use crate::sql::{Access, Transaction, Value, row};
use crate::{Account, Database, Position, Posting, Snapshot, State, complete_time, keys};

/// What a database lacks: the keys and refunds up to `start_us` that the cursor has not passed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Lack {
    pub epoch: u32,
    pub start_us: u64,
    /// `None` if it has none of them.
    pub cursor: Option<FeedCursor>,
}

impl Database {
    pub async fn lack(&self) -> Result<Option<Lack>> {
        let (mut transaction, state) = self.begin(Access::Read).await?;
        let lack = lack_of(&mut transaction, &state).await?;
        transaction.commit().await.map(|()| lack)
    }

    /// Moves the cursor. `postings` must have every key and refund that it passes, and may repeat others.
    /// Returns false, and writes nothing, if the database is no longer as `lack` says.
    pub async fn add_earlier(
        &self,
        lack: &Lack,
        cursor: &FeedCursor,
        mut postings: Vec<Posting>,
    ) -> Result<bool> {
        let (mut transaction, state) = self.begin(Access::Write).await?;
        transaction.run("SELECT complete FROM earlier {for update}", row![]).await?;
        if lack_of(&mut transaction, &state).await?.as_ref() != Some(lack) {
            return transaction.commit().await.map(|()| false);
        }
        postings.retain(|it| it.timestamp_us <= state.start_us);
        keys::add_again(&mut transaction, &postings).await?;
        let refunds = postings
            .iter()
            .filter(|it| it.bears_on_refunds())
            .map(|it| row![it.position().key(&it.account().label_head(&it.reference)), Value::encode(it)]);
        transaction.insert_missing("earlier_refunds", &Vec::from_iter(refunds)).await?;
        let sql = "UPDATE earlier SET place = $1, complete = $2";
        transaction.run(sql, row![cursor.to_bytes(), complete_time(cursor)]).await?;
        transaction.commit().await.map(|()| true)
    }
}

impl Snapshot<'_> {
    /// Every payment up to `start_us` was made before this time of the wall clock, however far ledger time lagged.
    pub async fn start_clock_us(&mut self) -> Result<u64> {
        if self.state.start_us == 0 {
            return Ok(0);
        }
        let row = self.transaction.run("SELECT clock FROM earlier", row![]).await?.pop();
        Ok(row.context("it has no time of its start")?[0].number().max(self.state.start_us))
    }

    /// Whether a key that it lacks has not paid, and a sale has no refunds but those that it counts.
    pub async fn has_every_key(&mut self) -> Result<bool> {
        Ok(lack_of(&mut self.transaction, &self.state).await?.is_none())
    }

    /// The account's postings with this reference, of which all that [bear on refunds](Posting::bears_on_refunds) are there.
    pub(crate) async fn labelled(&mut self, account: Account, reference: &[u8]) -> Result<Vec<Posting>> {
        let [from, to] = [0, u64::MAX].map(|it| Position::end_of(it).key(&account.label_head(reference)));
        let sql = "SELECT posting FROM keyed_entries WHERE label > $1 AND label <= $2";
        let mut rows = self.transaction.run(sql, row![&from[..], &to[..]]).await?;
        if self.state.start_us > 0 {
            let sql = "SELECT posting FROM earlier_refunds WHERE key > $1 AND key <= $2";
            rows.extend(self.transaction.run(sql, row![from, to]).await?);
        }
        rows.iter().map(|row| row[0].decode()).collect()
    }
}

/// If the database begins from an export, the time of that must already be chosen.
pub(crate) async fn create(transaction: &mut Transaction<'_>) -> Result<()> {
    transaction.script(include_str!("earlier.sql")).await?;
    let clock_us = UNIX_EPOCH.elapsed()?.as_micros() as u64;
    transaction.run("INSERT INTO earlier VALUES (NULL, 0, $1)", row![clock_us]).await.map(drop)
}

async fn lack_of(transaction: &mut Transaction<'_>, state: &State) -> Result<Option<Lack>> {
    let State { epoch, start_us, .. } = *state;
    if start_us == 0 {
        return Ok(None);
    }
    let sql = "SELECT place FROM earlier WHERE complete < $1";
    let Some(row) = transaction.run(sql, row![start_us]).await?.pop() else { return Ok(None) };
    let cursor = (row[0] != Value::Null).then(|| FeedCursor::from_bytes(row[0].bytes())).transpose()?;
    Ok(Some(Lack { epoch, start_us, cursor }))
}
