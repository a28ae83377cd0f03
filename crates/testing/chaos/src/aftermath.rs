//! What must hold of a cluster that was restored, rebuilt or upgraded. These checks go past the record, since its checker
//! allows no ack to be lost.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::process::Command;
use tollgate_bench::endpoints_of;
use tollgate_client::{Client, Error, PaymentState};
use tollgate_local::LocalCluster;
use tollgate_payment::{Payment, PaymentId, RejectReason, Rejection};

use crate::operator::Operator;
use crate::recording_client::{RecordingClient, at_once};

const PATIENCE: Duration = Duration::from_secs(60);
/// Names a Python that has the package `duckdb`.
const DUCKDB_PYTHON: &str = "TOLLGATE_DUCKDB_PYTHON";
/// Runs the manual's views, and prints how many coins the export has, and in how many it differs from the payments.
const COMPARE: &str = r#"
import duckdb, sys
duckdb.execute("SET enable_progress_bar = false")
duckdb.execute("".join(part.split("```")[0] for part in sys.argv[1].split("```sql")[1:]))
duckdb.execute("""
    SET VARIABLE time = (SELECT (content ->> '$.body.frontier.time')::BIGINT FROM read_text(getvariable('manifest')));
    CREATE TABLE spent AS FROM inputs WHERE epoch_us(timestamp) <= getvariable('time');
    CREATE TABLE unspent AS SELECT id, n, owner, amount, asset FROM outputs
    ANTI JOIN spent ON parent = outputs.id AND parent_output = outputs.n
    WHERE epoch_us(timestamp) <= getvariable('time')""")
differing = "(FROM exported EXCEPT ALL FROM unspent) UNION ALL (FROM unspent EXCEPT ALL FROM exported)"
print(*(duckdb.sql(f"SELECT count(*) FROM ({rows})").fetchall()[0][0] for rows in ["FROM exported", differing]))
"#;

pub fn client_of(cluster: &LocalCluster) -> Result<Client> {
    Ok(Client::new(endpoints_of(cluster)?)?.with_deadline(PATIENCE))
}

/// Runs a command of `tollgate` as the cluster's admin, in its folder. Returns what it printed.
pub async fn tollgate(cluster: &LocalCluster, words: &[&str]) -> Result<String> {
    run(Command::from(cluster.command()).current_dir(cluster.dir()).args(words)).await
}

async fn run(command: &mut Command) -> Result<String> {
    let program = command.as_std().get_program().display().to_string();
    let output =
        command.kill_on_drop(true).output().await.with_context(|| format!("cannot run {program}"))?;
    let [printed, error] = [output.stdout, output.stderr].map(|it| String::from_utf8_lossy(&it).into_owned());
    ensure!(output.status.success(), "{program} has failed:\n{printed}{error}");
    Ok(printed)
}

/// The acks that are `maybe_lost`. It fails unless all others are `accepted`.
pub async fn lost_acks(cluster: &LocalCluster, acks: &[PaymentId]) -> Result<Vec<PaymentId>> {
    let (client, mut lost) = (client_of(cluster)?, Vec::new());
    for (id, state) in at_once(acks, async |id| (*id, client.status(*id).await)).await {
        match state? {
            PaymentState::Accepted => {}
            PaymentState::MaybeLost { .. } => lost.push(id),
            state => bail!("{id} was acked, and is now {state:?}"),
        }
    }
    Ok(lost)
}

/// Sends each of the `kept` payments again, and a rival for its first input. Neither may change the totals, so the load must be
/// stopped.
pub async fn check_nothing_repeats(
    cluster: &LocalCluster,
    signer: &RecordingClient,
    kept: &[Payment],
) -> Result<()> {
    let (client, before) = (client_of(cluster)?, audit(cluster).await?);
    let repeat = async |payment: &Payment| {
        let id = payment.id();
        client.submit(&signer.sign_again(payment)).await.with_context(|| format!("sending {id} again"))?;
        let Some(input) = payment.inputs().next() else { return Ok(()) };
        match client.submit(&signer.take([input])).await {
            Err(Error::Rejected(Rejection { reason: RejectReason::SpentOrMissing, .. })) => Ok(()),
            answer => bail!("a second spend of a coin of {id} was answered {answer:?}"),
        }
    };
    at_once(kept, repeat).await.into_iter().collect::<Result<()>>()?;
    let after = audit(cluster).await?;
    ensure!(before == after, "sending payments again has changed the totals from {before:?} to {after:?}");
    Ok(())
}

/// The totals of a quiet ledger whose audit passes.
async fn audit(cluster: &LocalCluster) -> Result<HashMap<&'static str, u128>> {
    tollgate(cluster, &["audit", "--wait", "60s"]).await?;
    let audit = Operator::new(&endpoints_of(cluster)?)?.audit().await?;
    Ok([
        ("minted", audit.minted),
        ("redeemed", audit.redeemed),
        ("unspent", audit.unspent),
        ("coins", u128::from(audit.coins)),
    ]
    .into())
}

/// Makes an export, which the offline audit and DuckDB must each find to follow from the payments of all epochs. Returns the
/// number of its coins.
pub async fn check_export(cluster: &LocalCluster) -> Result<u64> {
    tollgate(cluster, &["export", "--once"]).await?;
    tollgate(cluster, &["audit", "--offline"]).await?;
    let settings =
        std::fs::read_to_string(cluster.admin_dir().join("shared.toml"))?.parse::<toml::Table>()?;
    let archive = settings.get("archive").and_then(|it| it.as_str()).context("the cluster has no archive")?;
    let mut python = Command::new(std::env::var_os(DUCKDB_PYTHON).unwrap_or("python3".into()));
    python.current_dir(cluster.admin_dir().join(archive));
    let printed = run(python.args(["-c", COMPARE, include_str!("../../../../docs/archive.md")])).await;
    let printed = printed
        .with_context(|| format!("it takes a Python with `duckdb`, which {DUCKDB_PYTHON} may name"))?;
    let (coins, differing) = printed.trim().split_once(' ').context("DuckDB has printed no counts")?;
    ensure!(
        differing == "0" && coins != "0",
        "DuckDB differs from the export's {coins} coins in {differing}"
    );
    Ok(coins.parse()?)
}
