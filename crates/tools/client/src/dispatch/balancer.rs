//! Which endpoints a client keeps links to, and which of them is the quickest. It has no socket or clock.
//!
//! A client has an order of preference, and uses the first few endpoints in it that are not resting. An endpoint rests
//! after it has failed or been slow, and the next in the order stands in for it. Every rest ends, so clients that
//! began evenly spread over the nodes return to that spread. Where a client routes, a node's first stand-ins are its *mates*, the
//! other members of its team.

use std::time::{Duration, Instant};

use rand::{Rng, seq::SliceRandom};
use tollgate_proto::{CATCHING_UP_SLOWNESS_US, LAST_RESORT_SLOWNESS_US};

use crate::Endpoint;

const REST_AFTER_FAILURE: Duration = Duration::from_secs(5);
const REST_WHEN_SLOW: Duration = Duration::from_secs(30);
/// A node that is clearly slower than most leaves its requests to a mate for this long.
const REST_BESIDE_MATE: Duration = Duration::from_secs(10);
/// A client takes this long on average to make that move. If all moved at once, they would overload the mate before it could say so.
const MOVE_AFTER_S: f64 = 1.5;
const LATENCY_NOISE_S: f64 = 0.0015;
/// This often, the slowest endpoint rests if it is twice as slow as the quickest.
const REVIEW_EVERY: Duration = Duration::from_secs(10);
/// At one review in so many it rests anyway, since all the endpoints in use may be slow.
const EXPLORE_ONE_IN: u32 = 6;
/// An endpoint that has refused, or is starved, is the last choice for this long. It owes nothing, and would otherwise look the best.
const SHUN_FOR: Duration = Duration::from_millis(500);
/// A dead shard makes every endpoint look cut off. If each were then replaced, the client would do little but connect.
const SUSPECT_EVERY: Duration = Duration::from_millis(500);
/// The time constants with which latency is averaged, and with which it is forgotten when no answers come.
const AVERAGE_OVER_S: f64 = 0.1;
const FORGET_OVER_S: f64 = 2.0;
/// An endpoint of which nothing is known is taken to be a little quicker than the others, so that it is tried.
const OPTIMISM: f64 = 0.9;
/// A longer wait is for a shard or a parent, and says no more about the endpoint.
pub(super) const LONGEST_SAMPLE: Duration = Duration::from_millis(500);
/// A request waits for about this many of a node's threads, each of which runs late by the node's slowness.
const SLOWNESS_WEIGHT: f64 = 4.0;

/// A node that has stated nothing for so long is asked, and any more than the second time that it takes counts as latency.
const ASK_AFTER: Duration = Duration::from_millis(125);
const STATES_WITHIN_S: f64 = 0.1;
/// An endpoint is *poor* if what it states adds this much to the latency.
const POOR_DELAY_S: f64 = 0.025;
/// A light client whose links are all poor replaces one after so many calls, which makes the handshake a small part of their cost.
/// The number grows by half each time, up to the second, since the whole cluster may be poor.
const CALLS_PER_REPLACEMENT: (u64, u64) = (256, 16_384);

/// An order drawn at random, so that many clients with one list spread over all its nodes. Endpoints whose zones are
/// known take turns by zone.
pub fn spread_order(endpoints: &[Endpoint], random: &mut impl Rng) -> Vec<usize> {
    let mut order = Vec::from_iter(0..endpoints.len());
    order.shuffle(random);
    let mut zones: Vec<(Option<&str>, usize)> = Vec::new();
    let mut turns = vec![(0, 0); endpoints.len()];
    for &position in &order {
        let zone = endpoints[position].zone();
        let index = zones.iter().position(|it| it.0 == zone).unwrap_or_else(|| {
            zones.push((zone, 0));
            zones.len() - 1
        });
        zones[index].1 += 1;
        turns[position] = (zones[index].1, index);
    }
    order.sort_by_key(|&position| turns[position]);
    order
}

/// An endpoint gets requests only if none of a better standing has room.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    Good,
    /// It has refused, or has asked to be a last resort.
    Shunned,
    /// It is no better than one that is down, so another stands in for it.
    CatchingUp,
}

/// It names endpoints by their positions in the client's list.
pub(super) struct Balancer {
    order: Vec<usize>,
    links: usize,
    records: Vec<Record>,
    /// The latency over all endpoints.
    typical: Average,
    review_at: Instant,
    may_suspect_at: Instant,
    relieved_at: Instant,
    /// The calls that had been made when a link was last good or replaced, and how many more a replacement takes.
    poor_since: u64,
    calls_per_replacement: u64,
}

#[derive(Clone, Default)]
struct Record {
    latency: Average,
    slowness_s: f64,
    /// Set if its last word was that it is catching up. A client that is too quiet to ask again believes that until then.
    catches_up_until: Option<Instant>,
    stated_at: Option<Instant>,
    /// Whether the node states its slowness when it is asked to, and since when it has owed that.
    can_be_asked: bool,
    asked_at: Option<Instant>,
    shunned_until: Option<Instant>,
    rests_until: Option<Instant>,
    mates: Vec<usize>,
    /// What it had stated, if it rests for being slower than its mate.
    rested_at_s: Option<f64>,
}

#[derive(Clone, Default)]
struct Average {
    seconds: f64,
    at: Option<Instant>,
}

impl Average {
    /// The weight that is left to it by now.
    fn weight(&self, now: Instant, time_constant_s: f64) -> f64 {
        self.at.map_or(0.0, |at| (-(now - at).as_secs_f64() / time_constant_s).exp())
    }

    fn add(&mut self, now: Instant, seconds: f64, samples: usize) {
        let kept = self.weight(now, AVERAGE_OVER_S).min(0.99_f64.powi(samples as i32));
        *self = Self { seconds: kept * self.seconds + (1.0 - kept) * seconds, at: Some(now) };
    }
}

impl Balancer {
    pub fn new(now: Instant, order: Vec<usize>, links: usize) -> Self {
        assert!((1..=order.len()).contains(&links), "a client uses some of its endpoints");
        let review_at = now + REVIEW_EVERY.mul_f64(rand::random_range(1.0..2.0));
        Self {
            records: vec![Record::default(); order.len()],
            order,
            links,
            typical: Average::default(),
            review_at,
            may_suspect_at: now,
            relieved_at: now,
            poor_since: 0,
            calls_per_replacement: CALLS_PER_REPLACEMENT.0,
        }
    }

    /// Changes the order of preference, and how many endpoints are used. Those that rest go on resting.
    pub fn prefer(&mut self, order: Vec<usize>, links: usize) {
        assert!(order.len() == self.order.len() && (1..=order.len()).contains(&links));
        (self.order, self.links) = (order, links);
    }

    /// Names the endpoints that take requests for each team.
    pub fn set_mates<'a>(&mut self, teams: impl Iterator<Item = &'a [usize]>) {
        self.records.iter_mut().for_each(|it| it.mates.clear());
        for doors in teams {
            for &door in doors {
                self.records[door].mates.extend(doors.iter().filter(|&&it| it != door));
            }
        }
    }

    fn rest_ends(&self, now: Instant, endpoint: usize) -> Option<Instant> {
        self.records[endpoint].rests_until.filter(|&until| now < until)
    }

    pub fn links(&self) -> usize {
        self.links
    }

    pub fn typical_latency(&self) -> Duration {
        Duration::from_secs_f64(self.typical.seconds)
    }

    /// The endpoints to keep links to. One that cannot be counted on yet is among them, and so is a stand-in for it.
    pub fn wanted(&self, now: Instant, mut can_count_on: impl FnMut(usize) -> bool) -> Vec<usize> {
        let (preferred, mut wanted, mut missing) = (&self.order[..self.links], Vec::new(), self.links);
        let mut take = |it: usize| {
            let is_new = !wanted.contains(&it);
            wanted.extend(is_new.then_some(it));
            is_new && can_count_on(it)
        };
        for &first in preferred {
            let mates = self.records[first].mates.iter().copied().filter(|it| !preferred.contains(it));
            let mut fit = [first].into_iter().chain(mates).filter(|&it| self.rest_ends(now, it).is_none());
            missing -= usize::from(fit.any(&mut take));
        }
        let mut order = self.order.clone();
        order.sort_by_key(|&it| self.rest_ends(now, it));
        for it in order {
            missing -= usize::from(missing > 0 && take(it));
        }
        wanted
    }

    /// Whether some other endpoint is not known to be in trouble.
    pub fn has_other_than(&self, now: Instant, endpoint: usize) -> bool {
        let is_fit = |record: &Record| record.rests_until.is_none_or(|until| until <= now);
        self.records.iter().enumerate().any(|(other, record)| other != endpoint && is_fit(record))
    }

    pub fn is_shunned(&self, now: Instant, endpoint: usize) -> bool {
        self.records[endpoint].shunned_until.is_some_and(|until| now < until)
    }

    pub fn standing(&self, now: Instant, endpoint: usize) -> Standing {
        match self.records[endpoint].catches_up_until {
            Some(until) if now < until => Standing::CatchingUp,
            _ if self.is_shunned(now, endpoint) => Standing::Shunned,
            _ => Standing::Good,
        }
    }

    /// Whether the node itself has asked for that. One that has only refused may have room again at once.
    pub fn is_last_resort(&self, now: Instant, endpoint: usize) -> bool {
        let Record { slowness_s, stated_at, .. } = self.records[endpoint];
        1e6 * slowness_s >= LAST_RESORT_SLOWNESS_US.into() && stated_at.is_some_and(|it| now < it + SHUN_FOR)
    }

    /// The latency to expect, in seconds.
    pub fn latency(&self, now: Instant, endpoint: usize) -> f64 {
        let latency = &self.records[endpoint].latency;
        let known = latency.weight(now, FORGET_OVER_S);
        known * latency.seconds
            + (1.0 - known) * OPTIMISM * self.typical.seconds
            + self.stated_delay(now, endpoint)
    }

    /// The part of that which follows from the node's own word, or from its failing to give it.
    pub fn stated_delay(&self, now: Instant, endpoint: usize) -> f64 {
        let Record { slowness_s, stated_at, can_be_asked, asked_at, .. } = self.records[endpoint];
        let age_s = |time: Option<Instant>| time.map_or(0.0, |it| (now - it).as_secs_f64());
        let owed_s = if can_be_asked { (age_s(asked_at) - STATES_WITHIN_S).max(0.0) } else { 0.0 };
        SLOWNESS_WEIGHT * slowness_s * (-age_s(stated_at) / FORGET_OVER_S).exp() + owed_s
    }

    /// Whether to ask the node for its slowness now. It is then taken to be asked.
    pub fn should_ask(&mut self, now: Instant, endpoint: usize) -> bool {
        let record = &mut self.records[endpoint];
        let is_due = record.asked_at.is_none() && record.stated_at.is_none_or(|it| now >= it + ASK_AFTER);
        record.asked_at = record.asked_at.or(is_due.then_some(now));
        is_due
    }

    pub fn note_new_link(&mut self, endpoint: usize) {
        self.records[endpoint].asked_at = None;
    }

    pub fn note_slowness(&mut self, now: Instant, endpoint: usize, slowness: Duration, came_alone: bool) {
        let record = &mut self.records[endpoint];
        record.slowness_s = slowness.min(LONGEST_SAMPLE).as_secs_f64();
        record.catches_up_until =
            (slowness.as_micros() >= CATCHING_UP_SLOWNESS_US.into()).then_some(now + REST_AFTER_FAILURE);
        (record.stated_at, record.asked_at) = (Some(now), None);
        record.can_be_asked |= came_alone;
        if slowness.as_micros() >= LAST_RESORT_SLOWNESS_US.into() {
            self.shun(now, endpoint);
        }
    }

    /// Notes some final answers that came together. Refusals are never samples, since they are quick.
    pub fn note_answers(&mut self, now: Instant, endpoint: usize, count: usize, total: Duration) {
        let (record, mean_s) = (&mut self.records[endpoint], total.as_secs_f64() / count as f64);
        record.latency.add(now, mean_s, count);
        self.typical.add(now, mean_s, count);
    }

    pub fn shun(&mut self, now: Instant, endpoint: usize) {
        self.records[endpoint].shunned_until = Some(now + SHUN_FOR);
    }

    pub fn note_failure(&mut self, now: Instant, endpoint: usize) {
        self.shun(now, endpoint);
        self.records[endpoint].rests_until = Some(now + REST_AFTER_FAILURE);
        self.records[endpoint].rested_at_s = None;
    }

    /// Lets an endpoint rest that may be cut off from some shard, unless another has just been made to.
    pub fn suspect(&mut self, now: Instant, endpoint: usize) {
        if now >= self.may_suspect_at {
            self.may_suspect_at = now + SUSPECT_EVERY;
            self.note_failure(now, endpoint);
        }
    }

    /// Lets the nodes `in_use` rest that say they are a last resort or clearly slower than most, unless their mates are no better.
    pub fn relieve_by_mates(&mut self, now: Instant, in_use: &[usize]) {
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.relieved_at, now));
        let mut stated = Vec::from_iter(in_use.iter().map(|&it| self.records[it].slowness_s));
        stated.sort_unstable_by(f64::total_cmp);
        for &endpoint in in_use.iter().filter(|&&it| self.rest_ends(now, it).is_none()).collect::<Vec<_>>() {
            let Record { slowness_s, ref mates, .. } = self.records[endpoint];
            let is_slower_than = |other_s: f64| slowness_s > 1.5 * other_s + LATENCY_NOISE_S;
            let is_better = |&it: &usize| {
                self.rest_ends(now, it).is_none() || self.records[it].rested_at_s.is_some_and(is_slower_than)
            };
            let Some(mate) = mates.iter().copied().filter(|it| !in_use.contains(it)).find(is_better) else {
                continue;
            };
            let is_time = self.is_shunned(now, endpoint)
                || rand::random::<f64>() * MOVE_AFTER_S < elapsed.as_secs_f64();
            // With a zone down, most links may be to full leaders.
            if self.is_last_resort(now, endpoint) || (is_time && is_slower_than(stated[stated.len() / 2])) {
                self.records[mate].rests_until = None;
                let record = &mut self.records[endpoint];
                // It is judged afresh when it is back.
                record.rested_at_s = Some(std::mem::take(&mut record.slowness_s));
                record.rests_until = Some(now + REST_BESIDE_MATE.mul_f64(rand::random_range(1.0..1.5)));
            }
        }
    }

    /// Finds a light client better links. It replaces the slowest of those `in_use` that `is_spare`: soon if all are poor, and
    /// otherwise now and then.
    pub fn replace_poor(
        &mut self,
        now: Instant,
        calls_made: u64,
        in_use: &[usize],
        is_spare: impl Fn(usize) -> bool,
    ) {
        let is_poor = |it: usize| self.stated_delay(now, it) > POOR_DELAY_S;
        let spares = in_use.iter().copied().filter(|&it| is_spare(it));
        let slowest = spares.max_by(|&a, &b| self.latency(now, a).total_cmp(&self.latency(now, b)));
        let (are_all_poor, is_slowest_poor) =
            (in_use.iter().all(|&it| is_poor(it)), slowest.is_some_and(is_poor));
        if !are_all_poor {
            (self.poor_since, self.calls_per_replacement) = (calls_made, CALLS_PER_REPLACEMENT.0);
        }
        let Some(slowest) = slowest.filter(|_| in_use.len() == self.links) else { return };
        if calls_made >= self.poor_since + self.calls_per_replacement {
            self.poor_since = calls_made;
            self.calls_per_replacement = CALLS_PER_REPLACEMENT.1.min(3 * self.calls_per_replacement / 2);
            self.demote(slowest);
        } else if now >= self.review_at {
            self.review_at = now + REVIEW_EVERY;
            if is_slowest_poor || rand::random_ratio(1, EXPLORE_ONE_IN) {
                self.demote(slowest);
            }
        }
    }

    /// Moves an endpoint back in the order for good. Zones take turns there, so the one that takes its place is normally of its zone.
    fn demote(&mut self, endpoint: usize) {
        let from = self.order.iter().position(|&it| it == endpoint).expect("the order lists every endpoint");
        let count = self.order.len();
        if from + self.links >= count {
            return self.order.swap(from, if count > self.links { count - 1 } else { from });
        }
        (from..count - self.links).step_by(self.links).for_each(|it| self.order.swap(it, it + self.links));
    }

    /// Now and then, lets the slowest of the endpoints `in_use` rest.
    pub fn review(&mut self, now: Instant, in_use: &[usize]) {
        if now < self.review_at || self.links == 1 {
            return;
        }
        self.review_at = now + REVIEW_EVERY;
        // The last measurement counts in full here. An endpoint that is avoided for being slow has no newer one.
        let measured = |it: usize| match self.is_shunned(now, it) {
            true => f64::MAX,
            false => self.records[it].latency.seconds.max(self.latency(now, it)),
        };
        let quickest = in_use.iter().map(|&it| measured(it)).fold(f64::MAX, f64::min);
        let slowest = in_use.iter().copied().max_by(|&a, &b| measured(a).total_cmp(&measured(b)));
        if let Some(slowest) =
            slowest.filter(|&it| measured(it) / 2.0 > quickest || rand::random_ratio(1, EXPLORE_ONE_IN))
        {
            self.records[slowest].rests_until = Some(now + REST_WHEN_SLOW);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    impl Balancer {
        fn hear(&mut self, now: Instant, endpoint: usize, count: usize, total: Duration, slowness: Duration) {
            self.note_slowness(now, endpoint, slowness, false);
            self.note_answers(now, endpoint, count, total);
        }
    }

    #[test]
    fn a_client_whose_links_are_all_poor_replaces_them_less_and_less_often_and_keeps_its_zones() {
        let now = Instant::now();
        let (mut balancer, mut replaced_at) = (Balancer::new(now, Vec::from_iter(0..30), 3), Vec::new());
        for calls in (0..40_000).step_by(64) {
            let in_use = balancer.wanted(now, |_| true);
            assert!(in_use.iter().map(|it| it % 3).eq(0..3));
            let slowness = |it| if it == 0 && calls > 20_000 { MS } else { (10 + it as u32) * MS };
            in_use.iter().for_each(|&it| balancer.note_slowness(now, it, slowness(it), true));
            balancer.replace_poor(now, calls, &in_use, |it| it != 0);
            replaced_at.extend((balancer.wanted(now, |_| true) != in_use).then_some(calls));
        }
        assert_eq!(replaced_at, [256, 640, 1216, 2112, 3456, 5440, 8384, 12_800, 19_392]);
    }

    #[test]
    fn silence_counts_only_against_a_node_that_has_stated_its_slowness_when_asked() {
        let now = Instant::now();
        let mut balancer = Balancer::new(now, vec![0, 1], 2);
        balancer.note_slowness(now, 0, Duration::ZERO, true);
        assert_eq!([0, 1].map(|it| balancer.should_ask(now, it)), [false, true]);
        assert_eq!([0, 1].map(|it| balancer.should_ask(now + ASK_AFTER, it)), [true, false]);
        assert_eq!([0, 1].map(|it| balancer.latency(now + 1000 * MS, it) > 0.5), [true, false]);
    }

    #[test]
    fn the_first_three_endpoints_are_in_three_zones() {
        let endpoint = |n| Endpoint::new(&format!("http://node{n}:7400#zone{}", n / 5)).unwrap();
        let endpoints = Vec::from_iter((0..15).map(endpoint));
        for _ in 0..20 {
            let order = spread_order(&endpoints, &mut rand::rng());
            let mut zones = [0, 1, 2].map(|place| order[place] / 5);
            zones.sort();
            assert_eq!(zones, [0, 1, 2]);
        }
    }

    #[test]
    fn an_endpoint_that_says_it_is_slow_is_avoided_and_later_tried_again() {
        let now = Instant::now();
        let mut balancer = Balancer::new(now, vec![0, 1], 2);
        balancer.hear(now, 0, 1, 40 * MS, 20 * MS);
        balancer.hear(now, 1, 1, 50 * MS, Duration::ZERO);
        assert!(balancer.latency(now, 0) > balancer.latency(now, 1));
        let later = now + 6000 * MS;
        balancer.hear(later, 1, 1, 50 * MS, Duration::ZERO);
        assert!(balancer.latency(later, 0) < balancer.latency(later, 1));
    }

    #[test]
    fn a_starved_endpoint_is_the_last_choice_until_it_is_time_to_ask_it_again() {
        let now = Instant::now();
        let mut balancer = Balancer::new(now, vec![0, 1], 2);
        balancer.hear(now, 0, 1, 40 * MS, Duration::from_micros(LAST_RESORT_SLOWNESS_US.into()));
        balancer.hear(now, 1, 1, 40 * MS, 150 * MS);
        assert_eq!([0, 1].map(|it| balancer.is_shunned(now, it)), [true, false]);
        assert!(!balancer.is_shunned(now + SHUN_FOR, 0));
    }

    #[test]
    fn a_dead_shard_replaces_one_endpoint_at_a_time() {
        let now = Instant::now();
        let mut balancer = Balancer::new(now, Vec::from_iter(0..9), 3);
        (0..3).for_each(|endpoint| balancer.suspect(now, endpoint));
        assert_eq!(balancer.wanted(now, |_| true), [1, 2, 3]);
        balancer.suspect(now + SUSPECT_EVERY, 2);
        assert_eq!(balancer.wanted(now + SUSPECT_EVERY, |_| true), [1, 3, 4]);
    }

    #[test]
    fn a_slow_endpoint_has_a_stand_in_until_its_rest_is_over_and_it_is_up() {
        let mut balancer = Balancer::new(Instant::now(), vec![3, 2, 1, 0], 2);
        let now = balancer.review_at;
        balancer.hear(now, 3, 1, 200 * MS, Duration::ZERO);
        balancer.hear(now, 2, 1, 50 * MS, Duration::ZERO);
        balancer.review(now, &[3, 2]);
        assert_eq!(balancer.wanted(now, |_| true), [2, 1]);
        assert_eq!(balancer.wanted(now + REST_WHEN_SLOW, |it| it != 3), [3, 2, 1]);
        assert_eq!(balancer.wanted(now + REST_WHEN_SLOW, |_| true), [3, 2]);
    }

    /// Four teams, whose followers are 0 and 4, 1 and 5, and so on.
    fn of_teams(now: Instant) -> Balancer {
        let mut balancer = Balancer::new(now, vec![0, 1, 2, 3, 7, 6, 5, 4], 4);
        balancer.set_mates([[0, 4], [1, 5], [2, 6], [3, 7]].iter().map(|it| &it[..]));
        balancer
    }

    #[test]
    fn a_follower_that_fails_leaves_its_teams_requests_to_its_mate() {
        let now = Instant::now();
        let mut balancer = of_teams(now);
        assert_eq!(balancer.wanted(now, |it| it != 1), [0, 1, 5, 2, 3]);
        balancer.note_failure(now, 1);
        assert_eq!(balancer.wanted(now, |_| true), [0, 5, 2, 3]);
        balancer.note_failure(now, 5);
        assert_eq!(balancer.wanted(now, |_| true), [0, 2, 3, 7]);
        assert_eq!(balancer.wanted(now + REST_AFTER_FAILURE, |_| true), [0, 1, 2, 3]);
    }

    #[test]
    fn a_slow_follower_rests_unless_its_mate_has_failed_or_is_no_better() {
        let mut now = Instant::now();
        let mut balancer = of_teams(now);
        balancer.note_failure(now, 6);
        for (slow, slowness_ms, wanted) in
            [(2, 9, [0, 1, 2, 3]), (1, 9, [0, 5, 2, 3]), (5, 9, [0, 5, 2, 3]), (5, 20, [0, 1, 2, 3])]
        {
            now += Duration::from_secs_f64(MOVE_AFTER_S);
            let in_use = balancer.wanted(now, |_| true);
            for &it in &in_use {
                balancer.hear(now, it, 1, 30 * MS, if it == slow { slowness_ms * MS } else { 3 * MS });
            }
            balancer.relieve_by_mates(now, &in_use);
            assert_eq!(balancer.wanted(now, |_| true), wanted);
        }
    }

    #[test]
    fn full_leaders_are_left_at_once_even_if_most_links_lead_to_them() {
        let now = Instant::now();
        let mut balancer = of_teams(now);
        (0..3).for_each(|it| balancer.note_slowness(now, it, 500 * MS, false));
        balancer.relieve_by_mates(now, &[0, 1, 2, 3]);
        assert_eq!(balancer.wanted(now, |_| true), [4, 5, 6, 3]);
    }
}
