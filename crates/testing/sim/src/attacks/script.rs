//! The steps from which attacks are built. During an attack there is no random fault or workload, only what it scripts.

use std::time::Duration;

use tollgate_lane::Phase;
use tollgate_multiraft::ReplicaStatus;
use tollgate_payment::{ClientRequest, Payment, PaymentId};
use tollgate_topology::{ChangeKind, GroupId, Membership, NodeId};

use crate::clock::SimClock;
use crate::disk::DiskQueue;
use crate::network::{Cut, Packet, Tap};
use crate::world::World;

/// The shard under attack. It is founded on the same nodes as the directory, and the first of them leads it.
pub const SHARD: GroupId = GroupId::shard(0, 0);
/// Long enough for a few round trips and syncs, and too short for any timeout.
pub const MOMENT: Duration = Duration::from_millis(150);
const FORMED_AFTER: Duration = Duration::from_secs(2);
const WAIT_LIMIT: Duration = Duration::from_secs(30);

pub struct AttackScript<'a> {
    pub world: &'a mut World,
}

impl<'a> AttackScript<'a> {
    pub fn set(world: &'a mut World) -> Self {
        // Witnesses count only once they have read the archive, and every script begins with a formed cluster.
        world.archive.marks_are_quick_until = FORMED_AFTER;
        world.start_founders();
        let mut script = Self { world };
        script.wait(FORMED_AFTER);
        script
    }

    /// Ends the attack, and runs the same recovery checks as after a storm.
    pub fn clear(self) {
        self.world.cuts.clear();
        self.world.witness_cuts.clear();
        self.world.mix.storm = self.world.event_queue.now();
        self.world.begin();
        self.world.finish();
    }

    /// In half of the runs, one witness restarts on the disk that it was founded with.
    pub fn perhaps_lose_marks(&mut self) {
        if self.world.rng.chance(0.5) {
            self.lose_marks();
        }
    }

    pub fn lose_marks(&mut self) {
        let witness = self.world.rng.number(0..=self.world.witnesses.len() - 1);
        self.world.roll_back_witness(witness, 0, Duration::ZERO);
    }

    pub fn crash(&mut self, node: NodeId) {
        self.world.crash(self.server(node));
    }

    pub fn restart(&mut self, node: NodeId) {
        self.crash(node);
        self.world.start(self.server(node));
    }

    pub fn wait(&mut self, time: Duration) {
        self.world.run_until(self.world.event_queue.now() + time);
    }

    pub fn wait_for(&mut self, what: &str, is_so: impl Fn(&Self) -> bool) {
        self.repeat(what, |_| {}, is_so);
    }

    /// Calls `act` once a second, and stops at the first event after which `is_so` holds. `what` names that condition.
    pub fn repeat(&mut self, what: &str, act: impl Fn(&mut Self), is_so: impl Fn(&Self) -> bool) {
        for _ in 0..WAIT_LIMIT.as_secs() {
            act(self);
            let again = self.world.event_queue.now() + Duration::from_secs(1);
            while !is_so(self) && self.world.step(again) {}
            if is_so(self) {
                return;
            }
        }
        panic!("the script timed out waiting for {what}");
    }

    /// Like [`Self::wait_for`], but fails unless it happens within `limit`.
    pub fn expect_within(&mut self, limit: Duration, what: &str, is_so: impl Fn(&Self) -> bool) {
        let deadline = self.world.event_queue.now() + limit;
        while !is_so(self) {
            assert!(self.world.step(deadline), "{what} took longer than {limit:?}");
        }
    }

    pub fn is_accepted(&self, payment: PaymentId) -> bool {
        self.world.ledger_checker.was_accepted(payment, self.world.ledger_checker.moment())
    }

    pub fn has_leader(&self, group: GroupId) -> bool {
        self.world.replicas().any(|(_, it)| it.status.group == group && it.status.phase == Phase::Leading)
    }

    pub fn membership(&self, group: GroupId) -> &Membership {
        &self.world.raft_checker.groups[&group].membership
    }

    pub fn applied(&self, group: GroupId) -> u64 {
        self.world.raft_checker.groups[&group].applied
    }

    pub fn members<const N: usize>(&self) -> [NodeId; N] {
        Vec::from_iter(self.membership(SHARD).nodes()).try_into().expect("the mix fits the script")
    }

    pub fn outsiders<const N: usize>(&self) -> [NodeId; N] {
        let mut nodes = self.world.nodes();
        nodes.retain(|&node| self.membership(SHARD).on(node).is_none());
        nodes.try_into().expect("the mix fits the script")
    }

    pub fn has_reached(&self, mark: &str) -> bool {
        self.world.steps_taken.contains_key(mark)
    }

    pub fn term_on(&self, node: NodeId) -> u64 {
        self.status_on(node).route.expect("the replica is initialized").term
    }

    /// Unlike [`Self::leads`], this holds before the node has committed anything in its term.
    pub fn has_won(&self, node: NodeId) -> bool {
        self.status_on(node).route.is_some_and(|route| route.leader == Some(node))
    }

    pub fn has_joined(&self, node: NodeId) -> bool {
        !matches!(self.status_on(node).phase, Phase::Starting)
    }

    pub fn leads(&self, node: NodeId) -> bool {
        self.status_on(node).phase == Phase::Leading
    }

    fn status_on(&self, node: NodeId) -> ReplicaStatus {
        let mut statuses = self.world.servers[self.server(node)].lanes().flat_map(|lane| lane.statuses());
        statuses.find(|status| status.group == SHARD).expect("it has a replica")
    }

    pub fn server(&self, node: NodeId) -> usize {
        self.world.server_of(node).expect("the node exists")
    }

    /// Returns a new mint whose home is [`SHARD`].
    pub fn new_mint(&mut self) -> Payment {
        self.new_mint_on(SHARD)
    }

    pub fn new_mint_on(&mut self, shard: GroupId) -> Payment {
        let range = self.world.raft_checker.groups[&shard].range;
        let mut mints = std::iter::repeat_with(|| self.world.workload.new_mint());
        mints.find(|mint| range.contains(&mint.id())).expect("the iterator is endless")
    }

    /// Only a node that may have been superseded is allowed to be down. It then refuses the connection.
    pub fn ask(&mut self, node: NodeId, client_request: ClientRequest<Payment>) {
        let server = self.server(node);
        if self.world.servers[server].process.is_some() {
            self.world.call(server, client_request);
        } else {
            assert!(self.world.copied.contains(&server), "the script asks {node}, which is not running");
        }
    }

    /// Submits a mint at `node` until the shard accepts it. The client's own retries would go to any node, even a stuck
    /// one.
    pub fn pay(&mut self, node: NodeId) -> PaymentId {
        self.pay_on(SHARD, node)
    }

    pub fn pay_on(&mut self, shard: GroupId, node: NodeId) -> PaymentId {
        let mint = self.new_mint_on(shard);
        let submit = |script: &mut Self| script.ask(node, ClientRequest::Submit(mint.clone()));
        self.repeat("a payment", submit, |script| script.is_accepted(mint.id()));
        mint.id()
    }

    /// Asks for the payment's status for long enough that the nodes could wrongly rejoin, elect a leader and deny it.
    pub fn keep_asking_status(&mut self, nodes: &[NodeId], payment: PaymentId) {
        for _ in 0..40 {
            nodes.iter().for_each(|&node| self.ask(node, ClientRequest::Status(payment)));
            self.wait(MOMENT);
        }
    }

    pub fn order(&mut self, group: GroupId, step: ChangeKind, is_done: impl Fn(&Membership) -> bool) {
        self.repeat(
            "an order",
            |script| script.world.order(group, step),
            |script| is_done(script.membership(group)),
        );
    }

    /// Splits the shard in half, and returns the new shard once it has a leader.
    pub fn split(&mut self) -> GroupId {
        self.split_shard(SHARD)
    }

    pub fn split_shard(&mut self, shard: GroupId) -> GroupId {
        let range = self.world.raft_checker.groups[&shard].range;
        let at = range.first.midpoint(range.last);
        let new_shard = shard.new_shard_at(at);
        let is_led = |script: &Self| script.has_leader(new_shard);
        self.repeat("a split", |script| script.world.order(shard, ChangeKind::Split(at)), is_led);
        new_shard
    }

    /// Commits a split with `holder`'s acknowledgement, and cuts all links before `holder` learns of the commit.
    pub fn split_unannounced(&mut self, leader: NodeId, holder: NodeId) -> GroupId {
        let at = self.world.raft_checker.groups[&SHARD].range.last / 2;
        self.world.order(SHARD, ChangeKind::Split(at));
        // The leader needs the acknowledgements of its earlier entries before it proposes a split.
        self.wait_for("the proposal", |script| script.has_reached("split: proposed"));
        self.cut_one_way(holder, leader);
        self.tap(&[holder], leader);
        self.wait(MOMENT);
        let acks = self.untap();
        self.link_only(&[]);
        assert!(!self.has_reached("split: applied"), "the split must wait for the acknowledgements");
        self.deliver(acks);
        self.wait_for("the split", |script| script.has_reached("split: applied"));
        SHARD.new_shard_at(at)
    }

    /// Moves a node's replicas of the shard and of the directory.
    pub fn move_replicas(&mut self, from: NodeId, to: NodeId) {
        for group in [SHARD, GroupId::DIRECTORY] {
            self.order(group, ChangeKind::Move { from: Some(from), to }, |members| {
                members.on(from).is_none()
            });
        }
    }

    /// Restores these links, and cuts all others. Cuts that affect only one group stay.
    pub fn link_only(&mut self, links: &[(NodeId, NodeId)]) {
        self.world.cuts.retain(|cut| cut.only.is_some());
        for from in self.world.nodes() {
            let mut to = self.world.nodes();
            to.retain(|&to| !links.contains(&(from, to)) && !links.contains(&(to, from)));
            self.world.cuts.push(Cut { from: vec![from], to, only: None });
        }
    }

    pub fn cut_one_way(&mut self, from: NodeId, to: NodeId) {
        self.world.cuts.push(Cut { from: vec![from], to: vec![to], only: None });
    }

    pub fn silence_directory(&mut self) {
        self.world.cuts.push(self.world.silence(GroupId::DIRECTORY));
    }

    /// Starts to record what the shard's replicas on `from` send to `to`.
    pub fn tap(&mut self, from: &[NodeId], to: NodeId) {
        let way = Cut { from: from.to_vec(), to: vec![to], only: Some(SHARD) };
        self.world.tap = Some(Tap { way, copies: Vec::new() });
    }

    pub fn untap(&mut self) -> Vec<Packet> {
        self.world.tap.take().expect("a tap was set").copies
    }

    pub fn deliver(&mut self, packets: Vec<Packet>) {
        packets.into_iter().for_each(|packet| self.world.arrive(packet));
    }

    /// Slows the node's clock, so that its timeouts take a hundred times as long.
    pub fn slow_down(&mut self, node: NodeId) {
        self.set_pace(node, 1);
    }

    pub fn restore_pace(&mut self, node: NodeId) {
        self.set_pace(node, SimClock::TRUE_PACE);
    }

    fn set_pace(&mut self, node: NodeId, pace: u32) {
        let (server, now) = (self.server(node), self.world.event_queue.now());
        self.world.servers[server].process.as_mut().expect("the server is running").clock.set_pace(now, pace);
    }

    /// No write to the node's log that begins from now on is synced before this time.
    pub fn stall_log(&mut self, node: NodeId, until: Duration) {
        let server = self.server(node);
        for lane in &mut self.world.servers[server].process.as_mut().expect("the server is running").threads {
            lane.disk_busy_until[DiskQueue::Log as usize] = until;
        }
    }

    pub fn back_up(&mut self, node: NodeId) -> usize {
        let server = self.server(node);
        self.world.back_up(server);
        self.world.servers[server].backups.len() - 1
    }

    /// Gives a backup the node's newest view, as if a restore had left the file with the saved view in place.
    pub fn put_view_in_backup(&mut self, node: NodeId, backup: usize) {
        let (server, newest) = (self.server(node), self.back_up(node));
        let backups = &mut self.world.servers[server].backups;
        backups[backup].1 = backups[newest].1.clone();
    }

    pub fn roll_back(&mut self, node: NodeId, backup: usize) {
        let server = self.server(node);
        assert!(
            self.world.roll_back(server, backup, Duration::ZERO),
            "{node} cannot be rolled back without breaking the fault assumptions"
        );
        self.world.start(server);
    }

    pub fn destroy(&mut self, node: NodeId) {
        let server = self.server(node);
        assert!(self.world.raft_checker.try_to_lose_data(node), "{node} may not be lost");
        self.world.crash(server);
        self.world.lose_disk(server, true);
    }
}
