//! The node, as the mesh sees it: passes messages to the lanes, and calls to the parts that answer them.

use std::{sync::Arc, time::Instant};

use borsh::BorshSerialize;
use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::watch;
use tollgate_archiver::feed::{self, Feed};
use tollgate_archiver::{Archiver, NodeArchive, answer_recent};
use tollgate_mesh::{Handler, MeshMessage};
use tollgate_operator::{RaisedAlarms, Uptime, own_report, sound_replicas};

use crate::peer_views::{self, PeerViews};
use crate::{catching_up::Progress, join, lanes::Lanes, peer_call::PeerCall};

pub struct PeerHandler {
    pub lanes: Lanes,
    pub archive: Arc<NodeArchive>,
    pub archiver: Arc<Archiver>,
    pub feed: Arc<Feed>,
    pub progress: Arc<Progress>,
    pub peer_views: Arc<PeerViews>,
    pub raised: watch::Receiver<RaisedAlarms>,
    pub started: Instant,
}

impl Handler for PeerHandler {
    fn deliver(&self, messages: std::vec::Drain<'_, MeshMessage>) {
        self.lanes.post_from_peers(messages);
    }

    fn answer(&self, caller: String, request: Bytes) -> BoxFuture<'_, Vec<u8>> {
        Box::pin(async move {
            match borsh::from_slice(&request) {
                Ok(PeerCall::Join(request)) => join::answer(&self.lanes, &caller, request).await,
                Ok(PeerCall::CheckProbe(store, probe)) => encode(self.archive.sees(store, probe).await),
                Ok(PeerCall::SoundReplicas) => {
                    encode(sound_replicas(self.peer_views.id, &self.lanes, &*self.progress).await)
                }
                Ok(PeerCall::ReadSpool(query)) => feed::answer_peer(self.feed.clone(), query).await,
                Ok(PeerCall::SpoolFront(shard)) => encode(feed::front_here(&self.feed, shard).await),
                Ok(PeerCall::View(query)) => encode(peer_views::answer(&self.peer_views, &caller, &query)),
                Ok(PeerCall::RemovedNames) => {
                    encode(Vec::from_iter(self.peer_views.view.current().revoked_names()))
                }
                Ok(PeerCall::Identify) => encode(self.peer_views.id),
                Ok(PeerCall::RollCall) => {
                    let (Progress { id, name, .. }, view) = (&*self.progress, self.peer_views.view.current());
                    encode(own_report(*id, name, &view, &self.lanes, &self.raised).await)
                }
                Ok(PeerCall::Uptime) => encode(Uptime::of(self.peer_views.id, self.started)),
                Ok(PeerCall::Clock) => encode(tollgate_process::wall_clock().0),
                Ok(PeerCall::ReadRecent(query)) => answer_recent(self.archiver.clone(), query).await,
                Err(_) => Vec::new(),
            }
        })
    }
}

fn encode(answer: impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(&answer).expect("a vector takes any bytes")
}
