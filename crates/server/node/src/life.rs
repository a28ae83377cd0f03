//! A node's life: starting, catching up, serving and stopping.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tollgate_archiver::ARCHIVE_THREAD;
use tollgate_lane::Phase;
use tollgate_mesh::HANDSHAKE_THREAD;
use tollgate_pki::{Credentials, Identity};
use tollgate_process as process;
use tollgate_witness::{ClusterId, revoked_in_archive};

use crate::assembly::{Member, Running, assemble};
use crate::config::{API_THREAD, NETWORK_THREAD, NodeConfig, Threads};
use crate::data_dir::{DataDir, Found};
use crate::lanes::{FIRST_LANE_THREAD, Lanes};
use crate::{join::join, limits, peer_call::JoinRequest, restored, starting::Starting};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds the transfer of leaderships at shutdown. When the whole cluster stops at once, no node takes them.
const HAND_OVER_WITHIN: Duration = Duration::from_secs(2);
/// A last pause before exit, so that pending settles are sent and other nodes learn of the new leaders.
const LINGER: Duration = Duration::from_millis(200);

/// Runs a node, or a witness, until SIGTERM or SIGINT. The caller must then end the process.
pub fn run(config: NodeConfig, on_ready: impl FnOnce()) -> Result<()> {
    process::die_with_any_task(&[
        NETWORK_THREAD,
        FIRST_LANE_THREAD,
        HANDSHAKE_THREAD,
        API_THREAD,
        ARCHIVE_THREAD,
    ]);
    process::allow_many_files();
    if let Some(cluster) = config.witness {
        return crate::as_witness::run(&config, cluster, on_ready);
    }
    config.check_exposure()?;
    process::set_lane_priority(config.lane_priority());
    let threads = limits::plan_threads(&config)?;
    let runtime = Builder::new_multi_thread()
        .worker_threads(threads.network)
        .thread_name(NETWORK_THREAD)
        .max_blocking_threads(process::limits::blocking_threads())
        .enable_all()
        .build()?;
    // Whatever arrives at the public port is handled here, and waits when replication needs the processors.
    let api_runtime = Builder::new_multi_thread()
        .worker_threads(threads.api)
        .thread_name(API_THREAD)
        .on_thread_start(process::yield_to_other_threads)
        .max_blocking_threads(process::limits::blocking_threads())
        .enable_all()
        .build()?;
    let ending = runtime.block_on(live(config, threads, &api_runtime, on_ready));
    // The lanes run until the process exits and still use the mesh, so the runtimes must not be dropped.
    std::mem::forget((runtime, api_runtime));
    ending
}

async fn live(
    config: NodeConfig,
    threads: Threads,
    api_runtime: &Runtime,
    on_ready: impl FnOnce(),
) -> Result<()> {
    let mut signals = StopSignals::catch()?;

    let (Running { server, progress, lanes }, api_listener) = tokio::select! {
        started = start(&config, threads, api_runtime) => started?,
        () = signals.next() => return Ok(()),
    };
    let (close_api, api_closing) = oneshot::channel::<()>();
    // A socket is polled by the runtime that registers it, so the listener is moved to the API's runtime.
    let api_listener = {
        let _api_context = api_runtime.enter();
        TcpListener::from_std(api_listener)?
    };
    let api = api_runtime.spawn(server.serve(api_listener, async { _ = api_closing.await }));
    let serve = async {
        progress.catch_up(&config.api_address()).await;
        on_ready();
        std::future::pending::<()>().await;
    };
    tokio::select! { () = serve => {}, () = signals.next() => {} }

    tracing::info!("stopping: handing over leaderships and finishing the work in flight");
    progress.begin_to_stop();
    drop(close_api);
    let finish = async {
        _ = tokio::join!(api, timeout(HAND_OVER_WITHIN, hand_over(&lanes)));
        sleep(LINGER).await;
    };
    tokio::select! { () = finish => {}, () = signals.next() => {} }
    tracing::info!("stopped");
    Ok(())
}

async fn start(
    config: &NodeConfig,
    threads: Threads,
    api_runtime: &Runtime,
) -> Result<(Running, std::net::TcpListener)> {
    let credentials =
        Credentials::load(&config.certificates).context("cannot load the node's certificate")?;
    let identity = Identity::new(&credentials)?;
    identity.certificate().check_role(tollgate_pki::Role::Node)?;
    crate::first_data::copy_once(config, &identity.certificate().name).await?;
    crate::upgraded::take_over(config, &identity.certificate().name).await?;
    crate::superseded::check(config, &identity).await?;
    let api_listener = listen("api_listen", config.api_listen()).await?.into_std()?;
    let peer_listener = listen("peer_listen", config.peer_listen()).await?;

    let data_dir = DataDir(config.data_dir.clone());
    let (join_info, storage) = match data_dir.reopen(config)? {
        Found::Own(join_info, storage) => (*join_info, storage),
        found => {
            let (mut reason, mut discards) = ("has an empty data directory".to_owned(), None);
            if let Found::Copy(node, place) = found {
                discards = Some(node);
                reason = format!(
                    "has a copy of the data at {place} (if that was moved here, stop and run `tollgate node move-disk`)"
                );
                tracing::warn!("this node {reason}. It joins as a new node, and then sets the copy aside");
            }
            // The directory may be in use by a running node, which sees it at another path.
            let mut lock = data_dir.lock()?;
            let is_unchanged = data_dir.load()?.map(|it| it.node) == discards;
            ensure!(is_unchanged, "another process has just used {}", data_dir.0.display());
            let starting = Starting::serve(config, &identity, &api_listener, api_runtime.handle())?;
            let profile = config.profile(&identity.certificate().name);
            let from = peer_listener.local_addr()?.ip();
            let request = JoinRequest { token: data_dir.join_token(&profile)?, profile, discards };
            // A removed node may be among the seeds. The epoch is a guess until the cluster has answered.
            let caller = Identity::new(&credentials)?;
            let revoked = revoked_in_archive(&config.store_openers()?, None).await;
            let join_info = join(&caller, revoked, from, &config.seeds, request, &starting, &reason).await?;
            // Not before, since the directory admits the node only if its groups can do without the data.
            if discards.is_some() {
                // An operator may put that data back, and it must not join under this ID again.
                data_dir.forget_join_token()?;
                drop(lock);
                tollgate_storage::set_aside(&data_dir.0)?;
                lock = data_dir.lock()?;
            }
            data_dir.stamp(&join_info)?;
            drop(lock);
            (join_info, data_dir.open(config)?)
        }
    };

    if join_info.genesis.restored.is_some() {
        let starting = Starting::serve(config, &identity, &api_listener, api_runtime.handle())?;
        restored::load(config, threads.cores, &join_info, &storage, &starting).await;
    }

    let cluster = ClusterId { ledger: join_info.genesis.ledger.id, epoch: join_info.genesis.epoch };
    let revoked = crate::removals::learn(config, &identity, (cluster, &join_info.view)).await?;
    if revoked.contains(&identity.certificate().name) {
        process::die(crate::upkeep::REMOVED);
    }
    identity.revoke(revoked.clone());

    let member = Member { join_info, identity, credentials, storage, revoked };
    Ok((assemble(config, threads, member, peer_listener, api_runtime.handle()).await?, api_listener))
}

/// SIGTERM and SIGINT.
pub struct StopSignals([Signal; 2]);

impl StopSignals {
    pub fn catch() -> Result<Self> {
        // By default, exceeding the file size limit kills the process silently. With a handler, the write fails
        // instead, and the node logs why.
        let _ = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
        Ok(Self([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]))
    }

    pub async fn next(&mut self) {
        let [terminate, interrupt] = &mut self.0;
        tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
    }
}

pub async fn listen(key: &str, address: String) -> Result<TcpListener> {
    TcpListener::bind(&address).await.with_context(|| format!("cannot listen on {address} (`{key}`)"))
}

async fn hand_over(lanes: &Lanes) {
    lanes.hand_over();
    while lanes.stats().await.replicas.iter().any(|replica| replica.status.phase == Phase::Leading) {
        sleep(POLL_INTERVAL).await;
    }
}
