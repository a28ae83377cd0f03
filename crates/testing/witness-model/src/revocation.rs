//! Two places to keep a revocation, against validators and leaders that never hear from the directory.

use crate::{Harm, Model};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    NewShardInherits,
    /// The revoker counts the range that the shard had at the entry, and not the one in its own map.
    ReplyNamesRange,
    /// A new leader takes no request until it has applied the entries before its own.
    LeaderAppliesFirst,
}

/// The design in use: an entry in each shard's log. One shard has both halves of the IDs, and may split. The model assumes
/// what the others check, that each shard has one history.
#[derive(Clone, Copy, Debug)]
pub struct InLogs {
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Entry {
    /// It is sent to whoever has this half.
    Revoke(usize),
    Split,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Log(usize, Entry),
    Apply(usize),
    /// The new leader has applied this many entries.
    Elect(usize, usize),
}

#[derive(Clone, PartialEq, Hash)]
pub struct Logs {
    shards: Vec<Shard>,
    /// The halves that the revoker takes to be done.
    done: [bool; 2],
}

#[derive(Clone, Default, PartialEq, Hash)]
struct Shard {
    is_born_revoked: bool,
    log: Vec<Entry>,
    applied: usize,
    /// The length of the log at the last election.
    inherited: usize,
}

const LONGEST_LOG: usize = 3;

impl Logs {
    /// Which halves a shard's leader has, and whether it knows of the revocation.
    fn state_of(&self, number: usize) -> ([bool; 2], bool) {
        let shard = &self.shards[number];
        let apply = |(halves, is_revoked): ([bool; 2], bool), entry: &Entry| match *entry {
            Entry::Revoke(half) => (halves, is_revoked || halves[half]),
            Entry::Split => ([true, false], is_revoked),
        };
        shard.log[..shard.applied].iter().fold(([number == 0, true], shard.is_born_revoked), apply)
    }
}

impl InLogs {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn take(&self, mut state: Logs, step: &Step) -> Option<Logs> {
        match *step {
            Step::Log(number, entry) => {
                let log = &mut state.shards[number].log;
                (log.len() < LONGEST_LOG).then(|| log.push(entry))?;
            }
            Step::Elect(number, applied) => {
                let shard = &mut state.shards[number];
                (shard.applied, shard.inherited) = (applied, shard.log.len());
            }
            Step::Apply(number) => {
                let ((halves, is_revoked), shard) = (state.state_of(number), &state.shards[number]);
                match *shard.log.get(shard.applied)? {
                    Entry::Revoke(half) if halves[half] => (half..2)
                        .for_each(|it| state.done[it] |= halves[it] || !self.has(Rule::ReplyNamesRange)),
                    Entry::Split if state.shards.len() == 1 => {
                        let is_born_revoked = is_revoked && self.has(Rule::NewShardInherits);
                        state.shards.push(Shard { is_born_revoked, ..Shard::default() });
                    }
                    _ => {}
                }
                state.shards[number].applied += 1;
            }
        }
        Some(state)
    }
}

impl Model for InLogs {
    type State = Logs;
    type Step = Step;

    fn first(&self) -> Logs {
        Logs { shards: vec![Shard::default()], done: [false; 2] }
    }

    fn steps(&self, state: &Logs, out: &mut Vec<(Step, Logs)>) {
        let mut steps = vec![Step::Log(0, Entry::Split)];
        for (number, shard) in state.shards.iter().enumerate() {
            steps.extend([0, 1].map(|half| Step::Log(number, Entry::Revoke(half))));
            steps.extend((0..=shard.applied).map(|applied| Step::Elect(number, applied)));
            steps.push(Step::Apply(number));
        }
        out.extend(
            steps.into_iter().filter_map(|step| self.take(state.clone(), &step).map(|next| (step, next))),
        );
    }

    fn harm(&self, state: &Logs) -> Option<Harm> {
        let takes_the_token = |(number, shard): (usize, &Shard)| {
            (shard.applied >= shard.inherited || !self.has(Rule::LeaderAppliesFirst))
                && !state.state_of(number).1
        };
        (state.done == [true; 2] && state.shards.iter().enumerate().any(takes_the_token))
            .then_some(Harm::RevokedTokenPays)
    }
}

/// The design that lost: two of a trio's witnesses store the revocation, and a leader learns of it from its next marks.
#[derive(Clone, Copy, Debug)]
pub struct AtWitnesses {
    /// How many witnesses may get an old disk, or be replaced by a new one.
    pub losses: u8,
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub struct Trio {
    knows: [bool; 3],
    has_returned: bool,
    losses: u8,
}

impl Trio {
    fn informed(&self) -> usize {
        self.knows.iter().filter(|&&knows| knows).count()
    }
}

impl Model for AtWitnesses {
    type State = Trio;
    /// A seat, and whether it knows afterwards.
    type Step = (usize, bool);

    fn first(&self) -> Trio {
        Trio { knows: [false; 3], has_returned: false, losses: 0 }
    }

    fn steps(&self, state: &Trio, out: &mut Vec<(Self::Step, Trio)>) {
        for seat in 0..3 {
            let mut next = Trio { losses: state.losses + u8::from(state.knows[seat]), ..*state };
            next.knows[seat] ^= true;
            next.has_returned |= next.informed() >= 2;
            out.extend((next.losses <= self.losses).then_some(((seat, next.knows[seat]), next)));
        }
    }

    fn harm(&self, state: &Trio) -> Option<Harm> {
        (state.has_returned && state.informed() < 2).then_some(Harm::RevokedTokenPays)
    }
}
