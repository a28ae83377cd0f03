//! What the operator's routes work with.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use futures::future::join_all;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;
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
use crate::handles::{AdminLanes, Readiness, Removals, Tokens};
use crate::traces::RecentSpans;
use crate::witnesses::WitnessProbe;

const CALLS_AT_ONCE: usize = 128;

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
    pub archiver: Arc<Archiver>,
    pub removals: Box<dyn Removals>,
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
    /// The same for its [`crate::own_report`].
    pub roll_call: Vec<u8>,
    /// The same for its [`crate::Uptime`].
    pub uptime_call: Vec<u8>,
    /// For how long every process must have run a newer build before the format is raised with no command.
    pub raise_after: Duration,
    pub gauges: Gauges,
}

impl Operator {
    /// Makes the same call to each of these addresses, and returns the answers in their order.
    pub(crate) async fn call_each<T: BorshDeserialize>(
        &self,
        addresses: Vec<String>,
        request: &[u8],
        within: Duration,
    ) -> Vec<io::Result<T>> {
        let places = Semaphore::new(CALLS_AT_ONCE);
        let call = async |address: String| {
            let _place = places.acquire().await;
            let call = tollgate_mesh::call(&self.identity, self.peer_ip, &address, request);
            borsh::from_slice(&timeout(within, call).await??)
        };
        join_all(addresses.into_iter().map(call)).await
    }
}

/// What the metrics read.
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
