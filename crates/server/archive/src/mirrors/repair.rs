//! Finding the files that one store has lost, and copying them from another.
//!
//! Comparing listings finds a lost or truncated file at a thousand files a request. Only [reading files back](crate::Scrub)
//! finds damaged rows, and only a shard's [walk](crate::Walk) a file that every store has lost. A file that passes its checks is never replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{FutureExt, join_all};
use tokio::time::{Instant, sleep};
use tollgate_archive_rules::{AcceptedId, Epoch, Segment, StreamCursor, names};
use tollgate_payment::LedgerId;

use super::Mirrors;
use crate::archive::{compute, decode_json};
use crate::store::Listed;
use crate::{Archive, Depth, DueFile, Error, Extent, Result, Store, Walk, frame, table};

/// A listing may have millions of names, in any order. So it is first summed up in this many buckets, and only the
/// names in buckets that differ are then held in memory.
const BUCKETS: usize = 4096;
/// A comparison looks into as many of those buckets as have about this many names. The next one takes others.
const MAX_NAMES: usize = 100_000;

/// Reading files back finds the others in time.
const MAX_SUSPECTS: usize = 64;
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// What a comparison of the stores did.
#[derive(Debug, Default)]
pub struct Comparison {
    /// About how many requests the listings took, at a thousand names each.
    pub requests: usize,
    /// The files that some store was given.
    pub restored: Vec<String>,
    /// Why some file could not be restored.
    pub fault: Option<Error>,
    /// So many names differ that some were left for the next comparison.
    pub is_partial: bool,
}

impl Comparison {
    /// Whether the stores may be those of two clusters.
    pub fn shows_a_fork(&self) -> bool {
        matches!(self.fault, Some(Error::OnlyInNewStore { .. } | Error::Mismatch { .. }))
    }
}

/// The outcome of reading one file back from every store.
#[derive(Debug)]
pub struct Verified {
    pub next: Walk,
    /// About how many bytes of rows were read.
    pub bytes: usize,
    pub restored: Vec<String>,
}

/// What two files of one name must have in common, however they are encoded.
#[derive(PartialEq)]
pub(crate) enum Content {
    Epoch(Box<Epoch>),
    Rotation(tollgate_payment::Rotation),
    Order(tollgate_payment::OrderRecord),
    /// An origin, or the end of a segment, whose hash stands for all its records.
    Cursor(StreamCursor),
    Ids(Vec<AcceptedId>),
}

impl Mirrors {
    /// Compares the whole archive, and fills the stores that have been replaced. Also returns whether they may now be believed.
    pub async fn vet_new_stores(&self) -> Result<(Comparison, bool)> {
        let mut comparison = self.compare(names::EPOCHS).await?;
        comparison.restored.extend(self.mend_side_files().await?.restored);
        // A file that seems damaged may only be throttled, and the operator gives up the old store on this verdict.
        let is_clean = comparison.fault.is_none() && !comparison.is_partial;
        Ok((comparison, is_clean))
    }

    /// Compares the names and sizes of the files below `folder`, and restores those that differ.
    pub async fn compare(&self, folder: &str) -> Result<Comparison> {
        self.compare_older(folder, Duration::ZERO).await
    }

    /// Like [`Self::compare`], but it leaves alone a file that is younger than `age` in some store, since its writer may
    /// be on the way to the others.
    pub async fn compare_older(&self, folder: &str, age: Duration) -> Result<Comparison> {
        let hasher = &RandomState::new();
        let bucket = |name: &str| hasher.hash_one(name) as usize % BUCKETS;
        let sums = self.on_all(|archive| async move {
            let mut sums = vec![(0, 0); BUCKETS];
            let add = |name: String, size| {
                if names::is_permanent(&name) {
                    let (count, sum) = &mut sums[bucket(&name)];
                    (*count, *sum) = (*count + 1, *sum ^ hasher.hash_one((&name, size)));
                }
            };
            archive.store.visit(folder, add).await.map(|()| sums)
        });
        let sums: Vec<Vec<(usize, u64)>> = sums.await?;
        let requests = sums.iter().map(|sums| 1 + sums.iter().map(|it| it.0).sum::<usize>() / 1000).sum();
        let mut comparison = Comparison { requests, ..Comparison::default() };

        let (mut differing, mut count) = (BTreeSet::new(), 0);
        for number in (0..BUCKETS).filter(|&it| sums.iter().any(|other| other[it] != sums[0][it])) {
            if count < MAX_NAMES {
                count += sums.iter().map(|sums| sums[number].0).sum::<usize>();
                differing.insert(number);
            } else {
                comparison.is_partial = true;
            }
        }
        if differing.is_empty() {
            return Ok(comparison);
        }
        comparison.requests *= 2;
        let differing = &differing;
        let listings = self.on_all(|archive| async move {
            let (mut sizes, mut pages) = (BTreeMap::new(), archive.store.pages(folder));
            while let Some(page) = pages.try_next().await? {
                for Listed { name, size, modified } in page {
                    if names::is_permanent(&name) && differing.contains(&bucket(&name)) {
                        let is_young = modified.elapsed().unwrap_or_else(|ahead| ahead.duration()) < age;
                        sizes.insert(name, (size, is_young));
                    }
                }
            }
            Ok(sizes)
        });
        let (listings, arrivals_end) = (listings.await?, Instant::now() + self.upload_skew);
        let differs = |name: &&String| {
            listings.iter().any(|it| it.get(*name) != listings[0].get(*name))
                && listings.iter().filter_map(|it| it.get(*name)).all(|(_, is_young)| !is_young)
        };
        for name in BTreeSet::from_iter(listings.iter().flat_map(BTreeMap::keys).filter(differs)) {
            let mut outcome = self.restore(name).await;
            while matches!(outcome, Err(Error::OnlyInNewStore { .. })) && Instant::now() < arrivals_end {
                sleep(LOOK_AGAIN_AFTER).await;
                outcome = self.restore(name).await;
            }
            match outcome {
                Ok(has_restored) => comparison.restored.extend(has_restored.then(|| name.to_string())),
                Err(error) if error.is_outage() => return Err(error),
                Err(_) if comparison.shows_a_fork() => {}
                Err(error) => comparison.fault = Some(error),
            }
        }
        Ok(comparison)
    }

    /// [`Archive::verify`] in every confirmed store. A file that fails in one is restored from another.
    pub async fn verify(&self, walk: Walk, extent: &Extent, depth: Depth) -> Result<Verified> {
        let checks = self.stores.iter().map(|store| store.call(|it| it.verify(walk, extent, depth)));
        let (mut passed, mut faults, mut outage) = (None, Vec::new(), None);
        for (store, outcome) in self.stores.iter().zip(join_all(checks).await) {
            match outcome {
                Ok(outcome) => passed = Some((store, outcome)),
                Err(error) if error.is_outage() || store.check_unchanged().await.is_err() => {
                    outage = Some(Error::Busy)
                }
                Err(error) => faults.push(error),
            }
        }
        let Some((donor, (next, bytes))) = passed else {
            return Err(outage.or(faults.pop()).expect("there is a store"));
        };
        let mut restored = Vec::new();
        for fault in faults {
            let name = match (&fault, walk.file) {
                (Error::Missing { name } | Error::Damaged { name, .. }, _) if names::is_permanent(name) => {
                    name.clone()
                }
                (Error::Missing { .. }, DueFile::Sealed(id)) => {
                    names::sealed(&donor.call(|it| it.coverage_of(&id)).await?.ok_or(fault)?)
                }
                _ => return Err(fault),
            };
            restored.extend(self.restore(&name).await?.then_some(name));
        }
        Ok(Verified { next, bytes, restored })
    }

    pub(super) fn note_suspect(&self, error: &Error) {
        let mut suspects = self.suspects.lock();
        if let Error::Damaged { name, .. } = error
            && names::is_permanent(name)
            && suspects.len() < MAX_SUSPECTS
        {
            suspects.insert(name.clone());
        }
    }

    /// Restores the files that reads have found damaged, which listings do not show, and returns their names. One that
    /// cannot be restored is left to the alarms of the read itself and of [`Self::verify`].
    pub async fn restore_suspects(&self) -> Vec<String> {
        let (suspects, mut restored) = (std::mem::take(&mut *self.suspects.lock()), Vec::new());
        for name in suspects {
            restored.extend(self.restore(&name).await.unwrap_or(false).then_some(name));
        }
        restored
    }

    /// Gives a file to each store in which it is absent or damaged, and returns whether there was any.
    pub async fn restore(&self, name: &str) -> Result<bool> {
        let copies = self.copies(|archive| archive.checked_file(name)).await?;
        let sound = || copies.iter().flatten().flatten();
        let donors = self.stores.iter().zip(&copies).filter(|(store, _)| !store.is_write_only());
        let Some((file, content)) = donors.flat_map(|(_, copy)| copy).flatten().next() else {
            if sound().next().is_some() {
                return Err(Error::OnlyInNewStore { name: name.into() });
            }
            return Err(copies.into_iter().find_map(Result::err).unwrap_or_else(|| Error::missing(name)));
        };
        if sound().any(|(_, other)| other != content) {
            return Err(Error::Mismatch { name: name.into() });
        }
        self.give(name, file.clone(), copies).await
    }

    /// What each store has of a file, or what is wrong with it there. It fails if a store cannot tell.
    pub(super) async fn copies<'a, T, F>(&'a self, read: impl Fn(&'a Archive) -> F) -> Result<Vec<Result<T>>>
    where
        F: Future<Output = Result<T>>,
    {
        let unless_transient = |copy: Result<T>| match copy {
            Err(error) if error.is_transient() => Err(error),
            copy => Ok(copy),
        };
        self.on_all(|archive| read(archive).map(unless_transient)).await
    }

    /// Writes the file to each store that has no sound copy, and returns whether there was any.
    pub(super) async fn give<T>(
        &self,
        name: &str,
        file: Bytes,
        copies: Vec<Result<Option<T>>>,
    ) -> Result<bool> {
        let mut has_restored = false;
        for (store, copy) in self.stores.iter().zip(copies) {
            has_restored |= match copy {
                Ok(Some(_)) => false,
                Ok(None) => store.call(|it| it.store.create(name, file.clone())).await?,
                Err(Error::Damaged { .. }) => {
                    store.call(|it| it.store.replace(name, file.clone())).await.map(|()| true)?
                }
                Err(error) => return Err(error),
            };
        }
        Ok(has_restored)
    }
}

impl Archive {
    /// A permanent file, with every checksum and hash checked.
    pub(crate) async fn checked_file(&self, name: &str) -> Result<Option<(Bytes, Content)>> {
        checked_file(&self.store, self.ledger(), name).await
    }
}

pub(crate) async fn checked_file(
    store: &Store,
    ledger: LedgerId,
    name: &str,
) -> Result<Option<(Bytes, Content)>> {
    let Some(file) = store.get(name).await? else { return Ok(None) };
    let name = name.to_owned();
    compute(move || {
        let content = if names::parse_rotation(&name).is_some() {
            Content::Rotation(decode_json(&name, Some(ledger), &file)?)
        } else if names::parse_order(&name).is_some() {
            Content::Order(decode_json(&name, Some(ledger), &file)?)
        } else if name.ends_with(".json") {
            Content::Epoch(decode_json(&name, Some(ledger), &file)?)
        } else if !name.ends_with(".parquet") {
            Content::Cursor(frame::decode(&name, ledger, &file)?)
        } else if name.contains("/ids/") {
            Content::Ids(table::decode(&name, ledger, &file)?.1)
        } else {
            let (header, payments) = table::decode(&name, ledger, &file)?;
            Segment { header, payments }.check().map_err(|rule| Error::damaged(&name, rule))?;
            Content::Cursor(header.end)
        };
        Ok(Some((file, content)))
    })
    .await
}
