//! Finding an accepted payment itself: in its home's spool, or else in the archive.
//!
//! Records move only from the spool to the archive, so looking in that order cannot miss one that is on its way.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use tollgate_archive::{Accepted, Lookup, Record};
use tollgate_lane::{RecordPlace, SpoolRead};
use tollgate_payment::{PaymentId, PaymentRecord};
use tollgate_topology::ClientId;

use super::reads::{fetch, look_up};
use super::upload::load_records;
use crate::node::Node;

/// A message to the home may be lost, and the client's next try is the remedy.
const LOCATE_WITHIN: Duration = Duration::from_millis(500);

pub async fn find_record(node: Arc<Node>, client: ClientId, payment: PaymentId) -> Option<PaymentRecord> {
    let task_node = node.clone();
    let task = async move { task_node.archive.reads.run(client, find(&task_node, payment)).await };
    node.archive.spawn(task).await.ok()?
}

async fn find(node: &Node, payment: PaymentId) -> Option<PaymentRecord> {
    let serial = match timeout(LOCATE_WITHIN, node.lanes.locate(payment)).await.ok()?? {
        RecordPlace::Spool(record) => return Some(record),
        RecordPlace::Archive { serial } => serial,
        RecordPlace::Unlisted => match look_up(node, payment).await? {
            Lookup::Accepted(listed) => listed.serial,
            Lookup::NeverAccepted | Lookup::Unknown => return None,
        },
    };
    fetch(node, payment, serial).await?.map(record_of)
}

/// Returns at once. The shard's lane then passes the answer on.
pub fn start_spool_read(
    node: &Arc<Node>,
    SpoolRead { caller, group, payment: id, serial, slice }: SpoolRead,
) {
    let task_node = node.clone();
    node.archive.spawn(async move {
        let node = task_node;
        let records = node.archive.spool_reads.run(caller.node(), load_records(&node, group, slice)).await;
        let place = records.into_iter().flatten().find_map(|record| match record {
            Record::Payment(payment) if payment.id == id => Some(RecordPlace::Spool(record_of(payment))),
            _ => None,
        });
        node.lanes.finish_spool_read(group, caller, place.unwrap_or(RecordPlace::Archive { serial }));
    });
}

fn record_of(payment: Accepted) -> PaymentRecord {
    // A copy, or a client that is slow to read would keep a whole page or row group in memory.
    PaymentRecord { signed: payment.signed.to_vec().into(), timestamp_us: payment.timestamp }
}
