//! The rotations of all assets' issuers, which the directory puts in order. Nodes carry out each in these steps, and any may be repeated:
//!
//! 1. Every shard stops the old issuer, and gives its watermark.
//! 2. The directory logs the highest as the rotation's time. The first that it is told stands.
//! 3. Every store of the archive gets the rotation, so that no restore keeps a new issuer's mint without it.
//! 4. Every shard starts the new issuer, and the directory logs that the rotation is finished.
//!
//! An asset's registration is its first rotation, with no old issuer to stop.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use thiserror::Error;
use tollgate_payment::Rotation;

/// They all travel in one message.
const MAX_ROTATIONS: usize = 1000;
/// The rest are the founding asset's, so that registrations cannot leave a stolen key of its issuer irreplaceable.
const MAX_ROTATIONS_OF_REGISTERED: usize = 900;
const MAX_REGISTERED: usize = 256;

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
    #[error(
        "another rotation has taken its number or replaced it, as `tollgate issuers` shows: the next rotation is number {0}"
    )]
    OutOfTurn(u32),
    #[error("the last rotation has yet to finish")]
    Unfinished,
    #[error("a ledger has at most {MAX_ROTATIONS} rotations")]
    TooMany,
    #[error(
        "a ledger has at most {MAX_REGISTERED} registered assets, which together have at most {MAX_ROTATIONS_OF_REGISTERED} rotations"
    )]
    TooManyAssets,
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
        let assets = Vec::from_iter(
            self.all.iter().chain([new]).map(|it| it.appointment.asset()).filter(|it| !it.is_founding()),
        );
        let has_room = assets.len() <= MAX_ROTATIONS_OF_REGISTERED
            && BTreeSet::from_iter(assets).len() <= MAX_REGISTERED;
        let present =
            self.all.iter().map(|it| it.appointment).rfind(|it| it.asset() == new.appointment.asset());
        match () {
            // One that has been replaced is no repeat, since its issuer is not in office.
            () if present == Some(new.appointment) => return Ok(self),
            () if new.appointment.number != next => return Err(RotationError::OutOfTurn(next)),
            () if self.is_unfinished => return Err(RotationError::Unfinished),
            () if self.all.len() == MAX_ROTATIONS => return Err(RotationError::TooMany),
            () if !has_room => return Err(RotationError::TooManyAssets),
            () => self.all.push(Rotation { since_us: None, ..new.clone() }),
        }
        Ok(Self { is_unfinished: true, ..self })
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Appointment, Charter, PublicKey};

    use super::RotationStep::{Begin, Date, Finish};
    use super::*;

    fn begin(number: u32, key: u8) -> RotationStep {
        let appointment = Appointment::new(number, PublicKey([key; 32]), PublicKey([9; 32]));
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
    fn registered_assets_leave_room_to_replace_the_founding_issuer() {
        let next = |rotations: Rotations, code: &str| {
            let (number, key) = (rotations.all.len() as u32 + 1, PublicKey([9; 32]));
            let charter = Some(Charter::new(code.parse().unwrap(), 0, key));
            let appointment = Appointment { charter, ..Appointment::new(number, key, key) };
            let rotation = Rotation { appointment, proof: Vec::new(), since_us: None };
            [Begin(rotation), Date { number, since_us: 1 }, Finish { number }]
                .iter()
                .try_fold(rotations, Rotations::after)
        };
        let register = |rotations, n: usize| next(rotations, &format!("A{}", n % MAX_REGISTERED));
        let full = (0..MAX_REGISTERED).try_fold(Rotations::default(), register).unwrap();
        assert_eq!(next(full.clone(), "B"), Err(RotationError::TooManyAssets));
        let full = (MAX_REGISTERED..MAX_ROTATIONS_OF_REGISTERED).try_fold(full, register).unwrap();
        assert_eq!(next(full.clone(), "A0"), Err(RotationError::TooManyAssets));
        assert!(next(full, "").is_ok());
    }

    #[test]
    fn a_rotation_is_no_repeat_once_it_has_been_replaced() {
        let first = [begin(1, 1), Date { number: 1, since_us: 5 }, Finish { number: 1 }];
        assert_eq!(
            after(&[&first[..], &[begin(2, 2), begin(1, 1)]].concat()),
            Err(RotationError::OutOfTurn(3))
        );
    }

    #[test]
    fn steps_that_come_again_change_nothing() {
        let first = |since_us| [begin(1, 1), Date { number: 1, since_us }, Finish { number: 1 }];
        let rotations = after(&[&first(5)[..], &first(6), &[begin(2, 2)], &first(7)[1..]].concat()).unwrap();
        assert_eq!(Vec::from_iter(rotations.all.iter().map(|it| it.since_us)), [Some(5), None]);
        assert!(rotations.has_finished(1) && !rotations.has_finished(2));
    }
}
