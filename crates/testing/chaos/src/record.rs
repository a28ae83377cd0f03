//! The record: everything that one load machine sent and got back, as a plain file.
//!
//! A file is a magic line and then borsh [`RecordEntry`]s in no particular order. Times are microseconds on that
//! machine's monotonic clock, and mean nothing in any other file. IDs are cut to a [`ShortId`], and keys and amounts
//! are left out: the closing checks spend the coins, so the cluster itself checks those.

use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tollgate_payment::{
    ClientResponse, CoinId, CoinStatus, Payment, PaymentId, PaymentStatus, Rejection, RetryReason, Verdict,
};
use tollgate_topology::IdRange;

use crate::check::Promise;

const MAGIC: &[u8] = b"tollgate record 3\n";
const BUFFER_BYTES: usize = 1 << 20;

/// Microseconds since the record began.
pub type Micros = u64;

/// The start of a payment ID: its slot, and 64 bits of its digest.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ShortId(pub [u8; 10]);

#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ShortCoinId {
    pub parent: ShortId,
    pub index: u16,
}

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum RecordEntry {
    Exchange(RecordedExchange),
    /// A mint of starting coins, which was acked before any exchange.
    Minted(ShortId),
    /// Somebody else injected the faults, so only the cluster's answers tell when it had no majority.
    FaultsUnknown,
    Outage(Outage),
    /// A claim that was watched, from outside or through a node's statistics, lasted this long.
    Claim {
        from: Micros,
        until: Micros,
        /// The prefixes of its coin and of its payment, if they are known.
        needs: Option<[u32; 2]>,
    },
    /// A failure that shows in no exchange, such as a bad audit.
    Failure(Promise, String),
    /// The faults and the load were over by now, and the closing checks began.
    Closing(Micros),
    /// The run got to its end.
    End,
    /// This payment states a wrong amount for this input, on purpose.
    Misstated(ShortId, ShortCoinId),
    /// The archive holds this payment, with valid signatures.
    Archived(ShortId),
    /// The whole archive has been read, after the closing checks and with every spool empty.
    ArchiveRead,
    /// A reader of the feed has stored this payment.
    Fed(ShortId),
    /// That reader's watermark has passed the end of the closing checks.
    FeedRead,
    /// An output of this payment was called spent or missing before the payment's expiry, by a clock that is trusted.
    CalledSpentBeforeExpiry(ShortId),
    /// Some node, link or store had a fault from the first time, and the cluster was healthy again at the second.
    Disturbed(Micros, Micros),
    /// The first prefix of each shard of an outside cluster, as the run began. It comes before any exchange.
    /// Shards split but never merge, so two prefixes that it separates stay apart.
    Shards(Vec<u32>),
    /// The cluster has ended for good, so payments that were in doubt stay so.
    Destroyed,
    /// The destroyed cluster's archive holds this payment, at or below the time up to which it is complete.
    Outlived(ShortId),
}

/// One request to one endpoint, and its reply. A retry is an exchange of its own.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RecordedExchange {
    /// A time at or before the moment when the request was sent.
    pub asked: Micros,
    /// A time at or after the moment when the response arrived, or the client stopped waiting.
    pub answered: Micros,
    pub endpoint: u16,
    pub request: RecordedRequest,
    pub reply: RecordedReply,
}

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum RecordedRequest {
    Submit { payment: ShortId, inputs: Vec<ShortCoinId>, forged: bool },
    Status(ShortId),
    Coin(ShortCoinId),
}

#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum RecordedReply {
    Accepted,
    Rejected(Rejection),
    /// The answer to a submission or to a status query.
    Expired,
    NotFound,
    Unspent,
    Spent,
    /// `retry` or `unavailable`.
    NotNow(RetryReason),
    /// The connection broke, or the client stopped waiting.
    Lost,
}

/// A time in which these ranges, and no others, may have had no majority. A restarted replica that must wait for
/// an absent one is no part of a majority.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Outage {
    pub from: Micros,
    pub until: Micros,
    pub ranges: Vec<IdRange>,
    /// They certainly had none throughout.
    pub is_certain: bool,
}

impl Outage {
    pub fn covers(&self, prefix: u32) -> bool {
        self.ranges.iter().any(|range| range.contains_prefix(prefix))
    }
}

impl ShortId {
    pub fn prefix(&self) -> u32 {
        u32::from_be_bytes([self.0[0], self.0[1], self.0[2], self.0[3]])
    }
}

impl From<PaymentId> for ShortId {
    fn from(id: PaymentId) -> Self {
        Self(*id.0.first_chunk().expect("an ID is longer than its tag"))
    }
}

impl From<CoinId> for ShortCoinId {
    fn from(coin: CoinId) -> Self {
        Self { parent: coin.payment.into(), index: coin.index }
    }
}

impl RecordedRequest {
    pub fn submit(payment: &Payment, forged: bool) -> Self {
        let inputs = payment.inputs().map(|input| input.coin.into()).collect();
        Self::Submit { payment: payment.id().into(), inputs, forged }
    }

    /// The payments whose shards the request needs.
    pub fn needs(&self) -> Vec<ShortId> {
        match self {
            Self::Submit { payment, inputs, .. } => {
                inputs.iter().map(|coin| coin.parent).chain([*payment]).collect()
            }
            Self::Status(payment) => vec![*payment],
            Self::Coin(coin) => vec![coin.parent],
        }
    }
}

impl RecordedReply {
    /// Whether the reply leaves the outcome unknown, so that the client must ask again.
    pub fn is_open(self) -> bool {
        matches!(self, Self::NotNow(_) | Self::Lost)
    }
}

impl From<Option<ClientResponse>> for RecordedReply {
    fn from(response: Option<ClientResponse>) -> Self {
        match response {
            None => Self::Lost,
            Some(
                ClientResponse::Submit(Verdict::Accepted) | ClientResponse::Status(PaymentStatus::Accepted),
            ) => Self::Accepted,
            Some(
                ClientResponse::Submit(Verdict::EXPIRED) | ClientResponse::Status(PaymentStatus::Expired),
            ) => Self::Expired,
            Some(ClientResponse::Submit(Verdict::Rejected(rejection))) => Self::Rejected(rejection),
            Some(
                ClientResponse::Status(PaymentStatus::NotFound) | ClientResponse::Coin(CoinStatus::NotFound),
            ) => Self::NotFound,
            // The checker allows no restore to lose an ack, so it judges this like the answer that it replaces.
            Some(
                ClientResponse::Status(PaymentStatus::MaybeLost { for_good })
                | ClientResponse::Coin(CoinStatus::MaybeLost { for_good }),
            ) => match response {
                Some(ClientResponse::Status(_)) if for_good => Self::Expired,
                _ => Self::NotFound,
            },
            Some(ClientResponse::Coin(CoinStatus::Unspent(_))) => Self::Unspent,
            Some(ClientResponse::Coin(CoinStatus::SpentOrMissing)) => Self::Spent,
            Some(
                ClientResponse::Submit(Verdict::Retry(retry))
                | ClientResponse::Status(PaymentStatus::Unavailable(retry))
                | ClientResponse::Coin(CoinStatus::Unavailable(retry)),
            ) => Self::NotNow(retry.reason),
        }
    }
}

impl fmt::Debug for ShortId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for ShortCoinId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}:{}", self.parent, self.index)
    }
}

/// Writes one record, for any number of threads.
pub struct Recorder {
    began: Instant,
    /// The first error takes the file's place, and [`Recorder::finish`] reports it.
    file: Mutex<std::io::Result<BufWriter<File>>>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let old = tollgate_durable::head(path)?;
        ensure!(
            old.is_empty() || old.as_bytes().starts_with(MAGIC),
            "{} exists, and is not a record",
            path.display()
        );
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        let mut file = BufWriter::with_capacity(BUFFER_BYTES, file);
        file.write_all(MAGIC)?;
        Ok(Self { began: Instant::now(), file: Mutex::new(Ok(file)) })
    }

    pub fn time(&self, at: Instant) -> Micros {
        at.saturating_duration_since(self.began).as_micros() as Micros
    }

    pub fn now(&self) -> Micros {
        self.time(Instant::now())
    }

    pub fn write(&self, entry: &RecordEntry) {
        self.append(|file| entry.serialize(file));
    }

    /// Writes several entries while taking the lock only once.
    pub fn write_all(&self, entries: impl Iterator<Item = RecordEntry>) {
        let mut bytes = Vec::new();
        entries.for_each(|entry| entry.serialize(&mut bytes).expect("a vector takes any bytes"));
        self.append(|file| file.write_all(&bytes));
    }

    fn append(&self, write: impl FnOnce(&mut BufWriter<File>) -> std::io::Result<()>) {
        let mut file = self.file.lock();
        if let Ok(Err(error)) = file.as_mut().map(write) {
            *file = Err(error);
        }
    }

    pub fn finish(&self) -> Result<()> {
        self.write(&RecordEntry::End);
        self.flush()
    }

    pub fn flush(&self) -> Result<()> {
        match &mut *self.file.lock() {
            Ok(file) => file.flush().context("writing the record"),
            Err(error) => anyhow::bail!("writing the record: {error}"),
        }
    }
}

/// Calls `each` with every entry of the record at `path`. A torn last entry is left out.
pub fn read(path: &Path, mut each: impl FnMut(&RecordEntry)) -> Result<()> {
    let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
    let mut file = BufReader::with_capacity(BUFFER_BYTES, file);
    let mut magic = [0; MAGIC.len()];
    let is_record = file.read_exact(&mut magic).is_ok() && magic == MAGIC;
    ensure!(is_record, "{} is not a record that this version can read", path.display());
    while !file.fill_buf()?.is_empty() {
        match RecordEntry::deserialize_reader(&mut file) {
            Ok(entry) => each(&entry),
            Err(_) if file.fill_buf()?.is_empty() => break,
            Err(error) => return Err(error).with_context(|| format!("{} is damaged", path.display())),
        }
    }
    Ok(())
}
