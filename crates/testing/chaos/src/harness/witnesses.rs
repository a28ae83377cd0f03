//! Injecting faults into witnesses. They are numbered from zero, apart from the nodes.

use anyhow::Result;
use tollgate_local::LocalCluster;
use tollgate_pki::Authority;
use tollgate_witness::{ClusterId, read_marks};

use super::Harness;
use crate::check::Promise;
use crate::faults::network::Party;

impl Harness {
    pub fn all_witnesses(&self) -> Vec<usize> {
        (0..self.cluster.witnesses().len()).collect()
    }

    pub fn kill_witness(&mut self, witness: usize) {
        self.cluster.witness_mut(witness).kill();
        self.fault(format!("kill {}", self.cluster.witness(witness).name));
    }

    pub fn pause_witness(&mut self, witness: usize) {
        self.cluster.witness_mut(witness).pause();
        self.fault(format!("pause {}", self.cluster.witness(witness).name));
    }

    pub fn cut_witness(&mut self, witness: usize, nodes: &[usize]) {
        for node in nodes.iter().map(|&node| self.cluster.node(node).peer_listen.ip()) {
            self.network.cut(node, Party::Witness(witness));
            self.network.cut(Party::Witness(witness), node);
        }
        self.fault(format!("cut between {} and {}", self.cluster.witness(witness).name, self.names(nodes)));
    }

    /// Starts or resumes every witness, and does not wait until they are ready.
    pub fn run_witnesses(&mut self) -> Result<()> {
        for witness in self.all_witnesses() {
            let witness = self.cluster.witness_mut(witness);
            if witness.is_running() { witness.resume() } else { witness.start()? }
        }
        Ok(())
    }

    pub(super) async fn check_rosters(&self) -> Result<()> {
        self.check_rosters_of(&self.all_witnesses()).await
    }

    pub async fn check_rosters_of(&self, witnesses: &[usize]) -> Result<()> {
        check_rosters(&self.cluster, self.epoch, witnesses).await
    }

    pub(super) fn notice_stopped_witnesses(&mut self) {
        for number in self.all_witnesses() {
            let witness = self.cluster.witness_mut(number);
            let Some(exit) = witness.exit_status() else { continue };
            witness.kill();
            let what = format!("{} stopped by itself ({exit}):\n{}", witness.name, witness.log_tail(8));
            self.fail(Promise::Recovers, what);
        }
    }
}

/// Checks that every seat of every group names the present start of one of these witnesses, and that this start has a mark of that
/// kind. Until then, the next fault of a witness may stop the group.
pub async fn check_rosters(local: &LocalCluster, epoch: u32, witnesses: &[usize]) -> Result<()> {
    let authority = Authority::load(&local.dir().join("admin"))?;
    let cluster = ClusterId { ledger: local.ledger()?.id, epoch };
    let (mut starts, mut held) = (Vec::new(), Vec::new());
    for &witness in witnesses {
        let address = local.witness(witness).peer_listen.to_string();
        let (status, marks) = read_marks(&authority, cluster, &address).await?;
        starts.push(Some(status.incarnation));
        held.extend(marks.into_iter().map(|(group, mark)| (group, mark, Some(status.incarnation))));
    }
    for (group, mark, holder) in &held {
        let marks = held.iter().filter(|it| it.0 == *group).map(|it| &it.1);
        let newest = marks.max_by_key(|it| (it.number(), it.position.index)).unwrap_or(mark);
        anyhow::ensure!(newest.roster.seats.len() >= 3, "the roster of {group} has too few seats");
        // A witness that has left the roster keeps its last mark.
        let matters = mark == newest || newest.roster.seats.iter().any(|it| it.incarnation == *holder);
        for seat in mark.roster.seats.iter().filter(|_| matters) {
            anyhow::ensure!(
                starts.contains(&seat.incarnation),
                "the roster of {group} names no running start of {}",
                seat.id
            );
        }
    }
    Ok(())
}
