//! PostgreSQL, where a statement takes all its rows in one round trip.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use futures::future::try_join_all;
use tokio::sync::SemaphorePermit;
use tokio_postgres::Statement;
use tokio_postgres::types::{ToSql, Type};

use super::servers::{Servers, Session};
use super::{Access, Row, Value, list, translate};

/// For reading, and as many again for writing, so that neither starves the other.
const CONNECTIONS: usize = 16;
/// The first half of the keys of our advisory locks.
const LOCKS: i32 = i32::from_be_bytes(*b"toll");
const WORDS: &[(&str, &str)] = &[
    ("{bytes}", "bytea"),
    ("{rest of the schema}", include_str!("postgres.sql")),
    ("{drop the old trigger}", "DROP FUNCTION IF EXISTS merge_hook CASCADE"),
    ("{do not compress the batches}", "ALTER TABLE bodies ALTER batch SET STORAGE EXTERNAL"),
    ("{greatest}", "greatest"),
    ("{clustered}", ""),
    ("{and a number}", ""),
    ("{for update}", "FOR UPDATE"),
    ("{skip locked}", "SKIP LOCKED"),
    ("{find table}", "SELECT FROM pg_tables WHERE schemaname = current_schema() AND tablename ="),
];
/// Every statement has an index to follow. The tables grow too fast for the planner's statistics, so it gets no choice.
/// The timeouts free the locks of a process that has been paused or cut off.
const SETTINGS: &str = "SET enable_seqscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off;
    SET enable_sort = off; SET enable_memoize = off; SET jit = off; SET plan_cache_mode = force_generic_plan;
    SET client_min_messages = error; SET idle_in_transaction_session_timeout = '10s'; SET lock_timeout = '15s';
    SET tcp_user_timeout = '20s'; SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5";
const BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";
/// Loading an export waits for the archive in mid-transaction, and other processes wait for it.
const PATIENCE: &str = "SET LOCAL idle_in_transaction_session_timeout = '10min'; SET LOCAL lock_timeout = 0";
/// Any other value already waits for the disk, and may say how to wait for standbys.
const SYNC_COMMIT: &str =
    "SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off'";

pub struct Pool {
    servers: Servers,
    readers: Connections,
    writers: Connections,
}

type Connections = super::Connections<Connection>;

struct Connection {
    session: Session,
    statements: HashMap<String, Statement>,
}

/// Only a commit gives the connection back. Otherwise it is closed.
pub struct Transaction<'a> {
    connection: Connection,
    pool: &'a Pool,
    home: &'a Connections,
    access: Access,
    _turn: SemaphorePermit<'a>,
}

type Parameter<'a> = Box<dyn ToSql + Send + Sync + 'a>;

impl Pool {
    pub fn new(url: &str) -> Result<Self> {
        let [readers, writers] = [CONNECTIONS; 2].map(Connections::new);
        Ok(Self { servers: Servers::new(url)?, readers, writers })
    }

    pub async fn begin(&self, access: Access) -> Result<Transaction<'_>> {
        let home = if access.writes() { &self.writers } else { &self.readers };
        let turn = home.turns.acquire().await?;
        let idle =
            std::iter::from_fn(|| home.idle.lock().pop()).find(|it| self.servers.is_current(&it.session));
        let connection = match idle {
            Some(connection) => connection,
            None => self.connect(access.writes()).await?,
        };
        let write = format!("{BEGIN}; SELECT pg_advisory_xact_lock");
        let partition = |n: u32| format!("{write}_shared({LOCKS}, -1), pg_advisory_xact_lock({LOCKS}, {n})");
        let begin = match access {
            Access::Glance => return Ok(Transaction { connection, pool: self, home, access, _turn: turn }),
            Access::Read => "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY".into(),
            Access::Write => format!("{write}_shared({LOCKS}, -1)"),
            Access::Partition(n) => partition(n),
            Access::Durable(n) => format!("{}; {SYNC_COMMIT}", partition(n)),
            Access::Exclusive => {
                format!("{BEGIN}; SET LOCAL lock_timeout = 0; SELECT pg_advisory_xact_lock({LOCKS}, -1)")
            }
            // All schemas of a database share the other locks.
            Access::Create => {
                format!(
                    "{BEGIN}; {PATIENCE}; SELECT pg_advisory_xact_lock({LOCKS} + 1, hashtext(current_schema()))"
                )
            }
        };
        self.script(&connection.session, &begin).await?;
        Ok(Transaction { connection, pool: self, home, access, _turn: turn })
    }

    async fn connect(&self, writes: bool) -> Result<Connection> {
        let session = Box::pin(self.servers.connect(writes)).await?;
        self.script(&session, SETTINGS).await?;
        Ok(Connection { session, statements: HashMap::new() })
    }

    async fn script(&self, session: &Session, sql: &str) -> Result<()> {
        self.servers.watch(session, session.client.batch_execute(sql)).await
    }
}

impl Transaction<'_> {
    pub async fn script(&mut self, sql: &str) -> Result<()> {
        self.pool.script(&self.connection.session, &translate(sql, WORDS)).await
    }

    pub async fn run_each(&mut self, sql: &str, parameters: &[Row]) -> Result<Vec<Row>> {
        let statement = self.prepare(sql, &Vec::from_iter(parameters[0].iter().map(type_of))).await?;
        self.query(&statement, parameters.iter().map(|row| row.iter().map(parameter).collect()).collect())
            .await
    }

    pub async fn run_on(&mut self, sql: &str, given: &[Row]) -> Result<Vec<Row>> {
        let count = given[0].len();
        let column = |n: usize| match given[0][n] {
            Value::Number(_) => {
                let numbers = Vec::from_iter(given.iter().map(|row| row[n].number() as i64));
                (Box::new(numbers) as Parameter, Type::INT8_ARRAY)
            }
            _ => {
                let bytes = Vec::from_iter(given.iter().map(|row| bytes_or_null(&row[n])));
                (Box::new(bytes) as Parameter, Type::BYTEA_ARRAY)
            }
        };
        let (arrays, names) = (list(count, |n| format!("${n}")), list(count, |n| format!("c{n}")));
        let sql = sql.replace("{given}", &format!("unnest({arrays}) AS given({names})"));
        let (arrays, types): (Vec<_>, Vec<_>) = (0..count).map(column).unzip();
        let statement = self.prepare(&sql, &types).await?;
        self.query(&statement, vec![arrays.iter().map(|it| &**it as &(dyn ToSql + Sync)).collect()]).await
    }

    /// `COPY` would be quicker, but no timeout frees the locks of a process that stops amid one.
    pub async fn insert(&mut self, table: &str, rows: &[Row]) -> Result<()> {
        self.run_on(&format!("INSERT INTO {table} SELECT * FROM {{given}}"), rows).await.map(drop)
    }

    pub async fn delete(&mut self, table: &str, keys: &[Row]) -> Result<Vec<Row>> {
        let sql = format!("DELETE FROM {table} USING {{given}} WHERE key = c1 RETURNING key");
        let deleted = self.run_on(&sql, keys).await?;
        if deleted.len() == keys.len() {
            return Ok(Vec::new());
        }
        let deleted = HashSet::<&[u8]>::from_iter(deleted.iter().map(|row| row[0].bytes()));
        Ok(keys.iter().filter(|row| !deleted.contains(row[0].bytes())).cloned().collect())
    }

    pub async fn commit(self) -> Result<()> {
        if self.access != Access::Glance {
            self.pool.script(&self.connection.session, "COMMIT").await?;
        }
        self.home.idle.lock().push(self.connection);
        Ok(())
    }

    async fn prepare(&mut self, sql: &str, types: &[Type]) -> Result<Statement> {
        let Connection { session, statements } = &mut self.connection;
        if !statements.contains_key(sql) {
            let text = translate(sql, WORDS);
            statements.insert(
                sql.into(),
                self.pool.servers.watch(session, session.client.prepare_typed(&text, types)).await?,
            );
        }
        Ok(statements[sql].clone())
    }

    /// Runs the statement with each list of values.
    async fn query(&self, statement: &Statement, lists: Vec<Vec<&(dyn ToSql + Sync)>>) -> Result<Vec<Row>> {
        let read = |row: &tokio_postgres::Row, n: usize| {
            let value = match *row.columns()[n].type_() {
                Type::INT8 => row.try_get::<_, Option<i64>>(n)?.map(Value::Number),
                _ => row.try_get::<_, Option<Vec<u8>>>(n)?.map(Value::Bytes),
            };
            Ok(value.unwrap_or(Value::Null))
        };
        let session = &self.connection.session;
        let queries = Vec::from_iter(lists.iter().map(|values| session.client.query(statement, values)));
        let rows = self.pool.servers.watch(session, try_join_all(queries)).await?;
        rows.iter().flatten().map(|row| (0..row.len()).map(|n| read(row, n)).collect()).collect()
    }
}

fn type_of(value: &Value) -> Type {
    if let Value::Number(_) = value { Type::INT8 } else { Type::BYTEA }
}

fn parameter(value: &Value) -> &(dyn ToSql + Sync) {
    match value {
        Value::Null => &None::<&[u8]>,
        Value::Number(number) => number,
        Value::Bytes(bytes) => bytes,
    }
}

fn bytes_or_null(value: &Value) -> Option<&[u8]> {
    (*value != Value::Null).then(|| value.bytes())
}
