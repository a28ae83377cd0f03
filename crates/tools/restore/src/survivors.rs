//! Reading the payments beyond the cut, from the archive and from the tails that salvage and followers have stored.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use borsh::BorshDeserialize;
use futures::{StreamExt, future::try_join_all, stream};
use tollgate_archive::{Accepted, Error, Finding, StreamCursor, Tail, Tails};
use tollgate_export::StreamEnd;
use tollgate_multiraft::Election;
use tollgate_payment::{Backend, Ledger, PaymentId, PublicKey, SignedPayment, Verifier};
use tollgate_topology::IdRange;

use crate::ballot::Ballot;
use crate::closure::Survivor;
use crate::ends::{self, End, Span};
use crate::old_epoch::decode;
use crate::progress::step;
use crate::ranges::covers;
use crate::{OldCluster, OldEpoch};

const FILES_AT_ONCE: usize = 16;
/// Payments that are further apart are looked for by separate searches of the archive.
const SEARCH_BEYOND_US: u64 = 60_000_000;

pub(crate) struct Survivors {
    /// In the order of their timestamps.
    pub wanted: Vec<Survivor>,
    pub archived: Vec<StreamEnd>,
    /// The ends of the streams whose splits are not archived.
    pub unattached: Vec<StreamCursor>,
    pub ends: Vec<End>,
    /// How many payments only tails have.
    pub unarchived: u64,
    /// How many are left out because too few of their shard's disks are salvaged.
    pub unproved: u64,
    /// The ranges of those `ends` that no disk is proved to have reached.
    pub open: Vec<IdRange>,
}

/// The payments beyond the cut that have been read, by which each further source is checked.
struct Seen<'a> {
    cut: u64,
    believes_watermarks: bool,
    archived: &'a [StreamEnd],
    serials: HashMap<PaymentId, u64>,
    /// Those of tails, by their shard and serial.
    ids: HashMap<(u32, u64), PaymentId>,
    opened_at: u64,
    /// The payments of tails at or below the cut whose serials are archived, each with its timestamp and its file's name.
    assumed: HashMap<(PaymentId, u64), (u64, Arc<str>)>,
}

impl OldEpoch {
    /// Asks once about each payment beyond `cut` whether it `is_wanted`.
    pub(crate) async fn survivors(
        &self,
        (cut, issuer): (u64, PublicKey),
        old_cluster: OldCluster,
        mut is_wanted: impl FnMut(&Accepted) -> bool,
    ) -> Result<Survivors> {
        let (progress, mut wanted) = (step("Reading the payments beyond the cut", "payments"), Vec::new());
        let mut visit = |accepted: Accepted| {
            progress.inc(1);
            wanted.extend(Some(accepted).filter(&mut is_wanted));
        };
        let files = self.tail_files(if self.went_back { 0 } else { cut }).await?;
        let mut serials = HashMap::new();
        let read = self.source.visit_payments(IdRange::ALL, cut + 1..=u64::MAX, |it| {
            serials.extend((!files.is_empty()).then_some((it.id, it.serial)));
            visit(it);
        });
        let archived = read.await?;
        let (unattached_tails, unattached) = self.unattached(&archived).await?;
        // The marks of a retired cluster know better.
        let Election { won, undecided, complete } = Ballot::count(match old_cluster {
            OldCluster::Retired | OldCluster::LeftRunning if !self.went_back => Vec::new(),
            _ => self.ballots().await?,
        });
        let taken = won.into_iter().flatten().collect();
        let others = [
            ("a stream whose split is not archived", unattached_tails),
            ("a file of tails/*/*/logs or tails/*/*/ballots", taken),
        ];

        let (believes_watermarks, mut spans) = (!self.went_back, Vec::new());
        let mut seen = Seen {
            cut,
            believes_watermarks,
            archived: &archived,
            serials,
            ids: HashMap::new(),
            opened_at: self.opened_at(),
            assumed: HashMap::new(),
        };
        let ledger = Ledger { id: self.source.signing_ledger(u64::MAX), issuer };
        let mut verifier = Verifier::new(ledger, Backend::fastest(), rand::random());
        let read = async |(name, copies): &(String, Vec<Tails>)| (name.clone(), read_any(name, copies).await);
        let mut files = stream::iter(&files)
            .map(read)
            .buffered(FILES_AT_ONCE)
            .chain(stream::iter(others.map(|(name, tails)| (name.to_owned(), Ok(tails)))));
        while let Some((name, tails)) = files.next().await {
            let name = Arc::<str>::from(name);
            let mut take = |tails: Vec<Tail>| {
                // A drill's cluster has the same ledger ID and epoch as a real restore would, but other signatures.
                if let Some(last) =
                    tails.iter().filter_map(|it| it.payments.last()).max_by_key(|it| it.timestamp)
                {
                    let signed = SignedPayment::decode(last.signed.clone())?;
                    let is_own = last.timestamp <= self.opened_at() || verifier.verify([&signed])[0].is_ok();
                    ensure!(is_own, "its payments are signed for another ledger");
                }
                for tail in tails {
                    spans.push(Span::of(&tail));
                    for payment in tail.payments {
                        if seen.is_new(&name, tail.range, &payment)? {
                            visit(payment);
                        }
                    }
                }
                Ok(())
            };
            take(tails.map_err(|error| unreadable(&name, error))?).with_context(|| unusable(&name))?;
        }
        self.check_archived(std::mem::take(&mut seen.assumed)).await?;
        let undecided = undecided.iter().flatten().flat_map(|it| &it.payments).filter(|it| !seen.has(it));
        let unproved = HashSet::<_>::from_iter(undecided.map(|it| it.id)).len() as u64;

        let (unarchived, ends) = (seen.ids.len() as u64, ends::join(&archived, spans));
        let is_open = |end: &&End| !(end.is_last && believes_watermarks || covers(&complete, end.held.range));
        let open = ends.iter().filter(is_open).map(|it| it.held.range).collect();
        wanted.sort_unstable_by_key(|it| (it.timestamp, it.id));
        let survivor = |it: Accepted| Ok(Survivor { timestamp: it.timestamp, payment: decode(it)? });
        Ok(Survivors {
            wanted: wanted.into_iter().map(survivor).collect::<Result<_>>()?,
            archived,
            unattached,
            ends,
            unarchived,
            unproved,
            open,
        })
    }

    /// A cluster that was started from a backup gives serials out again, whether or not anybody has noticed. So an archived serial
    /// does not show that a payment is archived.
    async fn check_archived(&self, mut assumed: HashMap<(PaymentId, u64), (u64, Arc<str>)>) -> Result<()> {
        let mut times = Vec::from_iter(assumed.values().map(|(time, _)| *time));
        times.sort_unstable();
        // After such a start, a payment may follow a watermark that is above it.
        for run in times.chunk_by(|a, b| self.went_back || b - a < SEARCH_BEYOND_US) {
            let window = run[0]..=if self.went_back { u64::MAX } else { run[run.len() - 1] };
            let _progress = step("Comparing salvaged payments with the archive", "");
            self.source
                .visit_payments(IdRange::ALL, window, |it| _ = assumed.remove(&(it.id, it.serial)))
                .await?;
        }
        let first = assumed.into_iter().min_by_key(|(_, (time, _))| *time);
        first.map_or(Ok(()), |((id, _), (_, file))| Err(contradiction(id).context(unusable(&file))))
    }

    /// The time up to which the archive has every payment that is at hand.
    pub(crate) async fn complete_until(
        &self,
        issuer: PublicKey,
        old_cluster: OldCluster,
        scratch: &Path,
    ) -> Result<u64> {
        let claimed = self.follow(scratch).await?;
        let mut complete = claimed;
        if self.went_back {
            let lower = |it: &Accepted| {
                complete = complete.min(it.timestamp - 1);
                false
            };
            self.survivors((claimed, issuer), old_cluster, lower).await?;
        }
        Ok(complete)
    }

    /// Each file of tails that may matter, with the stores that have it.
    async fn tail_files(&self, cut: u64) -> Result<Vec<(String, Vec<Tails>)>> {
        let mut files = BTreeMap::<String, Vec<Tails>>::new();
        for store in self.tails().chain(self.followers.iter().cloned()) {
            for (name, _) in store.list().await?.into_iter().filter(|(_, time)| *time > cut) {
                files.entry(name).or_default().push(store.clone());
            }
        }
        Ok(files.into_iter().collect())
    }

    async fn ballots(&self) -> Result<Vec<Ballot>> {
        let stores = Vec::from_iter(self.tails());
        let ends = self.read_salvaged(try_join_all(stores.iter().map(Tails::list_log_ends)).await?.concat());
        let mut ballots = Vec::from_iter(ends.await?.into_iter().map(Ballot::Both));
        let names = try_join_all(stores.iter().map(Tails::list_ballots)).await?.concat();
        ballots.extend(self.read_salvaged::<Ballot>(names).await?);
        Ok(ballots)
    }

    /// Reads each of these files of salvage once, from any store that has it.
    pub(crate) async fn read_salvaged<T: BorshDeserialize>(&self, names: Vec<String>) -> Result<Vec<T>> {
        let (stores, mut files) = (Vec::from_iter(self.tails()), Vec::new());
        for name in BTreeSet::from_iter(names) {
            let found = Finding::ask_in_turn(stores.iter().map(|it| it.read_salvaged(&name))).await;
            files.extend(found.known().map_err(|error| unreadable(&name, error))?);
        }
        Ok(files)
    }
}

async fn read_any(name: &str, copies: &[Tails]) -> Result<Vec<Tail>, Error> {
    let read = async |copy: &Tails| Ok(Some(copy.read(name).await?).filter(|it| !it.is_empty()));
    Ok(Finding::ask_in_turn(copies.iter().map(read)).await.known()?.unwrap_or_default())
}

/// Nobody is told to delete a file because its store has failed for a moment.
fn unreadable(name: &str, error: Error) -> anyhow::Error {
    let advice = if error.is_transient() { format!("cannot read {name}; try again") } else { unusable(name) };
    anyhow::Error::new(error).context(advice)
}

fn contradiction(id: PaymentId) -> anyhow::Error {
    anyhow!("its payment {id} contradicts another source")
}

fn unusable(name: &str) -> String {
    format!("cannot use {name}. Salvage its disk again, or delete it from every store to go on without it")
}

impl Seen<'_> {
    fn archived_end(&self, id: &PaymentId) -> StreamEnd {
        self.archived[self.archived.partition_point(|it| it.cursor.range.last < id.prefix())]
    }

    fn has(&self, payment: &Accepted) -> bool {
        payment.serial <= self.archived_end(&payment.id).cursor.serial
            || self.serials.contains_key(&payment.id)
    }

    /// It fails if the payment, which a shard of this `range` accepted, cannot be of one history with the others.
    fn is_new(
        &mut self,
        file: &Arc<str>,
        range: IdRange,
        &Accepted { id, serial, timestamp, .. }: &Accepted,
    ) -> Result<bool> {
        let end = self.archived_end(&id);
        let (known, is_archived) = (self.serials.get(&id).copied(), serial <= end.cursor.serial);
        let fits = match is_archived {
            true => timestamp <= self.cut || known == Some(serial),
            false if self.believes_watermarks && timestamp <= end.watermark.max(self.cut) => false,
            false => {
                known.is_none_or(|it| it == serial)
                    && *self.ids.entry((range.first, serial)).or_insert(id) == id
            }
        };
        ensure!(fits, contradiction(id));
        if is_archived && known != Some(serial) && timestamp > self.opened_at {
            self.assumed.insert((id, serial), (timestamp, file.clone()));
        }
        Ok(!is_archived && self.serials.insert(id, serial).is_none())
    }
}
