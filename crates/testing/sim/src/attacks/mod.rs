//! Scripts that each aim at one rule, where chance would need too many coincidences.
//!
//! Every attack stays within what is assumed, and the usual judges watch it. It ends as any run does, so all must
//! come right afterwards. Planted bugs show that the attacks can succeed.

mod crowd;
mod moves;
mod resolver;
mod snapshots;
mod splits;
mod stage;
mod twins;

use std::time::Duration;

use tollgate_directory::Settings;
use tollgate_payment::Question;
use tollgate_topology::{NodeId, Step};

use self::crowd::Blow;
use self::stage::{MOMENT, SHARD, Stage};
use crate::{
    dice::Dice,
    mix::Mix,
    network::{Cut, Weather},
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
    pub(crate) fn mix(self, dice: &mut Dice) -> Mix {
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
        let mut drawn = Mix::draw(dice);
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
            weather: Weather::fair(dice),
            log_delay: dice.millis(0.1..=5.0),
            storm: Duration::MAX,
            headless: false,
            quitter_share: 0.0,
            ..drawn
        }
    }

    pub(crate) fn play(self, world: &mut World) {
        let mut stage = Stage::set(world);
        match self {
            Self::Twin => twins::twin(&mut stage),
            Self::TwinAfterBlackout => twins::after_blackout(&mut stage),
            Self::TwinAfterRollback => twins::after_rollback(&mut stage),
            Self::TwinAmongStrangers => twins::among_strangers(&mut stage),
            Self::VouchedTwin => twins::vouched(&mut stage),
            Self::LingeringVouch => twins::lingering_vouch(&mut stage),
            Self::SecondVote => second_vote(&mut stage),
            Self::HiddenPromotion => hidden_promotion(&mut stage),
            Self::DamagedLog => damaged_log(&mut stage),
            Self::ZoneMidMove => moves::zone_mid_move(&mut stage),
            Self::SlowReboot => moves::slow_reboot(&mut stage),
            Self::HiddenSwap => moves::hidden_swap(&mut stage),
            Self::DeathMidMove => moves::death_mid_move(&mut stage),
            Self::UndoneMove => moves::undone_move(&mut stage),
            Self::ReplayedRead => replayed_read(&mut stage),
            Self::SelfGreeting => self_greeting(&mut stage),
            Self::CrowdedCrash => crowd::play(&mut stage, Blow::Crash),
            Self::CrowdedStepDown => crowd::play(&mut stage, Blow::StepDown),
            Self::CrowdedSplit => crowd::play(&mut stage, Blow::Split),
            Self::Revival => revival(&mut stage),
            Self::RevivalInTheDark => revival_in_the_dark(&mut stage),
            Self::StrandedTail => stranded_tail(&mut stage),
            Self::LeaptChild => splits::leapt_child(&mut stage),
            Self::LateBirth => splits::late_birth(&mut stage),
            Self::SlowCheckpoint => snapshots::slow_checkpoint(&mut stage),
            Self::SlowLog => resolver::slow_log(&mut stage),
            Self::MissedSplit => missed_split(&mut stage),
            Self::DiscardedBirth => discarded_birth(&mut stage),
            Self::OnlyChild => only_child(&mut stage),
            Self::PinnedFetches => pinned_fetches(&mut stage),
        }
        stage.clear();
    }
}

/// With three voters the first candidate has won or lost before it answers the forgetful one. It takes five.
fn second_vote(stage: &mut Stage) {
    let [forgetful, fickle, loyal, first, second] = stage.members();
    stage.link_only(&[]);
    stage.wait(Duration::from_secs(3));
    let (term, backup) = (stage.term_on(first) + 1, stage.back_up(forgetful));

    // The first candidate gets two votes of three. Its request for the third is held up.
    stage.link_only(&[(first, forgetful), (first, fickle)]);
    stage.wait_for("a first candidate", |stage| stage.term_on(first) == term);
    stage.link_only(&[(first, forgetful)]);
    stage.tap(&[first], fickle);
    stage.slow_down(first);
    stage.wait(MOMENT);
    let request = stage.untap();

    stage.roll_back(forgetful, backup);
    stage.link_only(&[fickle, loyal, first, second].map(|other| (forgetful, other)));
    stage.wait_for("the rejoin", |stage| stage.has_joined(forgetful));

    // The second stands in the same term, and would have its third vote from the forgetful one.
    stage.link_only(&[(second, loyal), (second, fickle)]);
    stage.wait_for("a second candidate", |stage| stage.term_on(second) == term);
    stage.link_only(&[(second, loyal), (second, forgetful), (first, fickle)]);
    stage.deliver(request);
    stage.wait(MOMENT);
}

/// With two voters, the leader and its new voter are a majority that leaves out the other.
fn hidden_promotion(stage: &mut Stage) {
    let ([leader, ignorant, dropped], [promoted, ..]) = (stage.members(), stage.outsiders::<3>());
    stage.silence_directory();
    stage.link_only(&[(leader, ignorant), (leader, promoted)]);
    stage.order(SHARD, Step::Drop(dropped), |members| members.on(dropped).is_none());
    stage.wait(MOMENT);
    let backup = stage.back_up(leader);

    stage.order(SHARD, Step::Move { from: None, to: promoted }, |members| members.on(promoted).is_some());
    stage.wait_for("the promotion", |stage| stage.has_reached("move: a promotion proposed"));
    stage.cut_one_way(leader, ignorant);
    stage.wait_for("its commit", |stage| !stage.membership(SHARD).is_moving());
    stage.link_only(&[(leader, promoted)]);
    let payment = stage.pay(leader);

    stage.roll_back(leader, backup);
    stage.link_only(&[(leader, ignorant)]);
    stage.pester(&[leader, ignorant], payment);
}

fn replayed_read(stage: &mut Stage) {
    let [deposed, heir, other] = stage.members();
    let unsent = stage.new_mint().id();
    stage.tap(&[heir, other], deposed);
    stage.ask(deposed, Question::Status(unsent));
    stage.wait(MOMENT);
    let replies = stage.untap();

    stage.link_only(&[(heir, other)]);
    stage.slow_down(deposed);
    let payment = stage.pay(heir);
    stage.ask(deposed, Question::Status(payment));
    stage.wait(MOMENT);
    stage.deliver(replies);
    stage.wait(MOMENT);
}

/// Another write would remind the leader of its log, so the payment must be accepted before it is sent again.
fn self_greeting(stage: &mut Stage) {
    let [leader, follower, _] = stage.members();
    stage.link_only(&[(leader, follower)]);
    stage.cut_one_way(follower, leader);
    stage.tap(&[follower], leader);
    let mint = stage.new_mint();
    stage.ask(leader, Question::Submit(mint.clone()));
    stage.wait(MOMENT);

    // A node greets whoever writes from a start that it does not know, even if that is itself.
    let mut letters = stage.untap();
    letters.iter_mut().for_each(|letter| letter.from = leader);
    stage.deliver(letters);
    stage.link_only(&[(leader, follower)]);
    stage.wait(3 * MOMENT);
    let books = &stage.world.books;
    assert!(books.was_accepted(mint.id(), books.moment()), "the leader forgot its own log");
}

/// They revive the directory too, so no news comes from there.
fn revival(stage: &mut Stage) {
    let (former, present): ([NodeId; 3], [NodeId; 3]) = (stage.members(), stage.outsiders());
    let backups = former.map(|node| stage.back_up(node));
    former.into_iter().zip(present).for_each(|(from, to)| stage.hand_on(from, to));
    let payment = stage.pay(present[0]);

    former.into_iter().zip(backups).for_each(|(node, backup)| stage.roll_back(node, backup));
    stage.pester(&former, payment);
}

/// The two that left are a majority of the old members, so the one that stayed must tell them.
fn revival_in_the_dark(stage: &mut Stage) {
    let (former @ [one, two, stayed], present): ([NodeId; 3], [NodeId; 3]) =
        (stage.members(), stage.outsiders());
    let backups = former.map(|node| stage.back_up(node));
    [one, two].into_iter().zip(present).for_each(|(from, to)| stage.hand_on(from, to));
    let payment = stage.pay(present[0]);
    stage.wait(Duration::from_secs(3));

    stage.link_only(&[]);
    stage.put_view_in_backup(stayed, backups[2]);
    former.into_iter().zip(backups).for_each(|(node, backup)| stage.roll_back(node, backup));
    stage.silence_directory();
    stage.link_only(&[(one, two), (one, stayed), (two, stayed)]);
    stage.pester(&former, payment);
}

/// Waiting for a candidate with that tail would use up a good part of a claim's 10 s.
fn stranded_tail(stage: &mut Stage) {
    let [leader, dead, survivors @ ..] = stage.members::<5>();
    stage.link_only(&[]);
    let mint = stage.new_mint();
    stage.ask(leader, Question::Submit(mint));
    stage.wait(MOMENT);

    let backup = stage.back_up(leader);
    stage.roll_back(leader, backup);
    stage.destroy(dead);
    survivors.into_iter().for_each(|node| stage.restart_vouched_for(node));
    stage.world.cuts.clear();
    let began = stage.world.agenda.now();
    stage.wait_for("a leader", |stage| survivors.iter().any(|&node| stage.leads(node)));
    let took = stage.world.agenda.now() - began;
    assert!(took <= Duration::from_millis(3200), "the election took {took:?}");
    assert!(!stage.has_reached("rejoin: asked afresh"), "the tail held up the election");
}

/// The parent is silenced, so two nodes are a majority of the child alone.
fn missed_split(stage: &mut Stage) {
    let [leader, follower, laggard] = stage.members();
    stage.silence_directory();
    stage.link_only(&[(leader, follower)]);
    let child = stage.split();
    stage.world.cuts.push(stage.world.silence(SHARD));

    stage.link_only(&[(follower, laggard)]);
    let (began, applied) = (stage.world.agenda.now(), stage.applied(child));
    stage.wait_for("the child to commit", |stage| stage.applied(child) > applied);
    let took = stage.world.agenda.now() - began;
    assert!(took <= Duration::from_secs(6), "the child stood still for {took:?}");
}

/// The payment is then only on the leader, which is cut off. The other two must not form a majority without it.
fn damaged_log(stage: &mut Stage) {
    let [leader, holder, laggard] = stage.members();
    stage.silence_directory();
    stage.link_only(&[(leader, holder)]);
    let payment = stage.pay(leader);

    stage.link_only(&[(holder, laggard)]);
    let server = stage.world.server_of(holder).expect("it exists");
    stage.world.crash(server);
    assert!(stage.world.chronicle.try_to_forget(holder));
    stage.world.lose_synced_write(server, true);
    stage.restart_vouched_for(holder);
    stage.pester(&[holder, laggard], payment);
}

/// Only one disk is lost, and the one that is vouched for is current.
fn discarded_birth(stage: &mut Stage) {
    let [leader, holder, _laggard] = stage.members();
    stage.silence_directory();
    stage.link_only(&[(leader, holder)]);
    (0..8).for_each(|_| _ = stage.pay(leader));

    stage.split_in_secret(leader, holder);
    let server = stage.world.server_of(holder).expect("it exists");
    stage.world.crash(server);
    stage.world.start(server);

    // Its rejoin waits for the laggard, while the child's letters come.
    stage.link_only(&[(leader, holder)]);
    stage.wait(Duration::from_secs(5));

    stage.destroy(leader);
    stage.restart_vouched_for(holder);
    stage.wait(Duration::from_secs(5));
}

/// Both followers would get past the split by snapshots of the parent, and so never have the child's state.
fn only_child(stage: &mut Stage) {
    let [leader, holder, laggard] = stage.members();
    stage.silence_directory();
    stage.link_only(&[(leader, holder)]);
    stage.wait(Duration::from_secs(2));
    let child = stage.split_in_secret(leader, holder);
    stage.world.cuts.push(stage.world.silence(child));
    stage.wait(Duration::from_secs(3));

    stage.link_only(&[(leader, laggard)]);
    (0..40).for_each(|_| _ = stage.pay(leader));
    // The next checkpoint comes once the first is no longer lent.
    stage.wait(Duration::from_secs(7));
    stage.link_only(&[(leader, laggard), (leader, holder)]);
    stage.wait(Duration::from_secs(5));
    stage.destroy(leader);
}

/// The parents' snapshots may take both of the lane's places for fetches, so they must not wait there for the children's.
fn pinned_fetches(stage: &mut Stage) {
    let [leader, holder, laggard] = stage.members();
    stage.silence_directory();
    let parents = [SHARD, stage.split()];
    stage.wait(Duration::from_secs(3));
    let mut shards = parents.to_vec();
    for parent in parents {
        let range = stage.world.chronicle.groups[&parent].range;
        let at = range.first + (range.last - range.first) / 2;
        let (child, from) = (parent.child(at), stage.world.nodes());
        stage.world.cuts.push(Cut { from, to: vec![laggard], only: Some(child) });
        stage.world.order(parent, Step::Split(at));
        shards.push(child);
    }
    stage.wait(MOMENT * 2);
    stage.link_only(&[(leader, holder)]);
    stage.wait(Duration::from_secs(3));
    for _ in 0..200 {
        let mint = stage.world.workload.new_mint();
        stage.ask(leader, Question::Submit(mint));
        stage.wait(Duration::from_millis(50));
    }
    stage.world.cuts.clear();
    stage.silence_directory();
    stage.wait(Duration::from_secs(60));
    let server = stage.world.server_of(laggard).expect("it exists");
    let statuses = stage.world.servers[server].lanes().flat_map(|lane| lane.statuses());
    let behind: Vec<_> = statuses
        .filter(|it| shards.contains(&it.group) && it.applied + 5 < stage.applied(it.group))
        .map(|it| (it.group.to_string(), it.phase, it.applied, stage.applied(it.group)))
        .collect();
    assert!(behind.is_empty(), "still behind after 60 s: {behind:?}");
}
