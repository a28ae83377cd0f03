//! Injecting faults into witnesses. They are numbered from zero, apart from the nodes.

use anyhow::Result;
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

    /// A witness that has restarted is of no use against the next fault until every group's roster names its new start.
    pub(super) async fn check_rosters(&self) -> Result<()> {
        let authority = Authority::load(&self.cluster.dir().join("admin"))?;
        let cluster = ClusterId { ledger: self.cluster.ledger()?.id, epoch: 0 };
        let mut reports = Vec::new();
        for witness in self.cluster.witnesses() {
            reports.push(read_marks(&authority, cluster, &witness.peer_listen.to_string()).await?);
        }
        for (group, mark) in reports.iter().flat_map(|(_, marks)| marks) {
            for (status, _) in &reports {
                let is_named = mark.roster.seats.iter().any(|it| it.incarnation == Some(status.incarnation));
                anyhow::ensure!(
                    is_named,
                    "the roster of {group} does not name this start of {}",
                    status.name
                );
            }
        }
        Ok(())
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
