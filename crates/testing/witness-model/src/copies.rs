//! A witness that keeps its marks under two names in a store, where a replacement that is cut short may spoil the file.
//!
//! One store stands for all, since a kill finds the witness writing to each. A mark is *copied* once both names have had it.

use crate::{Harm, Model};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    TwoNames,
    /// Or a second fault could spoil the only sound file.
    UnsoundNameFirst,
    /// A write that fails may have spoilt its file, so the other is left alone.
    FailureEndsRound,
    /// Either file may be the only one that a start reads, so each round brings both up to date.
    RoundWritesBoth,
    /// A start needs a sound file, and takes its marks.
    StartNeedsSoundFile,
}

#[derive(Clone, Copy, Debug)]
pub struct Copies {
    pub without: Option<Rule>,
}

const LAST_MARK: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Mark,
    BackUp,
    /// Reads both names, and begins a round of writes. The read of one may fail although its file is sound.
    Read {
        failing: Option<usize>,
    },
    Written,
    WriteFails(Leaves),
    Kill(Leaves),
    /// Only between starts.
    GoBack,
    /// The store mends a spoilt file, with what it had before or with what was being written.
    Heal {
        name: usize,
        is_new: bool,
    },
}

/// What is left of a write that is cut short.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Leaves {
    Old,
    New,
    Spoilt,
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum File {
    Sound(u8),
    /// It seems to be absent, or cannot be read.
    Spoilt {
        old: u8,
        new: u8,
    },
}

#[derive(Clone, PartialEq, Hash)]
pub struct World {
    disk: u8,
    backup: u8,
    is_checked: bool,
    files: [File; 2],
    /// The mark that is being copied, and the names that have yet to get it. The last is being written.
    round: (u8, Vec<usize>),
    copied: u8,
}

impl Copies {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn names(&self) -> std::ops::Range<usize> {
        0..1 + usize::from(self.has(Rule::TwoNames))
    }

    fn read(&self, world: &mut World, failing: Option<usize>) -> Option<()> {
        let files = world.files;
        let found = |name| match files[name] {
            File::Sound(mark) if failing != Some(name) => Some(mark),
            _ => None,
        };
        let highest = self.names().filter_map(found).max();
        if highest.is_none() && self.has(Rule::StartNeedsSoundFile) {
            return None;
        }
        (world.disk, world.is_checked) = (world.disk.max(highest.unwrap_or(0)), true);
        let mut behind = Vec::from_iter(self.names().rev().filter(|&name| found(name) != Some(world.disk)));
        if self.has(Rule::UnsoundNameFirst) {
            behind.sort_by_key(|&name| found(name).is_none());
        }
        if !self.has(Rule::RoundWritesBoth) && behind.len() == 2 {
            behind.remove(0);
        }
        world.round = (world.disk, behind);
        Some(())
    }

    fn take(&self, mut world: World, step: Step) -> Option<World> {
        match step {
            Step::Mark if world.is_checked && world.disk < LAST_MARK => world.disk += 1,
            Step::BackUp => world.backup = world.disk,
            Step::Read { failing } if world.round.1.is_empty() => self.read(&mut world, failing)?,
            Step::Written => {
                world.end_write(Leaves::New)?;
                if world.round.1.is_empty() {
                    world.copied = world.copied.max(world.round.0);
                }
            }
            Step::WriteFails(leaves) => {
                world.end_write(leaves)?;
                if self.has(Rule::FailureEndsRound) {
                    world.round.1.clear();
                }
            }
            Step::Kill(leaves) => {
                world.end_write(leaves);
                (world.round, world.is_checked) = Default::default();
            }
            Step::GoBack if !world.is_checked => world.disk = world.backup,
            Step::Heal { name, is_new } if let File::Spoilt { old, new } = world.files[name] => {
                world.files[name] = File::Sound(if is_new { new } else { old })
            }
            _ => return None,
        }
        Some(world)
    }
}

impl World {
    fn end_write(&mut self, leaves: Leaves) -> Option<()> {
        let (file, new) = (&mut self.files[self.round.1.pop()?], self.round.0);
        let (File::Sound(old) | File::Spoilt { old, .. }) = *file;
        *file = match leaves {
            Leaves::Old => *file,
            Leaves::New => File::Sound(new),
            Leaves::Spoilt => File::Spoilt { old, new },
        };
        Some(())
    }
}

impl Model for Copies {
    type State = World;
    type Step = Step;

    fn first(&self) -> World {
        let files = [File::Sound(0); 2];
        World { disk: 0, backup: 0, is_checked: true, files, round: Default::default(), copied: 0 }
    }

    fn steps(&self, world: &World, out: &mut Vec<(Step, World)>) {
        let mut steps = vec![Step::Mark, Step::BackUp, Step::Written, Step::GoBack];
        steps.extend([None, Some(0), Some(1)].map(|failing| Step::Read { failing }));
        for leaves in [Leaves::Old, Leaves::New, Leaves::Spoilt] {
            steps.extend([Step::WriteFails(leaves), Step::Kill(leaves)]);
        }
        for name in self.names() {
            steps.extend([false, true].map(|is_new| Step::Heal { name, is_new }));
        }
        out.extend(steps.into_iter().filter_map(|step| Some((step, self.take(world.clone(), step)?))));
    }

    fn harm(&self, world: &World) -> Option<Harm> {
        let has_forgotten = world.is_checked && world.disk < world.copied;
        let is_stuck = self.names().all(|name| matches!(world.files[name], File::Spoilt { .. }));
        has_forgotten.then_some(Harm::TwoHistories).or(is_stuck.then_some(Harm::Waits))
    }
}
