//! Abandoning witnesses, and giving up lost nodes. Each statement goes straight to every node, since the directory may be waiting for it too.

use std::time::Duration;

use axum::http::StatusCode;
use futures::future::join_all;
use tokio::time::timeout;
use tollgate_admin_api::{AbandonWitnesses, Abandoned};
use tollgate_api::ApiError;
use tollgate_archiver::Visit;
use tollgate_directory::{NodeLifecycle, NodeRecord, View, Witnesses};
use tollgate_witness_rules::{Abandonment, LastResort, Note, Standing, WitnessStart};

use crate::operator::Operator;

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);
const ATTEMPTS: usize = 3;

pub async fn abandon(node: &Operator, statement: &AbandonWitnesses) -> Result<Abandoned, ApiError> {
    let view = node.view.borrow().clone();
    let abandonment = draw_up(node, &view.witnesses, &statement.witnesses).await?;
    // With nobody gone, a quorum still has most of a roster's disks, and so meets that of any restore.
    if !abandonment.gone.is_empty() {
        let look = node.gauges.archiver.read_notes().await;
        rule_out_a_restore(&look, statement.nothing_else_survives)?;
        rule_out_lone_replicas(&view, &abandonment)?;
        let visit = node.gauges.archiver.write_note(&look, Note::Abandonment(abandonment.clone())).await;
        // A store that has just answered is not destroyed, whatever the operator says.
        if !visit.silent.is_empty() {
            return Err(refusal(format!(
                "cannot leave a note in {}. Repair that, and try again",
                visit.silent.join(" or ")
            )));
        }
        rule_out_a_restore(&visit, statement.nothing_else_survives)?;
    }
    Ok(tell_all(node, hosts(&view), LastResort::Abandon(abandonment)).await)
}

/// A restore may have retired the very witnesses that are gone.
fn rule_out_a_restore(
    Visit { notes, silent, .. }: &Visit,
    nothing_else_survives: bool,
) -> Result<(), ApiError> {
    if notes.show_a_restore() {
        return Err(refusal(
            "a restore has been planned, so this cluster must not go on. Finish that restore".into(),
        ));
    }
    let former = notes.unvisited().into_iter().map(|it| format!("the store that was once at {it}"));
    let unread = if silent.is_empty() { former.collect() } else { silent.clone() };
    if unread.is_empty() || nothing_else_survives {
        return Ok(());
    }
    Err(refusal(format!(
        "a restore may have been planned from {}. Bring that back. If it is destroyed, and no restore was planned from it, \
         add --nothing-else-survives",
        unread.join(" or ")
    )))
}

/// Such shards would wait all the same, and the note would bind their restore to the survivors.
fn rule_out_lone_replicas(view: &View, Abandonment { gone, .. }: &Abandonment) -> Result<(), ApiError> {
    let trios = view.witnesses.trios();
    let takes_most =
        trios.values().any(|trio| 2 * trio.iter().filter(|it| gone.contains(&it.id)).count() > trio.len());
    if takes_most && view.shards.routes().iter().all(|it| it.membership.voters().count() == 1) {
        return Err(refusal(
            "each shard has only one replica, so only those witnesses can show that it has forgotten nothing. \
             Bring them back, or restore"
                .into(),
        ));
    }
    Ok(())
}

fn refusal(why: String) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, "refused", why)
}

/// A name stands for those of its IDs that do not answer, since its machine may have joined again with an empty disk.
pub async fn rebuild(node: &Operator, names: &[String]) -> Result<Abandoned, ApiError> {
    let view = node.view.borrow().clone();
    let named = || hosts(&view).filter(|it| names.contains(&it.profile.name));
    let probe = async |it| (!tell(node, it, LastResort::Rebuild(Vec::new())).await).then_some(it);
    let (lost, visit) = tokio::join!(join_all(named().map(probe)), node.gauges.archiver.read_notes());
    let lost = Vec::from_iter(lost.into_iter().flatten());
    if let Some(name) = names.iter().find(|&name| lost.iter().all(|it| it.profile.name != *name)) {
        return Err(match named().any(|it| it.profile.name == *name) {
            true => refusal(format!("{name} is running with its disk")),
            false => {
                ApiError::new(StatusCode::NOT_FOUND, "not_found", format!("no node {name} holds shards"))
            }
        });
    }
    if !visit.shows_every_abandonment() {
        let stores = visit.silent.join(" or ");
        return Err(refusal(format!(
            "only the archive says whether witnesses were abandoned. Bring back {stores}"
        )));
    }
    let lost = Vec::from_iter(lost.iter().map(|it| it.id));
    Ok(tell_all(node, hosts(&view).filter(|it| !lost.contains(&it.id)), LastResort::Rebuild(lost.clone()))
        .await)
}

fn hosts(view: &View) -> impl Iterator<Item = &NodeRecord> {
    view.nodes.iter().filter(|it| it.profile.role.hosts_shards() && it.lifecycle != NodeLifecycle::Removed)
}

/// Returns whether that node has taken it.
async fn tell(node: &Operator, to: &NodeRecord, resort: LastResort) -> bool {
    for _ in 0..ATTEMPTS {
        if timeout(ASK_AGAIN_AFTER, node.lanes.abandon(to.id, resort.clone())).await == Ok(true) {
            return true;
        }
    }
    false
}

async fn tell_all(
    node: &Operator,
    hosts: impl Iterator<Item = &NodeRecord>,
    resort: LastResort,
) -> Abandoned {
    let hosts = Vec::from_iter(hosts);
    let taken = join_all(hosts.iter().map(|to| tell(node, to, resort.clone()))).await;
    let silent = hosts.iter().zip(taken).filter(|(_, has_taken)| !has_taken);
    Abandoned { silent_nodes: silent.map(|(it, _)| it.profile.name.clone()).collect() }
}

/// Names the starts of the other witnesses that run now.
async fn draw_up(node: &Operator, witnesses: &Witnesses, names: &[String]) -> Result<Abandonment, ApiError> {
    let find = |name: &String| {
        let unknown =
            || ApiError::new(StatusCode::NOT_FOUND, "not_found", format!("there is no witness {name}"));
        witnesses.all.iter().find(|it| it.profile.name == *name).map(|it| it.id).ok_or_else(unknown)
    };
    let (gone, mut survivors) = (names.iter().map(find).collect::<Result<Vec<_>, _>>()?, Vec::new());
    let refused = |why: String| Err(refusal(why));
    let asking =
        witnesses.present().map(async |it| Some((it, node.witnesses.client.status(it.id).await.ok()?)));
    for (witness, status) in join_all(asking).await.into_iter().flatten() {
        let (id, name) = (witness.id, &witness.profile.name);
        match status.standing {
            Standing::Retired => {
                return refused(format!("a restore has retired {name}, and replaced this cluster"));
            }
            _ if gone.contains(&id) => return refused(format!("{name} is running; stop it for good first")),
            Standing::Unchecked => return refused(format!("{name} has yet to read the archive")),
            Standing::Checked => {
                survivors.push(WitnessStart { id, disk: status.disk, incarnation: status.incarnation })
            }
        }
    }
    if survivors.is_empty() {
        return refused("no witness answers; start one, on an empty disk if need be".into());
    }
    if let Some(trio) = witnesses.trios().values().find(|trio| trio.iter().all(|it| gone.contains(&it.id))) {
        let names = Vec::from_iter(trio.iter().map(|it| it.profile.name.as_str())).join(", ");
        return refused(format!(
            "{names} are a whole trio; start one of them, on an empty disk if need be, and name the others"
        ));
    }
    Ok(Abandonment { gone, survivors })
}
