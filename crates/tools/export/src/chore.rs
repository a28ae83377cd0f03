//! Work for a restore or an audit, divided into shares. Any process may do a share, any number of times.

use std::collections::{BTreeSet, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tollgate_archive::Accepted;
use tollgate_archive::exports::{Encoded, Folder, Stage, Stamp};
use tollgate_payment::{Ledger, PaymentId};
use tollgate_topology::IdRange;

use crate::changes::{Changes, Rows, Sorter, Step};
use crate::digest::{Digest, DigestKey};
use crate::manifest::{Frontier, Run};
use crate::merge::Merge;
use crate::run::Sink;
use crate::seals::Expired;
use crate::serials::Stretch;
use crate::stores::Stores;
use crate::tasks::spawn;
use crate::unspent::{Request, span_of};
use crate::{IdWindow, Limits, Outline, Result, Slice, Source, Tally, Unspent, walk};

pub(crate) const CHORE_SUFFIX: &str = ".chore.json";
/// The files of chores have this in place of an epoch, and the time at which their command began. So no manifest outdates them.
const NO_EPOCH: u32 = 999_999;
const ABANDONED_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);
/// How often a process that is doing a share asks whether another has done it.
const ASK_IF_NEEDED_EVERY: Duration = Duration::from_secs(10);

pub(crate) fn new_stamp() -> Stamp {
    let time = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    Stamp { epoch: NO_EPOCH, time, stage: Stage::Changes }
}

pub(crate) fn is_abandoned(stamp: Stamp) -> bool {
    stamp.epoch == NO_EPOCH
        && Duration::from_micros(new_stamp().time.saturating_sub(stamp.time)) > ABANDONED_AFTER
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Chore {
    /// The start of its files' names.
    pub name: String,
    /// The last of the history that it reads.
    pub epoch: u32,
    /// Worker `n` does every share whose remainder by this is `n`.
    pub workers: usize,
    pub task: Task,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Task {
    /// Follows the streams to their ends, by the heads of their segments.
    Follow { from: Frontier, shares: usize },
    /// Sorts the step's spends.
    Spends { step: Step, shares: usize },
    /// Checks the step's signatures, and takes the digest of its coins and spends.
    Verify { step: Step, shares: usize, ledger: Ledger, key: DigestKey },
    /// Counts each range of each share, less the coins that `spent` spends. The shares also divide the `stretches`.
    CountCoins {
        outline: Box<Outline>,
        stretches: Vec<Stretch>,
        shares: Vec<Vec<IdRange>>,
        spent: Run,
        window: Option<IdWindow>,
        key: Option<DigestKey>,
    },
    /// Finds the payments that `sought` names, and that are not in the window up to `time`.
    Seek { sought: Run, shares: Vec<IdRange>, window: IdWindow, time: u64 },
    /// Counts the IDs of the window up to `time`, from the streams alone.
    CountIds { shares: Vec<IdRange>, window: IdWindow, time: u64 },
    /// Finds the first payment up to `cut` whose ID was in the window by `time` already.
    FindRepeats { shares: Vec<IdRange>, window: IdWindow, time: u64, cut: u64 },
    /// Compares the sealed files with the streams.
    CompareSeals { shares: Vec<IdRange>, expired: Expired },
}

/// What a share has found.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Share {
    pub changes: Changes,
    pub counts: Vec<Count>,
    pub absent: Vec<PaymentId>,
    /// The payments among which the `counts` have sought their IDs.
    pub candidates: u64,
    /// Summed over all shares, it must be the same.
    #[serde(default)]
    pub by_serials: u64,
    pub ids: u64,
    /// With its timestamp.
    pub first_repeat: Option<(u64, PaymentId)>,
    pub first_wrong_seal: Option<u32>,
}

/// What a range of IDs has.
#[derive(Debug, Clone, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct Count {
    pub tally: Tally,
    /// The accepted IDs in the window.
    pub ids: u64,
    pub(crate) digest: Digest,
}

/// What a process brings to its shares.
#[derive(Clone)]
pub(crate) struct Bench {
    pub source: Source,
    /// Where the runs that pass between shares lie.
    pub commons: Stores,
    pub scratch: PathBuf,
    pub limits: Limits,
}

impl Chore {
    pub fn shares(&self) -> usize {
        match &self.task {
            Task::Follow { shares, .. } | Task::Spends { shares, .. } | Task::Verify { shares, .. } => {
                *shares
            }
            Task::CountCoins { shares, .. } => shares.len(),
            Task::Seek { shares, .. }
            | Task::CountIds { shares, .. }
            | Task::FindRepeats { shares, .. }
            | Task::CompareSeals { shares, .. } => shares.len(),
        }
    }

    pub fn file(&self) -> String {
        format!("{}/{}{CHORE_SUFFIX}", Folder::Work, self.name)
    }

    pub fn share_file(&self, share: usize) -> String {
        format!("{}/{}.{share}.json", Folder::Chores, self.name)
    }

    pub fn shares_of(&self, worker: usize) -> Vec<usize> {
        (0..self.shares()).filter(|share| share % self.workers == worker).collect()
    }

    /// Leaves the result of each share in the commons. It drops a share once that result is there, or the chore is over. It gives
    /// `on_done` the others.
    pub async fn work_on(
        self: &Arc<Self>,
        bench: &Bench,
        shares: Vec<usize>,
        on_done: impl Fn(usize),
    ) -> Result<()> {
        let work = |share| spawn(self.clone().do_once(bench.clone(), share));
        let mut outcomes = stream::iter(shares).map(work).buffer_unordered(bench.limits.tasks);
        while let Some(done) = outcomes.try_next().await? {
            done.into_iter().for_each(&on_done);
        }
        Ok(())
    }

    async fn do_once(self: Arc<Self>, bench: Bench, share: usize) -> Result<Option<usize>> {
        let (name, source) = (self.share_file(share), &bench.source);
        let has = async |name: String| {
            source.read_json::<serde::de::IgnoredAny>(&name).await.map(|it| it.is_some())
        };
        let is_needed = async || Result::<_>::Ok(!has(name.clone()).await? && has(self.file()).await?);
        if !is_needed().await? {
            return Ok(None);
        }
        // Otherwise a slow worker would also be late for the next chore.
        let overtaken = async {
            sleep(ASK_IF_NEEDED_EVERY).await;
            while is_needed().await.unwrap_or(true) {
                sleep(ASK_IF_NEEDED_EVERY).await;
            }
        };
        let result = tokio::select! {
            result = self.clone().do_share(bench.clone(), share) => result?,
            () = overtaken => return Ok(None),
        };
        source.stores.write(&Encoded::json(source.ledger(), name, &result)).await?;
        Ok(Some(share))
    }

    pub async fn do_share(self: Arc<Self>, bench: Bench, number: usize) -> Result<Share> {
        let Bench { source, commons, scratch, limits } = bench;
        let stamp = Stamp::of_file(&self.name).unwrap_or_else(new_stamp);
        let (sink, mut share) = (Sink { stores: commons.clone(), stamp, limits }, Share::default());
        match &self.task {
            Task::Follow { from, shares } => {
                let firsts = Vec::from_iter(from.streams.iter().copied().skip(number).step_by(*shares));
                // A worker may know a store that the command was told to do without.
                share.changes.streams = match source.stores.holding(&self.file()).await {
                    Some(stores) => walk::ends_of(&stores, from, firsts, u64::MAX, 0).await?,
                    None => firsts,
                };
            }
            Task::Spends { step, shares } => {
                let sorter = Sorter::new(&source, step.clone(), sink, Rows::Spends);
                share.changes = Arc::new(sorter).sort(number, *shares).await?;
            }
            Task::Verify { step, shares, ledger, key } => {
                let sorter =
                    Sorter { key: Some(*key), ..Sorter::new(&source, step.clone(), sink, Rows::None) };
                let sorter = sorter.verifying(*ledger).await?;
                share.changes = Arc::new(sorter).sort(number, *shares).await?;
            }
            Task::CountCoins { outline, stretches, shares, spent, window, key } => {
                let ranges = &shares[number];
                // The shares themselves keep the cores busy.
                let (time, limits) = (outline.end.frontier.time, Limits { tasks: 1, ..limits });
                let request = Request {
                    slice: Slice { ranges: [span_of(ranges)].into(), window: *window },
                    outline: Some(((**outline).clone(), commons.clone())),
                    spent: Some((commons, spent.clone())),
                    ..Request::new(&source, time, &scratch, limits)
                };
                let unspent = Unspent::of(request).await?;
                for &range in ranges {
                    let (mut coins, mut count) = (unspent.range(range), Count::default());
                    while let Some(rows) = coins.next_rows().await? {
                        count.digest += key.map(|key| key.digest(&rows)).unwrap_or_default();
                    }
                    share.candidates += unspent.visit_ids(range, |_| count.ids += 1).await?;
                    share.counts.push(Count { tally: coins.tally(), ..count });
                }
                share.candidates += unspent.sorted_candidates().await;
                share.by_serials = source.count_by_serials(stretches, number, shares.len()).await?;
            }
            Task::Seek { sought, shares, window, time } => {
                let (range, mut absent) = (shares[number], BTreeSet::new());
                let mut rows = Merge::open(&[(commons, sought.clone())], range.into(), limits).await?;
                while let Some(rows) = rows.next().await? {
                    absent.extend(rows.iter().map(|row| row.payment));
                }
                if !absent.is_empty() {
                    let visit = |it: Accepted| _ = window.has(&it.id, it.timestamp) && absent.remove(&it.id);
                    source.visit_payments(range, window.after + 1..=*time, visit).await?;
                }
                share.absent = absent.into_iter().collect();
            }
            Task::CountIds { shares, window, time } => {
                let visit = |it: Accepted| share.ids += u64::from(window.has(&it.id, it.timestamp));
                source.visit_payments(shares[number], window.after + 1..=*time, visit).await?;
            }
            Task::FindRepeats { shares, window, time, cut } => {
                let (mut earlier, mut repeats) = (HashSet::new(), Vec::new());
                let note = |it: Accepted| earlier.extend(window.has(&it.id, it.timestamp).then_some(it.id));
                source.visit_payments(shares[number], window.after + 1..=*time, note).await?;
                let seek =
                    |it: Accepted| repeats.extend(earlier.contains(&it.id).then_some((it.timestamp, it.id)));
                source.visit_payments(shares[number], time + 1..=*cut, seek).await?;
                share.first_repeat = repeats.into_iter().min();
            }
            Task::CompareSeals { shares, expired } => {
                share.first_wrong_seal = source.first_wrong_seal(shares[number], *expired).await?;
            }
        }
        Ok(share)
    }
}
