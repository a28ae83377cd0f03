//! What a quorum is. Committing, reading, rebuilding and retiring all ask here.

use crate::{Abandonment, Roster, Standing, WitnessStart};

/// With no abandonment, a quorum is [the roster's own](Roster::is_quorum).
#[derive(Debug, Clone, Copy, Default)]
pub struct Quorum<'a> {
    /// The abandonment under which the asker works. It lets fewer witnesses do.
    pub in_force: Option<&'a Abandonment>,
    /// Every abandonment that has been in force. Its survivors may have marks that no other witness has, so they are needed too.
    /// A leader that real voters have elected may leave this empty, since their logs have what those marks cover.
    pub earlier: &'a [Abandonment],
}

impl Quorum<'_> {
    pub fn is_met(
        &self,
        roster: &Roster,
        starts: impl Iterator<Item = (WitnessStart, Standing)> + Clone,
    ) -> bool {
        let answers = |keeper: &WitnessStart| {
            starts.clone().any(|(start, _)| (start.id, start.disk) == (keeper.id, keeper.disk))
        };
        (roster.is_quorum(starts.clone())
            || self.in_force.is_some_and(|it| it.is_quorum(roster, starts.clone())))
            && self.sole_keepers(roster).all(answers)
    }

    /// The witnesses that may have chosen marks of this roster without most of its disks.
    pub fn sole_keepers(&self, roster: &Roster) -> impl Iterator<Item = &WitnessStart> {
        let survivors =
            self.earlier.iter().filter(|it| it.may_miss_marks(roster)).flat_map(|it| &it.survivors);
        survivors.filter(|start| roster.ids().any(|id| id == start.id))
    }
}
