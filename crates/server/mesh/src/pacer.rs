//! The node's one pacing rule: packets leave in rounds, and a round begins when the last one is paid for.
//!
//! A round writes one packet to every link that has messages, and each packet is paid for out of a budget. A quiet
//! node has credit, so it never waits. A busy node that writes 18 packets a round, with a budget of 3,000 a second, has a
//! round every 6 ms, whatever the load, and its batches grow instead.
//!
//! Lanes [join](crate::Round) a round, make their messages when it is due, and send it themselves. The flusher
//! sends the rounds that no lane has joined, which carry relayed messages, and those that a lane is late for.
//!
//! On a busy node of a team or of a grid, a [timetable](crate::timetable) takes the place of the budget.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use tollgate_topology::{NodeId, Now, Teams};

use crate::timetable::{SHORTEST_BEAT, Stop, Timetable};

/// Debt beyond this is forgiven, so a node with too many busy links overspends until it turns to relays.
const LONGEST_ROUND: Duration = Duration::from_millis(10);
/// A turn has a fixed cost too: wake-ups, an entry for each shard, and a sync at every replica. So on a node with few
/// links, a round costs this many times the length of its longest turn, up to a limit.
const TURNS_PER_ROUND: u32 = 16;
const LONGEST_ROUND_FOR_TURN: Duration = Duration::from_millis(8);
/// A round's entries cost six syncs and ten packets in the cluster, however few payments they hold.
const ROUND_WITH_ENTRIES: Duration = Duration::from_millis(4);
/// A node in haste divides all these costs by this.
const HASTE: u32 = 6;
/// How much unspent budget is kept, so that the bursts of a quiet node never wait.
const MAX_CREDIT: Duration = Duration::from_millis(10);
/// How long a round that is due waits for a lane that has joined it.
const ROUND_GRACE: Duration = Duration::from_millis(4);
const LAZY_WAIT: Duration = Duration::from_millis(20);
/// A lazy outbox goes this much early with a round that is taken anyway.
const LAZY_SLACK: Duration = Duration::from_millis(5);

/// Why an outbox should be flushed; the weakest reason first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Lazy,
    Request,
    Replication,
}

/// The outboxes to flush, the most pressing first.
pub type Taken = Vec<(Class, NodeId)>;

/// When a node that keeps to the timetable next writes at each of its [two stops](Seat::stops).
struct Departures {
    timetable: Timetable,
    due: [Now; 2],
    /// When the hub of a grid next writes to its own followers.
    team_due: Now,
}

/// Where the node is among the teams.
#[derive(Default)]
struct Seat {
    teams: Arc<Teams>,
    /// That of a hub. It is `None` on a follower.
    hub: Option<NodeId>,
}

impl Seat {
    /// The stops at which this node writes. They may be the same.
    fn stops(&self) -> [Stop; 2] {
        match self.hub {
            None => [Stop::Team; 2],
            Some(_) if self.teams.rows() > 1 => [Stop::Row, Stop::Column],
            Some(_) => [Stop::Row; 2],
        }
    }

    fn is_in_row(&self, node: NodeId) -> bool {
        let row = |node| Some(self.teams.place_of(node)?.row);
        self.hub.and_then(row) == row(node)
    }

    fn leads(&self, node: NodeId) -> bool {
        self.hub.is_some() && self.teams.hub_of(node) == self.hub
    }
}

#[derive(Default)]
pub struct Pacer {
    packet_cost: Duration,
    /// When the packets so far are paid for.
    paid: Now,
    /// What the last round cost, and how many links it wrote to.
    last_cost: Duration,
    last_links: usize,
    /// The longest turn that a lane has taken for the coming round.
    longest_turn: Duration,
    has_entries: bool,
    has_committed: bool,
    pub is_in_haste: bool,
    departures: Option<Departures>,
    seat: Seat,
    /// The packets written since the last round, which the next one pays for.
    unpaid_packets: u32,
    /// Each outbox's strongest reason, and when it wants to go.
    waiting: BTreeMap<NodeId, (Class, Now)>,
    /// The lanes that have a turn to take or under way.
    joined: BTreeSet<usize>,
    /// The lanes that have finished a turn for the coming round. If they join again, it does not wait for them.
    finished: BTreeSet<usize>,
    /// When the flusher will look again by itself.
    alarm: Option<Now>,
}

impl Pacer {
    pub fn new(packets_per_s: u32) -> Self {
        Self { packet_cost: Duration::from_secs(1) / packets_per_s.max(1), ..Self::default() }
    }

    /// Lists an outbox.
    pub fn add(&mut self, now: Now, node: NodeId, class: Class) {
        let wanted = if class == Class::Lazy { now + LAZY_WAIT } else { now };
        let (strongest, soonest) = self.waiting.entry(node).or_insert((class, wanted));
        (*strongest, *soonest) = (class.max(*strongest), wanted.min(*soonest));
    }

    pub fn join(&mut self, lane: usize) {
        assert!(self.joined.insert(lane), "a lane takes one turn at a time");
    }

    pub fn set_place(&mut self, teams: &Arc<Teams>, node: NodeId) {
        let hub = teams.hub_of(node).is_none_or(|hub| hub == node).then_some(node);
        self.seat = Seat { teams: teams.clone(), hub };
    }

    pub fn keep_to(&mut self, now: Now, timetable: Option<Timetable>) {
        let (due, team_due) = self.departures.as_ref().map_or(([now; 2], now), |it| (it.due, it.team_due));
        self.departures = timetable.map(|timetable| Departures { timetable, due, team_due });
    }

    /// The hub of a grid writes to its followers once a beat, with its entries, since each packet makes them write to their clients.
    /// Returns whether that stop has come since the last call, or `None` on any other node.
    fn take_team_stop(&mut self, now: Now) -> Option<bool> {
        let departures =
            self.departures.as_mut().filter(|_| self.seat.stops() == [Stop::Row, Stop::Column])?;
        let next = departures.timetable.next(Stop::Entries, now);
        Some(mem::replace(&mut departures.team_due, next) <= now)
    }

    /// Whether a hub on the beat writes along its column before it next writes along its row.
    pub fn is_column_next(&self) -> bool {
        self.departures.as_ref().is_some_and(|Departures { due: [row, column], .. }| column < row)
    }

    pub fn is_follower_on_beat(&self) -> bool {
        self.departures.is_some() && self.seat.hub.is_none()
    }

    /// When a node that keeps to the timetable next makes entries. A follower that leads some group makes them in its one round.
    pub fn next_entries(&self, after: Now) -> Option<Now> {
        let stop = if self.seat.hub.is_some() { Stop::Entries } else { Stop::Team };
        Some(self.departures.as_ref()?.timetable.next(stop, after))
    }

    pub fn note_entries(&mut self) {
        self.has_entries = true;
    }

    pub fn note_commit(&mut self) {
        self.has_committed = true;
    }

    /// A lane that is ahead of the others aims at the round after the coming one.
    pub fn turn_due(&self, lane: usize) -> Now {
        self.paid + if self.finished.contains(&lane) { self.last_cost } else { Duration::ZERO }
    }

    /// Returns whether the round now waits for no lane.
    pub fn finish(&mut self, lane: usize, turn: Duration) -> bool {
        self.longest_turn = self.longest_turn.max(turn);
        self.joined.remove(&lane);
        self.finished.insert(lane);
        let is_prepared = self.joined.is_subset(&self.finished);
        if is_prepared {
            self.finished.clear();
        }
        is_prepared
    }

    /// When the next round may go, if any outbox waits.
    fn due(&self) -> Option<Now> {
        Some(self.waiting.values().map(|&(_, wanted)| wanted).min()?.max(self.paid))
    }

    /// When the flusher must take the next round.
    fn overdue(&self) -> Option<Now> {
        Some(self.due()? + if self.joined.is_empty() { Duration::ZERO } else { ROUND_GRACE })
    }

    /// For the last lane of a round.
    pub fn take_prepared_round(&mut self, now: Now, taken: &mut Taken) {
        let takes_team = self.take_team_stop(now).unwrap_or(true);
        if let Some(Departures { timetable, due, .. }) = &mut self.departures {
            // A node that is late makes up for both stops at once.
            let [is_row_due, is_column_due] = due.map(|it| it <= now);
            *due = self.seat.stops().map(|stop| timetable.next(stop, now));
            let [first, second] = *due;
            self.paid = first.min(second);
            self.last_cost = if first == second { timetable.beat.length } else { first.abs_diff(second) };
            self.take(taken, |seat, node, class, wanted| {
                let is_line_due = if seat.is_in_row(node) { is_row_due } else { is_column_due };
                let is_due = if seat.leads(node) { takes_team } else { is_line_due };
                class == Class::Replication || (is_due && wanted <= now + LAZY_SLACK)
            });
            (self.unpaid_packets, self.longest_turn) = Default::default();
        } else if self.due().is_some_and(|due| due <= now) {
            self.take(taken, |_, _, _, wanted| wanted <= now + LAZY_SLACK);
            self.last_links = taken.len();
            let for_packets = self.packet_cost * mem::take(&mut self.unpaid_packets) / self.haste();
            let for_turn = (mem::take(&mut self.longest_turn) * TURNS_PER_ROUND / self.haste())
                .min(LONGEST_ROUND_FOR_TURN);
            let for_entries = if mem::take(&mut self.has_entries) {
                ROUND_WITH_ENTRIES / self.haste()
            } else {
                Duration::ZERO
            };
            self.last_cost = for_packets.max(for_turn).max(for_entries).min(LONGEST_ROUND);
            self.paid =
                (self.paid.max(now.saturating_sub(MAX_CREDIT)) + self.last_cost).min(now + LONGEST_ROUND);
        }
    }

    fn haste(&self) -> u32 {
        if self.is_in_haste { HASTE } else { 1 }
    }

    /// For the flusher.
    pub fn take_overdue_round(&mut self, now: Now, taken: &mut Taken) {
        if self.overdue().is_some_and(|overdue| overdue <= now) {
            self.take_prepared_round(now, taken);
        }
    }

    /// Takes the outboxes of replication ahead of their round. That round pays for them, so they cannot put it off. After a commit, or at
    /// [its stop](Self::take_team_stop), it takes a leader's replies to its followers too, and perhaps those of all requests.
    pub fn take_replication(&mut self, now: Now, taken: &mut Taken) {
        let takes_all = self.has_committed && self.may_hurry_replies(now);
        // On the beat, other replies soon ride with the next entries.
        let takes_team = self.take_team_stop(now).unwrap_or(self.has_committed || self.departures.is_none());
        self.take(taken, |seat, node, class, _| {
            class == Class::Replication
                || class == Class::Request && (takes_all || takes_team && seat.leads(node))
        });
    }

    fn may_hurry_replies(&self, now: Now) -> bool {
        match &self.departures {
            // Grants that have missed their stop can still be in this beat's entries, if they need no corner. That takes a second
            // packet for each hub and member, which a hub with many links cannot afford.
            Some(Departures { timetable, .. }) => {
                self.seat.stops() == [Stop::Row; 2]
                    && self.packet_cost * 2 * (self.seat.teams.columns() as u32 + 1) <= SHORTEST_BEAT
                    && timetable.next(Stop::Entries, now) < timetable.next(Stop::Row, now)
            }
            // A round that is paced by its turns or entries has packets to spare.
            None => {
                let packets = self.unpaid_packets + (self.waiting.len() + self.last_links) as u32;
                self.packet_cost * packets <= (self.last_cost * self.haste()).min(ROUND_WITH_ENTRIES)
            }
        }
    }

    /// `goes` gets an outbox's peer, its class, and when it wants to go.
    fn take(&mut self, taken: &mut Taken, goes: impl Fn(&Seat, NodeId, Class, Now) -> bool) {
        self.has_committed = false;
        let going =
            self.waiting.extract_if(.., |&node, &mut (class, wanted)| goes(&self.seat, node, class, wanted));
        taken.extend(going.map(|(node, (class, _))| (class, node)));
        taken.sort_unstable_by(|a, b| b.cmp(a));
        self.unpaid_packets += taken.len() as u32;
    }

    /// When the flusher should look again, unless [`Pacer::must_wake`] says sooner.
    pub fn set_alarm(&mut self) -> Option<Now> {
        self.alarm = self.overdue();
        self.alarm
    }

    /// Whether the flusher must be woken, since its alarm is too late.
    pub fn must_wake(&mut self) -> bool {
        let wake = self.overdue().is_some_and(|overdue| self.alarm.is_none_or(|alarm| overdue < alarm));
        if wake {
            self.alarm = Some(Now::ZERO);
        }
        wake
    }
}

#[cfg(test)]
mod tests {
    use tollgate_topology::Team;

    use super::*;
    use crate::timetable::{Beat, CommonClock};

    const START: Now = Duration::from_secs(1);
    const STEP: Duration = Duration::from_micros(100);

    fn flushed(pacer: &mut Pacer, now: Now) -> Taken {
        let mut taken = Vec::new();
        pacer.take_overdue_round(now, &mut taken);
        pacer.set_alarm();
        taken
    }

    /// Keeps this many links busy for a second. Returns the packets, and the longest that a link waited.
    fn saturate(links: u32) -> (usize, Duration) {
        let (mut pacer, mut packets) = (Pacer::new(3_000), 0);
        let (mut last_round, mut longest) = (START, Duration::ZERO);
        for now in (0..10_000).map(|step| START + STEP * step) {
            (0..links).for_each(|node| pacer.add(now, NodeId(node), Class::Request));
            let taken = flushed(&mut pacer, now).len();
            if taken > 0 {
                assert_eq!(taken, links as usize);
                packets += taken;
                longest = longest.max(now - std::mem::replace(&mut last_round, now));
            }
        }
        (packets, longest)
    }

    #[test]
    fn a_quiet_node_flushes_a_burst_at_once() {
        let mut pacer = Pacer::new(3_000);
        for node in (1..20).map(NodeId) {
            pacer.add(START, node, Class::Request);
            assert!(pacer.must_wake());
            assert_eq!(flushed(&mut pacer, START), [(Class::Request, node)]);
        }
    }

    #[test]
    fn a_busy_node_keeps_to_its_budget_unless_rounds_would_be_too_long() {
        assert!((2_900..3_100).contains(&saturate(8).0));
        assert_eq!(saturate(200).1, LONGEST_ROUND);
    }

    #[test]
    fn replication_can_go_ahead_of_its_round_which_then_pays_for_it() {
        let (mut pacer, mut taken) = (Pacer { paid: START + STEP, ..Pacer::new(250) }, Vec::new());
        pacer.add(START, NodeId(1), Class::Request);
        pacer.add(START, NodeId(2), Class::Replication);
        pacer.take_replication(START, &mut taken);
        assert_eq!(taken, [(Class::Replication, NodeId(2))]);
        assert_eq!(flushed(&mut pacer, START + STEP), [(Class::Request, NodeId(1))]);
        assert_eq!(pacer.turn_due(0), START + STEP + Duration::from_millis(8));
    }

    #[test]
    fn a_round_with_few_packets_pays_for_its_turn() {
        for (turn, cost) in [(STEP, 16 * STEP), (100 * STEP, LONGEST_ROUND_FOR_TURN)] {
            let mut pacer = Pacer { paid: START, ..Pacer::new(3_000) };
            pacer.join(0);
            pacer.add(START, NodeId(1), Class::Request);
            assert!(pacer.finish(0, turn));
            pacer.take_prepared_round(START, &mut Vec::new());
            assert_eq!(pacer.turn_due(0), START + cost);
        }
    }

    #[test]
    fn haste_shortens_a_round_with_entries() {
        for (is_in_haste, cost) in [(false, ROUND_WITH_ENTRIES), (true, ROUND_WITH_ENTRIES / HASTE)] {
            let mut pacer = Pacer { paid: START, is_in_haste, ..Pacer::new(3_000) };
            (1..6).for_each(|it| pacer.add(START, NodeId(it), Class::Request));
            pacer.note_entries();
            flushed(&mut pacer, START);
            assert_eq!(pacer.turn_due(0), START + cost);
        }
    }

    #[test]
    fn a_commit_sends_its_replies_early_only_with_budget_to_spare() {
        for (links, early) in [(4, 4), (14, 0)] {
            let (mut pacer, mut taken) = (Pacer { paid: START, ..Pacer::new(3_000) }, Vec::new());
            let fill =
                |pacer: &mut Pacer| (0..links).for_each(|it| pacer.add(START, NodeId(it), Class::Request));
            fill(&mut pacer);
            pacer.note_entries();
            flushed(&mut pacer, START);
            assert!(pacer.turn_due(0) >= START + ROUND_WITH_ENTRIES);
            fill(&mut pacer);
            pacer.take_replication(START, &mut taken);
            assert_eq!(taken, []);
            pacer.note_commit();
            pacer.take_replication(START, &mut taken);
            assert_eq!(taken.len(), early);
        }
    }

    #[test]
    fn a_round_waits_only_briefly_for_a_lane_that_is_stuck() {
        let mut pacer = Pacer::new(3_000);
        pacer.join(0);
        pacer.add(START, NodeId(1), Class::Request);
        assert_eq!(flushed(&mut pacer, START + ROUND_GRACE - STEP), []);
        assert_eq!(flushed(&mut pacer, START + ROUND_GRACE), [(Class::Request, NodeId(1))]);
    }

    #[test]
    fn lanes_whose_turns_overlap_still_complete_rounds() {
        let mut pacer = Pacer::new(3_000);
        pacer.join(0);
        pacer.join(1);
        for _ in 0..3 {
            assert!(!pacer.finish(0, STEP));
            pacer.join(0);
            assert!(pacer.finish(1, STEP));
            pacer.join(1);
        }
    }

    /// `count` teams of `size` nodes, each led by its first.
    fn teams(count: u32, size: u32) -> Arc<Teams> {
        let team = |it| Team {
            leader: NodeId(it * size),
            followers: (1..size).map(|nth| NodeId(it * size + nth)).collect(),
        };
        Arc::new(Teams::of((0..count).map(team).collect()))
    }

    /// A node that has just made its entries.
    fn on_timetable(teams: &Arc<Teams>, node: u32) -> (Pacer, Timetable, Now) {
        let (mut pacer, timetable) =
            (Pacer::new(3_000), CommonClock::default().timetable(Beat::of(teams).unwrap()));
        let now = timetable.next(Stop::Entries, START);
        pacer.set_place(teams, NodeId(node));
        pacer.keep_to(now, Some(timetable));
        pacer.take_prepared_round(now, &mut Vec::new());
        (pacer, timetable, now)
    }

    #[test]
    fn on_a_timetable_followers_rows_and_columns_take_turns() {
        for (teams, node, stops) in [
            (teams(54, 1), 0, vec![(Stop::Row, 1), (Stop::Column, 6)]),
            (teams(54, 3), 0, vec![(Stop::Row, 3), (Stop::Column, 18)]),
            (teams(16, 3), 0, vec![(Stop::Row, 45)]),
            (teams(18, 3), 1, vec![(Stop::Team, 0)]),
        ] {
            let (mut pacer, timetable, mut now) = on_timetable(&teams, node);
            for (stop, peer) in stops.repeat(2) {
                stops.iter().for_each(|&(_, it)| pacer.add(now, NodeId(it), Class::Request));
                now = timetable.next(stop, now);
                assert_eq!(flushed(&mut pacer, now - STEP), []);
                assert_eq!(pacer.is_column_next(), stop == Stop::Column);
                assert_eq!(flushed(&mut pacer, now), [(Class::Request, NodeId(peer))]);
            }
        }
    }

    #[test]
    fn a_commit_tells_the_team_at_once_and_a_few_other_hubs_if_it_has_missed_their_stop() {
        for (count, stop, told) in
            [(3, Stop::Team, vec![1]), (3, Stop::Row, vec![3, 1]), (16, Stop::Row, vec![1])]
        {
            let ((mut pacer, timetable, now), mut taken) = (on_timetable(&teams(count, 3), 0), Vec::new());
            let now = timetable.next(stop, now) + STEP;
            [1, 3].into_iter().for_each(|it| pacer.add(now, NodeId(it), Class::Request));
            pacer.take_replication(now, &mut taken);
            assert_eq!(taken, []);
            pacer.note_commit();
            pacer.take_replication(now, &mut taken);
            assert_eq!(Vec::from_iter(taken.iter().map(|(_, node)| node.0)), told);
        }
    }

    #[test]
    fn the_hub_of_a_grid_writes_to_its_followers_once_a_beat_though_it_makes_no_entries() {
        let ((mut pacer, timetable, mut now), mut written) = (on_timetable(&teams(36, 3), 0), Vec::new());
        for _ in 0..3 * timetable.beat.length.as_micros() / STEP.as_micros() {
            pacer.add(now, NodeId(1), Class::Request);
            now += STEP;
            pacer.note_commit();
            let mut taken = flushed(&mut pacer, now);
            pacer.take_replication(now, &mut taken);
            written.extend(taken.iter().map(|_| now));
        }
        assert_eq!(written.len(), 3);
        assert!(written.iter().all(|&it| timetable.next(Stop::Entries, it - STEP) == it));
    }

    #[test]
    fn nothing_is_left_behind_by_a_node_that_is_late_or_leaves_the_timetable() {
        for stays in [true, false] {
            let (mut pacer, timetable, now) = on_timetable(&teams(54, 1), 0);
            [1, 6, 99].into_iter().for_each(|it| pacer.add(now, NodeId(it), Class::Request));
            pacer.keep_to(now, stays.then_some(timetable));
            assert_eq!(flushed(&mut pacer, now + timetable.beat.length).len(), 3);
        }
    }

    #[test]
    fn a_few_nodes_that_share_the_leading_keep_to_no_timetable() {
        assert_eq!(Beat::of(&teams(18, 1)), None);
    }

    #[test]
    fn a_lazy_message_rides_along_or_goes_late() {
        let mut pacer = Pacer::new(3_000);
        pacer.add(START, NodeId(1), Class::Lazy);
        pacer.add(START, NodeId(2), Class::Lazy);
        assert_eq!(flushed(&mut pacer, START), []);

        pacer.add(START + STEP, NodeId(1), Class::Lazy);
        assert!(!pacer.must_wake(), "the alarm is early enough");
        pacer.add(START + STEP, NodeId(1), Class::Request);
        assert!(pacer.must_wake());
        assert_eq!(flushed(&mut pacer, START + STEP), [(Class::Request, NodeId(1))]);

        assert_eq!(pacer.set_alarm(), Some(START + LAZY_WAIT));
        assert_eq!(flushed(&mut pacer, START + LAZY_WAIT), [(Class::Lazy, NodeId(2))]);
    }
}
