//! What share of a client's requests each link gets. It has no socket or clock.
//!
//! Hundreds of clients see the same figures, and see them late. If each took its quickest link, they would swamp the node that had just
//! been idle, and leave it together. So a client moves only a part of its traffic at each review, in proportion to what it would gain.
//! See journal/decisions/small-clients.md.

use std::{ops::Range, time::Duration};

pub(super) const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// The share that one review moves is the difference in latency over this, but never more than [`LARGEST_STEP`].
const WHOLE_DIFFERENCE_S: f64 = 0.2;
const LARGEST_STEP: f64 = 0.25;
/// A light client's largest share takes this much from each other at every review. A node answers each link that is in use in packets
/// of its own, so a second link must be about 10 ms quicker to be worth them.
const GATHERING_STEP: f64 = 0.04;
/// A light client sends this many requests in a row to one link.
const STINT: u64 = 128;
/// Steps take a second or more, in which a starved node's team would fall far behind. So from the first of these gains a part of a
/// link's requests leaves at once, and from the second all.
const URGENT_S: Range<f64> = 0.03..0.09;

fn step(difference_s: f64) -> f64 {
    difference_s / (WHOLE_DIFFERENCE_S + difference_s.abs() / LARGEST_STEP)
}

/// From 0 to 1. The numbers in any row are evenly spread.
pub(super) fn lot(number: u64) -> f64 {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15) as f64 / u64::MAX as f64
}

/// A light client's links, with shares that add up to one. It is empty while no link is up.
#[derive(Default)]
pub(super) struct Shares(Vec<(usize, f64)>);

impl Shares {
    /// Takes the links that are up, each with the latency to expect in seconds. The quickest gets the share of any that has gone.
    pub fn keep_to(&mut self, links: &[(usize, f64)]) {
        self.0.retain(|&(link, share)| share > 0.0 && links.iter().any(|it| it.0 == link));
        let missing = 1.0 - self.0.iter().map(|it| it.1).sum::<f64>();
        if let Some((quickest, _)) = quickest(links).filter(|_| missing > 1e-9) {
            self.give(quickest, missing);
        }
    }

    pub fn review(&mut self, links: &[(usize, f64)]) {
        self.keep_to(links);
        let Some((quickest, least_s)) = quickest(links) else { return };
        let largest = self.0.iter().copied().max_by(|a, b| a.1.total_cmp(&b.1)).map_or(quickest, |it| it.0);
        links.iter().for_each(|&(link, latency_s)| self.shift(link, quickest, step(latency_s - least_s)));
        links.iter().for_each(|&(link, _)| self.shift(link, largest, GATHERING_STEP));
    }

    pub fn of(&self, link: usize) -> f64 {
        self.0.iter().find(|it| it.0 == link).map_or(0.0, |it| it.1)
    }

    /// The link whose turn it is, after so many calls.
    pub fn in_turn(&self, calls_made: u64) -> Option<usize> {
        let mut left = lot(calls_made / STINT);
        self.0.iter().find_map(|&(link, share)| {
            left -= share;
            (left < 0.0).then_some(link)
        })
    }

    fn shift(&mut self, from: usize, to: usize, most: f64) {
        let share = most.min(self.of(from));
        self.give(from, -share);
        self.give(to, share);
    }

    fn give(&mut self, link: usize, share: f64) {
        match self.0.iter_mut().find(|it| it.0 == link) {
            Some(held) => held.1 += share,
            None => self.0.push((link, share)),
        }
    }
}

fn quickest(links: &[(usize, f64)]) -> Option<(usize, f64)> {
    links.iter().copied().min_by(|a, b| a.1.total_cmp(&b.1))
}

/// The share of a link's requests that a client sends elsewhere, because the node is slow.
#[derive(Default, Clone, Copy)]
pub(super) struct Relief {
    /// It moves by steps. A light client has [`Shares`] for that.
    lasting: f64,
    /// It follows what the nodes state now, and so ends as soon as it has filled the other link.
    urgent: f64,
}

impl Relief {
    /// Takes how much quicker another link would be, which may be less than nothing.
    pub fn review(&mut self, gain_s: f64) {
        self.lasting = (self.lasting + step(gain_s)).clamp(0.0, 1.0);
    }

    /// Takes the same, as often as it is known.
    pub fn note(&mut self, gain_s: f64) {
        self.urgent = ((gain_s - URGENT_S.start) / (URGENT_S.end - URGENT_S.start)).clamp(0.0, 1.0);
    }

    /// Whether a light client passes the link over after so many calls, although it is its turn.
    pub fn spares_stint(self, calls_made: u64) -> bool {
        // The turn goes by the same number's lot, which this must not follow.
        lot((calls_made / STINT).wrapping_pow(2)) < self.urgent
    }

    pub fn share(self) -> f64 {
        self.lasting.max(self.urgent)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn percents(shares: &Shares) -> [u32; 3] {
        let stints = Vec::from_iter((0..1000).map(|stint| shares.in_turn(stint * STINT)));
        [0, 1, 2].map(|link| (stints.iter().filter(|&&it| it == Some(link)).count() as u32 + 5) / 10)
    }

    #[test]
    fn a_light_client_keeps_to_one_link_and_leaves_it_by_steps() {
        let mut shares = Shares::default();
        let mut after = |reviews, latencies_ms: [f64; 3]| {
            let links = Vec::from_iter(latencies_ms.map(|it| it / 1e3).into_iter().enumerate());
            (0..reviews).for_each(|_| shares.review(&links));
            percents(&shares)
        };
        assert_eq!(after(1, [50.0, 55.0, 55.0]), [100, 0, 0]);
        assert_eq!(after(99, [55.0, 50.0, 55.0]), [100, 0, 0]);
        assert_eq!(after(1, [9000.0, 50.0, 55.0]), [79, 21, 0]);
        assert_eq!(after(4, [9000.0, 50.0, 55.0]), [0, 100, 0]);
        shares.keep_to(&[(0, 0.9), (2, 0.1)]);
        assert_eq!(percents(&shares), [0, 0, 100]);
        shares.keep_to(&[]);
        assert_eq!(shares.in_turn(0), None);
    }

    /// The nodes are queues, a quarter of them at half speed, and four fifths full together. Clients hear of each a review late.
    #[test]
    fn many_clients_fill_uneven_nodes_without_swamping_any() {
        const NODES: usize = 24;
        let speed = |node: usize| if node.is_multiple_of(4) { 0.5 } else { 1.0 };
        for seed in 0..20 {
            let mut random = StdRng::seed_from_u64(seed);
            let client = |_| (rand::seq::index::sample(&mut random, NODES, 3).into_vec(), Shares::default());
            let mut clients = Vec::from_iter((0..400).map(client));
            let each = 0.8 * (0..NODES).map(speed).sum::<f64>() / clients.len() as f64;
            let mut fullness = [0.0_f64; NODES];
            for review in 0..100 {
                let heard = std::mem::take(&mut fullness);
                for (nodes, shares) in &mut clients {
                    let mut latency_s =
                        |node: usize| 0.004 / (1.0 - heard[node].min(0.98)) + random.random_range(0.0..0.01);
                    shares.review(&Vec::from_iter(nodes.iter().map(|&it| (it, latency_s(it)))));
                    nodes.iter().for_each(|&it| fullness[it] += each * shares.of(it) / speed(it));
                }
                assert!(
                    review < 20 || fullness.iter().all(|&it| it < 1.0),
                    "{seed}, {review}: {fullness:.2?}"
                );
            }
            let split =
                clients.iter().filter(|(nodes, shares)| nodes.iter().all(|&it| shares.of(it) < 0.999));
            assert!(split.count() < clients.len() / 2, "{seed}");
        }
    }

    #[test]
    fn relief_grows_while_it_gains_and_ends_when_it_does_not() {
        let mut relief = Relief::default();
        let mut after = |reviews, gain_s| {
            (0..reviews).for_each(|_| relief.review(gain_s));
            (100.0 * relief.share()).round()
        };
        assert_eq!(
            [after(9, -0.01), after(1, 0.05), after(9, 0.05), after(30, -0.01)],
            [0.0, 13.0, 100.0, 0.0]
        );
    }
}
