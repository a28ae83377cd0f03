//! Scripts that each aim at one rule, where chance would need too many coincidences.
//!
//! Every attack stays within what is assumed, and the usual judges watch it. It ends as any run does, so all must
//! come right afterwards. Planted bugs show that the attacks can succeed.

mod crowd;
mod moves;
mod resolver;
mod script;
mod snapshots;
mod splits;
mod twins;

use std::time::Duration;

use tollgate_directory::Settings;
use tollgate_payment::ClientRequest;
use tollgate_topology::{ChangeKind, NodeId};

use self::crowd::LeaderEvent;
use self::script::{AttackScript, MOMENT, SHARD};
use crate::{
    mix::Mix,
    network::{Cut, NetworkConditions},
    rng::SimRng,
    world::World,
};

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum Attack {
    /// A voter forgets its vote, and is asked again in the same term
    SecondVote,
    /// A voter forgets a promotion, and the only other old voter never saw it committed
    HiddenPromotion,
    /// Damage takes an acknowledged write off the end of a log, and the operator vouches for that disk
    DamagedLog,
    /// One zone is lost while a planned move inside it has four voters
    ZoneMidMove,
    /// A node reboots for longer than the grace period, and then one disk is lost
    SlowReboot,
    /// A voter forgets a swap, and the other old voters know only that it had begun
    HiddenSwap,
    /// A voter that is to stay dies during a move, and then the one that was to leave is needed
    DeathMidMove,
    /// A learner is cut off, and perhaps restarted, when it has copied some of the history
    UndoneMove,
    /// A deposed leader gets copies of the replies that confirmed an earlier read
    ReplayedRead,
    /// A leader's node greets itself, while the leader needs its own log for a majority
    SelfGreeting,
    /// A leader crashes while rivals, early children and a chain wait on it
    CrowdedCrash,
    /// It is cut off from its followers instead, and steps down
    CrowdedStepDown,
    /// Its shard splits instead
    CrowdedSplit,
    /// A shard and the directory move away, and all their former members come back on old disks
    Revival,
    /// Much the same, but they are cut off, and only the saved view of one tells of the move
    RevivalInTheDark,
    /// The longest log is on a disk that cannot be vouched for, and a voter is dead
    StrandedTail,
    /// Nobody restarts: a follower is cut off over a split, and then one disk is lost
    LeaptChild,
    /// A follower hears from a split's child before it hears of the split
    LateBirth,
    /// A follower that is needed for a majority needs a snapshot, while it slowly writes a checkpoint
    SlowCheckpoint,
    /// The Commit of a payment with many claims waits in a slow log, until the resolver asks about it
    SlowLog,
    /// A child needs the vote of one that missed the split, and the parent has no majority to tell it
    MissedSplit,
    /// A voter that stored the split starts the child blank, and then the leader's disk is lost
    DiscardedBirth,
    /// The parent goes on after a split, but the child reaches nobody, and then its one disk is lost
    OnlyChild,
    /// A node is cut off just after two splits, and then needs snapshots of both parents and both children
    PinnedFetches,
    /// A node hangs, a stand-in runs on a backup of its disk, and then the first one wakes
    Twin,
    /// The same, but both partners lose power before it wakes
    TwinAfterBlackout,
    /// The same, but one partner is rolled back to before the stand-in, and hears the first one before the other
    TwinAfterRollback,
    /// The same, but both partners have been replaced by nodes that never knew the first one
    TwinAmongStrangers,
    /// A node that is vouched for hangs before it has rejoined, and wakes after its stand-in has died
    VouchedTwin,
    /// A vouch for a sound disk is handed to a later start on an old one
    LingeringVouch,
}

impl Attack {
    pub(crate) fn mix(self, rng: &mut SimRng) -> Mix {
        let (replication, founders) = match self {
            Self::LeaptChild | Self::LateBirth | Self::SlowCheckpoint | Self::SlowLog => (3, 6),
            Self::SecondVote | Self::StrandedTail => (5, 5),
            Self::ZoneMidMove
            | Self::SlowReboot
            | Self::HiddenSwap
            | Self::DeathMidMove
            | Self::UndoneMove => (3, 6),
            Self::DamagedLog | Self::ReplayedRead | Self::SelfGreeting => (3, 3),
            Self::Twin | Self::TwinAfterBlackout | Self::TwinAfterRollback | Self::VouchedTwin => (3, 3),
            Self::TwinAmongStrangers | Self::LingeringVouch => (3, 6),
            Self::DiscardedBirth | Self::OnlyChild | Self::PinnedFetches => (3, 6),
            Self::CrowdedCrash | Self::CrowdedStepDown | Self::CrowdedSplit => (3, 6),
            Self::HiddenPromotion | Self::Revival | Self::RevivalInTheDark | Self::MissedSplit => (3, 6),
        };
        let mut drawn = Mix::draw(rng);
        if matches!(self, Self::CrowdedCrash | Self::CrowdedStepDown | Self::CrowdedSplit) {
            crowd::make_room(&mut drawn);
        }
        if matches!(self, Self::LateBirth | Self::SlowCheckpoint) {
            snapshots::slow_down_checkpoints(&mut drawn);
        }
        if matches!(self, Self::SlowLog) {
            drawn.tuning.ledger = resolver::impatient();
        }
        if matches!(self, Self::PinnedFetches | Self::LeaptChild) {
            drawn.most_lanes = 1;
            drawn.tuning.replica.min_checkpoint_log_bytes = 1_000;
        }
        Mix {
            replication,
            founders,
            zones: if matches!(self, Self::ZoneMidMove) { 3 } else { 1 },
            settings: Settings {
                balancing: false,
                grace_s: 30,
                replicas_per_node: Some(1),
                ..drawn.settings
            },
            conditions: NetworkConditions::fair(rng),
            log_delay: rng.millis(0.1..=5.0),
            storm: Duration::MAX,
            headless: false,
            quitter_share: 0.0,
            ..drawn
        }
    }

    pub(crate) fn play(self, world: &mut World) {
        let mut script = AttackScript::set(world);
        match self {
            Self::Twin => twins::twin(&mut script),
            Self::TwinAfterBlackout => twins::after_blackout(&mut script),
            Self::TwinAfterRollback => twins::after_rollback(&mut script),
            Self::TwinAmongStrangers => twins::among_strangers(&mut script),
            Self::VouchedTwin => twins::vouched(&mut script),
            Self::LingeringVouch => twins::lingering_vouch(&mut script),
            Self::SecondVote => second_vote(&mut script),
            Self::HiddenPromotion => hidden_promotion(&mut script),
            Self::DamagedLog => damaged_log(&mut script),
            Self::ZoneMidMove => moves::zone_mid_move(&mut script),
            Self::SlowReboot => moves::slow_reboot(&mut script),
            Self::HiddenSwap => moves::hidden_swap(&mut script),
            Self::DeathMidMove => moves::death_mid_move(&mut script),
            Self::UndoneMove => moves::undone_move(&mut script),
            Self::ReplayedRead => replayed_read(&mut script),
            Self::SelfGreeting => self_greeting(&mut script),
            Self::CrowdedCrash => crowd::play(&mut script, LeaderEvent::Crash),
            Self::CrowdedStepDown => crowd::play(&mut script, LeaderEvent::StepDown),
            Self::CrowdedSplit => crowd::play(&mut script, LeaderEvent::Split),
            Self::Revival => revival(&mut script),
            Self::RevivalInTheDark => revival_in_the_dark(&mut script),
            Self::StrandedTail => stranded_tail(&mut script),
            Self::LeaptChild => splits::leapt_child(&mut script),
            Self::LateBirth => splits::late_birth(&mut script),
            Self::SlowCheckpoint => snapshots::slow_checkpoint(&mut script),
            Self::SlowLog => resolver::slow_log(&mut script),
            Self::MissedSplit => missed_split(&mut script),
            Self::DiscardedBirth => discarded_birth(&mut script),
            Self::OnlyChild => only_child(&mut script),
            Self::PinnedFetches => pinned_fetches(&mut script),
        }
        script.clear();
    }
}

/// With three voters the first candidate has won or lost before it answers the forgetful one. It takes five.
fn second_vote(script: &mut AttackScript) {
    let [forgetful, fickle, loyal, first, second] = script.members();
    script.link_only(&[]);
    script.wait(Duration::from_secs(3));
    let (term, backup) = (script.term_on(first) + 1, script.back_up(forgetful));

    // The first candidate gets two votes of three. Its request for the third is held up.
    script.link_only(&[(first, forgetful), (first, fickle)]);
    script.wait_for("a first candidate", |script| script.term_on(first) == term);
    script.link_only(&[(first, forgetful)]);
    script.tap(&[first], fickle);
    script.slow_down(first);
    script.wait(MOMENT);
    let request = script.untap();

    script.roll_back(forgetful, backup);
    script.link_only(&[fickle, loyal, first, second].map(|other| (forgetful, other)));
    script.wait_for("the rejoin", |script| script.has_joined(forgetful));

    // The second stands in the same term, and would have its third vote from the forgetful one.
    script.link_only(&[(second, loyal), (second, fickle)]);
    script.wait_for("a second candidate", |script| script.term_on(second) == term);
    script.link_only(&[(second, loyal), (second, forgetful), (first, fickle)]);
    script.deliver(request);
    script.wait(MOMENT);
}

/// With two voters, the leader and its new voter are a majority that leaves out the other.
fn hidden_promotion(script: &mut AttackScript) {
    let ([leader, ignorant, dropped], [promoted, ..]) = (script.members(), script.outsiders::<3>());
    script.silence_directory();
    script.link_only(&[(leader, ignorant), (leader, promoted)]);
    script.order(SHARD, ChangeKind::Drop(dropped), |members| members.on(dropped).is_none());
    script.wait(MOMENT);
    let backup = script.back_up(leader);

    script.order(SHARD, ChangeKind::Move { from: None, to: promoted }, |members| {
        members.on(promoted).is_some()
    });
    script.wait_for("the promotion", |script| script.has_reached("move: a promotion proposed"));
    script.cut_one_way(leader, ignorant);
    script.wait_for("its commit", |script| !script.membership(SHARD).is_moving());
    script.link_only(&[(leader, promoted)]);
    let payment = script.pay(leader);

    script.roll_back(leader, backup);
    script.link_only(&[(leader, ignorant)]);
    script.pester(&[leader, ignorant], payment);
}

fn replayed_read(script: &mut AttackScript) {
    let [deposed, heir, other] = script.members();
    let unsent = script.new_mint().id();
    script.tap(&[heir, other], deposed);
    script.ask(deposed, ClientRequest::Status(unsent));
    script.wait(MOMENT);
    let replies = script.untap();

    script.link_only(&[(heir, other)]);
    script.slow_down(deposed);
    let payment = script.pay(heir);
    script.ask(deposed, ClientRequest::Status(payment));
    script.wait(MOMENT);
    script.deliver(replies);
    script.wait(MOMENT);
}

/// Another write would remind the leader of its log, so the payment must be accepted before it is sent again.
fn self_greeting(script: &mut AttackScript) {
    let [leader, follower, _] = script.members();
    script.link_only(&[(leader, follower)]);
    script.cut_one_way(follower, leader);
    script.tap(&[follower], leader);
    let mint = script.new_mint();
    script.ask(leader, ClientRequest::Submit(mint.clone()));
    script.wait(MOMENT);

    // A node greets whoever writes from a start that it does not know, even if that is itself.
    let mut letters = script.untap();
    letters.iter_mut().for_each(|letter| letter.from = leader);
    script.deliver(letters);
    script.link_only(&[(leader, follower)]);
    script.wait(3 * MOMENT);
    let ledger_checker = &script.world.ledger_checker;
    assert!(ledger_checker.was_accepted(mint.id(), ledger_checker.moment()), "the leader forgot its own log");
}

/// They revive the directory too, so no news comes from there.
fn revival(script: &mut AttackScript) {
    let (former, present): ([NodeId; 3], [NodeId; 3]) = (script.members(), script.outsiders());
    let backups = former.map(|node| script.back_up(node));
    former.into_iter().zip(present).for_each(|(from, to)| script.hand_on(from, to));
    let payment = script.pay(present[0]);

    former.into_iter().zip(backups).for_each(|(node, backup)| script.roll_back(node, backup));
    script.pester(&former, payment);
}

/// The two that left are a majority of the old members, so the one that stayed must tell them.
fn revival_in_the_dark(script: &mut AttackScript) {
    let (former @ [one, two, stayed], present): ([NodeId; 3], [NodeId; 3]) =
        (script.members(), script.outsiders());
    let backups = former.map(|node| script.back_up(node));
    [one, two].into_iter().zip(present).for_each(|(from, to)| script.hand_on(from, to));
    let payment = script.pay(present[0]);
    script.wait(Duration::from_secs(3));

    script.link_only(&[]);
    script.put_view_in_backup(stayed, backups[2]);
    former.into_iter().zip(backups).for_each(|(node, backup)| script.roll_back(node, backup));
    script.silence_directory();
    script.link_only(&[(one, two), (one, stayed), (two, stayed)]);
    script.pester(&former, payment);
}

/// Waiting for a candidate with that tail would use up a good part of a claim's 10 s.
fn stranded_tail(script: &mut AttackScript) {
    let [leader, dead, survivors @ ..] = script.members::<5>();
    script.link_only(&[]);
    let mint = script.new_mint();
    script.ask(leader, ClientRequest::Submit(mint));
    script.wait(MOMENT);

    let backup = script.back_up(leader);
    script.roll_back(leader, backup);
    script.destroy(dead);
    survivors.into_iter().for_each(|node| script.restart_vouched_for(node));
    script.world.cuts.clear();
    let began = script.world.event_queue.now();
    script.wait_for("a leader", |script| survivors.iter().any(|&node| script.leads(node)));
    let took = script.world.event_queue.now() - began;
    assert!(took <= Duration::from_millis(3200), "the election took {took:?}");
    assert!(!script.has_reached("rejoin: a fenced replica asked again"), "the tail held up the election");
}

/// The parent is silenced, so two nodes are a majority of the child alone.
fn missed_split(script: &mut AttackScript) {
    let [leader, follower, laggard] = script.members();
    script.silence_directory();
    script.link_only(&[(leader, follower)]);
    let child = script.split();
    script.world.cuts.push(script.world.silence(SHARD));

    script.link_only(&[(follower, laggard)]);
    let (began, applied) = (script.world.event_queue.now(), script.applied(child));
    script.wait_for("the child to commit", |script| script.applied(child) > applied);
    let took = script.world.event_queue.now() - began;
    assert!(took <= Duration::from_secs(6), "the child stood still for {took:?}");
}

/// The payment is then only on the leader, which is cut off. The other two must not form a majority without it.
fn damaged_log(script: &mut AttackScript) {
    let [leader, holder, laggard] = script.members();
    script.silence_directory();
    script.link_only(&[(leader, holder)]);
    let payment = script.pay(leader);

    script.link_only(&[(holder, laggard)]);
    let server = script.world.server_of(holder).expect("it exists");
    script.world.crash(server);
    assert!(script.world.raft_checker.try_to_forget(holder));
    script.world.lose_synced_write(server, true);
    script.restart_vouched_for(holder);
    script.pester(&[holder, laggard], payment);
}

/// Only one disk is lost, and the one that is vouched for is current.
fn discarded_birth(script: &mut AttackScript) {
    let [leader, holder, _laggard] = script.members();
    script.silence_directory();
    script.link_only(&[(leader, holder)]);
    (0..8).for_each(|_| _ = script.pay(leader));

    script.split_in_secret(leader, holder);
    let server = script.world.server_of(holder).expect("it exists");
    script.world.crash(server);
    script.world.start(server);

    // Its rejoin waits for the laggard, while the child's letters come.
    script.link_only(&[(leader, holder)]);
    script.wait(Duration::from_secs(5));

    script.destroy(leader);
    script.restart_vouched_for(holder);
    script.wait(Duration::from_secs(5));
}

/// Both followers would get past the split by snapshots of the parent, and so never have the child's state.
fn only_child(script: &mut AttackScript) {
    let [leader, holder, laggard] = script.members();
    script.silence_directory();
    script.link_only(&[(leader, holder)]);
    script.wait(Duration::from_secs(2));
    let child = script.split_in_secret(leader, holder);
    script.world.cuts.push(script.world.silence(child));
    script.wait(Duration::from_secs(3));

    script.link_only(&[(leader, laggard)]);
    (0..40).for_each(|_| _ = script.pay(leader));
    // The next checkpoint comes once the first is no longer lent.
    script.wait(Duration::from_secs(7));
    script.link_only(&[(leader, laggard), (leader, holder)]);
    script.wait(Duration::from_secs(5));
    script.destroy(leader);
}

/// The parents' snapshots may take both of the lane's places for fetches, so they must not wait there for the children's.
fn pinned_fetches(script: &mut AttackScript) {
    let [leader, holder, laggard] = script.members();
    script.silence_directory();
    let parents = [SHARD, script.split()];
    script.wait(Duration::from_secs(3));
    let mut shards = parents.to_vec();
    for parent in parents {
        let range = script.world.raft_checker.groups[&parent].range;
        let at = range.first + (range.last - range.first) / 2;
        let (child, from) = (parent.new_shard_at(at), script.world.nodes());
        script.world.cuts.push(Cut { from, to: vec![laggard], only: Some(child) });
        script.world.order(parent, ChangeKind::Split(at));
        shards.push(child);
    }
    script.wait(MOMENT * 2);
    script.link_only(&[(leader, holder)]);
    script.wait(Duration::from_secs(3));
    for _ in 0..200 {
        let mint = script.world.workload.new_mint();
        script.ask(leader, ClientRequest::Submit(mint));
        script.wait(Duration::from_millis(50));
    }
    script.world.cuts.clear();
    script.silence_directory();
    script.wait(Duration::from_secs(60));
    let server = script.world.server_of(laggard).expect("it exists");
    let statuses = script.world.servers[server].lanes().flat_map(|lane| lane.statuses());
    let behind: Vec<_> = statuses
        .filter(|it| shards.contains(&it.group) && it.applied + 5 < script.applied(it.group))
        .map(|it| (it.group.to_string(), it.phase, it.applied, script.applied(it.group)))
        .collect();
    assert!(behind.is_empty(), "still behind after 60 s: {behind:?}");
}
