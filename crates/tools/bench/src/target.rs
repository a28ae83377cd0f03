//! The cluster that a command works on: one of its own, or one that it was pointed at.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};
use tollgate_admin::{Admin, Audit};
use tollgate_client::{ConnectArgs, Endpoint};
use tollgate_local::LocalCluster;
use tollgate_payment::LedgerId;

const QUIET_WITHIN: Duration = Duration::from_secs(30);

/// Refuses a ledger that the load tool has not made itself, unless `--worthless-ledger` names it. A load's mints are real
/// money there. The flag takes the ID, so that a command that is run again at another cluster is refused again.
pub fn ensure_worthless(ledger: LedgerId, named: Option<&str>) -> Result<()> {
    ensure!(
        named == Some(&ledger.to_string()),
        "this would mint a great many coins into the ledger at --endpoints. Only if that holds nothing of value, add --worthless-ledger {ledger}"
    );
    Ok(())
}

/// How to reach every node of a local cluster, as its admin.
pub fn endpoints_of(cluster: &LocalCluster) -> Result<Vec<Endpoint>> {
    Ok(connection_to(cluster)?.endpoints()?)
}

pub(crate) fn connection_to(cluster: &LocalCluster) -> Result<ConnectArgs> {
    let mut connect = ConnectArgs { endpoints: cluster.endpoints(), ..ConnectArgs::default() };
    if cluster.spec().secure {
        (connect.ca, connect.token) = (Some(cluster.ca_path()), Some(cluster.admin_token()?));
    }
    Ok(connect)
}

/// Audits a ledger whose load has just ended: the last claims take a moment to settle, and replicas to
/// catch up. Problems that outlast that are real.
pub async fn audit_when_quiet(endpoint: &Endpoint) -> Result<Audit> {
    // A test is stricter than an operator: it wants to hear from every replica.
    let is_good = |audit: &Audit| audit.problems.is_empty() && audit.absent.is_empty();
    let mut audit = Admin::new(endpoint.clone())?.audit_until(QUIET_WITHIN, is_good).await?;
    audit.problems.extend(audit.absent.iter().map(|node| format!("{node} did not report its totals")));
    Ok(audit)
}

/// Drops `work` at Ctrl-C or SIGTERM, so that it removes its cluster.
pub(crate) async fn unless_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        done = work => done,
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    }
}
