//! Starts a witness's parts, and admits its callers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{io, path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow};
use tokio::{net::TcpListener, runtime::Builder, sync::oneshot};
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_mesh::{Channel, ChannelReader};
use tollgate_pki::{Identity, Role};
use tollgate_topology::Incarnation;
use tollgate_witness_rules::{Witness, WitnessId, WitnessStart};

use crate::copies::{self, CopyFigures, StoreOpener};
use crate::desk::{Desk, DeskQueue};
use crate::lookout::{Lookout, Sought};
use crate::wire::{ClusterId, Request};
use crate::{disk::Disk, hearing::Hearing, probes::Probes, revoked::await_archive, uncopied::Uncopied};

/// A witness does not know its ID. Each node puts that in, from the name that the witness has proved to it.
const UNKNOWN_ID: WitnessId = WitnessId(0);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

pub struct WitnessConfig {
    pub cluster: ClusterId,
    /// It must be drawn at random for each start.
    pub incarnation: Incarnation,
    pub data_dir: PathBuf,
    /// Where its first disk was created. If that is not `data_dir`, the first start moves it there.
    pub founding_data: PathBuf,
    /// The stores of the archive. A cluster that discards its payments has none.
    pub stores: Vec<StoreOpener>,
    /// What [those show](crate::revoked_in_archive), as read after the peer port was bound.
    pub revoked: Option<BTreeSet<String>>,
}

/// Dropping it stops the witness.
pub struct WitnessServer {
    probes: Arc<Probes>,
    ended: oneshot::Receiver<Result<()>>,
    stop: DropGuard,
}

impl WitnessServer {
    /// Marks get a thread of their own. The copies in the archive are kept on the current runtime.
    pub fn start(config: WitnessConfig, identity: Identity, listener: TcpListener) -> Result<Self> {
        let (WitnessConfig { cluster, incarnation, data_dir, founding_data, stores, revoked }, certificate) =
            (config, identity.certificate());
        certificate.check_role(Role::Witness)?;
        let (disk, records) = Disk::open(&data_dir, &founding_data, cluster, &certificate.name)
            .with_context(|| format!("cannot use {}", data_dir.display()))?;
        let start = WitnessStart { id: UNKNOWN_ID, disk: disk.id, incarnation };
        tracing::info!(name = certificate.name, disk = disk.id.0, incarnation = %start.incarnation, "starting as a witness of {cluster}");
        let figures = Arc::new(CopyFigures::new(&stores));
        let witness = Witness::start(start, records);
        let uncopied = Uncopied::open(&data_dir, copies::needs_no_copy(&witness))
            .with_context(|| format!("cannot use {}", data_dir.display()))?;
        let (mut desk, queue) = Desk::new(witness, disk, uncopied, identity.clone(), figures.clone());

        let ((end, ended), stop) = (oneshot::channel(), CancellationToken::new());
        if let Some(revoked) = revoked {
            desk.end_hearing(revoked.clone());
            identity.revoke(revoked);
        } else {
            tracing::warn!(
                "this witness takes no marks until a store or two nodes have said which nodes are removed"
            );
            desk.hearing = Some(Hearing::default());
            tokio::spawn(stop.clone().run_until_cancelled_owned(hear_archive(
                stores.clone(),
                cluster,
                queue.clone(),
            )));
        }
        let lookout = Lookout::new(cluster, &stores);
        let serving = serve(desk, queue.clone(), lookout, cluster, identity, listener.into_std()?);
        let serving = stop.clone().run_until_cancelled_owned(serving);
        let run = || Builder::new_current_thread().enable_all().build()?.block_on(serving).unwrap_or(Ok(()));
        std::thread::Builder::new().name("marks".into()).spawn(|| end.send(run()))?;
        let copying = copies::keep(stores, cluster, certificate.name, queue.clone(), figures);
        tokio::spawn(stop.clone().run_until_cancelled_owned(copying));
        Ok(Self { probes: Probes::new(queue), ended, stop: stop.drop_guard() })
    }

    /// `/livez`, `/readyz` and `/metrics`.
    pub fn routes(&self) -> axum::Router {
        self.probes.clone().routes()
    }

    /// Waits until `/readyz` would succeed.
    pub fn until_ready(&self) -> impl Future<Output = ()> + use<> {
        let probes = self.probes.clone();
        async move {
            while probes.problem().await.is_some() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Waits until the witness has stopped by itself.
    pub async fn failure(self) -> anyhow::Error {
        self.ended.await.ok().and_then(Result::err).unwrap_or_else(|| anyhow!("its thread has ended"))
    }

    /// Returns once the data directory is free.
    pub async fn stop(self) {
        drop(self.stop);
        _ = self.ended.await;
    }
}

async fn hear_archive(stores: Vec<StoreOpener>, cluster: ClusterId, queue: DeskQueue) {
    let revoked = await_archive(&stores, cluster).await;
    queue.visit(|desk| desk.end_hearing(revoked)).await;
}

async fn serve(
    desk: Desk,
    queue: DeskQueue,
    lookout: Arc<Lookout>,
    cluster: ClusterId,
    identity: Identity,
    listener: std::net::TcpListener,
) -> Result<()> {
    let object = move |theirs: ClusterId| {
        (theirs != cluster).then(|| format!("this is a witness of {cluster}, not of {theirs}"))
    };
    let _port = Channel::listen(identity.clone(), TcpListener::from_std(listener)?, object, move |it| {
        read(it, identity.clone(), queue.clone(), lookout.clone())
    })?;
    // As a task, it waits its turn behind the readers.
    tokio::spawn(desk.serve()).await?
}

async fn read(
    reader: ChannelReader,
    identity: Identity,
    queue: DeskQueue,
    lookout: Arc<Lookout>,
) -> io::Error {
    let channel = reader.channel.clone();
    let take = |request| {
        identity.check_revoked(&channel.peer).map_err(|it| io::Error::new(io::ErrorKind::InvalidData, it))?;
        if matches!(request, Request::AllMarks { .. } | Request::AdmitRestore(_)) {
            channel
                .peer
                .check_role(Role::Operator)
                .map_err(|it| io::Error::new(io::ErrorKind::InvalidData, it))?;
        }
        match request {
            Request::SeekProbe(probe, look) => lookout.answer(channel.clone(), Sought::Probe(probe), look),
            Request::SeekWritten(file, look) => lookout.answer(channel.clone(), Sought::Written(file), look),
            request => queue.push(channel.clone(), request.unpacked()),
        }
        Ok(())
    };
    reader.run(Duration::ZERO, take).await
}
