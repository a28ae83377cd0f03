//! Builds a node's parts, joins them, and starts their threads and tasks.
//!
//! Each part is built from those before it, so none can reach a later one. Only this file sees them all.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::{net::TcpListener, sync::watch};
use tollgate_admission::{Admission, Meters, Screen, SignatureChecker};
use tollgate_api::{ApiServer, StreamReader};
use tollgate_archiver::{Archiver, ArchiverSettings, NodeArchive, Peers, feed::Feed};
use tollgate_directory::{Genesis, JoinInfo, View};
use tollgate_mesh::{Mesh, MeshConfig};
use tollgate_operator::{Gauges, Operator, RaisedAlarms, RecentSpans, WitnessProbe};
use tollgate_payment::Verifier;
use tollgate_pki::{Credentials, Identity};
use tollgate_process as process;
use tollgate_storage::Storage;
use tollgate_topology::{Incarnation, NodeId};
use tollgate_witness::{ClusterId, WitnessClient};

use crate::config::{NodeConfig, Threads};
use crate::confirmation::Confirmation;
use crate::lanes::{self, LaneShared, Lanes, Responses};
use crate::limits::{self, MemoryLimit};
use crate::partners::PartnerCheck;
use crate::peer_views::{self, PeerViews};
use crate::upkeep::{self, ViewFollower};
use crate::{catching_up::Progress, data_dir::DataDir, tokens::Access};
use crate::{peer_call::PeerCall, peer_handler::PeerHandler, service::PublicService};
use crate::{slowness, view::SharedView, voters, watch::Watch};

/// What a node has once it has opened its data directory.
pub struct Member {
    pub join_info: JoinInfo,
    pub identity: Identity,
    pub credentials: Credentials,
    pub storage: Storage,
    /// The removed names that it has [learnt of](crate::removals::learn), which its view may lack.
    pub revoked: BTreeSet<String>,
}

/// What is needed to serve clients, and to stop.
pub struct Running {
    pub server: ApiServer,
    pub progress: Arc<Progress>,
    pub lanes: Lanes,
}

struct Parts<'a> {
    config: &'a NodeConfig,
    threads: Threads,
    id: NodeId,
    incarnation: Incarnation,
    genesis: Arc<Genesis>,
    started: Instant,
    identity: Identity,
    view: SharedView,
    lanes: Lanes,
    storage: Storage,
    mesh: Arc<Mesh>,
    witnesses: WitnessClient,
    archiver: Arc<Archiver>,
    feed: Arc<Feed>,
    access: Arc<Access>,
    peer_views: Arc<PeerViews>,
    progress: Arc<Progress>,
    admission: Arc<Admission>,
    meters: Arc<Meters>,
    spans: Arc<RecentSpans>,
    raised: watch::Sender<RaisedAlarms>,
}

pub async fn assemble(
    config: &NodeConfig,
    threads: Threads,
    member: Member,
    peer_listener: TcpListener,
    api_runtime: &Handle,
) -> Result<Running> {
    let (credentials, saved_view) = (member.credentials.clone(), Arc::new(member.join_info.view.clone()));
    let name = member.identity.certificate().name;
    upkeep::check_profile(member.join_info.node, &config.profile(&name), &saved_view)?;
    let links = Builder::new_current_thread()
        .max_blocking_threads(process::limits::blocking_threads())
        .enable_all()
        .build()?;
    // The lanes use it until the process ends.
    let links: &Runtime = Box::leak(Box::new(links));
    let parts = Parts::build(config, threads, member, peer_listener, links.handle()).await?;
    parts.start_upkeep(credentials, saved_view);
    let (id, ledger) = (parts.id, parts.genesis.ledger.id);
    tracing::info!(name, %id, %ledger, ?threads, "starting");
    parts.start_threads(links);
    parts.start_archiver();
    if let Some(url) = &config.otlp_traces_url {
        let (spans, zone) = (parts.spans.clone(), config.zone.clone());
        tollgate_operator::start_export(spans, parts.started, url, name, zone, api_runtime)?;
    }
    let streams = StreamReader::new()?;
    let server = parts.server()?.streams_read_by(&streams);
    api_runtime.spawn(lanes::read_on_the_beat(streams, parts.admission, parts.mesh, parts.lanes.clone()));
    Ok(Running { server, progress: parts.progress, lanes: parts.lanes })
}

impl<'a> Parts<'a> {
    async fn build(
        config: &'a NodeConfig,
        threads: Threads,
        member: Member,
        peer_listener: TcpListener,
        links: &Handle,
    ) -> Result<Self> {
        let Member { join_info: JoinInfo { node: id, genesis, view }, identity, storage, revoked, .. } =
            member;
        let (incarnation, ledger) = (Incarnation(rand::random()), genesis.ledger.id);
        upkeep::trust(&identity, &view);
        // A node can vote and pay before it has saved a newer view.
        let is_founding = view.version == 0 && !storage.has_replicas();
        let (view, lanes) = (SharedView::new(view), Lanes::new(threads.lanes));

        let locations = if genesis.discards_payments { Vec::new() } else { config.required_archive()? };
        let archive = NodeArchive::new(locations, &config.data_dir, &genesis, is_founding).await?;
        let caller = Arc::new(tollgate_mesh::Caller::new(identity.clone(), config.peer_ip()));
        let archiver = Arc::new(Archiver::new(
            ArchiverSettings {
                node: id,
                incarnation,
                upload_interval: config.archive_interval(),
                read_back_within: config.archive_read_back(),
            },
            archive.clone(),
            view.subscribe(),
            Box::new(lanes.clone()),
            Peers { caller: caller.clone(), encode: |it| PeerCall::from(it).encode() },
            storage.clone(),
        ));

        let access = Arc::new(Access::new(
            genesis.ledger.id,
            Confirmation::new(id, config.secure, view.subscribe()),
            lanes.clone(),
        ));
        let share_of = {
            let access = access.clone();
            Box::new(move |client| access.keyring().feed_share(client))
        };
        let feed = Arc::new(Feed::new(archiver.clone(), &genesis, config.feed_rate.as_u64(), share_of));
        let peer_views = Arc::new(PeerViews {
            id,
            ledger: genesis.cluster_id(),
            identity: identity.clone(),
            peer_ip: config.peer_ip(),
            view: view.clone(),
            access: access.clone(),
            lanes: lanes.clone(),
            caller,
            peer_address: config.peer_address(),
            search: Arc::default(),
        });
        let progress = Arc::new(Progress {
            id,
            name: identity.certificate().name,
            replication: genesis.replication,
            view: view.subscribe(),
            lanes: lanes.clone(),
            access: access.clone(),
            search: peer_views.search.clone(),
            stage: Default::default(),
        });

        let raised = watch::Sender::default();
        let handler = Arc::new(PeerHandler {
            started: Instant::now(),
            raised: raised.subscribe(),
            lanes: lanes.clone(),
            archive,
            archiver: archiver.clone(),
            feed: feed.clone(),
            progress: progress.clone(),
            peer_views: peer_views.clone(),
        });
        let mesh = MeshConfig {
            ledger: genesis.cluster_id(),
            node: id,
            address: config.peer_address(),
            tuning: config.mesh,
        };
        let mesh = Arc::new(Mesh::start_with_links_on(
            links.clone(),
            mesh,
            peer_listener,
            identity.clone(),
            handler,
        )?);
        let (cluster, askers) = (ClusterId { ledger, epoch: genesis.epoch }, lanes.clone());
        let witnesses = {
            let _context = links.enter();
            WitnessClient::new(identity.clone(), config.peer_ip(), cluster, move |it| {
                askers.post_mark_reply(it)
            })
        };
        witnesses.revoke(revoked);
        let meters = Arc::new(Meters::default());
        Ok(Self {
            admission: Arc::new(Admission::new(
                limits::admission_room(threads.cores, MemoryLimit::of(config)),
                meters.clone(),
            )),
            genesis: Arc::new(genesis),
            started: Instant::now(),
            spans: Arc::default(),
            raised,
            config,
            threads,
            id,
            incarnation,
            identity,
            view,
            lanes,
            storage,
            mesh,
            witnesses,
            archiver,
            feed,
            access,
            peer_views,
            progress,
            meters,
        })
    }

    fn start_upkeep(&self, credentials: Credentials, saved_view: Arc<View>) {
        let Self { config, identity, view, lanes, mesh, access, peer_views, .. } = self;
        let follower = ViewFollower {
            id: self.id,
            identity: identity.clone(),
            mesh: mesh.clone(),
            witnesses: self.witnesses.clone(),
            access: access.clone(),
            search: peer_views.search.clone(),
        };
        follower.adopt(&saved_view);
        tokio::spawn(follower.follow(view.subscribe()));
        tokio::spawn(peer_views::search_for_directory(
            peer_views.clone(),
            config.seeds.clone(),
            mesh.clone(),
        ));
        if config.secure {
            tokio::spawn(crate::lease::keep(self.id, access.clone(), lanes.clone(), self.mesh.clone()));
            tokio::spawn(crate::clocks::keep_reading(peer_views.clone()));
            tokio::spawn(crate::tokens::finish_revocations(self.id, access.clone()));
            tokio::spawn(voters::follow_voters(peer_views.clone()));
        }
        let profile = config.profile(&identity.certificate().name);
        tokio::spawn(upkeep::announce_addresses(
            profile,
            view.subscribe(),
            peer_views.clone(),
            config.data_dir.clone(),
        ));
        let data_dir = DataDir(config.data_dir.clone());
        tokio::spawn(upkeep::save_view(
            data_dir,
            access.clone(),
            self.lanes.clone(),
            view.subscribe(),
            saved_view,
        ));
        tokio::spawn(identity.clone().follow(config.certificates.clone(), credentials));
        tokio::spawn(upkeep::measure(lanes.clone(), MemoryLimit::of(config)));
        tokio::spawn(upkeep::sweep(self.admission.clone(), self.threads.cores, MemoryLimit::of(config)));
        if self.threads.cores >= crate::haste::FEWEST_CORES {
            tokio::spawn(crate::haste::keep_reviewing(mesh.clone(), self.meters.clone()));
        }
        tokio::spawn(upkeep::count_traffic(self.meters.clone(), lanes.clone()));
    }

    fn start_threads(&self, links: &'static Runtime) {
        let (config, threads, screen) = (self.config, self.threads, Arc::new(Screen::default()));
        let shared: &LaneShared = Box::leak(Box::new(LaneShared {
            id: self.id,
            incarnation: self.incarnation,
            started: self.started,
            tuning: config.lane_tuning(&threads),
            cores: threads.cores,
            data_dir: config.data_dir.clone(),
            lanes: self.lanes.clone(),
            responses: Responses::new(self.meters.clone()),
            view: self.view.clone(),
            mesh: self.mesh.clone(),
            witnesses: self.witnesses.clone(),
            storage: self.storage.clone(),
            archiver: self.archiver.clone(),
            screen: screen.clone(),
            meters: self.meters.clone(),
            spans: self.spans.clone(),
        }));
        lanes::start(shared, &self.genesis, links);
        for index in 0..threads.signatures {
            let checker = SignatureChecker {
                admission: self.admission.clone(),
                screen: screen.clone(),
                view: self.view.subscribe(),
                lanes: Box::new(self.lanes.clone()),
            };
            let (ledger, backend) = (self.genesis.signing_ledger(), config.backend());
            process::spawn(format!("signatures-{index}"), move || {
                checker.serve(Verifier::new(ledger, backend, rand::random()))
            });
        }
        let (replication, lanes) = (self.genesis.replication, self.threads.lanes);
        process::spawn("slowness".into(), move || {
            slowness::measure(
                shared.id,
                &shared.view,
                &shared.storage,
                &shared.meters,
                &shared.mesh,
                &shared.lanes,
                |view| view.has_team_leaders(replication, lanes),
            )
        });
    }

    fn start_archiver(&self) {
        tollgate_archiver::start(&self.archiver, self.genesis.clone());
        let partners = PartnerCheck {
            id: self.id,
            identity: self.identity.clone(),
            peer_ip: self.config.peer_ip(),
            view: self.view.subscribe(),
        };
        let watch = Watch {
            unreached_partners: partners.start(),
            id: self.id,
            name: self.identity.certificate().name,
            role: self.config.role,
            data_dir: self.config.data_dir.clone(),
            disk_reserve: self.config.disk_reserve,
            view: self.view.subscribe(),
            lanes: self.lanes.clone(),
            storage: self.storage.clone(),
            archiver: self.archiver.clone(),
            raised: self.raised.clone(),
        };
        // It asks the file system, which must not hold up the mesh.
        self.archiver.spawn(watch.run());
        let rotator = crate::rotator::Rotator {
            id: self.id,
            ledger: self.genesis.ledger,
            view: self.view.subscribe(),
            lanes: self.lanes.clone(),
            archiver: self.archiver.clone(),
            witnesses: self.witnesses.clone(),
        };
        // Not on the archive's runtime: a store that hangs must not keep a stolen key in force.
        tokio::spawn(rotator.run());
        let freezer = crate::freezer::Freezer {
            id: self.id,
            view: self.view.subscribe(),
            lanes: self.lanes.clone(),
            archiver: self.archiver.clone(),
            witnesses: self.witnesses.clone(),
        };
        tokio::spawn(freezer.run());
    }

    fn operator(&self) -> Result<Operator> {
        let memory = MemoryLimit::of(self.config);
        let cluster = ClusterId { ledger: self.genesis.ledger.id, epoch: self.genesis.epoch };
        Ok(Operator {
            id: self.id,
            identity: self.identity.clone(),
            challenge: tollgate_pki::Challenge::default(),
            cluster,
            ledger: self.genesis.signing_ledger(),
            replication: self.genesis.replication,
            view: self.view.subscribe(),
            lanes: Box::new(self.lanes.clone()),
            tokens: self.access.clone(),
            archiver: self.archiver.clone(),
            removals: Box::new(crate::removals::RemovalCheck {
                peers: self.peer_views.clone(),
                witnesses: self.witnesses.clone(),
                cluster,
                stores: self.config.store_openers()?,
            }),
            readiness: self.progress.clone(),
            raised: self.raised.subscribe(),
            spans: self.spans.clone(),
            witnesses: WitnessProbe::new(self.witnesses.clone()),
            peer_ip: self.config.peer_ip(),
            index_url: self.config.index_url.clone(),
            sound_replicas_call: PeerCall::SoundReplicas.encode(),
            roll_call: PeerCall::RollCall.encode(),
            uptime_call: PeerCall::Uptime.encode(),
            raise_after: self.config.raise_format_after(),
            gauges: Gauges {
                started: self.started,
                memory_limit_bytes: Box::new(move || memory.bytes()),
                signature_backend: self.config.backend(),
                admission: self.admission.clone(),
                archiver: self.archiver.clone(),
                feed: self.feed.clone(),
                mesh: self.mesh.clone(),
                storage: self.storage.clone(),
            },
        })
    }

    fn server(&self) -> Result<ApiServer> {
        let holes = self.genesis.restored.iter().flat_map(|it| &it.losses.holes);
        let service = PublicService {
            last_lost_expiry: holes.map(|it| it.last_expiry).max().unwrap_or_default(),
            has_cover: self.genesis.restored.as_ref().is_some_and(|it| !it.losses.barred.is_empty()),
            ledger: self.genesis.signing_ledger(),
            role: self.config.role,
            view: self.view.subscribe(),
            progress: self.progress.clone(),
            access: self.access.clone(),
            admission: self.admission.clone(),
            archiver: self.archiver.clone(),
            feed: self.feed.clone(),
            lanes: self.lanes.clone(),
        };
        let operator = Arc::new(self.operator()?);
        tokio::spawn(tollgate_operator::raise_when_due(operator.clone()));
        let server = ApiServer::new(Arc::new(service)).routes(tollgate_operator::router(operator));
        let server = server.changing_limits(limits::of_clients(self.config));
        Ok(if self.config.secure { server.tls(self.identity.api_server_config()) } else { server })
    }
}
