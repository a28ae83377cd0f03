//! Attacks on the rules for witnesses. Any number of replicas may forget, and the cluster must recover by itself.

mod bad_days;
mod changes;
mod forgetting;
mod old_directory;
mod reverted_clients;
mod rival_leaders;
mod steps;

use super::Attack;
use super::script::AttackScript;
use crate::mix::{Forgetful, Mix};
use crate::{rng::SimRng, world::World};

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum WitnessedAttack {
    /// While the archive is down, every disk goes back to just before an acked payment
    ForgottenInOutage,
    /// Like forgotten-in-outage, but the machines go back with their memory, and the archive may return
    RevertedIntoOutage,
    /// Both holders of a payment go back with their memory while the archive is down, and one of them restarts
    RestartBesideReverted,
    /// Both holders of a payment and one of its witnesses lose their disks, and later all that happens again
    LostTwice,
    /// A machine stops with its clock just after a start, and wakes beside a laggard when a stand-in has acked a payment
    StoppedClock,
    /// One holder of a payment has an old disk and one witness is reverted, but the other holder is in reach
    HolderInReach,
    /// A leader forgets a split, and goes on with the follower that missed it
    ForgottenSplit,
    /// A shard's former members come back on old disks, and then its true members restart
    RevivedMembers,
    /// A majority stores an entry that is never marked, and the shard goes on without it
    UnmarkedFork,
    /// A member of the directory is cloned, and each of the two is given a command beside one other member
    ForkedDirectory,
    /// Every member of the directory forgets a revocation, which one other node remembers
    ForgottenDirectory,
    /// A hung process wakes where it long hears only of a new shard, and must not take its stand-in with it
    TwinInNewShard,
    /// A voter elects two leaders in one term, and the loser hears of a commit at the position of its own entry
    TwiceElected,
    /// The seal of a later term ties with a mark of an earlier one, and then the third witness restarts
    TiedSeal,
    /// A shard splits and changes its witnesses at once, and a replica then forgets the new shard's payment
    SplitAndNewTrio,
    /// A follower misses a split and a change of witnesses, and then the old witnesses and the leader die
    GoneTrio,
    /// Two replicas know only the old trio, which shares a witness with the new one, and elect each other in vain
    HalfKnownTrio,
    /// A follower gets an old disk under a live leader, which dies when only the leaving replica knows that a move is over
    RemovedAlone,
    /// Each node reboots in turn while the archive is down
    RebootsInOutage,
    /// All nodes restart together while the archive is down
    RestartsInOutage,
    /// A new leader overwrites a follower's entry while the archive is down
    OverwrittenInOutage,
    /// A shard changes leaders, splits, moves and loses a voter while the archive is down
    ChangesInOutage,
    /// All nodes and witnesses lose power
    PowerCut,
    /// A node, a witness and the archive are down, and then another node restarts
    ZoneAndArchive,
    /// One node comes back with an empty disk, and a partner restarts
    EmptyDiskAndRestart,
    /// A validator goes back with its memory, and then gets the reply to a request that it has forgotten
    RevertedValidator,
    /// A node goes back with its memory between two commands of the operator
    RevertedCommand,
}

impl WitnessedAttack {
    pub(crate) fn mix(self, rng: &mut SimRng) -> Mix {
        let mut mix = Attack::LastSecond.mix(rng);
        if matches!(self, Self::TwiceElected | Self::TiedSeal | Self::HolderInReach) {
            // A node whose clock is slowed down must still answer in time, and a leader must run ahead of its marks.
            mix.tuning.replica.proposal_gap = std::time::Duration::from_micros(100);
            mix.tuning.replica.max_uncommitted_entries = 16;
        }
        Mix {
            founders: match self {
                Self::RevivedMembers | Self::RemovedAlone | Self::TwinInNewShard => 6,
                Self::RevertedValidator | Self::RevertedCommand => 6,
                Self::ForgottenDirectory | Self::ChangesInOutage => 6,
                _ => 3,
            },
            witnesses: if matches!(self, Self::SplitAndNewTrio | Self::GoneTrio | Self::HalfKnownTrio) {
                6
            } else {
                3
            },
            max_lanes: if matches!(self, Self::RevertedValidator) { 1 } else { mix.max_lanes },
            forgetful: Forgetful::AnyReplicas,
            lost_marks_share: 1.0,
            has_snapshots: true,
            ..mix
        }
    }

    pub(crate) fn play(self, world: &mut World) {
        let play = match self {
            Self::ForgottenInOutage => forgetting::in_outage,
            Self::RevertedIntoOutage => forgetting::reverted_into_outage,
            Self::RestartBesideReverted => forgetting::restart_beside_reverted,
            Self::LostTwice => forgetting::lost_twice,
            Self::StoppedClock => forgetting::stopped_clock,
            Self::HolderInReach => forgetting::holder_in_reach,
            Self::ForgottenSplit => changes::forgotten_split,
            Self::RevivedMembers => changes::revived_members,
            Self::SplitAndNewTrio => changes::split_and_new_trio,
            Self::GoneTrio => changes::gone_trio,
            Self::HalfKnownTrio => changes::half_known_trio,
            Self::RemovedAlone => changes::removed_alone,
            Self::TwinInNewShard => changes::twin_in_new_shard,
            Self::UnmarkedFork => rival_leaders::unmarked_fork,
            Self::ForkedDirectory => rival_leaders::forked_directory,
            Self::ForgottenDirectory => old_directory::forgotten,
            Self::ChangesInOutage => bad_days::changes_in_outage,
            Self::TwiceElected => rival_leaders::twice_elected,
            Self::TiedSeal => rival_leaders::tied_seal,
            Self::RebootsInOutage => bad_days::reboots_in_outage,
            Self::RestartsInOutage => bad_days::restarts_in_outage,
            Self::OverwrittenInOutage => bad_days::overwritten_in_outage,
            Self::PowerCut => bad_days::power_cut,
            Self::ZoneAndArchive => bad_days::zone_and_archive,
            Self::EmptyDiskAndRestart => bad_days::empty_disk_and_restart,
            Self::RevertedValidator => reverted_clients::validator,
            Self::RevertedCommand => reverted_clients::command,
        };
        let mut script = AttackScript::set(world);
        // A client that asked again could add entries that a script does not expect.
        script.world.clients.paused = true;
        play(&mut script);
        script.clear();
        assert!(!world.was_excused, "the cluster did not recover");
    }
}
