//! A replica whose end no lineage can place compares its payments with its shard's, before a snapshot replaces it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use tollgate_lane::LaneMessage;
use tollgate_ledger::{Op, Requester, ShardRequest, Ticket, Write};
use tollgate_topology::{ChangeKind, ClientId, NodeId};

use super::Attack;
use super::script::{AttackScript, MOMENT, SHARD};
use crate::server::SimInput;
use crate::world::World;

const SEEDS: std::ops::Range<u64> = 0..4;
/// More entries than a lineage has hashes of.
const FAR: u64 = 4200;

fn world(seed: u64) -> World {
    World::new(seed, |rng| {
        let mut mix = Attack::UrgentSnapshot.mix(rng);
        mix.tuning.replica.snapshot_bytes_per_s = 1 << 20;
        mix.tuning.ledger.spool.page_bytes = rng.pick(&[1, 1_000, 1 << 20]);
        mix
    })
}

impl AttackScript<'_> {
    /// Returns a backup of the last member that has these payments in the spool of its checkpoint.
    fn pay_and_back_up(&mut self, payments: usize) -> usize {
        let [leader, _, last] = self.members();
        self.silence_directory();
        self.world.archive.refuses_uploads = true;
        (0..payments).for_each(|_| _ = self.pay(leader));
        self.go_on_for(100);
        self.back_up(last)
    }

    /// Makes entries that have no payment.
    fn go_on_for(&mut self, entries: u64) {
        let ([leader, ..], goal) = (self.members::<3>(), self.applied(SHARD) + entries);
        let (from, payment) =
            (Requester { node: leader, lane: 0, validator: 0, via: None }, self.new_mint().id());
        for _ in 0..10 * entries {
            let ticket = Ticket { time_us: self.world.event_queue.now().as_micros() as u64, validator: 0 };
            let op = Op::Write(Write::Abort { payment, ticket });
            let requests = [ShardRequest { call: 0, client: ClientId(0), waiting: Default::default(), op }]
                .into_iter()
                .collect();
            let message = LaneMessage::Requests { group: SHARD, from, requests };
            self.world.feed(self.server(leader), SHARD.lane_key(), SimInput::Message(leader, message));
            self.wait(Duration::from_millis(5));
            if self.applied(SHARD) >= goal {
                return;
            }
        }
        panic!("the shard makes no entries");
    }

    fn replica_on(&self, node: NodeId) -> Option<tollgate_lane::ReplicaStats> {
        self.world.replicas().find(|(on, it)| *on == node && it.status.group == SHARD).map(|it| it.1)
    }

    /// Unlike its status, this is there for a replica that has heard of its removal.
    fn spooled_on(&self, node: NodeId) -> Option<u64> {
        let state = self.world.servers[self.server(node)].lanes().find_map(|lane| lane.state(SHARD))?;
        Some(state.spool().stats().records)
    }

    fn has_applied(&self, node: NodeId, index: u64) -> bool {
        self.replica_on(node).is_some_and(|it| it.status.applied >= index)
    }
}

#[test]
fn a_majority_that_needs_a_replica_in_doubt_needs_no_archive_for_what_is_still_in_a_spool() {
    for mut world in SEEDS.map(world) {
        let mut script = AttackScript::set(&mut world);
        let ([leader, other, last], backup) = (script.members(), script.pay_and_back_up(5));
        script.stop_archive();
        script.pay(leader);
        script.go_on_for(FAR);
        script.roll_back(last, backup);
        script.crash(other);
        script.pay(leader);
        let present = script.applied(SHARD);
        script.wait_for("the snapshot", |script| script.has_applied(last, present));
        assert!(script.has_reached("comparison: with a spool"));
        script.clear();
    }
}

#[test]
fn only_the_replica_in_doubt_waits_for_the_archive_and_no_repair_does() {
    for (mut world, is_repaired) in SEEDS.map(world).zip([false, true].into_iter().cycle()) {
        let mut script = AttackScript::set(&mut world);
        let ([leader, _, last], backup) = (script.members(), script.pay_and_back_up(5));
        script.pay(leader);
        script.world.archive.refuses_uploads = false;
        script.go_on_for(FAR);
        script.stop_archive();
        let present = script.applied(SHARD);
        script.roll_back(last, backup);
        script.wait(Duration::from_secs(10));
        if is_repaired {
            let to = script.outsiders::<3>()[0];
            script.order(SHARD, ChangeKind::Move { from: Some(last), to }, |it| it.on(last).is_none());
            script.wait(Duration::from_secs(10));
        }
        script.pay(leader);
        assert!(script.has_reached("comparison: with the archive") && !script.has_applied(last, present));
        assert!(script.spooled_on(last) >= Some(5));

        script.world.archive.down_until = Duration::ZERO;
        script.wait_for("the end of the doubt", |script| match is_repaired {
            true => script.spooled_on(last).is_none(),
            false => script.has_applied(last, present),
        });
        script.clear();
    }
}

/// Two runs of one seed are the two histories of a cluster that was reverted whole.
#[test]
fn a_replica_with_a_payment_that_its_shard_has_lost_stops_and_keeps_it() {
    for (seed, is_archived, later_payments) in
        SEEDS.flat_map(|seed| [(seed, false, 0), (seed, false, 3), (seed, true, 3)])
    {
        let (mut lost, mut world) = (world(seed), world(seed));
        let [mut lost, mut script] = [&mut lost, &mut world].map(AttackScript::set);
        let [leader, _, last] = script.members();
        [&mut lost, &mut script].into_iter().for_each(|it| _ = it.pay_and_back_up(2));
        let backup = lost.pay_and_back_up(1);
        let only_copy = lost.world.servers[lost.server(last)].backups[backup].clone();
        let spooled = lost.replica_on(last).unwrap().shard.spool.records;

        script.wait(MOMENT);
        script.new_mint();
        (0..later_payments).for_each(|_| _ = script.pay(leader));
        script.world.archive.refuses_uploads = !is_archived;
        script.go_on_for(FAR + 200);
        let (server, backup) = (script.server(last), script.back_up(last));
        script.world.servers[server].backups[backup] = only_copy;
        script.world.witness_checker.forget_hashes();
        script.roll_back(last, backup);

        // Within the fault model no replica stops, so the simulator's own check ends the run there.
        let stop = catch_unwind(AssertUnwindSafe(|| script.wait(Duration::from_secs(30))));
        let stop = stop.expect_err("the only copy is overwritten");
        assert!(stop.downcast_ref::<String>().unwrap().contains("has another history"));
        let kept = script.replica_on(last).unwrap();
        assert!(
            kept.status.has_forked
                && kept.shard.spool.records == spooled
                && script.has_reached("comparison: begun")
        );
    }
}
