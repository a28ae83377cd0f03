//! Freeing the history that no replica needs: that of ranges which have left, and that below the horizons.
//! And keeping two forks from holding one range.

use tollgate_payment::Expiry;
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{GroupId, IdRange};

use super::MultiRaft;
use crate::StateMachine;
use crate::disk::{Disk, DiskJob};
use crate::replica::Replica;

impl<M: StateMachine, D: Disk> MultiRaft<M, D> {
    /// Schedules the freeing of any history that this shard may have left here and that no replica needs. Nothing
    /// records what an unfinished snapshot has written, so this uses the widest range that the shard can ever have had.
    pub(super) fn sweep_history(&mut self, group: GroupId) {
        let widest = self.founding_ranges.iter().find(|range| range.contains_prefix(group.first()));
        if let Some(widest) = widest.filter(|it| group != GroupId::DIRECTORY && !self.unneeded.contains(it)) {
            self.unneeded.push(*widest);
        }
    }

    /// Stops the replicas whose ranges overlap that of one which has forked, since the lane must not serve one range from two
    /// histories. Ranges overlap only while a source shard lags behind one that was split from it.
    pub(super) fn stop_overlapping_forks(&mut self) {
        let shards = self.replicas.values().filter(|replica| replica.group != GroupId::DIRECTORY);
        let mut states = shards.filter_map(|replica| Some((replica, replica.state()?)));
        let mut forked = Vec::new();
        while let Some((source, own)) = states.next() {
            for (other, _) in states.clone().take_while(|(_, it)| it.range.overlaps(&own.range)) {
                if source.is_kept_for_fork() && !planted(Bug::ShareForkedHistory) {
                    forked.extend([source.group, other.group]);
                }
            }
        }
        for group in forked {
            let replica = self.replicas.get_mut(&group).expect("it was just listed");
            replica.stop_for_fork(self.io.now, &mut self.io.log);
        }
    }

    pub(super) fn forget_history(&mut self) {
        if self.unneeded.is_empty() || !self.pending_destroys.is_empty() {
            return;
        }
        let shards = || self.replicas.values().filter(|replica| replica.group != GroupId::DIRECTORY);
        let held = shards().filter_map(|replica| Some(replica.state()?.range));
        let incoming: Vec<IdRange> = shards().filter_map(|it| Some(it.fetcher().header()?.range)).collect();
        for needed in held.chain(incoming.iter().copied()) {
            self.unneeded = self.unneeded.iter().flat_map(|range| range.without(&needed)).collect();
        }
        let replayed: Vec<IdRange> = shards().filter_map(|it| Some(it.state()?.restart_range)).collect();
        for range in self.unneeded.extract_if(.., |range| !replayed.iter().any(|it| it.overlaps(range))) {
            assert!(
                shards().filter_map(Replica::state).all(|state| !state.range.overlaps(&range)),
                "history stays while a replica needs it"
            );
            reached("move: history forgotten");
            self.disk.submit(DiskJob::ForgetHistory(range));
        }
        // A fetch may be abandoned, so its range is looked at again until it has ended. The list does not grow, since
        // these ranges were taken out above.
        self.unneeded.extend(incoming);
    }

    /// A restart replays the log from the last checkpoint, and must find the same rows as the first time, or a
    /// repeated Commit would be accepted again. So it is the checkpoint's horizon that frees history.
    pub(super) fn forget_expired(&mut self) {
        if !self.pending_destroys.is_empty() {
            return;
        }
        let restart = |replica: &Replica<M, D>| {
            let state = replica.state().filter(|_| replica.group != GroupId::DIRECTORY)?;
            let horizon =
                if planted(Bug::ForgetUnsaved) { state.machine.horizon() } else { state.restart_horizon };
            Some((state.restart_range, horizon))
        };
        // A split's source shard replays the new shard's range too, and a snapshot brings rows of its own.
        let incoming = self.replicas.values().filter(|it| it.group != GroupId::DIRECTORY);
        let incoming = incoming.filter_map(|it| it.fetcher().header()).map(|it| (it.range, it.horizon));
        let needed: Vec<(IdRange, Expiry)> =
            self.replicas.values().filter_map(restart).chain(incoming).collect();
        for replica in self.replicas.values_mut() {
            let Some((_, own)) = restart(replica) else { continue };
            let Some(state) = replica.state_mut().filter(|state| state.forgotten_below < own) else {
                continue;
            };
            let overlapping = needed.iter().filter(|(range, _)| range.overlaps(&state.range));
            let below = overlapping.map(|&(_, horizon)| horizon).fold(own, Expiry::min);
            if state.forgotten_below < below {
                reached("horizon: history forgotten");
                state.forgotten_below = below;
                self.disk.submit(DiskJob::ForgetExpired(state.range, below));
            }
        }
    }
}
