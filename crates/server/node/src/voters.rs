//! The tasks that get a node's credentials [confirmed](crate::confirmation) by the directory's voters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::AbortHandle;
use tokio::time::sleep;
use tollgate_process::Stopwatch;
use tollgate_topology::NodeId;

use crate::confirmation::Answer;
use crate::peer_call::Wanted;
use crate::peer_views::{self, PeerViews};

const TICK: Duration = Duration::from_millis(250);
const ASK_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// Keeps one task asking each of the directory's other voters.
pub async fn follow_voters(peers: Arc<PeerViews>) {
    let mut tasks = BTreeMap::<NodeId, AbortHandle>::new();
    loop {
        let view = peers.view.current();
        let voters =
            Vec::from_iter(view.directory.membership.voters().map(|it| it.node).filter(|id| *id != peers.id));
        tasks.extract_if(.., |id, _| !voters.contains(id)).for_each(|(_, task)| task.abort());
        for voter in voters.iter().filter_map(|id| view.node(*id)) {
            let ask = || keep_asking(peers.clone(), voter.id);
            tasks.entry(voter.id).or_insert_with(|| tokio::spawn(ask()).abort_handle());
        }
        peers.access.confirmation.tick(&voters);
        sleep(TICK).await;
    }
}

async fn keep_asking(peers: Arc<PeerViews>, voter: NodeId) {
    let mut is_behind = true;
    loop {
        // A change usually arrives in an update within the second. That is far cheaper than a whole view for every node.
        let wants = if is_behind { Wanted::IfAccessHasChanged } else { Wanted::Never };
        let address =
            peers.view.current().node(voter).map(|it| peers.search.address_of(it)).unwrap_or_default();
        let asked_at = Stopwatch::start();
        let answer = peer_views::ask(&peers, &address, wants).await;
        is_behind = answer.as_ref().is_none_or(|answer| answer.has_access_changed);
        if let Some(answer) = answer.as_ref().filter(|answer| answer.node == voter && !is_behind) {
            let vouches = answer.vouched_revocations == Some(peers.access.revocations());
            let answer = Answer { asked_at, saved_version: answer.saved_version, vouches };
            peers.access.confirmation.note_answer(voter, answer);
        }
        sleep(if answer.is_some() { ASK_EVERY } else { RETRY_AFTER }).await;
    }
}
