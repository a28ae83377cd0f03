//! Whether a restore has kept all that a reader was given in the epoch that it ended.
//!
//! The cut shows that, unless the epoch was started from a backup. Then the reader may have payments from below the cut that
//! are lost, or watermarks above payments that are kept. So only a place that the archive itself could have given is believed.

use futures::{StreamExt, TryStreamExt, stream};
use tollgate_archive::{Mirrors, Record};
use tollgate_feed::{FeedCursor, FeedError, FeedPlace};

use super::pace::READS_AT_ONCE;
use super::stream::ServedFeedCall;

/// A reader that is refused goes on from the time that the refusal names.
pub(super) async fn check_kept(call: &ServedFeedCall<'_>, cursor: &FeedCursor) -> Result<(), FeedError> {
    let Some((cut, epoch)) = call.cut.zip(cursor.epoch()) else { return Ok(()) };
    let stores = &call.feed.archiver.archive.stores;
    let unavailable = |error: tollgate_archive::Error| FeedError::Unavailable(error.to_string());
    let by_the_cut = cursor.places().try_for_each(|place| place.check_kept(cut));
    let may_be_misled = |it: &FeedPlace| {
        it.position > 0 && it.watermark > 0 && !it.is_ended && call.cut_without_ends().is_none()
    };
    let doubted = Vec::from_iter(cursor.places().copied().filter(may_be_misled));
    if (by_the_cut.is_ok() && doubted.is_empty()) || !stores.went_back(epoch).await.map_err(unavailable)? {
        return by_the_cut;
    }
    let checks = stream::iter(doubted).map(|place| follows_its_record(stores, place));
    if by_the_cut.is_ok()
        && checks.buffer_unordered(READS_AT_ONCE).try_all(std::future::ready).await.map_err(unavailable)?
    {
        return Ok(());
    }
    Err(FeedError::RolledBack(format!(
        "epoch {epoch} was started from a backup, so go on as if it was cut at timestamp 0"
    )))
}

/// Whether the archive has a record just before the place, whose time is the place's watermark.
async fn follows_its_record(stores: &Mirrors, place: FeedPlace) -> tollgate_archive::Result<bool> {
    let position = place.position - 1;
    // That record is a split, which takes no serial, or a payment.
    for serial in [place.serial, place.serial.saturating_sub(1)] {
        if let Some(segment) = stores.segment_holding(place.epoch, place.shard(), position, serial).await? {
            let (records, _) = stores.read_records(&segment, position, 0).await?;
            return Ok(records.first().is_some_and(|record| match record {
                Record::Payment(payment) => payment.timestamp == place.watermark,
                Record::Split(split) => split.watermark == place.watermark,
            }));
        }
    }
    Ok(false)
}
