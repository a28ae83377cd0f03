//! A shard splits while payments keep coming.

use std::time::Duration;

use tollgate_payment::ClientRequest;
use tollgate_topology::ChangeKind;
use tollgate_topology::timeouts::CLAIM_LIMIT;

use super::{BusyDisks, ClaimAges, TURN, coins, now, run, slow_down_witnesses};
use crate::attacks::resolver::merge;
use crate::attacks::script::SHARD;

const ORDER_EVERY: Duration = Duration::from_secs(3);

#[derive(Debug, Clone, Copy)]
enum Trouble {
    /// Every sync takes so many milliseconds.
    SlowDisks(u64),
    /// Every mark does.
    SlowWitnesses(u64),
    /// An upload takes up to so long.
    SlowArchive(u64),
    OneWitnessDown,
    ArchiveDown,
}

/// Repeats an order to split, as the directory does. Returns how long it took to be proposed, and the age of the oldest claim.
fn split_under_load(seed: u64, trouble: Trouble) -> (Duration, Duration) {
    run(seed, |script| {
        let (mut coins, nodes) = (coins(script, 1200), script.world.nodes());
        let mut sync = Duration::ZERO;
        match trouble {
            Trouble::SlowDisks(ms) => sync = Duration::from_millis(ms),
            Trouble::SlowWitnesses(ms) => slow_down_witnesses(script, ms),
            Trouble::SlowArchive(ms) => script.world.mix.archive_delay = Duration::from_millis(ms),
            Trouble::OneWitnessDown => script.world.crash_witness(0),
            Trouble::ArchiveDown => script.stop_archive(),
        }
        let (mut disks, mut ages) = (BusyDisks::new(script, sync), ClaimAges::default());
        let at = script.world.raft_checker.groups[&SHARD].range.last / 2;
        let (mut pause, mut oldest) = (Duration::ZERO, Duration::ZERO);
        for turn in 0..3000 {
            if turn % 5 == 0 {
                let node = script.world.rng.pick(&nodes);
                script.ask(node, ClientRequest::Submit(merge(coins.split_off(coins.len() - 2))));
            }
            if TURN * turn >= 2 * ORDER_EVERY && !script.has_reached("split: applied") {
                if (TURN * turn).as_millis().is_multiple_of(ORDER_EVERY.as_millis()) {
                    script.world.order(SHARD, ChangeKind::Split(at));
                }
                pause += TURN * u32::from(!script.has_reached("split: proposed"));
            }
            disks.turn(script);
            script.wait(TURN);
            oldest = ages.update(script).map(|(_, since)| now(script) - since).fold(oldest, Duration::max);
        }
        assert!(script.has_leader(SHARD.new_shard_at(at)), "the split never came");
        (pause, oldest)
    })
}

#[test]
fn a_busy_shard_splits_at_the_first_order_and_its_claims_end() {
    use Trouble::*;
    let slow = [SlowDisks(0), SlowDisks(150), SlowDisks(500), SlowWitnesses(400), SlowArchive(2500)];
    for trouble in slow.into_iter().chain([OneWitnessDown, ArchiveDown]) {
        for seed in 0..4 {
            let (pause, oldest) = split_under_load(seed, trouble);
            assert!(pause < ORDER_EVERY, "{trouble:?}, seed {seed}: the split waited for {pause:?}");
            assert!(oldest < CLAIM_LIMIT, "{trouble:?}, seed {seed}: a claim lasted {oldest:?}");
        }
    }
}
