//! What is fixed during one search, and the steps that it can take.

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A new leader sends no entries until a mark of its own is chosen.
    Seal,
    /// A second seal buries what an older leader has left on one witness.
    SecondSeal,
    /// A leader whose seal ends a roster seals again in the next.
    SealInNewestRoster,
    TermInMark,
    LeaderHashInMark,
    /// Seals and fences heed only the marks of the highest rank.
    Ranks,
    /// A mark excuses a replica from lower ranks only if the replica contains it, or takes it as its fence.
    OnlyHeededMarksOutrank,
    /// Whoever learns a commit index also takes its sender's term.
    CommitComesWithTerm,
    MajorityBeforeMark,
    MajorityConfirmsReads,
    HashInAppends,
    /// A commit index from outside an append, as in a vote, counts only with the log's hash there.
    HashWithCommitIndex,
    /// A follower keeps its log in place of a snapshot only if the hashes agree.
    HashInSnapshots,
    /// A follower whose log ends in its leader's term drops no entry for that leader.
    NoOverwriteWithinTerm,
    FenceReplacesOwnLog,
    /// A replica also reads the trio of a `Witnesses` entry that it does not know to be committed.
    ReadsNextTrio,
    /// A replica that cannot read a quorum votes as in Raft.
    VotesWithoutReading,
    /// A mark stops at an uncommitted change of members.
    MarkStopsAtMembers,
    /// A leader commits such a mark even if it stops before the leader's own first entry.
    CommitsBeforeOwnEntry,
    /// Replicas without a leader tell each other their commit indexes, so that all know who votes.
    VotersTellCommit,
    /// A replica that has applied its own removal tells the others that it is committed.
    RemovedReplicaTells,
    /// A replica that starts asks the other voters for a further fence.
    PartnersAreAsked,
    /// They answer with their last entry, and not with their last committed one.
    PartnersTellLastEntry,
    /// A partner that is fenced answers with its fence.
    FencedPartnersTellFence,
    /// An answer binds only while that partner goes on giving it.
    AnswersLapse,
    /// With one witness left, a leader seals only once every voter has shown it a log that it contains.
    MusterAfterAbandon,
    /// A leader that had sealed before then stands again.
    AbandonDeposes,
    /// A survivor does not commit its own removal alone.
    SurvivorStays,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// A replica restarts on its own disk, which lacks the commit index.
    Restart,
    OldDisk,
    /// The disk goes back to the first state. That needs no image, so it can overlap with other faults.
    OldestDisk,
    /// The machine goes back with its memory.
    Revert,
    Twin,
    /// A twin that has the memory too.
    Clone,
    WitnessRestart,
    WitnessOldDisk,
    WitnessRevert,
    /// Every witness and every replica restarts.
    PowerCut,
    /// One witness stops for good, and an operator says so.
    AbandonOne,
    /// The same for all but one.
    AbandonTwo,
    /// An operator tells one replica that its partners are lost, which may be false. It may then win and store by itself.
    Rebuild,
}

/// From every state, with no more faults, the group must commit a new entry without these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Down {
    Nobody,
    Replica,
    Witness,
    Zone,
    /// Everybody is up, but first any one witness restarts.
    NobodyAfterWitnessRestart,
    /// A replica, and the first trio once a mark is chosen on the second.
    ReplicaAndFormerTrio,
}

#[derive(Clone, Copy, Debug)]
pub struct Case {
    pub terms: u8,
    /// Beside each new leader's first entry.
    pub payments: u8,
    /// How many `Witnesses` entries may be proposed.
    pub changes: u8,
    /// How many witnesses they replace. With none, they name the incarnations of witnesses that have restarted.
    pub replaced_witnesses: usize,
    /// The node whose replica may move to a fourth node.
    pub moved: Option<u8>,
    /// Followers learn commit indexes: from appends, from snapshots and from each other.
    pub followers_commit: bool,
    /// Each happens at most once, to anybody, at any time.
    pub faults: &'static [Fault],
    /// The other voters answer a replica that starts. Otherwise they are silent.
    pub partners_answer: bool,
    /// Candidates and voters read the witnesses in the instant of the election. Otherwise they may act on any earlier
    /// reading, or none. Counterexamples use the first, and proofs the second.
    pub fresh_fences: bool,
    pub progress: Option<Down>,
    pub without: Option<Rule>,
}

impl Case {
    pub(super) fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Both voters are the same, unless a joint majority needs two.
    Elected {
        replica: usize,
        by: [usize; 2],
        term: u8,
    },
    Pays(usize),
    ProposesRoster(usize),
    ProposesMembers(usize),
    Appends {
        from: usize,
        to: usize,
    },
    SendsSnapshot {
        from: usize,
        to: usize,
    },
    TellsCommit {
        from: usize,
        to: usize,
    },
    Musters {
        from: usize,
        to: usize,
    },
    Marks(usize),
    Reads(usize),
    Reaches {
        from: usize,
        witness: usize,
        replied: bool,
    },
    ImageOf(usize),
    Suffers(Fault, usize),
}
