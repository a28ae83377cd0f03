//! What one search varies: the rules, the faults, and the bounds.

pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;

/// When a leader may answer without the archive, given that every voter has the entry or has confirmed the read.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Shortcut {
    Always,
    /// Once it has made one round in its term.
    AfterRound,
    /// Once it has made one round in its term, or if every voter elected it.
    AfterRoundOrUnanimity,
    /// Once it has made one round in its term, or if it took over from a leader that could use the shortcut. Every voter
    /// must then have been in that leader's term, with a log that the successor's contains.
    AfterRoundOrHandover,
    /// Once it has made one round in its term, or if nothing that may have been released has been overwritten.
    AfterRoundOr(Heir),
    Never,
}

/// What a leader needs to inherit the shortcut. `inherit.rs` has the rule.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Heir {
    /// No voter has had an entry overwritten above the released position.
    pub checks_overwritten: bool,
    /// A leader that crashes still knows how far it had committed, or else counts all its entries as overwritten.
    pub remembers_commit: bool,
    /// Some leader has had the shortcut with the voters' present runs.
    pub needs_marked_starts: bool,
    /// Replicas count the changes of run that they see, and tell each other.
    pub counts_breaks: bool,
    /// Every voter testifies that it has helped to elect nobody else in the term.
    pub needs_testimony: bool,
}

/// What a leader does in the archive before it answers without every voter.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Round {
    /// Nothing is held. This is the system as it is built.
    None,
    WriteOnly,
    ReadThenWrite,
    WriteThenRead,
}

/// A file of a node or of a start is read, raised and replaced, as `raise_marks` does.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Files {
    PerNode,
    PerStart,
    NeverReplaced,
}

/// Which stores a round must have passed in.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Stores {
    TheOnlyOne,
    EitherOfTwo,
    /// Both of two, or either if every voter has acknowledged the round's mark.
    BothOrEveryVoter,
}

/// What becomes of a leader's right to the shortcut when it hears that a voter has started again.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum NewStart {
    KeepsShortcut,
    /// It needs a round that begins afterwards.
    NeedsAnyRound,
    /// That round must also cover all that the leader had appended by then.
    NeedsFullRound,
    /// It appends an empty entry, and needs a round that covers that.
    NeedsRoundOverNewEntry,
}

/// Whose answers a starting replica needs.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Rejoin {
    EveryVoter,
    /// Or one voter that has itself rejoined and reached its fence. All of its log counts towards the fence.
    SettledPartner,
    /// The same, but the replica then records its start in the archive, and every recovery round reads the marks and
    /// the recorded starts.
    RecordedPartner,
    /// As [`Self::SettledPartner`], but only for a start that continues a run.
    PartnerInRun,
    /// Or any one voter. This is a vouch that is always given, and that no doubt voids.
    Vouched,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Rules {
    pub round: Round,
    pub shortcut: Shortcut,
    /// A leader uses its right to the shortcut only while the archive is down.
    pub is_marks_first: bool,
    pub files: Files,
    pub hashes_marks: bool,
    pub hashes_appends: bool,
    /// A term's first entry names the leader's start, so two leaders of one term differ from there on.
    pub names_leader: bool,
    /// A read that lacks a voter's confirmation waits for the marks to be read.
    pub holds_reads: bool,
    /// A confirmation names the follower's last entry. If that is of the leader's term, the leader must have applied it.
    pub confirms_last_entry: bool,
    pub answers_in_outage: bool,
    pub stores: Stores,
    pub new_start: NewStart,
    /// A mark at or below the position that a log has released is not checked against it.
    pub skips_old_marks: bool,
    /// A follower lets no leader overwrite an entry of that leader's own term.
    pub keeps_present_term: bool,
    /// The rules of `reported.rs`. A leader or candidate must have the entries that were reported to a fenced supporter.
    pub relays_reported: bool,
    /// A fenced replica stores no other entry in place of one of those.
    pub keeps_reported: bool,
    /// A candidate must have its voter's last entry, if its own log ends in that term.
    pub hashes_votes: bool,
}

/// The rule of `journal/decisions/held-answers.md`.
pub const HELD: Rules = Rules {
    round: Round::WriteThenRead,
    shortcut: Shortcut::AfterRoundOrHandover,
    is_marks_first: false,
    files: Files::NeverReplaced,
    hashes_marks: true,
    hashes_appends: true,
    names_leader: true,
    holds_reads: true,
    confirms_last_entry: true,
    answers_in_outage: false,
    stores: Stores::TheOnlyOne,
    new_start: NewStart::KeepsShortcut,
    skips_old_marks: false,
    keeps_present_term: false,
    relays_reported: false,
    keeps_reported: false,
    hashes_votes: false,
};

/// The rule as it was first proposed.
pub const FIRST_DRAFT: Rules = Rules {
    shortcut: Shortcut::Always,
    files: Files::PerStart,
    hashes_appends: false,
    names_leader: false,
    confirms_last_entry: false,
    ..HELD
};

/// It has hashes in its marks alone, and a file for each start.
pub const FIRST_STAGE: Rules = Rules { shortcut: HELD.shortcut, names_leader: true, ..FIRST_DRAFT };

pub const TODAY: Rules = Rules {
    round: Round::None,
    files: Files::PerNode,
    hashes_marks: false,
    holds_reads: false,
    ..FIRST_DRAFT
};

/// Each happens once, with an image of the node that is taken at any moment.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fault {
    OldDisk,
    /// The machine is reverted with its memory, and so does not rejoin.
    OldMemory,
    /// A second process starts on the image, and the first runs on.
    Twin,
}

#[derive(Debug, Clone, Copy)]
pub struct Case {
    pub rules: Rules,
    pub faults: [Option<Fault>; 3],
    pub rejoin: Rejoin,
    /// How many restarts on sound disks there may be.
    pub restarts: u8,
    pub last_term: u8,
    /// The archive is down at first, and may return at any moment.
    pub has_outage: bool,
    /// An answer that was given by the shortcut may be contradicted later.
    pub excuses_shortcut: bool,
    /// One acknowledgement at a time may be delayed, and a leader may step down without a new term.
    pub has_delays: bool,
}

impl Case {
    pub fn new(rules: Rules, faults: &[(usize, Fault)], rejoin: Rejoin) -> Self {
        Self {
            rules,
            faults: [A, B, C].map(|node| faults.iter().find(|it| it.0 == node).map(|it| it.1)),
            rejoin,
            restarts: 0,
            last_term: if faults.len() > 1 { 2 } else { 3 },
            has_outage: false,
            excuses_shortcut: false,
            has_delays: false,
        }
    }
}
