//! When a follower on the beat applies: in a turn of its own, once its acknowledgement and its clients' answers have left.
//!
//! With a zone down, every commit waits for this one follower. See journal/decisions/five-small-changes.md.

use super::mailbox::Turn;

#[derive(Default)]
pub struct Applying {
    has_acknowledged: bool,
}

impl Applying {
    /// Whether this turn must not apply. It `acknowledges` if it takes a finished sync. A round always applies, so a slow disk
    /// holds nothing back for more than a beat.
    pub fn is_held(&mut self, turn: Turn, is_follower_on_beat: bool, acknowledges: bool) -> bool {
        let may_hold = is_follower_on_beat && turn != Turn::Round;
        let is_its_turn = std::mem::replace(&mut self.has_acknowledged, may_hold && acknowledges);
        may_hold && !is_its_turn
    }

    /// Whether another turn should follow at once.
    pub fn wants_turn(&self) -> bool {
        self.has_acknowledged
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const APPEND: (Turn, bool) = (Turn::Replication, false);
    const SYNC: (Turn, bool) = (Turn::Replication, true);

    /// For each turn, whether it applies and whether it asks for another.
    fn play(is_follower_on_beat: bool, turns: [(Turn, bool); 3]) -> [(bool, bool); 3] {
        let mut applying = Applying::default();
        turns.map(|(turn, acknowledges)| {
            (!applying.is_held(turn, is_follower_on_beat, acknowledges), applying.wants_turn())
        })
    }

    #[test]
    fn a_follower_applies_after_its_acknowledgement_or_in_its_round() {
        let after_the_sync = play(true, [APPEND, SYNC, (Turn::Remainder, false)]);
        assert_eq!(after_the_sync, [(false, false), (false, true), (true, false)]);
        let with_a_slow_disk = play(true, [APPEND, APPEND, (Turn::Round, true)]);
        assert_eq!(with_a_slow_disk, [(false, false), (false, false), (true, false)]);
    }

    #[test]
    fn any_other_node_applies_at_once() {
        assert_eq!(play(false, [APPEND, SYNC, APPEND]), [(true, false); 3]);
    }
}
