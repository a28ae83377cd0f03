//! The issuer's rotations, which the directory puts in order. Nodes carry out each in these steps, and any may be repeated:
//!
//! 1. Every shard stops the old issuer, and gives its watermark.
//! 2. The directory logs the highest as the rotation's time. The first that it is told stands.
//! 3. Every store of the archive gets the rotation, so that no restore keeps a new issuer's mint without it.
//! 4. Every shard starts the new issuer, and the directory logs that the rotation is finished.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use thiserror::Error;
use tollgate_payment::Rotation;

/// They all travel in one message.
const MAX_ROTATIONS: usize = 1000;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Rotations {
    /// From number 1 on.
    pub all: Vec<Rotation>,
    /// Only the last can be.
    pub is_unfinished: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RotationStep {
    /// Whoever asks for this has checked the signatures.
    Begin(Rotation),
    Date {
        number: u32,
        since_us: u64,
    },
    Finish {
        number: u32,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Error, BorshSerialize, BorshDeserialize)]
pub enum RotationError {
    #[error("the next rotation is number {0}; propose it again")]
    OutOfTurn(u32),
    #[error("the last rotation has yet to finish")]
    Unfinished,
    #[error("a ledger has at most {MAX_ROTATIONS} rotations")]
    TooMany,
}

impl Rotations {
    pub fn unfinished(&self) -> Option<&Rotation> {
        self.all.last().filter(|_| self.is_unfinished)
    }

    pub fn finished(&self) -> &[Rotation] {
        &self.all[..self.all.len() - usize::from(self.is_unfinished)]
    }

    pub fn has_finished(&self, number: u32) -> bool {
        number as usize <= self.finished().len()
    }

    pub(crate) fn after(mut self, step: &RotationStep) -> Result<Self, RotationError> {
        let last = self.all.len() as u32;
        match (step, self.all.last_mut()) {
            (RotationStep::Begin(new), _) => return self.begin(new),
            (&RotationStep::Date { number, since_us }, Some(rotation)) if number == last => {
                rotation.since_us.get_or_insert(since_us);
            }
            (&RotationStep::Finish { number }, Some(Rotation { since_us: Some(_), .. }))
                if number == last =>
            {
                self.is_unfinished = false
            }
            _ => {}
        }
        Ok(self)
    }

    fn begin(mut self, new: &Rotation) -> Result<Self, RotationError> {
        let next = self.all.len() as u32 + 1;
        match () {
            () if self.all.iter().any(|known| known.appointment == new.appointment) => return Ok(self),
            () if new.appointment.number != next => return Err(RotationError::OutOfTurn(next)),
            () if self.is_unfinished => return Err(RotationError::Unfinished),
            () if self.all.len() == MAX_ROTATIONS => return Err(RotationError::TooMany),
            () => self.all.push(Rotation { since_us: None, ..new.clone() }),
        }
        Ok(Self { is_unfinished: true, ..self })
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Appointment, PublicKey};

    use super::RotationStep::{Begin, Date, Finish};
    use super::*;

    fn begin(number: u32, key: u8) -> RotationStep {
        let appointment = Appointment { number, issuer: PublicKey([key; 32]), recovery: PublicKey([9; 32]) };
        Begin(Rotation { appointment, proof: Vec::new(), since_us: Some(1) })
    }

    fn after(steps: &[RotationStep]) -> Result<Rotations, RotationError> {
        steps.iter().try_fold(Rotations::default(), Rotations::after)
    }

    #[test]
    fn one_of_two_rivals_wins_and_the_next_waits_for_it() {
        assert_eq!(after(&[begin(1, 1), begin(1, 2)]), Err(RotationError::OutOfTurn(2)));
        assert_eq!(after(&[begin(1, 1), Finish { number: 1 }, begin(2, 2)]), Err(RotationError::Unfinished));
    }

    #[test]
    fn steps_that_come_again_change_nothing() {
        let first = |since_us| [begin(1, 1), Date { number: 1, since_us }, Finish { number: 1 }];
        let rotations = after(&[&first(5)[..], &first(6), &[begin(2, 2)], &first(7)].concat()).unwrap();
        assert_eq!(Vec::from_iter(rotations.all.iter().map(|it| it.since_us)), [Some(5), None]);
        assert!(rotations.has_finished(1) && !rotations.has_finished(2));
    }
}
