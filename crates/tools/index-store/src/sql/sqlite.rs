//! SQLite, in one file with a write-ahead log.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use rusqlite::types::{Assign, ValueRef};
use rusqlite::{Connection, Statement, ToSql, params_from_iter};
use tokio::sync::{OnceCell, SemaphorePermit};
use tokio::task::block_in_place;

use super::{Access, Row, Value, checkpoints::Checkpoints, list, stale_log, translate};

const READERS: usize = 16;
const WORDS: &[(&str, &str)] = &[
    ("$", "?"),
    ("{bytes}", "BLOB"),
    ("{rest of the schema}", include_str!("sqlite.sql")),
    ("{drop the old trigger}", "DROP TRIGGER IF EXISTS merge_hook"),
    ("{do not compress the batches}", ""),
    ("{greatest}", "max"),
    ("{clustered}", "WITHOUT ROWID"),
    ("{and a number}", ", number INTEGER PRIMARY KEY"),
    ("{for update}", ""),
    ("{skip locked}", ""),
    ("{find table}", "SELECT 1 FROM sqlite_schema WHERE name ="),
];
const SETTINGS: &str = "PRAGMA journal_mode = WAL; PRAGMA temp_store = MEMORY";
/// 256 MiB of cache. Loading an export makes a log as large as the file, which is cut back afterwards.
const WRITER_SETTINGS: &str =
    "PRAGMA cache_size = -262144; PRAGMA wal_autocheckpoint = 0; PRAGMA journal_size_limit = 1000000000";

pub struct Pool {
    path: PathBuf,
    log_is_checked: OnceCell<()>,
    readers: Connections,
    writer: Arc<Connections>,
    /// They begin with the first writer.
    checkpoints: OnceLock<Checkpoints>,
}

type Connections = super::Connections<Connection>;

pub struct Transaction<'a> {
    /// It is taken only by `drop`.
    connection: Option<Connection>,
    home: &'a Connections,
    /// Set if it writes.
    checkpoints: Option<&'a Checkpoints>,
    /// How many rows the connection had changed before it. `None` if it may change the schema too.
    changes: Option<u64>,
    _turn: SemaphorePermit<'a>,
}

impl Pool {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path,
            log_is_checked: OnceCell::new(),
            readers: Connections::new(READERS),
            writer: Connections::new(1).into(),
            checkpoints: OnceLock::new(),
        }
    }

    pub async fn begin(&self, access: Access) -> Result<Transaction<'_>> {
        self.log_is_checked
            .get_or_try_init(async || block_in_place(|| stale_log::refuse(&self.path)))
            .await?;
        let writes = access.writes();
        let home = if writes { &*self.writer } else { &self.readers };
        let turn = home.turns.acquire().await?;
        let idle = home.idle.lock().pop();
        let connection = idle.map_or_else(|| block_in_place(|| self.connect(writes)), Ok)?;
        if writes {
            let sync = if let Access::Durable(_) = access { "FULL" } else { "NORMAL" };
            block_in_place(|| {
                connection.execute_batch(&format!("PRAGMA synchronous = {sync}; BEGIN IMMEDIATE"))
            })?;
        } else {
            connection.execute_batch("BEGIN")?;
        }
        let checkpoints = self.checkpoints.get().filter(|_| writes);
        let changes =
            (!matches!(access, Access::Exclusive | Access::Create)).then(|| connection.total_changes());
        Ok(Transaction { connection: Some(connection), home, checkpoints, changes, _turn: turn })
    }

    pub async fn close(&self) -> Result<()> {
        let last = self.begin(Access::Write).await?;
        self.writer.turns.close();
        drop(last);
        let connection = self.connect(false)?;
        // It is busy, at once, while another connection makes a checkpoint.
        while block_in_place(|| {
            connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))
        })? {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    fn connect(&self, writes: bool) -> Result<Connection> {
        use std::os::unix::fs::OpenOptionsExt;
        // The file holds the webhooks' secrets. Closing a file that exists would drop SQLite's locks on it.
        _ = std::fs::File::options().write(true).create_new(true).mode(0o600).open(&self.path);
        let connection = Connection::open(&self.path)?;
        connection.busy_timeout(Duration::from_secs(10))?;
        connection.set_prepared_statement_cache_capacity(64);
        connection.execute_batch(SETTINGS)?;
        connection.execute_batch(if writes { WRITER_SETTINGS } else { "" })?;
        if writes && self.checkpoints.get().is_none() {
            stale_log::begin_counting(&connection)?;
            _ = self.checkpoints.set(Checkpoints::start(self.connect(false)?, self.writer.clone())?);
        }
        Ok(connection)
    }
}

impl Transaction<'_> {
    fn connection(&self) -> &Connection {
        self.connection.as_ref().expect("it has not been dropped")
    }

    pub fn script(&self, sql: &str) -> Result<()> {
        Ok(self.connection().execute_batch(&translate(sql, WORDS))?)
    }

    pub fn run_each(&self, sql: &str, parameters: &[Row]) -> Result<Vec<Row>> {
        let (mut statement, mut found) =
            (self.connection().prepare_cached(&translate(sql, WORDS))?, Vec::new());
        parameters.iter().try_for_each(|row| query(&mut statement, row, &mut found))?;
        Ok(found)
    }

    pub fn run_on(&self, sql: &str, given: &[Row]) -> Result<Vec<Row>> {
        let one_row = format!("(SELECT {}) AS given", list(given[0].len(), |n| format!("?{n} AS c{n}")));
        self.run_each(&sql.replace("{given}", &one_row), given)
    }

    pub fn insert(&self, table: &str, rows: &[Row]) -> Result<()> {
        // Any error ends the transaction anyway, and saying so spares each statement a journal of its own.
        let sql = format!("INSERT OR FAIL INTO {table} VALUES ({})", list(rows[0].len(), |_| "?".into()));
        let mut statement = self.connection().prepare_cached(&sql)?;
        Ok(rows.iter().try_for_each(|row| statement.execute(params_from_iter(row)).map(drop))?)
    }

    pub fn delete(&self, table: &str, keys: &[Row]) -> Result<Vec<Row>> {
        let mut statement =
            self.connection().prepare_cached(&format!("DELETE FROM {table} WHERE key = ?"))?;
        let mut absent = Vec::new();
        for key in keys {
            if statement.execute(params_from_iter(key))? == 0 {
                absent.push(key.clone());
            }
        }
        Ok(absent)
    }

    pub fn commit(self) -> Result<()> {
        let commit = || self.connection().execute_batch("COMMIT");
        let Some(checkpoints) = self.checkpoints else { return Ok(commit()?) };
        if self.changes != Some(self.connection().total_changes()) {
            stale_log::count_commit(self.connection())?;
        }
        block_in_place(commit)?;
        checkpoints.note_commit();
        Ok(())
    }
}

impl Drop for Transaction<'_> {
    fn drop(&mut self) {
        let is_clean = |it: &Connection| it.is_autocommit() || it.execute_batch("ROLLBACK").is_ok();
        self.home.idle.lock().extend(self.connection.take().filter(is_clean));
    }
}

fn query(statement: &mut Statement<'_>, parameters: &Row, found: &mut Vec<Row>) -> Result<()> {
    let columns = statement.column_count();
    let mut rows = statement.query(params_from_iter(parameters))?;
    while let Some(row) = rows.next()? {
        found.push(Vec::from_iter((0..columns).map(|column| match row.get_ref_unwrap(column) {
            ValueRef::Integer(number) => Value::Number(number),
            ValueRef::Blob(bytes) => bytes.into(),
            _ => Value::Null,
        })));
    }
    Ok(())
}

impl ToSql for Value {
    fn to_sql(&self, parameter: Assign) -> rusqlite::Result<()> {
        match self {
            Self::Null => parameter.assign_null(),
            Self::Number(number) => parameter.assign_int(*number),
            Self::Bytes(bytes) => parameter.assign_transient_blob(bytes),
        }
    }
}
