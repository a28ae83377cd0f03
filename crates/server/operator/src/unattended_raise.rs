//! Raising the format with no command, since a format's fixes do nothing until then.
//!
//! **The raise is due once every node and witness has run for a day, with no restart, in a build that has the newer format.**
//! Each process measures that on its monotonic clock, and nothing is stored. So no restart, return to the older build or step of
//! a wall clock can shorten the day.

use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_admin_api::{FormatRaise, RaiseSchedule};
use tollgate_directory::DirectoryCommand;
use tollgate_process::offered_formats;
use tollgate_topology::{Formats, NodeId};

use crate::format::{lacking, raise};
use crate::{operator::Operator, roll_call, routes::refused};

const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_secs(60);

/// For how long a node's process has run, and with which build.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Uptime {
    node: NodeId,
    formats: Formats,
    seconds: u64,
}

impl Uptime {
    pub fn of(node: NodeId, started: Instant) -> Self {
        Self { node, formats: offered_formats(), seconds: started.elapsed().as_secs() }
    }
}

/// Returns once the cluster uses the newest format of this build. Only the directory's members ask the others.
pub async fn raise_when_due(node: Arc<Operator>) {
    tokio::time::sleep(node.raise_after).await;
    while has_newer_format(&node) {
        let is_member = node.view.borrow().directory.membership.on(node.id).is_some();
        if is_member && schedule(&node).await == (RaiseSchedule::Due { in_s: 0 }) {
            let take_step = async |step| {
                node.lanes.command(DirectoryCommand::RaiseFormat(step)).await.map(drop).map_err(refused)
            };
            match raise(&node, take_step).await {
                Ok(FormatRaise { from, to }) => tracing::info!(from, to, "the format was due, and is raised"),
                Err(error) => tracing::warn!(?error, "the format is due, but is not raised yet"),
            }
        }
        tokio::time::sleep(LOOK_EVERY.min(node.raise_after / 10)).await;
    }
}

fn has_newer_format(node: &Operator) -> bool {
    offered_formats().newest > node.view.borrow().format.as_opened().in_use
}

pub async fn schedule(node: &Operator) -> RaiseSchedule {
    let view = node.view.borrow().clone();
    if view.holds_format() {
        return RaiseSchedule::Held;
    } else if !has_newer_format(node) {
        return RaiseSchedule::NothingNewer;
    }
    let called = roll_call::take(node).await;
    let is_newer = |formats: Formats| formats.newest > called.format.in_use;
    let mut reasons = lacking(&called, is_newer);
    if !reasons.is_empty() {
        return RaiseSchedule::Waiting { reasons };
    }
    // A node that has gone back since the roll call does not know the question, and gives an empty answer.
    let latest = node.view.borrow().clone();
    let others =
        Vec::from_iter(latest.nodes.iter().filter(|it| !it.lifecycle.is_retired() && it.id != node.id));
    let addresses = others.iter().map(|it| it.profile.peer_address.clone()).collect();
    let answers = node.call_each::<Uptime>(addresses, &node.uptime_call, ANSWER_WITHIN).await;
    let of_witnesses = called.witnesses.iter().filter_map(|it| Some(it.process.as_ref()?.uptime_s));
    let mut shortest_s = of_witnesses.fold(node.gauges.started.elapsed().as_secs(), u64::min);
    for (other, answer) in others.into_iter().zip(answers) {
        match answer {
            Ok(it) if it.node == other.id && is_newer(it.formats) => shortest_s = shortest_s.min(it.seconds),
            _ => reasons.push(format!("{} does not answer", other.profile.name)),
        }
    }
    match reasons.is_empty() {
        true => RaiseSchedule::Due { in_s: node.raise_after.as_secs().saturating_sub(shortest_s) },
        false => RaiseSchedule::Waiting { reasons },
    }
}
