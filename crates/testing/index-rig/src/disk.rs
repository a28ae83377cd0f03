//! A database of either kind, and what its operator does to it.

use anyhow::Result;
use rusqlite::Connection;
use tempfile::TempDir;

use crate::Postgres;

pub enum Disk {
    Sqlite(TempDir),
    Postgres(Postgres),
}

impl Disk {
    pub async fn empty(is_postgres: bool) -> Result<Self> {
        Ok(if is_postgres {
            Self::Postgres(Postgres::new(&["fsync=off"]).await?)
        } else {
            Self::Sqlite(TempDir::new()?)
        })
    }

    pub fn location(&self) -> String {
        match self {
            Self::Sqlite(folder) => folder.path().join("index").display().to_string(),
            Self::Postgres(server) => server.url(),
        }
    }

    pub fn run(&self, sql: &str) -> Result<()> {
        match self {
            Self::Sqlite(_) => {
                let connection = Connection::open(self.location())?;
                connection.busy_timeout(std::time::Duration::from_secs(60))?;
                Ok(connection.execute_batch(sql)?)
            }
            Self::Postgres(server) => server.run(sql),
        }
    }

    /// The statements that make the table `hooks`, and those that fill it.
    pub fn dump_hooks(&self) -> Result<(String, String)> {
        match self {
            Self::Sqlite(_) => {
                let sql = "SELECT (SELECT sql || ';' FROM sqlite_schema WHERE name = 'hooks'),
                    coalesce(group_concat(format('INSERT INTO hooks VALUES (%s, %s, %s, %d, %s, %d, %d, %s);',
                        quote(id), quote(owner), quote(hook), since, quote(due), free, failing, quote(trouble)), ''), '')
                    FROM hooks";
                Ok(Connection::open(self.location())?.query_row(sql, [], |row| row.try_into())?)
            }
            Self::Postgres(server) => {
                let dump = |part| server.client("pg_dump", &["--table=hooks", part]);
                Ok((dump("--section=pre-data")?, dump("--data-only")?))
            }
        }
    }
}
