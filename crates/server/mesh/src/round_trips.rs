//! Times round trips to a node's partners, and tells whether its own link to the network is bad.
//!
//! Loss and a lack of bandwidth both show as late echoes. One slow link could be the fault of either end, so a node blames itself
//! only if in none of its groups it has as many good ones as bad ones, and each group has a majority that does not complain of the same.
//! Where all links are full, moving leaders only adds to the load.
//! An outage makes one echo late, however long it lasts, and so does not count.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tollgate_topology::{Membership, NodeId, Now};

/// An echo is late if it takes this much longer than the link's quickest. TCP needs twice that to resend a lone packet.
const LATE_AFTER: Duration = Duration::from_millis(100);
/// A round trip may also take this many times as long as the two nodes' threads wait for a processor, which is counted elsewhere.
const WAITS_PER_TRIP: u32 = 4;
/// Nodes that wait longer than this between them cannot tell a bad link from their own delays, and count no echo as late.
const MOST_LATENESS: Duration = Duration::from_millis(25);
/// A link is bad if so many of its last echoes were late.
const LATE_ECHOES: usize = 3;
const ECHOES: usize = 16;
/// A probe has no number, so the next is sent only when it has been answered, or after this long.
const PROBE_LOST_AFTER: Duration = Duration::from_secs(1);

/// A partner's complaint counts for this long, since a full link drops many of its probes.
const COMPLAINT_LASTS: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkFault {
    None,
    Own,
    /// So many partners complain that some group has no sound majority without this node.
    Shared,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkQuality {
    Good,
    Bad,
    /// The peer may be down.
    Silent,
}

/// Those of the direct link to one peer.
#[derive(Default)]
pub struct RoundTrips {
    /// When the first and the last probe since the last echo were sent.
    unanswered: Option<(Now, Now)>,
    quickest: Option<Duration>,
    /// Whether each of the last echoes was late, newest first.
    were_late: VecDeque<bool>,
    /// The last echo came while the nodes were later than [`MOST_LATENESS`].
    is_starved: bool,
    /// When the peer last said that it has too few good links.
    complained_at: Option<Now>,
}

impl RoundTrips {
    /// If true, the caller must send a probe. `heard` is when the peer's last packet came.
    pub fn begin_probe(&mut self, now: Now, heard: Now) -> bool {
        if self.unanswered.is_some_and(|(_, last)| now < last + PROBE_LOST_AFTER) {
            return false;
        }
        // A full link drops probes and echoes, while other packets still arrive.
        if now < heard + PROBE_LOST_AFTER / 2 && self.unanswered.take().is_some() {
            self.note(true);
        }
        self.unanswered.get_or_insert((now, now)).1 = now;
        true
    }

    /// `lateness` is the sum of both nodes'.
    pub fn echoed(&mut self, now: Now, lateness: Duration) {
        let Some((first, _)) = self.unanswered.take() else { return };
        let trip = now.saturating_sub(first);
        self.is_starved = lateness > MOST_LATENESS;
        let quickest = *self.quickest.insert(self.quickest.map_or(trip, |it| it.min(trip)));
        self.note(trip > quickest + LATE_AFTER + WAITS_PER_TRIP * lateness);
    }

    fn note(&mut self, was_late: bool) {
        self.were_late.push_front(was_late && !self.is_starved);
        self.were_late.truncate(ECHOES);
    }

    pub fn hear_complaint(&mut self, now: Now) {
        self.complained_at = Some(now);
    }

    pub fn has_peer_complained(&self, now: Now) -> bool {
        self.complained_at.is_some_and(|then| now < then + COMPLAINT_LASTS)
    }

    pub fn quality(&self, now: Now) -> LinkQuality {
        if self.were_late.iter().filter(|&&was_late| was_late).count() >= LATE_ECHOES {
            LinkQuality::Bad
        } else if self.unanswered.is_some_and(|(first, _)| now >= first + PROBE_LOST_AFTER) {
            LinkQuality::Silent
        } else {
            LinkQuality::Good
        }
    }
}

/// Whether a node has a bad link, and in each of its `groups` no good one, or fewer than bad ones. Voters that are down count for neither.
pub fn must_complain(groups: &[&Membership], links: &BTreeMap<NodeId, LinkQuality>) -> bool {
    let is_well_linked = |group: &&Membership| {
        let count = |quality| group.voters().filter(|it| links.get(&it.node) == Some(&quality)).count();
        count(LinkQuality::Good) >= count(LinkQuality::Bad).max(1)
    };
    links.values().any(|&it| it == LinkQuality::Bad) && !groups.iter().any(is_well_linked)
}

/// `complainers` are the nodes that must complain, which may include `me`.
pub fn whose_fault(me: NodeId, groups: &[&Membership], complainers: &BTreeSet<NodeId>) -> LinkFault {
    let is_shared = |group: &&Membership| {
        group.voters().any(|it| it.node != me && complainers.contains(&it.node))
            && !group.has_quorum(|node| node != me && !complainers.contains(&node))
    };
    match groups.iter().any(is_shared) {
        true => LinkFault::Shared,
        false if complainers.contains(&me) => LinkFault::Own,
        false => LinkFault::None,
    }
}

#[cfg(test)]
mod tests {
    use super::LinkQuality::{Bad, Good, Silent};
    use super::*;

    fn quality_after(trips_ms: &[u64], lateness_ms: u64) -> LinkQuality {
        let (mut trips, mut now) = (RoundTrips::default(), Now::ZERO);
        for &trip_ms in trips_ms {
            assert!(trips.begin_probe(now, now));
            now += Duration::from_millis(trip_ms);
            trips.echoed(now, Duration::from_millis(lateness_ms));
        }
        trips.quality(now)
    }

    #[test]
    fn a_link_is_bad_while_its_echoes_are_often_late() {
        let lossy = [1, 210, 1, 1, 620, 1, 205];
        assert_eq!(quality_after(&lossy, 0), Bad);
        assert_eq!(quality_after(&[&lossy[..], &[1; ECHOES]].concat(), 0), Good);
    }

    #[test]
    fn distance_an_outage_and_busy_processors_are_no_bad_link() {
        assert_eq!(quality_after(&[300, 310, 305, 320], 0), Good);
        assert_eq!(quality_after(&[1, 60_000, 1], 0), Good);
        assert_eq!(quality_after(&[1, 200, 200, 200], 40), Good);
        assert_eq!(quality_after(&[1, 900, 900, 900], 40), Good);
    }

    #[test]
    fn a_lost_probe_is_repeated() {
        let mut trips = RoundTrips::default();
        let sent = [0, 250, 1_000, 1_250].map(|ms| trips.begin_probe(Now::from_millis(ms), Now::ZERO));
        assert_eq!((sent, trips.quality(Now::from_millis(1_250))), ([true, false, true, false], Silent));
    }

    #[test]
    fn lost_probes_count_only_while_the_peer_is_heard() {
        let qualities = [0, 3].map(|heard_until_s| {
            let mut trips = RoundTrips::default();
            for now in (0..=3).map(Now::from_secs) {
                assert!(trips.begin_probe(now, now.min(Now::from_secs(heard_until_s))));
            }
            trips.quality(Now::from_secs(3))
        });
        assert_eq!(qualities, [Silent, Bad]);
    }

    #[test]
    fn a_node_blames_itself_only_if_it_has_no_good_link() {
        let cases = [[Bad, Bad], [Bad, Silent], [Bad, Good], [Silent, Silent]];
        assert_eq!(cases.map(|it| complains(&it)), [true, true, false, false]);
    }

    /// Node 0 has these links to the other voters of its one group.
    fn complains(links: &[LinkQuality]) -> bool {
        let group = Membership::founding((0..=links.len() as u32).map(NodeId));
        must_complain(&[&group], &(1..).map(NodeId).zip(links.iter().copied()).collect())
    }

    #[test]
    fn among_five_voters_one_good_link_is_too_few() {
        assert!(complains(&[Good, Bad, Bad, Bad]));
        assert!(!complains(&[Good, Good, Bad, Bad]));
    }

    #[test]
    fn voters_that_are_down_make_nobody_with_one_bad_partner_complain() {
        assert!(!complains(&[Good, Bad, Silent, Silent]));
        assert!(complains(&[Bad, Bad, Silent, Silent]) && complains(&[Good, Bad, Bad, Silent]));
    }

    #[test]
    fn a_fault_is_shared_only_if_no_sound_majority_is_left() {
        let faults = [(3, 1), (3, 2), (5, 2), (5, 3)].map(|(voters, complainers)| {
            let group = Membership::founding((0..voters).map(NodeId));
            whose_fault(NodeId(0), &[&group], &(0..complainers).map(NodeId).collect())
        });
        assert_eq!(faults, [LinkFault::Own, LinkFault::Shared, LinkFault::Own, LinkFault::Shared]);
    }
}
