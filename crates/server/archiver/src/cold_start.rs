//! Comparing a shard with the archive after most of its witnesses have restarted, since all their disks may be old ones.
//!
//! The shard serves only once [every store](tollgate_archive::hear_stores) has shown two things: its own stream ends within its
//! spool, and it knows what each payment above its watermark has done to its range. A payment under a claim that it has
//! forgotten is always above that watermark. `cold_start` in `tollgate-witness-model` checks these rules.
//!
//! The comparison only reads, and asks no other node. So neither a full store nor a silent panel holds it up. A shard that fails
//! it [tells the stores](Archive::note_went_back), for a restore to find.

use std::time::Duration;

use futures::{TryStreamExt, future::join_all};
use tokio::time::timeout;
use tollgate_archive::{Accepted, Archive, Error, Heard, Mirror, Recent, compute, hear_stores};
use tollgate_lane::{Upload, UploadOutcome};
use tollgate_payment::{Payment, SignedPayment};
use tollgate_topology::{GroupId, IdRange, Incarnation};

use crate::archiver::Archiver;
use crate::health::Work;

/// A store that hangs delays the alarm by this much.
const NOTE_WITHIN: Duration = Duration::from_secs(5);

/// What a store has, and the shard lacks.
enum Loss {
    OwnRecord,
    Payment(tollgate_payment::PaymentId),
}

struct Check<'a> {
    archiver: &'a Archiver,
    group: GroupId,
    upload: &'a Upload,
}

pub(super) async fn check(
    archiver: &Archiver,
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
    async fn read(&self, number: usize, store: &Archive) -> Result<Option<Loss>, Error> {
        let identity = store.identity().await?;
        if self.archiver.archive.known.identity(number).as_ref() != Some(&identity)
            && !store.is_original().await?
        {
            return Err(Error::Untrusted);
        }
        let loss = self.find_loss(store).await?;
        if store.identity().await? == identity { Ok(loss) } else { Err(Error::Untrusted) }
    }

    async fn find_loss(&self, store: &Archive) -> Result<Option<Loss>, Error> {
        let Upload { from, slice, .. } = self.upload;
        // The range at the spool's front includes the present one.
        let range = from.cursor(store.ledger(), store.epoch().number).range;
        let opened = self.archiver.archive.stores.stores().iter().filter_map(Mirror::opened);
        let others = Vec::from_iter(opened.filter(|other| !std::ptr::eq(*other, store)));
        let recent = Recent { archive: store, others: &others };
        if recent.stream_passes(range.first, slice.end.position).await? {
            return Ok(Some(Loss::OwnRecord));
        }
        let mut later = recent.payments_after(slice.watermark);
        while let Some(payments) = later.try_next().await? {
            let payments = compute(move || touching(range, payments)).await;
            let forgotten = self.archiver.lanes.forgotten(self.group, payments).await.ok_or(Error::Busy)?;
            if let Some(&id) = forgotten.first() {
                return Ok(Some(Loss::Payment(id)));
            }
        }
        Ok(None)
    }
}

fn touching(range: IdRange, payments: Vec<Accepted>) -> Vec<Payment> {
    let decoded = payments.into_iter().filter_map(|it| SignedPayment::decode(it.signed).ok());
    let touches =
        |it: &Payment| range.contains(&it.id()) || it.inputs().any(|it| range.contains(&it.coin.payment));
    decoded.map(SignedPayment::into_payment).filter(touches).collect()
}
