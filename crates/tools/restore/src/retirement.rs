//! Stopping the old cluster at its witnesses, and learning from their marks how far each shard had got.
//!
//! A group commits nothing more once a quorum of its own roster has retired, and that quorum has a mark of all that it
//! has committed. Any two witnesses would not do, since one may have an old disk and the other may have lagged.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tollgate_multiraft::LastMarks;
use tollgate_pki::Authority;
use tollgate_topology::{GroupId, IdRange, Incarnation};
use tollgate_witness::{ClusterId, last_rotation, read_marks, retire};
use tollgate_witness_rules::{
    Abandonment, Bounds, DiskId, Mark, Quorum, Roster, Standing, WitnessId, WitnessStart,
};

use crate::ranges::cover_all;

/// What the old cluster's witnesses have said.
#[derive(Default)]
pub struct Testimony {
    replies: Vec<Reply>,
    /// The address of each witness that did not answer, with the reason.
    pub silent: Vec<String>,
    /// All that the stores have a note of.
    pub(crate) abandonments: Vec<Abandonment>,
}

struct Reply {
    address: String,
    disk: DiskId,
    incarnation: Incarnation,
    is_retired: bool,
    marks: Vec<(GroupId, Mark)>,
    rotation: u32,
}

/// How far one shard may have got.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Marked {
    pub range: IdRange,
    pub bounds: Bounds,
}

impl Testimony {
    /// Reads the marks of the witnesses at these addresses. If it `retires` them, that cannot be undone.
    pub async fn gather(
        authority: &Authority,
        cluster: ClusterId,
        addresses: &[String],
        retires: bool,
    ) -> Self {
        let ask = async |address: &String| {
            let (status, marks) = match retires {
                true => retire(authority, cluster, address).await?,
                false => read_marks(authority, cluster, address).await?,
            };
            let rotation = last_rotation(authority, cluster, address).await?;
            std::io::Result::Ok((status, marks, rotation))
        };
        let mut testimony = Self::default();
        for (address, answer) in addresses.iter().zip(join_all(addresses.iter().map(ask)).await) {
            match answer {
                Ok((status, marks, rotation)) => testimony.replies.push(Reply {
                    address: address.clone(),
                    disk: status.disk,
                    incarnation: status.incarnation,
                    is_retired: status.standing == Standing::Retired,
                    marks,
                    rotation,
                }),
                Err(error) => testimony.silent.push(format!("{address} ({error})")),
            }
        }
        testimony
    }

    /// The number of the issuer's last rotation that any has heard of.
    pub(crate) fn last_rotation(&self) -> u32 {
        self.replies.iter().map(|it| it.rotation).max().unwrap_or(0)
    }

    /// Of those that have answered.
    pub fn addresses(&self) -> impl Iterator<Item = &str> {
        self.replies.iter().map(|it| it.address.as_str())
    }

    /// Whether a witness that has run all the while has other marks than it had.
    pub(crate) fn has_moved_on_from(&self, earlier: &Self) -> bool {
        let has_moved = |now: &Reply| {
            earlier.replies.iter().any(|it| it.incarnation == now.incarnation && it.marks != now.marks)
        };
        self.replies.iter().any(has_moved)
    }

    /// Fails unless the old cluster can commit nothing more, and these marks cover all that it has.
    pub fn check_retired(&self) -> Result<()> {
        self.check_quorums()?;
        ensure!(self.are_retired(), "its witnesses are not retired");
        Ok(())
    }

    /// Whether all that have answered are retired.
    pub fn are_retired(&self) -> bool {
        self.replies.iter().all(|it| it.is_retired)
    }

    pub(crate) fn is_any_retired(&self) -> bool {
        self.replies.iter().any(|it| it.is_retired)
    }

    /// Fails unless those that have answered are enough to stop every group.
    pub fn check_quorums(&self) -> Result<()> {
        ensure!(!self.replies.is_empty(), "no witness has answered");
        // A shard that has no mark yet has acked nothing, but nothing says which roster it has.
        let are_all_marked = cover_all(self.marked().iter().map(|it| it.range.into()).collect());
        ensure!(
            are_all_marked || self.silent.is_empty(),
            "a shard has no mark, so every witness must answer"
        );
        for (group, marks) in self.latest_marks() {
            for roster in marks.iter().flat_map(|mark| mark.successor.iter().chain([&mark.roster])) {
                self.check_roster(group, roster, !are_all_marked)?;
            }
        }
        Ok(())
    }

    fn check_roster(&self, group: GroupId, roster: &Roster, needs_all: bool) -> Result<()> {
        let quorum = Quorum { in_force: None, earlier: &self.abandonments };
        let keepers =
            Option::<Vec<_>>::from_iter(quorum.sole_keepers(roster).map(|it| self.start_on(it.id, it.disk)));
        let keepers = keepers.with_context(|| {
            format!("group {group} needs the witnesses that went on when others were abandoned")
        })?;
        let seated = Vec::from_iter(roster.seats.iter().filter_map(|seat| self.start_on(seat.id, seat.disk)));
        ensure!(
            (!needs_all || seated.len() == roster.seats.len())
                && quorum
                    .is_met(roster, seated.iter().chain(&keepers).map(|start| (*start, Standing::Checked))),
            "group {group} needs more of its witnesses: most of them if those have not restarted, and otherwise all"
        );
        Ok(())
    }

    /// A witness does not know its ID, so it is known by its disk.
    fn start_on(&self, id: WitnessId, disk: DiskId) -> Option<WitnessStart> {
        let reply = self.replies.iter().find(|reply| reply.disk == disk)?;
        Some(WitnessStart { id, disk, incarnation: reply.incarnation })
    }

    /// Any one mark may be that of a leader that lost. So this takes the highest bounds and the narrowest range.
    pub(crate) fn marked(&self) -> Vec<Marked> {
        let merge = |a: Marked, b: Marked| Marked {
            range: IdRange { last: a.range.last.min(b.range.last), ..a.range },
            bounds: Bounds {
                serial: a.bounds.serial.max(b.bounds.serial),
                time: a.bounds.time.max(b.bounds.time),
                expiry: a.bounds.expiry.max(b.bounds.expiry),
            },
        };
        let shards = self.latest_marks().into_iter().filter(|(group, _)| *group != GroupId::DIRECTORY);
        let marked = |mark: &Mark| Marked { range: mark.range, bounds: mark.bounds };
        shards.filter_map(|(_, marks)| marks.into_iter().map(marked).reduce(merge)).collect()
    }

    /// They mean something only once the cluster is [retired](Self::check_retired).
    pub fn last_marks(&self) -> LastMarks {
        let highest = |marks: Vec<&Mark>| {
            let rank = marks.iter().map(|it| it.rank).max();
            marks.into_iter().filter(|it| Some(it.rank) == rank).cloned().collect()
        };
        self.latest_marks().into_iter().map(|(group, marks)| (group, highest(marks))).collect()
    }

    /// Each group's marks of its highest roster.
    fn latest_marks(&self) -> BTreeMap<GroupId, Vec<&Mark>> {
        let mut groups = BTreeMap::<GroupId, Vec<&Mark>>::new();
        for (group, mark) in self.replies.iter().flat_map(|reply| &reply.marks) {
            groups.entry(*group).or_default().push(mark);
        }
        for marks in groups.values_mut() {
            let highest = marks.iter().map(|mark| mark.roster.number).max();
            marks.retain(|mark| Some(mark.roster.number) == highest);
        }
        groups
    }
}

#[cfg(test)]
mod tests {
    use tollgate_witness_rules::Seat;

    use super::*;

    /// Witness `n` has the disk and the incarnation `n`.
    fn roster(number: u64, witnesses: [u64; 3]) -> Roster {
        let seat = |n| Seat { id: WitnessId(n as u32), disk: DiskId(n), incarnation: Some(Incarnation(n)) };
        Roster { number, seats: witnesses.map(seat).into() }
    }

    fn mark(serial: u64) -> Mark {
        let (leader, position, hash) = Default::default();
        let (roster, bounds) = (roster(1, [1, 2, 3]), Bounds { serial, ..Bounds::default() });
        Mark {
            roster,
            count: 1,
            rank: 1,
            leader,
            position,
            hash,
            successor: None,
            range: IdRange::ALL,
            bounds,
        }
    }

    fn retired(replies: &[(u64, &Mark)]) -> Testimony {
        let reply = |&(n, mark): &(u64, &Mark)| Reply {
            address: n.to_string(),
            disk: DiskId(n),
            incarnation: Incarnation(n),
            is_retired: true,
            marks: vec![(GroupId::shard(0, 0), mark.clone())],
            rotation: 0,
        };
        Testimony { replies: replies.iter().map(reply).collect(), ..Testimony::default() }
    }

    #[test]
    fn a_witness_that_has_restarted_and_one_that_lagged_cannot_hide_an_ack() {
        let mut testimony = retired(&[(1, &mark(5)), (2, &mark(5))]);
        assert!(testimony.check_retired().is_ok());
        testimony.replies[0].incarnation = Incarnation(9);
        assert!(testimony.check_retired().is_err());
        testimony.replies.extend(retired(&[(3, &mark(6))]).replies);
        assert!(testimony.check_retired().is_ok());
        assert_eq!(testimony.marked()[0].bounds.serial, 6);
    }

    #[test]
    fn a_shard_that_may_have_changed_its_trio_must_be_stopped_at_both() {
        let leaving = Mark { successor: Some(roster(2, [4, 5, 6])), ..mark(5) };
        assert!(retired(&[(1, &leaving), (2, &leaving), (3, &mark(5))]).check_retired().is_err());
        let moved = Mark { roster: roster(2, [4, 5, 6]), ..mark(8) };
        assert!(retired(&[(1, &leaving), (2, &leaving), (4, &moved)]).check_retired().is_err());
        assert!(retired(&[(1, &leaving), (4, &moved), (5, &moved)]).check_retired().is_ok());
    }

    #[test]
    fn a_new_shard_with_no_mark_takes_every_witness() {
        let split = Mark { range: IdRange { first: 0, last: 9 }, ..mark(5) };
        let loser = Mark { count: 2, ..mark(4) };
        assert!(retired(&[(1, &split), (2, &loser)]).check_retired().is_err());
        let testimony = retired(&[(1, &split), (2, &loser), (3, &split)]);
        assert!(testimony.check_retired().is_ok());
        assert_eq!(testimony.marked(), [Marked { range: split.range, bounds: split.bounds }]);
    }
}
