//! Writing the lists of expired IDs that lanes hand out.

use std::sync::Arc;

use tollgate_archive::{AcceptedId, Writer, Written};
use tollgate_lane::SealOutcome;
use tollgate_multiraft::disk::ExpiredRows;

use crate::archiver::Archiver;
use crate::clones::read_back;

/// Returns at once. The shard's lane is told the outcome, whatever it is.
pub fn start_seal(archiver: &Arc<Archiver>, mut expired: ExpiredRows) {
    let (archive, archiver) = (&archiver.archive, archiver.clone());
    archive.spawn(async move {
        let ExpiredRows { group, range, .. } = &expired;
        let (group, range, expiries) = (*group, *range, expired.expiries.start.0..expired.expiries.end.0);
        let rows = std::mem::take(&mut expired.rows).into_iter();
        let ids = rows.map(|(id, record)| AcceptedId { id, serial: record.serial, outputs: record.outputs });
        let writer = Writer { node: archiver.settings.node, group };
        let seal = async {
            archiver.archive.stores.seal(writer, range, expiries.clone(), ids.collect()).await?;
            read_back(&archiver, Written::Sealed { range, expiries }).await
        };
        let sealed = archiver.archive.lease.covering(seal).await;
        archiver.archive.health.note_seal(group, sealed.as_ref().err());
        archiver.lanes.finish_seal(group, SealOutcome::of(&expired, sealed.is_ok()));
    });
}
