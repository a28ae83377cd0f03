//! Which relays a request passes, and whether they work.
//!
//! ```text
//! follower ─▶ its hub ─▶ a corner's hub ─▶ the destination's hub ─▶ destination
//! ```
//!
//! Each node chooses only the next hop, by its own view of the teams, and skips a stage that does not work. Views differ, so a frame
//! says how many more relays it may pass.
//!
//! A node probes only its own links, and only while messages use them. A relay that cannot go on says so to the node before it, which
//! then tries its other ways. So the failure of any hop reaches the sender, whose last way is a direct link.
//!
//! When a zone dies, two teams may get new hubs at once, and each would go on writing to the other's old one. So a node that misses a hub
//! probes the rest of that team. Their echoes name the successor, and the link to it is up by the time that it is elected.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use tollgate_topology::{NodeId, Now};

use crate::handshake::STEP_WITHIN;

/// Together, these two are the longest that messages go on being sent to a dead corner while the other works.
pub const PROBE_EVERY: Duration = Duration::from_millis(100);
const ECHO_WITHIN: Duration = Duration::from_millis(200);
/// A busy hub writes in every beat. One that has missed several is avoided while the other corner works, which costs next to nothing.
pub const BUSY_HUB_MISSED_AFTER: Duration = Duration::from_millis(60);
/// The bounds of the adaptive timeout after which a silent link's whole stage is skipped. It is short only while other echoes are
/// prompt, since a cluster that is merely slow would only be slowed further by N² direct dials.
pub const ECHO_TIMEOUT: RangeInclusive<Duration> = ECHO_WITHIN..=Duration::from_secs(4);
/// A relay is trusted with a destination again once it has not refused it for this long.
const REFUSAL_LASTS: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Health {
    Good,
    /// An echo is late, but the cluster may be slow or the link still in its handshake.
    Doubtful,
    Dead,
}

/// What is known of one link as a hop of relayed messages. It is trusted until it fails.
#[derive(Default)]
pub struct Hop {
    next_probe: Now,
    /// When the oldest probe since the last echo was sent.
    unanswered: Option<Now>,
    has_echoed: bool,
    /// The destinations to which the peer has no way. They are all nodes that this one knows.
    refusals: BTreeMap<NodeId, Refusal>,
}

struct Refusal {
    until: Now,
    next_probe: Now,
}

impl Hop {
    /// Looks at the link on behalf of a message. If the flag is set, the caller must probe the link.
    pub fn check(&mut self, now: Now, echo_timeout: impl FnOnce() -> Duration) -> (Health, bool) {
        let wants_probe = is_due(&mut self.next_probe, now);
        if wants_probe {
            self.unanswered.get_or_insert(now);
        }
        let health = match self.silence(now) {
            silence if silence < ECHO_WITHIN => Health::Good,
            silence if !self.has_echoed && silence < STEP_WITHIN || silence < echo_timeout() => {
                Health::Doubtful
            }
            _ => Health::Dead,
        };
        (health, wants_probe)
    }

    pub fn silence(&self, now: Now) -> Duration {
        self.unanswered.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }

    /// Returns the silence that this ends, if any.
    pub fn echoed(&mut self, now: Now) -> Option<Duration> {
        let since = self.unanswered.take()?;
        self.has_echoed = true;
        Some(now.saturating_sub(since))
    }

    pub fn note_refusal(&mut self, now: Now, to: NodeId) {
        self.refusals.retain(|_, it| now < it.until);
        let until = now + REFUSAL_LASTS;
        self.refusals.entry(to).or_insert(Refusal { until, next_probe: now }).until = until;
    }

    /// `None` unless the peer has no way to `to`. If it is true, the caller must send a probe that way, for the peer to refuse in
    /// place of a message.
    pub fn check_refusal(&mut self, now: Now, to: NodeId) -> Option<bool> {
        let refusal = self.refusals.get_mut(&to).filter(|it| now < it.until)?;
        Some(is_due(&mut refusal.next_probe, now))
    }
}

fn is_due(next_probe: &mut Now, now: Now) -> bool {
    let is_due = *next_probe <= now;
    if is_due {
        *next_probe = now + PROBE_EVERY;
    }
    is_due
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_link_is_avoided_until_it_echoes() {
        let mut hop = Hop::default();
        let check = |hop: &mut Hop, ms| hop.check(Now::from_millis(ms), || Duration::from_millis(300));
        assert_eq!(check(&mut hop, 0), (Health::Good, true));
        hop.echoed(Now::ZERO);
        assert_eq!(check(&mut hop, 99), (Health::Good, false));
        assert_eq!(check(&mut hop, 100), (Health::Good, true));
        assert_eq!(check(&mut hop, 299), (Health::Good, true));
        assert_eq!(check(&mut hop, 300), (Health::Doubtful, false));
        assert_eq!(check(&mut hop, 400), (Health::Dead, true));
        hop.echoed(Now::from_millis(401));
        assert_eq!(check(&mut hop, 401), (Health::Good, false));
    }

    #[test]
    fn a_new_link_has_time_to_dial() {
        let mut hop = Hop::default();
        let health = [Now::ZERO, ECHO_WITHIN, STEP_WITHIN].map(|now| hop.check(now, || ECHO_WITHIN).0);
        assert_eq!(health, [Health::Good, Health::Doubtful, Health::Dead]);
    }

    #[test]
    fn a_refusal_is_probed_and_lasts_while_it_is_repeated() {
        let (mut hop, to, ms) = (Hop::default(), NodeId(7), Now::from_millis);
        hop.note_refusal(ms(0), to);
        assert_eq!(hop.check_refusal(ms(0), NodeId(8)), None);
        assert_eq!([0, 50, 100].map(|it| hop.check_refusal(ms(it), to)), [true, false, true].map(Some));
        hop.note_refusal(ms(101), to);
        assert_eq!([1_100, 1_101].map(|it| hop.check_refusal(ms(it), to)), [Some(true), None]);
    }
}
