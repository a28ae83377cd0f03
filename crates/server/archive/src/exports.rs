//! The names and encodings of the files below `exports/`. The crate `tollgate-export` decides what they hold.
//!
//! All of them can be made again from the streams, and are deleted when they are out of date. So they lie outside
//! `epochs/`, where no comparison, scrub or repair looks.

use std::{fmt, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use tollgate_payment::{Amount, Asset, Input, LedgerId, PaymentId, PublicKey};
use tollgate_topology::FineRange;

use crate::archive::{compute, decode_json, encode_json};
use crate::table::{self, Index};
use crate::{Archive, Error, Result};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Folder {
    Manifests,
    Coins,
    /// Jobs, and the results of their shares.
    Work,
    /// The results of the shares that workers have done for a restore or an audit.
    Chores,
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Manifests => "exports/manifests",
            Self::Coins => "exports/coins",
            Self::Work => "exports/work",
            Self::Chores => "exports/chores",
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    Changes,
    Export,
}

/// The start of every file's name. Stamps ascend in the order in which files are made, and so do their texts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    pub epoch: u32,
    /// Unix microseconds.
    pub time: u64,
    pub stage: Stage,
}

impl Stamp {
    pub fn of_file(name: &str) -> Option<Self> {
        let mut fields = name.rsplit('/').next()?.split(['-', '.']);
        let (epoch, time) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        let stage = match fields.next()? {
            "changes" => Stage::Changes,
            "export" => Stage::Export,
            _ => return None,
        };
        Some(Self { epoch, time, stage })
    }

    pub fn manifest(self) -> String {
        format!("{}/{self}.json", Folder::Manifests)
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let stage = if self.stage == Stage::Export { "export" } else { "changes" };
        write!(f, "{:06}-{:020}-{stage}", self.epoch, self.time)
    }
}

/// A coin, or the spending of one. Rows are ordered by the coin's ID, and a coin comes before its spend.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CoinRow {
    pub payment: PaymentId,
    pub output: u16,
    pub spent: bool,
    pub owner: PublicKey,
    pub amount: Amount,
    pub asset: Asset,
}

impl CoinRow {
    #[inline]
    pub fn new(Input { coin, owner, amount, asset }: Input, spent: bool) -> Self {
        Self { payment: coin.payment, output: coin.index, spent, owner, amount, asset }
    }

    #[inline]
    pub fn coin(&self) -> Input {
        Input::new(self.payment.coin(self.output), self.owner, self.amount).of(self.asset)
    }

    /// Where the row lies among [`FineRange`]s.
    #[inline]
    pub fn place(&self) -> u64 {
        FineRange::place_of(&self.payment)
    }
}

/// The random part keeps two attempts at one job from writing the same name.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct CoinFileName {
    stamp: Stamp,
    random: u64,
}

impl fmt::Display for CoinFileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}-{:016x}.parquet", Folder::Coins, self.stamp, self.random)
    }
}

/// What all tries at writing a file have in common. That is its whole name, unless it is a file of coins.
pub(crate) fn without_random_part(name: &str) -> &str {
    let parts = name.rsplit_once('-').filter(|_| name.starts_with(&Folder::Coins.to_string()));
    parts.map_or(name, |(stamped, _)| stamped)
}

/// A file that is ready to be written to any store.
#[derive(Debug, Clone)]
pub struct Encoded {
    name: String,
    bytes: Bytes,
}

impl Encoded {
    /// `rows` must be sorted. The file gets a new name.
    pub fn coins(ledger: LedgerId, stamp: Stamp, rows: &[CoinRow]) -> Self {
        let name = CoinFileName { stamp, random: rand::random() };
        Self { name: name.to_string(), bytes: table::encode(ledger, name, rows) }
    }

    pub fn json(ledger: LedgerId, name: String, body: &impl Serialize) -> Self {
        Self { name, bytes: encode_json(ledger, body) }
    }

    pub fn name(&self) -> &str {
        &self.name
    }
}

/// The row groups of a file of coins that have yet to be read.
#[derive(Clone)]
pub struct CoinGroups {
    index: Arc<Index<CoinFileName>>,
    groups: Range<usize>,
}

impl CoinGroups {
    /// Takes at least one group from the front, and about `max_bytes` of them.
    pub fn take(&mut self, max_bytes: u64) -> Option<Self> {
        let groups = self.index.groups.get(self.groups.clone())?;
        let limit = groups.first()?.range().start + max_bytes;
        let (start, count) = (self.groups.start, groups.partition_point(|it| it.range().end <= limit).max(1));
        self.groups.start += count;
        Some(Self { index: self.index.clone(), groups: start..start + count })
    }
}

/// One store's `exports/`.
#[derive(Clone, Copy)]
pub struct Exports<'a>(&'a Archive);

impl Archive {
    pub fn exports(&self) -> Exports<'_> {
        Exports(self)
    }
}

impl Exports<'_> {
    /// Whole names, in no order. In a directory they include what killed writers have left half written.
    pub async fn list(self, folder: Folder) -> Result<Vec<String>> {
        let names = match self.0.store.is_directory() {
            true => self.0.store.list_at_once(&folder.to_string()).await?,
            false => return self.0.store.list(&folder.to_string()).await,
        };
        self.0.check_present().await?;
        Ok(names.iter().map(|name| format!("{folder}/{name}")).collect())
    }

    /// In no order.
    pub async fn manifests(self) -> Result<Vec<Stamp>> {
        let names = self.list(Folder::Manifests).await?;
        Ok(names.iter().filter_map(|name| Stamp::of_file(name).filter(|it| it.manifest() == *name)).collect())
    }

    pub async fn write(self, file: &Encoded) -> Result<()> {
        assert!(file.name.starts_with("exports/"));
        self.0.check_present().await?;
        self.0.store.replace(&file.name, file.bytes.clone()).await
    }

    /// Deletes some of what [`Self::list`] gave for `folder`.
    pub async fn delete(self, folder: Folder, names: &[String]) -> Result<()> {
        let folder = folder.to_string();
        let names = Vec::from_iter(names.iter().filter_map(|name| Some(name.rsplit_once('/')?.1.to_owned())));
        let Some(root) = &self.0.store.directory else { return self.0.store.delete(&folder, &names).await };
        // `object_store` cannot name its own half-written files.
        for name in names {
            match tokio::fs::remove_file(root.join(&folder).join(name)).await {
                Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                    return Err(Error::unwritable(error));
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub async fn read_json<T: DeserializeOwned>(self, name: &str) -> Result<Option<T>> {
        let bytes = self.0.store.get(name).await?;
        bytes.map(|bytes| decode_json(name, Some(self.0.ledger()), &bytes)).transpose()
    }

    /// A whole file of coins or a manifest, checked, for another store.
    pub async fn read_whole(self, name: &str) -> Result<Option<Encoded>> {
        let Some(bytes) = self.0.store.get(name).await? else { return Ok(None) };
        let (name, ledger) = (name.to_owned(), self.0.ledger());
        compute(move || {
            match name.ends_with(".parquet") {
                true => drop(table::decode::<CoinRow>(&name, ledger, &bytes)?),
                false => _ = decode_json::<serde::de::IgnoredAny>(&name, Some(ledger), &bytes)?,
            }
            Ok(Some(Encoded { name, bytes }))
        })
        .await
    }

    /// The groups that can have rows in `range`. They may be read from any store.
    pub async fn open_coins(self, name: &str, range: FineRange) -> Result<Option<CoinGroups>> {
        let (mut first, mut last) = ([0; 32], [0xff; 32]);
        first[..8].copy_from_slice(&range.first.to_be_bytes());
        last[..8].copy_from_slice(&range.last.to_be_bytes());
        let index = self.0.read_index::<CoinRow>(name).await?;
        Ok(index.map(|index| CoinGroups { groups: index.groups_between(&first, &last), index: index.into() }))
    }

    /// Reads what [`CoinGroups::take`] gave. It decodes on the caller's thread, since that takes less than a hand-over.
    pub async fn read_coins(self, taken: &CoinGroups) -> Result<Option<Vec<CoinRow>>> {
        let CoinGroups { index, groups } = taken.clone();
        let name = index.header.to_string();
        let Some(bytes) = self.0.store.get_range(&name, index.bytes_of(&groups)).await? else {
            return Ok(None);
        };
        index.decode(&name, groups, bytes).map(Some)
    }
}
