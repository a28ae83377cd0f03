//! Comparing a shard with the archive after most of its witnesses have restarted, since all their disks may be old ones.
//!
//! The shard serves only once [every store](tollgate_archive::hear_stores) has shown two things: its own stream ends within its
//! spool, and it knows what each payment above its watermark has done to its range. A payment under a claim that it has
//! forgotten is always above that watermark. `cold_start` in `tollgate-witness-model` checks these rules.
//!
//! The comparison needs no write and no other node, though [it uses both](crate::readers) if it can. So neither a full store nor a silent panel holds it up. A shard that fails
//! it [tells the stores](Archive::note_went_back), for a restore to find.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use tollgate_archive::{Archive, Error, Heard, Mirror, Recent, hear_stores};
use tollgate_lane::{Upload, UploadOutcome};
use tollgate_topology::{GroupId, Incarnation};

use crate::archiver::Archiver;
use crate::health::Work;
use crate::readings::{Question, others};
use crate::shared_scan::find_forgotten;

/// A store that hangs delays the alarm by this much.
const NOTE_WITHIN: Duration = Duration::from_secs(5);

/// What a store has, and the shard lacks.
enum Loss {
    OwnRecord,
    Payment(tollgate_payment::PaymentId),
}

struct Check<'a> {
    archiver: &'a Arc<Archiver>,
    group: GroupId,
    upload: &'a Upload,
}

pub(super) async fn check(
    archiver: &Arc<Archiver>,
    group: GroupId,
    upload: &Upload,
    starts: &[Incarnation],
) -> UploadOutcome {
    let (check, health) = (Check { archiver, group, upload }, &archiver.archive.health);
    let stores = 0..archiver.archive.stores.stores().len();
    let reads = Vec::from_iter(stores.map(|number| check.hear(number)));
    let (outcome, name) = match hear_stores(reads, starts).await {
        Ok(Heard::TooFew) => return UploadOutcome::Failed,
        Ok(Heard::EveryStore | Heard::AllButTheWaived) => (UploadOutcome::Idle, None),
        Err(Loss::OwnRecord) => {
            let position = upload.slice.end.position;
            (UploadOutcome::Diverged, Some(format!("record {position} of the stream of shard {group}")))
        }
        // A deposed leader finds this too, with its spool just where its successor's is. So it must not warn the others.
        Err(Loss::Payment(id)) => (UploadOutcome::Failed, Some(format!("payment {id}"))),
    };
    health.note_checked(group);
    let Some(name) = name else {
        archiver.last_losses.lock().remove(&group);
        health.note_over(Work::Upload(group));
        return outcome;
    };
    // A leader that was only deposed does not compare again before it has caught up.
    let end = upload.slice.end.position;
    if archiver.last_losses.lock().insert(group, end) == Some(end) {
        let stores = archiver.archive.stores.stores().iter().filter_map(Mirror::opened);
        // The next comparison tries again, a second later.
        _ = timeout(NOTE_WITHIN, join_all(stores.map(Archive::note_went_back))).await;
        health.note_failure(Work::Upload(group), &Error::Mismatch { name });
    }
    outcome
}

impl<'a> Check<'a> {
    /// `None` if the store has failed.
    async fn hear(&self, number: usize) -> Result<Option<&'a Archive>, Loss> {
        let archive = &self.archiver.archive;
        let note = |why: Option<&Error>| {
            archive.health.note_awaited(self.group, number, archive.locations.get(number), why)
        };
        note(None);
        let Some(store) = archive.stores.stores()[number].opened() else { return Ok(None) };
        match self.read(number, store).await {
            Ok(Some(loss)) => Err(loss),
            Ok(None) => {
                archive.health.note_heard(self.group, number);
                Ok(Some(store))
            }
            Err(error) => {
                note(Some(&error));
                Ok(None)
            }
        }
    }

    /// A copy of the store may be an old one, and an empty mount point lists nothing. So neither may answer for the store.
    async fn read(&self, number: usize, store: &Archive) -> Result<Option<Loss>, Arc<Error>> {
        let identity = store.identity().await?;
        if self.archiver.archive.known.identity(number).as_ref() != Some(&identity)
            && !store.is_original().await?
        {
            return Err(Error::Untrusted.into());
        }
        let loss = self.find_loss(number, store).await?;
        if store.identity().await? == identity { Ok(loss) } else { Err(Error::Untrusted.into()) }
    }

    async fn find_loss(&self, number: usize, store: &Archive) -> Result<Option<Loss>, Arc<Error>> {
        let Upload { from, slice, .. } = self.upload;
        // The range at the spool's front includes the present one.
        let range = from.cursor(store.ledger(), store.epoch().number).range;
        let recent = Recent { archive: store, others: &others(self.archiver, store) };
        let question = Question { range, watermark: slice.watermark };
        let forgotten = find_forgotten(self.archiver, number, self.group, question);
        if recent.stream_passes(range.first, slice.end.position).await? {
            return Ok(Some(Loss::OwnRecord));
        }
        Ok(forgotten.await?.map(Loss::Payment))
    }
}
