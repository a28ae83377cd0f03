//! Comparing the sealed files with the streams.
//!
//! A sealed file declares that no other ID of its range and span was accepted. That is false if its shard had forgotten some, as
//! after a start from a backup. No checksum shows it, so each file's digest is compared with that of the streams' payments.

use std::collections::HashMap;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tollgate_archive::{Accepted, AcceptedId, Archive, Coverage, Error as ArchiveError, ExpirySpan};
use tollgate_payment::PaymentId;
use tollgate_topology::{FineRange, IdRange, Timestamp};

use crate::digest::{Digest, DigestKey};
use crate::{IdWindow, Result, Source};

/// A file is read whole.
const FILES_AT_ONCE: usize = 4;

/// The IDs of the window that have expired by `time`. No payment is accepted after its expiry, so the streams have them all by then.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Expired {
    pub window: IdWindow,
    pub time: u64,
}

/// The sealed files of a range, by their epochs and spans, each with the digest that the streams give it.
type Expected = HashMap<(u32, ExpirySpan), Vec<(FineRange, Digest)>>;

impl Source {
    /// The first expiry for which the present epoch has a sealed file in no store.
    pub(crate) async fn first_unsealed(&self) -> Result<u32> {
        let archives = self.stores.on_each(|it| it.in_epoch(self.epoch().number)).await?;
        Ok(Archive::first_unsealed(&archives).await?)
    }

    /// The expiries for which each epoch's sealed files answer.
    fn sealed_by(&self, Expired { window, time }: Expired) -> Vec<(u32, Range<u32>)> {
        let mut end = u32::try_from(Timestamp(time).seconds()).unwrap_or(u32::MAX);
        let newest_first = self.lineage.iter().rev().map(|(epoch, _)| {
            let expiries = epoch.ids_from().max(window.expiring_from)..end;
            end = end.min(expiries.start);
            (epoch.number, expiries)
        });
        newest_first.filter(|(_, expiries)| !expiries.is_empty()).collect()
    }

    /// The first expiry of the earliest file of which some store's copy has other IDs in `range` than the streams.
    pub(crate) async fn first_wrong_seal(&self, range: IdRange, expired: Expired) -> Result<Option<u32>> {
        let (key, epochs) = (DigestKey(rand::random()), self.sealed_by(expired));
        let sealer_of = |id: &PaymentId| {
            let sealer = epochs.iter().find(|(_, expiries)| expiries.contains(&id.expiry().0));
            sealer.filter(|_| range.contains(id)).map(|(epoch, _)| *epoch)
        };
        let mut expected = Expected::new();
        for (epoch, expiries) in &epochs {
            let listed = self.stores.on_each(|it| it.sealed_within(*epoch, expiries.clone())).await?;
            for Coverage { range: ids, span, .. } in listed.concat() {
                let files = expected.entry((*epoch, span)).or_default();
                if ids.overlaps(&range.into()) && files.iter().all(|it| it.0 != ids) {
                    files.push((ids, Digest::default()));
                }
            }
        }
        if expected.is_empty() {
            return Ok(None);
        }
        let period = self.stores.on_each(|it| async { Ok(it.manifest().period_seconds) }).await?[0];
        let add = |Accepted { id, serial, .. }| {
            let Some(epoch) = sealer_of(&id) else { return };
            for span in ExpirySpan::containing(id.expiry().0, period) {
                let files = expected.get_mut(&(epoch, span)).into_iter().flatten();
                files.filter(|it| it.0.contains(&id)).for_each(|it| it.1 += key.digest_of_id(&id, serial));
            }
        };
        self.visit_payments(range, expired.window.after + 1..=expired.time, add).await?;

        let files = expected.into_iter().flat_map(|((epoch, span), files)| {
            files.into_iter().map(move |(range, digest)| (Coverage { epoch, range, span }, digest))
        });
        let sealer_of = &sealer_of;
        let check = |(file, digest): (Coverage, Digest)| async move {
            let differs = |ids: Vec<AcceptedId>| {
                let own = ids.iter().filter(|it| sealer_of(&it.id) == Some(file.epoch));
                own.map(|it| key.digest_of_id(&it.id, it.serial)).sum::<Digest>() != digest
            };
            let copies = match self.stores.on_each(|it| it.read_sealed(&file)).await {
                // A damaged file gives no answer, and so no wrong one.
                Err(ArchiveError::Damaged { .. }) => Vec::new(),
                copies => copies?,
            };
            Result::<_>::Ok(copies.into_iter().flatten().any(differs).then_some(file.span.start))
        };
        let wrong = stream::iter(Vec::from_iter(files)).map(check).buffer_unordered(FILES_AT_ONCE);
        Ok(wrong.try_collect::<Vec<_>>().await?.into_iter().flatten().min())
    }
}
