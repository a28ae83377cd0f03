//! An archive as one history: an epoch, and what it keeps of those before it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use tollgate_archive::exports::Stamp;
use tollgate_archive::{
    Archive, ArchiveManifest, Epoch, EpochCut, Error as ArchiveError, Segment, Store, StreamCursor, names,
};
use tollgate_payment::{Input, LedgerId};

use crate::changes::Step;
use crate::manifest::{Frontier, Manifest, Place};
use crate::stores::{Stores, any_of};
use crate::{Error, Result, walk};

/// Any file is read from any store that has it. Cloning is cheap.
#[derive(Clone)]
pub struct Source {
    pub(crate) stores: Stores,
    /// Oldest first, each with the time at which the next one cuts it.
    pub(crate) lineage: Arc<[(Epoch, Option<u64>)]>,
}

/// What is left of one epoch.
pub(crate) struct Leg {
    pub from: Frontier,
    /// Nothing of the epoch has been counted yet, not even its cover.
    pub is_first: bool,
    pub cut: Option<u64>,
}

impl Source {
    /// Opens `epoch`, or else the latest. It writes nothing, and needs only one of the stores to answer.
    pub async fn open(stores: Vec<Store>, epoch: Option<u32>) -> Result<Self> {
        let described = any_of(join_all(stores.iter().map(Archive::describe)).await)?;
        Self::described(described, stores, epoch)
    }

    /// Like [`Self::open`], for a caller that acts on what is absent. It fails, now and later, rather than do without a store.
    pub async fn open_all(stores: Vec<Store>, epoch: Option<u32>) -> Result<Self> {
        let source =
            Self::described(try_join_all(stores.iter().map(Archive::describe)).await?, stores, epoch)?;
        Ok(Self { stores: source.stores.needing_all(), ..source })
    }

    fn described(
        described: Vec<(ArchiveManifest, Vec<Epoch>)>,
        stores: Vec<Store>,
        epoch: Option<u32>,
    ) -> Result<Self> {
        let missing = || ArchiveError::Missing { name: names::MANIFEST.into() };
        let expected = described.first().ok_or_else(missing)?.0.ledger;
        if let Some(found) = described.iter().map(|it| it.0.ledger).find(|ledger| *ledger != expected) {
            return Err(ArchiveError::OtherLedger { name: names::MANIFEST.into(), found, expected }.into());
        }
        let epochs = Vec::from_iter(described.into_iter().flat_map(|(_, epochs)| epochs));
        Self::of(Stores::new(expected, stores), &epochs, epoch)
    }

    /// The same stores at their latest epoch.
    pub(crate) async fn latest(&self) -> Result<Self> {
        self.at_epoch(None).await
    }

    pub(crate) async fn at_epoch(&self, epoch: Option<u32>) -> Result<Self> {
        Self::of(self.stores.clone(), &self.stores.on_each(Archive::epochs).await?.concat(), epoch)
    }

    /// It repeats a call that fails in a way that may pass.
    pub fn patient(&self) -> Self {
        Self { stores: self.stores.clone().patient(), ..self.clone() }
    }

    /// For one of many readers. They are [patient](Self::patient), draw evenly on all stores, and keep few reads open.
    pub fn as_reader(&self, number: usize) -> Self {
        Self { stores: self.stores.clone().in_crowd(number), ..self.clone() }
    }

    fn of(stores: Stores, epochs: &[Epoch], last: Option<u32>) -> Result<Self> {
        let last = last.or(epochs.iter().map(|epoch| epoch.number).max()).unwrap_or(0);
        let (mut lineage, mut next) = (Vec::new(), Some((last, None)));
        while let Some((number, cut)) = next {
            let epoch = epochs.iter().find(|epoch| epoch.number == number);
            let epoch = epoch.ok_or_else(|| ArchiveError::Missing { name: names::epoch(number) })?;
            epoch.check(1).map_err(ArchiveError::from)?;
            next = match epoch.predecessor.as_ref().map(|it| (it.epoch, &it.cut)) {
                None => None,
                Some((earlier, EpochCut::Time(time))) => Some((earlier, Some(*time))),
                Some(_) => return Err(Error::CutBySerials(number)),
            };
            lineage.insert(0, (epoch.clone(), cut));
        }
        let stores = stores.with_epochs(lineage.iter().map(|(epoch, _)| epoch.clone()));
        Ok(Self { stores, lineage: lineage.into() })
    }

    pub fn ledger(&self) -> LedgerId {
        self.stores.ledger()
    }

    /// The ledger for which a payment with this timestamp is signed. A drill has one of its own.
    pub fn signing_ledger(&self, timestamp: u64) -> LedgerId {
        let mut openings = self.lineage.iter().filter_map(|(epoch, _)| epoch.opening.as_ref());
        openings.rfind(|it| it.time < timestamp).and_then(|it| it.drill).unwrap_or(self.ledger())
    }

    pub fn epoch(&self) -> &Epoch {
        &self.lineage.last().expect("there is an epoch").0
    }

    /// The time up to which the history lies before `frontier`. An epoch's streams begin at time 0, but all that is kept of the
    /// earlier epochs comes before them.
    pub(crate) fn time_of(&self, frontier: &Frontier) -> u64 {
        let earlier = self.lineage.iter().filter(|(epoch, _)| epoch.number < frontier.epoch);
        earlier.filter_map(|(_, cut)| *cut).fold(frontier.time, u64::max)
    }

    /// Whether the epoch's cluster was started from a backup.
    pub async fn went_back(&self) -> Result<bool> {
        Ok(self.stores.went_back(self.epoch().number).await?)
    }

    /// Like [`Archive::segment_at`].
    pub async fn segment_at(&self, cursor: &StreamCursor) -> Result<Option<Segment>> {
        Ok(self.stores.find(|archive| archive.segment_at(cursor)).await?)
    }

    /// The time up to which the archive has every payment of the epoch. It reads the headers since the last manifest.
    pub async fn lowest_watermark(&self) -> Result<u64> {
        walk::reach(&self.stores, &self.exported_until(u64::MAX).await?, u64::MAX, 0).await
    }

    /// Where the epoch's last manifest up to `time` ends, or else where the epoch begins.
    pub(crate) async fn exported_until(&self, time: u64) -> Result<Frontier> {
        let latest = self.latest_manifest(time, &BTreeSet::new()).await?.map(|it| it.frontier);
        Ok(latest.filter(|it| it.epoch == self.epoch().number).unwrap_or_else(|| self.roots(self.epoch())))
    }

    /// Where the history goes on after `reached`, or where it begins.
    pub(crate) fn leg_after(&self, reached: Option<&Frontier>) -> Leg {
        let is_left = |(epoch, cut): &&(Epoch, Option<u64>)| {
            reached.is_none_or(|it| {
                epoch.number > it.epoch || (epoch.number == it.epoch && *cut != Some(it.time))
            })
        };
        let (epoch, cut) = self.lineage.iter().find(is_left).expect("the last epoch has no cut");
        let within = reached.filter(|it| it.epoch == epoch.number).cloned();
        Leg { is_first: within.is_none(), from: within.unwrap_or_else(|| self.roots(epoch)), cut: *cut }
    }

    /// The next step from `reached` toward `time` in the last epoch, unless it is there.
    pub(crate) fn step_after(&self, reached: Option<&Frontier>, time: u64) -> Option<Step> {
        let Leg { from, is_first, cut } = self.leg_after(reached);
        let to = cut.unwrap_or(time);
        (is_first || from.time < to).then_some(Step { from, to, is_first })
    }

    pub(crate) fn roots(&self, epoch: &Epoch) -> Frontier {
        let origins = epoch
            .roots
            .iter()
            .map(|it| StreamCursor::origin(self.ledger(), epoch.number, it.range, it.serial));
        let streams = origins.map(|cursor| Place { cursor, watermark: 0 }).collect();
        Frontier { epoch: epoch.number, time: 0, streams }
    }

    /// The coins that an epoch of the lineage begins with, beyond those of its predecessor.
    pub(crate) fn cover(&self, epoch: u32) -> &[Input] {
        self.lineage.iter().find(|it| it.0.number == epoch).map_or(&[], |(epoch, _)| cover(epoch))
    }

    /// Whether the history, as far as `time`, goes through the ledger that has this stamp.
    pub(crate) fn passes(&self, stamp: Stamp, time: u64) -> bool {
        self.lineage
            .iter()
            .any(|(epoch, cut)| epoch.number == stamp.epoch && stamp.time <= cut.unwrap_or(time))
    }

    /// The manifests that the history goes through as far as `time`, oldest first.
    pub(crate) async fn manifests(&self, time: u64) -> Result<BTreeSet<Stamp>> {
        let listed = self.stores.on_each(|archive| archive.exports().manifests()).await?;
        Ok(listed.into_iter().flatten().filter(|stamp| self.passes(*stamp, time)).collect())
    }

    /// The last of those that can be read, and names no file that is `lost`.
    pub(crate) async fn latest_manifest(
        &self,
        time: u64,
        lost: &BTreeSet<String>,
    ) -> Result<Option<Manifest>> {
        for stamp in self.manifests(time).await?.into_iter().rev() {
            if let Some(manifest) = self.manifest(stamp).await?
                && !manifest.files().any(|file| lost.contains(&file.name))
            {
                return Ok(Some(manifest));
            }
        }
        Ok(None)
    }

    /// One that rests on a false watermark counts as absent, and so is made again.
    pub(crate) async fn manifest(&self, stamp: Stamp) -> Result<Option<Manifest>> {
        match self.read_json::<Manifest>(&stamp.manifest()).await?.filter(|it| it.stamp() == stamp) {
            Some(manifest) if walk::has_missed_payments(&self.stores, &manifest.frontier).await? => Ok(None),
            manifest => Ok(manifest),
        }
    }

    /// A damaged file counts as absent, since it can be made again.
    pub(crate) async fn read_json<T: serde::de::DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        match self.stores.find(|archive| archive.exports().read_json(name)).await {
            Err(error @ ArchiveError::Damaged { .. }) => {
                tracing::warn!("{error}");
                Ok(None)
            }
            read => Ok(read?),
        }
    }
}

fn cover(epoch: &Epoch) -> &[Input] {
    epoch.opening.as_ref().map_or(&[], |opening| &opening.cover)
}
