//! One database of the index: which owners it has, and how it is made.

use anyhow::{Context, Result, ensure};
use tollgate_payment::{Input, LedgerId, PublicKey};

use crate::account::ENTRY;
use crate::rewind::restart_at;
use crate::settle::ENTRIES;
use crate::sql::{Access, Pool, Transaction, Value, row};
use crate::{Account, Position, Totals, coins};

/// The version of the tables, and of what is encoded in them.
pub(crate) const FORMAT: u32 = 5;
/// This one and those after it are [upgraded](Database::upgrade).
const OLDEST_FORMAT: u32 = 2;
const COINS_AT_ONCE: u32 = 50_000;

/// It needs a Tokio runtime with several threads.
pub struct Database {
    pub(crate) pool: Pool,
    pub(crate) layout: Layout,
}

/// A database's place among those that divide the owners. It never changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Layout {
    pub number: u32,
    pub databases: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct State {
    pub ledger: LedgerId,
    /// The database's owners are divided again, so that several transactions can settle at once.
    pub partitions: u32,
    pub readers: u32,
    pub epoch: u32,
    /// The database has nothing of an earlier epoch beyond this time.
    pub cut_us: u64,
    /// The time of the export from which it began, or zero. It has balances from then on, and only later payments.
    pub start_us: u64,
}

/// The index has been set up wrongly, so trying again will not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Misfit(pub String);

/// Tables that nobody sees until they are [finished](Self::finish).
pub struct Creation<'a> {
    transaction: Transaction<'a>,
    database: &'a Database,
    /// The cut with which the export's epoch began, if it has one.
    pub cut_us: Option<u64>,
}

impl Layout {
    /// The number of the database that has this owner.
    pub fn database_of(owner: &PublicKey, databases: usize) -> usize {
        let prefix = u32::from_be_bytes([owner.0[0], owner.0[1], owner.0[2], owner.0[3]]);
        ((u64::from(prefix) * databases as u64) >> 32) as usize
    }
}

impl State {
    /// A time that no restore since this epoch has cut below, if there was one. Only the last cut is stored.
    pub(crate) fn cut_after(&self, epoch: u32) -> Option<u64> {
        (epoch < self.epoch).then_some(if epoch + 1 == self.epoch { self.cut_us } else { 0 })
    }

    pub(crate) fn partition_of(&self, owner: &PublicKey) -> u32 {
        partition_key(owner) % self.partitions
    }
}

pub(crate) fn partition_key(owner: &PublicKey) -> u32 {
    owner.0[4].into()
}

impl Database {
    /// Takes a `postgres://` URL or the path of an SQLite file. It connects only when it is used.
    pub fn new(location: &str, layout: Layout) -> Result<Self> {
        Ok(Self { pool: Pool::new(location)?, layout })
    }

    pub fn partitions(&self) -> u32 {
        self.pool.writers()
    }

    /// `None` if it has no tables yet.
    pub async fn state(&self) -> Result<Option<State>> {
        let mut transaction = self.pool.begin(Access::Read).await?;
        let state = match transaction.has_table("state").await? {
            true => Some(self.read_state(&mut transaction).await?),
            false => None,
        };
        transaction.commit().await.map(|()| state)
    }

    /// `None` if it has its tables already.
    pub async fn create(&self) -> Result<Option<Creation<'_>>> {
        let mut transaction = self.pool.begin(Access::Create).await?;
        if transaction.has_table("state").await? {
            return transaction.commit().await.map(|()| None);
        }
        transaction.script(include_str!("schema.sql")).await?;
        transaction.script(include_str!("hooks.sql")).await?;
        transaction.script(include_str!("transfers.sql")).await?;
        crate::earlier::create(&mut transaction).await?;
        Ok(Some(Creation { transaction, database: self, cut_us: None }))
    }

    /// Ends all writing, and leaves an SQLite file whole without its log.
    pub async fn close(&self) -> Result<()> {
        self.pool.close().await
    }

    pub(crate) async fn begin(&self, access: Access) -> Result<(Transaction<'_>, State)> {
        let mut transaction = self.pool.begin(access).await?;
        let state = self.read_state(&mut transaction).await?;
        Ok((transaction, state))
    }

    async fn read_state(&self, transaction: &mut Transaction<'_>) -> Result<State> {
        let row = transaction.run("SELECT * FROM state", row![]).await?.pop().context("it has no state")?;
        self.state_in(&row)
    }

    /// Takes the columns of the table `state`.
    pub(crate) fn state_in(&self, row: &[Value]) -> Result<State> {
        let small = |column: usize| row[column].number() as u32;
        ensure!(
            (OLDEST_FORMAT..=FORMAT).contains(&small(0)),
            Misfit(format!("its tables have format {}, and this build reads {FORMAT}", small(0)))
        );
        let (number, databases) = (small(2), small(3));
        ensure!(
            Layout { number, databases } == self.layout,
            Misfit(format!(
                "it was made as database {} of {databases}; name the same databases, in the same order",
                number + 1
            ))
        );
        Ok(State {
            ledger: row[1].decode()?,
            partitions: small(4),
            readers: small(5),
            epoch: small(6),
            cut_us: row[7].number(),
            start_us: row[8].number(),
        })
    }
}

impl Creation<'_> {
    /// Adds coins that were unspent at the start.
    pub async fn add(&mut self, coins: &[Input]) -> Result<()> {
        let mut keys = Vec::from_iter(coins.iter().map(|coin| row![coins::key(coin)]));
        keys.sort_unstable();
        self.transaction.insert(coins::COINS, &keys).await
    }

    /// The coins that were added must be those of the ledger at `start_us`, in this epoch.
    pub async fn finish(mut self, ledger: LedgerId, readers: u32, epoch: u32, start_us: u64) -> Result<()> {
        let (Layout { number, databases }, partitions) = (self.database.layout, self.database.partitions());
        let state = row![
            FORMAT,
            &ledger.0[..],
            number,
            databases,
            partitions,
            readers,
            epoch,
            self.cut_us.unwrap_or(start_us),
            start_us
        ];
        self.transaction.insert("state", &[state]).await?;
        let partitions = Vec::from_iter((0..partitions).map(|number| row![number, start_us]));
        self.transaction.insert("partitions", &partitions).await?;
        restart_at(&mut self.transaction, readers, start_us).await?;
        self.open_balances(start_us).await?;
        self.transaction.commit().await
    }

    async fn open_balances(&mut self, start_us: u64) -> Result<()> {
        let (mut after, mut open) = (Value::from(Vec::new()), None::<(Account, Totals)>);
        let entry = |(account, totals): (Account, Totals)| {
            let key = Position::end_of(start_us).key(&account.head(ENTRY));
            row![key, Value::Null, start_us, Value::encode(&totals), Value::Null]
        };
        loop {
            // An entry's key is below those of its account's coins, so this never meets one.
            let sql = "SELECT key FROM coins WHERE key > $1 ORDER BY key LIMIT $2";
            let (keys, mut entries) =
                (self.transaction.run(sql, row![after, COINS_AT_ONCE]).await?, Vec::new());
            let Some(last) = keys.last() else {
                return self.transaction.insert(ENTRIES, open.map(entry).as_slice()).await;
            };
            for key in &keys {
                let coin = coins::coin(key[0].bytes())?;
                entries.extend(open.take_if(|(account, _)| *account != Account::of(&coin)).map(entry));
                let (_, totals) = open.get_or_insert((Account::of(&coin), Totals::default()));
                totals.balance += u128::from(coin.amount.get());
                totals.coins += 1;
            }
            self.transaction.insert(ENTRIES, &entries).await?;
            after = last[0].clone();
        }
    }
}
