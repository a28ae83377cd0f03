//! A node's figures, gathered only when somebody requests: for Prometheus, and in brief as JSON.

use std::collections::BTreeMap;
use std::fmt::{self, Debug};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet, text};
use prometheus_client::metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge, info::Info};
use prometheus_client::{collector::Collector, registry::Registry};
use tollgate_admin_api::{NodeStats, OldClaimReport};
use tollgate_admission::RequestLabel;
use tollgate_directory::AlarmKind;
use tollgate_flow::Cause;
use tollgate_lane::{Phase, ReplicaStats};
use tollgate_process as process;
use tollgate_topology::Timestamp;

use crate::operator::Operator;

pub struct Snapshot {
    node: Arc<Operator>,
    lanes: tollgate_lane::LaneStats,
    mesh: tollgate_mesh::MeshStats,
    disk: tollgate_storage::StorageStats,
}

impl Snapshot {
    pub async fn of(node: Arc<Operator>) -> Self {
        let storage = node.gauges.storage.clone();
        let disk = tokio::task::spawn_blocking(move || storage.stats()).await.unwrap_or_default();
        Self { lanes: node.lanes.stats_if_loaded().await, mesh: node.gauges.mesh.stats(), disk, node }
    }

    pub fn stats(&self) -> NodeStats {
        let Self { node, mesh, disk, .. } = self;
        let responses = node.gauges.admission.meters().responses.lock().clone();
        let verdicts = responses.into_iter().filter(|((subject, _), _)| *subject == RequestLabel::Submit);
        let verdicts = verdicts.map(|((_, outcome), count)| {
            let (answer, reason) = outcome.labels();
            (reason.unwrap_or(answer).to_owned(), count)
        });
        let old_claims = self.lanes.replicas.iter().flat_map(|it| &it.old_claims);
        let old_claims = old_claims.map(|it| OldClaimReport {
            coin_prefix: it.coin,
            home_prefix: it.home,
            age_s: it.age.as_secs_f64(),
        });
        let to_witnesses = node.witnesses.client.sent();
        NodeStats {
            name: node.identity.certificate().name,
            id: node.id.0,
            ready: node.readiness.is_ready(),
            uptime_s: node.gauges.started.elapsed().as_secs_f64(),
            cpu_s: process::cpu_time().as_secs_f64(),
            rss_bytes: process::resident_bytes(),
            memory_limit_bytes: (node.gauges.memory_limit_bytes)(),
            signature_backend: format!("{:?}", node.gauges.signature_backend).to_lowercase(),
            replicas: self.sum(|_| 1),
            leaders: self.sum(|it| (it.status.phase == Phase::Leading).into()),
            coins: self.sum(|it| it.coins),
            claims: self.sum(|it| it.claims),
            oldest_claim_s: self.longest_s(|it| it.shard.oldest_claim),
            longest_claim_s: self.longest_s(|it| it.shard.longest_claim),
            spool_records: self.sum(|it| it.shard.spool.records),
            spool_disk_bytes: disk.spool_disk_bytes,
            old_claims: old_claims.collect(),
            verdicts: verdicts.collect(),
            shard_writes: self
                .lanes
                .replicas
                .iter()
                .map(|it| (it.status.group.to_string(), it.shard.writes))
                .collect(),
            packets_sent: mesh.packets_sent + to_witnesses.packets,
            bytes_sent: mesh.bytes_sent + to_witnesses.bytes,
            cross_zone_bytes: mesh.bytes_to_other_zones,
            messages_received: mesh.messages_received,
            bytes_received: mesh.bytes_received,
            disk_bytes: disk.log_disk_bytes
                + disk.checkpoint_disk_bytes
                + disk.history_disk_bytes
                + disk.spool_disk_bytes,
            disk_written_bytes: disk.log_total_bytes()
                + disk.checkpoint_written_bytes
                + disk.spool_written_bytes
                + disk.history_written_bytes
                + self.node.gauges.archiver.traffic().written_bytes,
            log_disk_bytes: disk.log_disk_bytes,
        }
    }

    pub fn into_metrics(self) -> String {
        let (mut registry, mut page) = (Registry::with_prefix("tollgate"), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut page, &registry).expect("a string takes any text");
        page
    }

    fn sum(&self, figure: impl Fn(&ReplicaStats) -> u64) -> u64 {
        self.lanes.replicas.iter().map(figure).sum()
    }

    fn longest_s(&self, age: impl Fn(&ReplicaStats) -> Duration) -> f64 {
        self.lanes.replicas.iter().map(age).max().unwrap_or_default().as_secs_f64()
    }

    fn encode_process(&self, page: &mut Page) -> fmt::Result {
        let stats = self.stats();
        let expires = self.node.identity.expires().duration_since(SystemTime::UNIX_EPOCH);
        page.gauge("ready", "Whether the node is ready", stats.ready.into())?;
        let build = Info::new(Vec::from(tollgate_process::Build::of_process().labels()));
        page.one("build", "The build that the process runs", build)?;
        page.seconds("uptime_seconds", "Time since the node started", stats.uptime_s)?;
        page.gauge("clock_seconds", "Unix time by the node's wall clock", process::wall_clock().seconds())?;
        page.one("cpu_seconds", "CPU time of the process", ConstCounter::new(stats.cpu_s))?;
        page.counter(
            "log_dropped_lines",
            "Lines that standard error did not take",
            process::dropped_log_lines(),
        )?;
        page.gauge(
            "spare_files",
            "How many more files the process may open",
            process::limits::spare_files(),
        )?;
        let meters = self.node.gauges.admission.meters();
        let slowness_s = f64::from(meters.slowness_us.load(Relaxed)) / 1e6;
        page.seconds(
            "slowness_seconds",
            "How late the node's threads run, plus how long a sync takes",
            slowness_s,
        )?;
        page.gauge(
            "stolen_percent",
            "How much of the processor time that the machine wants its host withholds",
            meters.stolen_percent.load(Relaxed).into(),
        )?;
        page.gauge(
            "full",
            "Whether its memory or disk makes shards refuse payments",
            self.lanes.is_full.into(),
        )?;
        page.gauge("memory_bytes", "Resident memory of the process", stats.rss_bytes)?;
        page.gauge(
            "memory_limit_bytes",
            "Memory use near which the node refuses to hold more coins",
            stats.memory_limit_bytes,
        )?;
        page.gauge(
            "certificate_expiry_seconds",
            "Unix time at which the first of the node's two certificates expires",
            expires.unwrap_or_default().as_secs(),
        )
    }

    fn encode_requests(&self, page: &mut Page) -> fmt::Result {
        let admission = &self.node.gauges.admission;
        let meters = admission.meters();
        let mut responses =
            page.0.encode_descriptor("responses", "Responses to clients", None, MetricType::Counter)?;
        for ((subject, outcome), count) in meters.responses.lock().clone() {
            let (answer, reason) = outcome.labels();
            let labels =
                [("request", subject.label()), ("response", answer), ("reason", reason.unwrap_or(""))];
            ConstCounter::new(count).encode(responses.encode_family(&labels)?)?;
        }

        let (help, mut refusals) = ("Refusals for overload, by cause", *meters.refusals.lock());
        refusals += self.lanes.refusals;
        let mut causes = page.0.encode_descriptor("refusals", help, None, MetricType::Counter)?;
        for cause in Cause::ALL {
            ConstCounter::new(refusals.of(cause))
                .encode(causes.encode_family(&[("cause", cause.label())])?)?;
        }

        let help = "Time that requests spend in each stage";
        let mut stages = page.0.encode_descriptor("stage_seconds", help, None, MetricType::Histogram)?;
        for (stage, times) in
            [("queue", &meters.queue), ("signatures", &meters.signatures), ("ledger", &meters.ledger)]
        {
            let (times, labels) = (times.lock().clone(), [("stage", stage)]);
            let mut histogram = stages.encode_family(&labels)?;
            histogram.encode_histogram::<NoLabelSet>(times.sum_s(), times.count(), &times.buckets(), None)?;
        }

        let (help, times) =
            ("Time from an accepted payment's arrival to its response", meters.accepted.lock().clone());
        page.0
            .encode_descriptor("accepted_seconds", help, None, MetricType::Histogram)?
            .encode_histogram::<NoLabelSet>(times.sum_s(), times.count(), &times.buckets(), None)?;

        page.gauge(
            "admission_queued_bytes",
            "Cost in bytes of the requests in the admission queue",
            admission.queued(),
        )?;
        page.gauge(
            "admission_held_bytes",
            "Cost in bytes of the admitted requests that are not yet answered",
            admission.held(),
        )?;
        page.gauge("requests_in_flight", "Requests that lanes are working on", self.lanes.tasks as u64)
    }

    fn encode_replicas(&self, page: &mut Page) -> fmt::Result {
        let phases = ["leading", "following", "receiving", "starting"].map(|phase| {
            (phase, ConstGauge::new(self.sum(|it| (phase_label(&it.status.phase) == phase).into())))
        });
        page.family("replicas", "Replicas on this node", "phase", phases)?;
        let help = "Handovers of leadership that were begun because this node was slow";
        page.counter("slow_handovers", help, self.lanes.slow_handovers)?;
        let each = |figure: fn(&ReplicaStats) -> u64| {
            self.lanes.replicas.iter().map(move |it| (it.status.group.to_string(), figure(it)))
        };
        let gauges = |figure| each(figure).map(|(shard, value)| (shard, ConstGauge::new(value)));
        let counters = |figure| each(figure).map(|(shard, value)| (shard, ConstCounter::new(value)));
        page.family("coins", "Unspent coins", "shard", gauges(|it| it.coins))?;
        page.family("claims", "Claims not yet settled or released", "shard", gauges(|it| it.claims))?;
        let times = |time: fn(&ReplicaStats) -> Timestamp| {
            let shards = self.lanes.replicas.iter().filter(move |it| time(it) != Timestamp::ZERO);
            shards.map(move |it| (it.status.group.to_string(), ConstGauge::new(time(it).seconds())))
        };
        let help = "Unix time by which the shard judges expiry";
        page.family("ledger_time_seconds", help, "shard", times(|it| it.ledger_time))?;
        let help = "Unix time at or below which the shard will accept nothing more";
        page.family("watermark_seconds", help, "shard", times(|it| it.watermark))?;
        let help = "Unix time below which only the archive answers for an expiry";
        let shards = self.lanes.replicas.iter().filter(|it| it.ledger_time != Timestamp::ZERO);
        let horizons =
            shards.map(|it| (it.status.group.to_string(), ConstGauge::new(u64::from(it.horizon.0))));
        page.family("horizon_seconds", help, "shard", horizons)?;
        page.family(
            "replication_lag_entries",
            "Log entries not yet applied or, at a leader, not yet on every voter",
            "shard",
            gauges(|it| it.status.lag),
        )?;
        page.family(
            "shard_requests",
            "Requests received as leader",
            "shard",
            counters(|it| it.shard.requests),
        )?;
        page.family("shard_writes", "Requests put into the log", "shard", counters(|it| it.shard.writes))?;
        let offers = [
            ("granted", self.sum(|it| it.shard.offers.granted)),
            ("by_validator", self.sum(|it| it.shard.offers.by_validator)),
            ("missing", self.sum(|it| it.shard.offers.missing)),
        ];
        let offers = offers.map(|(outcome, count)| (outcome.to_string(), ConstCounter::new(count)));
        page.family(
            "shard_offers",
            "Offers to this node's shards, by how they became Commits",
            "outcome",
            offers,
        )?;
        page.gauge(
            "shard_queued_bytes",
            "Size of the requests waiting to enter a log",
            self.sum(|it| it.shard.queued_bytes as u64),
        )?;
        page.gauge(
            "shard_parked_bytes",
            "Size of the requests waiting for a coin",
            self.sum(|it| it.shard.parked_bytes as u64),
        )?;
        page.seconds(
            "oldest_claim_seconds",
            "Longest time for which a coin has now been claimed or waited for",
            self.longest_s(|it| it.oldest_claim),
        )
    }

    fn encode_archive(&self, page: &mut Page) -> fmt::Result {
        let (archive, raised) = (self.node.gauges.archiver.figures(), self.node.raised.borrow().clone());
        page.gauge(
            "spool_records",
            "Records that wait for the archive",
            self.sum(|it| it.shard.spool.records),
        )?;
        page.gauge("spool_bytes", "Size of the spools", self.sum(|it| it.shard.spool.size_bytes))?;
        page.gauge(
            "spool_memory_bytes",
            "The part of it in memory",
            self.sum(|it| it.shard.spool.memory_bytes),
        )?;
        let lag_s = self.longest_s(|it| it.shard.archive_lag);
        page.seconds(
            "archive_lag_seconds",
            "A time for which some record has waited for the archive",
            lag_s,
        )?;
        let attempts = [("succeeded", archive.uploads), ("failed", archive.failures)];
        page.family("archive_uploads", "Attempts to write to the archive", "outcome", attempts.map(counted))?;
        page.counter("archived_payments", "Payments that this node has archived", archive.archived_payments)?;
        page.counter(
            "archive_verified_files",
            "Archived files that it has read back",
            archive.verified_files,
        )?;
        page.counter(
            "archive_restored_files",
            "Files that it has copied to a store which lacked them",
            archive.restored_files,
        )?;
        let fed = self.node.gauges.feed.read_bytes().map(counted);
        page.family("feed_read_bytes", "What this node has read for the feed", "source", fed)?;
        let traffic = self.node.gauges.archiver.traffic();
        let requests = [("write", traffic.writes), ("list", traffic.listings), ("read", traffic.reads)];
        page.family("archive_requests", "Requests to the archive's stores", "kind", requests.map(counted))?;
        let bytes = [("write", traffic.written_bytes), ("read", traffic.read_bytes)];
        page.family("archive_bytes", "Bytes to and from the archive's stores", "kind", bytes.map(counted))?;
        let seals = [("succeeded", archive.seals), ("failed", archive.failed_seals)];
        page.family("archive_seals", "Attempts to seal expired IDs", "outcome", seals.map(counted))?;
        let queries = [("answered", archive.answered_queries), ("unavailable", archive.unanswered_queries)];
        page.family(
            "archive_queries",
            "Questions about payments below the horizon",
            "outcome",
            queries.map(counted),
        )?;
        let kinds = [
            ("mismatch", AlarmKind::ArchiveMismatch),
            ("damaged", AlarmKind::ArchiveDamaged),
            ("disk_nearly_full", AlarmKind::DiskNearlyFull),
            ("unusable", AlarmKind::ArchiveUnusable),
            ("behind", AlarmKind::ArchiveBehind),
            ("export_behind", AlarmKind::ExportBehind),
        ];
        let is_raised =
            |kind| ConstGauge::new(u64::from(raised.alarms.iter().any(|alarm| alarm.kind == kind)));
        let alarms = kinds.map(|(label, kind)| (label, is_raised(kind)));
        page.family("archive_alarm", "Whether the node raises this alarm", "kind", alarms)?;
        page.gauge(
            "disk_free_bytes",
            "Free space on the disk of the data directory",
            raised.disk_free_bytes,
        )?;
        page.gauge("disk_reserve_bytes", "Free space that spools may not take", raised.disk_reserve_bytes)
    }

    fn encode_witnesses(&self, page: &mut Page) -> fmt::Result {
        let waiting = self.sum(|it| it.status.witnessing.as_ref().is_some_and(|it| it.wait.is_some()).into());
        page.gauge(
            "replicas_awaiting_witnesses",
            "Replicas that witnesses keep from committing or leading",
            waiting,
        )?;
        let (view, mut silences) = (self.node.view.borrow().clone(), BTreeMap::<String, Duration>::new());
        for contact in &self.lanes.witnesses {
            let longest = silences.entry(view.witnesses.name(contact.id)).or_default();
            *longest = contact.silent_for.max(*longest);
        }
        let silences = silences.into_iter().map(|(name, time)| (name, ConstGauge::new(time.as_secs_f64())));
        page.family(
            "mark_unanswered_seconds",
            "How long a witness has owed this node a reply",
            "witness",
            silences,
        )
    }

    fn encode_mesh(&self, page: &mut Page) -> fmt::Result {
        let mesh = &self.mesh;
        page.counter("peer_packets_sent", "Writes to other nodes", mesh.packets_sent)?;
        let bytes = [("sent", mesh.bytes_sent), ("received", mesh.bytes_received)];
        page.family("peer_bytes", "Bytes exchanged with other nodes", "direction", bytes.map(counted))?;
        page.counter(
            "cross_zone_bytes",
            "Bytes sent on links to nodes in other zones",
            mesh.bytes_to_other_zones,
        )?;
        let messages = [
            ("sent", mesh.messages_sent),
            ("received", mesh.messages_received),
            ("relayed", mesh.messages_relayed),
            ("dropped", mesh.messages_dropped),
        ];
        page.family(
            "peer_messages",
            "Messages exchanged with other nodes",
            "outcome",
            messages.map(counted),
        )?;
        page.gauge("peer_links", "Links that are up", mesh.links_up)?;
        page.gauge("peer_using_grid", "Whether requests go through relays", mesh.using_grid.into())
    }

    fn encode_disk(&self, page: &mut Page) -> fmt::Result {
        let disk = &self.disk;
        let (log, checkpoints, history) = ("log", "checkpoints", "history");
        let sizes = [
            (log, disk.log_disk_bytes),
            (checkpoints, disk.checkpoint_disk_bytes),
            (history, disk.history_disk_bytes),
            ("spool", disk.spool_disk_bytes),
        ];
        page.family(
            "disk_bytes",
            "Size of the data on disk",
            "part",
            sizes.map(|(part, size)| (part, ConstGauge::new(size))),
        )?;
        let written = [
            (log, disk.log_total_bytes()),
            (checkpoints, disk.checkpoint_written_bytes),
            (history, disk.history_written_bytes),
            ("spool", disk.spool_written_bytes),
        ];
        page.family("disk_written_bytes", "Bytes written to disk", "part", written.map(counted))?;
        page.counter("log_syncs", "Syncs of the log", disk.log_syncs)?;
        page.one(
            "log_sync_seconds",
            "Time spent writing and syncing the log",
            ConstCounter::new(disk.log_sync_time.as_secs_f64()),
        )
    }
}

impl Collector for Snapshot {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let page = &mut Page(encoder);
        self.encode_process(page)?;
        self.encode_requests(page)?;
        self.encode_replicas(page)?;
        self.encode_archive(page)?;
        self.encode_witnesses(page)?;
        self.encode_mesh(page)?;
        self.encode_disk(page)
    }
}

impl Debug for Snapshot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.stats().fmt(f)
    }
}

struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn gauge(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        self.one(name, help, ConstGauge::new(value))
    }

    fn seconds(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        self.one(name, help, ConstGauge::new(value))
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        self.one(name, help, ConstCounter::new(value))
    }

    fn one(&mut self, name: &str, help: &str, metric: impl EncodeMetric) -> fmt::Result {
        metric.encode(self.0.encode_descriptor(name, help, None, metric.metric_type())?)
    }

    fn family(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        members: impl IntoIterator<Item = (impl AsRef<str>, impl EncodeMetric)>,
    ) -> fmt::Result {
        let mut members = members.into_iter().peekable();
        let Some((_, first)) = members.peek() else { return Ok(()) };
        let mut family = self.0.encode_descriptor(name, help, None, first.metric_type())?;
        members
            .try_for_each(|(value, metric)| metric.encode(family.encode_family(&[(label, value.as_ref())])?))
    }
}

fn counted((label, count): (&str, u64)) -> (&str, ConstCounter) {
    (label, ConstCounter::new(count))
}

fn phase_label(phase: &Phase) -> &'static str {
    match phase {
        Phase::Leading => "leading",
        Phase::Following => "following",
        Phase::Receiving { .. } => "receiving",
        Phase::Starting => "starting",
    }
}
