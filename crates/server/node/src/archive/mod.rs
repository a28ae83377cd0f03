//! The node's connection to the archive.
//!
//! Lanes only hand out [uploads](upload), which run on a runtime of their own, so that neither a slow archive nor
//! the work of encoding delays a payment. A node starts and serves whether or not the archive answers. It writes
//! nothing until it has opened the archive and [other nodes see the same one](sharing).

mod health;
mod location;
mod reads;
mod records;
mod seal;
mod sharing;
mod upload;
mod verify;

use std::future::Future;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tollgate_archive::{Archive, ArchiveLimits, Error, Store};
use tollgate_directory::Genesis;
use tollgate_topology::{ClientId, NodeId};

pub use self::health::ArchiveHealth;
use self::health::Work;
pub use self::location::ArchiveLocation;
use self::reads::ReadRation;
pub use self::reads::start_query;
pub use self::records::{find_record, start_spool_read};
pub use self::seal::start_seal;
pub use self::upload::{load_records, start_upload, start_witnessing};
use crate::{config::NodeConfig, node::Node, process};

/// Each upload holds its records and their encoding, a few tens of megabytes at most.
const UPLOADS_AT_ONCE: usize = 4;
/// Each reads an index of 16 KiB at a time.
const WITNESSING_AT_ONCE: usize = 64;
/// This makes 2,000 reads a second at most.
const READS_AT_ONCE: usize = 16;
/// Each may read a page from disk, on the thread that writes checkpoints.
const SPOOL_READS_AT_ONCE: usize = 2;
/// Each thread keeps a heap, and tokio gives work to the idle ones in turn, so with its usual 10 s the threads of one
/// burst never end. A limit on their number would instead let a mount that hangs hold up reads of the spool.
const IDLE_THREAD_LIFE: Duration = Duration::from_millis(20);
const CONNECT_EVERY: Duration = Duration::from_millis(250);
const RECONNECT_AT_MOST_EVERY: Duration = Duration::from_secs(5);
/// Without a limit, a mount that hangs would never count as lost.
const PROBE_WITHIN: Duration = Duration::from_secs(30);
/// A first start waits this long to learn that the archive is wrong, and then goes on as through any outage.
const FIRST_LOOK: Duration = Duration::from_secs(5);

pub struct NodeArchive {
    /// `None` if the cluster discards its payments.
    location: Option<ArchiveLocation>,
    runtime: Handle,
    opened: OnceLock<Arc<Archive>>,
    /// Set once other nodes have seen what this one wrote.
    shared: OnceLock<Arc<Archive>>,
    doubted: Notify,
    uploads: Semaphore,
    witnessing: Semaphore,
    reads: ReadRation<ClientId>,
    /// For other nodes too, whose own rations would add up.
    spool_reads: ReadRation<NodeId>,
    pub health: ArchiveHealth,
}

impl NodeArchive {
    /// Refuses an archive that is plainly wrong, unless this node has used it before: then it is an outage, and the
    /// node must still come back.
    pub async fn new(config: &NodeConfig, genesis: &Genesis) -> Result<Arc<Self>> {
        let location = match genesis.discards_payments {
            true => None,
            false => Some(config.archive_location()?.context("the setting `archive` is missing")?),
        };
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name(process::ARCHIVE_THREAD)
            .thread_keep_alive(IDLE_THREAD_LIFE)
            .enable_all()
            .build()?;
        let archive = Arc::new(Self {
            location,
            runtime: runtime.handle().clone(),
            opened: OnceLock::new(),
            shared: OnceLock::new(),
            doubted: Notify::new(),
            uploads: Semaphore::new(UPLOADS_AT_ONCE),
            witnessing: Semaphore::new(WITNESSING_AT_ONCE),
            reads: ReadRation::new(READS_AT_ONCE),
            spool_reads: ReadRation::new(SPOOL_READS_AT_ONCE),
            health: ArchiveHealth::default(),
        });
        // It serves until the process ends.
        std::mem::forget(runtime);

        let Some(location) = &archive.location else {
            tracing::warn!("this cluster is for measurements only: it keeps no record of its payments");
            return Ok(archive);
        };
        if !sharing::is_known(&config.data_dir, location) {
            let (looker, genesis) = (archive.clone(), genesis.clone());
            let look = archive.spawn(async move { looker.open(&genesis).await.map(drop) });
            if let Ok(Ok(Err(error))) = timeout(FIRST_LOOK, look).await
                && !error.is_transient()
            {
                bail!(
                    "cannot use the archive at {location}: {error}. Every node needs the one archive that \
                     `tollgate init` created, so a directory must be shared between all machines"
                );
            }
        }
        Ok(archive)
    }

    /// `None` until the archive has answered once, and is known to be the one that other nodes use.
    pub fn get(&self) -> Option<&Arc<Archive>> {
        self.shared.get()
    }

    /// Has the node check again that it reaches the archive which the others use.
    pub fn doubt(&self) {
        self.doubted.notify_one();
    }

    /// Runs a task on the archive's runtime, where every call to the archive belongs.
    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> tokio::task::JoinHandle<T> {
        self.runtime.spawn(task)
    }

    async fn open(&self, genesis: &Genesis) -> Result<Arc<Archive>, Error> {
        if let Some(archive) = self.opened.get() {
            return Ok(archive.clone());
        }
        let store = match self.location.clone() {
            Some(location) => spawn_blocking(move || location.store()).await.expect("it does not panic")?,
            None => {
                let store = Store::discarding();
                location::found(&store, genesis).await.map(|()| store)?
            }
        };
        let archive =
            Archive::open(store, genesis.ledger.id, genesis.epoch, ArchiveLimits::default()).await?;
        Ok(self.opened.get_or_init(|| Arc::new(archive)).clone())
    }
}

/// Starts the tasks that connect to the archive and watch over it.
pub fn start(node: &Arc<Node>, genesis: Arc<Genesis>) {
    node.archive.spawn(connect(node.clone(), genesis));
    node.archive.spawn(health::watch(node.clone()));
    if node.archive.location.is_some() {
        node.archive.spawn(verify::run(node.clone()));
        node.archive.spawn(reads::repeat_failed_read(node.clone()));
    }
}

async fn connect(node: Arc<Node>, genesis: Arc<Genesis>) {
    let (mut pause, mut was_alone) = (CONNECT_EVERY, false);
    loop {
        let (result, is_alone) = check_connection(&node, &genesis).await;
        // A node that cannot archive must not lead while others can. One such answer may only mean that an outage
        // ended during the check, and a panel that then falls silent changes nothing.
        if result.is_ok() || (is_alone && was_alone) {
            node.lanes.set_unfit_to_lead(result.is_err());
        }
        was_alone = is_alone;
        match result {
            Ok(()) => {
                node.archive.health.note_connected();
                sleep(RECONNECT_AT_MOST_EVERY).await;
                node.archive.doubted.notified().await;
                pause = CONNECT_EVERY;
            }
            Err(error) => {
                node.archive.health.note_failure(Work::Connect, &error);
                sleep(pause).await;
                pause = (pause * 3 / 2).min(RECONNECT_AT_MOST_EVERY);
            }
        }
    }
}

/// Also returns whether the other nodes have an archive that this one does not reach.
async fn check_connection(node: &Node, genesis: &Genesis) -> (Result<(), Error>, bool) {
    let (NodeArchive { location, shared, .. }, data_dir) = (&*node.archive, &node.config.data_dir);
    let is_known = location.as_ref().is_none_or(|location| sharing::is_known(data_dir, location));
    let probing = async {
        let archive = node.archive.open(genesis).await?;
        if is_known {
            shared.get_or_init(|| archive.clone());
        }
        Ok((archive.leave_probe(node.id).await?, archive))
    };
    let slow = |_| Err(Error::Slow { name: "a probe".into(), limit: PROBE_WITHIN });
    let probed = timeout(PROBE_WITHIN, probing).await.unwrap_or_else(slow);
    let Some(location) = location else { return (probed.map(drop), false) };
    let answers = sharing::ask_panel(node, probed.as_ref().ok().map(|(probe, _)| *probe)).await;
    let (is_alone, is_disputed) = (answers.has_other_archive(), answers.is_disputed());
    let result = probed.and_then(|(_, archive)| match answers.into_result() {
        // Nodes that are down are no reason to distrust an archive that has passed before, but one that differs is.
        Err(Error::Unconfirmed { .. }) if is_known && !is_disputed => Ok(()),
        answer => answer.map(|()| _ = shared.get_or_init(|| archive)),
    });
    if result.is_ok() && !is_known {
        sharing::remember(data_dir, location);
    }
    (result, is_alone)
}
