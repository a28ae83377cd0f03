//! Writing the lists of expired IDs that lanes hand out.

use std::sync::Arc;

use tollgate_archive::{AcceptedId, Writer};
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
        let writer = Writer { node: node.id, group };
        let sealed = node.archive.stores.seal(writer, range, expiries, ids.collect()).await;
        node.archive.health.note_seal(group, sealed.as_ref().err());
        node.lanes.finish_seal(group, SealOutcome::of(&expired, sealed.is_ok()));
    });
}
