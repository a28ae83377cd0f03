//! The history of accepted payments: recent rows in each lane's memory, and the rest in one `fjall` tree.

mod recent;
mod row;

use std::{path::Path, sync::Arc};

use fjall::{
    AbstractTree, Database, Keyspace, KeyspaceCreateOptions,
    compaction::Leveled,
    config::{BloomConstructionPolicy, FilterPolicy, FilterPolicyEntry, PartitioningPolicy, PinningPolicy},
};
pub use recent::{Frozen, Recent};
pub use row::{Row, lowest_id};
use tollgate_payment::PaymentId;
use tollgate_topology::IdRange;

use crate::{
    Shared,
    failure::{At, Failure, FailureKind, Result},
};

/// Runs that gather before they are merged. More of them means less rewriting, and dearer look-ups.
const FRESH_RUNS: u8 = 32;
const CACHE_BYTES: u64 = 256 << 20;

pub struct HistoryStore {
    rows: Keyspace,
    _database: Database,
}

impl HistoryStore {
    pub fn create(dir: &Path) -> Result<()> {
        Self::open(dir).map(drop)
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let database = Database::builder(dir).worker_threads(1).cache_size(CACHE_BYTES).open().at(dir)?;
        let options = KeyspaceCreateOptions::default()
            .filter_policy(FilterPolicy::all(FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(
                16.0,
            ))))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PartitioningPolicy::all(false))
            .index_block_partitioning_policy(PartitioningPolicy::all(false))
            .compaction_strategy(Arc::new(Leveled::default().with_l0_threshold(FRESH_RUNS)));
        Ok(Self { rows: database.keyspace("history", || options).at(dir)?, _database: database })
    }

    pub fn get(&self, id: &PaymentId) -> Result<Option<Row>> {
        self.rows.get(id.0)?.map(|record| parse(&id.0, &record)).transpose()
    }

    /// Up to `limit` rows, ascending, from the ID `from` to the prefix `last`.
    pub fn scan(&self, from: PaymentId, last: u32, limit: usize) -> Result<Vec<Row>> {
        let mut end = [u8::MAX; 32];
        end[..4].copy_from_slice(&last.to_be_bytes());
        let pairs = self.rows.range(from.0..=end).take(limit).map(|pair| pair.into_inner());
        pairs.map(|pair| pair.map_err(Failure::from).and_then(|(id, record)| parse(&id, &record))).collect()
    }

    pub fn memory_bytes(&self) -> u64 {
        self.rows.tree.filter_size() + self.rows.tree.pinned_block_index_size() as u64
    }
}

fn parse(id: &[u8], record: &[u8]) -> Result<Row> {
    let bytes = [id, record].concat().try_into().map_err(|_| Failure::corrupt("a row has the wrong size"))?;
    Ok(Row::from_bytes(&bytes))
}

pub struct HistoryWriter(Arc<Shared>);

impl HistoryWriter {
    pub fn start(shared: &Arc<Shared>) -> Self {
        Self(shared.clone())
    }

    /// Stores ascending rows, durably.
    pub fn add(&mut self, rows: &[Row]) -> Result<()> {
        let mut ingestion = self.0.history.rows.start_ingestion()?;
        for row in rows.iter().map(|row| row.to_bytes()) {
            ingestion.write(&row[..32], &row[32..])?;
        }
        self.0.stats.lock().history_written_bytes += (rows.len() * Row::BYTES) as u64;
        Ok(ingestion.finish()?)
    }

    pub fn forget(&mut self, range: IdRange) -> Result<()> {
        loop {
            let rows = self.0.history.scan(lowest_id(range.first), range.last, 1 << 20)?;
            if rows.is_empty() {
                return Ok(());
            }
            let mut ingestion = self.0.history.rows.start_ingestion()?;
            rows.iter().try_for_each(|row| ingestion.write_tombstone(row.id.0))?;
            ingestion.finish()?;
        }
    }
}

impl From<fjall::Error> for Failure {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => error.into(),
            fjall::Error::Poisoned | fjall::Error::Locked => Self::new(FailureKind::Io, error),
            _ => Self::corrupt(error),
        }
    }
}
