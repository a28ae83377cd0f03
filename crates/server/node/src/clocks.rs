//! Reading other nodes' clocks, against which this node [checks its own](tollgate_admission::Clocks) when it judges a token.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tollgate_admission::{CLOCKS_READ, READ_CLOCKS_EVERY};

use crate::{peer_call::PeerCall, peer_views::PeerViews};

const TICK: Duration = Duration::from_millis(100);

/// Reads them at the start, and then for as long as any token can expire. Each node asks those that follow it in the view.
pub async fn keep_reading(peers: Arc<PeerViews>) {
    let clocks = peers.access.keyring().clocks().clone();
    loop {
        let view = peers.view.current();
        let members = || view.nodes.iter().filter(|it| !it.lifecycle.is_retired());
        let others = members().filter(|it| it.id > peers.id).chain(members().filter(|it| it.id < peers.id));
        let mut questions = Vec::new();
        for node in others.take(CLOCKS_READ) {
            questions.push((node.id.0, ask(&peers, peers.search.address_of(node))));
        }
        clocks.read(questions).await;
        // Nodes that start together may not listen yet.
        sleep(if clocks.has_readings() { READ_CLOCKS_EVERY } else { READ_CLOCKS_EVERY / 10 }).await;
        while !peers.access.keyring().needs_clocks() {
            sleep(TICK).await;
        }
    }
}

async fn ask(peers: &PeerViews, address: String) -> Option<Duration> {
    let reply = peers.caller.call(&address, &PeerCall::Clock.encode()).await.ok()?;
    borsh::from_slice(&reply).ok().map(Duration::from_micros)
}
