//! The HTTP routes for operators. `tollgate-admin-api` has their types, and `tollgate-admin` a client.

use std::{collections::HashSet, fmt::Display, sync::Arc, time::Duration};

use axum::extract::rejection::{JsonRejection, PathRejection};
use axum::extract::{Path, RawQuery, State};
use axum::http::{HeaderMap, StatusCode, header::CONTENT_TYPE};
use axum::middleware::from_fn;
use axum::routing::{delete, get, post, put};
use axum::{Extension, Json, Router, response::IntoResponse};
use futures::{StreamExt, TryFutureExt, stream::FuturesUnordered};
use tollgate_admin_api::{
    AbandonWitnesses, Abandoned, AddWitness, Audit, Authorities, CredentialInfo, FormatRaise, Issued,
    Issuers, LostNodes, NodeStats, PROOF_HEADER, RaiseSchedule, Removed, RollCall, Signer, Statement,
    WitnessList,
};
use tollgate_admission::{check_name, new_dated_token};
use tollgate_api::{ApiError, Denied, Scope, bearer_token, require};
use tollgate_directory::{
    Alarm, ClusterStatus, CommandError, CommandOutcome, CommandReply, Credential, DirectoryCommand,
    OrderStep, RotationStep, Settings, View, WitnessError, WitnessLifecycle, WitnessStatus,
};
use tollgate_feed::MAX_OWNERS;
use tollgate_payment::{PaymentId, Rotation};
use tollgate_topology::NodeId;
use tollgate_trace::Span;

use crate::alarms::names;
use crate::metrics::Snapshot;
use crate::operator::Operator;
use crate::restartable::Restart;
use crate::{audit, coalesce, console, current_view, guards, issuers, restartable, roll_call, witnesses};

const RETRY_AFTER: Duration = Duration::from_secs(1);
const VIEW_WITHIN: Duration = Duration::from_secs(3);

pub(crate) type ThisNode = State<Arc<Operator>>;
pub(crate) type JsonParam<T> = std::result::Result<Json<T>, JsonRejection>;
pub(crate) type Param<T> = std::result::Result<Path<T>, PathRejection>;
pub(crate) type Result<T = StatusCode> = std::result::Result<T, ApiError>;

pub fn router(node: Arc<Operator>) -> Router {
    let console = console::router(node.index_url.clone());
    routes().layer(Extension(node.clone())).with_state(node).merge(console)
}

/// All but the console's files.
pub fn routes() -> Router<Arc<Operator>> {
    let (leased, current) = (from_fn(guards::if_leased), from_fn(current_view::first));
    let for_viewers = coalesce::route("/v1/admin/roll-call", get(take_roll_call))
        .merge(coalesce::route("/v1/admin/upgrade/schedule", get(raise_schedule)))
        .route("/v1/admin/status", get(status))
        .route(Authorities::PATH, get(async |node: ThisNode| crate::authorities::of(&node.identity)))
        .route("/v1/node/alarms", get(alarms))
        .route("/console/chart", crate::chart::route());
    let by_the_view = Router::new()
        .route("/v1/admin/upgrade", post(raise_format))
        .route("/v1/admin/doubts", get(crate::doubts::list).delete(crate::doubts::confirm))
        .route("/v1/admin/settings", put(configure))
        .route("/v1/admin/nodes/{node}", delete(remove))
        .route("/v1/admin/nodes/{node}/drain", put(drain).delete(undrain))
        .route("/v1/admin/signers", post(register));
    let for_admins = by_the_view
        .route_layer(current.clone())
        // The directory itself judges an order or a rotation, and a stolen key should not wait for a second round.
        .route("/v1/admin/issuers", get(list_issuers).layer(current.clone()).post(rotate))
        .route(
            "/v1/admin/freezes",
            get(crate::freezes::summary).layer(current.clone()).post(crate::freezes::submit),
        )
        .route("/v1/admin/challenge", get(challenge))
        .route("/v1/admin/upgrade/hold", put(hold_format).delete(release_format))
        .route("/v1/admin/audit", get(audit).layer(leased.clone()))
        .route("/v1/admin/freezes/orders/{number}", get(crate::freezes::order).layer(leased.clone()))
        .route("/v1/admin/freezes/owners/{owner}", get(crate::freezes::owner).layer(leased.clone()))
        .route(
            "/v1/admin/removals/{name}",
            get(async |node: ThisNode, name| shut_out(&node, &param::<String>(name)?).await),
        )
        .route("/v1/admin/witnesses", get(list_witnesses).post(add_witness))
        .route("/v1/admin/witnesses/{name}", delete(remove_witness))
        .route("/v1/admin/credentials", get(credentials).layer(current).layer(leased.clone()).post(issue))
        .route("/v1/admin/credentials/{name}", delete(revoke))
        .route("/v1/node/spans", post(spans).layer(leased));
    let for_monitoring = coalesce::route("/v1/node", get(stats))
        .merge(coalesce::route("/metrics", get(metrics)))
        .merge(coalesce::route("/v1/restartable", get(|node| may_restart(node, Restart::AnyZone))))
        .merge(coalesce::route("/v1/restartable/node", get(|node| may_restart(node, Restart::AnyNode))));
    let for_all = coalesce::route("/readyz", get(ready)).route("/livez", get(alive));
    let guarded = require(Scope::Admin, for_admins)
        .merge(require(Scope::View, for_viewers))
        .merge(require(Scope::Metrics, for_monitoring));
    let guarded = guarded.route_layer(from_fn(guards::if_confirmed));
    // These are needed when nothing can confirm a token, so they go by a proof of `ca.key`.
    let last_resorts =
        Router::new().route(AbandonWitnesses::PATH, post(abandon)).route(LostNodes::PATH, post(rebuild));
    let unconfirmed = require(Scope::Admin, last_resorts);
    guarded.merge(unconfirmed).merge(for_all)
}

async fn alive(node: ThisNode) -> Result<&'static str> {
    let stuck = || ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "stuck", "a lane of the node is stuck");
    node.readiness.is_alive().then_some("alive\n").ok_or_else(stuck)
}

async fn ready(node: ThisNode) -> Result<&'static str> {
    let Some(why_not) = node.readiness.why_not_ready().await else { return Ok("ready\n") };
    Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "not_ready", why_not).retry_after(RETRY_AFTER))
}

async fn may_restart(node: ThisNode, restart: Restart) -> Result<&'static str> {
    let status = ask_status(&node, DirectoryCommand::Status).await?;
    restartable::check(&node, &status, restart).await.map_err(|why_not| {
        ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "not_restartable", why_not).retry_after(RETRY_AFTER)
    })?;
    Ok(match restart {
        Restart::AnyZone => "one zone may be restarted\n",
        Restart::AnyNode => "one node may be restarted\n",
    })
}

async fn stats(State(node): ThisNode) -> Json<NodeStats> {
    Json(Snapshot::of(node).await.stats())
}

async fn metrics(State(node): ThisNode) -> impl IntoResponse {
    let format = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(CONTENT_TYPE, format)], Snapshot::of(node).await.into_metrics())
}

async fn status(node: ThisNode, headers: HeaderMap) -> Result<Json<ClusterStatus>> {
    let asking = ask_status(&node, by_admin(&node, &headers, DirectoryCommand::Status));
    let (status, witnesses) = tokio::join!(asking, survey_witnesses(&node));
    let mut status = ClusterStatus { witnesses, ..status? };
    let rosters = Vec::from_iter(status.groups().map(|it| &it.witnesses[..]));
    let of_witnesses = witnesses::alarms(&status.witnesses, &status.alarms, &rosters);
    status.settled &= !of_witnesses.iter().any(|it| it.kind.stops_shards());
    status.alarms.extend(of_witnesses);
    status.alarms.extend(witnesses::uneven_trios(&node.view.borrow()));
    status.alarms.sort_by_key(|alarm| alarm.kind);
    Ok(Json(status))
}

async fn survey_witnesses(node: &Operator) -> Vec<WitnessStatus> {
    let view = node.view.borrow().clone();
    node.witnesses.survey(&view.witnesses).await
}

async fn ask_status(node: &Operator, command: DirectoryCommand) -> Result<ClusterStatus> {
    match node.lanes.command(command).await {
        Ok(CommandReply::Status(status)) => Ok(*status),
        Err(CommandError::Revoked) => Err(Denied::Revoked.into()),
        Ok(other) => unreachable!("{other:?} answers another command"),
        Err(_) => Err(directory_unavailable(explain_silence(node))),
    }
}

/// Explains in one sentence why the directory may not be answering. [`alarms`] gives more detail.
pub(crate) fn explain_silence(node: &Operator) -> String {
    let view = node.view.borrow().clone();
    let members = names(&view, view.directory.membership.nodes());
    format!("the directory does not answer; it needs a majority of {members}, and a quorum of its witnesses")
}

async fn alarms(node: ThisNode) -> Json<Vec<Alarm>> {
    let (view, name) = (node.view.borrow().clone(), node.identity.certificate().name);
    let mut alarms = roll_call::own_report(node.id, &name, &view, &*node.lanes, &node.raised).await.alarms;
    alarms.extend(witnesses::alarms(&survey_witnesses(&node).await, &alarms, &[]));
    alarms.sort_by_key(|alarm| alarm.kind);
    Json(alarms)
}

async fn take_roll_call(node: ThisNode) -> Json<RollCall> {
    Json(roll_call::take(&node).await)
}

async fn raise_format(node: ThisNode, headers: HeaderMap) -> Result<Json<FormatRaise>> {
    let take_step = |step| order(&node, &headers, DirectoryCommand::RaiseFormat(step)).map_ok(drop);
    crate::format::raise(&node, take_step).await.map(Json)
}

async fn raise_schedule(node: ThisNode) -> Json<RaiseSchedule> {
    Json(crate::unattended_raise::schedule(&node).await)
}

async fn hold_format(node: ThisNode, headers: HeaderMap) -> Result {
    let token = new_dated_token(&node.view.borrow());
    let hold = Credential { rate_limit: None, ..Credential::new(Credential::FORMAT_HOLD, [], &token) };
    match give(&node, &headers, DirectoryCommand::Issue(hold)).await {
        Ok(_) | Err(CommandError::NameTaken(_)) => {}
        Err(refusal) => return Err(refused(refusal)),
    }
    // The name may be taken by a hold whose release is unfinished.
    current_view::catch_up(&node, &headers).await?;
    let is_held = node.view.borrow().holds_format();
    let message = "the format may not be held. Run `tollgate upgrade --release`, and then hold it again";
    is_held
        .then_some(StatusCode::NO_CONTENT)
        .ok_or_else(|| ApiError::new(StatusCode::CONFLICT, "refused", message))
}

async fn release_format(node: ThisNode, headers: HeaderMap) -> Result {
    match give(&node, &headers, DirectoryCommand::BeginRevoke(Credential::FORMAT_HOLD.into())).await {
        Err(CommandError::UnknownCredential(_)) => Ok(StatusCode::NO_CONTENT),
        outcome => finish_revoking(&node, outcome.map_err(refused)?).await,
    }
}

async fn spans(node: ThisNode, payments: JsonParam<HashSet<PaymentId>>) -> Result<Json<Vec<Span>>> {
    Ok(Json(node.spans.of(&read(payments)?)))
}

async fn audit(node: ThisNode) -> Json<Audit> {
    let view = node.view.borrow().clone();
    Json(audit::audit(&*node.lanes, &view, node.replication).await)
}

async fn configure(node: ThisNode, headers: HeaderMap, settings: JsonParam<Settings>) -> Result {
    let (settings, view) = (read(settings)?, node.view.borrow().clone());
    let refuse = |why: String| Err(ApiError::bad_request(why).at_field("leader_zone"));
    if let Some(zone) =
        settings.unknown_zone(&view.nodes).filter(|_| settings.leader_zone != view.settings.leader_zone)
    {
        return refuse(format!("no node that holds shards is in zone {zone}"));
    }
    order(&node, &headers, DirectoryCommand::Configure(settings)).await
}

async fn list_issuers(node: ThisNode, RawQuery(query): RawQuery) -> Result<Json<Issuers>> {
    issuers::list_for(&node, query.is_some_and(|it| it.split('&').any(|it| it == "charters=true"))).map(Json)
}

async fn rotate(node: ThisNode, headers: HeaderMap, rotation: JsonParam<Rotation>) -> Result {
    let rotation = read(rotation)?;
    let (number, known) = (rotation.appointment.number, node.view.borrow().rotations.all.len());
    if number as usize > known + 1 {
        current_view::catch_up(&node, &headers).await?;
    }
    issuers::check(&node, &rotation)?;
    order(&node, &headers, DirectoryCommand::Rotate(RotationStep::Begin(rotation))).await?;
    issuers::await_end(&node, number).await.map(|()| StatusCode::NO_CONTENT)
}

async fn drain(node: ThisNode, headers: HeaderMap, name: Param<String>) -> Result {
    order(&node, &headers, DirectoryCommand::Drain(find(&node, &param(name)?).await?)).await
}

async fn undrain(node: ThisNode, headers: HeaderMap, name: Param<String>) -> Result {
    order(&node, &headers, DirectoryCommand::Undrain(find(&node, &param(name)?).await?)).await
}

/// A name stands for every ID that has had it, since they share the certificate.
async fn remove(node: ThisNode, headers: HeaderMap, name: Param<String>) -> Result<Json<Removed>> {
    let name = param(name)?;
    let ids = find_all(&node, &name)?;
    match give(&node, &headers, DirectoryCommand::Remove(ids.clone())).await {
        Ok(CommandReply::Removed { namesakes }) => {
            if namesakes.is_empty() {
                let name = node.view.borrow().node(ids[0]).map_or(name, |it| it.profile.name.clone());
                shut_out(&node, &name).await?;
            }
            Ok(Json(Removed { namesakes: namesakes.into_iter().map(|it| it.0).collect() }))
        }
        Ok(other) => unreachable!("{other:?} answers another command"),
        Err(CommandError::DataNeeded(groups)) => {
            let groups = CommandError::list(&groups);
            let message = format!(
                "nothing was removed: without {name}, there is no majority up and serving for {groups}. Start it, or \
                 its partners, with the disks that they had. If those disks no longer exist, see docs/upgrade-and-restore.md"
            );
            Err(ApiError::new(StatusCode::CONFLICT, "data_needed", message))
        }
        Err(refusal) => Err(refused(refusal)),
    }
}

/// Succeeds once no process takes the certificate of a node or witness that the directory has removed.
async fn shut_out(node: &Operator, name: &str) -> Result {
    let mut views = node.view.clone();
    let heard = views.wait_for(|view| view.revoked_names().any(|it| it == name)).map_ok(|view| view.clone());
    let outcome = match tokio::time::timeout(VIEW_WITHIN, heard).await {
        Ok(Ok(view)) => node.removals.enforce(view).await,
        _ => Err("this node has yet to hear of that".into()),
    };
    outcome.map(|()| StatusCode::NO_CONTENT).map_err(|why| {
        let message =
            format!("{name} is removed and its certificate revoked, but {why}. Then repeat this command");
        ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unfinished", message).retry_after(RETRY_AFTER)
    })
}

async fn list_witnesses(node: ThisNode) -> Json<WitnessList> {
    let witnesses = survey_witnesses(&node).await;
    Json(WitnessList { ledger: node.cluster.ledger, epoch: node.cluster.epoch, witnesses })
}

async fn add_witness(node: ThisNode, headers: HeaderMap, request: JsonParam<AddWitness>) -> Result {
    let AddWitness { witness: profile, replaces } = read(request)?;
    check_name(&profile.name).map_err(|error| ApiError::bad_request(error).at_field("witness.name"))?;
    let name = profile.name.clone();
    let done = order(&node, &headers, DirectoryCommand::AddWitness { profile, replaces }).await?;
    await_view(&node, &name, |_| true).await;
    Ok(done)
}

async fn remove_witness(node: ThisNode, headers: HeaderMap, name: Param<String>) -> Result {
    let name = param(name)?;
    let done = order(&node, &headers, DirectoryCommand::RemoveWitness(name.clone())).await?;
    await_view(&node, &name, |it| matches!(it, WitnessLifecycle::Leaving | WitnessLifecycle::Removed)).await;
    Ok(done)
}

async fn challenge(node: ThisNode) -> Json<Option<String>> {
    Json(node.tokens.are_required().then(|| node.challenge.current()))
}

fn proven<T: Statement>(node: &Operator, headers: &HeaderMap, request: JsonParam<T>) -> Result<T> {
    let statement = read(request)?;
    let proof = headers.get(PROOF_HEADER).and_then(|it| it.to_str().ok()).unwrap_or_default();
    if node.tokens.are_required() && !node.challenge.redeem(&node.identity, &statement.text(), proof) {
        let why =
            "this needs a fresh signature by the cluster's ca.key; check --admin-dir, and name one node";
        return Err(ApiError::new(StatusCode::FORBIDDEN, "proof_needed", why));
    }
    let admin = admin_name(node, headers);
    tracing::warn!(admin, command = T::PATH, names = ?statement.names(), "an admin gives a command");
    Ok(statement)
}

async fn abandon(
    node: ThisNode,
    headers: HeaderMap,
    request: JsonParam<AbandonWitnesses>,
) -> Result<Json<Abandoned>> {
    crate::abandon::abandon(&node, &proven(&node, &headers, request)?).await.map(Json)
}

async fn rebuild(
    node: ThisNode,
    headers: HeaderMap,
    request: JsonParam<LostNodes>,
) -> Result<Json<Abandoned>> {
    crate::abandon::rebuild(&node, &proven(&node, &headers, request)?.nodes).await.map(Json)
}

/// Lets this node's view catch up with a change to a witness, so that the next status shows it.
async fn await_view(node: &Operator, witness: &str, is_changed: fn(WitnessLifecycle) -> bool) {
    let mut views = node.view.clone();
    let changed = views.wait_for(|view| {
        view.witnesses.all.iter().any(|it| it.profile.name == witness && is_changed(it.lifecycle))
    });
    let _ = tokio::time::timeout(VIEW_WITHIN, changed).await;
}

async fn credentials(node: ThisNode) -> Json<Vec<CredentialInfo>> {
    let describe = |Credential { name, scopes, expires_unix_s, rate_limit, owners, .. }| CredentialInfo {
        owners,
        name,
        scopes,
        expires_unix_s,
        rate_limit,
    };
    let view = node.view.borrow().clone();
    let tokens = view.valid_credentials().filter(|it| it.name != Credential::FORMAT_HOLD);
    Json(tokens.cloned().map(describe).collect())
}

async fn issue(
    node: ThisNode,
    headers: HeaderMap,
    wanted: JsonParam<CredentialInfo>,
) -> Result<Json<Issued>> {
    let wanted = read(wanted)?;
    if wanted.scopes.contains(&Scope::Sign) {
        return Err(ApiError::bad_request("only a registered key has the scope `sign`").at_field("scopes"));
    }
    let (name, token) = (wanted.name.clone(), new_dated_token(&node.view.borrow()));
    add_credential(&node, &headers, checked(wanted, Credential::hash(&token))?).await?;
    Ok(Json(Issued { name, token }))
}

async fn register(node: ThisNode, headers: HeaderMap, signer: JsonParam<Signer>) -> Result {
    let Signer { key, credential } = read(signer)?;
    let mut credential = checked(credential, key.0)?;
    if !credential.scopes.iter().all(|it| matches!(it, Scope::Pay | Scope::Feed)) {
        return Err(ApiError::bad_request("a signer can have only `pay` and `feed`").at_field("scopes"));
    }
    // Without one, each holder of a token could fill the ledger, and make reservations that block others' transfers.
    if credential.rate_limit.is_none() {
        return Err(ApiError::bad_request("a signer needs a rate limit, however high").at_field("rate_limit"));
    }
    if key.is_weak() {
        return Err(ApiError::bad_request("anybody can sign for this key").at_field("key"));
    }
    credential.scopes.insert(Scope::Sign);
    add_credential(&node, &headers, credential).await.map(|()| StatusCode::NO_CONTENT)
}

fn checked(wanted: CredentialInfo, token_sha256: [u8; 32]) -> Result<Credential> {
    let CredentialInfo { name, scopes, expires_unix_s, rate_limit, owners } = wanted;
    check_name(&name).map_err(|error| ApiError::bad_request(error).at_field("name"))?;
    if scopes.is_empty() {
        return Err(ApiError::bad_request("a credential needs at least one scope").at_field("scopes"));
    }
    if !owners.is_empty()
        && (scopes.contains(&Scope::Admin) || !scopes.iter().any(|it| matches!(it, Scope::Pay | Scope::Feed)))
    {
        let message = "owners limit only the `pay` and `feed` scopes, and no admin";
        return Err(ApiError::bad_request(message).at_field("owners"));
    }
    if owners.len() > MAX_OWNERS {
        return Err(ApiError::bad_request(format!("at most {MAX_OWNERS} owners")).at_field("owners"));
    }
    Ok(Credential { name, scopes, token_sha256, expires_unix_s, rate_limit, owners })
}

async fn add_credential(node: &ThisNode, headers: &HeaderMap, credential: Credential) -> Result<()> {
    let name = credential.name.clone();
    let is_revoked =
        |view: &View| view.credential(&name).is_some_and(|it| view.revoked.contains(&it.token_sha256));
    match give(node, headers, DirectoryCommand::Issue(credential)).await {
        Ok(_) => Ok(()),
        Err(CommandError::NameTaken(key)) if key != name => {
            let why = "this key, or a credential that begins like it, is or was in use: make another";
            Err(ApiError::new(StatusCode::CONFLICT, "refused", why))
        }
        Err(taken @ CommandError::NameTaken(_)) if is_revoked(&node.view.borrow()) => {
            let message = format!(
                "{taken} until `tollgate credential revoke {name}` has succeeded. Repeat that, or choose another name"
            );
            Err(ApiError::new(StatusCode::CONFLICT, "refused", message))
        }
        Err(refusal) => Err(refused(refusal)),
    }
}

async fn revoke(node: ThisNode, headers: HeaderMap, name: Param<String>) -> Result {
    let command = DirectoryCommand::BeginRevoke(param(name)?);
    finish_revoking(&node, give(&node, &headers, command).await.map_err(refused)?).await
}

async fn finish_revoking(node: &Operator, reply: CommandReply) -> Result {
    let CommandReply::Revoked { version, token_sha256 } = reply else {
        unreachable!("{reply:?} answers another command")
    };
    if let Err(shard) = node.tokens.enforce_revocation(token_sha256).await {
        let message = format!(
            "the credential is revoked, but shard {shard} has yet to log that, so it may still pay there through a node \
             that is cut off. Revoke it again once the shard serves"
        );
        return Err(
            ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "no_majority", message).retry_after(RETRY_AFTER)
        );
    }
    // This comes second, so that a voter which then restarts on an old disk learns of the revocation with its first lease.
    if !node.tokens.save_revocation(version).await {
        let message =
            "the credential is revoked, but that has yet to be saved by most of the directory's members";
        return Err(directory_unavailable(message));
    }
    // An error would invite a repeat, although the name may be free. If it is not, `issue` says what to do.
    if let Err(error) = node.lanes.command(DirectoryCommand::EndRevoke(token_sha256)).await {
        tracing::warn!(%error, "a revoked credential may have kept its name");
    }
    Ok(StatusCode::NO_CONTENT)
}

async fn order(node: &Operator, headers: &HeaderMap, command: DirectoryCommand) -> Result {
    give(node, headers, command).await.map(|_| StatusCode::NO_CONTENT).map_err(refused)
}

/// Gives a command to the directory, and logs who gave it and what came of it.
pub(crate) async fn give(node: &Operator, headers: &HeaderMap, command: DirectoryCommand) -> CommandOutcome {
    let what = match &command {
        DirectoryCommand::Issue(Credential { name, scopes, .. }) => format!("Issue({name:?}, {scopes:?})"),
        DirectoryCommand::Freeze(OrderStep::Begin { signed, .. }) => format!("{:?}", signed.order),
        command => format!("{command:?}"),
    };
    let admin = admin_name(node, headers);
    // The first line comes before the command, since a request that is cut short never reaches the second.
    tracing::info!(admin, command = %what, "an admin gives a command");
    let outcome = node.lanes.command(by_admin(node, headers, command)).await;
    match &outcome {
        Ok(_) => tracing::info!(admin, command = %what, "the directory has carried out the command"),
        Err(error) => {
            tracing::warn!(admin, command = %what, error = error.to_string(), "the command has failed")
        }
    }
    outcome
}

/// The name of the request's credential. A cluster that is not secure needs none.
fn admin_name(node: &Operator, headers: &HeaderMap) -> String {
    let (hash, view) = (bearer_token(headers).map(Credential::hash), node.view.borrow().clone());
    let credential = view.credentials.iter().find(|it| Some(it.token_sha256) == hash);
    credential.map_or("(unknown)".into(), |it| it.name.clone())
}

/// Has the directory judge the request's token too, since this node may not have heard of its revocation.
pub(crate) fn by_admin(node: &Operator, headers: &HeaderMap, command: DirectoryCommand) -> DirectoryCommand {
    if node.tokens.are_required() {
        command.by_admin(bearer_token(headers).unwrap_or_default())
    } else {
        command
    }
}

pub(crate) fn read<T>(body: JsonParam<T>) -> Result<T> {
    body.map(|Json(body)| body).map_err(|rejection| ApiError::bad_request(rejection.body_text()))
}

pub(crate) fn param<T>(param: Param<T>) -> Result<T> {
    param.map(|Path(value)| value).map_err(|rejection| ApiError::bad_request(rejection.body_text()))
}

/// The node that an operator means. If several IDs have had the name, that is the one that is running. The view cannot
/// tell which, since it does not change while the directory is stalled.
async fn find(node: &Operator, name: &str) -> Result<NodeId> {
    let found = find_all(node, name)?;
    if found.len() == 1 {
        return Ok(found[0]);
    }
    let is_running = async |&id| audit::is_present(&*node.lanes, id).await.then_some(id);
    let mut answers = FuturesUnordered::from_iter(found.iter().map(is_running));
    while let Some(answer) = answers.next().await {
        if let Some(running) = answer {
            return Ok(running);
        }
    }
    Ok(found[0])
}

/// Never empty.
fn find_all(node: &Operator, name: &str) -> Result<Vec<NodeId>> {
    let found = Vec::from_iter(node.view.borrow().find_nodes(name).into_iter().map(|it| it.id));
    let unknown = || ApiError::new(StatusCode::NOT_FOUND, "not_found", format!("there is no node {name}"));
    Some(found).filter(|it| !it.is_empty()).ok_or_else(unknown)
}

pub(crate) fn refused(refusal: CommandError) -> ApiError {
    match refusal {
        CommandError::Unavailable => directory_unavailable(refusal),
        CommandError::Revoked => Denied::Revoked.into(),
        CommandError::UnknownNode(_)
        | CommandError::UnknownCredential(_)
        | CommandError::Witnesses(WitnessError::Unknown(_)) => {
            ApiError::new(StatusCode::NOT_FOUND, "not_found", refusal)
        }
        _ => ApiError::new(StatusCode::CONFLICT, "refused", refusal),
    }
}

pub(crate) fn directory_unavailable(message: impl Display) -> ApiError {
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "directory_unavailable", message).retry_after(RETRY_AFTER)
}
