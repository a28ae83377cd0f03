//! The one state in which the simulated operator runs `witness abandon`.
//!
//! One witness has lost its disk, and another has restarted. If the second disk were an old one, a chosen mark could be on
//! neither, and nothing in the cluster can tell. So the group must refuse until somebody states that it is not.

use tollgate_lane::WitnessWait;
use tollgate_probe::reached;
use tollgate_witness_rules::{Abandonment, LastResort, Roster, Standing};

use crate::server::SimInput;
use crate::world::World;

impl World {
    /// It is true, since it leaves out the witness that forgets.
    pub fn last_abandonment(&self) -> Abandonment {
        Abandonment {
            gone: Vec::new(),
            survivors: self.witnesses.iter().filter_map(|it| it.survivor).collect(),
        }
    }

    /// Judged by the witnesses themselves: all run, and too few are named or on the named disks.
    fn lacks_disks(&self, roster: &Roster) -> bool {
        let running =
            |id| Some((self.witnesses[self.witness_of(id)?].running()?.identity(), Standing::Checked));
        let starts: Option<Vec<_>> = roster.ids().map(running).collect();
        starts.is_some_and(|starts| !roster.is_quorum(starts.iter().copied()))
    }

    /// The operator acts only after the storm, and only on an alarm that is true.
    pub(super) fn abandon_if_a_lost_disk_leaves_no_quorum(&mut self) {
        let mut reports =
            self.replicas().filter_map(|(_, it)| Some((it.status.group, it.status.witnessing?)));
        let is_needed = !self.is_in_storm
            && reports.any(|(group, report)| {
                let marks = self.witnesses.iter().filter_map(|it| it.mark(group));
                let mut rosters = marks.flat_map(|it| it.successor.iter().chain([&it.roster]));
                matches!(report.wait, Some(WitnessWait::NewDisks(_)))
                    && (self.lacks_disks(&report.roster) || rosters.any(|it| self.lacks_disks(it)))
            });
        drop(reports);
        if !is_needed {
            return;
        }
        reached("witness: abandoned after a lost disk");
        for witness in &mut self.witnesses {
            witness.survivor = witness.running().filter(|_| !witness.has_forgotten).map(|it| it.identity());
        }
        let abandonment = self.last_abandonment();
        tracing::info!(?abandonment);
        for server in 0..self.servers.len() {
            if let Some(node) = self.servers[server].node {
                self.feed(server, 0, SimInput::Abandon(node, LastResort::Abandon(abandonment.clone())));
            }
        }
    }
}
