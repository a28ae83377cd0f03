//! Minting a list of mints exactly once, with no record of earlier runs and no clock.
//!
//! A mint has no inputs, so nothing stops two copies with different expiries from both being accepted. Here the
//! expiries come from a fixed series, the *ladder*. It has one expiry, or *rung*, every five minutes from a day before
//! the ledger's founding. Two rules hold.
//!
//! 1. A mint is signed for a rung only if it is known not to have been accepted at any lower one.
//! 2. Of the mints that are left at a rung, the first is the *pilot*. No other is signed for that rung until the
//!    pilot has been accepted at it.
//!
//! By rule 2, one `expired` for the pilot shows that nobody signed anything else for that rung, so an unused rung costs
//! one status query. Every step depends only on final answers. So any run, at any time and beside any other, signs the
//! same payments, and a repeated run gets the same answer for each as the first run did.

use std::sync::Arc;

use anyhow::{Context, Result};
use tollgate_payment::{Draft, Expiry, LedgerId, Payment, PaymentId};

/// Changing this constant or the next would make every earlier import unsafe to repeat.
const RUNG_SECONDS: u32 = 300;
/// The ladder starts this long before the founding, in case the founder's clock was fast.
const HEAD_START_SECONDS: u32 = 86_400;

const MOST_RUNGS_ASKED_AT_ONCE: usize = 4096;

/// The two things that [`Ladder`] asks of a cluster. Each waits for final answers.
pub trait MintService {
    /// Signs and submits the mints. Returns the positions of those that expired; the others were accepted.
    fn submit(
        &mut self,
        mints: impl Iterator<Item = Result<Payment>> + Send + 'static,
    ) -> impl Future<Output = Result<Vec<usize>>>;

    /// The position of the first of `ids` whose status is not `expired`.
    fn first_unexpired(&mut self, ids: Vec<PaymentId>) -> impl Future<Output = Result<Option<usize>>>;
}

/// A position on the ladder of expiries.
#[derive(Debug, Clone, Copy)]
pub struct Ladder {
    rung: Expiry,
    step_seconds: u32,
}

impl Ladder {
    pub fn of(ledger: LedgerId) -> Self {
        Self::new(Expiry(ledger.founded().saturating_sub(HEAD_START_SECONDS)), RUNG_SECONDS)
    }

    /// Every run that mints the same list must use the same ladder.
    pub fn new(lowest: Expiry, step_seconds: u32) -> Self {
        assert!(step_seconds > 0);
        Self { rung: lowest, step_seconds }
    }

    /// Returns the expiry with which each mint was accepted, by this run or by another.
    ///
    /// A long list is minted by several calls, each going on from the rung where the last ended. Every run must
    /// divide the list at the same places.
    pub async fn mint_once(
        &mut self,
        service: &mut impl MintService,
        mints: &Arc<[Draft]>,
    ) -> Result<Vec<Expiry>> {
        let mut expiries = vec![self.rung; mints.len()];
        let mut left: Vec<usize> = (0..mints.len()).collect();
        // Each round mints at least its pilot.
        while let Some((&pilot, others)) = left.split_first() {
            while !service.submit(sealed(mints, vec![pilot], self.rung)).await?.is_empty() {
                self.climb_past_expired(service, &mints[pilot]).await?;
            }
            left.iter().for_each(|&mint| expiries[mint] = self.rung);
            let mut expired = service.submit(sealed(mints, others.to_vec(), self.rung)).await?;
            expired.sort_unstable();
            left = expired.into_iter().map(|position| others[position]).collect();
            if !left.is_empty() {
                self.rung = self.rung_above(1)?;
            }
        }
        Ok(expiries)
    }

    /// Moves to the next rung at which `pilot` has not expired. It only queries statuses, since rule 1 forbids signing.
    async fn climb_past_expired(&mut self, service: &mut impl MintService, pilot: &Draft) -> Result<()> {
        let mut rungs = 1;
        loop {
            let id = |step| Ok(pilot.clone().expiring(self.rung_above(step)?).seal()?.id());
            let found = service.first_unexpired((1..=rungs).map(id).collect::<Result<_>>()?).await?;
            self.rung = self.rung_above(found.map_or(rungs, |position| position + 1))?;
            if found.is_some() {
                return Ok(());
            }
            rungs = MOST_RUNGS_ASKED_AT_ONCE.min(4 * rungs);
        }
    }

    fn rung_above(&self, steps: usize) -> Result<Expiry> {
        let seconds = u64::from(self.rung.0) + steps as u64 * u64::from(self.step_seconds);
        seconds.try_into().map(Expiry).context("the ledger's time is past the last expiry")
    }
}

fn sealed(
    mints: &Arc<[Draft]>,
    chosen: Vec<usize>,
    expiry: Expiry,
) -> impl Iterator<Item = Result<Payment>> + use<> {
    let mints = mints.clone();
    chosen.into_iter().map(move |mint| Ok(mints[mint].clone().expiring(expiry).seal()?))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::collections::HashMap;

    use anyhow::ensure;
    use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};
    use tollgate_payment::{Amount, Output, PublicKey};

    use super::*;

    const MINTS: u64 = 24;

    /// A ledger of four shards, each with a time of its own. Whatever was signed may arrive at any later moment.
    struct Model {
        random: SmallRng,
        times: [u32; 4],
        signed: Vec<Payment>,
        /// The nonce of each accepted mint.
        accepted: HashMap<PaymentId, u64>,
    }

    impl Model {
        fn has_expired(&self, id: PaymentId) -> bool {
            !self.accepted.contains_key(&id) && id.expiry().0 < self.times[usize::from(id.0[0] % 4)]
        }

        fn deliver(&mut self, mint: &Payment) {
            if !self.has_expired(mint.id()) {
                self.accepted.insert(mint.id(), mint.nonce());
            }
        }

        fn let_time_pass(&mut self) {
            let leap = if self.random.random_ratio(1, 100) { 500 } else { 0 };
            let latest = self.times.iter().max().unwrap() + leap + self.random.random_range(0..2);
            self.times[self.random.random_range(0..4)] = latest;
            if !self.signed.is_empty() && self.random.random_ratio(1, 4) {
                let delayed = self.signed[self.random.random_range(0..self.signed.len())].clone();
                self.deliver(&delayed);
            }
        }
    }

    /// One run, which is killed after so many steps.
    struct ModelRun<'a>(&'a RefCell<Model>, u32);

    impl ModelRun<'_> {
        async fn step(&mut self) -> Result<()> {
            ensure!(self.1 > 0, "killed");
            self.1 -= 1;
            tokio::task::yield_now().await;
            self.0.borrow_mut().let_time_pass();
            Ok(())
        }

        async fn import(mut self) -> Result<Vec<Expiry>> {
            let output = Output { owner: PublicKey([1; 32]), amount: Amount::new(1).unwrap() };
            let (mut ladder, mut expiries) = (Ladder::new(Expiry(0), 5), Vec::new());
            for group in [0..MINTS / 2, MINTS / 2..MINTS] {
                let mints = group.map(|nonce| Draft::mint(nonce, vec![output])).collect();
                expiries.extend(ladder.mint_once(&mut self, &mints).await?);
            }
            Ok(expiries)
        }
    }

    impl MintService for ModelRun<'_> {
        async fn submit(&mut self, mints: impl Iterator<Item = Result<Payment>>) -> Result<Vec<usize>> {
            let mut mints: Vec<_> = mints.map(Result::unwrap).enumerate().collect();
            mints.shuffle(&mut self.0.borrow_mut().random);
            self.0.borrow_mut().signed.extend(mints.iter().map(|(_, mint)| mint.clone()));
            let mut expired = Vec::new();
            for (position, mint) in mints {
                self.step().await?;
                self.0.borrow_mut().deliver(&mint);
                expired.extend(self.0.borrow().has_expired(mint.id()).then_some(position));
            }
            Ok(expired)
        }

        async fn first_unexpired(&mut self, ids: Vec<PaymentId>) -> Result<Option<usize>> {
            self.step().await?;
            Ok(ids.into_iter().position(|id| !self.0.borrow().has_expired(id)))
        }
    }

    #[tokio::test]
    async fn runs_that_overlap_and_are_killed_and_repeated_late_mint_everything_once() {
        for seed in 0..2000 {
            let mut random = SmallRng::seed_from_u64(seed);
            let lives: [u32; 4] = std::array::from_fn(|_| random.random_range(0..60));
            let model =
                RefCell::new(Model { random, times: [30; 4], signed: Vec::new(), accepted: HashMap::new() });
            let run = |steps| ModelRun(&model, steps).import();

            let _ = tokio::join!(run(lives[0]), run(lives[1]));
            let _ = run(lives[2]).await;
            let (first, second, _) = tokio::join!(run(u32::MAX), run(u32::MAX), run(lives[3]));
            let expiries = first.unwrap();
            assert_eq!(second.unwrap(), expiries, "seed {seed}");
            assert_eq!(run(u32::MAX).await.unwrap(), expiries, "seed {seed}");

            let mut accepted =
                Vec::from_iter(model.borrow().accepted.iter().map(|(id, nonce)| (*nonce, id.expiry())));
            accepted.sort_unstable();
            assert_eq!(accepted, Vec::from_iter((0..MINTS).zip(expiries)), "seed {seed}");
        }
    }
}
