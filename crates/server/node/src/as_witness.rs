//! Runs a folder whose settings have a `witness` section.

use anyhow::{Context, Result};
use tokio::runtime::Builder;
use tollgate_pki::{Credentials, Identity};
use tollgate_witness::{ClusterId, WitnessConfig, WitnessServer, revoked_in_archive};

use crate::config::{API_THREAD, NodeConfig};
use crate::life::{StopSignals, listen};
use crate::starting::server_without_ledger;

/// Runs a witness until SIGTERM or SIGINT. All that it has answered is synced, so there is nothing to finish.
pub fn run(config: &NodeConfig, cluster: ClusterId, on_ready: impl FnOnce()) -> Result<()> {
    let runtime =
        Builder::new_multi_thread().worker_threads(1).thread_name(API_THREAD).enable_all().build()?;
    let ending = runtime.block_on(live(config, cluster, on_ready));
    // A call to the archive may hang.
    runtime.shutdown_background();
    ending
}

async fn live(config: &NodeConfig, cluster: ClusterId, on_ready: impl FnOnce()) -> Result<()> {
    let mut signals = StopSignals::catch()?;
    let credentials =
        Credentials::load(&config.certificates).context("cannot load the witness's certificate")?;
    let identity = Identity::new(&credentials)?;
    crate::first_data::copy_once(config, &identity.certificate().name).await?;
    let api_listener = listen("api_listen", config.api_listen()).await?;
    let peer_listener = listen("peer_listen", config.peer_listen()).await?;
    let stores = config.store_openers()?;
    let revoked = revoked_in_archive(&stores, Some(cluster)).await;
    let (data_dir, founding_data) = (config.data_dir.clone(), config.founding_data.clone());
    let incarnation = tollgate_topology::Incarnation(rand::random());
    let settings = WitnessConfig { cluster, incarnation, data_dir, founding_data, stores, revoked };
    let witness = WitnessServer::start(settings, identity.clone(), peer_listener)?;
    let routes = witness.routes().merge(tollgate_operator::authorities_route(identity.clone()));
    let probes = server_without_ledger(config, &identity, routes);
    tokio::spawn(probes.serve(api_listener, std::future::pending()));
    tokio::spawn(identity.follow(config.certificates.clone(), credentials));

    let ready = witness.until_ready();
    let serve = async {
        ready.await;
        tracing::info!("ready");
        on_ready();
        std::future::pending().await
    };
    tokio::select! {
        never = serve => never,
        () = signals.next() => Ok(()),
        failure = witness.failure() => Err(failure.context("this witness is out of service")),
    }
}
