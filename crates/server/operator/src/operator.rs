//! What the operator's routes work with.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use tokio::sync::watch;
use tollgate_admission::Admission;
use tollgate_archiver::{Archiver, feed::Feed};
use tollgate_directory::View;
use tollgate_mesh::Mesh;
use tollgate_payment::{Backend, Ledger};
use tollgate_pki::{Challenge, Identity};
use tollgate_storage::Storage;
use tollgate_topology::NodeId;
use tollgate_witness::ClusterId;

use crate::alarms::RaisedAlarms;
use crate::handles::{AdminLanes, Readiness, Tokens};
use crate::traces::RecentSpans;
use crate::witnesses::WitnessProbe;

pub struct Operator {
    pub id: NodeId,
    pub identity: Identity,
    pub challenge: Challenge,
    pub cluster: ClusterId,
    /// The one for which clients sign.
    pub ledger: Ledger,
    pub replication: u8,
    pub view: watch::Receiver<Arc<View>>,
    pub lanes: Box<dyn AdminLanes>,
    pub tokens: Arc<dyn Tokens>,
    pub readiness: Arc<dyn Readiness>,
    pub raised: watch::Receiver<RaisedAlarms>,
    pub spans: Arc<RecentSpans>,
    pub witnesses: WitnessProbe,
    /// The address from which the node calls others.
    pub peer_ip: IpAddr,
    /// Where the console finds the index.
    pub index_url: Option<String>,
    /// The call that another node answers with its [`crate::sound_replicas`].
    pub sound_replicas_call: Vec<u8>,
    pub gauges: Gauges,
}

/// What only the metrics read.
pub struct Gauges {
    pub started: Instant,
    pub memory_limit_bytes: Box<dyn Fn() -> u64 + Send + Sync>,
    pub signature_backend: Backend,
    pub admission: Arc<Admission>,
    pub archiver: Arc<Archiver>,
    pub feed: Arc<Feed>,
    pub mesh: Arc<Mesh>,
    pub storage: Storage,
}
