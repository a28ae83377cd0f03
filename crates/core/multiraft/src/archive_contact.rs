//! What a host's exchanges with the archive have lately shown, which bears on [who should lead](crate::replica).

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::Now;

use crate::RoundOutcome;
use crate::timeouts::{ALIVE_FOR, QUICK_ROUND, READ_MARKS_AGAIN_AFTER, ROUND_HUNG_AFTER};

/// How well a replica could make rounds if it led.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum ArchiveReach {
    Unknown,
    /// An exchange of its host has failed, and no store has taken a write since.
    Down,
    /// Every store has just taken a write, and quickly.
    Sound,
    /// It leads, and has been unable to answer for some time. Its followers should find out how they would fare.
    Stalled,
}

#[derive(Default)]
pub(crate) struct ArchiveContact {
    is_down: bool,
    /// Some store had no part in the last exchange that wrote or failed.
    has_missed_a_store: bool,
    sound_until: Option<Now>,
    /// A stalled leader has asked how this host would fare, since the last exchange ended.
    is_asked: bool,
    last_ended: Now,
    /// When the exchange that is under way began.
    under_way_since: Option<Now>,
    /// That exchange writes nothing. A store that is full or read-only passes it, so its success shows nothing.
    only_reads: bool,
}

impl ArchiveContact {
    pub fn begin_round(&mut self, now: Now, only_reads: bool) {
        (self.under_way_since, self.only_reads) = (Some(now), only_reads);
    }

    /// No leader of this host can begin a round meanwhile, whether or not it takes part in this one.
    pub fn is_hung(&self, now: Now) -> bool {
        self.under_way_since.is_some_and(|began| now >= began + ROUND_HUNG_AFTER)
    }

    pub fn misses_a_store(&self, now: Now) -> bool {
        self.has_missed_a_store || self.is_hung(now)
    }

    pub fn note_round(&mut self, began: Now, now: Now, outcome: Option<&RoundOutcome>) {
        if self.only_reads && outcome.is_some() {
            self.under_way_since = None;
            return;
        }
        let is_sound = outcome.is_some_and(|it| it.is_from_every_store) && now <= began + QUICK_ROUND;
        let sound_until = is_sound.then_some(now + READ_MARKS_AGAIN_AFTER + ALIVE_FOR);
        *self = Self {
            is_down: outcome.is_none(),
            has_missed_a_store: outcome.is_none_or(|it| !it.is_from_every_store),
            sound_until,
            is_asked: false,
            last_ended: now,
            under_way_since: None,
            only_reads: false,
        };
    }

    pub fn ask(&mut self) {
        self.is_asked = true;
    }

    pub fn is_asked(&self) -> bool {
        self.is_asked
    }

    /// When the host should try the archive, even if no leader of its own wants a round.
    pub fn trial_due(&self) -> Option<Now> {
        (self.is_down || self.is_asked).then_some(self.last_ended + READ_MARKS_AGAIN_AFTER)
    }

    pub fn reach(&self, now: Now) -> ArchiveReach {
        match self.sound_until {
            Some(until) if now <= until => ArchiveReach::Sound,
            _ if self.is_down => ArchiveReach::Down,
            _ => ArchiveReach::Unknown,
        }
    }
}
