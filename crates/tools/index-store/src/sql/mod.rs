//! Transactions on either kind of database, so that every statement is written once.
//!
//! A statement names its parameters `$1`, `$2` and so on. Words in braces stand for what the dialects spell differently.

mod checkpoints;
mod postgres;
mod servers;
mod sqlite;
mod stale_log;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value {
    Null,
    Number(i64),
    Bytes(Vec<u8>),
}

impl Value {
    pub fn encode(value: &impl BorshSerialize) -> Self {
        Self::Bytes(borsh::to_vec(value).expect("a vector takes any write"))
    }

    pub fn decode<T: BorshDeserialize>(&self) -> Result<T> {
        Ok(borsh::from_slice(self.bytes())?)
    }

    /// Null counts as zero.
    pub fn number(&self) -> u64 {
        if let Self::Number(number) = self { *number as u64 } else { 0 }
    }

    /// Null counts as empty.
    pub fn bytes(&self) -> &[u8] {
        if let Self::Bytes(bytes) = self { bytes } else { &[] }
    }
}

impl From<u64> for Value {
    fn from(number: u64) -> Self {
        Self::Number(number.try_into().unwrap_or(i64::MAX))
    }
}

impl From<u32> for Value {
    fn from(number: u32) -> Self {
        Self::Number(number.into())
    }
}

impl From<&[u8]> for Value {
    fn from(bytes: &[u8]) -> Self {
        Self::Bytes(bytes.into())
    }
}

impl From<Vec<u8>> for Value {
    fn from(bytes: Vec<u8>) -> Self {
        Self::Bytes(bytes)
    }
}

pub type Row = Vec<Value>;

macro_rules! row {
    ($($value:expr),* $(,)?) => { vec![$($crate::sql::Value::from($value)),*] };
}
pub(crate) use row;

/// What a transaction may do, and so which others it waits for. SQLite has only one writer at a time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// It reads with one statement, and so saves the round trips of a transaction.
    Glance,
    /// It sees the database as of one moment.
    Read,
    Write,
    /// It also waits for whoever else writes to this partition.
    Partition(u32),
    /// The same, for what cannot be read again from the feed. Only such a commit is sure to outlast a loss of power.
    Durable(u32),
    /// Nobody else writes meanwhile.
    Exclusive,
    /// It makes the tables, so it waits only for others that make the same ones.
    Create,
}

impl Access {
    fn writes(self) -> bool {
        !matches!(self, Self::Glance | Self::Read)
    }
}

/// A transaction takes a turn, and then an idle connection or a new one.
struct Connections<C> {
    turns: Semaphore,
    idle: Mutex<Vec<C>>,
}

impl<C> Connections<C> {
    fn new(most: usize) -> Self {
        Self { turns: Semaphore::new(most), idle: Mutex::default() }
    }
}

pub enum Pool {
    Sqlite(sqlite::Pool),
    Postgres(Box<postgres::Pool>),
}

/// Dropping it undoes it.
pub enum Transaction<'a> {
    Sqlite(sqlite::Transaction<'a>),
    Postgres(postgres::Transaction<'a>),
}

macro_rules! either {
    ($transaction:expr, $it:ident => $call:expr) => {
        match $transaction {
            Transaction::Sqlite($it) => tokio::task::block_in_place(|| $call),
            Transaction::Postgres($it) => $call.await,
        }
    };
}

impl Pool {
    /// Takes a `postgres://` URL or the path of a file. It connects only when it is used.
    pub fn new(location: &str) -> Result<Self> {
        Ok(match location.contains("://") {
            true => Self::Postgres(postgres::Pool::new(location)?.into()),
            false => Self::Sqlite(sqlite::Pool::new(location.into())),
        })
    }

    /// How many transactions can usefully write at once.
    pub fn writers(&self) -> u32 {
        if let Self::Sqlite(_) = self { 1 } else { 8 }
    }

    /// About how many rows a transaction should take from a backlog. SQLite writes every page that a commit has touched, so
    /// it gains from more, though its other writers wait meanwhile. See `journal/decisions/index.md`.
    pub fn batch_rows(&self) -> u64 {
        if let Self::Sqlite(_) = self { 100_000 } else { 20_000 }
    }

    pub async fn close(&self) -> Result<()> {
        if let Self::Sqlite(pool) = self { pool.close().await } else { Ok(()) }
    }

    pub async fn begin(&self, access: Access) -> Result<Transaction<'_>> {
        Ok(match self {
            Self::Sqlite(pool) => Transaction::Sqlite(pool.begin(access).await?),
            Self::Postgres(pool) => Transaction::Postgres(pool.begin(access).await?),
        })
    }
}

impl Transaction<'_> {
    /// Runs several statements that have no parameters.
    pub async fn script(&mut self, sql: &str) -> Result<()> {
        either!(self, it => it.script(sql))
    }

    pub async fn run(&mut self, sql: &str, parameters: Row) -> Result<Vec<Row>> {
        self.run_each(sql, &[parameters]).await
    }

    /// Runs a statement in which `{given}` is a table of these rows, with the columns `c1`, `c2` and so on.
    pub async fn run_on(&mut self, sql: &str, given: &[Row]) -> Result<Vec<Row>> {
        if given.is_empty() { Ok(Vec::new()) } else { either!(self, it => it.run_on(sql, given)) }
    }

    /// Runs a statement once for each row of parameters, without waiting in between. The rows that it finds stay in order.
    pub async fn run_each(&mut self, sql: &str, parameters: &[Row]) -> Result<Vec<Row>> {
        if parameters.is_empty() { Ok(Vec::new()) } else { either!(self, it => it.run_each(sql, parameters)) }
    }

    /// The same for a query of under ten parameters, which PostgreSQL then runs as one statement.
    pub async fn query_each(&mut self, sql: &str, parameters: &[Row]) -> Result<Vec<Row>> {
        if let Self::Sqlite(_) = self {
            return self.run_each(sql, parameters).await;
        }
        self.run_on(
            &format!("SELECT found.* FROM {{given}}, LATERAL ({}) AS found", sql.replace('$', "c")),
            parameters,
        )
        .await
    }

    /// Adds rows, which must be new. `table` may name its columns.
    pub async fn insert(&mut self, table: &str, rows: &[Row]) -> Result<()> {
        if rows.is_empty() { Ok(()) } else { either!(self, it => it.insert(table, rows)) }
    }

    /// Adds those of the rows whose keys are new.
    pub async fn insert_missing(&mut self, table: &str, rows: &[Row]) -> Result<()> {
        // SQLite needs the `WHERE`, or it takes the `ON` for a join's.
        let sql = format!("INSERT INTO {table} SELECT * FROM {{given}} WHERE true ON CONFLICT DO NOTHING");
        self.run_on(&sql, rows).await.map(drop)
    }

    /// Deletes rows by their column `key`, and returns the keys that were absent.
    pub async fn delete(&mut self, table: &str, keys: &[Row]) -> Result<Vec<Row>> {
        if keys.is_empty() { Ok(Vec::new()) } else { either!(self, it => it.delete(table, keys)) }
    }

    pub async fn has_table(&mut self, name: &str) -> Result<bool> {
        Ok(!self.run(&format!("{{find table}} '{name}'"), row![]).await?.is_empty())
    }

    pub async fn commit(self) -> Result<()> {
        match self {
            Self::Sqlite(it) => it.commit(),
            Self::Postgres(it) => it.commit().await,
        }
    }
}

fn translate(sql: &str, words: &[(&str, &str)]) -> String {
    words.iter().fold(sql.into(), |sql, (word, meaning)| sql.replace(word, meaning))
}

/// Something for each of `count` columns, which are numbered from 1.
fn list(count: usize, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((1..=count).map(item)).join(", ")
}
