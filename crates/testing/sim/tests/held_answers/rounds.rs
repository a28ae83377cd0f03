//! A leader's rounds in the archive, and when it releases an entry.

use std::ops::Range;

use crate::case::*;
use crate::log::Log;
use crate::model::State;
use crate::process::{Leader, Process, Stage};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Mark {
    pub store: usize,
    /// A node and a start, as far as the file's name has them.
    file: (u8, u8),
    pub log: Log,
}

impl Case {
    pub fn stores(&self) -> Range<usize> {
        0..if self.rules.stores == Stores::TheOnlyOne { 1 } else { 2 }
    }

    pub fn allows_shortcut(&self, leader: &Leader, is_archive_down: bool) -> bool {
        leader.is_term_checked
            && self.rules.shortcut != Shortcut::Never
            && (is_archive_down || !self.rules.is_marks_first)
    }

    pub fn has_marks<'a>(&self, own: &Process, mut marks: impl Iterator<Item = &'a Mark>) -> bool {
        let is_old = |mark: &Mark| {
            self.rules.skips_old_marks && mark.log.last() <= own.log.prefix(own.released).last()
        };
        own.applied()
            .is_some_and(|log| marks.all(|it| is_old(it) || log.contains(it.log, self.rules.hashes_marks)))
    }

    pub fn call_archive(&self, state: &mut State, process: usize, store: usize) -> Option<()> {
        let (mut own, node) = (*state.at(process), self.node(process));
        let (applied, stage) = (own.applied()?, own.leader()?.rounds[store]);
        (!state.is_archive_down).then_some(())?;
        let is_replaced = self.rules.files != Files::NeverReplaced;
        let file = match self.rules.files {
            Files::PerNode => (node as u8, 0),
            Files::PerStart => (node as u8, own.starts[node]),
            Files::NeverReplaced => (0, 0),
        };
        let in_store = || state.marks.iter().filter(|mark| mark.store == store);
        let reads_first = self.rules.round == Round::ReadThenWrite;
        let (len, is_over) = match stage {
            None if reads_first || is_replaced => {
                let read = in_store().filter(|mark| reads_first || mark.file == file);
                self.has_marks(&own, read).then_some(())?;
                state.at(process).leader()?.rounds[store] = Some(Stage::Writing(applied.len()));
                return Some(());
            }
            Some(Stage::Reading(len)) => (self.has_marks(&own, in_store()).then_some(len)?, true),
            stage => {
                let len = if let Some(Stage::Writing(len)) = stage { len } else { applied.len() };
                write(&mut state.marks, Mark { store, file, log: applied.prefix(len) }, is_replaced);
                (len, self.rules.round != Round::WriteThenRead)
            }
        };
        let leader = state.at(process).leader()?;
        leader.rounds[store] = (!is_over).then_some(Stage::Reading(len));
        if is_over {
            leader.passed[store] = Some(len);
        }
        self.release(state, process)
    }

    /// The mark of a round that has passed in enough stores.
    fn finished_round(&self, leader: &Leader) -> Option<u8> {
        let [one, other] = leader.passed;
        if self.rules.stores != Stores::BothOrEveryVoter {
            return one.max(other);
        }
        // Like the shortcut, one store must not rely on what a voter acknowledged before another's new start.
        let everywhere = leader.everywhere().filter(|&len| len >= leader.must_cover);
        leader.passed.into_iter().flatten().filter(|&len| Some(len) <= one.min(other).max(everywhere)).max()
    }

    /// Gives the answers that a leader may now give.
    pub fn release(&self, state: &mut State, process: usize) -> Option<()> {
        let is_unheld =
            self.rules.round == Round::None || (self.rules.answers_in_outage && state.is_archive_down);
        let (log, leader) = (state.at(process).log, state.at(process).leader()?);
        let round = self.finished_round(leader);
        leader.passed = leader.passed.map(|len| len.filter(|_| len > round));
        if round >= Some(leader.must_cover) {
            (leader.is_term_checked, leader.must_cover) = (true, 0);
        }
        self.inherit(state, process);
        let (is_archive_down, leader) = (state.is_archive_down, state.at(process).leader()?);
        let binding = if is_unheld { leader.commit } else { round };
        let shortcut = leader.everywhere().filter(|_| self.allows_shortcut(leader, is_archive_down));
        for (len, is_binding) in [(binding, true), (shortcut, !self.excuses_shortcut)] {
            let Some(len) = len else { continue };
            state.accept(log.prefix(len), is_binding);
            if self.rules.skips_old_marks {
                state.at(process).released = len.max(state.at(process).released);
            }
        }
        Some(())
    }
}

/// A mark that a longer one contains says nothing more, and is left out to keep the search small.
fn write(marks: &mut Vec<Mark>, new: Mark, is_replaced: bool) {
    let is_beside = |mark: &Mark| (mark.store, mark.file) == (new.store, new.file);
    if is_replaced || !marks.iter().any(|mark| is_beside(mark) && mark.log.contains(new.log, true)) {
        marks.retain(|mark| !(is_beside(mark) && (is_replaced || new.log.contains(mark.log, true))));
        marks.push(new);
        marks.sort_unstable();
    }
}
