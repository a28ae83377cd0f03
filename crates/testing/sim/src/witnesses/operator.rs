//! How the simulated operator adds, replaces and removes witnesses.

use tollgate_directory::{DirectoryCommand, WitnessLifecycle, WitnessRecord};
use tollgate_probe::reached;
use tollgate_topology::{ChangeKind, GroupId, WitnessId};
use tollgate_witness_rules::Roster;

use super::SimWitness;
use crate::operator::IGNORED_TAG;
use crate::world::World;

const MAX_WITNESSES: usize = 12;

#[derive(Debug, Clone, Copy)]
pub enum WitnessChange {
    /// Orders a group to a set that the planner would not choose.
    Reassign,
    Add,
    Replace,
    Remove,
}

impl WitnessChange {
    pub const ALL: &[Self] = &[Self::Reassign, Self::Add, Self::Replace, Self::Remove];
}

impl World {
    fn witness_records(&self) -> Vec<WitnessRecord> {
        self.newest_view().map(|view| view.witnesses.all.clone()).unwrap_or_default()
    }

    pub fn change_witnesses(&mut self, change: WitnessChange, group: GroupId) -> Option<()> {
        let mut staying = self.witness_records();
        staying
            .retain(|it| matches!(it.lifecycle, WitnessLifecycle::Active { .. } | WitnessLifecycle::Spare));
        self.rng.shuffle(&mut staying);
        let any = staying.first()?.profile.clone();
        match change {
            WitnessChange::Reassign => {
                let chosen = staying.get(..Roster::size_for(self.mix.replication))?;
                self.order_witnesses(group, chosen.iter().map(|it| it.id));
            }
            WitnessChange::Add | WitnessChange::Replace if self.witnesses.len() >= MAX_WITNESSES => {}
            WitnessChange::Add => self.add_witness(any.zone, None),
            WitnessChange::Replace => self.add_witness(any.zone, Some(any.name)),
            WitnessChange::Remove => self.command(IGNORED_TAG, DirectoryCommand::RemoveWitness(any.name)),
        }
        Some(())
    }

    pub fn order_witnesses(&mut self, group: GroupId, to: impl IntoIterator<Item = WitnessId>) {
        let from = self.witness_checker.roster(group).number;
        self.order(group, ChangeKind::Witnesses { from, to: to.into_iter().collect() });
    }

    /// A machine whose admission has failed is offered again.
    fn add_witness(&mut self, zone: String, replaces: Option<String>) {
        let unused = self.witnesses.iter().position(|it| it.id.is_none() && it.profile.zone == zone);
        let witness = unused.unwrap_or(self.witnesses.len());
        self.witnesses.extend(unused.is_none().then(|| SimWitness::new(witness, zone, None)));
        let profile = self.witnesses[witness].profile.clone();
        self.command(IGNORED_TAG, DirectoryCommand::AddWitness { profile, replaces });
    }

    /// Starts the witnesses that the directory has admitted, scraps those that it has removed, and replaces the dead.
    pub(super) fn follow_directory(&mut self) {
        for WitnessRecord { id, profile, lifecycle } in self.witness_records() {
            let witness = self.witnesses.iter().position(|it| it.profile == profile).expect("it was added");
            let it = &mut self.witnesses[witness];
            assert!(it.id.is_none_or(|known| known == id), "{} was given two IDs", profile.name);
            match (lifecycle, it.machines.is_empty()) {
                _ if it.id.replace(id).is_none() => self.start_witness(witness),
                (WitnessLifecycle::Removed, false) => {
                    reached("witness: removed");
                    tracing::info!(%id, "removed");
                    it.machines.clear();
                }
                (WitnessLifecycle::Active { .. } | WitnessLifecycle::Spare, true) => {
                    self.add_witness(profile.zone, Some(profile.name))
                }
                _ => {}
            }
        }
    }
}
