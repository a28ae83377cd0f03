//! Writing the lists of expired IDs that lanes hand out.

use std::sync::Arc;

use tollgate_archive::AcceptedId;
use tollgate_lane::SealOutcome;
use tollgate_multiraft::disk::ExpiredRows;

use crate::node::Node;

/// Returns at once. The shard's lane is told the outcome, whatever it is.
pub fn start_seal(node: &Arc<Node>, mut expired: ExpiredRows) {
    let task_node = node.clone();
    node.archive.spawn(async move {
        let (node, ExpiredRows { group, range, .. }) = (task_node, &expired);
        let (group, range, expiries) = (*group, *range, expired.expiries.start.0..expired.expiries.end.0);
        let rows = std::mem::take(&mut expired.rows).into_iter();
        let ids = rows.map(|(id, record)| AcceptedId { id, serial: record.serial, outputs: record.outputs });
        let is_sealed = match node.archive.get() {
            Some(archive) => {
                let sealed = archive.seal(range, expiries, ids.collect()).await;
                node.archive.health.note_seal(group, sealed.as_ref().err());
                sealed.is_ok()
            }
            None => false,
        };
        node.lanes.finish_seal(group, SealOutcome::of(&expired, is_sealed));
    });
}
