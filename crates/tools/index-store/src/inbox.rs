//! What a reader of the feed writes: postings, the webhooks that they cause, and its cursor.

use anyhow::{Result, ensure};
use tollgate_feed::{FeedCursor, IdRange};

use crate::sql::{Access, Transaction, Value, row};
use crate::{Database, Posting, queues};

/// A row of the inbox spans no more than this, so that settling reads few rows twice.
const ROW_SPAN_US: u64 = 250_000;
const ROW_POSTINGS: usize = 2_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Appended {
    /// `backlog` postings could be settled now.
    Done { backlog: u64 },
    /// The database has another cursor than the reader thought, so nothing was written. It has been rewound, or has gone
    /// back to an old disk, or another process reads the same range.
    Moved,
}

/// The payment IDs of one of `readers`.
pub fn reader_range(reader: u32, readers: u32) -> IdRange {
    let first = |reader: u32| (u64::from(reader) << 32) / u64::from(readers);
    IdRange { first: first(reader) as u32, last: (first(reader + 1) - 1) as u32 }
}

/// The cursor will give no payment at or below this time.
pub fn complete_time(cursor: &FeedCursor) -> u64 {
    cursor.complete_until().max(cursor.since())
}

impl Database {
    pub async fn cursor(&self, reader: u32) -> Result<FeedCursor> {
        let mut transaction = self.pool.begin(Access::Read).await?;
        let rows = transaction.run("SELECT place FROM readers WHERE number = $1", row![reader]).await?;
        transaction.commit().await?;
        ensure!(!rows.is_empty(), "it has no reader {reader}");
        Ok(FeedCursor::from_bytes(rows[0][0].bytes())?)
    }

    /// Moves a reader's cursor. `postings` must have all that this database's owners have between the two cursors, and
    /// may have any others of theirs.
    pub async fn append(
        &self,
        reader: u32,
        (from, to): (&FeedCursor, &FeedCursor),
        mut postings: Vec<Posting>,
        now_us: u64,
    ) -> Result<Appended> {
        let (mut transaction, state) = self.begin(Access::Write).await?;
        let epoch = to.epoch().unwrap_or(state.epoch);
        ensure!(
            epoch >= state.epoch || to.places().all(|place| place.watermark <= state.cut_us),
            "the endpoints are those of a cluster that has since been restored"
        );
        let sql =
            "UPDATE readers SET place = $3, complete = $4 WHERE number = $1 AND place = $2 RETURNING number";
        let moved =
            transaction.run(sql, row![reader, from.to_bytes(), to.to_bytes(), complete_time(to)]).await?;
        if moved.is_empty() || epoch > state.epoch {
            return Ok(Appended::Moved);
        }
        let group = |it: &Posting| (state.partition_of(&it.owner), it.timestamp_us / ROW_SPAN_US);
        postings.sort_by_cached_key(|it| (state.partition_of(&it.owner), it.timestamp_us));
        let rows = postings.chunk_by(|a, b| group(a) == group(b)).flat_map(|it| it.chunks(ROW_POSTINGS));
        let rows = Vec::from_iter(rows.map(|it| {
            let (first, last) = (&it[0], &it[it.len() - 1]);
            row![group(first).0, first.timestamp_us, last.timestamp_us, it.len() as u64, Value::encode(&it)]
        }));
        transaction.insert("inbox", &rows).await?;
        let complete = complete_until(&mut transaction).await?;
        let sql = "SELECT CAST(sum(size) AS bigint) FROM inbox, partitions
            WHERE part = number AND earliest > settled AND earliest <= $1";
        let backlog = transaction.run(sql, row![complete]).await?[0][0].number();
        queues::enqueue(&mut transaction, &postings, now_us).await?;
        transaction.commit().await.map(|()| Appended::Done { backlog })
    }
}

/// Every reader has passed this time.
pub(crate) async fn complete_until(transaction: &mut Transaction<'_>) -> Result<u64> {
    Ok(transaction.run("SELECT min(complete) FROM readers", row![]).await?[0][0].number())
}
