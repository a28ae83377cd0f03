//! Taking a database back to a time, from which every reader then starts again.

use anyhow::Result;
use tollgate_feed::FeedCursor;

use crate::coins::CoinChanges;
use crate::sql::{Access, Transaction, row};
use crate::{Database, Posting, State, keys, queues, reader_range};

const ENTRIES_AT_ONCE: u32 = 20_000;

/// Why to go back. Every reader may find the same cause, and only the first changes anything.
#[derive(Debug, Clone, Copy)]
pub enum Rewind<'a> {
    /// The feed has begun this epoch, which keeps the earlier ones up to the cut.
    Epoch { epoch: u32, cut_us: u64 },
    /// The ledger has lost something beyond the cut, and the feed has refused the cursor of this reader.
    Loss { reader: u32, cursor: &'a FeedCursor, cut_us: u64 },
    /// The IDs are to be divided among this many readers.
    Readers(u32),
}

impl Database {
    /// Goes back to the cut, or to the settled time if that is earlier. It is one transaction.
    pub async fn rewind(&self, cause: Rewind<'_>) -> Result<()> {
        let (mut transaction, mut state) = self.begin(Access::Exclusive).await?;
        let (is_needed, cut_us) = match cause {
            Rewind::Epoch { epoch, cut_us } => {
                let is_new = epoch > state.epoch;
                (state.epoch, state.cut_us) = (epoch, cut_us);
                (is_new, Some(cut_us))
            }
            Rewind::Loss { reader, cursor, cut_us } => {
                let sql = "SELECT number FROM readers WHERE number = $1 AND place = $2";
                (!transaction.run(sql, row![reader, cursor.to_bytes()]).await?.is_empty(), Some(cut_us))
            }
            Rewind::Readers(readers) => (std::mem::replace(&mut state.readers, readers) != readers, None),
        };
        if !is_needed {
            return transaction.commit().await;
        }
        let settled = transaction.run("SELECT min(settled) FROM partitions", row![]).await?[0][0].number();
        if let Rewind::Epoch { epoch, cut_us } = cause {
            let sql = "UPDATE subscriptions SET since = $2 WHERE epoch < $1 AND since > $2";
            transaction.run(sql, row![epoch, cut_us]).await?;
        }
        go_back(&mut transaction, state, settled.min(cut_us.unwrap_or(u64::MAX)), cut_us).await?;
        transaction.commit().await
    }
}

/// The transaction must be exclusive.
pub(crate) async fn go_back(
    transaction: &mut Transaction<'_>,
    mut state: State,
    mut time_us: u64,
    cut_us: Option<u64>,
) -> Result<()> {
    // An export's balances cannot be undone.
    if time_us < state.start_us || time_us == 0 {
        for table in ["entries", "coins", "unbacked", "paid_keys", "earlier_refunds"] {
            transaction.script(&format!("DELETE FROM {table}")).await?;
        }
        (time_us, state.start_us) = (0, 0);
    }
    tracing::info!("the index goes back to timestamp {time_us}, in epoch {}", state.epoch);
    undo_after(transaction, time_us).await?;
    restart_at(transaction, state.readers, time_us).await?;
    queues::rewind(transaction, time_us, cut_us).await?;
    let sql = "UPDATE state SET readers = $1, epoch = $2, cut = $3, start = $4";
    transaction.run(sql, row![state.readers, state.epoch, state.cut_us, state.start_us]).await.map(drop)
}

async fn undo_after(transaction: &mut Transaction<'_>, time_us: u64) -> Result<()> {
    loop {
        let sql = "SELECT key, posting FROM entries WHERE time > $1 LIMIT $2";
        let mut entries = transaction.run(sql, row![time_us, ENTRIES_AT_ONCE]).await?;
        if entries.is_empty() {
            return Ok(());
        }
        let mut changes = CoinChanges::default();
        let postings =
            entries.iter_mut().map(|it| it.remove(1).decode()).collect::<Result<Vec<Posting>>>()?;
        postings.iter().for_each(|it| changes.note(it.made(), it.spent()));
        keys::remove(transaction, &postings).await?;
        changes.write(transaction).await?;
        transaction
            .run_on("DELETE FROM keyed_entries WHERE key IN (SELECT c1 FROM {given})", &entries)
            .await?;
    }
}

pub(crate) async fn restart_at(transaction: &mut Transaction<'_>, readers: u32, time_us: u64) -> Result<()> {
    transaction.script("DELETE FROM inbox; DELETE FROM readers").await?;
    transaction.run("UPDATE partitions SET settled = $1", row![time_us]).await?;
    let reader = |n| row![n, FeedCursor::new(reader_range(n, readers), time_us).to_bytes(), time_us];
    transaction.insert("readers", &Vec::from_iter((0..readers).map(reader))).await
}
