//! A model cluster for the planner. The directory and the agents are the real code, while Raft and the shards are
//! simplified stand-ins.

mod shard;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
pub use shard::{BYTES_PER_COIN, SimulatedShard, WorkDone};
use tollgate_directory::*;
use tollgate_multiraft::StateMachine;
use tollgate_payment::{Expiry, Ledger, LedgerId, PublicKey};
use tollgate_topology::{GroupId, Incarnation, NodeId, Now, Route};

const STEP: Duration = Duration::from_millis(50);
pub const LANES: u8 = 2;

pub struct SimulatedCluster {
    pub now: Now,
    pub genesis: Genesis,
    /// The lanes of the nodes that start from now on.
    pub lanes: u8,
    pub groups: BTreeMap<GroupId, SimulatedShard>,
    /// The agents of the nodes that are up.
    pub agents: BTreeMap<NodeId, Vec<Agent>>,
    /// Requests a second, spread over all IDs. The next two fields are the noise in each report of that load, and the
    /// extra load of the hot slots.
    pub load: f64,
    pub noise: f64,
    pub hot_slots: BTreeMap<u16, f64>,
    pub busy_slot: Option<(u16, f64)>,
    pub memory_limits: BTreeMap<NodeId, u64>,
    /// What nodes use besides their replicas.
    pub other_memory: BTreeMap<NodeId, u64>,
    /// A replica takes twice its memory of these.
    pub disk_sizes: BTreeMap<NodeId, u64>,
    /// Like the default one, a reserve grows by three bytes for each byte of a checkpoint, finished or not.
    pub do_reserves_grow: bool,
    pub full_disks: BTreeSet<NodeId>,
    /// Nodes whose learners are alive, and copy nothing.
    pub stalling: BTreeSet<NodeId>,
    /// What nodes raise besides.
    pub raised: Vec<Alarm>,
    /// Nodes that never save their views.
    pub not_saving: BTreeSet<NodeId>,
    /// Nodes that leaders report as slow.
    pub slow: BTreeSet<NodeId>,
    /// Nodes whose replicas are rejoining.
    pub rejoining: BTreeSet<NodeId>,
    /// Nodes whose replicas follow their leaders, and have yet to get back what an old disk has forgotten.
    pub catching_up: BTreeSet<NodeId>,
    /// Nodes that reach the directory, and hear from no leader of a shard.
    pub cut_off: BTreeSet<NodeId>,
    /// The chance that a message is lost, and also that it is copied.
    pub unreliability: f64,
    pub work: WorkDone,
    /// The most snapshots that one node has received at once.
    pub most_receiving: usize,
    /// Every message sent, if it is not `None`.
    pub recording: Option<Vec<(NodeId, AddressedMessage)>>,
    pub in_flight: Vec<(NodeId, AddressedMessage)>,
    /// Real time spent in the directory: its longest tick, and the total.
    pub longest_tick: Duration,
    pub directory_time: Duration,
    directory: Directory,
    directory_leader: Option<NodeId>,
    pub saved_views: BTreeMap<NodeId, View>,
    outcome: Option<CommandOutcome>,
    random: StdRng,
}

pub fn profile(number: usize, zone: usize) -> NodeProfile {
    NodeProfile {
        name: format!("node-{number}"),
        zone: format!("zone-{zone}"),
        peer_address: format!("node-{number}:7000"),
        api_address: format!("node-{number}:8000"),
        role: NodeRole::Both,
    }
}

/// Nodes take their zones in turn.
pub fn genesis(nodes: usize, zones: usize, replication: u8) -> Result<Genesis, LayoutError> {
    let ledger = Ledger { id: LedgerId([1; 16]), issuer: PublicKey([2; 32]) };
    let profiles = (0..nodes).map(|index| profile(index + 1, index % zones)).collect();
    let credentials = vec![Credential::new("admin", [tollgate_topology::Scope::Admin], "secret")];
    // Small shards give the planner many to work with.
    let settings = Settings { split_coins: 4_000_000, ..Settings::default() };
    Genesis::lay_out(ledger, TagKey([7; 16]), profiles, replication, credentials, settings)
}

impl SimulatedCluster {
    /// A settled cluster in three zones, with 20 million coins and some load.
    pub fn new(nodes: usize) -> Self {
        Self::found(genesis(nodes, 3, 3).unwrap(), 20_000_000)
    }

    pub fn found(genesis: Genesis, coins: u64) -> Self {
        Self::found_with_lanes(genesis, coins, LANES)
    }

    pub fn found_with_lanes(genesis: Genesis, coins: u64, lanes: u8) -> Self {
        let mut model = Self {
            lanes,
            now: Now::ZERO,
            groups: BTreeMap::new(),
            agents: BTreeMap::new(),
            load: 50_000.0,
            noise: 0.1,
            hot_slots: BTreeMap::new(),
            busy_slot: None,
            memory_limits: BTreeMap::new(),
            other_memory: BTreeMap::new(),
            disk_sizes: BTreeMap::new(),
            do_reserves_grow: false,
            full_disks: BTreeSet::new(),
            stalling: BTreeSet::new(),
            raised: Vec::new(),
            not_saving: BTreeSet::new(),
            slow: BTreeSet::new(),
            rejoining: BTreeSet::new(),
            catching_up: BTreeSet::new(),
            cut_off: BTreeSet::new(),
            unreliability: 0.0,
            work: WorkDone::default(),
            most_receiving: 0,
            recording: None,
            in_flight: Vec::new(),
            longest_tick: Duration::ZERO,
            directory_time: Duration::ZERO,
            directory: Directory::new(&genesis, Incarnation(0)),
            directory_leader: None,
            saved_views: BTreeMap::new(),
            outcome: None,
            random: StdRng::seed_from_u64(1),
            genesis,
        };
        let rosters = model.genesis.rosters();
        let routes =
            model.genesis.nodes.iter().flat_map(|it| model.genesis.first_routes(it.id, lanes.into()));
        for route in Vec::from_iter(routes) {
            let mut shard = SimulatedShard::new(route.clone(), 0);
            shard.coins = (coins as f64 * shard.share()) as u64;
            let witnesses = rosters.get(&route.group).map(|roster| roster.ids().collect());
            shard.roster = witnesses.map(|witnesses| RosterReport { number: 0, witnesses, is_marked: true });
            model.groups.insert(route.group, shard);
        }
        (1..=model.genesis.nodes.len() as u32).for_each(|node| model.start(node));
        model.settle();
        model
    }

    pub fn start(&mut self, node: u32) {
        let (node, incarnation) = (NodeId(node), Incarnation(self.random.random()));
        let view = self.saved_views.remove(&node).unwrap_or_else(|| self.genesis.view());
        let agent =
            |lane| Agent::new(Origin { node, incarnation, lane, lanes: self.lanes }, view.clone(), self.now);
        self.agents.insert(node, (0..self.lanes).map(agent).collect());
    }

    pub fn stop(&mut self, node: u32) {
        let agents = self.agents.remove(&NodeId(node)).expect("it is up");
        self.saved_views.insert(NodeId(node), agents[0].view().clone());
    }

    pub fn join(&mut self, profile: NodeProfile) -> Result<NodeId, CommandError> {
        let token = self.random.random();
        let CommandReply::Joined(join_info) =
            self.command(DirectoryCommand::Join { profile, token, discards: None })?
        else {
            panic!("no welcome")
        };
        self.saved_views.insert(join_info.node, join_info.view);
        self.start(join_info.node.0);
        Ok(join_info.node)
    }

    pub fn remove(&mut self, node: u32) -> CommandOutcome {
        self.command(DirectoryCommand::Remove(vec![NodeId(node)]))
    }

    /// Adds nodes, which take their zones in turn.
    pub fn grow_to(&mut self, nodes: usize, zones: usize) {
        for index in self.directory.view().nodes.len()..nodes {
            self.join(profile(index + 1, index % zones)).unwrap();
        }
    }

    /// Gives a command to the first node that is up, and waits for its outcome.
    pub fn command(&mut self, command: DirectoryCommand) -> CommandOutcome {
        self.agents
            .values_mut()
            .next()
            .and_then(|it| it.last_mut())
            .expect("a node is up")
            .command(self.now, 0, command);
        loop {
            self.step();
            if let Some(outcome) = self.outcome.take() {
                return outcome;
            }
        }
    }

    pub fn status(&mut self) -> ClusterStatus {
        match self.command(DirectoryCommand::Status) {
            Ok(CommandReply::Status(status)) => *status,
            other => panic!("no status: {other:?}"),
        }
    }

    pub fn view(&self) -> &View {
        self.directory.view()
    }

    /// Returns the work done meanwhile.
    pub fn run(&mut self, seconds: u64) -> WorkDone {
        let end = self.now + Duration::from_secs(seconds);
        self.work = WorkDone::default();
        while self.now < end {
            self.step();
        }
        self.work
    }

    /// Runs until the planner says that it is done. Returns the seconds that took.
    pub fn settle(&mut self) -> u64 {
        let began = self.now;
        while !self.status().settled {
            (0..10).for_each(|_| self.step());
            assert!(self.now < began + Duration::from_secs(900), "it does not settle: {:#?}", self.status());
        }
        (self.now - began).as_secs()
    }

    pub fn shards(&self) -> impl Iterator<Item = &SimulatedShard> {
        self.groups.values().filter(|shard| shard.route.group != GroupId::DIRECTORY)
    }

    /// The true load of the busiest active node over the mean; and the same for lanes.
    pub fn balance(&self) -> (f64, f64) {
        let active = self.view().nodes.iter().filter(|node| node.lifecycle == NodeLifecycle::Active);
        let mut loads: BTreeMap<NodeId, _> = active.map(|node| (node.id, [0.0; LANES as usize])).collect();
        for shard in self.shards() {
            for node in shard.voters().into_iter().chain(shard.route.leader) {
                let lane = usize::from(shard.route.group.lane_key() % LANES);
                loads.entry(node).or_default()[lane] += self.true_load(shard);
            }
        }
        let spread = |loads: Vec<f64>| {
            loads.iter().copied().fold(0.0, f64::max) * loads.len() as f64 / loads.iter().sum::<f64>()
        };
        let nodes = loads.values().map(|lanes| lanes.iter().sum()).collect();
        (spread(nodes), spread(loads.into_values().flatten().collect()))
    }

    fn true_load(&self, shard: &SimulatedShard) -> f64 {
        self.load * shard.share() + self.hot_slots_of(shard).map(|(_, load)| load).sum::<f64>()
    }

    fn hot_slots_of(&self, shard: &SimulatedShard) -> impl Iterator<Item = (u32, f64)> {
        // A busy slot's load lies on many IDs, and a hot one's on a single coin.
        let slots = self.hot_slots.iter().map(|(&slot, &load)| (u32::from(slot) << 16, load));
        let spread = |(slot, load): (u16, f64)| {
            (0..256).map(move |it| (u32::from(slot) << 16 | it << 8, load / 256.0))
        };
        let slots = slots.chain(self.busy_slot.into_iter().flat_map(spread));
        slots.filter(|&(first, _)| shard.share() > 0.0 && shard.route.range.contains_prefix(first))
    }

    /// The best of 64 evenly spaced cuts, if it leaves each side a quarter of the load.
    fn split_by_load(&self, shard: &SimulatedShard) -> Option<u32> {
        let range = shard.route.range;
        let lopsidedness = |sixtyfourths: u32| {
            let at = range.first + (range.last - range.first) / 64 * sixtyfourths;
            let hot: f64 =
                self.hot_slots_of(shard).filter(|&(first, _)| first < at).map(|(_, load)| load).sum();
            let below = self.load * shard.share() * f64::from(sixtyfourths) / 64.0 + hot;
            ((below / self.true_load(shard) - 0.5).abs(), at)
        };
        let best = (1..64).map(lopsidedness).min_by(|a, b| a.0.total_cmp(&b.0));
        let in_slot = || {
            let spots = Vec::from_iter(self.hot_slots_of(shard));
            self.busy_slot.filter(|_| spots.len() > 1).map(|_| spots[spots.len() / 2].0)
        };
        let boundary = best.filter(|&(off_centre, _)| off_centre <= 0.25).map(|(_, at)| at & 0xffff_0000);
        boundary.filter(|&at| at > range.first).or_else(in_slot)
    }

    pub fn step(&mut self) {
        self.now += STEP;
        let mut held: BTreeMap<NodeId, Vec<GroupId>> = BTreeMap::new();
        let mut receiving: BTreeMap<NodeId, usize> = BTreeMap::new();
        for (&group, shard) in &mut self.groups {
            shard
                .advance(self.now, |node| self.agents.contains_key(&node) && !self.rejoining.contains(&node));
            shard.route.membership.nodes().for_each(|node| held.entry(node).or_default().push(group));
            if let Some(learner) = shard.route.membership.learner() {
                *receiving.entry(learner.id.node).or_default() += 1;
                if self.stalling.contains(&learner.id.node) {
                    shard.copying_since = self.now;
                }
            }
        }
        self.most_receiving = receiving.into_values().fold(self.most_receiving, usize::max);
        self.follow_anchors();

        let mut agents = mem::take(&mut self.agents);
        for (&node, lanes) in &mut agents {
            let count = lanes.len() as u8;
            for (lane, agent) in (0..).zip(lanes) {
                let saved_view_version =
                    if self.not_saving.contains(&node) { 0 } else { agent.view().version };
                agent.tick(self.now, || LaneReport {
                    saved_view_version,
                    ..self.lane_report(node, (lane, count), held.get(&node).map_or(&[], Vec::as_slice))
                });
                agent.take_events().into_iter().for_each(|event| self.handle(node, event));
            }
        }
        self.agents = agents;
        self.run_directory();
    }

    /// Like real nodes, those with one lane hand a shard to the leader of the first that has the same voters.
    fn follow_anchors(&mut self) {
        if !self.view().has_team_leaders(self.genesis.replication, 1) {
            return;
        }
        let mut anchors = BTreeMap::new();
        let is_still = |it: &&mut SimulatedShard| it.share() > 0.0 && !it.route.membership.is_moving();
        for shard in self.groups.values_mut().filter(is_still) {
            let (team, leader) = (BTreeSet::from_iter(shard.voters()), shard.route.leader);
            let wanted = *anchors.entry(team).or_insert(leader);
            if wanted.is_some()
                && leader.is_some_and(|it| {
                    Some(it) != wanted && self.agents.get(&it).is_some_and(|it| it.len() == 1)
                })
            {
                shard.elect(wanted);
                self.work.handovers += 1;
            }
        }
    }

    pub fn usage(&self, node: NodeId) -> (MemoryUsage, DiskUsage) {
        self.usage_of(node, self.groups.values())
    }

    fn usage_of<'a>(
        &self,
        node: NodeId,
        shards: impl Iterator<Item = &'a SimulatedShard>,
    ) -> (MemoryUsage, DiskUsage) {
        let (mut in_memory, mut on_disk) = (0, 0);
        for shard in shards {
            let bytes = shard.coins * BYTES_PER_COIN;
            match shard.route.membership.on(node) {
                Some(member) if member.voter => {
                    (in_memory, on_disk) = (in_memory + bytes, on_disk + 2 * bytes)
                }
                // A learner loads each piece as it stores it.
                Some(_) => {
                    let copied = shard.copied_bytes(self.now).min(bytes);
                    (in_memory, on_disk) = (in_memory + copied, on_disk + copied)
                }
                None => {}
            }
        }
        let of = |figures: &BTreeMap<NodeId, u64>| figures.get(&node).copied();
        let used_bytes = in_memory + of(&self.other_memory).unwrap_or(0);
        let size = if self.full_disks.contains(&node) { 0 } else { of(&self.disk_sizes).unwrap_or(1 << 50) };
        let (on_disk, growth) = if self.do_reserves_grow { (in_memory, 3 * in_memory) } else { (on_disk, 0) };
        let disk = DiskUsage {
            free_bytes: size.saturating_sub(on_disk),
            reserve_bytes: 100_000_000 + growth,
            bytes_per_checkpoint_byte: if self.do_reserves_grow { 4 } else { 2 },
            other_bytes_per_replica: 0,
        };
        (MemoryUsage { used_bytes, limit_bytes: of(&self.memory_limits).unwrap_or(0) }, disk)
    }

    fn lane_report(&mut self, node: NodeId, (lane, lanes): (u8, u8), held: &[GroupId]) -> LaneReport {
        let (memory, disk) = self.usage_of(node, held.iter().map(|group| &self.groups[group]));
        let report = |group: &GroupId| {
            let noise = 1.0 + self.noise * self.random.random_range(-1.0..1.0);
            let shard = &self.groups[group];
            let state = match self.rejoining.get(&node) {
                Some(_) => ReplicaState::Starting,
                None if shard.route.leader == Some(node) => ReplicaState::Leading,
                None if shard.voters().contains(&node) => ReplicaState::Following { lag: 0 },
                None => ReplicaState::Receiving { bytes: shard.copied_bytes(self.now) },
            };
            let leader = shard.route.leader.filter(|_| !self.cut_off.contains(&node));
            ReplicaReport {
                route: Route { leader, ..shard.route.clone() },
                is_dependable: !self.rejoining.contains(&node) && !self.catching_up.contains(&node),
                coins: shard.coins,
                bytes: shard.coins * BYTES_PER_COIN,
                load: (self.true_load(shard) * noise) as u32,
                ledger_time: Default::default(),
                finished_below: Expiry(self.now.as_secs() as u32),
                horizon: Expiry(self.now.as_secs() as u32),
                split_by_coins: None,
                split_by_load: (!self.hot_slots.is_empty() || self.busy_slot.is_some())
                    .then(|| self.split_by_load(shard))
                    .flatten(),
                slow_voters: shard.voters().into_iter().filter(|it| self.slow.contains(it)).collect(),
                roster: shard.roster,
                state,
            }
        };
        let replicas = held.iter().filter(|group| group.lane_key() % lanes == lane).map(report).collect();
        let full =
            Alarm { kind: AlarmKind::DiskNearlyFull, node: Some(node), group: None, message: String::new() };
        let mut alarms = Vec::from_iter(self.full_disks.contains(&node).then_some(full));
        alarms.extend(self.raised.iter().filter(|it| it.node == Some(node)).cloned());
        LaneReport { memory, disk: Some(disk), replicas, alarms, ..LaneReport::default() }
    }

    fn handle(&mut self, node: NodeId, event: AgentEvent) {
        match event {
            AgentEvent::Send(envelope) => self.send(node, envelope),
            AgentEvent::Order(order) => {
                let shard =
                    self.groups.get_mut(&order.group).filter(|shard| shard.route.leader == Some(node));
                let is_up = |node| self.agents.contains_key(&node) && !self.rejoining.contains(&node);
                let new_shard = shard.and_then(|shard| shard.obey(self.now, order, is_up, &mut self.work));
                self.groups.extend(new_shard.map(|new_shard| (new_shard.route.group, new_shard)));
            }
            AgentEvent::Outcome(_, outcome) => self.outcome = Some(outcome),
            _ => {}
        }
    }

    fn send(&mut self, from: NodeId, envelope: AddressedMessage) {
        if let Some(recording) = &mut self.recording {
            recording.push((from, envelope.clone()));
        }
        if self.random.random_bool(self.unreliability) {
            self.in_flight.push((from, envelope.clone()));
        }
        if !self.random.random_bool(self.unreliability) {
            self.in_flight.push((from, envelope));
        }
    }

    fn run_directory(&mut self) {
        let leader = self.groups[&GroupId::DIRECTORY].route.leader;
        if mem::replace(&mut self.directory_leader, leader) != leader {
            self.hand_over_directory();
        }
        let began = Instant::now();
        self.directory.tick(self.now);
        self.longest_tick = self.longest_tick.max(began.elapsed());
        self.directory_time += began.elapsed();

        for (from, (to, key, message)) in mem::take(&mut self.in_flight) {
            if Some(to) == leader && message.is_for_leader() {
                let began = Instant::now();
                self.directory.receive(self.now, from, message);
                self.directory_time += began.elapsed();
            } else if let Some(lanes) = self.agents.get_mut(&to) {
                let lane = usize::from(key) % lanes.len();
                lanes[lane].receive(self.now, from, message);
            }
        }
        while self.directory.has_proposal() {
            let entry = self.directory.take_proposal().data;
            self.directory.apply(self.now, &entry, true);
        }
        if let Some(leader) = leader {
            self.directory.take_messages().into_iter().for_each(|envelope| self.send(leader, envelope));
        }
    }

    /// The next leader gets the replicated state through a capture, and nothing else.
    fn hand_over_directory(&mut self) {
        let next = self.copy_directory();
        self.restore_directory(next);
    }

    pub fn copy_directory(&mut self) -> Directory {
        let mut next = Directory::new(&self.genesis, Incarnation(self.random.random()));
        self.directory.begin_capture();
        while let Some(piece) = self.directory.capture_piece(1000) {
            next.restore_piece(&piece);
        }
        assert_eq!(next.view(), self.directory.view());
        next
    }

    pub fn restore_directory(&mut self, mut copy: Directory) {
        copy.lead(self.now, self.directory_leader.is_some());
        self.directory = copy;
    }
}
